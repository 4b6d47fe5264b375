// The replicated set of timestamps whose history a tablet retains outside its window.
#pragma once

#include <map>
#include <vector>

#include "tablet/tablet_command.h"

namespace nyala {

/// Leases expire by log time, so all replicas hold the same set at one log index. Not thread-safe.
class SnapshotLeases {
 public:
  static constexpr size_t kMaxLeaseCount = 1024;

  /// Errors: kSnapshotTooOld if the timestamp is neither within `history_window` of `log_time` nor
  /// leased, and kResourceExhausted.
  Result<void> apply_command(const LeaseCommand& command, Timestamp log_time,
                             Duration history_window);
  /// Returns true if a lease was removed.
  bool remove_expired_leases(Timestamp log_time);

  /// Sorted and distinct.
  std::vector<Timestamp> get_leased_timestamps() const;
  /// kMaxTimestamp if there is no lease.
  Timestamp get_next_expiry() const { return next_expiry_; }
  size_t get_lease_count() const { return leases_.size(); }

  void write_leases(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static SnapshotLeases read_leases(ByteReader& reader);

 private:
  struct Lease {
    Timestamp timestamp;
    Timestamp expiry;
  };

  void update_next_expiry();

  std::map<uint64_t, Lease> leases_;
  Timestamp next_expiry_ = kMaxTimestamp;
};

}  // namespace nyala
