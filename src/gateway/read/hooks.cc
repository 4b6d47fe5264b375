#include "gateway/read/hooks.h"

#include "gateway/read/aggregate_node.h"
#include "gateway/read/aggregate_paths.h"
#include "gateway/read/join_analysis.h"
#include "gateway/read/limit_pushdown.h"
#include "gateway/read/remote_scan.h"
#include "gateway/read/row_scan_node.h"
#include "gateway/read/snapshot_statements.h"
#include "gateway/read/table_paths.h"
#include "gateway/relation_table.h"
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

get_relation_info_hook_type previous_relation_info_hook = nullptr;
set_rel_pathlist_hook_type previous_table_paths_hook = nullptr;
set_join_pathlist_hook_type previous_join_paths_hook = nullptr;
create_upper_paths_hook_type previous_upper_paths_hook = nullptr;

void handle_relation_info(PlannerInfo* root, Oid relation_id, bool is_parent, RelOptInfo* table) {
  if (previous_relation_info_hook != nullptr) {
    previous_relation_info_hook(root, relation_id, is_parent, table);
  }
  if (is_nyala_relation(relation_id)) set_table_estimates(relation_id, table);
}

void handle_table_paths(PlannerInfo* root, RelOptInfo* table, Index index, RangeTblEntry* entry) {
  if (previous_table_paths_hook != nullptr) previous_table_paths_hook(root, table, index, entry);
  if (is_nyala_table(root, table)) replace_table_paths(root, table, is_pushdown_enabled);
}

void handle_join_paths(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                       JoinType type, JoinPathExtraData* details) {
  if (previous_join_paths_hook != nullptr) {
    previous_join_paths_hook(root, join, outer, inner, type, details);
  }
  if (is_pushdown_enabled) analyze_join(root, join, outer, inner, type, *details);
}

void handle_upper_paths(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                        RelOptInfo* output, void* details) {
  if (previous_upper_paths_hook != nullptr) {
    previous_upper_paths_hook(root, stage, input, output, details);
  }
  if (!is_pushdown_enabled) return;
  if (stage == UPPERREL_GROUP_AGG) push_grouping(root, input, output);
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
  RegisterCustomScanMethods(&kRowScanMethods);
  RegisterCustomScanMethods(&kAggregateScanMethods);
  RegisterCustomScanMethods(&kGroupScanMethods);
  previous_relation_info_hook = std::exchange(get_relation_info_hook, handle_relation_info);
  previous_table_paths_hook = std::exchange(set_rel_pathlist_hook, handle_table_paths);
  previous_join_paths_hook = std::exchange(set_join_pathlist_hook, handle_join_paths);
  previous_upper_paths_hook = std::exchange(create_upper_paths_hook, handle_upper_paths);
}

}  // namespace nyala
