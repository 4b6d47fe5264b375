#include "gateway/read/translation/time_zone.h"

#include <limits>
#include <map>
#include <optional>
#include <string>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/recoverable_call.h"
#include "gateway/read/translation/expression_algebra.h"

extern "C" {
#include <pgtime.h>
#include <utils/datetime.h>
}

namespace nyala {

struct CachedTimeZones {
  /// PostgreSQL never frees a pg_tz, so its address identifies it.
  std::map<const pg_tz*, std::optional<TimeZoneRules>> rules_by_zone;
};

namespace {

constexpr int64_t kUnbounded = std::numeric_limits<int64_t>::max();
/// Unix times: before any timestamp, 1800-01-01 and 2100-01-01.
constexpr pg_time_t kBeforeAllTimestamps = -(pg_time_t{1} << 38);
constexpr pg_time_t kEarliestTransition = -5'364'662'400;
constexpr pg_time_t kLatestTransition = 4'102'444'800;

/// PostgreSQL converts a local time by the first transition after that time minus a day. A skipped
/// local time takes the offset before that transition, and a repeated one the offset after it.
void add_local_ranges(std::vector<OffsetRange>& ranges, pg_time_t transition, long offset_before,
                      long offset_after) {
  const int64_t change = (transition + offset_after) * USECS_PER_SEC;
  if (ranges.empty() || change > ranges.back().end) {
    append_offset_range(ranges, {change, offset_before * USECS_PER_SEC});
  }
  append_offset_range(ranges,
                      {(transition + SECS_PER_DAY) * USECS_PER_SEC, offset_after * USECS_PER_SEC});
}

std::optional<TimeZoneRules> read_zone_rules(const pg_tz* zone) {
  TimeZoneRules rules;
  for (pg_time_t time = kBeforeAllTimestamps;;) {
    long offset_before = 0;
    long offset_after = 0;
    int is_daylight_time = 0;
    pg_time_t transition = 0;
    const int transition_count =
        pg_next_dst_boundary(&time, &offset_before, &is_daylight_time, &transition, &offset_after,
                             &is_daylight_time, zone);
    if (transition_count < 0) return std::nullopt;
    const int64_t offset = offset_before * USECS_PER_SEC;
    if (transition_count == 0) {
      append_offset_range(rules.by_utc_time, {kUnbounded, offset});
      append_offset_range(rules.by_local_time, {kUnbounded, offset});
      return rules;
    }
    if (transition < kEarliestTransition || offset_after >= SECS_PER_DAY) return std::nullopt;
    append_offset_range(rules.by_utc_time, {transition * USECS_PER_SEC, offset});
    add_local_ranges(rules.by_local_time, transition, offset_before, offset_after);
    if (transition >= kLatestTransition) return rules;
    time = transition;
  }
}

const TimeZoneRules& get_zone_rules(const pg_tz* zone) {
  auto& rules_by_zone = get_process_context().time_zones.get_state().rules_by_zone;
  require_support(zone != nullptr);
  auto entry = rules_by_zone.find(zone);
  if (entry == rules_by_zone.end())
    entry = rules_by_zone.emplace(zone, read_zone_rules(zone)).first;
  require_support(entry->second.has_value());
  return *entry->second;
}

}  // namespace

const TimeZoneRules& get_utc_rules() {
  static const TimeZoneRules rules{{{kUnbounded, 0}}, {{kUnbounded, 0}}};
  return rules;
}

const TimeZoneRules& get_session_zone_rules() { return get_zone_rules(session_timezone); }

const TimeZoneRules& get_named_zone_rules(std::string_view name) {
  const std::string truncated_name(name.substr(0, TZ_STRLEN_MAX));
  pg_tz* zone = nullptr;
  // PostgreSQL reports an unknown name only if a row reaches the expression.
  require_support(try_in_subtransaction([&] {
    int offset = 0;
    const int kind = DecodeTimezoneName(truncated_name.c_str(), &offset, &zone);
    if (kind != TZNAME_ZONE)
      zone = kind == TZNAME_FIXED_OFFSET ? pg_tzset_offset(-offset) : nullptr;
  }));
  return get_zone_rules(zone);
}

void append_offset_range(std::vector<OffsetRange>& ranges, OffsetRange range) {
  if (!ranges.empty() && ranges.back().offset == range.offset) ranges.pop_back();
  ranges.push_back(range);
}

}  // namespace nyala
