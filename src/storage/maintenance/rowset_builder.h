// Copies rows into new rowsets, in key order.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "storage/format/string_arena.h"
#include "storage/read/block_reader.h"
#include "storage/read/read_ahead.h"

namespace nyala::storage {

/// The strings of a built block with several rows do not exceed this, if the sources are sorted.
inline constexpr int64_t kMaxBuiltBlockStringBytes = 10 << 20;

/// Builds clustered rowsets without history from the rows of other blocks at one timestamp. It
/// works one column at a time, so it holds only the keys of a batch and one of its columns.
/// Requires being the store's maintenance operation.
class RowsetBuilder {
 public:
  /// Writes the pages to `writer`, with `base_timestamp` as their StoredPage::base_timestamp, or
  /// leaves them in memory for the next flush if `writer` is null.
  RowsetBuilder(StoreState& state, std::shared_ptr<const ColumnLayout> layout, Timestamp timestamp,
                DataFileWriter* writer, Timestamp base_timestamp = {})
      : state_(state),
        shared_layout_(std::move(layout)),
        layout_(*shared_layout_),
        timestamp_(timestamp),
        base_timestamp_(base_timestamp),
        writer_(writer) {}

  /// Adds rows of `block` that are live at the timestamp to the batch.
  Result<void> add_rows(Block& block, std::span<const uint16_t> rows);

  /// Writes and clears the batch, whose keys must be above those of earlier batches. Unless
  /// `is_last`, it may leave out a final partial block. With a writer, it also leaves out the
  /// blocks after StorageOptions::max_rowset_string_bytes. Returns the first key that it left out,
  /// or "".
  Result<std::string> write_batch(bool is_last);
  /// Returns how many rows are worth adding to the next batch, judged by the last one's strings.
  size_t get_preferred_row_count() const { return preferred_row_count_; }

  /// Call it after the last batch, and before the writer's file ends.
  Result<RowsetList> finish_rowsets();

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
    /// The entries of each indexed column, with block index 0.
    std::map<ColumnId, std::vector<IndexEntry>> index_entries;
  };

  /// Adds the true size of their strings to `rows`, which are of the last source.
  Result<void> measure_rows(std::span<SourceRow> rows);
  /// Splits the sorted batch into blocks, and returns whether the last one is full.
  bool cut_blocks(std::vector<OutputBlock>& outputs) const;
  /// Returns how many of `outputs` fit the strings of a batch.
  size_t count_fitting_blocks(std::span<const OutputBlock> outputs) const;
  /// Returns the pages of `column` by source. They may lack the rows that are not in `outputs`.
  Result<std::vector<Page>> read_source_pages(const ColumnInfo& column,
                                              std::span<const OutputBlock> outputs);
  Result<void> copy_column(const ColumnInfo& column, std::vector<OutputBlock>& outputs);
  Result<void> finish_block(OutputBlock& output);
  /// Adds the values of the last block to the indexes of its rowset.
  void index_last_block(const OutputBlock& output);
  /// Saves index_entries_ as the indexes of the last rowset.
  Result<void> write_indexes();
  /// Charges the batch's keys, the writer's buffer and `page_bytes`.
  void charge_memory(size_t page_bytes);

  StoreState& state_;
  const std::shared_ptr<const ColumnLayout> shared_layout_;
  const ColumnLayout& layout_;
  const Timestamp timestamp_;
  const Timestamp base_timestamp_;
  DataFileWriter* writer_;

  std::deque<BlockReader> sources_;
  std::vector<SourceRow> rows_;
  StringArena keys_;
  size_t preferred_row_count_ = SIZE_MAX;
  RowsetList rowsets_;
  /// With a writer: the entries of the last rowset.
  std::map<ColumnId, std::vector<IndexEntry>> index_entries_;
  MemoryCharge working_memory_{state_.context.working_memory};
};

}  // namespace nyala::storage
