// The rows of a block that a clustered copy is about to add.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/block_directory.h"
#include "storage/format/column_layout.h"

namespace nyala::storage {

/// It must not outlive its directory.
class SourceBlock {
 public:
  /// `block` is one block. Blocks. Errors: those of BlockCursor.
  static Result<SourceBlock> read_block(const BlockDirectory& directory, BlockRange block,
                                        std::span<const ColumnInfo* const> columns,
                                        size_t clustering_index);

  /// ClusteredRows::make_key of each visible row, with the row's index as its position.
  std::span<const uint64_t> get_keys() const { return keys_; }
  void prefetch_row(size_t row) const;
  /// Stores one value per column.
  void read_row(size_t row, std::span<ValueView> values) const;
  /// A lower bound that is close for up to about 100 values.
  size_t estimate_distinct_count() const;

  struct CopySize {
    /// Counts a string that rows share once for each.
    size_t size_bytes = 0;
    int64_t max_string_bytes = 0;
  };
  /// Ignores the strings of dictionaries, which are short.
  CopySize measure_copy() const;

 private:
  void read_value(size_t column_index, size_t row, ValueView& value) const;

  std::unique_ptr<BlockCursor> cursor_;
  std::span<const ColumnInfo* const> columns_;
  std::vector<Vector> vectors_;
  std::vector<uint64_t> keys_;
};

}  // namespace nyala::storage
