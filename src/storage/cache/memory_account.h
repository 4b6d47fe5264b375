// Counters of memory use.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace nyala::storage {

/// Returns the memory that an allocation of `size` bytes occupies. Allocators such as mimalloc have
/// four size classes between powers of two.
constexpr size_t get_allocation_size(size_t size) {
  const size_t step = std::max<size_t>(std::bit_floor(size) / 4, 16);
  return (size + step - 1) / step * step;
}

/// A byte count whose changes also apply to its parent. Thread-safe.
class MemoryAccount {
 public:
  /// The users of the account enforce `limit_bytes`.
  explicit MemoryAccount(MemoryAccount* parent = nullptr, size_t limit_bytes = SIZE_MAX)
      : parent_(parent), limit_bytes_(limit_bytes) {}

  void add_bytes(int64_t difference) {
    bytes_.fetch_add(difference, std::memory_order_relaxed);
    if (parent_ != nullptr) parent_->add_bytes(difference);
  }
  size_t get_bytes() const { return static_cast<size_t>(bytes_.load(std::memory_order_relaxed)); }
  size_t get_limit_bytes() const { return limit_bytes_; }

 private:
  std::atomic<int64_t> bytes_ = 0;
  MemoryAccount* parent_;
  size_t limit_bytes_;
};

/// The share of one object in an account, which is returned at destruction. Not thread-safe.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryAccount& account) : account_(account) {}
  MemoryCharge(const MemoryCharge&) = delete;
  ~MemoryCharge() { set_bytes(0); }

  void set_bytes(size_t bytes) {
    if (bytes != bytes_) account_.add_bytes(static_cast<int64_t>(bytes - bytes_));
    bytes_ = bytes;
  }
  size_t get_bytes() const { return bytes_; }

 private:
  MemoryAccount& account_;
  size_t bytes_ = 0;
};

/// The accounts behind the members of StorageMemoryUsage.
struct MemoryAccounts {
  MemoryAccounts() = default;
  explicit MemoryAccounts(MemoryAccounts* parent)
      : dirty_pages(&parent->dirty_pages),
        undo(&parent->undo),
        unsaved_metadata(&parent->unsaved_metadata),
        caller_buffers(&parent->caller_buffers),
        metadata(&parent->metadata),
        cache(&parent->cache) {}

  size_t get_buffer_bytes() const {
    return dirty_pages.get_bytes() + undo.get_bytes() + unsaved_metadata.get_bytes() +
           caller_buffers.get_bytes();
  }

  void record_block(int64_t string_bytes) {
    int64_t maximum = max_block_string_bytes.load(std::memory_order_relaxed);
    while (string_bytes > maximum &&
           !max_block_string_bytes.compare_exchange_weak(maximum, string_bytes)) {
    }
  }

  /// The highest BlockSummary::string_bytes so far. It does not apply to the parent.
  std::atomic<int64_t> max_block_string_bytes = 0;
  MemoryAccount dirty_pages;
  MemoryAccount undo;
  /// Directories and slots that cannot be evicted before the next flush.
  MemoryAccount unsaved_metadata;
  MemoryAccount caller_buffers;
  MemoryAccount metadata;
  MemoryAccount cache;
};

/// The memory of pageable metadata. It is part of the cache, or of the buffers while it describes
/// unsaved changes. Not thread-safe.
class PageableCharge {
 public:
  explicit PageableCharge(MemoryAccounts& accounts) : accounts_(accounts) {}
  PageableCharge(const PageableCharge&) = delete;
  ~PageableCharge() { set_state(0, 0); }

  void set_state(size_t size_bytes, size_t unsaved_count) {
    if (is_unsaved() != (unsaved_count != 0)) {
      get_account().add_bytes(-int64_t{std::exchange(size_bytes_, 0)});
    }
    unsaved_count_ = static_cast<uint32_t>(unsaved_count);
    if (size_bytes == size_bytes_) return;
    get_account().add_bytes(static_cast<int64_t>(size_bytes) - size_bytes_);
    size_bytes_ = static_cast<uint32_t>(size_bytes);
  }
  void add_state(int64_t size_bytes, int unsaved_count) {
    set_state(size_bytes_ + size_bytes, int64_t{unsaved_count_} + unsaved_count);
  }
  bool is_unsaved() const { return unsaved_count_ != 0; }

 private:
  MemoryAccount& get_account() {
    return is_unsaved() ? accounts_.unsaved_metadata : accounts_.cache;
  }

  MemoryAccounts& accounts_;
  uint32_t size_bytes_ = 0;
  uint32_t unsaved_count_ = 0;
};

}  // namespace nyala::storage
