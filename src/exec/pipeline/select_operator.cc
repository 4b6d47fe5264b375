#include "exec/pipeline/select_operator.h"

#include <numeric>

#include "exec/pipeline/aggregation_operators.h"
#include "exec/pipeline/partition_source.h"
#include "exec/query/aggregation_split.h"
#include "exec/sort/sort_operator.h"

namespace nyala::exec {
namespace {

/// The input columns that are group keys.
std::vector<uint32_t> list_key_columns(const ScanPlan& plan) {
  std::vector<uint32_t> indexes;
  for (const Expression& key : plan.projections) {
    if (key.kind == ExpressionKind::kColumn) indexes.push_back(key.column.value - 1);
  }
  return indexes;
}

void add_projection(Stream& stream, ScanPlan plan, TaskContext& context) {
  if (!plan.sort_keys.empty() && *plan.limit <= context.scale_threshold(kMaxTopRowCount)) {
    return add_partial_top_rows(stream, std::move(plan), context);
  }
  plan.sort_keys.clear();
  plan.limit.reset();
  stream.add_selection(std::make_shared<const CompiledPlan>(std::move(plan)), context);
}

Phases aggregate_in_steps(Stream& stream, SplitAggregation split, TaskContext& context) {
  YIELD_ALL(apply_scan_plan(stream, std::move(split.partial), /*is_partial=*/true, context));
  const std::vector<uint32_t> key_indexes = list_key_columns(split.merge);
  YIELD_ALL(stream.store_rows(context, key_indexes));
  add_partition_aggregation(stream, std::move(split.merge), key_indexes, context);
  for (ScanPlan& plan : split.final_plans) {
    YIELD_ALL(apply_scan_plan(stream, std::move(plan), /*is_partial=*/false, context));
  }
}

}  // namespace

Phases apply_scan_plan(Stream& stream, ScanPlan plan, bool is_partial, TaskContext& context) {
  const SortNode top_rows{.keys = plan.sort_keys, .limit = plan.limit};
  if (!plan.is_aggregation) {
    add_projection(stream, std::move(plan), context);
  } else if (is_partial) {
    add_partial_aggregation(stream, std::move(plan), context);
  } else if (const auto keys = list_key_columns(plan); is_ready_for_keys(stream, keys, context)) {
    add_partition_aggregation(stream, std::move(plan), keys, context);
  } else {
    YIELD_ALL(aggregate_in_steps(stream, split_aggregation(plan), context));
    co_return;
  }
  if (top_rows.limit) YIELD_ALL(sort_stream(stream, top_rows, context));
}

}  // namespace nyala::exec
