// One thread's recently freed objects, which are still in the processor's caches.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <new>

namespace nyala {

/// A stack of free objects for each size class. mimalloc reuses an object only after the others of
/// its page, which a thread that wakes up briefly finds evicted. Not thread-safe.
class ObjectCache {
 public:
  static constexpr size_t kMaxObjectBytes = 32 << 10;
  static constexpr size_t kMaxTotalBytes = 192 << 10;

  /// Returns the size to allocate, so that the object can later serve the same request.
  static constexpr size_t round_size(size_t size_bytes) {
    return size_bytes > kMaxObjectBytes ? size_bytes : get_class_bytes(find_class(size_bytes));
  }

  /// Returns the object of that size that was added last, or null.
  void* take_object(size_t size_bytes) {
    if (size_bytes > kMaxObjectBytes) return nullptr;
    const size_t index = find_class(size_bytes);
    FreeObject* const object = first_objects_[index];
    if (object == nullptr) return nullptr;
    first_objects_[index] = object->next;
    const auto class_bytes = static_cast<uint32_t>(get_class_bytes(index));
    stack_bytes_[index] -= class_bytes;
    total_bytes_ -= class_bytes;
    return object;
  }

  /// Returns false if the cache is full, or if size_bytes is not the size of a class.
  bool try_add_object(void* object, size_t size_bytes) {
    if (size_bytes > kMaxObjectBytes || total_bytes_ + size_bytes > kMaxTotalBytes) return false;
    const size_t index = find_class(size_bytes);
    if (get_class_bytes(index) != size_bytes || stack_bytes_[index] >= kFullStackBytes)
      return false;
    first_objects_[index] = new (object) FreeObject{first_objects_[index]};
    stack_bytes_[index] += static_cast<uint32_t>(size_bytes);
    total_bytes_ += size_bytes;
    return true;
  }

  /// Passes every object to `free_object(void*)`. The cache then accepts no more.
  template <class FreeFunction>
  void close_cache(FreeFunction free_object) {
    for (size_t index = 0; index < kClassCount; ++index) {
      while (void* object = take_object(get_class_bytes(index))) free_object(object);
    }
    total_bytes_ = kMaxTotalBytes;
  }

 private:
  struct FreeObject {
    FreeObject* next;
  };

  static constexpr size_t kFullStackBytes = 4 << 10;
  /// The sizes are 16, 32, 48 and 64, and then four for each doubling, as in mimalloc.
  static constexpr size_t kClassCount = 40;

  static constexpr size_t find_class(size_t size_bytes) {
    const size_t last_unit = (std::max<size_t>(size_bytes, 1) - 1) / 16;
    const size_t shift = std::bit_width(last_unit | 4) - 3;
    return 4 * shift + (last_unit >> shift);
  }
  static constexpr size_t get_class_bytes(size_t index) {
    const size_t shift = std::max<size_t>(index / 4, 1) - 1;
    return (index - 4 * shift + 1) * 16 << shift;
  }

  size_t total_bytes_ = 0;
  std::array<FreeObject*, kClassCount> first_objects_{};
  std::array<uint32_t, kClassCount> stack_bytes_{};
};

}  // namespace nyala
