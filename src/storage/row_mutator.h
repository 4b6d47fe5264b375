// Applies one operation to one located row.
#pragma once

#include "storage/row_decision.h"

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
        layout_(*state.layout),
        timestamp_(time.store_timestamp),
        last_write_(static_cast<int64_t>(time.timestamp.value)),
        decision_(decision),
        undo_(undo) {}

  /// Decides whether apply_operation would now defer its changes, and loads the pages that it would
  /// use.
  Result<void> load_operation_pages(const RowOperation& operation, LoadMode mode);
  /// After an error, the row is unchanged.
  Result<RowOutcome> apply_operation(RowOperation& operation);

 private:
  bool should_defer(const Block& block, const WritePlan& plan) const;
  /// For a block without a change since the last flush began.
  bool should_start_deferring(const Block& block, const WritePlan& plan) const;
  /// Moves the deferred writes of `block` into its pages and its undo log.
  Result<void> apply_deferred_writes(Block& block, LoadMode mode);

  RowOutcome apply_to_live_row(const RowOperation& operation);
  void reinsert_row(RowLocation location);
  RowLocation append_row(const HashedKey& key);
  /// Returns the last block of the tail if it has room.
  Block* find_append_block() const;
  Block& add_append_block();
  // A row changes by set_cell for each column, and then finish_row.
  void set_cell(RowLocation location, const ColumnInfo& column, const ValueView& value);
  void finish_row(RowLocation location);
  // The same for a change that is not deferred.
  void overwrite_cell(RowLocation location, const ColumnInfo& column, const ValueView& value,
                      Timestamp timestamp);
  void finish_undo_record(RowLocation location, Timestamp timestamp);

  StoreState& state_;
  StoreLock& lock_;
  const ColumnLayout& layout_;
  const Timestamp timestamp_;
  const ValueView last_write_;
  RowDecision& decision_;
  UndoRecordBuilder& undo_;
  /// The decision of load_operation_pages.
  bool is_deferred_ = false;
};

}  // namespace nyala::storage
