// A contiguous copy of the statistics and versions of a rowset's blocks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "exec/block_directory.h"
#include "storage/block.h"

namespace nyala::storage {

struct Rowset;

/// A column is copied when a scan first asks for it. A block reports its first change after each
/// copy, so a scan reads only the blocks that have changed, and a write pays one branch. For a
/// block whose slots it has not seen, it uses the rowset's saved summary, so it never reads a file.
/// Guarded by the mutex of its store. The columns must not be released.
class RowsetStatistics {
 public:
  RowsetStatistics(const Rowset& rowset, MemoryAccount& account)
      : rowset_(rowset), charge_(account) {}

  PageSummary summarize_column(BlockRange range, const ColumnInfo& column);
  /// The versions cover appends and `columns`.
  void read_versions(BlockRange range, std::span<const ColumnInfo* const> columns,
                     std::span<BlockVersion> versions);
  /// Returns a superset of the blocks with a write after `timestamp`, which must not precede the
  /// history horizon. Requires that the rowset is loaded.
  absl::InlinedVector<uint32_t, 16> find_changed_blocks(Timestamp timestamp);
  /// Copies the blocks that have reported a change.
  void refresh_changed_blocks();
  /// Call it before the rowset's blocks are evicted.
  void clear_blocks();

 private:
  struct SlotColumn {
    PageSummary summarize_blocks(size_t first_block, size_t end_block) const;

    uint32_t slot_index = 0;
    ValueBounds default_bounds;
    /// The blocks that have changed since their copy.
    BlockSet stale_blocks;
    /// Of all blocks.
    PageSummary total;
    /// These two are by block.
    std::vector<ValueBounds> bounds;
    std::vector<Timestamp> update_times;
  };

  /// Returns a summary that covers the saved cells of a slot in all blocks. While the blocks are
  /// evicted, it covers the unsaved ones too.
  PageSummary get_stored_summary(uint32_t slot_index, ValueBounds default_bounds) const;
  void copy_slot(SlotColumn& column, size_t block_index) const;
  /// Updates the members by block, and marks the blocks that are new or have changed as stale.
  void refresh_blocks();
  void take_change_reports();
  void refresh_column(SlotColumn& column) const;
  /// Adds or refreshes the column. Requires refreshed blocks.
  const SlotColumn& load_column(const ColumnInfo& column);
  void update_charge();

  const Rowset& rowset_;
  /// By block: BlockSummary::appended_at and the row count.
  std::vector<BlockVersion> appends_;
  /// By block: its last write that has undo or is deferred.
  std::vector<Timestamp> write_times_;
  Timestamp last_write_time_;
  std::vector<uint32_t> stale_block_indexes_;
  std::vector<SlotColumn> columns_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
