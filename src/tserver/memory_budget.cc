#include "tserver/memory_budget.h"

#include <algorithm>

namespace nyala {
namespace {

size_t subtract_saturating(size_t left, size_t right) { return left - std::min(left, right); }

}  // namespace

size_t MemoryUsage::get_total_bytes() const {
  return storage.buffer_bytes + storage.metadata_bytes + storage.block_cache_bytes +
         retry_record_bytes + log_bytes + scan_bytes + throttled_write_bytes;
}

MemoryBudget::MemoryBudget(size_t limit_bytes)
    : limit_bytes_(limit_bytes), usable_bytes_(limit_bytes / 4 * 3) {}

void MemoryBudget::observe_resident_bytes(size_t resident_bytes) {
  // The gains are low because the resident size follows with a delay of several observations.
  const size_t target_bytes = limit_bytes_ / 10 * 9;
  // Under a large limit, evicted pages leave gaps that the allocator reuses but cannot return, so
  // an excess may never go away. This term bounds the reduction at five times the excess.
  if (limit_bytes_ >= kSmallLimitBytes)
    usable_bytes_ += (limit_bytes_ / 4 * 3 - usable_bytes_) / 20;
  const size_t adjusted_bytes =
      resident_bytes > target_bytes
          ? subtract_saturating(usable_bytes_, (resident_bytes - target_bytes) / 4)
          : usable_bytes_ + (target_bytes - resident_bytes) / 16;
  usable_bytes_ = std::clamp(adjusted_bytes, limit_bytes_ / 4, limit_bytes_ / 4 * 3);
}

size_t MemoryBudget::get_log_cache_bytes() const {
  return std::min(limit_bytes_ / 32, size_t{64} << 20);
}

size_t MemoryBudget::get_unapplied_log_bytes() const {
  return std::min(limit_bytes_ / 12, size_t{256} << 20);
}

size_t MemoryBudget::get_buffer_share_bytes(const StorageMemoryUsage& storage,
                                            size_t retry_record_bytes) const {
  return std::max(
      limit_bytes_ / 8,
      subtract_saturating(usable_bytes_ / 5 * 3, storage.metadata_bytes + retry_record_bytes));
}

double MemoryBudget::get_write_pressure(const StorageMemoryUsage& storage,
                                        size_t retry_record_bytes) const {
  return static_cast<double>(storage.buffer_bytes) /
         static_cast<double>(get_buffer_share_bytes(storage, retry_record_bytes));
}

size_t MemoryBudget::get_dirty_page_bytes(const MemoryUsage& usage) const {
  const auto share_bytes =
      static_cast<double>(get_buffer_share_bytes(usage.storage, usage.retry_record_bytes));
  return static_cast<size_t>(share_bytes * kFlushPressure / 2);
}

size_t MemoryBudget::get_block_cache_bytes(const MemoryUsage& usage) const {
  const size_t other_bytes = usage.get_total_bytes() - usage.storage.block_cache_bytes;
  return std::max(limit_bytes_ / 16, subtract_saturating(usable_bytes_, other_bytes));
}

}  // namespace nyala
