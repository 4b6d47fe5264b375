// Feeds the rows of column batches to a slot.
#pragma once

#include <span>

#include "common/data/column_batch.h"
#include "gateway/postgres.h"

namespace nyala {

/// The rows [begin, end) of a batch.
struct RowRange {
  const ColumnBatch* batch = nullptr;
  size_t begin = 0;
  size_t end = 0;
};

/// Converts a window of rows at a time, column by column, which keeps the dispatch on types and the
/// allocations out of the loop over rows.
class RowBuffer {
 public:
  /// `memory` holds the Datums of one window, and is reset for the next.
  explicit RowBuffer(MemoryContext memory) : memory_(memory) {}

  void set_batch(ColumnBatch batch);
  /// The batch must outlive the reading of these rows.
  void set_rows(RowRange rows);
  bool has_row() const { return next_row_ < rows_.end; }
  RowRange get_remaining_rows() const { return {rows_.batch, next_row_, rows_.end}; }

  /// Stores the next row's leading columns at `slot_indexes` of a cleared slot. They stay valid
  /// until the next call. Requires has_row() and PostgreSQL mode.
  void store_row(std::span<const int> slot_indexes, TupleTableSlot* slot) {
    if (next_row_ == window_end_) convert_window(slot_indexes, slot->tts_tupleDescriptor);
    const Datum* datum = datums_ + (next_row_ - window_begin_);
    const Column* column = rows_.batch->columns.data();
    for (const int index : slot_indexes) {
      slot->tts_values[index] = *datum;
      slot->tts_isnull[index] = column++->is_null(next_row_);
      datum += window_end_ - window_begin_;
    }
    ++next_row_;
    ExecStoreVirtualTuple(slot);
  }

 private:
  void convert_window(std::span<const int> slot_indexes, TupleDesc descriptor);

  MemoryContext memory_;
  ColumnBatch owned_batch_;
  RowRange rows_;
  size_t next_row_ = 0;
  size_t window_begin_ = 0;
  size_t window_end_ = 0;
  /// The window's values of the first column, then those of the second, and so on.
  Datum* datums_ = nullptr;
};

}  // namespace nyala
