#include "gateway/write/planner/write_planner.h"

#include "gateway/catalog/function_privileges.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/executor/row_constraints.h"
#include "gateway/write/executor/write_node.h"
#include "gateway/write/planner/blind_write.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/planner/source_query.h"
#include "gateway/write/planner/values_arrays.h"
#include "gateway/write/retry/autocommit.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/planner.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

[[noreturn]] void raise_unsupported(const char* feature, const char* hint) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("%s is not supported on Nyala tables", feature), errhint("%s", hint));
}

bool writes_nyala_table(const Query* query) {
  return query->resultRelation > 0 &&
         is_nyala_relation(rt_fetch(query->resultRelation, query->rtable)->relid);
}

void check_common_table_expressions(const Query* query, bool is_nyala_write) {
  foreach_node(CommonTableExpr, expression, query->cteList) {
    const Query* inner = castNode(Query, expression->ctequery);
    if (inner->commandType != CMD_SELECT && (is_nyala_write || writes_nyala_table(inner))) {
      raise_unsupported("a data-modifying statement in WITH", "Use separate statements.");
    }
  }
}

void check_write_statement(const Query* query) {
  if (query->commandType == CMD_MERGE) {
    raise_unsupported("MERGE", "Use INSERT ... ON CONFLICT, UPDATE ... FROM or DELETE ... USING.");
  }
  if (query->withCheckOptions != NIL ||
      rt_fetch(query->resultRelation, query->rtable)->securityQuals != NIL) {
    raise_unsupported("writing under row security, a security barrier or a check option",
                      "Write to the table as a role that is not subject to them.");
  }
}

void check_row_locks(const PlannedStmt* planned) {
  foreach_node(PlanRowMark, mark, planned->rowMarks) {
    if (mark->strength != LCS_NONE &&
        is_nyala_relation(rt_fetch(mark->rti, planned->rtable)->relid)) {
      raise_unsupported("FOR UPDATE or FOR SHARE",
                        "Put the condition in the UPDATE, or use REPEATABLE READ.");
    }
  }
}

/// The row of a permanent sequence describes only this gateway's block of values.
void check_sequence_scans(const PlannedStmt* planned) {
  foreach_node(RangeTblEntry, entry, planned->rtable) {
    if (entry->relkind == RELKIND_SEQUENCE &&
        get_rel_persistence(entry->relid) != RELPERSISTENCE_TEMP) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("a sequence cannot be read as a table"),
              errhint("Use the view pg_sequences, or currval."));
    }
  }
}

List* list_key_attributes(Relation relation) {
  return cpp_call([&] {
    List* attributes = NIL;
    for (const ColumnId id : get_relation_table(relation)->schema.key_columns) {
      attributes = pg_call([&] { return lappend_int(attributes, get_attribute_number(id)); });
    }
    return attributes;
  });
}

bool has_identity_column(Relation relation) {
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    if (TupleDescAttr(RelationGetDescr(relation), index)->attidentity != '\0') return true;
  }
  return false;
}

/// Folds constants, and makes `planned` depend on the functions that the expressions call.
List* plan_expressions(List* expressions, PlannedStmt* planned) {
  if (expressions == NIL) return NIL;
  List* relation_ids = NIL;
  List* invalidation_items = NIL;
  Expr* result = expression_planner_with_deps(reinterpret_cast<Expr*>(expressions), &relation_ids,
                                              &invalidation_items);
  check_write_functions(castNode(List, result), planned);
  planned->relationOids = list_concat(planned->relationOids, relation_ids);
  planned->invalItems = list_concat(planned->invalItems, invalidation_items);
  return castNode(List, result);
}

/// Records what the functions of the statement require of its execution. `source` is not planned.
void classify_function_calls(WritePlan& plan, Query* source, Relation relation) {
  List* insert_checks = is_insertion(plan.command) ? list_checks(relation) : NIL;
  List* source_parts = lappend(list_copy(insert_checks), source);
  List* row_parts = list_affected_checks(relation, plan.assignments);
  for (const List* expressions : {plan.assignments, plan.conditions, plan.returning}) {
    row_parts = list_concat(row_parts, expressions);
  }
  plan.has_volatile_source = calls_volatile_query_function(source_parts);
  if (plan.has_volatile_source) {
    // The queued rows are evaluated inside a function of the source as soon as that uses a table.
    plan.can_queue_rows = !source->hasSubLinks && !may_run_queries(insert_checks) &&
                          !may_run_queries(row_parts) &&
                          !contain_mutable_functions(reinterpret_cast<Node*>(row_parts));
  } else {
    plan.can_queue_rows = !calls_stateful_function(row_parts) ||
                          !contain_volatile_functions(reinterpret_cast<Node*>(source_parts));
  }
}

PlannedStmt* plan_write(const PlannerCall& call, NextPlanner plan_next) {
  Query* const query = call.query;
  check_write_statement(query);
  convert_values_to_arrays(query, call.parameters);
  const CmdType command_type = query->commandType;
  const Relation relation =
      table_open(rt_fetch(query->resultRelation, query->rtable)->relid, NoLock);
  check_writable_relation(relation);
  List* const evaluated_parts = lappend(list_checks(relation), query);
  const bool has_side_effects = calls_function_with_side_effects(evaluated_parts);
  const bool has_nested_statements = may_run_queries(evaluated_parts);
  if (has_identity_column(relation)) {
    query_tree_mutator(query, replace_identity_defaults, nullptr,
                       QTW_DONT_COPY_QUERY | QTW_IGNORE_RC_SUBQUERIES);
  }
  List* key_attributes = list_key_attributes(relation);

  WritePlan plan = split_statement(query, relation, key_attributes);
  classify_function_calls(plan, query, relation);
  const List* deferred_columns = list_stateful_returning_columns(plan, query);
  if (deferred_columns != NIL) plan.can_queue_rows = false;
  PlannedStmt* planned = plan_next({query, call.query_string, 0, call.parameters});
  plan.assignments = plan_expressions(plan.assignments, planned);
  plan.conditions = plan_expressions(plan.conditions, planned);
  plan.returning = plan_expressions(plan.returning, planned);
  defer_subqueries(plan, planned->planTree);
  plan_blind_write(plan, relation, key_attributes);
  defer_returning_columns(plan, planned->planTree, deferred_columns);
  table_close(relation, NoLock);

  planned->commandType = command_type;
  planned->hasReturning = plan.returning != NIL;
  planned->planTree = make_write_node(plan, planned->planTree);
  if (has_nested_statements) mark_nested_statements(planned);
  if (has_side_effects) mark_side_effects(planned);
  return planned;
}

}  // namespace

PlannedStmt* plan_writes(const PlannerCall& call, NextPlanner plan_next) {
  Query* const query = call.query;
  const bool is_nyala_write = writes_nyala_table(query);
  check_common_table_expressions(query, is_nyala_write);
  const bool can_function_write = !is_nyala_write && calls_volatile_user_function(query);
  const bool has_nested_statements = !is_nyala_write && may_run_queries(query);
  if (has_nested_statements && query->rtable == NIL && calls_builtin_query_function(query)) {
    enable_spi_snapshot_borrowing();
  }
  PlannedStmt* planned = is_nyala_write ? plan_write(call, plan_next) : plan_next(call);
  check_row_locks(planned);
  check_sequence_scans(planned);
  if (has_nested_statements) mark_nested_statements(planned);
  if (can_function_write) mark_side_effects(planned);
  return planned;
}

}  // namespace nyala
