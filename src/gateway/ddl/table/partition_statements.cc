#include "gateway/ddl/table/partition_statements.h"

#include <fmt/ranges.h>

#include <optional>

#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/ddl/table/partition_references.h"
#include "gateway/ddl/table/partition_restore.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
#include <parser/parse_expr.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

[[noreturn]] void throw_invalid_bounds(std::string message) {
  throw SqlError{.sqlstate = ERRCODE_INVALID_OBJECT_DEFINITION, .message = std::move(message)};
}

void acquire_ddl_lock(Node* statement) {
  pg_call([&] { PreventCommandIfReadOnly(CreateCommandName(statement)); });
  wait_for_table_users(statement);
  begin_ddl();
}

bool is_keyword(const Node* bound, std::string_view keyword) {
  if (!IsA(bound, ColumnRef)) return false;
  const List* fields = castNode(ColumnRef, const_cast<Node*>(bound))->fields;
  return list_length(fields) == 1 && IsA(linitial(fields), String) &&
         strVal(linitial(fields)) == keyword;
}

/// Requires PostgreSQL mode.
const Const* evaluate_bound(Node* bound, const FormData_pg_attribute& column,
                            const char* query_string) {
  ParseState* parser = make_parsestate(nullptr);
  parser->p_sourcetext = query_string;
  Node* value =
      transformExpr(parser, static_cast<Node*>(copyObjectImpl(bound)), EXPR_KIND_PARTITION_BOUND);
  value = coerce_to_target_type(parser, value, exprType(value), column.atttypid, column.atttypmod,
                                COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
  if (value == nullptr) {
    ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
            errmsg("the bound cannot be cast to type %s of column \"%s\"",
                   format_type_be(column.atttypid), NameStr(column.attname)));
  }
  assign_expr_collations(parser, value);
  return castNode(Const, evaluate_expr(expression_planner(reinterpret_cast<Expr*>(value)),
                                       column.atttypid, column.atttypmod, column.attcollation));
}

KeyRange evaluate_range(const CreateStmt* statement, Relation parent, const ColumnSchema& column,
                        const char* query_string) {
  const PartitionBoundSpec* bounds = statement->partbound;
  if (bounds->is_default) {
    throw_unsupported("a DEFAULT partition is not supported by Nyala",
                      "Add partitions with the bounds MINVALUE and MAXVALUE.");
  }
  if (list_length(bounds->lowerdatums) != 1 || list_length(bounds->upperdatums) != 1) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_TABLE_DEFINITION,
                   .message = "a range partition requires FOR VALUES FROM (value) TO (value)"};
  }
  bool is_empty = false;
  const auto encode_bound = [&](const List* values, std::string_view unbounded_keyword) {
    auto* bound = static_cast<Node*>(linitial(values));
    std::string key;
    if (is_keyword(bound, "minvalue") || is_keyword(bound, "maxvalue")) {
      is_empty |= !is_keyword(bound, unbounded_keyword);
      return key;
    }
    const Const* value = pg_call([&] {
      return evaluate_bound(
          bound, *TupleDescAttr(RelationGetDescr(parent), get_attribute_number(column.id) - 1),
          query_string);
    });
    if (value->constisnull) throw_invalid_bounds("the bound of a partition cannot be NULL");
    append_key_column(key, pg_call([&] {
                        return convert_column_datum(column, value->consttype, value->constvalue);
                      }));
    return key;
  };
  KeyRange range{encode_bound(bounds->lowerdatums, "minvalue"),
                 encode_bound(bounds->upperdatums, "maxvalue")};
  if (is_empty || !range.contains_key(range.lower)) {
    throw_invalid_bounds(
        fmt::format("the range of partition \"{}\" is empty", statement->relation->relname));
  }
  return range;
}

void create_partition(const UtilityCall& call) {
  const CreateStmt* statement = castNode(CreateStmt, call.get_statement());
  const RangeVar* name = statement->relation;
  if (statement->tableElts != NIL || statement->options != NIL || statement->partspec != nullptr ||
      statement->tablespacename != nullptr || statement->accessMethod != nullptr ||
      statement->oncommit != ONCOMMIT_NOOP || name->relpersistence != RELPERSISTENCE_PERMANENT) {
    throw_unsupported("a partition cannot have its own constraints, options or partitions",
                      "Specify them for the parent table.");
  }
  acquire_ddl_lock(call.get_statement());
  if (OidIsValid(find_created_relation(name))) {
    pg_call([&] {
      ereport(statement->if_not_exists ? NOTICE : ERROR, errcode(ERRCODE_DUPLICATE_TABLE),
              errmsg("relation \"%s\" already exists%s", name->relname,
                     statement->if_not_exists ? ", skipping" : ""));
    });
    return release_idle_ddl_lock();
  }
  const Oid table_id = lock_owned_table(linitial_node(RangeVar, statement->inhRelations));
  const OpenRelation table(table_id, NoLock);
  const ColumnSchema column = get_partition_column(table.get_relation());
  const KeyRange range = evaluate_range(statement, table.get_relation(), column, call.query_string);
  if (overlaps_existing_range(table.get_relation(), range)) {
    throw_invalid_bounds(fmt::format("partition \"{}\" would overlap a range of table \"{}\"",
                                     name->relname, RelationGetRelationName(table.get_relation())));
  }
  // A partition outlives nyala.drop_range_partition, and its privileges must not cover another.
  foreach_oid(view_id, pg_call([&] { return list_partitions(table_id); })) {
    const KeyRange other = read_partition_range(view_id, column);
    if (!other.contains_key(range.lower) && !range.contains_key(other.lower)) continue;
    throw_invalid_bounds(fmt::format("partition \"{}\" would overlap partition {}", name->relname,
                                     get_relation_sql(view_id)));
  }
  execute_sql(make_partition_sql(name, table_id, format_ranges({&range, 1}, column.type)));
  record_added_range(table_id, range);
}

/// Returns the ranges that hold the rows of a partition. That is the range with its bounds, unless
/// nyala.drop_range_partition or a native client has removed that.
std::vector<KeyRange> list_partition_ranges(Oid view_id, Oid table_id) {
  const KeyRange bounds = read_partition_range(
      view_id, get_partition_column(OpenRelation(table_id, AccessShareLock).get_relation()));
  std::vector<KeyRange> ranges = fetch_ranges(table_id);
  std::erase_if(ranges, [&](const KeyRange& range) {
    return !range.contains_key(bounds.lower) && !bounds.contains_key(range.lower);
  });
  for (const KeyRange& range : ranges) {
    if (range.lower >= bounds.lower && (bounds.upper.empty() || !range.contains_key(bounds.upper)))
      continue;
    throw_unsupported(
        fmt::format("partition {} covers only a part of a range", get_relation_sql(view_id)),
        "Remove its rows with DELETE, and the partition with DROP VIEW.");
  }
  return ranges;
}

void drop_partition(const DropStmt* statement, Oid view_id, Oid table_id) {
  const std::vector<KeyRange> ranges = list_partition_ranges(view_id, table_id);
  // This checks the privileges.
  execute_sql(fmt::format("DROP VIEW {}{}", get_relation_sql(view_id),
                          statement->behavior == DROP_CASCADE ? " CASCADE" : ""));
  for (const KeyRange& range : ranges) record_dropped_range(table_id, range);
}

void check_truncate_privilege(Oid relation_id) {
  pg_call([&] {
    const AclResult result = pg_class_aclcheck(relation_id, GetUserId(), ACL_TRUNCATE);
    aclcheck_error(result, OBJECT_TABLE, get_rel_name(relation_id));
  });
}

void truncate_partition(Oid view_id, Oid table_id) {
  check_truncate_privilege(view_id);
  for (const KeyRange& range : list_partition_ranges(view_id, table_id)) {
    record_dropped_range(table_id, range);
    record_added_range(table_id, range);
  }
}

/// Returns the field of a DROP TABLE or TRUNCATE with its tables, and otherwise nullptr.
List** find_table_names(Node* statement) {
  if (IsA(statement, TruncateStmt)) return &castNode(TruncateStmt, statement)->relations;
  return IsA(statement, DropStmt) && castNode(DropStmt, statement)->removeType == OBJECT_TABLE
             ? &castNode(DropStmt, statement)->objects
             : nullptr;
}

/// `name` is an element of find_table_names. Returns InvalidOid unless it is a partition's.
/// Requires PostgreSQL mode.
Oid find_partition(Node* name) {
  const Oid relation_id =
      RangeVarGetRelid(IsA(name, RangeVar) ? castNode(RangeVar, name)
                                           : makeRangeVarFromNameList(castNode(List, name)),
                       NoLock, true);
  return OidIsValid(find_partition_parent(relation_id)) ? relation_id : InvalidOid;
}

/// Drops or truncates the partitions of `statement`, and removes their names from it.
void remove_partitions(Node* statement) {
  acquire_ddl_lock(statement);
  List* view_ids = pg_call([&] {
    List*& names = *find_table_names(statement);
    List* ids = NIL;
    foreach_ptr(Node, name, names) {
      const Oid id = find_partition(name);
      if (!OidIsValid(id)) continue;
      ids = list_append_unique_oid(ids, id);
      names = foreach_delete_current(names, name);
    }
    if (IsA(statement, DropStmt)) lock_owned_partitions(ids);
    return ids;
  });
  foreach_oid(view_id, view_ids) {
    const Oid table_id = pg_call([&] { return find_partition_parent(view_id); });
    if (IsA(statement, DropStmt)) {
      drop_partition(castNode(DropStmt, statement), view_id, table_id);
    } else {
      truncate_partition(view_id, table_id);
    }
  }
}

/// True if an element of find_table_names is ONLY and a table with partitions. Requires PostgreSQL
/// mode.
bool is_parent_only(Node* name) {
  return IsA(name, RangeVar) && !castNode(RangeVar, name)->inh &&
         list_partitions(RangeVarGetRelid(castNode(RangeVar, name), NoLock, false)) != NIL;
}

/// ONLY excludes the rows of partitions, so TRUNCATE must not delete those. A parallel pg_restore
/// runs it on each empty table, where it has no effect.
void check_truncate_only(const TruncateStmt* statement, Oid table_id) {
  check_truncate_privilege(table_id);
  const std::string name = get_relation_sql(table_id);
  if (statement->restart_seqs ||
      run_table_query(table_id, fmt::format("SELECT FROM {} LIMIT 1", name), None_Receiver) != 0) {
    throw_unsupported(
        fmt::format("TRUNCATE ONLY is not supported on table {}, which has partitions", name),
        "The table holds all their rows.");
  }
}

bool has_matching_name(Node* statement, bool (*is_match)(Node*)) {
  List** names = find_table_names(statement);
  foreach_ptr(Node, name, names != nullptr ? *names : NIL) {
    if (is_match(name)) return true;
  }
  return false;
}

/// The DDL log needs a text without the names that remove_partitions has removed.
void drop_remaining_tables(const DropStmt* statement) {
  std::vector<std::string> names;
  foreach_node(List, name, statement->objects)
      names.push_back(get_name_sql(pg_call([&] { return makeRangeVarFromNameList(name); })));
  execute_sql(fmt::format("DROP TABLE {}{}{}", statement->missing_ok ? "IF EXISTS " : "",
                          fmt::join(names, ", "),
                          statement->behavior == DROP_CASCADE ? " CASCADE" : ""));
}

/// Gives the statements that release 0.5.0 has logged their original effect. Requires PostgreSQL
/// mode.
UtilityCall adapt_logged_statement(const UtilityCall& call) {
  if (!IsA(call.get_statement(), DropStmt) && !IsA(call.get_statement(), CreateStmt)) return call;
  PlannedStmt* copy = castNode(PlannedStmt, copyObjectImpl(call.planned));
  if (IsA(copy->utilityStmt, DropStmt)) {
    // The text still names the partitions that earlier statements of its entry have dropped.
    DropStmt* drop = castNode(DropStmt, copy->utilityStmt);
    drop->missing_ok |= drop->removeType == OBJECT_TABLE && list_length(drop->objects) > 1;
    return call.replace_statement(copy);
  }
  // LIKE of a partition copied no defaults.
  foreach_ptr(Node, element, castNode(CreateStmt, copy->utilityStmt)->tableElts) {
    if (!IsA(element, TableLikeClause)) continue;
    TableLikeClause* clause = castNode(TableLikeClause, element);
    if (OidIsValid(find_partition(reinterpret_cast<Node*>(clause->relation))))
      clause->options &= ~CREATE_TABLE_LIKE_DEFAULTS;
  }
  return call.replace_statement(copy);
}

}  // namespace

void run_partition_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  Node* statement = call.get_statement();
  if (is_catalog_worker()) return run_next(adapt_logged_statement(call));
  if (cpp_call([&] { return resolve_partition_references(call); })) return;
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) return run_next(call);
  if (IsA(statement, CreateStmt) && castNode(CreateStmt, statement)->partbound != nullptr &&
      cpp_call([&] { return classify_statement(statement); }) == StatementScope::kCluster) {
    return cpp_call([&] { create_partition(call); });
  }
  const bool has_partition =
      has_matching_name(statement, [](Node* name) { return OidIsValid(find_partition(name)); });
  if (!has_partition && !has_matching_name(statement, is_parent_only)) {
    const bool is_restored = call.context == PROCESS_UTILITY_TOPLEVEL && is_restoring_dump();
    return is_restored ? run_restored_statement(call, run_next) : run_next(call);
  }
  auto* remainder = static_cast<PlannedStmt*>(copyObjectImpl(call.planned));
  List*& names = *find_table_names(remainder->utilityStmt);
  foreach_ptr(Node, name, names) {
    if (!is_parent_only(name)) continue;
    const Oid table_id = RangeVarGetRelid(castNode(RangeVar, name), AccessShareLock, false);
    cpp_call([&] { check_truncate_only(castNode(TruncateStmt, statement), table_id); });
    names = foreach_delete_current(names, name);
  }
  if (has_partition) cpp_call([&] { remove_partitions(remainder->utilityStmt); });
  if (names == NIL) return;
  if (IsA(statement, TruncateStmt)) return run_next(call.replace_statement(remainder));
  cpp_call([&] { drop_remaining_tables(castNode(DropStmt, remainder->utilityStmt)); });
}

}  // namespace nyala
