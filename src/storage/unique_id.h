// Identifiers for the keys of in-memory caches.
#pragma once

#include <atomic>
#include <cstdint>

namespace nyala::storage {

/// Returns a positive number that is unique in the process. Only its order among others may
/// affect behavior, because it depends on what else the process has done.
inline uint64_t allocate_unique_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

}  // namespace nyala::storage
