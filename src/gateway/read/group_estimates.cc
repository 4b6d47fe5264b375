#include "gateway/read/group_estimates.h"

#include <algorithm>
#include <array>
#include <optional>

extern "C" {
#include <catalog/pg_statistic.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <utils/fmgroids.h>
#include <utils/selfuncs.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

std::optional<double> find_unit_seconds(const void* node) {
  constexpr std::array<std::pair<const char*, double>, 8> kUnits = {{
      {"second", 1},
      {"minute", SECS_PER_MINUTE},
      {"hour", SECS_PER_HOUR},
      {"day", SECS_PER_DAY},
      {"week", 7.0 * SECS_PER_DAY},
      {"month", 30.0 * SECS_PER_DAY},
      {"quarter", 91.0 * SECS_PER_DAY},
      {"year", SECS_PER_YEAR},
  }};
  const auto* unit = static_cast<const Const*>(node);
  if (!IsA(node, Const) || unit->constisnull) return std::nullopt;
  const char* unit_name = TextDatumGetCString(unit->constvalue);
  for (const auto& [name, seconds] : kUnits) {
    if (pg_strcasecmp(name, unit_name) == 0) return seconds;
  }
  return std::nullopt;
}

/// Returns how many units the histogram of a timestamp column spans.
std::optional<double> estimate_unit_count(PlannerInfo* root, void* column,
                                          std::optional<double> unit_seconds) {
  if (!unit_seconds || !IsA(column, Var)) return std::nullopt;
  VariableStatData statistics;
  examine_variable(root, static_cast<Node*>(column), 0, &statistics);
  std::optional<double> unit_count;
  AttStatsSlot histogram;
  if (HeapTupleIsValid(statistics.statsTuple) && statistics.acl_ok &&
      get_attstatsslot(&histogram, statistics.statsTuple, STATISTIC_KIND_HISTOGRAM, InvalidOid,
                       ATTSTATSSLOT_VALUES)) {
    const auto get_seconds = [&](int index) {
      return static_cast<double>(DatumGetTimestamp(histogram.values[index])) / USECS_PER_SEC;
    };
    unit_count = (get_seconds(histogram.nvalues - 1) - get_seconds(0)) / *unit_seconds + 1;
    free_attstatsslot(&histogram);
  }
  ReleaseVariableStats(statistics);
  return unit_count;
}

std::optional<double> estimate_interval_count(const PlannerInfo* root, const void* bounds) {
  foreach_node(SubPlan, subquery, IsA(bounds, Param) ? root->init_plans : NIL) {
    if (list_member_int(subquery->setParam, static_cast<const Param*>(bounds)->paramid)) {
      return planner_subplan_get_plan(root, subquery)->plan_rows + 1;
    }
  }
  return std::nullopt;
}

}  // namespace

void estimate_bucket_groups(PlannerInfo* root, const RelOptInfo* input, RelOptInfo* groups) {
  if (list_length(groups->pathlist) != 1 || !IsA(linitial(groups->pathlist), CustomPath)) return;
  double group_count = 1;
  // The intervals of a range join's lower and upper bounds divide one column, so they add up.
  double interval_count = 0;
  List* other_keys = NIL;
  foreach_ptr(Node, key,
              get_sortgrouplist_exprs(root->processed_groupClause, root->processed_tlist)) {
    const Oid function = IsA(key, FuncExpr) ? castNode(FuncExpr, key)->funcid : InvalidOid;
    const List* arguments = IsA(key, FuncExpr) ? castNode(FuncExpr, key)->args : NIL;
    std::optional<double> count;
    if (function == F_WIDTH_BUCKET_ANYCOMPATIBLE_ANYCOMPATIBLEARRAY) {
      count = estimate_interval_count(root, lsecond(arguments));
      interval_count += count.value_or(0);
    } else if (function == F_DATE_TIMESTAMP || function == F_DATE_TIMESTAMPTZ ||
               function == F_DATE_TRUNC_TEXT_TIMESTAMP ||
               function == F_DATE_TRUNC_TEXT_TIMESTAMPTZ) {
      count = estimate_unit_count(
          root, llast(arguments),
          list_length(arguments) == 1 ? SECS_PER_DAY : find_unit_seconds(linitial(arguments)));
      group_count *= count.value_or(1);
    }
    if (!count) other_keys = lappend(other_keys, key);
  }
  if (list_length(other_keys) == list_length(root->processed_groupClause)) return;
  group_count *= std::max(interval_count, 1.0) *
                 estimate_num_groups(root, other_keys, input->rows, nullptr, nullptr);
  Path& path = *static_cast<Path*>(linitial(groups->pathlist));
  const double excess_count = std::max(path.rows - clamp_row_est(group_count), 0.0);
  path.rows -= excess_count;
  path.total_cost = std::max(path.total_cost - excess_count * cpu_tuple_cost, path.startup_cost);
}

}  // namespace nyala
