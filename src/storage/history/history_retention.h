// Which snapshot timestamps a store can serve.
#pragma once

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

/// Every timestamp from `horizon` on, and some earlier ones.
struct TimestampSet {
  bool contains_timestamp(Timestamp timestamp) const {
    return timestamp >= horizon || std::ranges::binary_search(earlier_timestamps, timestamp);
  }
  /// Returns true if the set has a timestamp in [begin, end).
  bool overlaps_interval(Timestamp begin, Timestamp end) const {
    return std::max(begin, horizon) < end || count_earlier_below(begin) < count_earlier_below(end);
  }
  /// Returns the number of earlier_timestamps that are below `timestamp`.
  size_t count_earlier_below(Timestamp timestamp) const {
    return std::ranges::lower_bound(earlier_timestamps, timestamp) - earlier_timestamps.begin();
  }
  void add_timestamp(Timestamp timestamp) {
    if (contains_timestamp(timestamp)) return;
    earlier_timestamps.insert(std::ranges::lower_bound(earlier_timestamps, timestamp), timestamp);
  }

  /// Returns true if `timestamp` is in the set and `policy` keeps it at `log_time`.
  bool is_kept(Timestamp timestamp, const HistoryPolicy& policy, Timestamp log_time) const {
    return contains_timestamp(timestamp) &&
           (timestamp >= add_duration(log_time, -policy.window) ||
            std::ranges::contains(policy.leased_timestamps, timestamp));
  }
  /// Returns the timestamps for which is_kept is true.
  TimestampSet apply_policy(const HistoryPolicy& policy, Timestamp log_time) const {
    TimestampSet kept{.horizon = std::max(horizon, add_duration(log_time, -policy.window))};
    for (const Timestamp leased : policy.leased_timestamps) {
      if (contains_timestamp(leased)) kept.add_timestamp(leased);
    }
    return kept;
  }

  Timestamp horizon;
  /// Sorted, distinct and below the horizon.
  std::vector<Timestamp> earlier_timestamps;
};

}  // namespace nyala::storage
