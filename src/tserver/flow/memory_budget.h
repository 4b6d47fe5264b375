// The division of a tablet server's memory limit. docs/internals/tablet-server.md has the table.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>

#include "storage/tablet_store.h"

namespace nyala {

/// Thresholds on MemoryBudget::get_write_pressure, in the order in which they take effect.
inline constexpr double kFlushPressure = 0.5;
inline constexpr double kThrottlePressure = 0.7;
inline constexpr double kRejectPressure = 1.0;
/// Committed entries wait, which is the only way to slow a follower.
inline constexpr double kSuspendApplyPressure = 1.1;

/// The least limit within which the accounts stay. A process needs kMinServerMemoryBytes.
inline constexpr size_t kMinAccountedLimitBytes = size_t{32} << 20;
/// Below this limit, what the allocator holds back for speed is a large part of the whole, so the
/// server makes it return free memory at once.
inline constexpr size_t kSmallLimitBytes = size_t{1} << 30;

/// Returns the resident size above which a large limit has no room for what the allocator holds
/// back for speed. Requires at least kSmallLimitBytes.
constexpr size_t get_shortage_threshold_bytes(size_t limit_bytes) {
  return limit_bytes - std::max(limit_bytes, kSmallLimitBytes * 3) / 4;
}

struct MemoryUsage {
  StorageMemoryUsage storage;
  /// Retry records and the work that waits for undecided transactions.
  size_t tablet_state_bytes = 0;
  size_t log_bytes = 0;
  size_t scan_bytes = 0;
  size_t scan_cache_bytes = 0;
  size_t socket_bytes = 0;
  size_t throttled_write_bytes = 0;

  size_t get_total_bytes() const;
};

/// Each consumer has a maximum, and the block cache gets what the others do not use at present.
class MemoryBudget {
 public:
  /// `base_bytes` is the resident size of the process before it has any data.
  explicit MemoryBudget(size_t limit_bytes, size_t base_bytes = 0);

  /// Corrects for the memory that no account covers, such as what the allocator retains. Above a
  /// target of 80% to 90% of the limit, it shrinks the write buffers' and the cache's shares. It
  /// slowly restores them while the peaks of the last seconds stay below that. Under a small limit
  /// they start low, and grow only while `used_bytes`, the total of the accounts, comes near them.
  /// Call it a few times a second, and while memory use grows quickly.
  void observe_resident_bytes(size_t resident_bytes, size_t used_bytes, MonotonicTime now);

  /// Takes the size of all objects, which includes the consumers that have no account.
  void observe_heap_bytes(size_t heap_bytes, const MemoryUsage& usage, MonotonicTime now);
  /// See get_max_pinned_bytes.
  size_t get_pinned_bytes() const { return pinned_bytes_; }
  /// Takes the part of the pinned memory that the accounts of the replicas cover. Call it at least
  /// once a second.
  void observe_replica_bytes(size_t replica_bytes, MonotonicTime now);
  /// Returns the rest of the pinned memory: its minimum over the last seconds, which excludes
  /// temporary objects.
  size_t get_base_pinned_bytes() const { return std::ranges::min(base_pinned_minima_); }
  /// Returns kResourceExhausted while so much is pinned that writes must not add to it.
  Result<void> check_pinned_bytes() const;

  /// True while observe_resident_bytes holds the shares below their maxima.
  bool is_reduced() const { return usable_bytes_ < max_usable_bytes_; }

  /// Sets the limits of the cache and of dirty pages, and bounds rowsets so that a merge fits.
  StorageOptions fit_storage_options(StorageOptions options) const;

  bool has_shortage() const {
    return !is_small() && resident_bytes_ > get_shortage_threshold_bytes(limit_bytes_);
  }
  bool is_small() const { return limit_bytes_ < kSmallLimitBytes; }
  size_t get_limit_bytes() const { return limit_bytes_; }
  size_t get_log_cache_bytes() const;
  size_t get_unapplied_log_bytes() const;
  size_t get_peer_queue_bytes() const { return limit_bytes_ / 256; }
  size_t get_scan_bytes() const { return limit_bytes_ / 4; }
  size_t get_blocked_work_bytes() const { return limit_bytes_ / 16; }
  size_t get_mark_bytes() const { return limit_bytes_ / 16; }
  NetworkMemoryLimits get_network_limits() const;
  /// Returns how much the reads may grow at the last observed resident size.
  size_t get_free_bytes() const;
  size_t get_throttled_write_bytes() const { return limit_bytes_ / 32; }

  /// Returns the fraction of the write buffers' share that is in use. Metadata and tablet state,
  /// which no flush releases, reduce that share.
  double get_write_pressure(const StorageMemoryUsage& storage, size_t tablet_state_bytes) const;
  /// Returns the size of the dirty pages from which writes are deferred, which leaves half of what
  /// the buffers hold before a flush to deferred writes and undo.
  size_t get_dirty_page_bytes(const MemoryUsage& usage) const;
  size_t get_block_cache_bytes(const MemoryUsage& usage) const;

 private:
  /// Returns usable_bytes_, or less if reserved_bytes_ leave less of the heap.
  size_t get_accountable_bytes() const;
  size_t get_buffer_share_bytes(const StorageMemoryUsage& storage, size_t tablet_state_bytes) const;

  size_t limit_bytes_;
  size_t max_usable_bytes_;
  /// The target for MemoryUsage::get_total_bytes: at least a quarter of the limit.
  size_t usable_bytes_;
  size_t resident_bytes_ = 0;
  /// The highest resident size of the last seconds, and when it was observed.
  size_t peak_resident_bytes_ = 0;
  MonotonicTime peak_time_;
  std::optional<MonotonicTime> observation_time_;
  /// The most that entries in transit and unaccounted objects have taken in the last seconds, when
  /// that was, and how much of it no account has now.
  size_t peak_transient_bytes_ = 0;
  MonotonicTime peak_transient_time_;
  size_t reserved_bytes_ = 0;
  size_t pinned_bytes_ = 0;
  /// Of the previous interval and of the one since base_interval_time_.
  std::array<size_t, 2> base_pinned_minima_{};
  std::optional<MonotonicTime> base_interval_time_;
  /// The first of the consecutive observations at which too much was pinned.
  std::optional<MonotonicTime> excess_time_;
  bool is_full_ = false;
};

}  // namespace nyala
