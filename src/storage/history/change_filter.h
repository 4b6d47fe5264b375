// Excludes the blocks and rowsets without changes, by their statistics alone.
#pragma once

#include "storage/rowset.h"

namespace nyala::storage {

/// Its methods require the mutex of the store.
struct ChangeFilter {
  /// Requires the slots of `block`.
  bool selects_block(const Block& block) const {
    const Slot& flags = block.slots[ColumnLayout::kDeletedSlot];
    return selects_rows(block.slots[ColumnLayout::kLastWriteSlot].bounds,
                        {flags.bounds, flags.updated_at});
  }

  bool selects_rowset(Rowset& rowset, const ColumnLayout& layout) const {
    const BlockRange blocks{.end_block = static_cast<uint32_t>(rowset.get_block_count())};
    return selects_rows(
        rowset.statistics.summarize_column(blocks, layout.get_last_write_column()).bounds,
        rowset.statistics.summarize_column(blocks, layout.get_deleted_column()));
  }

  /// The last-write timestamp of a row only grows, so its latest bounds cover every snapshot.
  bool selects_rows(const ValueBounds& last_writes, const PageSummary& deletion_flags) const {
    return std::cmp_greater(last_writes.max, written_after.value) ||
           deletion_flags.updated_at > deleted_after ||
           std::cmp_greater(deletion_flags.bounds.max, expires_after.value);
  }

  /// Selects the inserts and updates after this timestamp of the caller.
  Timestamp written_after = kMaxTimestamp;
  /// Selects the deletions after this store timestamp.
  Timestamp deleted_after = kMaxTimestamp;
  /// Selects the tombstones that expire after this timestamp.
  Timestamp expires_after = kMaxTimestamp;
};

}  // namespace nyala::storage
