// PostgreSQL's date and time functions as pushed expressions.
//
// A pushed interval is a number of microseconds. It stands for the PostgreSQL interval that the
// subtraction of timestamps gives: whole days, and less than a day of time with the same sign.
#pragma once

#include <string_view>

#include "gateway/read/translation/expression_algebra.h"
#include "gateway/read/translation/time_zone.h"

namespace nyala {

/// Converts between date, timestamp and timestamptz.
Expression cast_datetime(Expression operand, TypeKind target, const TimeZoneRules& zone);

/// Adds months to the local time of a timestamp.
Expression add_months(Expression timestamp, int64_t month_count, const TimeZoneRules& zone);

/// Returns timestamp + interval, for an interval without months. `zone` defines the days.
Expression add_interval(Expression timestamp, int64_t days, int64_t microseconds,
                        const TimeZoneRules& zone);

/// Returns date_bin. All values are microseconds.
Expression bin_timestamp(Expression timestamp, int64_t stride, int64_t origin);

/// Returns date_trunc.
Expression truncate_timestamp(std::string_view unit, Expression timestamp,
                              const TimeZoneRules& zone);

/// Returns extract (a decimal) or date_part (a double) of a date, a timestamp or an interval.
Expression extract_field(std::string_view field, Expression operand, TypeKind result,
                         const TimeZoneRules& zone);

}  // namespace nyala
