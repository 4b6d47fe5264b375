// Append-only storage for the bytes of strings.
#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <vector>

#include "exec/block_cursor.h"
#include "storage/cache/memory_account.h"

namespace nyala::storage {

/// Stored strings never move. Not thread-safe.
class StringArena {
 public:
  StringArena() = default;
  StringArena(StringArena&&) = default;

  /// Keeps the strings of `other` alive. Requires an empty arena. It appends only to new chunks, so
  /// the two arenas may be used by different threads.
  void share_chunks(const StringArena& other) {
    chunks_ = other.chunks_;
    size_bytes_ = other.size_bytes_;
  }

  /// Returns a copy of `bytes` that is readable for kVectorPaddingBytes past its end.
  std::string_view store_string(std::string_view bytes) {
    if (bytes.size() > free_size_ || free_ == nullptr) {
      reserve_bytes(
          std::max(bytes.size(), std::clamp(size_bytes_ / 8, kMinChunkBytes, kMaxChunkBytes)));
    }
    const std::string_view stored(free_, bytes.copy(free_, bytes.size()));
    free_ += bytes.size();
    free_size_ -= bytes.size();
    return stored;
  }

  /// Starts a chunk of at least `size` bytes.
  void reserve_bytes(size_t size) {
    const size_t allocation_size = get_allocation_size(size + kVectorPaddingBytes + kControlBytes);
    chunks_.push_back(std::make_shared_for_overwrite<char[]>(allocation_size - kControlBytes));
    free_ = chunks_.back().get();
    free_size_ = allocation_size - kControlBytes - kVectorPaddingBytes;
    size_bytes_ += allocation_size;
  }

  void clear_strings() {
    chunks_.clear();
    free_ = nullptr;
    free_size_ = size_bytes_ = 0;
  }

  size_t get_size_bytes() const { return size_bytes_; }

 private:
  /// What std::shared_ptr adds to an allocation.
  static constexpr size_t kControlBytes = 32;
  static constexpr size_t kMinChunkBytes = 160;
  static constexpr size_t kMaxChunkBytes = 256 << 10;

  std::vector<std::shared_ptr<char[]>> chunks_;
  size_t size_bytes_ = 0;
  char* free_ = nullptr;
  size_t free_size_ = 0;
};

}  // namespace nyala::storage
