#include "gateway/read/translation/comparisons.h"

#include <algorithm>
#include <limits>

#include "exec/expression/comparison_kinds.h"

namespace nyala {
namespace {

/// A constant in the units of another type, rounded down. It may be outside that type's range.
struct RoundedValue {
  Int128 value = 0;
  bool has_remainder = false;
};

RoundedValue divide_rounding_down(Int128 value, Int128 divisor) {
  const Int128 remainder = value % divisor;
  return {.value = value / divisor - (remainder < 0 ? 1 : 0), .has_remainder = remainder != 0};
}

bool needs_rounding(Type type, Type constant_type) {
  return (is_exact(type) && is_exact(constant_type)) ||
         (type.kind == TypeKind::kDate && is_timestamp(constant_type));
}

RoundedValue round_constant(Type type, const Expression& constant) {
  const Int128 value = get_integer_value(constant);
  if (type.kind == TypeKind::kDate) {
    if (value == std::numeric_limits<int64_t>::max()) return {std::numeric_limits<int32_t>::max()};
    if (value == std::numeric_limits<int64_t>::min()) return {std::numeric_limits<int32_t>::min()};
    return divide_rounding_down(value, kMicrosecondsPerDay);
  }
  const int scale_difference = type.scale - constant.type.scale;
  if (scale_difference == 0) return {value};
  if (scale_difference < 0) return divide_rounding_down(value, get_power_of_ten(-scale_difference));
  Int128 scaled = 0;
  if (__builtin_mul_overflow(value, get_power_of_ten(scale_difference), &scaled)) {
    const Int128 out_of_range = get_power_of_ten(kMaxDecimalPrecision);
    return {value < 0 ? -out_of_range : out_of_range};
  }
  return {scaled};
}

ExpressionKind commute_comparison(ExpressionKind kind) {
  using enum ExpressionKind;
  switch (kind) {
    case kLess:
      return kGreater;
    case kLessOrEqual:
      return kGreaterOrEqual;
    case kGreater:
      return kLess;
    case kGreaterOrEqual:
      return kLessOrEqual;
    default:
      return kind;
  }
}

Expression compare_with_rounded_value(ExpressionKind kind, Expression operand,
                                      RoundedValue rounded) {
  using enum ExpressionKind;
  const auto [accepts_less, accepts_equal, accepts_greater] =
      exec::Comparison::make_from_kind(kind);
  const IntegerRange range = get_integer_range(operand.type);
  if (rounded.value > range.max) return make_uniform_predicate(std::move(operand), accepts_less);
  if (rounded.value < range.min) return make_uniform_predicate(std::move(operand), accepts_greater);
  if (rounded.has_remainder) {
    if (accepts_less == accepts_greater) {
      return make_uniform_predicate(std::move(operand), accepts_less);
    }
    kind = accepts_less ? kLessOrEqual : kGreater;
  }
  Expression constant =
      make_constant(operand.type, make_integer_value(operand.type, rounded.value));
  return make_node(kind, kBooleanType, std::move(operand), std::move(constant));
}

Type get_comparison_type(Type left, Type right) {
  if (is_exact(left) && is_exact(right)) {
    return is_integer(left) && is_integer(right) ? kBigintType
                                                 : get_common_decimal_type(left, right);
  }
  if (is_float(left) && is_float(right)) return kDoubleType;
  if (is_datetime(left) && is_datetime(right)) return is_timestamp(left) ? left : right;
  require_support(left.kind == right.kind || (is_text(left) && is_text(right)));
  return left;
}

/// Casts `operand` only if its representation differs from that of `type`.
Expression convert_representation(Expression operand, Type type) {
  if (is_compatible(operand.type, type)) return operand;
  return cast_expression(std::move(operand), type);
}

}  // namespace

Expression remove_lossless_casts(Expression operand) {
  if (operand.kind != ExpressionKind::kCast) return operand;
  const Type source = operand.arguments[0].type;
  // PostgreSQL's comparison of a date with a timestamp treats every date as convertible.
  const bool is_date_cast = source.kind == TypeKind::kDate && is_timestamp(operand.type);
  if (!is_date_cast && !is_lossless_cast(source, operand.type)) return operand;
  return remove_lossless_casts(std::move(operand.arguments[0]));
}

Expression compare_expressions(ExpressionKind kind, Expression left, Expression right) {
  if (is_constant(left) && !is_constant(right)) {
    return compare_expressions(commute_comparison(kind), std::move(right), std::move(left));
  }
  left = remove_lossless_casts(std::move(left));
  right = remove_lossless_casts(std::move(right));
  const Type type = get_comparison_type(left.type, right.type);
  if (is_null_constant(right)) {
    return preserve_errors(std::move(left), make_constant(kBooleanType, {}));
  }
  if (is_constant(right) && needs_rounding(left.type, right.type)) {
    const RoundedValue rounded = round_constant(left.type, right);
    return compare_with_rounded_value(kind, std::move(left), rounded);
  }
  return make_node(kind, kBooleanType, convert_representation(std::move(left), type),
                   convert_representation(std::move(right), type));
}

std::optional<Value> find_equal_value(Type type, const Expression& constant) {
  if (!needs_rounding(type, constant.type)) {
    return convert_representation(constant, get_comparison_type(type, constant.type)).values[0];
  }
  const RoundedValue rounded = round_constant(type, constant);
  const IntegerRange range = get_integer_range(type);
  if (rounded.has_remainder || rounded.value < range.min || rounded.value > range.max) return {};
  return make_integer_value(type, rounded.value);
}

std::optional<Value> find_equal_value(Type type, const TypedDatum& constant) {
  if (constant.datum.isnull) return std::nullopt;
  const Datum datum = constant.datum.value;
  if (type.kind == TypeKind::kInt64 && constant.type == INT8OID) return DatumGetInt64(datum);
  if (type.kind == TypeKind::kInt32 && constant.type == INT4OID) {
    return int64_t{DatumGetInt32(datum)};
  }
  return find_equal_value(type, translate_constant(constant));
}

Expression make_key_filter(Expression key, std::vector<Value> values) {
  using enum ExpressionKind;
  constexpr size_t kMinRangeKeyCount = 200;
  // A seek costs about as much as filtering this many rows.
  constexpr Int128 kMaxMeanKeyDistance = 500;
  if (values.empty()) return make_boolean(false);
  if (values.size() < kMinRangeKeyCount || !std::holds_alternative<int64_t>(values[0])) {
    return make_predicate(kIn, make_arguments(std::move(key)), std::move(values));
  }
  std::vector<int64_t> integers;
  integers.reserve(values.size());
  for (const Value& value : values) integers.push_back(std::get<int64_t>(value));
  std::ranges::sort(integers);
  integers.erase(std::ranges::unique(integers).begin(), integers.end());
  const Int128 span = Int128{integers.back()} - integers.front() + 1;
  const auto make_list_test = [&] {
    values.assign(integers.begin(), integers.end());
    return make_predicate(kIn, make_arguments(key), std::move(values));
  };
  if (span > kMaxMeanKeyDistance * std::ssize(integers) || key.kind != kColumn) {
    return make_list_test();
  }
  std::vector<Expression> tests = make_arguments(
      make_node(kGreaterOrEqual, kBooleanType, key, make_constant(key.type, integers.front())),
      make_node(kLessOrEqual, kBooleanType, key, make_constant(key.type, integers.back())));
  // The COALESCE keeps the list from becoming one key range per value.
  if (span > std::ssize(integers)) tests.push_back(replace_null_predicate(make_list_test(), false));
  return combine_predicates(kAnd, std::move(tests));
}

Expression make_membership_test(Expression operand, std::span<const Expression> constants) {
  operand = remove_lossless_casts(std::move(operand));
  std::vector<Value> values;
  values.reserve(constants.size());
  for (const Expression& constant : constants) {
    if (is_null_constant(constant)) {
      values.emplace_back();
    } else if (std::optional<Value> value = find_equal_value(operand.type, constant)) {
      values.push_back(*std::move(value));
    }
  }
  if (values.empty()) return make_uniform_predicate(std::move(operand), false);
  return make_predicate(ExpressionKind::kIn, make_arguments(std::move(operand)), std::move(values));
}

}  // namespace nyala
