#include "gateway/write/planner/write_planner.h"

#include "gateway/catalog/function_privileges.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/version_column.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/executor/row_constraints.h"
#include "gateway/write/executor/write_node.h"
#include "gateway/write/planner/blind_write.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/planner/source_query.h"
#include "gateway/write/planner/values_arrays.h"
#include "gateway/write/planner/view_conflicts.h"
#include "gateway/write/planner/with_clause.h"
#include "gateway/write/retry/autocommit.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/planner.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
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

List* list_key_attributes(Relation relation) {
  return cpp_call([&] {
    List* attributes = NIL;
    for (const ColumnId id : get_relation_table(relation)->schema.key_columns) {
      attributes = pg_call([&] { return lappend_int(attributes, get_attribute_number(id)); });
    }
    return attributes;
  });
}

/// A write to a Nyala table that is the statement itself, or is in its WITH clause.
struct StatementPart {
  /// Null for the statement itself.
  CommonTableExpr* definition = nullptr;
  Query* query = nullptr;
  /// Open until finish_part.
  Relation relation = nullptr;
  List* key_attributes = NIL;
  /// CommonTableExpr: the other parts whose results this one reads.
  List* inputs = NIL;
  /// It reads the result of a write to a table of PostgreSQL's own.
  bool reads_local_write = false;
  /// Another part writes the same table.
  bool shares_table = false;
  List* partition_checks = NIL;
  WritePlan plan;
  /// See list_stateful_returning_columns.
  const List* deferred_columns = NIL;
};

StatementPart* create_part(const Query* statement, CommonTableExpr* definition, Query* query) {
  auto* part = palloc_object(StatementPart);
  const Relation relation =
      table_open(rt_fetch(query->resultRelation, query->rtable)->relid, NoLock);
  *part = {definition, query, relation, list_key_attributes(relation)};
  if (!statement->hasModifyingCTE) return part;
  foreach_node(CommonTableExpr, input, list_with_inputs(statement, query)) {
    const Query* input_query = castNode(Query, input->ctequery);
    if (writes_nyala_table(input_query)) {
      part->inputs = lappend(part->inputs, input);
    } else {
      part->reads_local_write |= input_query->commandType != CMD_SELECT;
    }
  }
  return part;
}

/// Returns a list of StatementPart, in which the statement itself is last.
List* list_parts(Query* statement) {
  List* parts = NIL;
  foreach_node(CommonTableExpr, definition, statement->cteList) {
    Query* query = castNode(Query, definition->ctequery);
    if (writes_nyala_table(query))
      parts = lappend(parts, create_part(statement, definition, query));
  }
  if (writes_nyala_table(statement))
    parts = lappend(parts, create_part(statement, nullptr, statement));
  foreach_ptr(StatementPart, part, parts) {
    foreach_ptr(StatementPart, other, parts) {
      part->shares_table |= other != part && other->relation == part->relation;
    }
  }
  return parts;
}

/// Removes the check options of partitions from `query`, and returns them for WritePlan.
List* extract_partition_checks(Query* query) {
  List* checks = NIL;
  foreach_node(RangeTblEntry, entry, query->withCheckOptions != NIL ? query->rtable : NIL) {
    if (!OidIsValid(find_partition_parent(entry->relid))) continue;
    const Relation partition = table_open(entry->relid, NoLock);
    foreach_node(WithCheckOption, check, list_partition_checks(partition)) {
      auto* condition = static_cast<Node*>(copyObjectImpl(check->qual));
      ChangeVarNodes(condition, kTargetVarno, query->resultRelation, 0);
      foreach_node(WithCheckOption, option, query->withCheckOptions) {
        if (option->kind != WCO_VIEW_CHECK || !equal(option->qual, condition)) continue;
        query->withCheckOptions = foreach_delete_current(query->withCheckOptions, option);
        checks = lappend(checks, check);
      }
    }
    table_close(partition, NoLock);
  }
  return checks;
}

void check_write_statement(const Query* query) {
  const RangeTblEntry* target = rt_fetch(query->resultRelation, query->rtable);
  if (query->commandType != CMD_INSERT && !target->inh && list_partitions(target->relid) != NIL)
    raise_unsupported("ONLY with a table that has partitions", "The table holds all their rows.");
  bool has_check_option = false;
  foreach_node(WithCheckOption, check, query->withCheckOptions) has_check_option |=
      check->kind != kViewConflictCheck;
  if (has_check_option || target->securityQuals != NIL) {
    raise_unsupported("writing under row security, a security barrier or a check option",
                      "Write to the table as a role that is not subject to them.");
  }
}

/// A stored MERGE does not depend on its target columns, so their types may have changed since it
/// was parsed. PostgreSQL checks that in its own write node.
void check_merge_types(const Query* query, Relation relation) {
  foreach_node(MergeAction, action, query->mergeActionList) {
    foreach_node(TargetEntry, entry, action->targetList) {
      if (entry->resjunk) continue;
      const FormData_pg_attribute& column =
          *TupleDescAttr(RelationGetDescr(relation), entry->resno - 1);
      const Oid type_id = exprType(reinterpret_cast<Node*>(entry->expr));
      if (column.attisdropped || type_id == column.atttypid) continue;
      ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
              errmsg("table row type and query-specified row type do not match"),
              errdetail("Table has type %s at ordinal position %d, but query expects %s.",
                        format_type_be(column.atttypid), entry->resno, format_type_be(type_id)));
    }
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
void classify_function_calls(WritePlan& plan, Query* source, const List* with_clause,
                             Relation relation) {
  List* insert_checks = is_insertion(plan.command) ? list_checks(relation) : NIL;
  List* source_parts = lappend(list_concat_copy(insert_checks, with_clause), source);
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
    plan.can_queue_rows =
        !calls_stateful_function(row_parts) || !may_call_volatile_function(source_parts);
  }
}

/// Turns a plain INSERT into the upsert that replaces the whole row.
void convert_to_replacing_upsert(StatementPart& part) {
  part.plan.command = SqlWriteCommand::kUpsert;
  part.plan.allows_repeated_keys = true;
  for (int index = 0; index < RelationGetNumberOfAttributes(part.relation); ++index) {
    const FormData_pg_attribute& column = *TupleDescAttr(RelationGetDescr(part.relation), index);
    if (column.attisdropped || list_member_int(part.key_attributes, column.attnum)) continue;
    Var* proposed_value = makeVar(INNER_VAR, column.attnum, column.atttypid, column.atttypmod,
                                  column.attcollation, 0);
    part.plan.assignments = lappend(
        part.plan.assignments,
        makeTargetEntry(reinterpret_cast<Expr*>(proposed_value), column.attnum, nullptr, false));
  }
}

/// Turns the query of `part` into its source query. See split_statement for `statement`.
void split_part(StatementPart& part, Query* statement) {
  Query* const query = part.query;
  if (has_identity_column(part.relation)) {
    query_tree_mutator(query, replace_identity_defaults, nullptr,
                       QTW_DONT_COPY_QUERY | QTW_IGNORE_RC_SUBQUERIES);
  }
  part.plan = split_statement(query, statement, part.relation, part.key_attributes);
  part.plan.partition_checks = part.partition_checks;
  // Only a read shows which rows are outdated and must not be returned, or are hidden by a view.
  if (part.plan.command == SqlWriteCommand::kInsert &&
      (part.plan.returning != NIL || part.plan.condition_views != NIL) &&
      has_version_column(part.relation)) {
    convert_to_replacing_upsert(part);
  }
  classify_function_calls(part.plan, query, part.definition != nullptr ? statement->cteList : NIL,
                          part.relation);
  part.deferred_columns = list_stateful_returning_columns(part.plan, query);
  if (part.deferred_columns != NIL) part.plan.can_queue_rows = false;
  if (part.definition != nullptr) materialize_write_source(part.definition, part.plan);
}

/// Returns the write node of `part`, above the plan of its source query.
Plan* finish_part(StatementPart& part, PlannedStmt* planned, Plan* source) {
  WritePlan& plan = part.plan;
  plan.assignments = plan_expressions(plan.assignments, planned);
  plan.conditions = plan_expressions(plan.conditions, planned);
  plan.returning = plan_expressions(plan.returning, planned);
  // ModifyTable resets the per-tuple memory, so it must not run while a row is being evaluated.
  if (!part.reads_local_write) {
    defer_subqueries(plan, source);
  } else if (part.deferred_columns != NIL) {
    raise_unsupported("a VOLATILE subquery in RETURNING after a write to a temporary table in WITH",
                      "Use separate statements.");
  }
  const bool is_single_row = part.definition == nullptr && plan.is_deferrable &&
                             IsA(source, Result) && outerPlan(source) == nullptr;
  // Only a read shows whether another part has written a row.
  if (!part.shares_table || plan.command == SqlWriteCommand::kInsert)
    plan_blind_write(plan, part.relation, part.key_attributes, is_single_row);
  defer_returning_columns(plan, source, part.deferred_columns);
  foreach_node(CommonTableExpr, input, part.inputs) {
    plan.input_writes = lappend_int(plan.input_writes, find_with_subplan(planned, input->ctename));
  }
  plan.is_deferrable &=
      plan.is_blind && (plan.returning == NIL || plan.command == SqlWriteCommand::kInsert);
  table_close(part.relation, NoLock);
  return make_write_node(plan, source);
}

/// True if the source query reads no relation.
bool has_constant_source(const PlannedStmt* planned) {
  return planned->subplans == NIL && !contains_node(planned->planTree, [](Plan* plan) {
           return nodeTag(plan) != T_Result && !IsA(plan, ValuesScan) && !IsA(plan, ProjectSet) &&
                  !IsA(plan, FunctionScan) && !IsA(plan, SubqueryScan);
         });
}

PlannedStmt* plan_parts(const PlannerCall& call, const List* parts, NextPlanner plan_next) {
  Query* const query = call.query;
  const CmdType command_type = query->commandType;
  List* evaluated_nodes = lappend(NIL, query);
  foreach_ptr(StatementPart, part, parts) {
    part->partition_checks = extract_partition_checks(part->query);
    check_write_statement(part->query);
    check_merge_types(part->query, part->relation);
    check_writable_relation(part->relation);
    if (part->query->commandType == CMD_INSERT && part->query->onConflict == nullptr)
      check_replacing_insert(part->relation, part->query->rteperminfos);
    convert_values_to_arrays(part->query, call.parameters);
    evaluated_nodes = list_concat(evaluated_nodes, list_checks(part->relation));
  }
  const bool has_side_effects =
      query->hasModifyingCTE || calls_function_with_side_effects(evaluated_nodes);
  const bool has_nested_statements = may_run_queries(evaluated_nodes);
  Query* const statement = query->hasModifyingCTE ? castNode(Query, copyObjectImpl(query)) : query;
  foreach_ptr(StatementPart, part, parts) split_part(*part, statement);

  const int cursor_options =
      command_type == CMD_SELECT ? call.cursor_options & ~CURSOR_OPT_PARALLEL_OK : 0;
  PlannedStmt* planned = plan_next({query, call.query_string, cursor_options, call.parameters});
  foreach_ptr(StatementPart, part, parts) {
    if (part->definition != nullptr) {
      void*& subplan = lfirst(
          list_nth_cell(planned->subplans, find_with_subplan(planned, part->definition->ctename)));
      subplan = finish_part(*part, planned, static_cast<Plan*>(subplan));
    } else {
      part->plan.is_deferrable =
          !has_side_effects && !has_nested_statements && has_constant_source(planned);
      planned->planTree = finish_part(*part, planned, planned->planTree);
      planned->commandType = command_type;
      planned->hasReturning = part->plan.returning != NIL;
    }
  }
  if (has_nested_statements) mark_nested_statements(planned);
  if (has_side_effects) mark_side_effects(planned);
  return planned;
}

}  // namespace

PlannedStmt* plan_writes(const PlannerCall& call, NextPlanner plan_next) {
  Query* const query = call.query;
  const List* parts = list_parts(query);
  const bool is_nyala_write = parts != NIL;
  const bool can_function_write = !is_nyala_write && calls_volatile_user_function(query);
  const bool has_nested_statements = !is_nyala_write && may_run_queries(query);
  if (has_nested_statements && query->rtable == NIL && calls_builtin_query_function(query)) {
    enable_spi_snapshot_borrowing();
  }
  PlannedStmt* planned = is_nyala_write ? plan_parts(call, parts, plan_next) : plan_next(call);
  check_row_locks(planned);
  check_sequence_scans(planned);
  if (has_nested_statements) mark_nested_statements(planned);
  if (can_function_write) mark_side_effects(planned);
  return planned;
}

}  // namespace nyala
