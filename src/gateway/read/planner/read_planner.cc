#include "gateway/read/planner/read_planner.h"

#include "gateway/catalog/function_privileges.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/read_ahead.h"
#include "gateway/read/executor/rewind_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/aggregate_paths.h"
#include "gateway/read/planner/group_limit.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/limit_pushdown.h"
#include "gateway/read/planner/query_rewrites.h"
#include "gateway/read/planner/table_paths.h"

extern "C" {
#include <utils/plancache.h>
}

namespace nyala {
namespace {

bool is_pushdown_enabled = true;

/// These describe the statement that is being planned. The second only affects costs.
bool is_pushdown_planned = true;
bool is_read_ahead_planned = false;

PlannedStmt* plan_with_pushdown(const PlannerCall& call, NextPlanner plan_next) {
  Query* const query = call.query;
  const bool has_joins = list_length(query->rtable) > 1 || query->hasSubLinks ||
                         (query->rtable != NIL &&
                          linitial_node(RangeTblEntry, query->rtable)->rtekind != RTE_RELATION);
  if (!is_pushdown_planned || !has_joins) {
    return plan_next(call);
  }
  rewrite_for_pushdown(query);
  const bool reads_ahead = can_read_ahead(query);
  const bool previous_value = std::exchange(is_read_ahead_planned, reads_ahead);
  PlannedStmt* planned = plan_cheaper_form(query, [&](Query* form) {
    return plan_next({form, call.query_string, call.cursor_options, call.parameters});
  });
  is_read_ahead_planned = previous_value;
  if (reads_ahead) add_read_ahead_nodes(planned, (call.cursor_options & CURSOR_OPT_FAST_PLAN) != 0);
  return planned;
}

/// Prepared statements must follow the setting too.
void assign_pushdown_setting(bool is_enabled, void* /*extra*/) {
  if (is_enabled != is_pushdown_enabled) ResetPlanCache();
}

}  // namespace

PlannedStmt* plan_reads(const PlannerCall& call, NextPlanner plan_next) {
  const AggregatePrivileges privileges = get_aggregate_privileges(call.query);
  // Without pushdown, the executor rejects exactly the aggregates that it would compute.
  const bool previous_value = std::exchange(
      is_pushdown_planned, is_pushdown_enabled && privileges != AggregatePrivileges::kDenied);
  PlannedStmt* planned = nullptr;
  PG_TRY();
  planned = plan_with_pushdown(call, plan_next);
  PG_FINALLY();
  is_pushdown_planned = previous_value;
  PG_END_TRY();
  planned->dependsOnRole |= privileges != AggregatePrivileges::kDefault;
  add_rewind_nodes(planned, call.cursor_options);
  return planned;
}

void plan_table_scan(PlannerInfo* root, RelOptInfo* table) {
  if (is_nyala_table(root, table)) {
    replace_table_paths(root, table, {is_pushdown_planned, is_read_ahead_planned});
  }
}

void plan_join_pushdown(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                        JoinType type, JoinPathExtraData* details) {
  if (is_pushdown_planned) analyze_join(root, join, outer, inner, type, *details);
}

void plan_upper_pushdown(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                         RelOptInfo* output) {
  if (!is_pushdown_planned) return;
  if (stage == UPPERREL_GROUP_AGG) push_grouping(root, input, output);
  if (stage == UPPERREL_WINDOW) push_rank_limit(root, input, output);
  if (stage == UPPERREL_DISTINCT && root->parse->hasDistinctOn) push_distinct_on(root, input);
  if (stage == UPPERREL_DISTINCT) push_distinct(root, input, output);
  if (stage == UPPERREL_FINAL) push_limit(root, output);
}

void define_pushdown_setting() {
  DefineCustomBoolVariable(
      "nyala.enable_pushdown",
      "Evaluates filters, aggregates and limits on the tablet servers instead of the gateway.",
      nullptr, &is_pushdown_enabled, true, PGC_USERSET, GUC_EXPLAIN, nullptr,
      assign_pushdown_setting, nullptr);
}

void register_read_nodes() {
  RegisterCustomScanMethods(&kRowScanMethods);
  RegisterCustomScanMethods(&kAggregateScanMethods);
  RegisterCustomScanMethods(&kGroupScanMethods);
  RegisterCustomScanMethods(&kReadAheadMethods);
  RegisterCustomScanMethods(&kRewindMethods);
}

}  // namespace nyala
