// Brings pages into the block cache.
#pragma once

#include <span>

#include "storage/cache/metadata_loader.h"
#include "storage/format/extent_buffer.h"

namespace nyala::storage {

using ColumnSpan = std::span<const ColumnInfo* const>;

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

/// Reads a page without caching it. If `image` has no page list or lacks the page, returns
/// `row_count` default values. Blocks. Errors: kCorruption, kIoError.
Result<Page> read_stored_page(SharedContext& context, const BlockImage& image,
                              const ColumnInfo& column, size_t row_count,
                              const ExtentBuffer& buffer);

/// The same for one row of a saved block.
Result<Value> read_stored_cell(SharedContext& context, const BlockImage& image,
                               const ColumnInfo& column, size_t row, const ExtentBuffer& buffer);

/// The slow path of load_pages. Without a `buffer`, it reads the pages in one batch.
Result<void> load_absent_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode, const ExtentBuffer* buffer = nullptr)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// On success, the slots and the pages of `columns` are present until `lock` is next released. It
/// may release `lock` meanwhile, which invalidates references to slots. Errors: kCorruption,
/// kIoError, and kSchemaMismatch if a flush has released a dropped column.
inline Result<void> load_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode = LoadMode::kMayBlock)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (!block.has_slots()) [[unlikely]] {
    return load_absent_pages(state, lock, block, columns, mode);
  }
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
