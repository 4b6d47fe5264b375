// A BlockCursor over rows of several batches.
#pragma once

#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/block_cursor.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// A batch, and the IDs of its columns. It owns nothing.
struct LabeledBatch {
  /// Requires that the batch has the column.
  const Column& get_column(ColumnId id) const;

  std::span<const ColumnId> column_ids;
  const ColumnBatch* rows = nullptr;
};

/// Presents the rows that were added since the last call of clear_rows as its current block,
/// without statistics. Their batches must stay valid until then.
class RowListCursor final : public BlockCursor {
 public:
  /// Requires fewer than kMaxBlockRows rows.
  void add_row(const LabeledBatch& batch, uint32_t row) {
    if (segments_.empty() || segments_.back().batch.rows != batch.rows)
      segments_.push_back({batch});
    rows_.push_back(row);
    segments_.back().end_index = rows_.size();
  }
  size_t get_row_count() const { return rows_.size(); }
  void clear_rows();
  size_t get_size_bytes() const;

  /// There is no further block.
  Result<size_t> advance_block() override { return 0; }
  BlockStatistics get_statistics(ColumnId) override { return {}; }
  Result<const uint64_t*> read_visible_rows() override { return nullptr; }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

 private:
  /// Consecutive elements of rows_.
  struct Segment {
    LabeledBatch batch;
    size_t end_index = 0;
  };

  template <auto kGetValue>
  Vector gather_values(ColumnId column_id);

  std::vector<Segment> segments_;
  std::vector<uint32_t> rows_;
  ScratchArena arena_;
};

}  // namespace nyala::exec
