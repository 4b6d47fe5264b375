// restore_tables of backup.h.
#include <fmt/ranges.h>

#include <map>
#include <random>
#include <ranges>

#include "client/restored_log.h"
#include "common/data/hidden_key.h"
#include "interchange/backup/backup.h"
#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/logged_row_security.h"
#include "interchange/backup/logged_sequences.h"
#include "interchange/backup/restored_sequences.h"
#include "interchange/backup/rule_dependencies.h"
#include "interchange/backup/supplied_details.h"
#include "interchange/import/table_import.h"
#include "interchange/table_names.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/sequence_methods.h"
#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

/// Tables that the DDL log creates and later drops get IDs from here, which no real table reaches.
constexpr uint64_t kFirstDroppedTableId = uint64_t{1} << 62;
/// The masters accept a request of 128 MiB.
constexpr size_t kMaxUndividedLogBytes = 100 << 20;
constexpr std::string_view kStagingPrefix = "nyala_restore_";

struct RestoredTable {
  pb::BackupManifest::Table source;
  InputFile file;
  InputFile tombstone_file;
  std::string staging_name;
  Schema schema;
  /// 0 until the staging table exists.
  uint64_t table_id = 0;
  /// The rules from which gateways define the table if the DDL log is not restored.
  pb::SqlRules standalone_rules;
  /// standalone_rules after predict_sequence_ids.
  pb::SqlRules predicted_rules;
};

/// A definition omits a default that equals the schema's NULL, even if it overrides a domain's.
void add_null_defaults(const Schema& schema, pb::SqlRules& rules) {
  for (const pb::SqlRules::Details::UserType& type : rules.details().user_types()) {
    const ColumnSchema* column = schema.find_column(ColumnId{type.column_id()});
    if (type.inherits_default() || column == nullptr || !is_null(column->default_value) ||
        std::ranges::contains(rules.defaults(), type.column_id(),
                              &pb::SqlRules::Default::column_id)) {
      continue;
    }
    pb::SqlRules::Default& rule = *rules.add_defaults();
    rule.set_column_id(type.column_id());
    rule.set_expression("NULL");
    ByteWriter writer(*rule.mutable_constant());
    write_value(writer, ValueView());
  }
}

class Restoration {
 public:
  Restoration(BlockingClient& client, const RestoreOptions& options, pb::BackupManifest manifest,
              const ProgressObserver& observer)
      : client_(client),
        options_(options),
        manifest_(add_logged_row_security(std::move(manifest))),
        logged_clauses_(parse_sequence_clauses(manifest_)),
        observer_(observer),
        restores_ddl_log_(options.includes_ddl_log() && has_sql_statements(manifest_.ddl_log())) {}

  /// Changes nothing.
  Result<void> verify_backup(FileSystem& file_system) {
    const auto get_name = [](const auto& table) { return table.definition().name(); };
    std::vector<std::string> names;
    for (const std::string& requested_name : options_.table_names) {
      const std::string& name = names.emplace_back(
          resolve_table_name(requested_name, std::views::transform(manifest_.tables(), get_name)));
      if (!std::ranges::contains(manifest_.tables(), name, get_name))
        return make_error(ErrorCode::kNotFound, "the backup has no table \"{}\"", name);
    }
    for (const pb::BackupManifest::Table& source : manifest_.tables()) {
      if (!names.empty() && !std::ranges::contains(names, get_name(source))) continue;
      if (!restores_ddl_log_ && source.objects().is_unpopulated_view()) {
        // As a table, it would answer queries with no rows.
        const std::string message = fmt::format(
            "materialized view \"{}\" was not populated, so only the DDL log restores it",
            get_name(source));
        if (!names.empty()) return make_error(ErrorCode::kUnsupported, "{}", message);
        observer_.report_notice(message);
        continue;
      }
      InputFile file;
      InputFile tombstone_file;
      if (!options_.is_cleanup) {
        ASSIGN_OR_RETURN(file,
                         open_verified_file(file_system, source.file_name(), source.file_sha256()));
      }
      if (!options_.is_cleanup && !source.tombstone_file_name().empty()) {
        ASSIGN_OR_RETURN(tombstone_file,
                         open_verified_file(file_system, source.tombstone_file_name(),
                                            source.tombstone_file_sha256()));
      }
      ASSIGN_OR_RETURN(Schema schema, decode_schema(source.definition().schema()));
      // Every attempt uses the same name, so that it finds the leftovers of one that was killed.
      tables_.push_back({source, std::move(file), std::move(tombstone_file),
                         fmt::format("{}{:x}_{}", kStagingPrefix, manifest_.snapshot_timestamp(),
                                     source.definition().table_id()),
                         std::move(schema)});
    }
    return {};
  }

  /// Adds to the tables' definitions what the backup does not record.
  Result<void> complete_definitions() {
    std::vector<pb::TableDefinition*> definitions;
    for (RestoredTable& table : tables_) {
      pb::TableDefinition& definition = *table.source.mutable_definition();
      // Gateways enable row security on a staging table, whatever its definition says.
      if (is_row_security_unknown() || definition.name().starts_with(kStagingPrefix))
        definition.mutable_sql_rules()->mutable_details()->set_has_row_security(true);
      if (is_row_security_unknown())
        definition.mutable_sql_rules()->mutable_details()->set_forces_row_security(true);
      // Without its statement, a materialized view becomes a table.
      if (!restores_ddl_log_ && definition.has_sql_rules())
        definition.mutable_sql_rules()->clear_is_materialized_view();
      // It remains from an earlier restore until a gateway has corrected the rules.
      if (definition.sql_rules().details().has_restored_objects())
        definition.mutable_sql_rules()->mutable_details()->clear_restored_objects();
      definitions.push_back(&definition);
    }
    ASSIGN_OR_RETURN(logged_clauses_.supplied_options,
                     apply_supplied_details(manifest_, options_, definitions));
    return {};
  }

  /// Rejects an existing table, and a cluster in which the DDL log cannot be restored. Its
  /// statements name objects that were dropped long ago, so it would alter a cluster's own objects
  /// of those names. Returns the catalog version that was inspected.
  Result<uint64_t> inspect_cluster() {
    ASSIGN_OR_RETURN(const pb::ListTablesResponse response, list_tables());
    bool is_new_cluster = true;
    for (const auto& entry : response.tables()) {
      const std::string& name = entry.table().name();
      if (std::ranges::contains(
              tables_, name, [](const auto& table) { return table.source.definition().name(); })) {
        return make_error(ErrorCode::kAlreadyExists,
                          "table \"{}\" already exists; drop or rename it, or name the tables to "
                          "restore",
                          name);
      }
      is_new_cluster &= is_staging_name(name);
    }
    if (!restores_ddl_log_) {
      RETURN_IF_ERROR(check_sql_objects(response));
      return response.catalog_version();
    }
    ASSIGN_OR_RETURN(const auto entries, read_ddl_log(client_, response.catalog_version()));
    if (is_new_cluster && !has_sql_statements(entries)) return response.catalog_version();
    return make_error(ErrorCode::kAlreadyExists,
                      "the backup's {} can be restored only into a cluster that has no table and "
                      "has run no SQL DDL; use a new cluster, or pass --tables-only",
                      kSqlDefinitions);
  }

  Result<void> drop_leftover_tables() {
    ASSIGN_OR_RETURN(const pb::ListTablesResponse response, list_tables());
    for (const auto& entry : response.tables()) {
      if (is_staging_name(entry.table().name()))
        RETURN_IF_ERROR(client_.drop_table(entry.table().name()));
    }
    return {};
  }

  Result<BackupSummary> load_and_publish() {
    RETURN_IF_ERROR(create_staging_tables());
    BackupSummary summary{.table_count = tables_.size(),
                          .snapshot_timestamp = {manifest_.snapshot_timestamp()}};
    for (RestoredTable& table : tables_) {
      RETURN_IF_ERROR(load_table(table));
      if (!restores_ddl_log_) {
        ASSIGN_OR_RETURN(table.standalone_rules,
                         position_sequences(table.source.definition(), table.file, manifest_,
                                            logged_clauses_, observer_));
      }
      summary.row_count += table.source.row_count();
    }
    if (!restores_ddl_log_) {
      RETURN_IF_ERROR(share_sequences());
      RETURN_IF_ERROR(select_table_objects());
    }
    RETURN_IF_ERROR(publish_tables());
    if (!restores_ddl_log_ && has_sql_statements(manifest_.ddl_log())) {
      observer_.report_notice(fmt::format(
          "any {}{} were not restored. They are restored with all tables, into a new cluster",
          manifest_.includes_sql_rules() ? "" : "CHECK constraints, SQL defaults, ",
          kSqlDefinitions));
    }
    if (!restores_ddl_log_) report_row_security();
    return summary;
  }

 private:
  bool needs_log_parts() const {
    return restores_ddl_log_ && manifest_.ByteSizeLong() > kMaxUndividedLogBytes;
  }

  /// Removes the tables' objects that gateways could not create, with a notice for each.
  Result<void> select_table_objects() {
    if (std::ranges::none_of(tables_, [](const auto& table) { return table.source.has_objects(); }))
      return {};
    ASSIGN_OR_RETURN(const pb::ListTablesResponse cluster, list_tables());
    std::map<std::string, std::string> keys;
    for (const auto& entry : cluster.tables())
      keys[entry.table().name()] = describe_primary_key(entry.table());
    for (const RestoredTable& table : tables_)
      keys[table.source.definition().name()] = describe_primary_key(table.source.definition());
    for (RestoredTable& table : tables_) {
      if (!table.source.has_objects()) continue;
      for (const std::string& notice :
           remove_unavailable_objects(table.source, cluster.sql_objects(), keys)) {
        observer_.report_notice(notice);
      }
    }
    return {};
  }

  bool is_row_security_unknown() const {
    return !manifest_.includes_row_security() && manifest_.ddl_log().empty() &&
           !options_.assumes_no_row_security;
  }

  void report_row_security() const {
    std::vector<std::string> names;
    for (const RestoredTable& table : tables_) {
      if (table.standalone_rules.details().has_row_security())
        names.push_back(table.source.definition().name());
    }
    if (names.empty()) return;
    observer_.report_notice(
        fmt::format("row security is enabled without policies on {}, so only superusers and "
                    "BYPASSRLS roles see "
                    "rows until you run CREATE POLICY",
                    names));
    if (!is_row_security_unknown()) return;
    observer_.report_notice(
        "this backup does not record which tables had row security. For those that had none, run "
        "ALTER TABLE ... DISABLE ROW LEVEL SECURITY, or restore with --assume-no-row-security");
  }

  bool is_staging_name(const std::string& name) const {
    return std::ranges::contains(tables_, name, &RestoredTable::staging_name);
  }

  Result<InputFile> open_verified_file(FileSystem& file_system, const std::string& name,
                                       const std::string& expected_digest) const {
    const std::string path = options_.directory + '/' + name;
    return open_with_change_check(path, [&] -> Result<InputFile> {
      ASSIGN_OR_RETURN(const std::string digest, hash_file(file_system, path, observer_));
      if (digest == expected_digest) return open_parquet_file(path);
      return make_error(ErrorCode::kCorruption, "{} is damaged: expected_sha256={} actual={}", path,
                        expected_digest, digest);
    });
  }

  Result<pb::ListTablesResponse> list_tables() {
    pb::ListTablesRequest request;
    request.set_includes_sql_objects(true);
    return call_master(client_, kListTablesMethod, request, kCatalogTimeout);
  }

  /// Rejects a table that gateways could not define whole without the DDL log.
  Result<void> check_sql_objects(const pb::ListTablesResponse& cluster) const {
    std::set<std::string> table_names;
    for (const auto& entry : cluster.tables()) table_names.insert(entry.table().name());
    for (const RestoredTable& table : tables_) table_names.insert(table.source.definition().name());
    for (const RestoredTable& table : tables_) {
      pb::TableDefinition definition = table.source.definition();
      if (std::ranges::contains(cluster.sql_objects().relation_names(), definition.name())) {
        return make_error(ErrorCode::kAlreadyExists,
                          "a view or sequence is named \"{}\"; drop or rename it",
                          definition.name());
      }
      ASSIGN_OR_RETURN(*definition.mutable_sql_rules(),
                       complete_sequences(definition, manifest_, logged_clauses_));
      RETURN_IF_ERROR(check_rule_dependencies(definition, cluster.sql_objects(), table_names));
    }
    return {};
  }

  Result<pb::ChangeCatalogResponse> change_catalog(pb::ChangeCatalogRequest request,
                                                   Duration replay_time) {
    std::random_device random;
    request.set_request_id(std::uniform_int_distribution<uint64_t>(1)(random));
    return call_master(client_, kChangeCatalogMethod, request, kCatalogTimeout + replay_time);
  }

  Result<void> create_staging_tables() {
    if (tables_.empty()) return {};
    pb::ChangeCatalogRequest request;
    for (const RestoredTable& table : tables_) {
      const pb::TableDefinition& definition = table.source.definition();
      pb::TableChange& change = *request.add_changes();
      change.set_table_name(table.staging_name);
      pb::CreateTable& creation = *change.mutable_create_table();
      creation.set_schema(definition.schema());
      creation.set_max_column_id(definition.max_column_id());
      *creation.mutable_partition_schema() = definition.partition_schema();
      creation.set_min_tablet_count(definition.min_tablet_count());
      creation.set_has_default_tablet_count(definition.has_default_tablet_count());
      creation.set_is_small(definition.is_small());
      *creation.mutable_ranges() = table.source.ranges();
      creation.set_history_window_ms(definition.history_window_ms());
      creation.set_replication_factor(options_.replication_factor);
      creation.set_is_staging(true);
    }
    ASSIGN_OR_RETURN(const auto response, change_catalog(request, estimate_replay_time(request)));
    for (auto&& [table, applied] : std::views::zip(tables_, response.entry().changes()))
      table.table_id = applied.table().table_id();
    return {};
  }

  Result<void> load_table(const RestoredTable& restored) {
    pb::GetTableRequest request;
    request.set_table_id(restored.table_id);
    request.set_wait_ms(kCatalogTimeout / std::chrono::milliseconds(1));
    ASSIGN_OR_RETURN(const auto response,
                     call_master(client_, kGetTableMethod, request, 2 * kCatalogTimeout));
    ASSIGN_OR_RETURN(const TableHandle table, convert_table(response));
    loaded_tables_.push_back({table});
    if (!restored.source.tombstone_file_name().empty())
      RETURN_IF_ERROR(load_tombstones(table, restored.tombstone_file));
    if (remove_hidden_key(table->schema).columns.empty())
      return insert_empty_rows(table, restored.source.row_count());
    ASSIGN_OR_RETURN(const FileConverter converter,
                     FileConverter::create_converter(restored.file, *table, {.is_restore = true}));
    ASSIGN_OR_RETURN(const uint64_t row_count,
                     load_file(client_, table, restored.file, converter, observer_));
    if (row_count == restored.source.row_count()) return {};
    return make_error(ErrorCode::kCorruption, "{} has {} rows; expected {}", restored.file.path,
                      row_count, restored.source.row_count());
  }

  Result<uint64_t> load_tombstones(const TableHandle& table, const InputFile& file) {
    ASSIGN_OR_RETURN(const FileConverter converter,
                     FileConverter::create_converter(file, *table,
                                                     {.is_restore = true, .has_tombstones = true}));
    return load_file(client_, table, file, converter, observer_);
  }

  /// A Parquet file without columns has no rows, so only the manifest has their number.
  Result<void> insert_empty_rows(const TableHandle& table, uint64_t row_count) {
    constexpr uint64_t kBatchRowCount = 65'536;
    for (uint64_t offset = 0; offset < row_count; offset += kBatchRowCount) {
      const std::unique_ptr<Transaction> transaction = client_.create_transaction();
      const WriteBatch batch{{.kind = OperationKind::kInsert},
                             {.row_count = std::min(kBatchRowCount, row_count - offset)}};
      RETURN_IF_ERROR(client_.add_writes(*transaction, table, batch));
      ASSIGN_OR_RETURN(const CommitResult result, client_.commit_writes(*transaction));
      if (!result.rejected_row) continue;
      return make_error(ErrorCode::kConflict, "table \"{}\" rejected a row: outcome={}",
                        table->name, result.rejected_row->outcome);
    }
    return {};
  }

  Result<void> share_sequences() {
    ASSIGN_OR_RETURN(const pb::ListTablesResponse cluster, list_tables());
    std::vector<pb::SqlRules*> table_rules;
    for (RestoredTable& table : tables_) {
      reuse_restored_sequences(manifest_, cluster, table.source.definition(),
                               table.standalone_rules);
      table_rules.push_back(&table.standalone_rules);
    }
    merge_shared_sequences(table_rules);
    for (RestoredTable& table : tables_)
      table.predicted_rules = predict_sequence_ids(cluster, table.standalone_rules);
    return {};
  }

  /// Appends the backup's DDL log, with the IDs that the tables have in this cluster.
  void append_ddl_log(pb::ChangeCatalogRequest& request) const {
    std::map<uint64_t, uint64_t> new_ids;
    for (const RestoredTable& table : tables_)
      new_ids[table.source.definition().table_id()] = table.table_id;
    for (const pb::DdlEntry& entry : manifest_.ddl_log()) {
      pb::DdlEntry& copy = *request.add_restored_entries() = entry;
      for (pb::DdlEntry::AppliedChange& applied : *copy.mutable_changes()) {
        const uint64_t new_id =
            new_ids.try_emplace(applied.table().table_id(), kFirstDroppedTableId + new_ids.size())
                .first->second;
        applied.mutable_change()->set_table_id(new_id);
        applied.mutable_table()->set_table_id(new_id);
      }
    }
  }

  /// The rules that the masters hold until a gateway corrects them. A backup may come first.
  pb::SqlRules make_stored_rules(const RestoredTable& table) const {
    pb::SqlRules rules =
        restores_ddl_log_ ? table.source.definition().sql_rules() : table.predicted_rules;
    for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
      sequence.clear_preceding_position();
      if (std::ranges::contains(manifest_.unconfirmed_sequence_ids(), sequence.sequence_id()))
        sequence.set_is_unconfirmed(true);
    }
    if (!restores_ddl_log_ && table.source.has_objects())
      *rules.mutable_details()->mutable_restored_objects() = table.source.objects();
    return rules;
  }

  /// The masters rename the staging tables. The gateways instead drop them from their catalogs, and
  /// define them anew from the nested entries.
  pb::ChangeCatalogRequest make_publication() const {
    pb::ChangeCatalogRequest request;
    pb::DdlEntry& replacement = *request.add_restored_entries();
    replacement.set_removes_leftover_objects(restores_ddl_log_);
    for (const RestoredTable& table : tables_) {
      pb::TableChange& rename = *request.add_changes();
      rename.set_table_id(table.table_id);
      rename.set_rename_table(table.source.definition().name());
      if (has_rules(table.source.definition().sql_rules()) ||
          (!restores_ddl_log_ && table.source.has_objects())) {
        pb::TableChange& rule_change = *request.add_changes();
        rule_change.set_table_id(table.table_id);
        *rule_change.mutable_set_sql_rules() = make_stored_rules(table);
      }

      pb::DdlEntry::AppliedChange& removal = *replacement.add_changes();
      removal.mutable_change()->mutable_drop_table();
      removal.mutable_table()->set_table_id(table.table_id);
      if (restores_ddl_log_) continue;
      pb::DdlEntry::AppliedChange& creation = *replacement.add_changes();
      creation.mutable_change()->mutable_create_table();
      *creation.mutable_table() = table.source.definition();
      creation.mutable_table()->set_table_id(table.table_id);
      pb::SqlRules& rules = *creation.mutable_table()->mutable_sql_rules() = table.standalone_rules;
      rules.set_is_restored(true);
      add_null_defaults(table.schema, rules);
      if (table.source.has_objects())
        *rules.mutable_details()->mutable_restored_objects() = table.source.objects();
    }
    if (restores_ddl_log_) append_ddl_log(request);
    return request;
  }

  /// A value that is already present stems from an earlier attempt, perhaps with another backup.
  Result<void> restore_sequences() {
    for (const pb::SequenceValue& sequence : manifest_.sequences()) {
      pb::UpdateSequenceRequest request;
      request.mutable_expected()->set_sequence_id(sequence.sequence_id());
      request.set_new_value(sequence.value());
      request.set_is_new_value_unused(sequence.is_unused());
      while (true) {
        ASSIGN_OR_RETURN(const pb::UpdateSequenceResponse response,
                         call_master(client_, kUpdateSequenceMethod, request, kCatalogTimeout));
        if (response.is_updated()) break;
        *request.mutable_expected() = response.current();
      }
    }
    return {};
  }

  Result<void> publish_tables() {
    pb::ChangeCatalogRequest request = make_publication();
    const Duration replay_time = estimate_replay_time(request);
    if (needs_log_parts()) {
      RETURN_IF_ERROR(store_restored_parts(request, [&](pb::ChangeCatalogRequest part) {
        return change_catalog(std::move(part), replay_time);
      }));
    }
    ASSIGN_OR_RETURN(const uint64_t catalog_version, inspect_cluster());
    // An earlier snapshot would have only a part of the rows.
    if (!loaded_tables_.empty()) {
      ASSIGN_OR_RETURN(const Snapshot snapshot, client_.get_latest_snapshot(loaded_tables_));
      request.set_min_timestamp(snapshot.timestamp.value);
    }
    if (restores_ddl_log_) {
      RETURN_IF_ERROR(restore_sequences());
      request.set_expected_position(catalog_version);
    }
    return change_catalog(std::move(request), replay_time).transform([](const auto&) {});
  }

  BlockingClient& client_;
  const RestoreOptions& options_;
  const pb::BackupManifest manifest_;
  SequenceClauses logged_clauses_;
  const ProgressObserver& observer_;
  std::vector<RestoredTable> tables_;
  std::vector<SnapshotTarget> loaded_tables_;
  const bool restores_ddl_log_;
};

}  // namespace

Result<BackupSummary> restore_tables(BlockingClient& client, FileSystem& file_system,
                                     const RestoreOptions& options,
                                     const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(pb::BackupManifest manifest, read_manifest(file_system, options.directory));
  Restoration restoration(client, options, std::move(manifest), observer);
  RETURN_IF_ERROR(restoration.verify_backup(file_system));
  RETURN_IF_ERROR(restoration.complete_definitions());
  if (!options.is_cleanup) RETURN_IF_ERROR(restoration.inspect_cluster());
  RETURN_IF_ERROR(restoration.drop_leftover_tables());
  if (options.is_cleanup)
    return make_error(ErrorCode::kCancelled, "the restore has ended, and left no staging table");
  const Result<BackupSummary> summary = restoration.load_and_publish();
  if (!summary && !restoration.drop_leftover_tables()) {
    observer.report_notice(
        "staging tables named nyala_restore_* may remain; repeating the command drops them");
  }
  return summary;
}

}  // namespace nyala
