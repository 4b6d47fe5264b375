// Excludes the blocks and rowsets without changes, by their statistics alone.
#pragma once

#include "storage/rowset.h"

namespace nyala::storage {

/// Its methods require the mutex of the store.
struct ChangeFilter {
  /// Requires the slots of `block`.
  bool selects_block(const Block& block) const {
    return selects_rows(block.slots[ColumnLayout::kLastWriteSlot].bounds,
                        block.slots[ColumnLayout::kDeletedSlot].updated_at);
  }

  bool selects_rowset(Rowset& rowset, const ColumnLayout& layout) const {
    const BlockRange blocks{.end_block = static_cast<uint32_t>(rowset.get_block_count())};
    return selects_rows(
        rowset.statistics.summarize_column(blocks, layout.get_last_write_column()).bounds,
        rowset.statistics.summarize_column(blocks, layout.get_deleted_column()).updated_at);
  }

  /// The last-write timestamp of a row only grows, so its latest bounds cover every snapshot.
  bool selects_rows(const ValueBounds& last_writes, Timestamp deletion_flag_time) const {
    return std::cmp_greater(last_writes.max, written_after.value) ||
           deletion_flag_time > deleted_after;
  }

  /// Selects the inserts and updates after this timestamp of the caller.
  Timestamp written_after = kMaxTimestamp;
  /// Selects the deletions after this store timestamp.
  Timestamp deleted_after = kMaxTimestamp;
};

}  // namespace nyala::storage
