// The time by which tombstones expire. A cluster that starts with wrong wall clocks steps its
// timestamps ahead, so the intervals that may contain such a step add to no tombstone's age.
#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace nyala {

class TombstoneClock {
 public:
  /// Excludes the time between two consecutive log entries. That changes no result of
  /// map_timestamp up to `start`. Returns false if the interval is too short for a step.
  bool skip_interval(Timestamp start, Timestamp end);
  /// Changes no result of map_timestamp from `horizon` on.
  void remove_expired_intervals(Timestamp horizon, Duration retention);

  /// Returns the time to compare with a tombstone's expiry at `timestamp`. It never decreases.
  Timestamp map_timestamp(Timestamp timestamp, Duration retention) const;

  void write_clock(ByteWriter& writer) const;
  static TombstoneClock read_clock(ByteReader& reader);

 private:
  struct Interval {
    Timestamp start;
    Timestamp end;
  };
  struct Mapping {
    Timestamp timestamp;
    /// The leading intervals that precede every unexpired tombstone.
    size_t expired_count = 0;
  };

  Mapping compute_mapping(Timestamp timestamp, Duration retention) const;

  /// Ascending and disjoint.
  std::vector<Interval> intervals_;
};

}  // namespace nyala
