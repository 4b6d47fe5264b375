#include "exec/plan/block_pruning.h"

#include "exec/expression/scalar_operations.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// True if both bounds are known and left is below right, or equal if `accepts_equal`.
[[gnu::always_inline]] inline bool is_below(const ValueView& left, const ValueView& right,
                                            bool accepts_equal) {
  const auto* left_integer = std::get_if<int64_t>(&left);
  if (const auto* right_integer = std::get_if<int64_t>(&right);
      left_integer != nullptr && right_integer != nullptr) {
    return accepts_equal ? *left_integer <= *right_integer : *left_integer < *right_integer;
  }
  if (is_null(left) || is_null(right)) return false;
  return Comparison{true, accepts_equal, false}.is_satisfied(compare_values(left, right));
}

/// True if the result never decreases as arguments[0] increases, and is NULL only with it.
bool is_monotonic(const Expression& expression) {
  if (get_physical_type(expression.type) != PhysicalType::kInt64) return false;
  switch (expression.kind) {
    case kCast:
      return expression.type.kind != TypeKind::kBoolean;
    case kAdd:
    case kSubtract:
      return expression.arguments[1].kind == kConstant &&
             std::holds_alternative<int64_t>(expression.arguments[1].values[0]);
    default:
      return expression.kind == kDateBin || expression.kind == kMonthBin;
  }
}

ValueView map_bound(const Expression& expression, const ValueView& bound) {
  const auto* integer = std::get_if<int64_t>(&bound);
  if (integer == nullptr) return {};
  const int64_t constant =
      expression.arguments.size() == 2 ? std::get<int64_t>(expression.arguments[1].values[0]) : 0;
  const Result<Int128> mapped = compute_exact(expression, *integer, constant);
  return mapped ? ValueView(static_cast<int64_t>(*mapped)) : ValueView();
}

Outcomes negate_outcomes(Outcomes outcomes) {
  return {outcomes.can_be_false, outcomes.can_be_true, outcomes.can_be_null};
}

Outcomes derive_membership(const LookupTable& table, const BlockStatistics& operand) {
  const bool has_bounds = !is_null(operand.min) && !is_null(operand.max);
  const bool can_match = !has_bounds || table.has_key_between(operand.min, operand.max);
  const bool can_differ = !can_match || !is_below(operand.max, operand.min, true);
  return {operand.may_have_values && can_match, operand.may_have_values && can_differ,
          operand.may_have_nulls || (can_differ && table.has_null_key())};
}

Outcomes derive_pattern_match(const LikePattern& pattern, const BlockStatistics& operand) {
  const std::string_view prefix = pattern.get_literal_prefix();
  const auto* min = std::get_if<std::string_view>(&operand.min);
  const bool is_disjoint = is_below(operand.max, prefix, false) ||
                           (min != nullptr && min->substr(0, prefix.size()) > prefix);
  return {operand.may_have_values && !is_disjoint, operand.may_have_values, operand.may_have_nulls};
}

}  // namespace

BlockStatistics get_constant_statistics(const ValueView& value) {
  return {value, value, is_null(value), !is_null(value)};
}

BlockStatistics derive_statistics(const CompiledPlan& plan, NodeIndex node,
                                  StatisticsReader read_statistics) {
  const Expression& expression = *plan.nodes[node].expression;
  if (expression.kind == kColumn) return read_statistics(expression.column);
  if (expression.kind == kConstant)
    return get_constant_statistics(view_value(expression.values[0]));
  if (!is_monotonic(expression)) return {};
  BlockStatistics statistics =
      derive_statistics(plan, plan.nodes[node].arguments[0], read_statistics);
  statistics.min = map_bound(expression, statistics.min);
  statistics.max = map_bound(expression, statistics.max);
  // An end that raises an error must not be pruned away.
  if (is_null(statistics.min) || is_null(statistics.max)) return {};
  return statistics;
}

Outcomes compare_statistics(Comparison comparison, const BlockStatistics& left,
                            const BlockStatistics& right) {
  const bool can_be_less = !is_below(right.max, left.min, true);
  const bool can_be_greater = !is_below(left.max, right.min, true);
  const bool can_be_equal =
      !is_below(left.max, right.min, false) && !is_below(right.max, left.min, false);
  const auto can_satisfy = [&](Comparison accepted) {
    return left.may_have_values && right.may_have_values &&
           ((accepted.accepts_less && can_be_less) || (accepted.accepts_equal && can_be_equal) ||
            (accepted.accepts_greater && can_be_greater));
  };
  return {can_satisfy(comparison), can_satisfy(comparison.negate_result()),
          left.may_have_nulls || right.may_have_nulls};
}

Outcomes derive_outcomes(const CompiledPlan& plan, NodeIndex predicate,
                         StatisticsReader read_statistics) {
  const Node& node = plan.nodes[predicate];
  const ExpressionKind kind = node.expression->kind;
  const auto derive_argument = [&](size_t index) {
    return derive_statistics(plan, node.arguments[index], read_statistics);
  };
  if (is_comparison(kind)) {
    return compare_statistics(Comparison::make_from_kind(kind), derive_argument(0),
                              derive_argument(1));
  }
  switch (kind) {
    case kAnd:
    case kOr: {
      // kOr is the negation of the kAnd of the negated arguments.
      Outcomes conjunction{true, false, false};
      for (const NodeIndex argument : node.arguments) {
        Outcomes next = derive_outcomes(plan, argument, read_statistics);
        if (kind == kOr) next = negate_outcomes(next);
        if (!next.can_be_true && !next.can_be_null) {
          conjunction = next;
          break;
        }
        conjunction.can_be_true &= next.can_be_true;
        conjunction.can_be_false |= next.can_be_false;
        conjunction.can_be_null |= next.can_be_null;
      }
      return kind == kOr ? negate_outcomes(conjunction) : conjunction;
    }
    case kNot:
      return negate_outcomes(derive_outcomes(plan, node.arguments[0], read_statistics));
    case kIsNull: {
      const BlockStatistics operand = derive_argument(0);
      return {operand.may_have_nulls, operand.may_have_values, false};
    }
    case kIn:
      return derive_membership(*node.lookup_table, derive_argument(0));
    case kLike:
      return derive_pattern_match(*node.like_pattern, derive_argument(0));
    default:
      return compare_statistics(Comparison::make_from_kind(kEqual),
                                derive_statistics(plan, predicate, read_statistics),
                                get_constant_statistics(int64_t{1}));
  }
}

}  // namespace nyala::exec
