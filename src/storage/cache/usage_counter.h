// The CLOCK eviction policy.
#pragma once

#include <cstdint>

namespace nyala::storage {

/// The state of the CLOCK eviction policy for one cached object.
class UsageCounter {
 public:
  void record_use() {
    if (count_ < kMaxCount) ++count_;
  }
  /// For an object that takes far longer to load than others of its size.
  void record_costly_use() { count_ = kMaxCount; }
  bool has_recent_use() const { return count_ != 0; }
  /// Returns true if the object has aged enough to be evicted.
  bool advance_age() {
    if (count_ == 0) return true;
    --count_;
    return false;
  }

 private:
  static constexpr uint8_t kMaxCount = 7;

  uint8_t count_ = 0;
};

}  // namespace nyala::storage
