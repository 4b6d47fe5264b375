#include "exec/cache/entry_plan.h"

#include <algorithm>

#include "exec/plan/plan_codec.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxSlicingConjunctCount = 3;
constexpr size_t kMaxSliceFilterValueCount = 64;
/// A sliced entry may have kMinSlicedGroupLimit groups, or one per kMinRowsPerSlicedGroup rows, up
/// to kMaxSlicedGroupCount.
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

EntryPlan::EntryPlan(const CompiledPlan& plan, ConjunctSet conjuncts, bool allows_slicing)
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
    if (allows_slicing && !values.empty() && slice_filters_.size() < kMaxSlicingConjunctCount) {
      slice_filters_.push_back({conjunct.expression->arguments[0].type, values});
      plan_.projections.push_back(conjunct.expression->arguments[0]);
    } else {
      filter.arguments.push_back(*conjunct.expression);
    }
  }
  if (!filter.arguments.empty()) plan_.filter = std::move(filter);
  if (has_slices()) plan_.max_group_count.reset();
}

std::string EntryPlan::encode_key(TableId table_id) const {
  std::string key = encode_scan_plan(plan_);
  ByteWriter writer(key);
  writer.write_varint(slice_filters_.size());
  writer.write_varint(table_id.value);
  return key;
}

std::shared_ptr<const CompiledPlan> EntryPlan::compile_build_plan() const {
  return std::make_shared<const CompiledPlan>(plan_);
}

Result<std::shared_ptr<CacheEntry>> EntryPlan::combine_entries(const CacheEntryList& entries,
                                                               size_t memory_limit_bytes) const {
  auto combined = std::make_shared<CacheEntry>();
  AggregationState state(plan_, memory_limit_bytes);
  for (const auto& entry : entries) {
    combined->segments.append_range(entry->segments);
    combined->row_count += entry->row_count;
    RETURN_IF_ERROR(state.merge_partial_result(entry->partial_result));
  }
  combined->partial_result = state.take_partial_result();
  combined->partial_result.shrink_to_fit();
  return combined;
}

bool EntryPlan::has_excess_groups(size_t group_count, uint64_t row_count, bool is_complete) const {
  const uint64_t limit = row_count / kMinRowsPerSlicedGroup;
  return has_slices() &&
         group_count > (is_complete ? std::clamp(limit, kMinSlicedGroupLimit, kMaxSlicedGroupCount)
                                    : kMaxSlicedGroupCount);
}

Result<void> EntryPlan::merge_entry(const CacheEntry& entry, ScanExecutor& executor) const {
  return executor.get_aggregation().merge_filtered_result(entry.partial_result, slice_filters_);
}

}  // namespace nyala::exec
