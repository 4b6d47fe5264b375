// The replicated set of timestamps whose history a tablet retains outside its window.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "tablet/tablet_command.h"

namespace nyala {

/// Leases expire by log time, so all replicas hold the same set at one log index. Not thread-safe.
class SnapshotLeases {
 public:
  /// Errors: kSnapshotTooOld if the timestamp is neither within `history_window` of `log_time` nor
  /// leased, and kLimitExceeded beyond the limits of common/lease_limits.h.
  Result<void> apply_command(const LeaseCommand& command, Timestamp log_time,
                             Duration history_window);
  /// Returns true if a lease was removed.
  bool remove_expired_leases(Timestamp log_time);
  /// Extends every lease by the interval from `start` to `end`.
  void skip_time(Timestamp start, Timestamp end);

  /// Sorted and distinct.
  std::vector<Timestamp> get_leased_timestamps() const;
  /// kMaxTimestamp if there is no lease.
  Timestamp get_next_expiry() const {
    return expiries_.empty() ? kMaxTimestamp : expiries_.begin()->first;
  }
  /// kMaxTimestamp if there is no lease.
  Timestamp get_oldest_timestamp() const {
    return timestamps_.empty() ? kMaxTimestamp : timestamps_.front();
  }
  size_t get_lease_count() const { return leases_.size(); }

  void write_leases(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static SnapshotLeases read_leases(ByteReader& reader);

 private:
  struct Lease {
    Timestamp timestamp;
    Timestamp expiry;
  };

  void add_lease(uint64_t lease_id, Lease lease);
  void remove_lease(uint64_t lease_id);

  std::map<uint64_t, Lease> leases_;
  /// The expiry and ID of each lease.
  std::set<std::pair<Timestamp, uint64_t>> expiries_;
  /// The timestamp of each lease, sorted.
  std::vector<Timestamp> timestamps_;
};

}  // namespace nyala
