// The text of Arrow values, where Arrow's own cast to text would change them.
#pragma once

#include <arrow/result.h>
#include <arrow/type_fwd.h>

#include <memory>

namespace nyala {

/// Casts `array` to utf8. Unlike Arrow's cast, it keeps infinities, 24:00 and the seconds of a UTC
/// offset, and applies daylight saving time after the last transition that a zone file lists.
arrow::Result<std::shared_ptr<arrow::Array>> format_array(const arrow::Array& array);

/// As format_array, with PostgreSQL's notation of floats and decimals.
arrow::Result<std::shared_ptr<arrow::Array>> format_array_as_sql(const arrow::Array& array);

/// Returns PostgreSQL's text of durations or month-day-nanosecond intervals, and any other `array`
/// unchanged.
arrow::Result<std::shared_ptr<arrow::Array>> format_intervals(
    const std::shared_ptr<arrow::Array>& array);

}  // namespace nyala
