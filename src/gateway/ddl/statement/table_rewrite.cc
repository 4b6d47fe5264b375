#include "client/master_call.h"

#include "gateway/ddl/statement/table_rewrite.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/range_partitions.h"
#include "gateway/ddl/statement/saved_rows.h"
#include "gateway/ddl/statement/table_options.h"
#include "gateway/ddl/statement/table_query.h"
#include "gateway/ddl/statement/table_statements.h"
#include "gateway/ddl/statement/type_statements.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"

namespace nyala {
namespace {

bool has_constraint(const ColumnDef* column, ConstrType type) {
  foreach_node(Constraint, constraint, column->constraints) {
    if (constraint->contype == type) return true;
  }
  return false;
}

bool is_serial_type(const TypeName* type) {
  constexpr std::array<std::string_view, 6> kNames = {"smallserial", "serial",  "bigserial",
                                                      "serial2",     "serial4", "serial8"};
  return list_length(type->names) == 1 &&
         std::ranges::contains(kNames, std::string_view(strVal(linitial(type->names))));
}

/// Requires PostgreSQL mode.
bool is_rewriting_command(Relation relation, const Schema& schema, const AlterTableCmd* command) {
  const Oid relation_id = RelationGetRelid(relation);
  // PostgreSQL rejects a second primary key, unless another command drops the first.
  const bool can_add_key = has_hidden_key(schema);
  switch (command->subtype) {
    case AT_AddConstraint:
      return can_add_key && castNode(Constraint, command->def)->contype == CONSTR_PRIMARY;
    case AT_DropConstraint:
      // A constraint has the name of its index.
      return !can_add_key &&
             strcmp(command->name, get_rel_name(RelationGetPrimaryKeyIndex(relation, false))) == 0;
    case AT_DropColumn:
      return std::ranges::contains(get_primary_key(schema), get_attnum(relation_id, command->name),
                                   get_attribute_number);
    case AT_AddColumn: {
      const ColumnDef* column = castNode(ColumnDef, command->def);
      return get_attnum(relation_id, column->colname) == InvalidAttrNumber &&
             (is_serial_type(column->typeName) || has_constraint(column, CONSTR_IDENTITY) ||
              has_rewriting_domain(column) ||
              (can_add_key && has_constraint(column, CONSTR_PRIMARY)));
    }
    default:
      return false;
  }
}

SavedRows save_table_rows(Oid relation_id) {
  const OpenRelation table(relation_id, NoLock);
  const TupleDesc descriptor = RelationGetDescr(table.get_relation());
  std::vector<std::string> outputs;
  for (int index = 0; index < descriptor->natts; ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(descriptor, index);
    outputs.push_back(attribute.attisdropped ? "NULL"
                                             : quote_sql_identifier(NameStr(attribute.attname)));
  }
  const std::string sql = fmt::format("SELECT {} FROM ONLY {}", fmt::join(outputs, ", "),
                                      get_relation_sql(relation_id));
  if (const TableHandle stored = open_table_for_scan(table.get_relation()))
    get_transaction().reserve_table(stored);
  return save_rows([&](DestReceiver* destination) {
    run_ddl_scan(relation_id, &TableReadTimes::locked_time,
                 [&] { run_table_query(relation_id, sql, destination); });
  });
}

/// Returns the options of the relation, with the values that the masters chose for the defaults.
TableOptions fetch_table_options(Oid relation_id) {
  TableOptions options = read_table_options(relation_id);
  const PendingDefinition pending = get_pending_definition(relation_id);
  options.tablet_count = pending.tablet_count;
  options.replication_factor = pending.replication_factor;
  if (pending.is_created) return options;
  pb::GetTableRequest request;
  request.set_table_id(get_table_id(relation_id).value);
  const pb::GetTableResponse response = get_or_throw(
      call_master(get_backend_client(), kGetTableMethod, request, get_commit_timeout()));
  options.tablet_count = response.table().partition_schema().bucket_count();
  if (options.replication_factor == 0) {
    options.replication_factor = response.table().replication_factor();
  }
  return options;
}

/// From here on, the relation counts as one that the transaction has created.
void replace_cluster_table(Relation relation, TableOptions options,
                           std::span<const KeyRange> ranges) {
  const Oid relation_id = RelationGetRelid(relation);
  record_dropped_table(relation_id);
  set_table_id(relation_id, {});
  // PostgreSQL's own rewrite sets a relfrozenxid, which no VACUUM would advance.
  pg_call([&] { RelationSetNewRelfilenumber(relation, RELPERSISTENCE_PERMANENT); });
  options.hash_column_count = std::min<size_t>(
      options.hash_column_count, get_relation_table(relation)->schema.key_columns.size());
  options.is_rewrite = true;
  record_created_table(relation, options, ranges);
}

}  // namespace

bool needs_table_rewrite(Oid relation_id, List* commands) {
  const OpenRelation table(relation_id, NoLock);
  const auto local = get_relation_table(table.get_relation());
  foreach_node(AlterTableCmd, command, commands) {
    if (pg_call([&] { return is_rewriting_command(table.get_relation(), local->schema, command); }))
      return true;
  }
  return false;
}

void rewrite_table(Oid relation_id, const std::function<void()>& change_definition) {
  TableOptions options;
  std::vector<KeyRange> ranges;
  std::optional<SavedRows> rows;
  if (!is_catalog_worker()) {
    options = fetch_table_options(relation_id);
    if (get_range_attribute(relation_id) != InvalidAttrNumber) ranges = fetch_ranges(relation_id);
    rows = save_table_rows(relation_id);
  }
  change_definition();
  pg_call([] { CommandCounterIncrement(); });
  const OpenRelation table(relation_id, NoLock);
  check_table_definition(table.get_relation());
  replace_cluster_table(table.get_relation(), std::move(options), ranges);
  if (rows) load_rows(table.get_relation(), *rows);
}

}  // namespace nyala
