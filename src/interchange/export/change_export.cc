#include "interchange/export/change_export.h"

#include "client/outdated_handles.h"

namespace nyala {
namespace {

Result<ChangeBatch> choose_batch(BlockingClient& client, const TableHandle& table,
                                 const ChangeBounds& bounds) {
  if (bounds.consumer_name) return client.open_change_batch(table, *bounds.consumer_name);
  const Timestamp since{bounds.since.value()};
  if (bounds.until) return ChangeBatch{since, {*bounds.until}};
  ASSIGN_OR_RETURN(const Snapshot latest, get_whole_table_snapshot(client, table));
  return ChangeBatch{since, latest.timestamp};
}

}  // namespace

Result<ExportedChanges> export_changes(BlockingClient& client, FileSystem& file_system,
                                       const TableHandle& table, ExportOptions options,
                                       const ChangeBounds& bounds,
                                       const ProgressObserver& observer) {
  // The output precedes the batch, so the export of any later batch makes this one fail.
  ASSIGN_OR_RETURN(
      const auto output,
      OutputFile::create_file(
          options.path, bounds.consumer_name ? OutputMode::kExclusive : OutputMode::kReplace));
  ASSIGN_OR_RETURN(const ChangeBatch batch, choose_batch(client, table, bounds));
  options.snapshot = Snapshot{batch.until};
  options.changes = ChangeSelection{batch.since};
  // The batch may have columns and enum values that were added after `table` was opened.
  ASSIGN_OR_RETURN(const TableHandle current_table, client.open_table(table->id));
  RETURN_IF_ERROR(client_internal::check_table_name(*table, *current_table, batch.until));
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   export_table(client, file_system, current_table, options, observer, *output));
  if (bounds.consumer_name)
    RETURN_IF_ERROR(client.acknowledge_change_batch(table, *bounds.consumer_name, batch.until));
  return ExportedChanges{batch, row_count};
}

Result<Snapshot> get_whole_table_snapshot(BlockingClient& client, const TableHandle& table) {
  const SnapshotTarget target{table};
  while (true) {
    ASSIGN_OR_RETURN(const Snapshot snapshot, client.get_latest_snapshot({&target, 1}));
    if (!snapshot.has_unconfirmed_table) return snapshot;
    RETURN_IF_ERROR(client.open_table(table->id));
  }
}

}  // namespace nyala
