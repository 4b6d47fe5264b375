#include "interchange/backup/backup_source.h"

#include "interchange/backup/logged_row_security.h"
#include "interchange/backup/rule_dependencies.h"
#include "interchange/import/file_converter.h"
#include "interchange/table_names.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"
#include "protocol/sequence_methods.h"

namespace nyala {
namespace {

constexpr int kMaxSnapshotAttemptCount = 200;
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

struct SourceChoice {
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
Result<void> wait_for_decisions(BlockingClient& client, const SourceChoice& source) {
  for (const TableHandle& table : source.tables) {
    RETURN_IF_ERROR(client.collect_rows(table, {.limit = 1}, {.snapshot = source.snapshot}));
  }
  return {};
}

/// Succeeds if all definitions after the source's ddl_position are later than its snapshot. An
/// entry without a commit timestamp is known to be so only if it follows `snapshot_position`, which
/// was read after the snapshot. The tables were first listed at `listed_position`.
Result<void> check_later_definitions(BlockingClient& client, const SourceChoice& source,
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

Result<SourceChoice> try_choose_snapshot(BlockingClient& client, const BackupOptions& options) {
  const std::span<const std::string> names = options.table_names;
  const auto fetch_ddl_position = [&]() -> Result<uint64_t> {
    if (!options.includes_ddl_log()) return 0;
    return fetch_ddl_entries(client, kEndOfDdlLog)
        .transform(&pb::ReadDdlLogResponse::last_position);
  };
  ASSIGN_OR_RETURN(const TableSelection initial_selection, select_tables(client, names));
  SourceChoice source;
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

Result<SourceChoice> choose_snapshot(BlockingClient& client, const BackupOptions& options) {
  constexpr std::array kTransientCodes = {ErrorCode::kConflict, ErrorCode::kNotFound,
                                          ErrorCode::kSchemaMismatch, ErrorCode::kSnapshotTooOld,
                                          ErrorCode::kSnapshotNotConfirmed};
  for (int attempt_count = 1;; ++attempt_count) {
    Result<SourceChoice> source = try_choose_snapshot(client, options);
    if (source || attempt_count == kMaxSnapshotAttemptCount ||
        !std::ranges::contains(kTransientCodes, source.error().code)) {
      return source;
    }
  }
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
  manifest.set_recovery_position(response.recovery_position());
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

/// Without a table, no snapshot is chosen. The last DDL then dates the point.
Result<Timestamp> date_empty_source(BlockingClient& client, const pb::BackupManifest& manifest,
                                    Timestamp previous_snapshot) {
  uint64_t timestamp = previous_snapshot.value + 1;
  ASSIGN_OR_RETURN(const pb::BackupDdlLog log, fetch_ddl_log(client, manifest));
  for (const pb::DdlEntry& entry : log.entries()) {
    timestamp = std::max(timestamp, entry.commit_timestamp());
    for (const pb::DdlEntry::AppliedChange& change : entry.changes())
      timestamp = std::max(timestamp, change.table().change_timestamp());
  }
  return Timestamp{timestamp};
}

}  // namespace

Result<BackupSource> open_source(BlockingClient& client, const BackupOptions& options,
                                 Timestamp previous_snapshot) {
  ASSIGN_OR_RETURN(SourceChoice choice, choose_snapshot(client, options));
  BackupSource source{.tables = std::move(choice.tables),
                      .snapshot = choice.snapshot,
                      .lease = std::move(choice.lease),
                      .catalog_version = choice.selection.catalog_version};
  pb::BackupManifest& manifest = source.manifest;
  manifest.set_includes_sql_rules(true);
  manifest.set_includes_schema_names(true);
  manifest.set_includes_row_security(true);
  manifest.set_ddl_position(choice.ddl_position);
  for (const auto& [entry, handle] : std::views::zip(choice.selection.entries, source.tables)) {
    pb::BackupManifest::Table& table = *manifest.add_tables() =
        choice.selection.describe_table(entry);
    for (const KeyRange& range : list_ranges(*handle))
      *table.add_ranges() = convert_to_message(range);
    source.statistics.push_back(entry.statistics());
  }
  if (!options.includes_ddl_log())
    RETURN_IF_ERROR(add_unrecorded_row_security(client, choice.selection, manifest));
  RETURN_IF_ERROR(add_sequence_values(client, choice.selection, manifest));
  if (source.tables.empty()) {
    ASSIGN_OR_RETURN(source.snapshot.timestamp,
                     date_empty_source(client, manifest, previous_snapshot));
  }
  if (source.snapshot.timestamp <= previous_snapshot) {
    return make_error(ErrorCode::kUnavailable,
                      "the latest snapshot does not follow the backup's last point: snapshot={} "
                      "last_point={}",
                      source.snapshot.timestamp, previous_snapshot);
  }
  manifest.set_snapshot_timestamp(source.snapshot.timestamp.value);
  return source;
}

Result<BackupSource> reopen_source(BlockingClient& client, const pb::BackupManifest& manifest) {
  ASSIGN_OR_RETURN(const TableSelection selection, select_tables(client, {}));
  BackupSource source{.manifest = manifest,
                      .snapshot = {{manifest.snapshot_timestamp()}},
                      .catalog_version = selection.catalog_version};
  for (const pb::BackupManifest::Table& table : manifest.tables()) {
    const uint64_t id = table.definition().table_id();
    ASSIGN_OR_RETURN(source.tables.emplace_back(), client.open_table(TableId{id}));
    const auto entry = std::ranges::find(
        selection.entries, id, [](const TableEntry& listed) { return listed.table().table_id(); });
    source.statistics.push_back(entry != selection.entries.end() ? entry->statistics()
                                                                 : pb::TableStatistics());
  }
  ASSIGN_OR_RETURN(source.lease, client.acquire_lease(source.tables, source.snapshot.timestamp));
  return source;
}

Result<pb::BackupDdlLog> fetch_ddl_log(BlockingClient& client, const pb::BackupManifest& manifest) {
  ASSIGN_OR_RETURN(const auto entries,
                   read_ddl_log(client, manifest.ddl_position(), /*skips_redundant_entries=*/true,
                                manifest.recovery_position()));
  pb::BackupDdlLog log;
  log.mutable_entries()->Assign(entries.begin(), entries.end());
  const size_t size_bytes = manifest.ByteSizeLong() + log.ByteSizeLong();
  if (size_bytes <= kMaxDefinitionBytes) return log;
  return make_error(ErrorCode::kLimitExceeded,
                    "the DDL log has {} bytes, and a restore accepts {}; pass --tables-only, and "
                    "save the other definitions with pg_dumpall --schema-only --database nyala",
                    size_bytes, kMaxDefinitionBytes);
}

bool may_stem_from_ddl(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kSnapshotTooOld, ErrorCode::kNotFound,
                                 ErrorCode::kSchemaMismatch};
  return std::ranges::contains(kCodes, error.code);
}

bool is_interrupted_by_ddl(BlockingClient& client, const BackupSource& source, const Error& error) {
  if (!may_stem_from_ddl(error) || (source.lease && source.lease->find_limit_error())) return false;
  const Result<TableSelection> selection = select_tables(client, {});
  return selection && selection->catalog_version != source.catalog_version;
}

}  // namespace nyala
