// Decodes operations and finds their rows, a few at a time so that their cache misses overlap.
#pragma once

#include <array>
#include <deque>
#include <span>
#include <vector>

#include "storage/write/row_decision.h"

namespace nyala::storage {

/// One per thread is reused, so that stores stay small.
class OperationBatch {
 public:
  /// The rows whose cache misses overlap, and that are applied in one hold of the store's mutex.
  static constexpr size_t kMaxRowCount = 32;

  static OperationBatch& get_thread_batch();

  /// The first batch starts at row `first_row_index` of `operations`.
  void reset_input(std::string_view operations, size_t first_row_index = 0);
  /// Decodes the next batch, and returns false if there is none.
  bool read_batch(const ColumnLayout& layout);
  bool has_failed() const { return reader_.has_failed(); }

  /// Sets the location and the stored cells of each row, and replaces `pins` by those that keep the
  /// locations and the tail's blocks valid. Also requires the store's writer_mutex.
  Result<void> locate_rows(StoreState& state, StoreLock& lock, RowsetPins& pins, LoadMode mode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

  std::span<RowOperation> get_rows() { return rows_; }
  bool is_full() const { return rows_.size() == kMaxRowCount; }
  RowDecision& get_decision() { return decision_; }
  UndoRecordBuilder& get_undo_builder() { return undo_builder_; }

 private:
  const WritePlan& get_plan(const ColumnLayout& layout, bool checks_row_size);
  std::span<const KeySegment> get_segments(size_t index) const {
    return {segments_.data() + segment_offsets_[index],
            segments_.data() + segment_offsets_[index + 1]};
  }
  /// Each step prefetches for all rows what the next step reads.
  void prefetch_rows(const Rowset* tail);
  /// The same for the disk.
  Result<void> load_absent_candidates(StoreState& state, StoreLock& lock, ExtentBuffer& buffer)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);
  /// Reads the saved writes that decide the located rows, in one batch.
  Result<void> load_saved_rows(StoreState& state, StoreLock& lock)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

  OperationReader reader_;
  std::deque<WritePlan> plans_;
  std::vector<RowOperation> rows_;
  std::vector<ValueView> values_;
  /// The segments that may hold the key of each row.
  std::vector<KeySegment> segments_;
  std::vector<size_t> segment_offsets_;
  /// These two are by row.
  std::array<StoredCells, kMaxRowCount> stored_cells_;
  std::array<SavedRow, kMaxRowCount> saved_rows_;
  RowDecision decision_;
  UndoRecordBuilder undo_builder_;
};

}  // namespace nyala::storage
