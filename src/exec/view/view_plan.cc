#include "exec/view/view_plan.h"

#include <algorithm>

#include "exec/expression_builder.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// Further bounds have their constants in the key.
constexpr size_t kMaxBoundCount = 4;
constexpr uint64_t kMaxFirstRowCount = 1000;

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
  return MovingBound{&conjunct, &column, is_lower, *constant + (is_after_constant ? 1 : 0)};
}

/// The first rows of several slices are not among those that a view keeps for one.
bool has_value_list(const CompiledPlan& plan) {
  return std::ranges::any_of(plan.conjuncts, [&](NodeIndex index) {
    const Expression& conjunct = *plan.nodes[index].expression;
    return conjunct.kind == kIn && conjunct.values.size() != 1;
  });
}

void prepend_conjunct(ScanPlan& plan, Expression conjunct) {
  if (!plan.filter) plan.filter = make_predicate(kAnd, {});
  if (plan.filter->kind != kAnd) plan.filter = make_predicate(kAnd, {*std::move(plan.filter)});
  plan.filter->arguments.insert(plan.filter->arguments.begin(), std::move(conjunct));
}

}  // namespace

bool is_viewable_plan(const ScanPlan& plan) {
  if (!plan.allows_scan_cache || plan.keys || plan.limit == 0U || plan.copy_count != 1)
    return false;
  return plan.is_aggregation ? std::ranges::all_of(plan.aggregates, is_retractable)
                             : !plan.sort_keys.empty() && plan.limit <= kMaxFirstRowCount;
}

std::shared_ptr<const ViewPlan> ViewPlan::create_plan(ScanPlan plan, bool allows_slicing) {
  auto compiled_plan = std::make_unique<const CompiledPlan>(std::move(plan));
  if (compiled_plan->conjuncts.size() > kMaxConjunctCount) return nullptr;
  return std::make_shared<const ViewPlan>(std::move(compiled_plan), allows_slicing);
}

ViewPlan::ViewPlan(std::unique_ptr<const CompiledPlan> plan, bool allows_slicing)
    : plan_(std::move(plan)),
      entry_plan_(*plan_, extract_bounds(),
                  allows_slicing && (plan_->source.is_aggregation || !has_value_list(*plan_))),
      key_(entry_plan_.encode_key(TableId{})) {
  ByteWriter writer(key_);
  writer.write_varint(bounds_.size());
  for (const MovingBound& bound : bounds_) {
    writer.write_varint(bound.column->column.value);
    writer.write_fixed<uint8_t>(bound.is_lower);
  }
  if (get_scan_plan().is_aggregation) return;
  writer.write_varint(get_scan_plan().limit.value());
  for (const SortKey& key : get_scan_plan().sort_keys) {
    writer.write_varint(key.output_index << 2 | key.is_descending << 1 | key.has_nulls_first);
  }
}

ConjunctSet ViewPlan::extract_bounds() {
  ConjunctSet other_conjuncts = 0;
  for (size_t index = 0; index < plan_->conjuncts.size(); ++index) {
    const auto bound = parse_bound(*plan_->nodes[plan_->conjuncts[index]].expression);
    if (bound && bounds_.size() < kMaxBoundCount) {
      bounds_.push_back(*bound);
    } else {
      other_conjuncts |= ConjunctSet{1} << index;
    }
  }
  return other_conjuncts;
}

ScanPlan ViewPlan::make_state_plan() const {
  ScanPlan plan = entry_plan_.get_plan();
  plan.is_aggregation = get_scan_plan().is_aggregation;
  for (const MovingBound& bound : bounds_) plan.projections.push_back(*bound.column);
  return plan;
}

std::vector<Expression> ViewPlan::list_columns() const {
  std::vector<Expression> columns;
  for (const Node& node : plan_->nodes) {
    if (node.expression->kind == kColumn &&
        !std::ranges::contains(columns, node.expression->column, &Expression::column)) {
      columns.push_back(*node.expression);
    }
  }
  return columns;
}

// A constant must be within the range of its type.
void restrict_to_values(ScanPlan& plan, const Expression& column, Bounds values) {
  const IntegerRange range = get_integer_range(column.type);
  const auto add_comparison = [&](ExpressionKind kind, int64_t value) {
    const auto constant = static_cast<int64_t>(std::clamp<Int128>(value, range.min, range.max));
    prepend_conjunct(plan, make_comparison(kind, column, constant));
  };
  if (values.max != kMaxInt64) {
    add_comparison(values.max < range.min ? kLess : kLessOrEqual, values.max);
  }
  if (values.min != kMinInt64 || values.max == kMaxInt64) {
    add_comparison(values.min > range.max ? kGreater : kGreaterOrEqual, values.min);
  }
}

}  // namespace nyala::exec
