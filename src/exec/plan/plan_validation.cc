#include "exec/plan/plan_validation.h"

#include <algorithm>
#include <functional>

#include "common/data/key_encoding.h"
#include "common/data/type_categories.h"
#include "common/limits.h"
#include "exec/aggregate/top_groups.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxOutputCount = 2 * kMaxColumnCount;

/// Calls `visit(const Expression&)` on each root expression.
template <class Visit>
void visit_roots(const ScanPlan& plan, Visit visit) {
  if (plan.filter) visit(*plan.filter);
  for (const Expression& projection : plan.projections) visit(projection);
  for (const Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) visit(*aggregate.argument);
    if (aggregate.filter) visit(*aggregate.filter);
  }
}

bool is_valid_aggregate(const Aggregate& aggregate) {
  if (aggregate.filter && !is_boolean(aggregate.filter->type)) return false;
  if (!aggregate.argument) return aggregate.kind == AggregateKind::kCount;
  if (aggregate.kind == AggregateKind::kSum) {
    return is_exact(aggregate.argument->type) || is_float(aggregate.argument->type);
  }
  if (aggregate.kind == AggregateKind::kSquaredDeviation) return is_float(aggregate.argument->type);
  if (aggregate.kind == AggregateKind::kNumericSum ||
      aggregate.kind == AggregateKind::kIntervalSum) {
    return is_text(aggregate.argument->type);
  }
  return aggregate.kind >= AggregateKind::kCount && aggregate.kind <= AggregateKind::kCountDistinct;
}

/// Returns a description of the first defect, or an empty view.
std::string_view find_structure_defect(const ScanPlan& plan) {
  const size_t output_count = plan.projections.size() + plan.aggregates.size();
  if (output_count > kMaxOutputCount || plan.sort_keys.size() > kMaxOutputCount) {
    return "too many output columns or sort keys";
  }
  if (plan.filter && !is_boolean(plan.filter->type)) return "filter is not boolean";
  if (!plan.is_aggregation && !plan.aggregates.empty()) return "aggregates without is_aggregation";
  if (!std::ranges::all_of(plan.aggregates, is_valid_aggregate)) return "invalid aggregate";
  if (!plan.sort_keys.empty() && !plan.limit) return "sort_keys without a limit";
  for (const SortKey& sort_key : plan.sort_keys) {
    if (sort_key.output_index >= output_count) return "sort key's output_index is out of range";
  }
  if (plan.group_filter && !(plan.is_aggregation && is_boolean(plan.group_filter->type))) {
    return "group_filter is not boolean, or lacks is_aggregation";
  }
  if (plan.copy_count == 0 || plan.copy_count > (plan.is_aggregation ? kMaxCopyCount : 1)) {
    return "copy_count is out of range";
  }
  if (plan.block_sampling_factor == 0 ||
      (plan.block_sampling_factor > 1 && (plan.keys || !is_streaming_plan(plan)))) {
    return "block_sampling_factor is 0, or the plan has keys, an aggregation or a sort";
  }
  if (plan.allows_group_pruning && !is_prunable_plan(plan)) return "the groups cannot be pruned";
  if (plan.absent_since && !(plan.keys && plan.is_aggregation)) {
    return "absent_since without keys and is_aggregation";
  }
  if (plan.keys &&
      std::ranges::adjacent_find(*plan.keys, std::greater_equal<>()) != plan.keys->end()) {
    return "keys are not sorted and distinct";
  }
  return {};
}

Result<void> validate_group_filter(const ScanPlan& plan) {
  Schema outputs;
  for (const Type type : get_output_types(plan)) {
    const ColumnId id{static_cast<uint32_t>(outputs.columns.size() + 1)};
    outputs.columns.push_back({.id = id, .type = type});
  }
  const Result<void> result = validate_expression(*plan.group_filter, &outputs);
  if (result) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid group_filter: {}",
                    result.error().message);
}

Result<void> validate_plan(const ScanPlan& plan, const Schema* schema) {
  Result<void> result;
  visit_roots(plan, [&](const Expression& root) {
    if (result) result = validate_expression(root, schema);
  });
  RETURN_IF_ERROR(std::move(result));
  const std::string_view defect = find_structure_defect(plan);
  if (defect.empty()) return plan.group_filter ? validate_group_filter(plan) : Result<void>();
  return make_error(ErrorCode::kInvalidArgument, "invalid scan plan: {}", defect);
}

void collect_columns(const Expression& expression, std::vector<ColumnId>& columns) {
  if (expression.kind == kColumn) columns.push_back(expression.column);
  for (const Expression& argument : expression.arguments) collect_columns(argument, columns);
}

}  // namespace

Result<void> validate_scan_plan(const ScanPlan& plan) { return validate_plan(plan, nullptr); }

Result<void> validate_scan_plan(const ScanPlan& plan, const Schema& schema) {
  RETURN_IF_ERROR(validate_plan(plan, &schema));
  if (!plan.keys) return {};
  const std::vector<Type> key_types = schema.get_key_types();
  for (std::string_view key : *plan.keys) {
    const auto has_column = [&](Type type) {
      return !split_key_column(key, get_physical_type(type)).empty();
    };
    if (!std::ranges::all_of(key_types, has_column) || !key.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid scan plan: malformed key: key_column_count={}", key_types.size());
    }
  }
  return {};
}

Type get_aggregate_type(const Aggregate& aggregate) {
  switch (aggregate.kind) {
    case AggregateKind::kSum:
      if (is_float(aggregate.argument->type)) return {TypeKind::kFloat64};
      return {TypeKind::kDecimal, kMaxDecimalPrecision, aggregate.argument->type.scale};
    case AggregateKind::kMin:
    case AggregateKind::kMax:
      return aggregate.argument->type;
    case AggregateKind::kSquaredDeviation:
      return {TypeKind::kFloat64};
    case AggregateKind::kNumericSum:
    case AggregateKind::kIntervalSum:
      return {TypeKind::kText};
    default:
      return {TypeKind::kInt64};
  }
}

std::vector<Type> get_output_types(const ScanPlan& plan) {
  std::vector<Type> types;
  types.reserve(plan.projections.size() + plan.aggregates.size());
  for (const Expression& projection : plan.projections) types.push_back(projection.type);
  for (const Aggregate& aggregate : plan.aggregates) types.push_back(get_aggregate_type(aggregate));
  return types;
}

std::vector<ColumnId> get_referenced_columns(const ScanPlan& plan) {
  std::vector<ColumnId> columns;
  visit_roots(plan, [&](const Expression& root) { collect_columns(root, columns); });
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  return columns;
}

}  // namespace nyala
