// The bound on the memory and time that writes take between two admissions. See
// TabletStore::start_slice.
#pragma once

#include <optional>

#include "common/ids.h"
#include "storage/cache/memory_account.h"

namespace nyala::storage {

/// Not thread-safe.
class Slice {
 public:
  static constexpr size_t kMaxGrowthBytes = 4 << 20;

  explicit Slice(const MemoryAccounts& accounts) : min_buffer_bytes_(accounts.get_buffer_bytes()) {}

  /// Call it after each row.
  void observe_buffers(const MemoryAccounts& accounts) {
    const size_t buffer_bytes = accounts.get_buffer_bytes();
    // A concurrent flush may have released some.
    min_buffer_bytes_ = std::min(min_buffer_bytes_, buffer_bytes);
    has_ended_ |= buffer_bytes - min_buffer_bytes_ > kMaxGrowthBytes;
  }
  /// Call it every few rows. The time counts from the first call, so every slice makes progress.
  void observe_time(MonotonicTime now) {
    if (!end_time_) end_time_ = now + kMaxDuration;
    has_ended_ |= now > *end_time_;
  }
  void mark_ended() { has_ended_ = true; }
  bool has_ended() const { return has_ended_; }

 private:
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(100);

  std::optional<MonotonicTime> end_time_;
  size_t min_buffer_bytes_;
  bool has_ended_ = false;
};

}  // namespace nyala::storage
