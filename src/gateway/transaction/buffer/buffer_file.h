// An unnamed temporary file in the data directory. It disappears with its process.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nyala {

/// Requires C++ mode. Every method throws on an I/O error.
class BufferFile {
 public:
  BufferFile();
  ~BufferFile();
  BufferFile(const BufferFile&) = delete;
  BufferFile& operator=(const BufferFile&) = delete;

  /// Returns the offset of `bytes`.
  uint64_t append_bytes(std::string_view bytes);
  std::string read_bytes(uint64_t offset, size_t size_bytes) const;
  /// Allocates the file as zeros and maps it. The mapping outlives this object, until munmap.
  void* map_zeros(size_t size_bytes);

 private:
  int descriptor_ = -1;
  uint64_t size_bytes_ = 0;
};

/// Returns zeroed memory. Above `max_heap_bytes` it is mapped from a BufferFile, so that the kernel
/// can evict it. Requires C++ mode.
void* allocate_spillable_memory(size_t size_bytes, size_t max_heap_bytes);
/// Takes the same sizes as the allocation. Raises no error.
void free_spillable_memory(void* memory, size_t size_bytes, size_t max_heap_bytes);

/// For the containers that grow with the number of a transaction's statements.
template <class T>
struct SpillAllocator {
  using value_type = T;
  static constexpr size_t kMaxHeapBytes = 16 << 20;

  SpillAllocator() = default;
  template <class Other>
  SpillAllocator(const SpillAllocator<Other>&) {}

  T* allocate(size_t count) {
    return static_cast<T*>(allocate_spillable_memory(count * sizeof(T), kMaxHeapBytes));
  }
  void deallocate(T* memory, size_t count) {
    free_spillable_memory(static_cast<void*>(memory), count * sizeof(T), kMaxHeapBytes);
  }

  friend bool operator==(SpillAllocator, SpillAllocator) = default;
};

template <class T>
using SpillVector = std::vector<T, SpillAllocator<T>>;

}  // namespace nyala
