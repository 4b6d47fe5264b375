// PostgreSQL's time zones as tables of UTC offsets, which tablet servers can apply without a time
// zone database of their own.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace nyala {

/// An offset that applies from the end of the previous range to `end`, exclusive. Microseconds.
struct OffsetRange {
  int64_t end = 0;
  int64_t offset = 0;
};

/// The ranges ascend. If the offset changes forever, they end in the year 2100, and a later
/// timestamp is an evaluation error. Otherwise the last one ends at the greatest int64_t.
struct TimeZoneRules {
  std::vector<OffsetRange> by_utc_time;
  /// Resolves skipped and repeated local times as PostgreSQL does.
  std::vector<OffsetRange> by_local_time;
};

/// The results are cached for the life of the backend. These functions require C++ mode, and throw
/// UnsupportedExpression for a zone that has no such table.
const TimeZoneRules& get_utc_rules();
const TimeZoneRules& get_session_zone_rules();
/// Interprets `name` as AT TIME ZONE does, and raises its error for an unknown name.
const TimeZoneRules& get_named_zone_rules(std::string_view name);

/// Appends a range, or extends the last one if its offset is the same.
void append_offset_range(std::vector<OffsetRange>& ranges, OffsetRange range);

}  // namespace nyala
