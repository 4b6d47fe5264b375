// The mapping from the caller's timestamps to the store's. See journal/design/equal-timestamps.md.
#pragma once

#include <vector>

#include "common/bytes.h"
#include "storage/history/history_retention.h"

namespace nyala::storage {

/// Flushes, merges and undo identify a state by one timestamp, so each write gets a distinct *store
/// timestamp*: the caller's, or else the one after the previous write's. Only TabletStore's
/// interface, StoreState::servable, the policy and the last-write column hold the caller's.
class TimestampMap {
 public:
  /// The greatest timestamp that the caller has given.
  Timestamp get_log_time() const { return log_time_; }
  void advance_log_time(Timestamp timestamp) { log_time_ = std::max(log_time_, timestamp); }
  /// Records a complete write. Requires that `timestamp` is at least the log time.
  void add_write(Timestamp timestamp, Timestamp store_timestamp) {
    log_time_ = timestamp;
    if (store_timestamp != timestamp) [[unlikely]] {
      add_shift({timestamp, store_timestamp});
    }
  }
  /// Returns true if a write at `timestamp` got a greater store timestamp, as every write does that
  /// comes once the log time has reached its timestamp.
  bool is_shifted(Timestamp timestamp) const {
    return std::ranges::binary_search(shifts_, timestamp, {}, &Shift::timestamp);
  }

  /// Returns the store timestamp of the snapshot at `timestamp`.
  Timestamp map_timestamp(Timestamp timestamp) const;
  TimestampSet map_timestamps(const TimestampSet& timestamps) const;
  /// Forgets the writes up to the store timestamp `saved_time`, unless `servable` needs them.
  void discard_shifts(const TimestampSet& servable, Timestamp saved_time);

  void write_map(ByteWriter& writer) const;
  static TimestampMap read_map(ByteReader& reader);

 private:
  /// The last write at `timestamp` got the greater `store_timestamp`.
  struct Shift {
    Timestamp timestamp;
    Timestamp store_timestamp;
  };

  void add_shift(Shift shift);

  Timestamp log_time_;
  /// Ascending in both members.
  std::vector<Shift> shifts_;
};

}  // namespace nyala::storage
