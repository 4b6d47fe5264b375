// A contiguous copy of the statistics and versions of a rowset's blocks.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/block_directory.h"
#include "storage/block.h"

namespace nyala::storage {

/// A column is copied when a scan first asks for it. A block reports its first change after each
/// copy, so a scan reads only the blocks that have changed, and a write pays one branch.
/// Guarded by the mutex of its store.
class RowsetStatistics {
 public:
  /// Slot::bounds and Slot::updated_at of some blocks together.
  struct SlotSummary {
    ValueBounds bounds;
    Timestamp updated_at;
  };

  /// `blocks` may grow.
  RowsetStatistics(const std::vector<std::unique_ptr<Block>>& blocks, MemoryAccount& account)
      : blocks_(blocks), charge_(account) {}

  SlotSummary summarize_slot(BlockRange range, uint32_t slot_index);
  /// The versions cover appends and the slots of `slot_indexes`.
  void read_versions(BlockRange range, std::span<const uint32_t> slot_indexes,
                     std::span<BlockVersion> versions);

 private:
  struct SlotColumn {
    SlotSummary summarize_blocks(size_t first_block, size_t end_block) const;
    void copy_slot(const Block& block, size_t block_index);

    uint32_t slot_index = 0;
    /// Of all blocks.
    SlotSummary total;
    /// These two are by block.
    std::vector<ValueBounds> bounds;
    std::vector<Timestamp> update_times;
  };

  /// Copies the blocks that are new or have changed.
  void refresh_blocks();
  /// Adds the column if it is absent. Requires refreshed blocks.
  const SlotColumn& load_column(uint32_t slot_index);
  void update_charge();

  const std::vector<std::unique_ptr<Block>>& blocks_;
  /// By block: BlockSummary::appended_at and the row count.
  std::vector<BlockVersion> appends_;
  std::vector<uint32_t> stale_block_indexes_;
  std::vector<SlotColumn> columns_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
