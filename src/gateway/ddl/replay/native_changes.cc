#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/replay/native_changes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "common/data/hidden_key.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/migration/restored_rules.h"
#include "gateway/ddl/replay/replay_failure.h"
#include "gateway/ddl/statement/sql_objects.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/statement/type_rules.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "protocol/sql_rules_message.h"
#include "protocol/table_defaults.h"

extern "C" {
#include <catalog/namespace.h>
#include <commands/defrem.h>
#include <commands/tablecmds.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

constexpr char kLeftoverRemovalSql[] = R"(
DO $$ DECLARE statement text; BEGIN
  FOREACH statement IN ARRAY ARRAY(
    SELECT format('DROP SEQUENCE %s', oid::regclass) FROM pg_class
    WHERE relkind = 'S' AND relpersistence <> 't'
    UNION ALL SELECT format('DROP SCHEMA %I', nspname) FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'nyala', 'public'))
  LOOP EXECUTE statement; END LOOP;
END $$)";

/// Unlike PostgreSQL, rejects a long name instead of truncating it.
std::string quote_name(const std::string& name) {
  if (name.size() >= NAMEDATALEN) {
    throw SqlError{.sqlstate = ERRCODE_NAME_TOO_LONG,
                   .message = fmt::format("name \"{}\" exceeds {} bytes", name, NAMEDATALEN - 1)};
  }
  return quote_sql_identifier(name);
}

/// The inverse of get_table_name.
struct QualifiedName {
  /// `known_schema_name` is that of pb::SqlRules::Details.
  explicit QualifiedName(const std::string& table_name, const std::string& known_schema_name = {})
      : relation_name(table_name) {
    const bool has_known_prefix =
        !known_schema_name.empty() && table_name.starts_with(known_schema_name + '.');
    const size_t dot = has_known_prefix ? known_schema_name.size() : table_name.find('.');
    if (dot == std::string::npos || known_schema_name == "public" ||
        table_name.substr(0, dot) == "public")
      return;
    schema_name = table_name.substr(0, dot);
    relation_name = table_name.substr(dot + 1);
  }

  std::string get_sql() const { return quote_name(schema_name) + '.' + quote_name(relation_name); }

  /// Returns InvalidOid if there is no such relation.
  Oid find_relation() const {
    return pg_call([&] {
      return get_relname_relid(relation_name.c_str(), get_namespace_oid(schema_name.c_str(), true));
    });
  }

  /// Creates the schema, and renames a primary key that has the name.
  void reserve_name() const {
    execute_sql("CREATE SCHEMA IF NOT EXISTS " + quote_name(schema_name));
    if (!is_generated_key_name(relation_name)) return;
    const Oid id = find_relation();
    pg_call([&] {
      if (get_rel_relkind(id) != RELKIND_INDEX) return;
      PushActiveSnapshot(GetTransactionSnapshot());
      RenameRelationInternal(
          id,
          ChooseRelationName(relation_name.c_str(), nullptr, "pkey", get_rel_namespace(id), true),
          true, true);
      PopActiveSnapshot();
      CommandCounterIncrement();
    });
  }

  std::string schema_name = "public";
  std::string relation_name;
};

/// Returns InvalidOid if the table was left out of the local catalog.
Oid find_table_relation(TableId table_id) {
  foreach_oid(relation_id, pg_call([] { return list_nyala_relations(InvalidOid); })) {
    if (get_table_id(relation_id) == table_id) return relation_id;
  }
  return InvalidOid;
}

std::string make_column_definition(const ColumnSchema& column, const pb::SqlRules& rules = {}) {
  std::string sql = fmt::format("{} {}{}", quote_name(column.name), get_type_sql(column, rules),
                                column.is_nullable ? "" : " NOT NULL");
  if (std::ranges::contains(rules.details().c_collation_column_ids(), column.id.value))
    sql += " COLLATE \"C\"";
  const auto* user_type = find_user_type(column, rules);
  if (is_null(column.default_value) || (user_type != nullptr && user_type->inherits_default()))
    return sql;
  return sql + " DEFAULT " + get_default_sql(column, rules);
}

/// Returns the clause that gives a restored primary key its name, unless that is taken.
std::string make_key_name_clause(QualifiedName name, const std::string& key_name) {
  name.relation_name = key_name;
  if (key_name.empty() || OidIsValid(name.find_relation())) return {};
  return "CONSTRAINT " + quote_name(key_name);
}

/// Returns the WITH clause with which a dump or a rewrite gives the table the same partitioning.
std::string make_table_options(const pb::TableDefinition& table, const Schema& schema) {
  const pb::PartitionSchema& partitioning = table.partition_schema();
  std::vector<std::string> options;
  if (!table.is_small()) {
    options.push_back(fmt::format("tablets = {}",
                                  std::max(partitioning.bucket_count(), table.min_tablet_count())));
  }
  if (!has_hidden_key(schema) && (partitioning.has_range_key_index() ||
                                  partitioning.hash_column_count() != schema.key_columns.size())) {
    options.push_back(fmt::format("hash_columns = {}", partitioning.hash_column_count()));
  }
  if (partitioning.has_range_key_index()) {
    const ColumnId id = schema.key_columns.at(partitioning.range_key_index());
    options.push_back("range_column = " + quote_sql_literal(schema.find_column(id)->name));
  }
  if (table.history_window_ms() != kDefaultHistoryWindowMs) {
    options.push_back(make_history_option(table.history_window_ms()));
  }
  if (schema.version_column) {
    options.push_back(
        fmt::format("version_column = {}, tombstone_retention = '{} ms'",
                    quote_sql_literal(schema.find_column(schema.version_column)->name),
                    schema.tombstone_retention.count()));
  } else if (const pb::TableObjects& objects = table.sql_rules().details().restored_objects();
             schema.find_column(objects.version_column_name()) != nullptr) {
    options.push_back("version_column = " + quote_sql_literal(objects.version_column_name()));
    if (objects.tombstone_retention_ms() != 0)
      options.push_back(
          fmt::format("tombstone_retention = '{} ms'", objects.tombstone_retention_ms()));
  }
  return options.empty() ? "" : fmt::format(" WITH ({})", fmt::join(options, ", "));
}

Oid create_relation(const pb::TableDefinition& table) {
  const Schema schema = get_or_throw(decode_schema(table.schema()));
  const pb::SqlRules::Details& details = table.sql_rules().details();
  const QualifiedName name(table.name(), details.schema_name());
  // Columns that are dropped at once fill the gaps between IDs, to keep attribute numbers equal.
  std::vector<std::string> definitions;
  std::string gap_removal;
  for (uint32_t id = 1; id <= std::min<uint32_t>(table.max_column_id(), MaxHeapAttributeNumber + 1);
       ++id) {
    if (const ColumnSchema* column = schema.find_column(ColumnId{id})) {
      definitions.push_back(make_column_definition(*column, table.sql_rules()));
    } else {
      definitions.push_back(fmt::format("\"unused column {}\" boolean", id));
      gap_removal += gap_removal.empty() ? "; ALTER TABLE " + name.get_sql() : ",";
      gap_removal += fmt::format(" DROP \"unused column {}\"", id);
    }
  }
  std::vector<std::string> key_names;
  for (const ColumnId id : get_primary_key(schema)) {
    key_names.push_back(quote_name(schema.find_column(id)->name));
  }
  name.reserve_name();
  if (!key_names.empty()) {
    definitions.push_back(fmt::format("{} PRIMARY KEY ({})",
                                      make_key_name_clause(name, details.primary_key_name()),
                                      fmt::join(key_names, ", ")));
  }
  execute_sql(fmt::format("CREATE TABLE {} ({}){}{}", name.get_sql(), fmt::join(definitions, ", "),
                          make_table_options(table, schema), gap_removal));
  set_table_id(name.find_relation(), {table.table_id()});
  return name.find_relation();
}

/// Passes through a unique name, because either intermediate name could be taken.
void rename_relation(Oid relation_id, const pb::TableDefinition& table) {
  const QualifiedName name(table.name());
  name.reserve_name();
  for (const std::string& action : {fmt::format("RENAME TO \"table {}\"", table.table_id()),
                                    "SET SCHEMA " + quote_name(name.schema_name),
                                    "RENAME TO " + quote_name(name.relation_name)}) {
    execute_sql(fmt::format("ALTER TABLE {} {}", get_relation_sql(relation_id), action));
  }
}

void alter_relation(Oid relation_id, const pb::DdlEntry::AppliedChange& applied) {
  const pb::TableChange& change = applied.change();
  std::string action;
  switch (change.change_case()) {
    case pb::TableChange::kRenameTable:
      return rename_relation(relation_id, applied.table());
    case pb::TableChange::kAddColumn: {
      const pb::AddColumn& addition = change.add_column();
      ByteReader type_reader(addition.type());
      ByteReader default_reader(addition.default_value());
      action = "ADD " + make_column_definition({.name = addition.name(),
                                                .type = read_type(type_reader),
                                                .is_nullable = addition.is_nullable(),
                                                .default_value = default_reader.is_at_end()
                                                                     ? Value()
                                                                     : read_value(default_reader)});
      break;
    }
    case pb::TableChange::kDropColumn:
      action = "DROP " + quote_name(change.drop_column());
      break;
    case pb::TableChange::kRenameColumn:
      action = fmt::format("RENAME {} TO {}", quote_name(change.rename_column().name()),
                           quote_name(change.rename_column().new_name()));
      break;
    case pb::TableChange::kMakeColumnNullable:
      action = fmt::format("ALTER {} DROP NOT NULL", quote_name(change.make_column_nullable()));
      break;
    case pb::TableChange::kSetTabletCount:
      action = fmt::format("SET (tablets = {})", change.set_tablet_count());
      break;
    case pb::TableChange::kSetReplicationFactor:
      action = fmt::format("SET (replication_factor = {})", change.set_replication_factor());
      break;
    case pb::TableChange::kSetHistoryWindowMs:
      action = fmt::format("SET ({})", make_history_option(applied.table().history_window_ms()));
      break;
    default:
      return;
  }
  execute_sql(fmt::format("ALTER TABLE {} {}", get_relation_sql(relation_id), action));
}

void drop_relation(Oid relation_id) {
  const bool is_view = pg_call([&] { return get_rel_relkind(relation_id); }) == RELKIND_MATVIEW;
  execute_sql((is_view ? "DROP MATERIALIZED VIEW " : "DROP TABLE ") +
              get_relation_sql(relation_id));
}

std::string describe_omission(const pb::TableDefinition& table) {
  return fmt::format("table \"{}\" is not available through SQL", table.name());
}

bool has_same_columns(Oid relation_id, const pb::TableDefinition& table) {
  const auto local = get_relation_table(OpenRelation(relation_id, AccessShareLock).get_relation());
  return std::ranges::is_permutation(
      local->schema.columns, get_or_throw(decode_schema(table.schema())).columns,
      [](const ColumnSchema& left, const ColumnSchema& right) {
        return left.id == right.id && left.name == right.name && left.type == right.type;
      });
}

void apply_table_changes(const pb::DdlEntry& entry) {
  RestoredRules restored_rules;
  for (const pb::DdlEntry::AppliedChange& applied : entry.changes()) {
    const pb::TableDefinition& table = applied.table();
    if (applied.change().has_create_table()) {
      try_replay_step(describe_omission(table), [&] {
        const Oid relation_id = create_relation(table);
        if (applied.change().create_table().is_staging()) protect_staging_table(relation_id);
        restored_rules.add_table(relation_id, table);
      });
      // Before version 0.4.0, each table had its own sequences.
      if (!table.sql_rules().is_restored()) restored_rules.create_rules();
      continue;
    }
    const Oid relation_id = find_table_relation({table.table_id()});
    if (!OidIsValid(relation_id)) continue;
    if (applied.change().has_drop_table() ||
        !try_replay_step(describe_omission(table), [&] { alter_relation(relation_id, applied); })) {
      drop_relation(relation_id);
    }
  }
  restored_rules.create_rules();
}

}  // namespace

void drop_mismatched_relations(const pb::DdlEntry& entry) {
  std::set<TableId> checked_tables;
  for (const pb::DdlEntry::AppliedChange& applied : std::views::reverse(entry.changes())) {
    const TableId table_id{applied.table().table_id()};
    const Oid relation_id = find_table_relation(table_id);
    if (!checked_tables.insert(table_id).second || !OidIsValid(relation_id)) continue;
    if (applied.change().has_drop_table() || !has_same_columns(relation_id, applied.table())) {
      drop_relation(relation_id);
    }
  }
}

void apply_native_changes(const pb::DdlEntry& entry) {
  run_with_rule_settings([&] { apply_table_changes(entry); });
  if (entry.removes_leftover_objects()) execute_sql(kLeftoverRemovalSql);
}

}  // namespace nyala
