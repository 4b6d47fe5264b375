#include "client/master_call.h"

#include "gateway/ddl/table/table_rewrite.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/type_statements.h"
#include "gateway/ddl/table/column_conversions.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/ddl/table/saved_rows.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/ddl/table/tombstone_copy.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"
#include "protocol/catalog_read_methods.h"

extern "C" {
#include <catalog/heap.h>
#include <optimizer/optimizer.h>
#include <parser/parse_expr.h>
}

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

// The next four require PostgreSQL mode.

/// Also true for a column of INCLUDE, with which PostgreSQL drops the key too.
bool is_in_primary_index(Relation relation, AttrNumber attribute) {
  const Oid index_id = RelationGetPrimaryKeyIndex(relation, false);
  if (!OidIsValid(index_id)) return false;
  const auto* index = static_cast<Form_pg_index>(
      GETSTRUCT(SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_id))));
  return std::ranges::contains(std::span(&index->indkey.values[0], index->indnatts), attribute);
}

/// Returns nullptr if the relation lacks the column, or if one of `commands` drops it.
const FormData_pg_attribute* find_kept_attribute(Relation relation, List* commands,
                                                 const char* name) {
  foreach_node(AlterTableCmd, command, commands) {
    if (command->subtype == AT_DropColumn && strcmp(command->name, name) == 0) return nullptr;
  }
  const AttrNumber number = get_attnum(RelationGetRelid(relation), name);
  return number > 0 ? TupleDescAttr(RelationGetDescr(relation), number - 1) : nullptr;
}

/// True if the rows cannot share one value of the added `column` that needs no validation.
bool is_rewriting_column(const ColumnDef* column) {
  if (is_serial_type(column->typeName) || has_constraint(column, CONSTR_IDENTITY) ||
      has_rewriting_domain(column)) {
    return true;
  }
  auto* expression = reinterpret_cast<Expr*>(find_added_default(column));
  return expression == nullptr ? has_constraint(column, CONSTR_NOTNULL)
                               : contain_volatile_functions_after_planning(expression);
}

bool is_rewriting_command(Relation relation, const Schema& schema, List* commands,
                          const AlterTableCmd* command) {
  const Oid relation_id = RelationGetRelid(relation);
  const auto is_nullable = [&](const char* name) {
    const FormData_pg_attribute* attribute = find_kept_attribute(relation, commands, name);
    return attribute == nullptr || !attribute->attnotnull;
  };
  // PostgreSQL rejects a second primary key, unless another command drops the first.
  const bool can_add_key = has_hidden_key(schema);
  switch (command->subtype) {
    case AT_AddConstraint: {
      const Constraint* constraint = castNode(Constraint, command->def);
      if (constraint->contype == CONSTR_NOTNULL)
        return is_nullable(strVal(linitial(constraint->keys)));
      return can_add_key && constraint->contype == CONSTR_PRIMARY;
    }
    case AT_SetNotNull:
      return is_nullable(command->name);
    case AT_DropOids:
      return has_outdated_tablets(relation_id);
    case AT_DropConstraint:
      // A constraint has the name of its index.
      return !can_add_key &&
             strcmp(command->name, get_rel_name(RelationGetPrimaryKeyIndex(relation, false))) == 0;
    case AT_DropColumn: {
      const AttrNumber attribute = get_attnum(relation_id, command->name);
      // The buffered writes may use the column.
      return attribute > 0 &&
             (get_transaction().get_writes().has_writes(relation_id) ||
              std::ranges::contains(get_primary_key(schema), attribute, get_attribute_number) ||
              is_in_primary_index(relation, attribute));
    }
    case AT_AddColumn: {
      const ColumnDef* column = castNode(ColumnDef, command->def);
      return find_kept_attribute(relation, commands, column->colname) == nullptr &&
             (is_rewriting_column(column) ||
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
    get_transaction().get_reservation().reserve_tablets({{{relation_id, stored->id}}});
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
  if (!response.table().has_default_tablet_count()) {
    options.tablet_count =
        std::max({options.tablet_count, response.table().partition_schema().bucket_count(),
                  response.table().min_tablet_count()});
  }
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
  // That rewrite also does this, and it can run in a replay only.
  pg_call([&] {
    RelationClearMissing(relation);
    CommandCounterIncrement();
  });
  options.hash_column_count = std::min<size_t>(
      options.hash_column_count, get_relation_table(relation)->schema.key_columns.size());
  options.is_rewrite = true;
  record_created_table(relation, options, ranges);
}

}  // namespace

Node* find_added_default(const ColumnDef* column) {
  foreach_node(Constraint, constraint, column->constraints) {
    if (constraint->contype != CONSTR_DEFAULT) continue;
    return transformExpr(make_parsestate(nullptr), copyObject(constraint->raw_expr),
                         EXPR_KIND_COLUMN_DEFAULT);
  }
  return find_domain_default(column);
}

bool has_outdated_tablets(Oid relation_id) {
  const PendingDefinition pending = get_pending_definition(relation_id);
  return pending.needs_new_tablet_schema && !pending.is_created && !pending.is_truncated;
}

bool needs_table_rewrite(Oid relation_id, List* commands) {
  if (const LoggedStatement* replayed = get_replayed_statement()) return replayed->is_table_rewrite;
  const OpenRelation table(relation_id, NoLock);
  const auto local = get_relation_table(table.get_relation());
  return pg_call([&] {
    foreach_node(AlterTableCmd, command, commands) {
      if (is_rewriting_command(table.get_relation(), local->schema, commands, command)) return true;
    }
    foreach_node(TargetEntry, conversion, list_column_conversions(table.get_relation(), commands)) {
      if (changes_stored_column(conversion)) return true;
    }
    return false;
  });
}

void rewrite_table(Oid relation_id, List* commands,
                   const std::function<void()>& change_definition) {
  if (LoggedStatement* statement = get_statement_context().ddl.captured_statement)
    statement->is_table_rewrite = true;
  List* conversions = NIL;
  List* remaining_conversions = NIL;
  TableOptions options;
  std::vector<KeyRange> ranges;
  std::optional<SavedRows> rows;
  TableHandle old_table;
  if (!is_catalog_worker()) {
    options = fetch_table_options(relation_id);
    if (get_range_attribute(relation_id) != InvalidAttrNumber) ranges = fetch_ranges(relation_id);
    rows = save_table_rows(relation_id);
    const OpenRelation table(relation_id, NoLock);
    conversions = pg_call([&] { return list_column_conversions(table.get_relation(), commands); });
    old_table = open_table_for_scan(table.get_relation());
    check_tombstones_are_stored(table.get_relation());
    // A user-defined function may read the table, so it runs while that has its rows.
    if (pg_call([&] { return is_builtin_expression(reinterpret_cast<Node*>(conversions)); })) {
      remaining_conversions = conversions;
    } else {
      rows = convert_rows(relation_id, *rows, conversions);
    }
  }
  change_definition();
  pg_call([] { CommandCounterIncrement(); });
  const OpenRelation table(relation_id, NoLock);
  check_table_definition(table.get_relation());
  get_transaction().get_writes().run_rewrite(relation_id, [&] {
    replace_cluster_table(table.get_relation(), std::move(options), ranges);
    if (old_table) copy_tombstones(old_table, table.get_relation(), conversions);
    if (rows) load_rows(table.get_relation(), *rows, remaining_conversions);
  });
}

}  // namespace nyala
