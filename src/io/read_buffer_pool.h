// Memory for file reads. See journal/design/direct-reads.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace nyala {

/// Returns memory to its ReadBufferPool.
struct ReadBufferDeleter {
  void operator()(char* memory) const;

  /// Null for memory from the heap.
  std::atomic<uint64_t>* used_units = nullptr;
  uint64_t unit_mask = 0;
  /// For memory from the heap: the distance from the start of its allocation.
  size_t padding_bytes = 0;
};

/// Some bytes of a file. It must not outlive its pool.
struct ReadBuffer {
  std::unique_ptr<char[], ReadBufferDeleter> allocation;
  /// Within `allocation`.
  std::span<char> bytes;
};

/// Its memory is in huge pages, to which a disk transfers with far fewer segments. It is shared by
/// all threads, whereas the allocator would keep memory for each size of buffer in each thread.
/// Thread-safe.
class ReadBufferPool {
 public:
  /// Only the part of `capacity_bytes` that has been in use is resident.
  explicit ReadBufferPool(size_t capacity_bytes);
  ReadBufferPool(const ReadBufferPool&) = delete;
  ~ReadBufferPool();

  /// The result's `bytes` are the first `size_bytes` of its allocation, and uninitialized. They
  /// come from the heap if the pool has no room. `alignment` is a power of two up to 16 KiB.
  ReadBuffer allocate_buffer(size_t size_bytes, size_t alignment = 1);

 private:
  std::span<char> mapping_;
  /// The aligned start within mapping_.
  char* memory_ = nullptr;
  /// One bit per unit, for each segment of 64 units. A buffer lies within one segment.
  std::vector<std::atomic<uint64_t>> used_units_;
};

}  // namespace nyala
