#include "storage/read/row_copier.h"

#include <algorithm>

#include "storage/cache/page_loader.h"
#include "storage/index/key_lookup.h"

namespace nyala::storage {
namespace {

/// The objects on the path from a rowset to a value. Each holds the address of the next.
enum Depth : uint8_t { kBlock, kSlot, kCell, kString };
static_assert(kString + 1 == BlockDirectory::kRowDepthCount);

/// A batch takes no further block from this size on, so it stays below that of two blocks.
constexpr size_t kMaxBatchBytes = 256 << 10;

/// The strings of a larger block could take long to copy under the mutex.
constexpr int64_t kMaxStringBytes = 2 * kMaxBlockStringBytes;

bool is_within_ranges(const BlockSummary& summary, std::span<const KeyRange> key_ranges) {
  if (key_ranges.empty()) return true;
  const auto range = find_range_ending_after(key_ranges, summary.min_key);
  return range != key_ranges.end() && range->contains_key(summary.min_key) &&
         range->contains_key(summary.max_key);
}

}  // namespace

RowCopier::RowCopier(const Snapshot& snapshot, std::span<const ColumnId> column_ids)
    : snapshot_(snapshot) {
  for (const ColumnId id : column_ids) {
    const ColumnInfo* column = snapshot.layout->find_column(id);
    // The rows that share a long default would each get a copy of it.
    if (column == nullptr || column->has_long_default()) {
      has_all_columns_ = false;
    } else {
      columns_.push_back(column);
    }
  }
}

Block* RowCopier::find_block(IndexedRow position) const {
  const Rowset& rowset = *snapshot_.version->get_rowsets()[position.rowset_index];
  return position.block_index < rowset.blocks.size() ? rowset.blocks[position.block_index].get()
                                                     : nullptr;
}

void RowCopier::prefetch_rows(size_t depth, std::span<const IndexedRow> rows) const {
  const StoreLock lock(snapshot_.state->mutex);
  for (const IndexedRow position : rows) {
    const Block* block = find_block(position);
    if (block == nullptr) continue;
    if (depth == kBlock) {
      __builtin_prefetch(block);
      __builtin_prefetch(&block->summary.appended_at);
      continue;
    }
    if (!block->has_slots()) continue;
    if (depth == kSlot) {
      __builtin_prefetch(&block->slots[ColumnLayout::kDeletedSlot]);
      for (const ColumnInfo* column : columns_) __builtin_prefetch(&block->slots[column->slot]);
      continue;
    }
    for (const ColumnInfo* column : columns_) {
      const Page& page = block->slots[column->slot].page;
      if (!page || position.row >= page.get_row_count()) continue;
      if (depth == kCell) {
        page.prefetch_row(position.row);
      } else if (page.get_kind() == PageKind::kString && !page.is_null(position.row)) {
        __builtin_prefetch(page.get_string(position.row).data());
      }
    }
  }
}

bool RowCopier::is_current(const Block& block) const {
  if (!block.has_slots() || block.summary.appended_at > snapshot_.timestamp) return false;
  const auto is_current_slot = [&](size_t slot_index) {
    const Slot& slot = block.slots[slot_index];
    return slot.updated_at <= snapshot_.timestamp && !slot.has_deferred_cells;
  };
  return is_current_slot(ColumnLayout::kDeletedSlot) &&
         std::ranges::all_of(columns_, is_current_slot, &ColumnInfo::slot);
}

bool RowCopier::prepare_pages(StoreLock& lock, Rowset& rowset, Block& block) const {
  StoreState& state = *snapshot_.state;
  lock.assert_held(state.mutex);
  const auto is_present = [&](const ColumnInfo* column) {
    lock.assert_held(state.mutex);
    return block.slots[column->slot].page && !state.is_column_released(*column);
  };
  const auto has_pages = [&] {
    return (block.summary.deleted_row_count == 0 || block.has_page(ColumnLayout::kDeletedSlot)) &&
           std::ranges::all_of(columns_, is_present);
  };
  if (!is_current(block)) return false;
  if (has_pages()) return true;
  // A cursor never loads the page of a conjunct that statistics decide, and rarely those behind a
  // limit. So this loads them, but only for a share of the calls, which a single scan does not
  // feel.
  if (!state.context.draw_admission()) return false;
  const MetadataPin rowset_pin(rowset.pin_count);
  const MetadataPin slot_pin(block.slot_pin_count);
  // A cursor reports the error.
  return load_absent_pages(state, lock, block, columns_, LoadMode::kMayBlock) &&
         is_current(block) && has_pages();
}

size_t RowCopier::append_row(Block& block, size_t row, ColumnBatch& batch) const {
  size_t string_bytes = 0;
  for (size_t index = 0; index < columns_.size(); ++index) {
    Slot& slot = block.slots[columns_[index]->slot];
    slot.usage.record_use();
    const ValueView value = slot.page.get_value(row);
    batch.columns[index].append_value(value);
    string_bytes += get_string_size(value);
  }
  ++batch.row_count;
  return string_bytes;
}

void RowCopier::copy_rows(std::span<const IndexedRow> rows, std::span<const KeyRange> key_ranges,
                          ColumnBatch& batch, std::vector<BlockRange>& skipped_blocks) const {
  size_t batch_bytes = get_size_bytes(batch);
  StoreLock lock(snapshot_.state->mutex);
  for (auto begin = rows.begin(), end = begin; begin != rows.end(); begin = end) {
    end = std::find_if(begin, rows.end(),
                       [&](const IndexedRow& row) { return !row.is_in_block_of(*begin); });
    Rowset& rowset = *snapshot_.version->get_rowsets()[begin->rowset_index];
    Block* block = find_block(*begin);
    if (!has_all_columns_ || batch_bytes >= kMaxBatchBytes || rowset.is_inherited ||
        block == nullptr || block->summary.string_bytes > kMaxStringBytes ||
        !is_within_ranges(block->summary, key_ranges) || !prepare_pages(lock, rowset, *block)) {
      skipped_blocks.push_back(get_block_range(*begin));
      continue;
    }
    rowset.usage.record_use();
    block->slot_usage.record_use();
    for (const IndexedRow& position : std::span(begin, end)) {
      if (position.row >= block->summary.row_count || block->is_deleted(position.row)) continue;
      batch_bytes += append_row(*block, position.row, batch);
    }
  }
}

}  // namespace nyala::storage
