// Applies one operation to one located row.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "storage/key_lookup.h"
#include "storage/write_plan.h"

namespace nyala::storage {

struct RowOperation {
  const WritePlan* plan = nullptr;
  HashedKey key;
  /// One per assignment.
  const ValueView* values = nullptr;
  /// The row with the key, deleted or not. An insert sets it.
  RowLocation location;
};

/// Buffers that are reused between writes.
struct MutatorScratch {
  UndoRecordBuilder undo;
  /// By update: the result of an increment.
  std::vector<ValueView> sums;
  /// By column: the value that an insert stores.
  std::vector<const ValueView*> inserted_values;
  std::array<ValueView, kMaxKeyColumnCount> key_values;
  std::array<std::string, kMaxKeyColumnCount> key_bytes;
};

/// Requires the store's writer_mutex for its lifetime, and `lock` in each call. Every change of a
/// row and its undo or deferred record happen in one hold of `lock`.
class RowMutator {
 public:
  RowMutator(StoreState& state, StoreLock& lock, const ColumnLayout& layout, Timestamp timestamp,
             MutatorScratch& scratch)
      : state_(state), lock_(lock), layout_(layout), timestamp_(timestamp), scratch_(scratch) {}

  /// Decides whether apply_operation would now defer its changes, and loads the pages that it would
  /// use.
  Result<void> load_operation_pages(const RowOperation& operation, LoadMode mode);
  /// After an error, the row is unchanged.
  Result<RowOutcome> apply_operation(RowOperation& operation);

 private:
  bool should_defer(const Block& block, const WritePlan& plan) const;
  /// For a block without a change since the last flush began.
  bool should_start_deferring(const Block& block, const WritePlan& plan) const;
  /// Loads the pages of the cells that a deferred operation reads.
  Result<void> load_input_pages(const RowOperation& operation, LoadMode mode);
  /// Moves the deferred writes of `block` into its pages and its undo log.
  Result<void> apply_deferred_writes(Block& block, LoadMode mode);

  ValueView read_cell(RowLocation location, const ColumnInfo& column) const;
  bool is_live(RowLocation location) const;
  RowOutcome apply_to_live_row(const RowOperation& operation);
  RowOutcome update_row(const RowOperation& operation);
  /// Fills scratch_.inserted_values, and returns false if a NOT NULL column would be NULL.
  bool prepare_insert(const RowOperation& operation);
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
  const ValueView last_write_ = static_cast<int64_t>(timestamp_.value);
  MutatorScratch& scratch_;
  /// The decision of load_operation_pages.
  bool is_deferred_ = false;
};

}  // namespace nyala::storage
