// Brings pages into the block cache.
#pragma once

#include <span>

#include "storage/store_state.h"

namespace nyala::storage {

enum class LoadMode : uint8_t {
  kMayBlock,
  /// Returns kUnavailable instead of loading anything.
  kCachedOnly,
};

using ColumnSpan = std::span<const ColumnInfo* const>;

/// Returns the error of LoadMode::kCachedOnly.
inline std::unexpected<Error> make_not_cached_error() {
  return std::unexpected(Error{ErrorCode::kUnavailable, "not cached"});
}

/// Takes the store's writer_mutex. With kCachedOnly it does not wait, and may return false.
inline bool lock_writer(StoreState& state, LoadMode mode)
    ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true, state.writer_mutex) {
  if (mode == LoadMode::kMayBlock) {
    state.writer_mutex.lock();
    return true;
  }
  return !state.context.environment.should_inject_fault("storage.apply_not_cached") &&
         state.writer_mutex.try_lock();
}

/// Increments a pin count for its lifetime. Construct and destroy it under the store's mutex.
class ScopedPin {
 public:
  explicit ScopedPin(uint32_t& pin_count) : pin_count_(pin_count) { ++pin_count_; }
  ScopedPin(const ScopedPin&) = delete;
  ~ScopedPin() { --pin_count_; }

 private:
  uint32_t& pin_count_;
};

/// Reads a page without caching it. If `block` is null or lacks the page, returns `row_count`
/// default values. Blocks. Errors: kCorruption, kIoError.
Result<Page> read_stored_page(SharedContext& context, const StoredBlock* block,
                              const ColumnInfo& column, size_t row_count);

/// The slow path of load_pages.
Result<void> load_absent_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// On success, the pages of `columns` are present until `lock` is next released. It may release
/// `lock` meanwhile, which invalidates references to slots.
/// Errors: kCorruption, kIoError, and kSchemaMismatch if a flush has released a dropped column.
inline Result<void> load_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode = LoadMode::kMayBlock)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  bool are_all_present = true;
  for (const ColumnInfo* column : columns) {
    Slot& slot = block.slots[column->slot];
    slot.usage.record_use();
    are_all_present &= static_cast<bool>(slot.page);
  }
  if (are_all_present) return {};
  return load_absent_pages(state, lock, block, columns, mode);
}

}  // namespace nyala::storage
