#include "gateway/read/distributed/plan_estimates.h"

#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/read/planner/scan_path.h"

extern "C" {
#include <optimizer/cost.h>
}

namespace nyala {
namespace {

/// About how much sooner the servers compute a subtree than one backend.
constexpr double kDistributionSpeedup = 16;

/// Requires C++ mode.
bool has_subquery(const Plan* plan) {
  return !find_nodes(plan->targetlist, [](const Node* node) { return IsA(node, SubPlan); }).empty();
}

bool has_limit(const ScanDescription& description) {
  return description.limits != NIL || description.group_limit != 0;
}

bool is_limited_scan(Plan* plan) {
  return (is_row_scan(plan) || is_custom_node(plan, kAggregateScanMethods)) &&
         has_limit(unpack_description(*castNode(CustomScan, plan)));
}

}  // namespace

bool is_row_scan(const Plan* plan) { return is_custom_node(plan, kRowScanMethods); }

double estimate_received_rows(Plan* plan, double server_factor) {
  if (is_custom_node(plan, kQueryMethods)) return 0;
  const auto estimate_input = [&](Plan* input) {
    return estimate_received_rows(input, server_factor);
  };
  double row_count = 0;
  const bool is_aggregate = is_custom_node(plan, kAggregateScanMethods);
  if (is_aggregate || is_row_scan(plan)) {
    const CustomScan& scan = *castNode(CustomScan, plan);
    const ScanDescription description = unpack_description(scan);
    if (is_aggregate || !has_limit(description)) row_count = plan->plan_rows;
    // PostgreSQL gives a time bucket as many values as its column, which is often one per row.
    if (description.groups_per_time_bucket != 0) {
      row_count = std::min<double>(row_count, description.groups_per_time_bucket);
    }
    foreach_ptr(Plan, input, scan.custom_plans) {
      // The first input of an aggregation is its fallback.
      if (!is_aggregate || foreach_current_index(input) > 0) {
        row_count +=
            estimate_input(input) * server_factor * kJoinedRowCost / DEFAULT_CPU_TUPLE_COST;
      }
    }
    return row_count;
  }
  // A limit per group still returns a row of each group.
  if (IsA(plan, Unique)) return std::max(plan->plan_rows, estimate_input(plan->lefttree));
  if (IsA(plan, NestLoop) && castNode(NestLoop, plan)->nestParams != NIL) {
    row_count = estimate_input(plan->lefttree);
    double loop_count = plan->lefttree->plan_rows;
    // The outer input's own estimate ignores a pushed limit.
    if (contains_node(plan->lefttree, is_limited_scan))
      loop_count = std::min(loop_count, row_count);
    return row_count + loop_count * estimate_input(plan->righttree);
  }
  visit_children(plan, [&](Plan* child) { row_count += estimate_input(child); });
  return row_count;
}

bool can_benefit(Plan* plan, double max_row_count) {
  if (is_custom_node(plan, kAggregateScanMethods)) return plan->plan_rows >= max_row_count;
  if (is_row_scan(plan)) return plan->qual != NIL || has_subquery(plan);
  switch (nodeTag(plan)) {
    case T_IncrementalSort:
    case T_Sort:
      return plan->plan_rows >= max_row_count;
    case T_Limit:
    case T_SubqueryScan:
    case T_Result: {
      Plan* input =
          IsA(plan, SubqueryScan) ? castNode(SubqueryScan, plan)->subplan : plan->lefttree;
      if (input == nullptr) return false;
      if (IsA(input, Sort) || IsA(input, IncrementalSort)) {
        // A scan or an aggregation applies a limit by itself.
        input = input->lefttree;
        if (IsA(input, Append)) return true;
      }
      return can_benefit(input, max_row_count) || plan->qual != NIL || has_subquery(plan);
    }
    case T_Agg:
    case T_CteScan:
    case T_Group:
    case T_HashJoin:
    case T_MergeJoin:
    case T_NestLoop:
    case T_SetOp:
    case T_Unique:
    case T_WindowAgg:
      return true;
    default:
      return false;
  }
}

bool is_stopped_early(const Plan& plan, Cost max_cost) {
  return plan.total_cost > kDistributionSpeedup * max_cost;
}

bool needs_ordered_inputs(const Plan* plan) {
  // A hash join keeps the order of its outer input in practice, but promises none.
  return !IsA(plan, Sort) && !IsA(plan, Hash) && !IsA(plan, HashJoin);
}

}  // namespace nyala
