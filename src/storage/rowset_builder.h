// Copies rows into new rowsets, in key order.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "storage/block_reader.h"
#include "storage/string_arena.h"

namespace nyala::storage {

/// Builds clustered rowsets without history from the rows of other blocks at one timestamp. It
/// works one column at a time, so it holds only the keys of a batch and one of its columns.
/// Requires being the store's maintenance operation.
class RowsetBuilder {
 public:
  /// Writes the pages to `writer`, with `base_timestamp` as their StoredPage::base_timestamp, or
  /// leaves them in memory for the next flush if `writer` is null.
  RowsetBuilder(StoreState& state, const ColumnLayout& layout, Timestamp timestamp,
                DataFileWriter* writer, Timestamp base_timestamp = {})
      : state_(state),
        layout_(layout),
        timestamp_(timestamp),
        base_timestamp_(base_timestamp),
        writer_(writer) {}

  /// Adds rows of `block` that are live at the timestamp to the batch.
  Result<void> add_rows(Block& block, std::span<const uint16_t> rows);

  /// Writes and clears the batch, whose keys must be above those of earlier batches. Unless
  /// `is_last`, it may leave out a final partial block: it then returns that block's first key, and
  /// otherwise "".
  Result<std::string> write_batch(bool is_last);

  RowsetList take_rowsets() { return std::move(rowsets_); }

 private:
  struct SourceRow {
    uint64_t key_prefix = 0;
    std::string_view key;
    uint32_t source_index = 0;
    uint16_t row = 0;
    int64_t string_bytes = 0;
  };
  struct OutputBlock {
    std::span<const SourceRow> rows;
    std::unique_ptr<Block> block;
    StoredBlock stored;
    /// By slot.
    std::vector<StoredPage> pages;
  };

  /// Adds the true size of their strings to `rows`, which are of the last source.
  Result<void> measure_rows(std::span<SourceRow> rows);
  /// Splits the sorted batch into blocks, and returns whether the last one is full.
  bool cut_blocks(std::vector<OutputBlock>& outputs) const;
  Result<void> copy_column(const ColumnInfo& column, std::vector<OutputBlock>& outputs);
  Result<void> finish_block(OutputBlock& output);
  /// Charges the batch's keys, the writer's buffer and `page_bytes`.
  void charge_memory(size_t page_bytes);

  StoreState& state_;
  const ColumnLayout& layout_;
  const Timestamp timestamp_;
  const Timestamp base_timestamp_;
  DataFileWriter* writer_;

  std::deque<BlockReader> sources_;
  std::vector<SourceRow> rows_;
  StringArena keys_;
  RowsetList rowsets_;
  MemoryCharge working_memory_{state_.context.working_memory};
};

}  // namespace nyala::storage
