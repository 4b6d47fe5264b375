#include "storage/operation_applier.h"

#include "storage/operation_batch.h"
#include "storage/row_mutator.h"

namespace nyala::storage {
namespace {

Result<void> apply_rows(std::span<RowOperation> rows, RowMutator& mutator,
                        std::vector<RowOutcome>& outcomes) {
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    const bool had_location = static_cast<bool>(row->location);
    ASSIGN_OR_RETURN(const RowOutcome outcome, mutator.apply_operation(*row));
    outcomes.push_back(outcome);
    if (had_location || !row->location) continue;
    for (RowOperation& later : std::span(row + 1, rows.end())) {
      if (later.key.hash == row->key.hash && later.key.key == row->key.key) {
        later.location = row->location;
      }
    }
  }
  return {};
}

/// Holds the store's writer_mutex.
class EntryApplier {
 public:
  EntryApplier(StoreState& state, WriteTime time, std::string_view operations)
      : state_(state),
        layout_(*state.layout),
        lock_(state.mutex, std::defer_lock),
        operations_(operations),
        mutator_(state, lock_, time, batch_.get_decision(), batch_.get_undo_builder()) {}

  /// Returns false, having changed nothing, if kCachedOnly prevents it. Leaves the lock held.
  Result<bool> apply_entry(LoadMode mode, std::vector<RowOutcome>& outcomes) {
    read_first_batch();
    bool is_located = false;
    if (mode == LoadMode::kCachedOnly) {
      if (!locate_rows(mode)) return false;
      is_located = !batch_.is_full();
      if (!is_located) {
        while (read_batch()) {
          if (!locate_rows(mode)) return false;
        }
        read_first_batch();
      }
    }
    // After the check above, this blocks only if a page was evicted just now, or if the entry's own
    // operations changed which pages it needs.
    do {
      if (!is_located) RETURN_IF_ERROR(locate_rows(LoadMode::kMayBlock));
      RETURN_IF_ERROR(apply_rows(batch_.get_rows(), mutator_, outcomes));
    } while (batch_.is_full() && read_batch());
    if (batch_.has_failed()) {
      return make_error(ErrorCode::kCorruption, "apply_entry: malformed operations: size={}",
                        operations_.size());
    }
    return true;
  }

 private:
  void read_first_batch() {
    batch_.reset_input(operations_);
    read_batch();
  }
  /// Decodes without the lock, which lets readers in, and then takes it.
  bool read_batch() {
    if (lock_) lock_.unlock();
    const bool has_rows = batch_.read_batch(layout_);
    lock_.lock();
    return has_rows;
  }
  Result<void> locate_rows(LoadMode mode) {
    RETURN_IF_ERROR(batch_.locate_rows(state_, lock_, mode));
    if (mode == LoadMode::kMayBlock) return {};
    for (const RowOperation& row : batch_.get_rows()) {
      RETURN_IF_ERROR(mutator_.load_operation_pages(row, mode));
    }
    return {};
  }

  StoreState& state_;
  const ColumnLayout& layout_;
  StoreLock lock_;
  const std::string_view operations_;
  OperationBatch& batch_ = OperationBatch::get_thread_batch();
  RowMutator mutator_;
};

}  // namespace

Result<bool> apply_operations(StoreState& state, Timestamp timestamp, std::string_view operations,
                              LoadMode mode, std::vector<RowOutcome>& outcomes) {
  const StoreLock writer_lock = lock_writer(state, mode);
  if (!writer_lock) return false;
  // Only writer methods change the failure, the log time and the layout, so reading needs no lock.
  if (state.failure != nullptr) return std::unexpected(*state.failure);
  NYALA_CHECK(timestamp >= state.timestamps.get_log_time() && timestamp <= kMaxTimestamp,
              "timestamp={} log_time={}", timestamp, state.timestamps.get_log_time());
  const WriteTime time{timestamp, std::max(timestamp, state.log_time + 1)};

  // These cache misses overlap with the decoding of the first rows.
  __builtin_prefetch(&state.flush_time);
  if (const Rowset* tail = state.live->get_tail()) tail->prefetch_lookup_state();
  EntryApplier applier(state, time, operations);
  Result<bool> is_applied = applier.apply_entry(mode, outcomes);
  if (!is_applied) {
    state.failure = std::make_unique<const Error>(is_applied.error());
  } else if (*is_applied) {
    state.log_time = state.last_write_time = time.store_timestamp;
    state.timestamps.add_write(timestamp, time.store_timestamp);
  }
  return is_applied;
}

}  // namespace nyala::storage
