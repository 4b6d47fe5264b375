#include "exec/testing/reference_evaluator.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <ctime>
#include <map>
#include <set>

#include "common/data/type_categories.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;

constexpr int64_t kDay = 86'400'000'000;
constexpr int64_t kFirstDate = -2'440'588;
constexpr int64_t kLastDate = 2'145'042'905;

struct EvaluationError {};

void require_condition(bool condition) {
  if (!condition) throw EvaluationError();
}

Value make_boolean(bool value) { return int64_t{value}; }
bool is_true(const Value& value) { return value == make_boolean(true); }

Int128 get_exact(const Value& value) {
  const auto* wide = std::get_if<Int128>(&value);
  return wide != nullptr ? *wide : std::get<int64_t>(value);
}

Value make_exact(Int128 value, Type type) {
  IntegerRange range = get_integer_range(type);
  if (has_infinities(type)) range = {range.min + 1, range.max - 1};
  if (type.kind == TypeKind::kDate) range = {kFirstDate, kLastDate};
  if (is_timestamp(type)) range.min = Int128{kFirstDate} * kDay;
  require_condition(value >= range.min && value <= range.max);
  if (get_physical_type(type) == PhysicalType::kInt128) return value;
  return static_cast<int64_t>(value);
}

int get_infinity(const Value& value, Type type) {
  if (!has_infinities(type)) return 0;
  if (get_exact(value) == get_integer_range(type).min) return -1;
  return get_exact(value) == get_integer_range(type).max ? 1 : 0;
}

Value make_infinity(int sign, Type type) {
  require_condition(has_infinities(type));
  return static_cast<int64_t>(sign < 0 ? get_integer_range(type).min : get_integer_range(type).max);
}

Int128 floor_to_multiple(Int128 value, Int128 step) { return value - (value % step + step) % step; }

template <class Float>
Value compute_float(ExpressionKind kind, Float left, Float right) {
  if (kind == kDivide) require_condition(right != 0 || std::isnan(left));
  const Float result = kind == kAdd        ? left + right
                       : kind == kSubtract ? left - right
                       : kind == kMultiply ? left * right
                                           : left / right;
  require_condition(!std::isinf(result) || std::isinf(left) || std::isinf(right));
  if (kind == kMultiply) require_condition(result != 0 || left == 0 || right == 0);
  if (kind == kDivide) require_condition(result != 0 || left == 0 || std::isinf(right));
  return double{result};
}

Value compute_arithmetic(const Expression& expression, const Value& left, const Value& right) {
  const ExpressionKind kind = expression.kind;
  if (expression.type.kind == TypeKind::kFloat32) {
    return compute_float<float>(kind, std::get<double>(left), std::get<double>(right));
  }
  if (is_float(expression.type)) {
    return compute_float(kind, std::get<double>(left), std::get<double>(right));
  }
  const int left_infinity = get_infinity(left, expression.arguments[0].type);
  const int right_infinity =
      get_infinity(right, expression.arguments[1].type) * (kind == kAdd ? 1 : -1);
  require_condition(left_infinity * right_infinity >= 0);
  if (left_infinity + right_infinity != 0) {
    return make_infinity(left_infinity + right_infinity, expression.type);
  }
  const Int128 first = get_exact(left);
  const Int128 second = kind == kSubtract ? -get_exact(right) : get_exact(right);
  Int128 result = 0;
  if (kind == kAdd || kind == kSubtract) {
    require_condition(!__builtin_add_overflow(first, second, &result));
  } else if (kind == kMultiply) {
    require_condition(!__builtin_mul_overflow(first, second, &result));
  } else {
    require_condition(second != 0);
    result = kind == kDivide ? first / second : first % second;
  }
  return make_exact(result, expression.type);
}

/// Rounds a number in fixed notation, half away from zero.
Value parse_exact(std::string_view text, Type type) {
  const bool is_negative = text.starts_with('-');
  std::string digits(text.substr(is_negative ? 1 : 0));
  const size_t point = digits.find('.');
  digits.erase(point, 1);
  digits.resize(point + type.scale + 1, '0');
  Int128 magnitude = 0;
  for (const char digit : digits.substr(0, digits.size() - 1)) {
    require_condition(magnitude < get_power_of_ten(37));
    magnitude = magnitude * 10 + (digit - '0');
  }
  if (digits.back() >= '5') ++magnitude;
  return make_exact(is_negative ? -magnitude : magnitude, type);
}

/// Writes digits * 10^exponent in fixed notation.
std::string format_fixed(Int128 digits, int exponent) {
  std::string text = fmt::format("{:0400}", digits) + std::string(std::max(exponent, 0), '0');
  return text.insert(text.size() + std::min(exponent, 0), ".");
}

Value cast_float(double value, Type source, Type target) {
  if (target.kind == TypeKind::kFloat64) return value;
  if (target.kind == TypeKind::kFloat32) {
    const double rounded = static_cast<float>(value);
    require_condition(std::isinf(rounded) == std::isinf(value) && (rounded == 0) == (value == 0));
    return rounded;
  }
  require_condition(std::fabs(value) < 1e39);
  if (is_integer(target)) return parse_exact(fmt::format("{:#.0f}", value), target);
  const int precision = source.kind == TypeKind::kFloat32 ? FLT_DIG - 1 : DBL_DIG - 1;
  std::string text = fmt::format("{:.{}e}", value, precision);
  std::erase(text, '.');
  const int exponent = std::stoi(text.substr(text.find('e') + 1));
  return parse_exact(format_fixed(std::stoll(text), exponent - precision), target);
}

Value cast_value(const Value& value, Type source, Type target) {
  if (is_subtype(source, target)) return value;
  if (is_float(source)) return cast_float(std::get<double>(value), source, target);
  if (const int sign = get_infinity(value, source)) return make_infinity(sign, target);
  const Int128 exact = get_exact(value);
  if (target.kind == TypeKind::kBoolean) return make_boolean(exact != 0);
  if (source.kind == TypeKind::kDate) return make_exact(exact * kDay, target);
  if (target.kind == TypeKind::kDate) {
    return static_cast<int64_t>(floor_to_multiple(exact, kDay) / kDay);
  }
  const std::string text = format_fixed(exact, -source.scale);
  if (target.kind == TypeKind::kFloat32) return double{std::strtof(text.c_str(), nullptr)};
  return is_float(target) ? std::strtod(text.c_str(), nullptr) : parse_exact(text, target);
}

Value compute_time_bin(const Expression& expression, const Value& value) {
  if (const int sign = get_infinity(value, expression.arguments[0].type)) {
    return make_infinity(sign, expression.type);
  }
  if (expression.kind == kDateBin) {
    const Int128 origin = get_exact(expression.values[1]);
    return make_exact(
        origin + floor_to_multiple(get_exact(value) - origin, get_exact(expression.values[0])),
        expression.type);
  }
  const auto seconds = static_cast<time_t>(floor_to_multiple(get_exact(value), kDay) / 1'000'000);
  std::tm time{};
  gmtime_r(&seconds, &time);
  const int month_number = (time.tm_year + 1900) * 12 + time.tm_mon;
  if (expression.kind == kMonthNumber) return int64_t{month_number};
  const Int128 first_month = floor_to_multiple(month_number, get_exact(expression.values[0]));
  std::tm start{.tm_mday = 1, .tm_mon = static_cast<int>(first_month), .tm_year = -1900};
  return make_exact(Int128{timegm(&start)} * 1'000'000, expression.type);
}

bool is_like(std::string_view text, std::string_view pattern) {
  if (pattern.empty()) return text.empty();
  if (pattern[0] == '%' && is_like(text, pattern.substr(1))) return true;
  if (text.empty()) return false;
  if (pattern[0] == '%' || pattern[0] == '_') {
    const size_t size = std::max(1, std::countl_one(static_cast<uint8_t>(text[0])));
    return is_like(text.substr(size), pattern.substr(pattern[0] == '_' ? 1 : 0));
  }
  if (pattern[0] == '\\') pattern.remove_prefix(1);
  return text[0] == pattern[0] && is_like(text.substr(1), pattern.substr(1));
}

Value look_up_value(const Expression& expression, const Value& key) {
  const std::vector<Value>& values = expression.values;
  const size_t count = values.size() / 2;
  for (size_t index = 0; index < count; ++index) {
    const int order = compare_reference(key, values[index]);
    if (expression.kind == kLookup ? order == 0 : order < 0) return values[count + index];
  }
  if (expression.kind == kLookup) return {};
  require_condition(key == Value(INT64_MAX));
  return values.back();
}

std::vector<std::string> split_characters(const Value& text) {
  std::vector<std::string> characters;
  for (const char byte : std::get<std::string>(text)) {
    if (std::countl_one(static_cast<uint8_t>(byte)) != 1) characters.emplace_back();
    characters.back() += byte;
  }
  return characters;
}

Value transform_characters(const Expression& expression, const Value& text) {
  const std::vector<std::string> characters = split_characters(text);
  const std::vector<Value>& values = expression.values;
  std::string result;
  for (int64_t position = 0; position < std::ssize(characters); ++position) {
    if (expression.kind == kReplaceCharacters) {
      const std::vector<std::string> sources = split_characters(values[0]);
      const auto source = std::ranges::find(sources, characters[position]);
      result += source == sources.end() ? characters[position]
                                        : split_characters(values[1])[source - sources.begin()];
      continue;
    }
    const auto is_before = [&](const Value& bound) {
      return position - (get_exact(bound) < 0 ? std::ssize(characters) : 0) < get_exact(bound);
    };
    if (!is_before(values[0]) && is_before(values[1])) result += characters[position];
  }
  return result;
}

/// No argument is NULL.
Value compute_strict(const Expression& expression, const Value& left, const Value& right) {
  const Type type = expression.type;
  switch (expression.kind) {
    case kEqual:
    case kNotEqual:
      return make_boolean((compare_reference(left, right) == 0) == (expression.kind == kEqual));
    case kLess:
    case kGreaterOrEqual:
      return make_boolean((compare_reference(left, right) < 0) == (expression.kind == kLess));
    case kGreater:
    case kLessOrEqual:
      return make_boolean((compare_reference(left, right) > 0) == (expression.kind == kGreater));
    case kNot:
      return make_boolean(!is_true(left));
    case kIn:
      for (const Value& value : expression.values) {
        if (compare_reference(left, value) == 0) return make_boolean(true);
      }
      return std::ranges::contains(expression.values, Value()) ? Value() : make_boolean(false);
    case kLike:
      return make_boolean(
          is_like(std::get<std::string>(left), std::get<std::string>(expression.values[0])));
    case kNegate:
      if (is_float(type)) return -std::get<double>(left);
      if (const int sign = get_infinity(left, type)) return make_infinity(-sign, type);
      return make_exact(-get_exact(left), type);
    case kFloor:
      return std::floor(std::get<double>(left));
    case kCast:
      return cast_value(left, expression.arguments[0].type, type);
    case kDateBin:
    case kMonthBin:
    case kMonthNumber:
      return compute_time_bin(expression, left);
    case kLookup:
    case kRangeLookup:
      return look_up_value(expression, left);
    case kLength:
      return std::ssize(split_characters(left));
    case kSubstring:
    case kReplaceCharacters:
      return transform_characters(expression, left);
    case kConcatenate:
      return std::get<std::string>(left) + std::get<std::string>(right);
    case kFormatInteger:
      return std::to_string(std::get<int64_t>(left));
    default:
      return compute_arithmetic(expression, left, right);
  }
}

Value evaluate_or_throw(const Expression& expression, const Row& row) {
  const std::vector<Expression>& arguments = expression.arguments;
  const auto evaluate_argument = [&](size_t index) {
    return evaluate_or_throw(arguments[index], row);
  };
  switch (expression.kind) {
    case kColumn:
      return row[expression.column.value - 1];
    case kConstant:
      return expression.values[0];
    case kIsNull:
      return make_boolean(is_null(evaluate_argument(0)));
    case kAnd:
    case kOr: {
      Value result = make_boolean(expression.kind == kAnd);
      for (size_t index = 0; index < arguments.size(); ++index) {
        Value value = evaluate_argument(index);
        if (value == make_boolean(expression.kind == kOr)) return value;
        if (is_null(value)) result = {};
      }
      return result;
    }
    case kCase:
      for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
        if (is_true(evaluate_argument(index))) return evaluate_argument(index + 1);
      }
      return evaluate_argument(arguments.size() - 1);
    case kCoalesce:
      for (size_t index = 0; index < arguments.size(); ++index) {
        if (Value value = evaluate_argument(index); !is_null(value)) return value;
      }
      return {};
    default:
      const Value left = evaluate_argument(0);
      const Value right = arguments.size() == 2 ? evaluate_argument(1) : left;
      return is_null(left) || is_null(right) ? Value() : compute_strict(expression, left, right);
  }
}

bool is_match(const Expression& filter, const Row& row) {
  if (filter.kind != kAnd) return is_true(evaluate_or_throw(filter, row));
  return std::ranges::all_of(filter.arguments,
                             [&](const Expression& conjunct) { return is_match(conjunct, row); });
}

struct IsLess {
  bool operator()(const Value& left, const Value& right) const {
    return compare_reference(left, right) < 0;
  }
  bool operator()(const Row& left, const Row& right) const {
    return std::ranges::lexicographical_compare(left, right, *this);
  }
};

Value sum_exact(const Row& values) {
  // Two digits in base 10^19 cannot overflow.
  const Int128 base = get_power_of_ten(19);
  Int128 high = 0;
  Int128 low = 0;
  for (const Value& value : values) {
    high += get_exact(value) / base;
    low += get_exact(value) % base;
  }
  high += low / base;
  require_condition(high >= -base && high <= base);
  return make_exact(high * base + low % base, {TypeKind::kDecimal, kMaxDecimalPrecision});
}

Value compute_aggregate(const Aggregate& aggregate, const Row& values, Row& tolerances,
                        ReferenceResult& result) {
  if (aggregate.kind == AggregateKind::kCount) return std::ssize(values);
  if (aggregate.kind == AggregateKind::kCountDistinct) {
    return std::ssize(std::set<Value, IsLess>(values.begin(), values.end()));
  }
  if (aggregate.kind == AggregateKind::kSum && is_float(aggregate.argument->type)) {
    double sum = 0;
    double magnitude = 0;
    for (const Value& value : values) {
      sum += std::get<double>(value);
      if (std::isfinite(std::get<double>(value))) magnitude += std::fabs(std::get<double>(value));
    }
    result.is_order_dependent |= std::isinf(magnitude);
    tolerances.emplace_back(magnitude * 1e-11);
    return values.empty() ? Value() : sum;
  }
  if (values.empty()) return {};
  if (aggregate.kind == AggregateKind::kSum) return sum_exact(values);
  return aggregate.kind == AggregateKind::kMin ? std::ranges::min(values, IsLess())
                                               : std::ranges::max(values, IsLess());
}

void compute_outputs(const ScanPlan& plan, const std::vector<const Row*>& rows,
                     ReferenceResult& result) {
  std::map<Row, std::vector<Row>, IsLess> groups;
  if (plan.is_aggregation && plan.projections.empty()) groups[{}].resize(plan.aggregates.size());
  for (const Row* row : rows) {
    Row outputs;
    for (const Expression& output : plan.projections)
      outputs.push_back(evaluate_or_throw(output, *row));
    if (!plan.is_aggregation) {
      result.rows.push_back(std::move(outputs));
      continue;
    }
    std::vector<Row>& inputs = groups.try_emplace(outputs, plan.aggregates.size()).first->second;
    for (size_t index = 0; index < inputs.size(); ++index) {
      const Aggregate& aggregate = plan.aggregates[index];
      if (aggregate.filter && !is_true(evaluate_or_throw(*aggregate.filter, *row))) continue;
      Value value = aggregate.argument ? evaluate_or_throw(*aggregate.argument, *row) : int64_t{1};
      if (!is_null(value)) inputs[index].push_back(std::move(value));
    }
  }
  for (const auto& [keys, inputs] : groups) {
    Row outputs = keys;
    Row tolerances;
    for (size_t index = 0; index < inputs.size(); ++index) {
      outputs.push_back(
          compute_aggregate(plan.aggregates[index], inputs[index], tolerances, result));
    }
    if (plan.group_filter && !is_true(evaluate_or_throw(*plan.group_filter, outputs))) continue;
    outputs.append_range(tolerances);
    result.rows.push_back(std::move(outputs));
  }
}

}  // namespace

int compare_reference(const Value& left, const Value& right) {
  const auto rank_special = [](const Value& value) {
    const auto* number = std::get_if<double>(&value);
    return is_null(value) ? 2 : number != nullptr && std::isnan(*number) ? 1 : 0;
  };
  if (rank_special(left) + rank_special(right) > 0) {
    return std::clamp(rank_special(left) - rank_special(right), -1, 1);
  }
  return left < right ? -1 : left == right ? 0 : 1;
}

std::optional<Value> evaluate_reference(const Expression& expression, const Row& row) {
  try {
    return evaluate_or_throw(expression, row);
  } catch (const EvaluationError&) {
    return std::nullopt;
  }
}

ReferenceResult execute_reference(const ScanPlan& plan, const std::vector<Row>& rows) {
  ReferenceResult result;
  std::vector<const Row*> matching_rows;
  bool is_filtering = true;
  try {
    for (const Row& row : rows) {
      if (!plan.filter || is_match(*plan.filter, row)) matching_rows.push_back(&row);
    }
    is_filtering = false;
    compute_outputs(plan, matching_rows, result);
  } catch (const EvaluationError&) {
    (is_filtering ? result.has_filter_error : result.has_output_error) = true;
  }
  std::ranges::stable_sort(result.rows, [&](const Row& left, const Row& right) {
    for (const SortKey& key : plan.sort_keys) {
      const Value& first = left[key.output_index];
      const Value& second = right[key.output_index];
      const bool is_reversed =
          is_null(first) || is_null(second) ? key.has_nulls_first : key.is_descending;
      if (const int order = compare_reference(first, second)) return (order < 0) != is_reversed;
    }
    return false;
  });
  return result;
}

}  // namespace nyala::testing
