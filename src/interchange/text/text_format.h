// The conventions with which a file spells numbers and dates.
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>

namespace nyala {

enum class NumberStyle : uint8_t {
  kPlain,          ///< 1234.5. A comma is rejected.
  kDecimalPoint,   ///< 1,234.5
  kDecimalComma,   ///< 1.234,5
  kUnknown,        ///< Either of the last two. A value that has two readings is rejected.
  kDetectedPoint,  ///< As kDecimalPoint, except that 1,234 is rejected.
  kDetectedComma,  ///< As kDecimalComma, except that 1.234 is rejected.
  kSql,            ///< 1234.5, without digit groups or accounting parentheses.
};

/// The order in a date such as 01/02/2024. kUnknown rejects a value that has two readings.
enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

struct TextFormat {
  NumberStyle number_style = NumberStyle::kPlain;
  DateOrder date_order = DateOrder::kUnknown;
  /// The zone of a time without an offset, and of the values of a `timestamp` column. If absent, it
  /// is UTC, and a `timestamp` column rejects another offset.
  std::optional<absl::TimeZone> time_zone;
  /// Rounds a kPlain number to the scale of a decimal column, instead of rejecting it.
  bool rounds_decimals = false;
  /// Rounds a timestamp to microseconds as PostgreSQL does, instead of rejecting it.
  bool rounds_timestamps = false;
};

}  // namespace nyala
