// Applies one operation to one located row.
#pragma once

#include "storage/write/row_decision.h"

namespace nyala::storage {

/// See TimestampMap.
struct WriteTime {
  Timestamp timestamp;
  Timestamp store_timestamp;
};

/// Requires the store's writer_mutex for its lifetime, and `lock` in each call. Every change of a
/// row and its undo or deferred record happen in one hold of `lock`.
class RowMutator {
 public:
  RowMutator(StoreState& state, StoreLock& lock, WriteTime time, RowDecision& decision,
             UndoRecordBuilder& undo)
      : state_(state),
        lock_(lock),
        layout_(*state.get_writer_layout()),
        timestamp_(time.store_timestamp),
        caller_timestamp_(time.timestamp),
        last_write_(static_cast<int64_t>(time.timestamp.value)),
        decision_(decision),
        undo_(undo) {}

  /// Decides whether apply_operation would now defer its changes, and loads the pages that it would
  /// use.
  Result<void> load_operation_pages(const RowOperation& operation, LoadMode mode);
  /// After an error, the row is unchanged.
  Result<RowOutcome> apply_operation(RowOperation& operation);

 private:
  bool should_defer(const Block& block, const WritePlan& plan) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// For a block with deferred writes.
  bool can_defer_more(const Block& block) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// For a block without a change since the last flush began.
  bool should_start_deferring(const Block& block, const WritePlan& plan) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Moves the deferred writes of `block` into its pages and its undo log.
  Result<void> apply_deferred_writes(Block& block, LoadMode mode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Loads the pages that the block's deferred writes change.
  Result<void> load_deferred_pages(Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// `layout` is that of the records, because an open snapshot or a running flush may still read a
  /// dropped column.
  void apply_records(Block& block, const ColumnLayout& layout, std::span<const UndoChunk> chunks)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);

  RowOutcome apply_to_live_row(const RowOperation& operation)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void mark_deleted(const RowOperation& operation) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// For a versioned deletion of a key without a live row.
  void write_tombstone(RowOperation& operation) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void reinsert_row(RowLocation location) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  RowLocation append_row(const HashedKey& key) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Returns the last block of the tail if it has room.
  Block* find_append_block() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  Block& add_append_block() ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  // A row changes by set_cell for each column, and then finish_row.
  void set_cell(RowLocation location, const ColumnInfo& column, const ValueView& value)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void finish_row(RowLocation location) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  // The same for a change that is not deferred.
  void overwrite_cell(RowLocation location, const ColumnInfo& column, const ValueView& value,
                      Timestamp timestamp) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  void finish_undo_record(RowLocation location, Timestamp timestamp)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_.mutex);
  /// Adds the cell to `cells` if `value` is a long string. Returns true if it was there already.
  bool track_overwrite(OverwrittenCells& cells, RowLocation location, const ColumnInfo& column,
                       const ValueView& value) const;

  StoreState& state_;
  StoreLock& lock_;
  const ColumnLayout& layout_;
  const Timestamp timestamp_;
  const Timestamp caller_timestamp_;
  const ValueView last_write_;
  RowDecision& decision_;
  UndoRecordBuilder& undo_;
  /// The decision of load_operation_pages.
  bool is_deferred_ = false;
};

}  // namespace nyala::storage
