// Keeps pageable metadata in memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace nyala::storage {

using PinCount = std::atomic<uint32_t>;

/// Increments a count for its lifetime. Construct it under the store's mutex. Destroying it needs
/// no mutex, but the count must still exist.
class MetadataPin {
 public:
  MetadataPin() = default;
  explicit MetadataPin(PinCount& count) : count_(&count) {
    count.fetch_add(1, std::memory_order_relaxed);
  }
  MetadataPin(MetadataPin&& other) noexcept : count_(std::exchange(other.count_, nullptr)) {}
  MetadataPin& operator=(MetadataPin other) noexcept {
    std::swap(count_, other.count_);
    return *this;
  }
  ~MetadataPin() {
    if (count_ != nullptr) count_->fetch_sub(1, std::memory_order_release);
  }

  bool is_pin_of(const PinCount& count) const { return count_ == &count; }

 private:
  PinCount* count_ = nullptr;
};

}  // namespace nyala::storage
