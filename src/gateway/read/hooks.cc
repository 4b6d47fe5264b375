#include "gateway/read/hooks.h"

#include "gateway/catalog/function_privileges.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/read_ahead.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/rewind_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/aggregate_paths.h"
#include "gateway/read/planner/group_limit.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/limit_pushdown.h"
#include "gateway/read/planner/query_rewrites.h"
#include "gateway/read/planner/table_paths.h"
#include "gateway/read/snapshot_statements.h"
#include "gateway/read/statistics_worker.h"
#include "gateway/transaction/snapshot.h"

extern "C" {
#include <optimizer/paths.h>
#include <optimizer/plancat.h>
#include <optimizer/planner.h>
#include <utils/plancache.h>
}

namespace nyala {
namespace {

bool is_pushdown_enabled = true;

/// These describe the statement that is being planned. The second only affects costs.
bool is_pushdown_planned = true;
bool is_read_ahead_planned = false;

planner_hook_type next_planner = nullptr;
get_relation_info_hook_type previous_relation_info_hook = nullptr;
set_rel_pathlist_hook_type previous_table_paths_hook = nullptr;
set_join_pathlist_hook_type previous_join_paths_hook = nullptr;
create_upper_paths_hook_type previous_upper_paths_hook = nullptr;

PlannedStmt* plan_with_pushdown(Query* query, const char* query_string, int cursor_options,
                                ParamListInfo parameters) {
  const bool has_joins = list_length(query->rtable) > 1 || query->hasSubLinks ||
                         (query->rtable != NIL &&
                          linitial_node(RangeTblEntry, query->rtable)->rtekind != RTE_RELATION);
  if (!is_pushdown_planned || !has_joins) {
    return next_planner(query, query_string, cursor_options, parameters);
  }
  rewrite_for_pushdown(query);
  const bool reads_ahead = can_read_ahead(query);
  const bool previous_value = std::exchange(is_read_ahead_planned, reads_ahead);
  PlannedStmt* planned = plan_cheaper_form(query, [&](Query* form) {
    return next_planner(form, query_string, cursor_options, parameters);
  });
  is_read_ahead_planned = previous_value;
  if (reads_ahead) add_read_ahead_nodes(planned, (cursor_options & CURSOR_OPT_FAST_PLAN) != 0);
  return planned;
}

PlannedStmt* plan_query(Query* query, const char* query_string, int cursor_options,
                        ParamListInfo parameters) {
  const AggregatePrivileges privileges = get_aggregate_privileges(query);
  // Without pushdown, the executor rejects exactly the aggregates that it would compute.
  const bool previous_value = std::exchange(
      is_pushdown_planned, is_pushdown_enabled && privileges != AggregatePrivileges::kDenied);
  PlannedStmt* planned = nullptr;
  PG_TRY();
  planned = plan_with_pushdown(query, query_string, cursor_options, parameters);
  PG_FINALLY();
  is_pushdown_planned = previous_value;
  PG_END_TRY();
  planned->dependsOnRole |= privileges != AggregatePrivileges::kDefault;
  add_rewind_nodes(planned, cursor_options);
  return planned;
}

void handle_relation_info(PlannerInfo* root, Oid relation_id, bool is_parent, RelOptInfo* table) {
  if (previous_relation_info_hook != nullptr) {
    previous_relation_info_hook(root, relation_id, is_parent, table);
  }
  if (is_nyala_relation(relation_id)) set_table_estimates(relation_id, table);
}

void handle_table_paths(PlannerInfo* root, RelOptInfo* table, Index index, RangeTblEntry* entry) {
  if (previous_table_paths_hook != nullptr) previous_table_paths_hook(root, table, index, entry);
  if (is_nyala_table(root, table)) {
    replace_table_paths(root, table, {is_pushdown_planned, is_read_ahead_planned});
  }
}

void handle_join_paths(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                       JoinType type, JoinPathExtraData* details) {
  if (previous_join_paths_hook != nullptr) {
    previous_join_paths_hook(root, join, outer, inner, type, details);
  }
  if (is_pushdown_planned) analyze_join(root, join, outer, inner, type, *details);
}

void handle_upper_paths(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                        RelOptInfo* output, void* details) {
  if (previous_upper_paths_hook != nullptr) {
    previous_upper_paths_hook(root, stage, input, output, details);
  }
  if (!is_pushdown_planned) return;
  if (stage == UPPERREL_GROUP_AGG) push_grouping(root, input, output);
  if (stage == UPPERREL_WINDOW) push_rank_limit(root, input, output);
  if (stage == UPPERREL_DISTINCT && root->parse->hasDistinctOn) push_distinct_on(root, input);
  if (stage == UPPERREL_DISTINCT) push_distinct(root, input, output);
  if (stage == UPPERREL_FINAL) push_limit(root, output);
}

/// Prepared statements must follow the setting too.
void assign_pushdown_setting(bool is_enabled, void* /*extra*/) {
  if (is_enabled != is_pushdown_enabled) ResetPlanCache();
}

}  // namespace

void install_read_hooks() {
  DefineCustomBoolVariable(
      "nyala.enable_pushdown",
      "Evaluates filters, aggregates and limits on the tablet servers instead of the gateway.",
      nullptr, &is_pushdown_enabled, true, PGC_USERSET, GUC_EXPLAIN, nullptr,
      assign_pushdown_setting, nullptr);
  define_scan_settings();
  install_snapshot_hooks();
  install_snapshot_statements();
  register_statistics_worker();
  RegisterCustomScanMethods(&kRowScanMethods);
  RegisterCustomScanMethods(&kAggregateScanMethods);
  RegisterCustomScanMethods(&kGroupScanMethods);
  RegisterCustomScanMethods(&kReadAheadMethods);
  RegisterCustomScanMethods(&kRewindMethods);
  next_planner = std::exchange(planner_hook, plan_query);
  if (next_planner == nullptr) next_planner = standard_planner;
  previous_relation_info_hook = std::exchange(get_relation_info_hook, handle_relation_info);
  previous_table_paths_hook = std::exchange(set_rel_pathlist_hook, handle_table_paths);
  previous_join_paths_hook = std::exchange(set_join_pathlist_hook, handle_join_paths);
  previous_upper_paths_hook = std::exchange(create_upper_paths_hook, handle_upper_paths);
}

}  // namespace nyala
