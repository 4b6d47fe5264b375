#include "gateway/read/translation/datetime_functions.h"

#include <algorithm>
#include <limits>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/numeric_functions.h"

extern "C" {
#include <parser/scansup.h>
#include <utils/datetime.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr Type kDateType{TypeKind::kDate};
constexpr Type kLocalTimestampType{TypeKind::kTimestamp};
constexpr Type kUtcTimestampType{TypeKind::kTimestampTz};
constexpr int64_t kUnbounded = std::numeric_limits<int64_t>::max();
constexpr int64_t kMicrosecondsPerWeek = DAYS_PER_WEEK * kMicrosecondsPerDay;
/// 1970-01-05.
constexpr int64_t kFirstMonday = 4 * kMicrosecondsPerDay;
constexpr int kMicrosecondDigitCount = 6;
constexpr int kMonthsPerQuarter = 3;
/// Added to a year to make it positive, so that integer division rounds down.
constexpr int64_t kYearBias = 10'000;

/// Returns the DTK_ code of a unit or field name.
int decode_unit(std::string_view name) {
  int unit = 0;
  const int category = pg_call([&] {
    const char* lower_name =
        downcase_truncate_identifier(name.data(), static_cast<int>(name.size()), false);
    const int unit_category = DecodeUnits(0, lower_name, &unit);
    return unit_category != UNKNOWN_FIELD ? unit_category : DecodeSpecial(0, lower_name, &unit);
  });
  require_support(category == UNITS || (category == RESERV && unit == DTK_EPOCH));
  return unit;
}

Expression find_offset(const Expression& timestamp, const std::vector<OffsetRange>& ranges) {
  if (ranges.size() == 1 || is_null_constant(timestamp)) {
    return make_constant(kIntervalType, ranges[0].offset);
  }
  if (is_constant(timestamp)) {
    const auto time = static_cast<int64_t>(get_integer_value(timestamp));
    const auto range = std::ranges::upper_bound(ranges, time, {}, &OffsetRange::end);
    require_support(range != ranges.end() || time == kUnbounded);
    return make_constant(kIntervalType, range != ranges.end() ? range->offset : 0);
  }
  std::vector<Value> values;
  values.reserve(2 * ranges.size());
  for (const OffsetRange& range : ranges) values.emplace_back(range.end);
  for (const OffsetRange& range : ranges) values.emplace_back(range.offset);
  return make_operation(kRangeLookup, kIntervalType, make_arguments(timestamp), std::move(values));
}

/// Adds or subtracts `offset` and gives the result the timestamp type `type`.
Expression shift_timestamp(ExpressionKind kind, Expression timestamp, Expression offset,
                           Type type) {
  if (is_constant(offset) && (get_integer_value(offset) == 0 || is_null_constant(timestamp))) {
    return cast_expression(std::move(timestamp), type);
  }
  if (!is_constant(offset) || !is_constant(timestamp)) {
    return make_node(kind, type, std::move(timestamp), std::move(offset));
  }
  Int128 time = get_integer_value(timestamp);
  if (!TIMESTAMP_NOT_FINITE(time)) {
    time += kind == kAdd ? get_integer_value(offset) : -get_integer_value(offset);
    require_support(time > -kUnbounded && time < kUnbounded);
  }
  return make_constant(type, static_cast<int64_t>(time));
}

Expression convert_to_local(Expression operand, const TimeZoneRules& zone) {
  if (operand.type != kUtcTimestampType) {
    return cast_expression(std::move(operand), kLocalTimestampType);
  }
  Expression offset = find_offset(operand, zone.by_utc_time);
  return shift_timestamp(kAdd, std::move(operand), std::move(offset), kLocalTimestampType);
}

/// Converts a local timestamp to `type`, which is one of the two timestamp types.
Expression convert_from_local(Expression local, Type type, const TimeZoneRules& zone) {
  if (type == kLocalTimestampType) return local;
  Expression offset = find_offset(local, zone.by_local_time);
  return shift_timestamp(kSubtract, std::move(local), std::move(offset), type);
}

Expression bin_months(Expression timestamp, int64_t month_count) {
  const Type type = timestamp.type;
  return make_operation(kMonthBin, type, make_arguments(std::move(timestamp)), {month_count});
}

/// Truncates to a unit below a day. PostgreSQL keeps the UTC offset of the argument for these, so
/// only offsets that are not a multiple of `stride` matter.
Expression truncate_time(Expression timestamp, int64_t stride, const TimeZoneRules& zone) {
  if (timestamp.type != kUtcTimestampType) return bin_timestamp(std::move(timestamp), stride, 0);
  std::vector<OffsetRange> ranges;
  for (const OffsetRange& range : zone.by_utc_time) {
    append_offset_range(ranges, {range.end, (range.offset % stride + stride) % stride});
  }
  const size_t count = ranges.size();
  // The remainder is final if it outlasted the daylight saving changes of the last years.
  const bool is_last_range_final =
      count == 1 || ranges.back().end == kUnbounded ||
      ranges[count - 2].end <
          zone.by_utc_time[std::max<size_t>(zone.by_utc_time.size(), 4) - 4].end;
  if (is_last_range_final) ranges.back().end = kUnbounded;
  Expression recent = bin_timestamp(timestamp, stride, -ranges.back().offset);
  if (count == 1) return recent;

  const Expression offset = find_offset(timestamp, ranges);
  Expression local = shift_timestamp(kAdd, timestamp, offset, timestamp.type);
  Expression general = shift_timestamp(kSubtract, bin_timestamp(std::move(local), stride, 0),
                                       offset, timestamp.type);
  if (!is_last_range_final) return general;
  Expression is_recent = make_comparison(kGreaterOrEqual, timestamp, ranges[count - 2].end);
  return make_node(kCase, timestamp.type, std::move(is_recent), std::move(recent),
                   std::move(general));
}

Expression truncate_date(int unit, Expression local) {
  switch (unit) {
    case DTK_DAY:
      return bin_timestamp(std::move(local), kMicrosecondsPerDay, 0);
    case DTK_WEEK:
      return bin_timestamp(std::move(local), kMicrosecondsPerWeek, kFirstMonday);
    case DTK_MONTH:
      return bin_months(std::move(local), 1);
    case DTK_QUARTER:
      return bin_months(std::move(local), kMonthsPerQuarter);
    case DTK_YEAR:
      return bin_months(std::move(local), MONTHS_PER_YEAR);
    default:
      throw UnsupportedExpression{};
  }
}

/// Returns the number of whole `stride` microseconds from `start` to `local`.
Expression count_elapsed_units(const Expression& local, Expression start, int64_t stride) {
  Expression elapsed =
      cast_expression(make_node(kSubtract, kIntervalType, local, std::move(start)), kBigintType);
  return make_bigint_operation(kDivide, std::move(elapsed), stride);
}

Expression extract_time_field(int field, const Expression& local) {
  const auto count_units = [&](int64_t period, int64_t stride) {
    return count_elapsed_units(local, bin_timestamp(local, period, 0), stride);
  };
  if (field == DTK_HOUR) return count_units(kMicrosecondsPerDay, USECS_PER_HOUR);
  return count_units(USECS_PER_HOUR, USECS_PER_MINUTE);
}

Expression extract_date_field(int field, const Expression& local) {
  const auto get_day_number = [&](int unit) {
    return make_bigint_operation(
        kAdd, count_elapsed_units(local, truncate_date(unit, local), kMicrosecondsPerDay), 1);
  };
  const Expression biased_month = make_bigint_operation(
      kAdd, make_node(kMonthNumber, kBigintType, local), kYearBias * MONTHS_PER_YEAR);
  const Expression month_index = make_bigint_operation(kModulo, biased_month, MONTHS_PER_YEAR);
  switch (field) {
    case DTK_DAY:
      return get_day_number(DTK_MONTH);
    case DTK_DOY:
      return get_day_number(DTK_YEAR);
    case DTK_ISODOW:
      return get_day_number(DTK_WEEK);
    case DTK_DOW:
      return make_bigint_operation(kModulo, get_day_number(DTK_WEEK), DAYS_PER_WEEK);
    case DTK_MONTH:
      return make_bigint_operation(kAdd, month_index, 1);
    case DTK_QUARTER:
      return make_bigint_operation(
          kAdd, make_bigint_operation(kDivide, month_index, kMonthsPerQuarter), 1);
    case DTK_YEAR: {
      const Expression year = make_bigint_operation(
          kSubtract, make_bigint_operation(kDivide, biased_month, MONTHS_PER_YEAR), kYearBias);
      // There is no year 0: it is 1 BC, which is -1.
      return make_node(kCase, kBigintType, make_comparison(kGreater, year, int64_t{0}), year,
                       make_bigint_operation(kSubtract, year, 1));
    }
    default:
      throw UnsupportedExpression{};
  }
}

Expression convert_to_seconds(Expression microseconds) {
  return make_node(kDivide, kDoubleType, cast_expression(std::move(microseconds), kDoubleType),
                   make_constant(kDoubleType, double{USECS_PER_SEC}));
}

Expression extract_epoch(Expression operand, TypeKind result) {
  if (operand.type == kDateType) {
    Expression days = make_node(kSubtract, Type{TypeKind::kInt32}, std::move(operand),
                                make_constant(kDateType, int64_t{0}));
    return make_scaled_decimal(make_bigint_operation(kMultiply, std::move(days), SECS_PER_DAY), 0);
  }
  const bool is_interval = operand.type == kIntervalType;
  Expression microseconds = cast_expression(std::move(operand), kBigintType);
  if (result == TypeKind::kDecimal) {
    return make_scaled_decimal(std::move(microseconds), kMicrosecondDigitCount);
  }
  if (!is_interval) return convert_to_seconds(std::move(microseconds));
  // PostgreSQL converts the time and the days separately, which affects the rounding.
  Expression day_seconds = make_bigint_operation(
      kMultiply, make_bigint_operation(kDivide, microseconds, kMicrosecondsPerDay), SECS_PER_DAY);
  return make_node(
      kAdd, kDoubleType,
      convert_to_seconds(make_bigint_operation(kModulo, microseconds, kMicrosecondsPerDay)),
      cast_expression(std::move(day_seconds), kDoubleType));
}

}  // namespace

Expression cast_datetime(Expression operand, TypeKind target, const TimeZoneRules& zone) {
  require_support(is_datetime(operand.type));
  if (operand.type.kind == target) return operand;
  Expression local = convert_to_local(std::move(operand), zone);
  if (target == TypeKind::kDate) return cast_expression(std::move(local), kDateType);
  return convert_from_local(std::move(local), {target}, zone);
}

Expression add_months(Expression timestamp, int64_t month_count, const TimeZoneRules& zone) {
  if (month_count == 0) return timestamp;
  const Type type = timestamp.type;
  Expression local =
      make_operation(kAddMonths, kLocalTimestampType,
                     make_arguments(convert_to_local(std::move(timestamp), zone)), {month_count});
  return convert_from_local(std::move(local), type, zone);
}

Expression add_interval(Expression timestamp, int64_t days, int64_t microseconds,
                        const TimeZoneRules& zone) {
  const Type type = timestamp.type;
  require_support(is_timestamp(type) && std::abs(days) < kUnbounded / kMicrosecondsPerDay &&
                  !TIMESTAMP_NOT_FINITE(microseconds));
  if (days != 0) {
    Expression local = shift_timestamp(kAdd, convert_to_local(std::move(timestamp), zone),
                                       make_constant(kIntervalType, days * kMicrosecondsPerDay),
                                       kLocalTimestampType);
    timestamp = convert_from_local(std::move(local), type, zone);
  }
  return shift_timestamp(kAdd, std::move(timestamp), make_constant(kIntervalType, microseconds),
                         type);
}

Expression bin_timestamp(Expression timestamp, int64_t stride, int64_t origin) {
  const Type type = timestamp.type;
  return make_operation(kDateBin, type, make_arguments(std::move(timestamp)), {stride, origin});
}

Expression truncate_timestamp(std::string_view unit, Expression timestamp,
                              const TimeZoneRules& zone) {
  const Type type = timestamp.type;
  require_support(is_timestamp(type));
  switch (const int unit_code = decode_unit(unit)) {
    case DTK_MICROSEC:
      return timestamp;
    case DTK_MILLISEC:
      return truncate_time(std::move(timestamp), USECS_PER_SEC / 1000, zone);
    case DTK_SECOND:
      return truncate_time(std::move(timestamp), USECS_PER_SEC, zone);
    case DTK_MINUTE:
      return truncate_time(std::move(timestamp), USECS_PER_MINUTE, zone);
    case DTK_HOUR:
      return truncate_time(std::move(timestamp), USECS_PER_HOUR, zone);
    default:
      return convert_from_local(
          truncate_date(unit_code, convert_to_local(std::move(timestamp), zone)), type, zone);
  }
}

Expression extract_field(std::string_view field, Expression operand, TypeKind result,
                         const TimeZoneRules& zone) {
  const Type type = operand.type;
  const int field_code = decode_unit(field);
  if (field_code == DTK_EPOCH) return extract_epoch(std::move(operand), result);
  require_support(is_datetime(type));
  const Expression local = convert_to_local(std::move(operand), zone);
  const bool is_time_field =
      is_timestamp(type) && (field_code == DTK_HOUR || field_code == DTK_MINUTE);
  Expression value =
      is_time_field ? extract_time_field(field_code, local) : extract_date_field(field_code, local);
  constexpr int kFieldDigitCount = 7;
  return cast_expression(std::move(value), result == TypeKind::kDecimal
                                               ? make_decimal_type(kFieldDigitCount, 0)
                                               : kDoubleType);
}

}  // namespace nyala
