#include "gateway/read/planner/read_planner.h"

#include "gateway/catalog/function_privileges.h"
#include "gateway/context/settings.h"
#include "gateway/context/statement_context.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/distributed/query_selection.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/read_ahead.h"
#include "gateway/read/executor/rewind_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/aggregate_paths.h"
#include "gateway/read/planner/group_limit.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/limit_pushdown.h"
#include "gateway/read/planner/query_rewrites.h"
#include "gateway/read/planner/repeated_subqueries.h"
#include "gateway/read/planner/table_paths.h"
#include "gateway/transaction/snapshot.h"

namespace nyala {
namespace {

bool is_pushdown_planned() { return get_statement_context().planning.is_pushdown_enabled; }

PlannedStmt* plan_with_pushdown(const PlannerCall& call, NextPlanner plan_next) {
  Query* const query = call.query;
  const bool has_joins = list_length(query->rtable) > 1 || query->hasSubLinks ||
                         (query->rtable != NIL &&
                          linitial_node(RangeTblEntry, query->rtable)->rtekind != RTE_RELATION);
  if (!is_pushdown_planned() || !has_joins) {
    return plan_next(call);
  }
  const bool is_distributed = get_statement_context().planning.is_distributed;
  rewrite_for_pushdown(query);
  const bool reads_ahead = can_read_ahead(query);
  get_mutable_statement_context().planning.can_read_ahead = reads_ahead;
  PlannedStmt* planned =
      is_distributed ? plan_next(call) : plan_cheaper_form(query, [&](Query* form) {
        return plan_next({form, call.query_string, call.cursor_options, call.parameters});
      });
  if (reads_ahead) add_read_ahead_nodes(planned, (call.cursor_options & CURSOR_OPT_FAST_PLAN) != 0);
  return planned;
}

}  // namespace

PlannedStmt* plan_reads(const PlannerCall& call, NextPlanner plan_next) {
  check_snapshot_types(call.query);
  const AggregatePrivileges privileges = get_aggregate_privileges(call.query);
  // Without pushdown, the executor rejects exactly the aggregates that it would compute.
  get_mutable_statement_context().planning.is_pushdown_enabled =
      get_settings().is_pushdown_enabled && privileges != AggregatePrivileges::kDenied;
  const auto plan_query = [&](Query* query, bool is_distributed) {
    get_mutable_statement_context().planning.is_distributed = is_distributed;
    PlannedStmt* planned = plan_with_pushdown(
        {query, call.query_string, call.cursor_options, call.parameters}, plan_next);
    add_rewind_nodes(planned, call.cursor_options);
    return planned;
  };
  PlannedStmt* planned = is_pushdown_planned() ? plan_best_placement(call, plan_query)
                                               : plan_query(call.query, /*is_distributed=*/false);
  sort_repeated_inputs(*planned);
  planned->dependsOnRole |= privileges != AggregatePrivileges::kDefault;
  return planned;
}

void plan_table_scan(PlannerInfo* root, RelOptInfo* table) {
  if (get_statement_context().planning.is_distributed) restore_group_expressions(root);
  if (is_nyala_table(root, table)) {
    replace_table_paths(root, table, get_statement_context().planning);
  }
}

void plan_join_pushdown(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                        JoinType type, JoinPathExtraData* details) {
  if (!is_pushdown_planned() || get_statement_context().planning.is_distributed) return;
  analyze_join(root, join, outer, inner, type, *details);
}

void plan_upper_pushdown(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                         RelOptInfo* output) {
  if (!is_pushdown_planned()) return;
  if (stage == UPPERREL_GROUP_AGG) push_grouping(root, input, output);
  if (stage == UPPERREL_WINDOW) push_rank_limit(root, input, output);
  if (stage == UPPERREL_DISTINCT && root->parse->hasDistinctOn) push_distinct_on(root, input);
  if (stage == UPPERREL_DISTINCT) push_distinct(root, input, output);
  if (stage == UPPERREL_FINAL) push_limit(root, output);
}

void register_read_nodes() {
  RegisterCustomScanMethods(&kRowScanMethods);
  RegisterCustomScanMethods(&kAggregateScanMethods);
  RegisterCustomScanMethods(&kGroupScanMethods);
  RegisterCustomScanMethods(&kReadAheadMethods);
  RegisterCustomScanMethods(&kRewindMethods);
  RegisterCustomScanMethods(&kQueryMethods);
}

}  // namespace nyala
