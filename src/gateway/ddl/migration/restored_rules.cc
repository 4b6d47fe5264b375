#include "gateway/ddl/migration/restored_rules.h"

#include <absl/strings/str_replace.h>

#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/statement/default_sequences.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_constraint.h>
}

namespace nyala {
namespace {

/// The parameter is the OID of a table. ALTER DEFAULT PRIVILEGES must not apply to it or to its
/// sequences, because its policies and revocations are not restored.
constexpr char kRevokeDefaultPrivileges[] = R"(
DO $$
DECLARE
  relation regclass;
  grantee_id oid;
BEGIN
  FOR relation, grantee_id IN
    SELECT DISTINCT oid, grantee FROM pg_class, aclexplode(relacl)
    WHERE grantee <> relowner AND (oid = {0} OR oid IN (
      SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refobjid = {0}
      AND refclassid = classid))
  LOOP
    EXECUTE format('REVOKE ALL ON %s FROM %s', relation,
                   CASE grantee_id WHEN 0 THEN 'PUBLIC' ELSE grantee_id::regrole::text END);
  END LOOP;
END $$)";

void run_table_action(Oid relation_id, const std::string& action) {
  execute_sql(fmt::format("ALTER TABLE {} {}", get_relation_sql(relation_id), action));
}

bool try_table_action(Oid relation_id, const std::string& action) {
  return try_definition(
      fmt::format("a rule of table {} was not restored", get_relation_sql(relation_id)),
      [&] { run_table_action(relation_id, action); });
}

std::string make_check_action(const std::string& name, const std::string& expression,
                              std::string_view state) {
  return fmt::format("ADD CONSTRAINT {} CHECK ({}) {}", quote_sql_identifier(name), expression,
                     state);
}

/// Renames the NOT NULL constraint for which PostgreSQL has generated `name`, if there is one.
void release_constraint_name(Oid relation_id, const std::string& name) {
  if (!OidIsValid(
          pg_call([&] { return get_relation_constraint_oid(relation_id, name.c_str(), true); })))
    return;
  const char* new_name = pg_call([&] {
    return ChooseConstraintName(name.c_str(), nullptr, "restored", get_rel_namespace(relation_id),
                                NIL);
  });
  try_table_action(relation_id,
                   fmt::format("RENAME CONSTRAINT {} TO {}", quote_sql_identifier(name),
                               quote_sql_identifier(new_name)));
}

/// Keeps the table readable, but rejects rows that a missing rule might have rejected or completed.
void block_writes(Oid relation_id, const pb::SqlRules& rules, const std::string& rule_name) {
  if (!rules.is_restored()) return;
  try_table_action(relation_id,
                   make_check_action("not restored: " + rule_name, "false", "NOT VALID"));
}

}  // namespace

void protect_staging_table(Oid relation_id) {
  execute_sql(fmt::format(kRevokeDefaultPrivileges, relation_id));
  // Without a policy, this also hides the rows from pg_read_all_data and from later grantees.
  run_table_action(relation_id, "ENABLE ROW LEVEL SECURITY");
}

void RestoredRules::add_table(Oid relation_id, const pb::TableDefinition& definition) {
  // Unlike another rule's failure, one of these must leave the table undefined.
  const pb::SqlRules::Details& details = definition.sql_rules().details();
  if (details.has_row_security()) run_table_action(relation_id, "ENABLE ROW LEVEL SECURITY");
  if (details.forces_row_security()) run_table_action(relation_id, "FORCE ROW LEVEL SECURITY");
  tables_.push_back(
      {relation_id, get_or_throw(decode_schema(definition.schema())), definition.sql_rules()});
}

void RestoredRules::create_rules() {
  for (const RestoredTable& table : tables_) create_sequences(table, /*is_owned=*/true);
  for (const RestoredTable& table : tables_) {
    create_sequences(table, /*is_owned=*/false);
    create_constraints_and_defaults(table);
    if (table.rules.is_restored())
      execute_sql(fmt::format(kRevokeDefaultPrivileges, table.relation_id));
  }
  for (const RestoredTable& table : tables_) create_partitions_and_foreign_keys(table);
  for (const RestoredTable& table : tables_) create_indexes(table);
  tables_.clear();
  new_literals_.clear();
}

void RestoredRules::create_partitions_and_foreign_keys(const RestoredTable& table) {
  const pb::TableObjects& objects = table.rules.details().restored_objects();
  for (const pb::TableObjects::Partition& partition : objects.partitions()) {
    try_definition(fmt::format("partition \"{}\" was not restored", partition.name()), [&] {
      execute_sql("CREATE SCHEMA IF NOT EXISTS " + quote_sql_identifier(partition.schema_name()));
      const RangeVar* name = pg_call([&] {
        return makeRangeVar(pstrdup(partition.schema_name().c_str()),
                            pstrdup(partition.name().c_str()), -1);
      });
      execute_sql(make_partition_sql(name, table.relation_id, partition.bounds()));
      execute_sql(fmt::format(kRevokeDefaultPrivileges,
                              pg_call([&] { return RangeVarGetRelid(name, NoLock, false); })));
    });
  }
  for (const pb::TableObjects::ForeignKey& key : objects.foreign_keys()) {
    try_table_action(
        table.relation_id,
        fmt::format("ADD CONSTRAINT {} {}", quote_sql_identifier(key.name()), key.definition()));
  }
}

void RestoredRules::create_indexes(const RestoredTable& table) {
  for (const ColumnSchema& column : table.schema.columns) {
    if (!column.is_indexed) continue;
    try_definition(fmt::format("the index of column \"{}\" was not restored", column.name), [&] {
      execute_sql(fmt::format("CREATE INDEX ON {} ({})", get_relation_sql(table.relation_id),
                              quote_sql_identifier(column.name)));
    });
  }
}

void RestoredRules::create_sequences(const RestoredTable& table, bool is_owned) {
  for (pb::SqlRules::Sequence rule : table.rules.sequences()) {
    const ColumnSchema* column = table.schema.find_column(ColumnId{rule.column_id()});
    const std::string literal = quote_sql_literal(rule.name()) + "::regclass";
    if (column == nullptr || rule.is_owned() != is_owned || new_literals_.contains(literal))
      continue;
    const bool is_identity = !rule.identity().empty();
    if (is_identity && !table.rules.is_restored()) {
      rule.clear_name();
      rule.clear_type();
    }
    const bool is_created =
        try_definition(fmt::format("sequence {} was not restored", rule.name()), [&] {
          // The schema's default is the one with which the column was added.
          if (is_identity && table.rules.is_restored()) {
            run_table_action(table.relation_id, fmt::format("ALTER {} DROP DEFAULT",
                                                            quote_sql_identifier(column->name)));
          }
          const std::string name = create_default_sequence(table.relation_id, column->name, rule);
          if (!name.empty()) new_literals_[literal] = quote_sql_literal(name) + "::regclass";
        });
    restore_worker_role();
    if (!is_created) block_writes(table.relation_id, table.rules, "sequence of " + column->name);
  }
}

void RestoredRules::create_constraints_and_defaults(const RestoredTable& table) const {
  const auto create_rule = [&](const std::string& rule_name, const std::string& action) {
    if (!try_table_action(table.relation_id, action))
      block_writes(table.relation_id, table.rules, rule_name);
  };
  for (const pb::SqlRules::Check& check : table.rules.checks()) {
    // These follow from the type of a column.
    if (!check.column_type().empty() || check.expression().empty()) continue;
    if (table.rules.is_restored()) release_constraint_name(table.relation_id, check.name());
    create_rule(check.name(), make_check_action(check.name(), check.expression(), "NOT VALID"));
  }
  for (const pb::SqlRules::Check& check : table.rules.details().unenforced_checks()) {
    try_table_action(table.relation_id,
                     make_check_action(check.name(), check.expression(), "NOT ENFORCED"));
  }
  for (const pb::SqlRules::Default& rule : table.rules.defaults()) {
    const ColumnSchema* column = table.schema.find_column(ColumnId{rule.column_id()});
    const bool is_identity = rule.expression().empty() && rule.constant().empty();
    if (column == nullptr || is_identity) continue;
    const std::string expression = absl::StrReplaceAll(rule.expression(), new_literals_);
    create_rule("default of " + column->name,
                fmt::format("ALTER {} {}", quote_sql_identifier(column->name),
                            expression.empty() ? "DROP DEFAULT" : "SET DEFAULT " + expression));
  }
}

}  // namespace nyala
