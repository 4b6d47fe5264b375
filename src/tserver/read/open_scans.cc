#include "tserver/read/open_scans.h"

#include <map>
#include <ranges>

namespace nyala {

std::vector<pb::OpenScans> summarize_open_scans(ReadService& reads, const TabletRegistry& registry,
                                                MonotonicTime now, Timestamp clock) {
  std::map<std::pair<TableId, bool>, pb::OpenScans> summaries;
  const auto record_age = [&](TableId table_id, bool is_lease, Duration age) -> pb::OpenScans& {
    pb::OpenScans& scans = summaries[{table_id, is_lease}];
    scans.set_table_id(table_id.value);
    scans.set_is_lease(is_lease);
    scans.set_max_age_ms(
        std::max(static_cast<int64_t>(scans.max_age_ms()), age / std::chrono::milliseconds(1)));
    return scans;
  };
  for (const ReadService::RunningRead& read : reads.get_running_reads()) {
    const auto tablet = registry.get_tablets().find(read.tablet_id);
    if (tablet == registry.get_tablets().end()) continue;
    pb::OpenScans& scans =
        record_age(tablet->second->get_descriptor()->table_id, false, now - read.arrival_time);
    scans.set_count(scans.count() + 1);
  }
  for (const auto& [key, times] : reads.collect_row_streams(now)) {
    pb::OpenScans& scans = record_age(key.first, false, times.last_time - times.first_time);
    // A stream may have ended, or be counted above.
    scans.set_count(std::max(scans.count(), 1U));
  }
  for (const auto& [tablet_id, tablet] : registry.get_tablets()) {
    const StateSummary& state = tablet->get_summary();
    if (state.lease_count == 0) continue;
    pb::OpenScans& scans =
        record_age(tablet->get_descriptor()->table_id, true,
                   get_physical_time(clock) - get_physical_time(state.oldest_leased_timestamp));
    // One lease is on many tablets.
    scans.set_count(std::max<size_t>(scans.count(), state.lease_count));
  }
  return summaries | std::views::values | std::ranges::to<std::vector>();
}

}  // namespace nyala
