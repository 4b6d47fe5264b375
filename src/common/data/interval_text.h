// PostgreSQL's interval, and its text with IntervalStyle = postgres.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/data/types.h"

namespace nyala {

struct SqlInterval {
  int32_t months = 0;
  int32_t days = 0;
  int64_t microseconds = 0;

  bool is_finite() const;
  /// Returns the microseconds by which intervals compare. A month has 30 days of 24 hours.
  Int128 get_duration() const;

  friend bool operator==(const SqlInterval&, const SqlInterval&) = default;
};

/// Returns nothing if a field is out of range, or if the fields are those of an infinity.
std::optional<SqlInterval> make_finite_interval(Int128 months, Int128 days, Int128 microseconds);

/// Accepts PostgreSQL's output, quantities with units such as "2 weeks 90 minutes", and ISO 8601
/// durations such as P1DT2H. Only seconds may have a fraction.
std::optional<SqlInterval> parse_interval(std::string_view text);
std::string format_interval(const SqlInterval& interval);
/// Formats whole days and a remainder, as for the difference of two timestamps. The int64_t
/// extremes are the infinities.
std::string format_elapsed_time(int64_t microseconds);

}  // namespace nyala
