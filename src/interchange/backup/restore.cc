// restore_tables of backup.h.
#include <fmt/ranges.h>

#include <map>
#include <random>
#include <ranges>

#include "client/restored_log.h"
#include "client/write/sql_values.h"
#include "interchange/backup/backup.h"
#include "interchange/backup/backup_maintenance.h"
#include "interchange/backup/backup_manifest.h"
#include "interchange/backup/logged_row_security.h"
#include "interchange/backup/logged_sequences.h"
#include "interchange/backup/restored_sequences.h"
#include "interchange/backup/rule_dependencies.h"
#include "interchange/backup/supplied_details.h"
#include "interchange/backup/table_loader.h"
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
  /// The name that it gets. The definition has that of the backup.
  std::string name;
  std::string staging_name;
  Schema schema;
  std::vector<pb::BackupObject> objects;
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
  Restoration(BlockingClient& client, const BackupStore& store, const RestoreOptions& options,
              pb::BackupManifest manifest, const ProgressObserver& observer)
      : client_(client),
        store_(store),
        options_(options),
        manifest_(add_logged_row_security(std::move(manifest))),
        logged_clauses_(parse_sequence_clauses(manifest_)),
        observer_(observer),
        restores_ddl_log_(options.includes_ddl_log() && options.new_name.empty() &&
                          has_sql_statements(manifest_.ddl_log())) {}

  Result<void> select_tables() {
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
      ASSIGN_OR_RETURN(Schema schema, decode_schema(source.definition().schema()));
      // Every attempt uses the same name, so that it finds the leftovers of one that was killed.
      std::string staging_name =
          fmt::format("{}{:x}_{}", kStagingPrefix, manifest_.snapshot_timestamp(),
                      source.definition().table_id());
      if (!options_.new_name.empty())
        staging_name += fmt::format("_{:x}", static_cast<uint32_t>(hash_bytes(options_.new_name)));
      tables_.push_back({source, get_name(source), std::move(staging_name), std::move(schema)});
    }
    return {};
  }

  /// Changes nothing. The digest of a remote object is checked only when it is loaded, which saves
  /// a download.
  Result<void> verify_objects() {
    std::vector<pb::BackupObject> objects;
    for (RestoredTable& table : tables_) {
      std::set<std::string> chain_names;
      ASSIGN_OR_RETURN(table.objects,
                       store_.list_objects(table.source.storage().chain(), chain_names));
      objects.append_range(table.objects);
    }
    return check_objects(store_, objects, /*checks_digests=*/store_.is_local(), options_.job_count,
                         observer_);
  }

  /// Gives the only table options_.new_name, if that is set.
  Result<void> rename_table() {
    if (options_.new_name.empty()) return {};
    if (tables_.size() != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--as needs exactly one table, and {} are selected; name one",
                        tables_.size());
    }
    RestoredTable& table = tables_[0];
    ASSIGN_OR_RETURN(const pb::SqlRules rules,
                     complete_sequences(table.source.definition(), manifest_, logged_clauses_));
    const size_t dot_index = table.name.find('.');
    const std::string schema_name =
        !rules.details().schema_name().empty() ? rules.details().schema_name()
        : dot_index == std::string::npos       ? "public"
                                               : table.name.substr(0, dot_index);
    // The table's owned sequences and partitions are in its schema.
    const std::string prefix = join_table_name(schema_name, "");
    const std::string name = remove_public_schema(options_.new_name);
    if (!name.starts_with(prefix) || name == prefix ||
        name.find('.', prefix.size()) != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--as {:?}: expected {}NAME, since the table stays in its schema", name,
                        prefix);
    }
    RETURN_IF_ERROR(validate_sql_names(name, table.schema));
    table.name = name;
    // The live table may have the name of the key.
    table.source.mutable_definition()
        ->mutable_sql_rules()
        ->mutable_details()
        ->clear_primary_key_name();
    if (table.source.has_objects()) table.source.mutable_objects()->set_table_name(name);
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
      if (std::ranges::contains(tables_, name, &RestoredTable::name)) {
        return make_error(ErrorCode::kAlreadyExists,
                          "table \"{}\" already exists; drop or rename it, name the tables to "
                          "restore, or pass --as",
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
      keys[table.name] = describe_primary_key(table.source.definition());
    for (RestoredTable& table : tables_) {
      if (!table.source.has_objects()) continue;
      for (const std::string& notice :
           remove_unavailable_objects(table.source, cluster.sql_objects(), keys)) {
        observer_.report_notice(notice);
      }
      // The retention could delete the very rows for which the table is restored.
      pb::TableObjects& objects = *table.source.mutable_objects();
      if (objects.retention_options().empty()) continue;
      observer_.report_notice(fmt::format(
          "table \"{}\" gains no ranges and expires no rows until you run ALTER TABLE ... SET ({})",
          table.name, objects.retention_options()));
      objects.clear_retention_options();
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
      if (table.standalone_rules.details().has_row_security()) names.push_back(table.name);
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

  Result<pb::ListTablesResponse> list_tables() {
    pb::ListTablesRequest request;
    request.set_includes_sql_objects(true);
    return call_master(client_, kListTablesMethod, request, kCatalogTimeout);
  }

  /// Rejects a table that gateways could not define whole without the DDL log.
  Result<void> check_sql_objects(const pb::ListTablesResponse& cluster) const {
    std::set<std::string> table_names;
    for (const auto& entry : cluster.tables()) table_names.insert(entry.table().name());
    for (const RestoredTable& table : tables_) table_names.insert(table.name);
    for (const RestoredTable& table : tables_) {
      pb::TableDefinition definition = table.source.definition();
      if (std::ranges::contains(cluster.sql_objects().relation_names(), table.name)) {
        return make_error(ErrorCode::kAlreadyExists,
                          "a view or sequence is named \"{}\"; drop or rename it", table.name);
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

  Result<void> load_table(RestoredTable& restored) {
    pb::GetTableRequest request;
    request.set_table_id(restored.table_id);
    request.set_wait_ms(kCatalogTimeout / std::chrono::milliseconds(1));
    ASSIGN_OR_RETURN(const auto response,
                     call_master(client_, kGetTableMethod, request, 2 * kCatalogTimeout));
    ASSIGN_OR_RETURN(const TableHandle table, convert_table(response));
    loaded_tables_.push_back({table});
    RETURN_IF_ERROR(load_table_objects(client_, store_,
                                       {table,
                                        restored.source,
                                        restored.objects,
                                        {manifest_.snapshot_timestamp()},
                                        options_.job_count},
                                       observer_));
    if (restores_ddl_log_) return {};
    ASSIGN_OR_RETURN(restored.standalone_rules,
                     position_sequences(client_, restored.source.definition(), table, manifest_,
                                        logged_clauses_, observer_));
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
      rename.set_rename_table(table.name);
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
      creation.mutable_table()->set_name(table.name);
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
  const BackupStore& store_;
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
  const BackupStore store(file_system, options.directory);
  ASSIGN_OR_RETURN(BackupPoint point, store.require_point(options.time));
  if (point.manifest.has_ddl_log_object()) {
    pb::BackupDdlLog log;
    RETURN_IF_ERROR(store.read_message(point.manifest.ddl_log_object(), log));
    point.manifest.mutable_ddl_log()->Swap(log.mutable_entries());
  }
  Restoration restoration(client, store, options, std::move(point.manifest), observer);
  RETURN_IF_ERROR(restoration.select_tables());
  if (!options.is_cleanup) RETURN_IF_ERROR(restoration.verify_objects());
  RETURN_IF_ERROR(restoration.complete_definitions());
  RETURN_IF_ERROR(restoration.rename_table());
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
