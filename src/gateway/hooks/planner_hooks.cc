// The hooks of the parser and the planner.
#include "gateway/catalog/function_privileges.h"
#include "gateway/catalog/partition_access.h"
#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/partition_markers.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/changes/change_dependencies.h"
#include "gateway/changes/policy_clock.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/table/range_parameters.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/ddl/table/rewrite_before_write.h"
#include "gateway/groups/session_group.h"
#include "gateway/hooks/hooks.h"
#include "gateway/hooks/steps.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/postgres/leaky_conditions.h"
#include "gateway/postgres/query_repairs.h"
#include "gateway/postgres/sql_function_results.h"
#include "gateway/postgres/unsafe_expressions.h"
#include "gateway/read/planner/generic_plans.h"
#include "gateway/read/planner/later_constraints.h"
#include "gateway/read/planner/read_planner.h"
#include "gateway/read/planner/table_paths.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/pipeline/pipelined_writes.h"
#include "gateway/write/planner/view_conflicts.h"
#include "gateway/write/planner/with_clause.h"
#include "gateway/write/planner/write_planner.h"
#include "gateway/write/retry/client_protocol.h"

extern "C" {
#include <optimizer/paths.h>
#include <optimizer/plancat.h>
#include <optimizer/planner.h>
#include <parser/analyze.h>
#include <utils/selfuncs.h>
}

namespace nyala {
namespace {

/// The steps change different nodes, so their order does not matter.
void dispatch_analyzed_query(ParseState* state, Query* query, JumbleState* jumble_state) {
  refresh_session_group();
  begin_analyzed_statement(state, query);
  admit_statement(query);
  assign_range_parameter_types(state, query);
  add_change_dependencies(query);
  previous_hook<post_parse_analyze_hook>(state, query, jumble_state);
  wrap_sql_function_results(state, query);
  // For the body of a function that the planner inlines.
  restore_generated_constants(query);
}

PlannedStmt* plan_in_nested_context(const PlannerCall& call, NextPlanner plan_next) {
  PlannedStmt* planned = nullptr;
  run_in_nested_context([&] { planned = plan_next(call); });
  return planned;
}

PlannedStmt* plan_in_postgres(const PlannerCall& call) {
  return previous_hook<planner_hook>(call.query, call.query_string, call.cursor_options,
                                     call.parameters);
}

PlannedStmt* dispatch_planner(Query* query, const char* query_string, int cursor_options,
                              ParamListInfo parameters) {
  const PlannerCall call{query, query_string, cursor_options, parameters};
  admit_statement(query);
  return run_steps<
      // The earlier statements of a pipeline precede every step.
      resolve_before_planning,
      // The first needs the text of pg_dump's query, and the second replaces that query.
      check_dump_query, plan_partition_markers, record_restored_insert,
      // Before any step evaluates an expression.
      check_name_assignments, repair_query, plan_with_policy_clock,
      // The other planner hooks read their options from the context.
      plan_in_nested_context,
      // It changes the catalog, and the table that later steps plan for.
      rewrite_query_targets,
      // The version must be older than anything that a later step reads from the catalog.
      record_planning_version,
      // These need the final plan.
      check_planning_reads, adjust_generic_cost,
      // It adds subqueries, which the later steps must see.
      plan_view_conflicts,
      // Later steps use the privileges and policies that it selects.
      plan_partition_access,
      // It needs the final policies.
      mark_leaky_expressions,
      // Turns a write into a query for its source rows.
      plan_writes,
      // After plan_writes, which would take the added call for one that runs queries.
      plan_range_options,
      // Plans that query like any other.
      plan_reads, plan_without_constraint_exclusion, plan_in_postgres>(call);
}

void dispatch_relation_info(PlannerInfo* root, Oid relation_id, bool is_parent, RelOptInfo* table) {
  previous_hook<get_relation_info_hook>(root, relation_id, is_parent, table);
  if (is_nyala_relation(relation_id)) {
    set_table_estimates(relation_id, table);
    hide_unique_indexes(relation_id, table);
  }
  hide_index_statistics(root, table);
}

/// A result of true without a tuple in `statistics` means that the column has none.
bool dispatch_column_statistics(PlannerInfo* root, RangeTblEntry* entry, AttrNumber attribute,
                                VariableStatData* statistics) {
  return has_hidden_statistics(entry) ||
         previous_hook<get_relation_stats_hook>(root, entry, attribute, statistics);
}

void dispatch_table_paths(PlannerInfo* root, RelOptInfo* table, Index index, RangeTblEntry* entry) {
  previous_hook<set_rel_pathlist_hook>(root, table, index, entry);
  check_leaky_conditions(root, table, entry);
  // Last, because it removes all other paths.
  plan_table_scan(root, table);
}

void dispatch_join_paths(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                         JoinType type, JoinPathExtraData* details) {
  previous_hook<set_join_pathlist_hook>(root, join, outer, inner, type, details);
  plan_join_pushdown(root, join, outer, inner, type, details);
}

void dispatch_upper_paths(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                          RelOptInfo* output, void* details) {
  previous_hook<create_upper_paths_hook>(root, stage, input, output, details);
  plan_upper_pushdown(root, stage, input, output);
  // After the last step that adds paths.
  if (stage == UPPERREL_FINAL) hide_write_source_order(root, output);
  // Only the last stage has the query without the expressions that the planner has removed.
  if (stage == UPPERREL_FINAL) check_planned_functions(root);
  if (stage == UPPERREL_FINAL) check_record_sets(root->parse);
}

}  // namespace

void install_planner_hooks() {
  install_hook<post_parse_analyze_hook>(dispatch_analyzed_query);
  install_hook<planner_hook>(dispatch_planner, standard_planner);
  install_hook<get_relation_info_hook>(dispatch_relation_info);
  install_hook<get_relation_stats_hook>(dispatch_column_statistics);
  install_hook<set_rel_pathlist_hook>(dispatch_table_paths);
  install_hook<set_join_pathlist_hook>(dispatch_join_paths);
  install_hook<create_upper_paths_hook>(dispatch_upper_paths);
}

}  // namespace nyala
