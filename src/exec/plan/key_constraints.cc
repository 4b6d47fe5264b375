#include "exec/plan/key_constraints.h"

#include <algorithm>

#include "common/data/type_categories.h"
#include "exec/expression/comparison_kinds.h"
#include "exec/expression/like_pattern.h"

namespace nyala::exec {
namespace {

using Disjunction = std::vector<KeyConjunction>;

/// All intersections of a filter together visit at most kBaseIntersectionCost intervals, and
/// kCostPerInterval more for each interval of its comparisons, so time and memory are linear in the
/// filter's size. Beyond that, an operand of kAnd is ignored, which only selects more keys.
constexpr size_t kBaseIntersectionCost = 1 << 17;
constexpr size_t kCostPerInterval = 4;

ColumnInterval make_point(const Value& value) {
  ColumnInterval point{.is_point = true};
  append_key_column(point.range.lower, view_value(value));
  point.range.upper = get_prefix_successor(point.range.lower);
  return point;
}

IntervalList make_comparison_intervals(Comparison comparison, const Value& value) {
  if (is_null(value)) return {};
  ColumnInterval point = make_point(value);
  KeyRange& range = point.range;
  if (comparison.accepts_less)
    return {{{"", comparison.accepts_equal ? range.upper : range.lower}}};
  if (!comparison.accepts_greater) return {std::move(point)};
  if (comparison.accepts_equal) return {{{range.lower, ""}}};
  if (range.upper.empty()) return {};
  return {{{range.upper, ""}}};
}

IntervalList make_points(const std::vector<Value>& values) {
  IntervalList points;
  for (const Value& value : values) {
    if (!is_null(value)) points.push_back(make_point(value));
  }
  const auto get_lower = [](const ColumnInterval& point) -> const std::string& {
    return point.range.lower;
  };
  std::ranges::sort(points, {}, get_lower);
  points.erase(std::ranges::unique(points, {}, get_lower).begin(), points.end());
  return points;
}

IntervalList make_prefix_interval(const std::string& pattern) {
  constexpr size_t kTerminatorBytes = 2;
  std::string lower;
  append_key_column(lower, LikePattern(pattern).get_literal_prefix());
  lower.resize(lower.size() - kTerminatorBytes);
  return {{{lower, get_prefix_successor(lower)}}};
}

/// The result may be empty.
IntervalList intersect_lists(const IntervalList& left, const IntervalList& right) {
  IntervalList result;
  for (auto first = left.begin(), second = right.begin();
       first != left.end() && second != right.end();) {
    // Encodings are prefix-free, so no bound lies strictly inside a point.
    if (auto range = intersect_ranges(first->range, second->range)) {
      result.push_back({*std::move(range), first->is_point || second->is_point});
    }
    const bool is_first_lower =
        second->range.upper.empty() ||
        (!first->range.upper.empty() && first->range.upper < second->range.upper);
    ++(is_first_lower ? first : second);
  }
  return result;
}

size_t count_intervals(const Disjunction& disjunction) {
  size_t count = 0;
  for (const KeyConjunction& conjunction : disjunction) {
    for (const IntervalList& list : conjunction) count += list.size();
  }
  return count;
}

Disjunction intersect_disjunctions(Disjunction left, Disjunction right, size_t& remaining_cost) {
  const size_t left_count = count_intervals(left);
  const size_t right_count = count_intervals(right);
  // The intersection of two conjunctions is no larger than they are together.
  if (left.size() > 1 || right.size() > 1) {
    const size_t cost = left_count * right.size() + right_count * left.size();
    if (cost > remaining_cost) return std::move(left_count > right_count ? left : right);
    remaining_cost -= cost;
  }
  Disjunction result;
  for (const KeyConjunction& first : left) {
    for (const KeyConjunction& second : right) {
      KeyConjunction common;
      for (size_t index = 0; index < first.size(); ++index) {
        IntervalList list = intersect_lists(first[index], second[index]);
        if (list.empty()) break;
        common.push_back(std::move(list));
      }
      if (common.size() == first.size()) result.push_back(std::move(common));
    }
  }
  return result;
}

/// Each function returns nothing for an expression that does not constrain the key.
class ConstraintFinder {
 public:
  explicit ConstraintFinder(const Schema& schema) : key_columns_(schema.key_columns) {}

  std::optional<Disjunction> find_constraints(const Expression& filter) {
    const std::vector<Expression>& arguments = filter.arguments;
    switch (filter.kind) {
      case ExpressionKind::kAnd:
        return intersect_arguments(arguments);
      case ExpressionKind::kOr:
        return unite_arguments(arguments);
      case ExpressionKind::kIn:
        return constrain_column(arguments[0], [&] { return make_points(filter.values); });
      case ExpressionKind::kLike:
        if (filter.values.size() != 1) return std::nullopt;
        return constrain_column(arguments[0], [&] {
          return make_prefix_interval(std::get<std::string>(filter.values[0]));
        });
      default:
        if (!is_comparison(filter.kind)) return std::nullopt;
    }
    const Comparison comparison = Comparison::make_from_kind(filter.kind);
    if (comparison.accepts_less && comparison.accepts_greater) return std::nullopt;
    const size_t constant_index = arguments[0].kind == ExpressionKind::kConstant ? 0 : 1;
    if (arguments[constant_index].kind != ExpressionKind::kConstant) return std::nullopt;
    return constrain_column(arguments[1 - constant_index], [&] {
      return make_comparison_intervals(
          constant_index == 0 ? comparison.swap_operands() : comparison,
          arguments[constant_index].values[0]);
    });
  }

 private:
  template <class MakeIntervals>
  std::optional<Disjunction> constrain_column(const Expression& operand,
                                              MakeIntervals make_intervals) {
    if (operand.kind == ExpressionKind::kCast &&
        is_subtype(operand.arguments[0].type, operand.type)) {
      return constrain_column(operand.arguments[0], make_intervals);
    }
    const auto column = std::ranges::find(key_columns_, operand.column);
    if (operand.kind != ExpressionKind::kColumn || column == key_columns_.end())
      return std::nullopt;
    Disjunction result;
    if (IntervalList intervals = make_intervals(); !intervals.empty()) {
      result.emplace_back(key_columns_.size(), IntervalList(1))[column - key_columns_.begin()] =
          std::move(intervals);
    }
    remaining_cost_ += kCostPerInterval * count_intervals(result);
    return result;
  }

  std::optional<Disjunction> intersect_arguments(const std::vector<Expression>& arguments) {
    std::optional<Disjunction> result;
    for (const Expression& argument : arguments) {
      std::optional<Disjunction> next = find_constraints(argument);
      if (!next) continue;
      result = result
                   ? intersect_disjunctions(*std::move(result), *std::move(next), remaining_cost_)
                   : *std::move(next);
    }
    return result;
  }

  std::optional<Disjunction> unite_arguments(const std::vector<Expression>& arguments) {
    Disjunction result;
    for (const Expression& argument : arguments) {
      std::optional<Disjunction> next = find_constraints(argument);
      if (!next) return std::nullopt;
      std::ranges::move(*next, std::back_inserter(result));
    }
    return result;
  }

  const std::vector<ColumnId>& key_columns_;
  size_t remaining_cost_ = kBaseIntersectionCost;
};

}  // namespace

std::vector<KeyConjunction> derive_key_conjunctions(const std::optional<Expression>& filter,
                                                    const Schema& schema) {
  if (filter) {
    if (auto result = ConstraintFinder(schema).find_constraints(*filter)) return *std::move(result);
  }
  return {KeyConjunction(schema.key_columns.size(), IntervalList(1))};
}

std::optional<KeyRange> intersect_ranges(const KeyRange& left, const KeyRange& right) {
  const std::string& lower = std::max(left.lower, right.lower);
  if (!left.contains_key(lower) || !right.contains_key(lower)) return std::nullopt;
  // Of two bounds of which one is empty, and so unbounded, the other is greater as a string.
  const bool is_unbounded = left.upper.empty() || right.upper.empty();
  return KeyRange{
      lower, is_unbounded ? std::max(left.upper, right.upper) : std::min(left.upper, right.upper)};
}

}  // namespace nyala::exec
