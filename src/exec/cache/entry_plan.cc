#include "exec/cache/entry_plan.h"

#include <algorithm>

#include "exec/expression_builder.h"
#include "exec/plan/plan_codec.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxSlicingConjunctCount = 3;
constexpr size_t kMaxSliceFilterValueCount = 64;
/// A sliced entry may have kMinSlicedGroupLimit groups, or one per kMinRowsPerSlicedGroup rows, up
/// to kMaxSlicedGroupCount. One with a margin may have the sum of the last two.
constexpr uint64_t kMinSlicedGroupLimit = 256;
constexpr uint64_t kMinRowsPerSlicedGroup = 16;
constexpr uint64_t kMaxSlicedGroupCount = 4096;

/// A merge of such a state takes the values of all its groups, also of those that it rejects.
bool has_interned_values(const Aggregate& aggregate) {
  return aggregate.kind == AggregateKind::kCountDistinct &&
         get_physical_type(aggregate.argument->type) >= PhysicalType::kInt128;
}

/// Returns the values that `conjunct` accepts for its first argument, if that is a column for which
/// the equality of Value is that of SQL. Otherwise it returns none.
std::span<const Value> find_accepted_values(const CompiledPlan& plan, const Node& conjunct) {
  const Expression& expression = *conjunct.expression;
  std::span<const Value> values;
  if (expression.kind == kIn) {
    values = expression.values;
  } else if (expression.kind == kEqual && expression.arguments[1].kind == kConstant) {
    values = expression.arguments[1].values;
  } else {
    return {};
  }
  const PhysicalType type = get_physical_type(expression.arguments[0].type);
  const auto has_column_type = [=](const Value& value) {
    return type == PhysicalType::kInt64
               ? std::holds_alternative<int64_t>(value)
               : type == PhysicalType::kBytes && std::holds_alternative<std::string>(value);
  };
  if (plan.nodes[conjunct.arguments[0]].expression->kind != kColumn ||
      values.size() > kMaxSliceFilterValueCount || !std::ranges::all_of(values, has_column_type)) {
    return {};
  }
  return values;
}

}  // namespace

EntryPlan::EntryPlan(const CompiledPlan& plan, ConjunctSet conjuncts, bool allows_slicing,
                     std::span<const BoundMargin> margins)
    : plan_{.projections = plan.source.projections,
            .aggregates = plan.source.aggregates,
            .is_aggregation = true,
            .max_group_count = plan.source.max_group_count,
            .copy_count = plan.source.copy_count} {
  allows_slicing &= std::ranges::none_of(plan_.aggregates, has_interned_values);
  Expression filter{.kind = kAnd, .type = {TypeKind::kBoolean}};
  for (size_t index = 0; index < plan.conjuncts.size(); ++index) {
    if ((conjuncts >> index & 1) == 0) continue;
    const Node& conjunct = plan.nodes[plan.conjuncts[index]];
    const std::span<const Value> values = find_accepted_values(plan, conjunct);
    if (margin_count_ < margins.size() && margins[margin_count_].conjunct_index == index) {
      const BoundMargin& margin = margins[margin_count_++];
      const Expression& column = conjunct.expression->arguments[0];
      Expression is_included = make_comparison(kGreaterOrEqual, column, margin.values.min);
      Expression is_in_margin = make_comparison(kLessOrEqual, column, margin.values.max);
      if (!margin.is_lower_bound) std::swap(is_included, is_in_margin);
      filter.arguments.push_back(std::move(is_included));
      slice_filters_.push_back({.type = column.type, .accepted_range = margin.accepted_values});
      plan_.projections.push_back(
          make_operation(kCase, column.type, {std::move(is_in_margin), column}));
    } else if (allows_slicing && !values.empty() &&
               slice_filters_.size() - margin_count_ < kMaxSlicingConjunctCount) {
      slice_filters_.push_back({conjunct.expression->arguments[0].type, values});
      plan_.projections.push_back(conjunct.expression->arguments[0]);
    } else {
      filter.arguments.push_back(*conjunct.expression);
    }
  }
  if (!filter.arguments.empty()) plan_.filter = std::move(filter);
  if (has_slices()) plan_.max_group_count.reset();
  retraction_counts_ = add_retraction_counts(plan_);
}

std::string EntryPlan::encode_key(TableId table_id) const {
  std::string key = encode_scan_plan(plan_);
  ByteWriter writer(key);
  writer.write_varint(slice_filters_.size());
  writer.write_varint(table_id.value);
  return key;
}

const std::shared_ptr<const CompiledPlan>& EntryPlan::compile_build_plan() const {
  std::call_once(build_plan_flag_,
                 [&] { build_plan_ = std::make_shared<const CompiledPlan>(plan_); });
  return build_plan_;
}

std::shared_ptr<const CompiledPlan> EntryPlan::compile_group_plan(const ColumnBatch& keys) const {
  Expression any_group = make_predicate(kOr, {});
  for (size_t row = 0; row < keys.row_count; ++row) {
    Expression& group = any_group.arguments.emplace_back(make_predicate(kAnd, {}));
    for (size_t index = 0; index < plan_.projections.size(); ++index) {
      const Expression& key = plan_.projections[index];
      const ValueView value = keys.columns[index].get_value(row);
      group.arguments.push_back(is_null(value) ? make_predicate(kIsNull, {key})
                                               : make_comparison(kEqual, key, copy_value(value)));
    }
  }
  ScanPlan plan = plan_;
  if (!plan.filter) plan.filter = make_predicate(kAnd, {});
  // Top-level conjuncts prune blocks, and each evaluates only the rows that passed the others.
  plan.filter->arguments.push_back(keys.row_count == 1 ? std::move(any_group.arguments[0])
                                                       : std::move(any_group));
  return std::make_shared<const CompiledPlan>(std::move(plan));
}

bool EntryPlan::has_excess_groups(size_t group_count, uint64_t row_count, bool is_complete) const {
  const uint64_t limit = row_count / kMinRowsPerSlicedGroup;
  if (margin_count_ != 0) return group_count > kMaxSlicedGroupCount + limit;
  return has_slices() &&
         group_count > (is_complete ? std::clamp(limit, kMinSlicedGroupLimit, kMaxSlicedGroupCount)
                                    : kMaxSlicedGroupCount);
}

Result<void> EntryPlan::merge_entry(const CacheEntry& entry, ScanExecutor& executor) const {
  return executor.get_aggregation().merge_filtered_result(entry.partial_result, slice_filters_);
}

}  // namespace nyala::exec
