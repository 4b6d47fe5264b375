#include "interchange/backup/backup.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "client/tombstones.h"
#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/logged_row_security.h"
#include "interchange/backup/rule_dependencies.h"
#include "interchange/export/table_export.h"
#include "interchange/import/file_converter.h"
#include "interchange/table_names.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"
#include "protocol/sequence_methods.h"

namespace nyala {
namespace {

constexpr int kMaxSnapshotAttemptCount = 200;
constexpr int kMaxBackupAttemptCount = 20;
/// Protobuf limits the manifest's JSON, and the masters' catalog, to 2 GiB.
constexpr size_t kMaxDefinitionBytes = 1 << 30;

using TableEntry = pb::ListTablesResponse::Entry;

struct TableSelection {
  pb::BackupManifest::Table describe_table(const TableEntry& entry) const {
    pb::BackupManifest::Table table;
    *table.mutable_definition() = entry.table();
    if (const auto found = objects.find(entry.table().name()); found != objects.end())
      *table.mutable_objects() = found->second;
    for (const pb::TableObjects::ForeignKey& key : table.objects().foreign_keys()) {
      const auto found = primary_keys.find(key.referenced_table_name());
      table.add_referenced_keys(found != primary_keys.end() ? found->second : "");
    }
    return table;
  }

  uint64_t catalog_version = 0;
  bool may_lack_row_security = false;
  std::vector<TableEntry> entries;
  /// These two are by name, for all tables of the cluster.
  std::map<std::string, pb::TableObjects> objects;
  std::map<std::string, std::string> primary_keys;
};

/// Tables whose definitions were current at one leased snapshot.
struct BackupSource {
  TableSelection selection;
  /// With the DDL log: the entries through this position have the definitions of the snapshot.
  uint64_t ddl_position = 0;
  std::vector<TableHandle> tables;
  Snapshot snapshot;
  std::unique_ptr<SnapshotLease> lease;
};

Result<TableSelection> select_tables(BlockingClient& client,
                                     std::span<const std::string> requested_names) {
  pb::ListTablesRequest request;
  request.set_checks_row_security(true);
  request.set_includes_sql_objects(true);
  ASSIGN_OR_RETURN(const pb::ListTablesResponse response,
                   call_master(client, kListTablesMethod, request, kCatalogTimeout));
  const auto get_name = [](const TableEntry& entry) { return entry.table().name(); };
  std::vector<std::string> names;
  for (const std::string& requested_name : requested_names) {
    const std::string& name = names.emplace_back(
        resolve_table_name(requested_name, std::views::transform(response.tables(), get_name)));
    if (!std::ranges::contains(response.tables(), name, get_name))
      return make_error(ErrorCode::kInvalidArgument,
                        "table \"{}\" does not exist: see `nyala tables`", name);
  }
  TableSelection selection{.catalog_version = response.catalog_version(),
                           .may_lack_row_security = response.may_lack_row_security()};
  for (const TableEntry& entry : response.tables()) {
    if (names.empty() || std::ranges::contains(names, get_name(entry)))
      selection.entries.push_back(entry);
    selection.primary_keys[get_name(entry)] = describe_primary_key(entry.table());
  }
  for (const pb::TableObjects& objects : response.sql_objects().table_objects())
    selection.objects[objects.table_name()] = objects;
  return selection;
}

Result<pb::ReadDdlLogResponse> fetch_ddl_entries(BlockingClient& client, uint64_t after_position) {
  pb::ReadDdlLogRequest request;
  request.set_after_position(after_position);
  auto response = call_master(client, kReadDdlLogMethod, request, kCatalogTimeout);
  if (response || response.error().code != ErrorCode::kPermissionDenied) return response;
  return make_error(ErrorCode::kPermissionDenied,
                    "a backup of {} needs admin credentials; --tables-only leaves them out",
                    kSqlDefinitions);
}

/// A transaction that is undecided when the snapshot is chosen can still commit at or below it. A
/// tablet answers a scan only after the masters have decided that.
Result<void> wait_for_decisions(BlockingClient& client, const BackupSource& source) {
  for (const TableHandle& table : source.tables) {
    RETURN_IF_ERROR(client.collect_rows(table, {.limit = 1}, {.snapshot = source.snapshot}));
  }
  return {};
}

/// Succeeds if all definitions after the source's ddl_position are later than its snapshot. An
/// entry without a commit timestamp is known to be so only if it follows `snapshot_position`, which
/// was read after the snapshot. The tables were first listed at `listed_position`.
Result<void> check_later_definitions(BlockingClient& client, const BackupSource& source,
                                     uint64_t listed_position, uint64_t snapshot_position) {
  for (uint64_t position = listed_position; position < source.selection.catalog_version;) {
    ASSIGN_OR_RETURN(const pb::ReadDdlLogResponse response, fetch_ddl_entries(client, position));
    const auto is_conflicting = [&](const pb::DdlEntry& entry) {
      if (!changes_definitions(entry)) return false;
      // Both listings miss a table that exists only between them.
      if (entry.position() <= source.ddl_position) return !entry.changes().empty();
      return (entry.has_transaction_id()
                  ? entry.commit_timestamp() <= source.snapshot.timestamp.value
                  : entry.position() <= snapshot_position);
    };
    if (response.entries().empty() || std::ranges::any_of(response.entries(), is_conflicting)) {
      return make_error(ErrorCode::kConflict,
                        "definitions kept changing; pause DDL, or pass --tables-only");
    }
    position = response.entries().rbegin()->position();
  }
  return {};
}

Result<BackupSource> try_open_source(BlockingClient& client, const BackupOptions& options) {
  const std::span<const std::string> names = options.table_names;
  const auto fetch_ddl_position = [&]() -> Result<uint64_t> {
    if (!options.includes_ddl_log()) return 0;
    return fetch_ddl_entries(client, kEndOfDdlLog)
        .transform(&pb::ReadDdlLogResponse::last_position);
  };
  ASSIGN_OR_RETURN(const TableSelection initial_selection, select_tables(client, names));
  BackupSource source;
  std::vector<SnapshotTarget> targets;
  for (const TableEntry& entry : initial_selection.entries) {
    ASSIGN_OR_RETURN(const TableHandle table, client.open_table(TableId{entry.table().table_id()}));
    source.tables.push_back(table);
    targets.push_back({table});
  }
  ASSIGN_OR_RETURN(source.ddl_position, fetch_ddl_position());
  uint64_t snapshot_position = source.ddl_position;
  if (!targets.empty()) {
    ASSIGN_OR_RETURN(source.snapshot, client.get_latest_snapshot(targets));
    ASSIGN_OR_RETURN(snapshot_position, fetch_ddl_position());
    ASSIGN_OR_RETURN(source.lease, client.acquire_lease(source.tables, source.snapshot.timestamp));
    RETURN_IF_ERROR(wait_for_decisions(client, source));
  }
  ASSIGN_OR_RETURN(source.selection, select_tables(client, names));
  const auto encode_definition = [](const TableSelection& selection, const TableEntry& entry) {
    return selection.describe_table(entry).SerializeAsString();
  };
  if (!std::ranges::equal(initial_selection.entries, source.selection.entries, {},
                          std::bind_front(encode_definition, std::cref(initial_selection)),
                          std::bind_front(encode_definition, std::cref(source.selection)))) {
    return make_error(ErrorCode::kConflict,
                      "table definitions kept changing; pause DDL, or name the tables to back up");
  }
  if (options.includes_ddl_log()) {
    RETURN_IF_ERROR(check_later_definitions(client, source, initial_selection.catalog_version,
                                            snapshot_position));
  }
  return source;
}

Result<BackupSource> open_source(BlockingClient& client, const BackupOptions& options) {
  constexpr std::array kTransientCodes = {ErrorCode::kConflict, ErrorCode::kNotFound,
                                          ErrorCode::kSchemaMismatch, ErrorCode::kSnapshotTooOld,
                                          ErrorCode::kSnapshotNotConfirmed};
  for (int attempt_count = 1;; ++attempt_count) {
    Result<BackupSource> source = try_open_source(client, options);
    if (source || attempt_count == kMaxSnapshotAttemptCount ||
        !std::ranges::contains(kTransientCodes, source.error().code)) {
      return source;
    }
  }
}

Result<void> add_ddl_log(BlockingClient& client, uint64_t catalog_version,
                         pb::BackupManifest& manifest) {
  ASSIGN_OR_RETURN(
      const pb::ReadSequencesResponse sequences,
      call_master(client, kReadSequencesMethod, pb::ReadSequencesRequest(), kCatalogTimeout));
  ASSIGN_OR_RETURN(const auto entries,
                   read_ddl_log(client, catalog_version, /*skips_redundant_entries=*/true,
                                sequences.recovery_position()));
  manifest.mutable_ddl_log()->Assign(entries.begin(), entries.end());
  if (manifest.ByteSizeLong() <= kMaxDefinitionBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the DDL log has {} bytes, and a restore accepts {}; pass --tables-only, and "
                    "save the other definitions with pg_dumpall --schema-only --database nyala",
                    manifest.ByteSizeLong(), kMaxDefinitionBytes);
}

/// After an upgrade, only the DDL log has row security until the first gateway has started.
/// Requires a manifest without that log. Without admin credentials, it marks the flags as unknown.
Result<void> add_unrecorded_row_security(BlockingClient& client, const TableSelection& selection,
                                         pb::BackupManifest& manifest) {
  const auto entries =
      read_ddl_log(client, selection.catalog_version, /*skips_redundant_entries=*/true);
  if (!entries && entries.error().code == ErrorCode::kPermissionDenied) {
    manifest.set_includes_row_security(!selection.may_lack_row_security);
    return {};
  }
  RETURN_IF_ERROR(entries);
  manifest.mutable_ddl_log()->Assign(entries->begin(), entries->end());
  manifest = add_logged_row_security(std::move(manifest));
  manifest.clear_ddl_log();
  return {};
}

Result<void> add_sequence_values(BlockingClient& client, const TableSelection& selection,
                                 pb::BackupManifest& manifest) {
  ASSIGN_OR_RETURN(
      const pb::ReadSequencesResponse response,
      call_master(client, kReadSequencesMethod, pb::ReadSequencesRequest(), kCatalogTimeout));
  *manifest.mutable_sequences() = response.sequences();
  std::set<uint64_t> ids;
  for (const TableEntry& entry : selection.entries) {
    for (const pb::SqlRules::Sequence& sequence : entry.table().sql_rules().sequences()) {
      if (sequence.is_unconfirmed() || sequence.preceding_position() < response.recovery_position())
        ids.insert(sequence.sequence_id());
    }
  }
  manifest.mutable_unconfirmed_sequence_ids()->Assign(ids.begin(), ids.end());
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

/// Returns the digest of the file.
Result<std::string> save_tombstones(BlockingClient& client, FileSystem& file_system,
                                    const TableHandle& table, const Snapshot& snapshot,
                                    const std::string& path, const ProgressObserver& observer) {
  const ExportOptions options{.path = path,
                              .snapshot = snapshot,
                              .is_backup = true,
                              .changes = kAllTombstones,
                              .columns = list_tombstone_columns(table->schema)};
  RETURN_IF_ERROR(export_table(client, file_system, table, options, observer));
  return hash_file(file_system, path, observer);
}

/// Returns the indexes of the tables. Those that DDL is likely to change come first, which shortens
/// the time in which that can interrupt the backup, and the work that it wastes.
std::vector<size_t> choose_table_order(const BackupSource& source,
                                       std::span<const std::string> interrupted_names) {
  std::vector<size_t> indexes(std::from_range, std::views::iota(size_t{0}, source.tables.size()));
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) {
    const Table& table = *source.tables[index];
    return std::tuple(std::ranges::count(interrupted_names, table.name),
                      table.partition_schema.range_key_index.has_value());
  });
  return indexes;
}

/// Leaves no file after an error. `last_table_name` receives the name of each table that it begins.
Result<BackupSummary> save_source(BlockingClient& client, FileSystem& file_system,
                                  const BackupOptions& options, const BackupSource& source,
                                  std::span<const size_t> table_order,
                                  const ProgressObserver& observer, std::string& last_table_name) {
  pb::BackupManifest manifest;
  manifest.set_snapshot_timestamp(source.snapshot.timestamp.value);
  manifest.set_includes_sql_rules(true);
  manifest.set_includes_schema_names(true);
  manifest.set_includes_row_security(true);
  for (const TableEntry& entry : source.selection.entries)
    *manifest.add_tables() = source.selection.describe_table(entry);
  if (options.includes_ddl_log()) {
    RETURN_IF_ERROR(add_ddl_log(client, source.ddl_position, manifest));
  } else {
    RETURN_IF_ERROR(add_unrecorded_row_security(client, source.selection, manifest));
  }
  RETURN_IF_ERROR(add_sequence_values(client, source.selection, manifest));

  std::vector<std::string> paths;
  absl::Cleanup remove_files = [&] {
    for (const std::string& path : paths) std::ignore = file_system.remove_path(path);
  };
  BackupSummary summary{.table_count = source.tables.size(),
                        .snapshot_timestamp = source.snapshot.timestamp};
  for (const size_t index : table_order) {
    last_table_name = source.tables[index]->name;
    const TableEntry& entry = source.selection.entries[index];
    pb::BackupManifest::Table& table = *manifest.mutable_tables(static_cast<int>(index));
    for (const KeyRange& range : list_ranges(*source.tables[index]))
      *table.add_ranges() = convert_to_message(range);
    table.set_file_name(fmt::format("table-{}.parquet", index + 1));
    const ExportOptions export_options{.path = options.directory + '/' + table.file_name(),
                                       .snapshot = source.snapshot,
                                       .estimated_row_count = entry.statistics().row_count(),
                                       .is_backup = true};
    paths.push_back(export_options.path);
    const Result<uint64_t> row_count =
        export_table(client, file_system, source.tables[index], export_options, observer);
    if (!row_count)
      return add_context(row_count.error(), fmt::format("table \"{}\"", entry.table().name()));
    table.set_row_count(*row_count);
    summary.row_count += *row_count;
    ASSIGN_OR_RETURN(*table.mutable_file_sha256(),
                     hash_file(file_system, export_options.path, observer));
    if (!source.tables[index]->schema.version_column) continue;
    table.set_tombstone_file_name(fmt::format("tombstones-{}.parquet", index + 1));
    ASSIGN_OR_RETURN(
        *table.mutable_tombstone_file_sha256(),
        save_tombstones(client, file_system, source.tables[index], source.snapshot,
                        paths.emplace_back(options.directory + '/' + table.tombstone_file_name()),
                        observer));
  }
  RETURN_IF_ERROR(write_manifest(file_system, options.directory, manifest));
  std::move(remove_files).Cancel();
  return summary;
}

/// True if `error` may stem from DDL that has removed rows or columns of the source's snapshot.
bool is_interrupted_by_ddl(BlockingClient& client, const BackupSource& source, const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kSnapshotTooOld, ErrorCode::kNotFound,
                                 ErrorCode::kSchemaMismatch};
  if (!std::ranges::contains(kCodes, error.code) ||
      (source.lease && source.lease->find_limit_error())) {
    return false;
  }
  const Result<TableSelection> selection = select_tables(client, {});
  return selection && selection->catalog_version != source.selection.catalog_version;
}

}  // namespace

Result<BackupSummary> back_up_tables(BlockingClient& client, FileSystem& file_system,
                                     const BackupOptions& options,
                                     const ProgressObserver& observer) {
  RETURN_IF_ERROR(prepare_directory(file_system, options.directory));
  std::vector<std::string> interrupted_names;
  for (int attempt_count = 1;; ++attempt_count) {
    ASSIGN_OR_RETURN(const BackupSource source, open_source(client, options));
    if (attempt_count == 1 && !options.includes_ddl_log())
      observer.report_notice(fmt::format("a backup of tables alone omits {}", kSqlDefinitions));
    std::string table_name;
    Result<BackupSummary> summary =
        save_source(client, file_system, options, source,
                    choose_table_order(source, interrupted_names), observer, table_name);
    if (summary || !is_interrupted_by_ddl(client, source, summary.error())) return summary;
    if (attempt_count == kMaxBackupAttemptCount) {
      return add_context(summary.error(),
                         fmt::format("DDL has interrupted {} attempts; pause it", attempt_count));
    }
    observer.report_notice(fmt::format(
        "DDL has changed table \"{}\", so the backup restarts at a new snapshot", table_name));
    interrupted_names.push_back(std::move(table_name));
  }
}

}  // namespace nyala
