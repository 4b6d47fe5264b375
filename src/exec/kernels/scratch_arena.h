// Memory for the intermediate values of one block.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "exec/block_cursor.h"

namespace nyala::exec {

/// A bump allocator. Arrays are uninitialized, aligned to a vector and padded for the kernels.
class ScratchArena {
 public:
  template <class T>
  T* allocate_array(size_t count) {
    return static_cast<T*>(allocate_bytes(count * sizeof(T)));
  }

  void* allocate_bytes(size_t size_bytes) {
    size_bytes = (size_bytes + 2 * kVectorPaddingBytes - 1) & ~(kVectorPaddingBytes - 1);
    if (size_bytes > remaining_bytes_) [[unlikely]] {
      advance_chunk(size_bytes);
    }
    remaining_bytes_ -= size_bytes;
    return std::exchange(next_, next_ + size_bytes);
  }

  /// Returns room for one string, next to the previous one, without alignment or padding.
  char* allocate_characters(size_t count) {
    if (count >= free_character_count_) {
      constexpr size_t kMinCharacterCount = 4096;
      free_character_count_ = std::max(count + 1, kMinCharacterCount);
      next_character_ = allocate_array<char>(free_character_count_);
    }
    free_character_count_ -= count;
    return std::exchange(next_character_, next_character_ + count);
  }
  /// Frees the last allocate_characters from `end` on.
  void return_characters(char* end) {
    free_character_count_ += std::exchange(next_character_, end) - end;
  }

  /// Invalidates every array, and keeps the memory for reuse.
  void release_arrays() {
    used_chunk_count_ = 0;
    remaining_bytes_ = 0;
    free_character_count_ = 0;
  }

  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Chunk {
    std::unique_ptr<std::byte[]> bytes;
    size_t size_bytes = 0;
  };

  void advance_chunk(size_t min_size_bytes);

  std::vector<Chunk> chunks_;
  size_t used_chunk_count_ = 0;
  std::byte* next_ = nullptr;
  size_t remaining_bytes_ = 0;
  size_t size_bytes_ = 0;
  char* next_character_ = nullptr;
  size_t free_character_count_ = 0;
};

}  // namespace nyala::exec
