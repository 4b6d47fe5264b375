#include "storage/read/read_ahead.h"

namespace nyala::storage {

ReadAhead::~ReadAhead() {
  if (transient_blocks_.empty()) return;
  const StoreLock lock(state_.mutex);
  release_slots();
}

bool ReadAhead::should_admit(Block& block) {
  if (state_.context.environment.should_inject_fault("storage.bypass_cache")) return false;
  if (requires_admission_ || !state_.context.is_cache_full()) return true;
  if (std::exchange(missed_block_id_, block.id) != block.id)
    is_repeated_miss_ = std::exchange(block.has_recent_miss, true);
  if (is_repeated_miss_) return true;
  if (!is_sampled_) is_sampled_ = state_.context.draw_admission();
  return *is_sampled_;
}

void ReadAhead::expect_column(const ColumnInfo& column) {
  if (!std::ranges::contains(columns_, &column)) columns_.push_back(&column);
}

Result<void> ReadAhead::load_slots(StoreLock& lock, Rowset& rowset,
                                   std::span<Block* const> blocks) {
  lock.assert_held(state_.mutex);
  release_slots();
  if (should_admit(*blocks.front())) {
    for (Block* block : blocks) block->page_list_usage.record_costly_use();
  } else {
    transient_rowset_ = &rowset;
    std::ranges::remove_copy_if(blocks, std::back_inserter(transient_blocks_), &Block::has_slots);
  }
  return try_load_slots(state_, lock, blocks);
}

void ReadAhead::release_slots() {
  if (transient_blocks_.empty()) return;
  transient_rowset_->statistics.refresh_changed_blocks();
  for (Block* block : transient_blocks_) block->try_evict_slots();
  transient_blocks_.clear();
}

Result<void> ReadAhead::fill_buffer(StoreLock& lock, std::span<Block* const> blocks) {
  std::vector<std::shared_ptr<const StoredPageList>> page_lists;
  std::vector<std::pair<const StoredPageList*, uint32_t>> absent_pages;
  for (const Block* block : blocks) {
    if (block->stored_pages == nullptr) continue;
    page_lists.push_back(block->stored_pages);
    for (const ColumnInfo* column : columns_) {
      if (block->has_page(column->slot)) continue;
      absent_pages.emplace_back(block->stored_pages.get(), column->slot);
    }
  }
  return run_unlocked(lock, [&] {
    std::vector<Extent> extents;
    extents.reserve(absent_pages.size());
    for (const auto& [page_list, slot] : absent_pages) {
      StoredPage page = page_list->get_page(slot);
      if (page.base) extents.push_back(std::move(page.base));
      if (page.delta) extents.push_back(std::move(page.delta));
    }
    return buffer_.load_extents(extents, state_.context.get_read_ahead_bytes());
  });
}

bool ReadAhead::should_read_ahead(const Block& block, const ColumnInfo& column) {
  // The first misses say little about the next blocks.
  constexpr size_t kAssumedHitCount = 4;
  if (block.stored_pages == nullptr || std::ranges::contains(columns_, &column)) return true;
  sparse_miss_counts_.resize(std::max<size_t>(sparse_miss_counts_.size(), column.slot + 1));
  return ++sparse_miss_counts_[column.slot] * kRequestCostBytes >=
         (block_count_ + kAssumedHitCount) * block.stored_pages->get_page(column.slot).base.size;
}

Result<void> ReadAhead::prepare_buffer(StoreLock& lock, std::span<Block* const> blocks,
                                       const ColumnInfo& column) {
  const Block& block = *blocks.front();
  expect_column(column);
  if (block.stored_pages == nullptr) return {};
  const StoredPage stored = block.stored_pages->get_page(column.slot);
  if (buffer_.contains_extent(stored.base) && buffer_.contains_extent(stored.delta)) return {};
  // The buffer may not have room for every column.
  std::iter_swap(columns_.begin(), std::ranges::find(columns_, &column));
  return fill_buffer(lock, blocks);
}

Result<Value> ReadAhead::load_cell(StoreLock& lock, Block& block, const ColumnInfo& column,
                                   size_t row) {
  lock.assert_held(state_.mutex);
  RETURN_IF_ERROR(prepare_buffer(lock, std::array{&block}, column));
  if (const BlockImage image = block.get_image();
      image.pages != nullptr && !block.has_page(column.slot)) {
    ASSIGN_OR_RETURN(Value value, run_unlocked(lock, [&] {
                       return read_stored_cell(state_.context, image, column, row, buffer_);
                     }));
    if (!block.has_page(column.slot) && block.stored == image.block &&
        !state_.is_column_released(column)) {
      return value;
    }
  }
  ASSIGN_OR_RETURN(const Page page, load_page(lock, std::array{&block}, column));
  return copy_value(page.get_value(row));
}

Result<Page> ReadAhead::load_page(StoreLock& lock, std::span<Block* const> blocks,
                                  const ColumnInfo& column, bool is_sparse) {
  lock.assert_held(state_.mutex);
  Block& block = *blocks.front();
  if (!is_sparse || should_read_ahead(block, column))
    RETURN_IF_ERROR(prepare_buffer(lock, blocks, column));
  RETURN_IF_ERROR(
      load_absent_pages(state_, lock, block, std::array{&column}, LoadMode::kMayBlock, &buffer_));
  Slot& slot = block.slots[column.slot];
  Page page = slot.page;
  if (!slot.is_dirty && block.pin_count == 0 && !should_admit(block)) block.release_page(slot);
  return page;
}

}  // namespace nyala::storage
