#include "exec/view/view_plan.h"

#include <algorithm>

#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// Further bounds have their constants in the key.
constexpr size_t kMaxBoundCount = 4;

std::optional<MovingBound> parse_bound(const Expression& conjunct) {
  const bool is_lower = conjunct.kind == kGreater || conjunct.kind == kGreaterOrEqual;
  if (!is_lower && conjunct.kind != kLess && conjunct.kind != kLessOrEqual) return std::nullopt;
  const Expression& column = conjunct.arguments[0];
  if (column.kind != kColumn || get_physical_type(column.type) != PhysicalType::kInt64 ||
      conjunct.arguments[1].kind != kConstant) {
    return std::nullopt;
  }
  const auto* constant = std::get_if<int64_t>(conjunct.arguments[1].values.data());
  if (constant == nullptr || *constant == kMinInt64 || *constant == kMaxInt64) return std::nullopt;
  const bool is_after_constant = conjunct.kind == kGreater || conjunct.kind == kLessOrEqual;
  return MovingBound{&column, is_lower, *constant + (is_after_constant ? 1 : 0)};
}

}  // namespace

bool is_viewable_plan(const CompiledPlan& plan) {
  const ScanPlan& source = plan.source;
  return source.is_aggregation && source.allows_scan_cache && !source.keys && source.limit != 0U &&
         source.copy_count == 1 && plan.conjuncts.size() <= kMaxConjunctCount &&
         std::ranges::all_of(source.aggregates, is_retractable);
}

ViewPlan::ViewPlan(const CompiledPlan& plan, bool allows_slicing)
    : scan_plan_(plan.source), entry_plan_(plan, extract_bounds(plan), allows_slicing) {}

ConjunctSet ViewPlan::extract_bounds(const CompiledPlan& plan) {
  ConjunctSet other_conjuncts = 0;
  for (size_t index = 0; index < plan.conjuncts.size(); ++index) {
    const auto bound = parse_bound(*plan.nodes[plan.conjuncts[index]].expression);
    if (bound && bounds_.size() < kMaxBoundCount) {
      bounds_.push_back(*bound);
    } else {
      other_conjuncts |= ConjunctSet{1} << index;
    }
  }
  return other_conjuncts;
}

std::string ViewPlan::encode_key() const {
  std::string key = entry_plan_.encode_key(TableId{});
  ByteWriter writer(key);
  for (const MovingBound& bound : bounds_) {
    writer.write_varint(bound.column->column.value);
    writer.write_fixed<uint8_t>(bound.is_lower);
  }
  return key;
}

}  // namespace nyala::exec
