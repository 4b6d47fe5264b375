#include "tserver/flow/memory_budget.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/process/machine_resources.h"

namespace nyala {
namespace {

/// Memory use rises and falls with each flush, so the shares grow only by what the peaks leave.
constexpr Duration kPeakHoldTime = std::chrono::seconds(3);
/// The temporary objects of a flush or of a large request count as pinned too.
constexpr Duration kMinExcessDuration = std::chrono::milliseconds(500);
/// At their initial speed, the shares would take up the free memory in this time.
constexpr std::chrono::duration<double> kGrowthTime{4};
/// A merge holds one column of up to 8 rowsets, so under a small limit rowsets shrink in
/// proportion. The smaller they are, the more often the disorder of a parallel load causes a merge.
constexpr size_t kMaxRowsetDivisor = 4;
constexpr size_t kMinSplitBytes = size_t{12} << 20;

/// The room above the target is for bursts of reads, which arrive faster than evicted memory is
/// returned.
size_t get_target_bytes(size_t limit_bytes) {
  return limit_bytes - std::clamp(size_t{400} << 20, limit_bytes / 10, limit_bytes / 5);
}

size_t subtract_saturating(size_t left, size_t right) { return left - std::min(left, right); }

}  // namespace

size_t MemoryUsage::get_total_bytes() const {
  return storage.buffer_bytes + storage.metadata_bytes + storage.block_cache_bytes +
         tablet_state_bytes + log_bytes + scan_bytes + scan_cache_bytes + socket_bytes +
         throttled_write_bytes;
}

MemoryBudget::MemoryBudget(size_t limit_bytes, size_t base_bytes)
    : limit_bytes_(limit_bytes),
      max_usable_bytes_(
          std::max(limit_bytes / 4, subtract_saturating(limit_bytes / 4 * 3, base_bytes))),
      usable_bytes_(max_usable_bytes_) {}

void MemoryBudget::observe_resident_bytes(size_t resident_bytes, size_t used_bytes,
                                          MonotonicTime now) {
  resident_bytes_ = resident_bytes;
  if (resident_bytes >= peak_resident_bytes_ || now >= peak_time_ + kPeakHoldTime) {
    peak_resident_bytes_ = resident_bytes;
    peak_time_ = now;
  }
  const size_t min_usable_bytes = limit_bytes_ / 4;
  if (!observation_time_ && is_small())
    usable_bytes_ = std::midpoint(min_usable_bytes, max_usable_bytes_);
  const Duration elapsed = now - std::exchange(observation_time_, now).value_or(now);
  // Under a large limit, evicted pages leave gaps that the allocator reuses but cannot return, so
  // an excess may never go away. This term bounds the reduction at five times the excess.
  if (!is_small()) usable_bytes_ += (max_usable_bytes_ - usable_bytes_) / 20;
  const size_t target_bytes = get_target_bytes(limit_bytes_);
  // The gains are low because the resident size follows with a delay of several observations.
  if (resident_bytes > target_bytes) {
    usable_bytes_ = subtract_saturating(usable_bytes_, (resident_bytes - target_bytes) / 4);
  } else if (!is_small() || used_bytes > usable_bytes_ / 2) {
    const auto free_bytes =
        static_cast<double>(subtract_saturating(target_bytes, peak_resident_bytes_));
    usable_bytes_ += static_cast<size_t>(free_bytes * std::min(elapsed / kGrowthTime, 0.25));
  }
  usable_bytes_ = std::clamp(usable_bytes_, min_usable_bytes, max_usable_bytes_);
}

void MemoryBudget::observe_heap_bytes(size_t heap_bytes, const MemoryUsage& usage,
                                      MonotonicTime now) {
  const size_t unaccounted_bytes = subtract_saturating(heap_bytes, usage.get_total_bytes());
  const size_t transit_bytes = usage.log_bytes + usage.socket_bytes + usage.throttled_write_bytes;
  if (unaccounted_bytes + transit_bytes >= peak_transient_bytes_ ||
      now >= peak_transient_time_ + kPeakHoldTime) {
    peak_transient_bytes_ = unaccounted_bytes + transit_bytes;
    peak_transient_time_ = now;
  }
  reserved_bytes_ = peak_transient_bytes_ - transit_bytes;
  pinned_bytes_ = usage.storage.metadata_bytes + usage.tablet_state_bytes + unaccounted_bytes;
  if (pinned_bytes_ <= get_max_pinned_bytes(limit_bytes_)) {
    excess_time_.reset();
  } else if (!excess_time_) {
    excess_time_ = now;
  }
  is_full_ = excess_time_ && now >= *excess_time_ + kMinExcessDuration;
}

void MemoryBudget::observe_replica_bytes(size_t replica_bytes, MonotonicTime now) {
  const size_t base_bytes = subtract_saturating(pinned_bytes_, replica_bytes);
  auto& [previous_minimum, minimum] = base_pinned_minima_;
  if (!base_interval_time_) minimum = base_bytes;
  if (!base_interval_time_ || now >= *base_interval_time_ + kPeakHoldTime) {
    previous_minimum = std::exchange(minimum, base_bytes);
    base_interval_time_ = now;
  }
  minimum = std::min(minimum, base_bytes);
}

Result<void> MemoryBudget::check_pinned_bytes() const {
  if (!is_full_) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the tablet server's memory is full: pinned_bytes={} max_pinned_bytes={}; "
                    "delete data, add servers or raise --memory-limit",
                    pinned_bytes_, get_max_pinned_bytes(limit_bytes_));
}

StorageOptions MemoryBudget::fit_storage_options(StorageOptions options) const {
  options.block_cache_bytes = get_block_cache_bytes({});
  options.dirty_page_limit_bytes = get_dirty_page_bytes({});
  options.heap_limit_bytes = max_usable_bytes_;
  options.dictionary_limit_bytes = limit_bytes_ / 16;
  options.max_block_string_bytes =
      std::min(options.max_block_string_bytes, std::max(limit_bytes_ / 20, kMinSplitBytes));
  const size_t divisor = std::clamp<size_t>(kSmallLimitBytes / limit_bytes_, 1, kMaxRowsetDivisor);
  options.max_rowset_row_count /= divisor;
  options.max_rowset_string_bytes /= divisor;
  return options;
}

size_t MemoryBudget::get_free_bytes() const {
  return subtract_saturating(std::midpoint(get_target_bytes(limit_bytes_), limit_bytes_),
                             resident_bytes_);
}

NetworkMemoryLimits MemoryBudget::get_network_limits() const {
  return {.connection_bytes = limit_bytes_ / 8,
          .request_bytes = limit_bytes_ / 32,
          .max_request_bytes = limit_bytes_ / 8,
          .response_bytes = get_scan_bytes() / 8};
}

size_t MemoryBudget::get_log_cache_bytes() const {
  return std::min(limit_bytes_ / 32, size_t{64} << 20);
}

size_t MemoryBudget::get_unapplied_log_bytes() const {
  return std::min(limit_bytes_ / 24, size_t{256} << 20);
}

size_t MemoryBudget::get_accountable_bytes() const {
  return std::min(usable_bytes_, subtract_saturating(max_usable_bytes_, reserved_bytes_));
}

size_t MemoryBudget::get_buffer_share_bytes(const StorageMemoryUsage& storage,
                                            size_t tablet_state_bytes) const {
  return std::max(limit_bytes_ / 8,
                  subtract_saturating(get_accountable_bytes() / 5 * 3,
                                      storage.metadata_bytes + tablet_state_bytes));
}

double MemoryBudget::get_write_pressure(const StorageMemoryUsage& storage,
                                        size_t tablet_state_bytes) const {
  return static_cast<double>(storage.buffer_bytes) /
         static_cast<double>(get_buffer_share_bytes(storage, tablet_state_bytes));
}

size_t MemoryBudget::get_dirty_page_bytes(const MemoryUsage& usage) const {
  const auto share_bytes =
      static_cast<double>(get_buffer_share_bytes(usage.storage, usage.tablet_state_bytes));
  return static_cast<size_t>(share_bytes * kFlushPressure / 2);
}

size_t MemoryBudget::get_block_cache_bytes(const MemoryUsage& usage) const {
  const size_t other_bytes = usage.get_total_bytes() - usage.storage.block_cache_bytes;
  return std::max(limit_bytes_ / 16, subtract_saturating(get_accountable_bytes(), other_bytes));
}

}  // namespace nyala
