// The arithmetic operators, casts and functions of ExpressionTranslator.
#include <algorithm>
#include <array>

#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/datetime_functions.h"
#include "gateway/read/translation/expression_translator.h"
#include "gateway/read/translation/numeric_functions.h"

extern "C" {
#include <utils/fmgroids.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr std::array<std::string_view, 10> kCastNames = {
    "bool",   "int2",    "int4", "int8",      "float4",
    "float8", "numeric", "date", "timestamp", "timestamptz"};

std::optional<Rounding> find_rounding(std::string_view name) {
  if (name == "floor") return Rounding::kDown;
  if (name == "ceil" || name == "ceiling") return Rounding::kUp;
  return name == "trunc" ? std::optional(Rounding::kTowardZero) : std::nullopt;
}

std::optional<MathFunction> find_math_function(Oid function) {
  switch (function) {
    case F_ROUND_FLOAT8:
      return MathFunction::kRound;
    case F_SQRT_FLOAT8:
      return MathFunction::kSquareRoot;
    case F_LN_FLOAT8:
      return MathFunction::kNaturalLogarithm;
    case F_LOG_FLOAT8:
    case F_LOG10_FLOAT8:
      return MathFunction::kDecimalLogarithm;
    case F_EXP_FLOAT8:
      return MathFunction::kExponential;
    case F_DPOW:
    case F_POW_FLOAT8_FLOAT8:
    case F_POWER_FLOAT8_FLOAT8:
      return MathFunction::kPower;
    default:
      return std::nullopt;
  }
}

Operand make_math_function(MathFunction function, std::vector<Operand> operands) {
  Expression call =
      make_operation(kMathFunction, kDoubleType, {}, {int64_t{std::to_underlying(function)}});
  for (Operand& operand : operands) call.arguments.push_back(std::move(operand.value));
  return {std::move(call)};
}

Operand make_arithmetic(ExpressionKind kind, Type type, Operand left, Operand right) {
  if (is_decimal(type)) return make_decimal_arithmetic(kind, std::move(left), std::move(right));
  return {make_node(kind, type, std::move(left.value), std::move(right.value))};
}

Interval get_interval(const TypedDatum& constant) {
  require_support(constant.type == INTERVALOID);
  return *DatumGetIntervalP(constant.datum.value);
}

}  // namespace

ExpressionKind get_arithmetic_kind(std::string_view name) {
  if (name == "+") return kAdd;
  if (name == "-") return kSubtract;
  if (name == "*") return kMultiply;
  if (name == "/") return kDivide;
  require_support(name == "%");
  return kModulo;
}

Operand ExpressionTranslator::translate_operator(const OpExpr& operation) {
  if (std::optional<Expression> value = translate_json_operator(operation)) {
    return {*std::move(value)};
  }
  if (std::optional<Expression> value = translate_array_operator(operation))
    return {*std::move(value)};
  if (const std::optional<MathFunction> function = find_math_function(operation.opfuncid)) {
    return make_math_function(*function, translate_operands(operation.args));
  }
  const std::string_view name = get_builtin_operator_name(operation.opno);
  const Type type = get_pushed_type(operation.opresulttype);
  if (list_length(operation.args) == 1) {
    Operand operand = translate_operand(linitial(operation.args));
    if (name == "-") return negate_number(std::move(operand));
    if (name == "@") return make_absolute_value(std::move(operand));
    require_support(name == "+");
    return operand;
  }
  const void* left = linitial(operation.args);
  const void* right = lsecond(operation.args);
  if (type == kBooleanType) return {translate_predicate(name, operation.inputcollid, left, right)};
  if (name == "||" && is_text(type)) {
    return {translate_concatenation(operation.args, /*skips_nulls=*/false)};
  }
  const ExpressionKind kind = get_arithmetic_kind(name);
  if (is_timestamp(type) || type == kIntervalType) {
    return {translate_datetime_arithmetic(kind, operation)};
  }
  return make_arithmetic(kind, type, translate_operand(left), translate_operand(right));
}

Expression ExpressionTranslator::translate_datetime_arithmetic(ExpressionKind kind,
                                                               const OpExpr& operation) {
  const Type type = get_pushed_type(operation.opresulttype);
  Expression left = translate_value(linitial(operation.args));
  require_support(is_datetime(left.type));
  if (type == kIntervalType) {
    return make_node(kind, type, std::move(left), translate_value(lsecond(operation.args)));
  }
  const Interval interval = get_interval(require_constant(lsecond(operation.args)));
  require_support(!INTERVAL_NOT_FINITE(&interval) && interval.time != PG_INT64_MIN &&
                  interval.month != PG_INT32_MIN);
  const int64_t sign = kind == kAdd ? 1 : -1;
  const bool needs_zone = interval.month != 0 || interval.day != 0;
  const TimeZoneRules& zone = needs_zone ? get_zone_for_types(type) : get_utc_rules();
  return add_interval(
      add_months(cast_expression(std::move(left), type), sign * interval.month, zone),
      sign * interval.day, sign * interval.time, zone);
}

Operand ExpressionTranslator::translate_function(const FuncExpr& call) {
  const std::string_view name = get_builtin_function_name(call.funcid);
  require_support(call.args != NIL);
  if (std::optional<Expression> value = translate_text_function(call)) return {*std::move(value)};
  if (const std::optional<MathFunction> function = find_math_function(call.funcid)) {
    return make_math_function(*function, translate_operands(call.args));
  }
  if (std::ranges::contains(kCastNames, name)) return translate_cast(call);
  if (name == "abs") return make_absolute_value(translate_operand(linitial(call.args)));
  if (name == "mod") {
    return make_arithmetic(kModulo, get_pushed_type(call.funcresulttype),
                           translate_operand(linitial(call.args)),
                           translate_operand(lsecond(call.args)));
  }
  if (name == "starts_with") {
    return {translate_predicate("^@", call.inputcollid, linitial(call.args), lsecond(call.args))};
  }
  if (name == "round" || find_rounding(name)) return {translate_rounding(name, call)};
  return {translate_datetime_function(name, call)};
}

Operand ExpressionTranslator::translate_cast(const FuncExpr& call) {
  if (call.funcid == F_NUMERIC_NUMERIC_INT4) {
    const int32 modifier = DatumGetInt32(require_constant(lsecond(call.args)).datum.value);
    const std::optional<Type> decimal_type = find_type(NUMERICOID, modifier);
    require_support(decimal_type.has_value());
    return {cast_expression(translate_number(linitial(call.args), *decimal_type), *decimal_type)};
  }
  Type type = get_pushed_type(call.funcresulttype);
  Expression operand = translate_number(
      linitial(call.args), is_integer(type) ? make_decimal_type(kMaxDecimalPrecision, 0) : type);
  const Type source = operand.type;
  require_support(list_length(call.args) == 1);
  if (is_datetime(type)) {
    return {cast_datetime(std::move(operand), type.kind, get_zone_for_types(source, type))};
  }
  if (is_decimal(type)) {
    // The scale of a numeric that was converted from floating point depends on the value.
    require_support(is_integer(source));
    type = make_decimal_type(get_integer_digit_count(source), 0);
  }
  return {cast_expression(std::move(operand), type)};
}

Expression ExpressionTranslator::translate_rounding(std::string_view name, const FuncExpr& call) {
  const auto* argument = static_cast<const Node*>(linitial(call.args));
  const bool has_scale = list_length(call.args) == 2;
  const int scale = has_scale ? DatumGetInt32(require_constant(lsecond(call.args)).datum.value) : 0;
  if (name == "round")
    return round_decimal(translate_number(argument, make_decimal_type(kMaxDecimalPrecision, scale)),
                         scale);
  require_support(scale == 0);
  const Rounding rounding = *find_rounding(name);
  const auto* division = reinterpret_cast<const OpExpr*>(argument);
  if (IsA(argument, OpExpr) && division->opfuncid == F_NUMERIC_DIV) {
    return round_decimal_quotient(rounding, translate_value(linitial(division->args)),
                                  translate_value(lsecond(division->args)));
  }
  return round_to_integer(rounding, translate_value(argument));
}

Expression ExpressionTranslator::translate_datetime_function(std::string_view name,
                                                             const FuncExpr& call) {
  const bool is_extraction = name == "extract" || name == "date_part";
  require_support(list_length(call.args) >= 2 && (is_extraction || name == "date_trunc" ||
                                                  name == "date_bin" || name == "timezone"));
  const void* first_argument = linitial(call.args);
  Expression operand = translate_value(lsecond(call.args));
  const Type source = operand.type;
  const TypeKind result = get_pushed_type(call.funcresulttype).kind;
  if (is_extraction) {
    return extract_field(require_text(first_argument), std::move(operand), result,
                         get_zone_for_types(source));
  }
  if (name == "timezone") {
    return cast_datetime(std::move(operand), result, get_zone_argument(first_argument));
  }
  if (name == "date_trunc") {
    const bool has_zone = list_length(call.args) == 3;
    return truncate_timestamp(
        require_text(first_argument), std::move(operand),
        has_zone ? get_zone_argument(lthird(call.args)) : get_zone_for_types(source));
  }
  const Interval interval = get_interval(require_constant(first_argument));
  const Int128 stride = Int128{interval.day} * kMicrosecondsPerDay + interval.time;
  require_support(interval.month == 0 && stride > 0 && stride < PG_INT64_MAX);
  Expression origin = translate_constant(require_constant(lthird(call.args)));
  const auto origin_time = static_cast<int64_t>(get_integer_value(origin));
  require_support(!TIMESTAMP_NOT_FINITE(origin_time));
  Expression bin = bin_timestamp(operand, static_cast<int64_t>(stride), origin_time);
  if (origin_time >= 0 && origin_time <= PG_INT64_MAX + MIN_TIMESTAMP) return bin;
  // PostgreSQL fails if the distance from the origin overflows.
  Expression distance =
      make_node(ExpressionKind::kSubtract, kIntervalType, std::move(operand), std::move(origin));
  return preserve_errors(std::move(distance), std::move(bin));
}

const TimeZoneRules& ExpressionTranslator::get_zone_argument(const void* expression) const {
  const std::string name = require_text(expression);
  const bool is_sample = !read_runtime_value_ && !IsA(expression, Const);
  return is_sample ? get_utc_rules() : get_named_zone_rules(name);
}

}  // namespace nyala
