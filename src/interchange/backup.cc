#include "interchange/backup.h"

#include <absl/cleanup/cleanup.h>

#include "interchange/backup_manifest.h"
#include "interchange/file_converter.h"
#include "interchange/table_export.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

constexpr int kMaxSnapshotAttemptCount = 20;
/// A restore sends the DDL log in one request of at most 8 MiB, and a gateway applies it in one
/// transaction, which keeps several locks for every table that the log creates.
constexpr size_t kMaxDdlLogBytes = 6 << 20;
constexpr size_t kMaxDdlLogCreationCount = 5000;

using TableEntry = pb::ListTablesResponse::Entry;

struct TableSelection {
  uint64_t catalog_version = 0;
  std::vector<TableEntry> entries;
};

/// Tables whose definitions were current at one leased snapshot.
struct BackupSource {
  TableSelection selection;
  std::vector<TableHandle> tables;
  Snapshot snapshot;
  std::unique_ptr<SnapshotLease> lease;
};

Result<TableSelection> select_tables(BlockingClient& client, std::span<const std::string> names) {
  ASSIGN_OR_RETURN(
      const pb::ListTablesResponse response,
      call_master(client, kListTablesMethod, pb::ListTablesRequest(), kCatalogTimeout));
  const auto get_name = [](const TableEntry& entry) { return entry.table().name(); };
  for (const std::string& name : names) {
    if (!std::ranges::contains(response.tables(), name, get_name))
      return make_error(ErrorCode::kInvalidArgument,
                        "table \"{}\" does not exist: see `nyala tables`", name);
  }
  TableSelection selection{.catalog_version = response.catalog_version()};
  for (const TableEntry& entry : response.tables()) {
    if (names.empty() || std::ranges::contains(names, get_name(entry)))
      selection.entries.push_back(entry);
  }
  return selection;
}

Result<BackupSource> try_open_source(BlockingClient& client, std::span<const std::string> names) {
  ASSIGN_OR_RETURN(const TableSelection initial_selection, select_tables(client, names));
  BackupSource source;
  std::vector<SnapshotTarget> targets;
  for (const TableEntry& entry : initial_selection.entries) {
    ASSIGN_OR_RETURN(const TableHandle table, client.open_table(TableId{entry.table().table_id()}));
    source.tables.push_back(table);
    targets.push_back({table});
  }
  if (!targets.empty()) {
    ASSIGN_OR_RETURN(source.snapshot, client.get_latest_snapshot(targets));
    ASSIGN_OR_RETURN(source.lease, client.acquire_lease(source.tables, source.snapshot.timestamp));
  }
  ASSIGN_OR_RETURN(source.selection, select_tables(client, names));
  const auto encode_definition = [](const TableEntry& entry) {
    return entry.table().SerializeAsString();
  };
  if (!std::ranges::equal(initial_selection.entries, source.selection.entries, {},
                          encode_definition, encode_definition)) {
    return make_error(ErrorCode::kConflict,
                      "table definitions kept changing; pause DDL, or name the tables to back up");
  }
  return source;
}

Result<BackupSource> open_source(BlockingClient& client, std::span<const std::string> names) {
  constexpr std::array kTransientCodes = {ErrorCode::kConflict, ErrorCode::kNotFound,
                                          ErrorCode::kSchemaMismatch, ErrorCode::kSnapshotTooOld};
  for (int attempt_count = 1;; ++attempt_count) {
    Result<BackupSource> source = try_open_source(client, names);
    if (source || attempt_count == kMaxSnapshotAttemptCount ||
        !std::ranges::contains(kTransientCodes, source.error().code)) {
      return source;
    }
  }
}

bool fits_in_one_entry(std::span<const pb::DdlEntry> entries) {
  size_t size_bytes = 0;
  size_t creation_count = 0;
  for (const pb::DdlEntry& entry : entries) {
    size_bytes += entry.ByteSizeLong();
    for (const auto& applied : entry.changes())
      creation_count += applied.change().has_create_table();
  }
  return size_bytes <= kMaxDdlLogBytes && creation_count <= kMaxDdlLogCreationCount;
}

Result<void> add_ddl_log(BlockingClient& client, const BackupOptions& options,
                         uint64_t catalog_version, const ProgressObserver& observer,
                         pb::BackupManifest& manifest) {
  const auto report_omission = [&](std::string_view reason) -> Result<void> {
    observer.report_notice(
        fmt::format("this backup omits {}, because {}", kSqlDefinitions, reason));
    return {};
  };
  if (!options.table_names.empty()) return report_omission("it is a backup of chosen tables");
  const auto entries = read_ddl_log(client, catalog_version);
  if (!entries && entries.error().code == ErrorCode::kPermissionDenied)
    return report_omission("they need admin credentials");
  RETURN_IF_ERROR(entries);
  if (!fits_in_one_entry(*entries)) {
    return report_omission(fmt::format("the DDL log exceeds {} bytes or {} table creations",
                                       kMaxDdlLogBytes, kMaxDdlLogCreationCount));
  }
  manifest.mutable_ddl_log()->Assign(entries->begin(), entries->end());
  ASSIGN_OR_RETURN(
      const pb::ReadSequencesResponse response,
      call_master(client, kReadSequencesMethod, pb::ReadSequencesRequest(), kCatalogTimeout));
  *manifest.mutable_sequences() = response.sequences();
  return {};
}

Result<void> prepare_directory(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  RETURN_IF_ERROR(file_system.lock_directory(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  if (names.empty()) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} is not empty; choose a new directory",
                    directory);
}

}  // namespace

Result<BackupSummary> back_up_tables(BlockingClient& client, FileSystem& file_system,
                                     const BackupOptions& options,
                                     const ProgressObserver& observer) {
  RETURN_IF_ERROR(prepare_directory(file_system, options.directory));
  ASSIGN_OR_RETURN(const BackupSource source, open_source(client, options.table_names));
  pb::BackupManifest manifest;
  manifest.set_snapshot_timestamp(source.snapshot.timestamp.value);
  manifest.set_includes_sql_rules(true);
  RETURN_IF_ERROR(
      add_ddl_log(client, options, source.selection.catalog_version, observer, manifest));

  std::vector<std::string> paths;
  absl::Cleanup remove_files = [&] {
    for (const std::string& path : paths) std::ignore = file_system.remove_path(path);
  };
  BackupSummary summary{.table_count = source.tables.size(),
                        .snapshot_timestamp = source.snapshot.timestamp};
  for (size_t index = 0; index < source.tables.size(); ++index) {
    const TableEntry& entry = source.selection.entries[index];
    pb::BackupManifest::Table& table = *manifest.add_tables();
    *table.mutable_definition() = entry.table();
    for (const KeyRange& range : list_ranges(*source.tables[index]))
      *table.add_ranges() = convert_to_message(range);
    table.set_file_name(fmt::format("table-{}.parquet", index + 1));
    const ExportOptions export_options{.path = options.directory + '/' + table.file_name(),
                                       .snapshot = source.snapshot,
                                       .estimated_row_count = entry.statistics().row_count()};
    paths.push_back(export_options.path);
    const Result<uint64_t> row_count =
        export_table(client, file_system, source.tables[index], export_options, observer);
    if (!row_count)
      return add_context(row_count.error(), fmt::format("table \"{}\"", entry.table().name()));
    table.set_row_count(*row_count);
    summary.row_count += *row_count;
    ASSIGN_OR_RETURN(*table.mutable_file_sha256(),
                     hash_file(file_system, export_options.path, observer));
  }
  RETURN_IF_ERROR(write_manifest(file_system, options.directory, manifest));
  std::move(remove_files).Cancel();
  return summary;
}

}  // namespace nyala
