// Keeps page faults of a growing heap away from the threads that serve requests.
#pragma once

#include <cstddef>
#include <thread>

namespace nyala {

/// Once the process is large, a background thread gives its heap huge pages and keeps the part that
/// the allocator will use next resident. Huge pages make scans and writes faster, but the first
/// access to one takes up to 10 ms in a virtual machine. See journal/design/page-faults.md.
///
/// Requires an allocator that reuses its lowest free addresses and keeps freed memory resident.
class HeapPrefaulter {
 public:
  /// Adds no memory once the process is above `limit_bytes`.
  explicit HeapPrefaulter(size_t limit_bytes);

 private:
  std::jthread thread_;
};

}  // namespace nyala
