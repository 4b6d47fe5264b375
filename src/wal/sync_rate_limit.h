// Spaces the syncs of a log that shares its disk with many others.
#pragma once

#include <utility>

#include "io/rate_limiter.h"

namespace nyala {

/// A log that syncs back to back has a request in the disk's queue at all times, so many such logs
/// saturate the disk and every sync is slow. The limit applies only while the batches show
/// concurrent writers, since a single one would wait for nothing. See journal/wal-group-commit.md.
class SyncRateLimit {
 public:
  /// Zero is no limit.
  explicit SyncRateLimit(uint32_t syncs_per_second) : syncs_per_second_(syncs_per_second) {}

  /// Call it after each series of appends, with the number of all appends so far.
  void record_appends(uint64_t append_count) {
    arrival_count_ += std::exchange(append_count_, append_count) != append_count;
  }

  /// Call it when the write of a batch starts.
  void record_sync(MonotonicTime now) {
    serial_batch_count_ = std::exchange(arrival_count_, 0) > 1 ? 0 : serial_batch_count_ + 1;
    if (syncs_per_second_ != 0 && serial_batch_count_ < kMaxSerialBatchCount &&
        get_delay(now) == Duration()) {
      limiter_.charge_amount(1, syncs_per_second_, now);
    }
  }

  Duration get_delay(MonotonicTime now) const { return limiter_.get_delay(now); }

 private:
  static constexpr uint64_t kMaxSerialBatchCount = 8;

  const uint32_t syncs_per_second_;
  RateLimiter limiter_{std::chrono::milliseconds(50)};
  uint64_t append_count_ = 0;
  /// The series of appends since the last sync.
  uint64_t arrival_count_ = 0;
  /// The latest consecutive batches that had one series each.
  uint64_t serial_batch_count_ = kMaxSerialBatchCount;
};

}  // namespace nyala
