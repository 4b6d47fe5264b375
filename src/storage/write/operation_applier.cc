#include "storage/write/operation_applier.h"

#include "storage/allocation_scope.h"
#include "storage/lock_yielder.h"
#include "storage/write/latest_row.h"
#include "storage/write/operation_batch.h"
#include "storage/write/row_mutator.h"

namespace nyala::storage {
namespace {

/// Requires both mutexes of the store, and that `batch` has read the first rows of `operations`.
class EntryApplier {
 public:
  EntryApplier(StoreState& state, StoreLock& lock, WriteTime time, std::string_view operations,
               std::optional<size_t> first_row_index, OperationBatch& batch)
      : state_(state),
        layout_(*state.get_writer_layout()),
        lock_(lock),
        operations_(operations),
        first_row_index_(first_row_index.value_or(0)),
        is_sliced_(first_row_index.has_value()),
        batch_(batch),
        mutator_(state, lock, time, batch.get_decision(), batch.get_undo_builder()) {}

  /// Returns false, having changed nothing, if kCachedOnly prevents it. Also returns false
  /// if the slice ends before the last row.
  Result<bool> apply_entry(LoadMode mode, std::vector<RowOutcome>& outcomes) {
    bool is_located = false;
    if (mode == LoadMode::kCachedOnly) {
      if (!locate_rows(mode)) return false;
      is_located = !batch_.is_full();
      if (!is_located) {
        while (read_batch()) {
          if (!locate_rows(mode)) return false;
        }
        batch_.reset_input(operations_, first_row_index_);
        read_batch();
      }
    }
    // After the check above, this blocks only if a page was evicted just now, or if the entry's own
    // operations changed which pages it needs.
    do {
      if (!is_located) RETURN_IF_ERROR(locate_rows(LoadMode::kMayBlock));
      ASSIGN_OR_RETURN(const bool is_complete, apply_rows(batch_.get_rows(), mode, outcomes));
      if (!is_complete) return false;
      if (mode == LoadMode::kMayBlock) state_.observe_slice_time();
    } while (batch_.is_full() && read_batch());
    if (batch_.has_failed()) {
      return make_error(ErrorCode::kCorruption, "apply_entry: malformed operations: size={}",
                        operations_.size());
    }
    return true;
  }

 private:
  Result<bool> apply_rows(std::span<RowOperation> rows, LoadMode mode,
                          std::vector<RowOutcome>& outcomes) {
    SharedContext& context = state_.context;
    const bool ends_early =
        is_sliced_ && context.environment.should_inject_fault("storage.end_slice");
    for (auto row = rows.begin(); row != rows.end(); ++row) {
      if (is_sliced_ && state_.slice.has_ended()) return false;
      if (row->plan->program != nullptr && mode == LoadMode::kMayBlock) {
        lock_yielder_.yield_lock_if_due(lock_);
        // The duration of an expression has no limit.
        state_.observe_slice_time();
      }
      const bool had_location = static_cast<bool>(row->location);
      ASSIGN_OR_RETURN(const RowOutcome outcome, mutator_.apply_operation(*row));
      outcomes.push_back(outcome);
      if (row->plan->program != nullptr) row->plan->program->release_results();
      state_.slice.observe_buffers(state_.accounts);
      if (ends_early) state_.slice.mark_ended();
      if (had_location && row->location.block->is_oversized(context.options.max_block_string_bytes))
          [[unlikely]] {
        state_.needs_split = true;
        state_.slice.mark_ended();
      }
      if (had_location || !row->location) continue;
      for (RowOperation& later : std::span(row + 1, rows.end())) {
        if (later.key.hash == row->key.hash && later.key.key == row->key.key) {
          later.location = row->location;
        }
      }
    }
    return true;
  }
  /// Decodes without the lock, which lets readers in.
  bool read_batch() {
    return run_unlocked(lock_, [&] { return batch_.read_batch(layout_); });
  }
  Result<void> locate_rows(LoadMode mode) {
    lock_.assert_held(state_.mutex);
    RETURN_IF_ERROR(batch_.locate_rows(state_, lock_, rowset_pins_, mode));
    if (mode == LoadMode::kMayBlock) return {};
    for (const RowOperation& row : batch_.get_rows()) {
      RETURN_IF_ERROR(mutator_.load_operation_pages(row, mode));
      if (has_long_cell(layout_, row)) {
        return make_not_cached_error();
      }
    }
    return {};
  }

  StoreState& state_;
  const ColumnLayout& layout_;
  StoreLock& lock_;
  const std::string_view operations_;
  const size_t first_row_index_;
  const bool is_sliced_;
  OperationBatch& batch_;
  RowsetPins rowset_pins_;
  RowMutator mutator_;
  LockYielder lock_yielder_{state_.context.environment.get_loop()};
};

}  // namespace

Result<bool> apply_operations(StoreState& state, Timestamp timestamp, std::string_view operations,
                              LoadMode mode, std::vector<RowOutcome>& outcomes,
                              std::optional<size_t> first_row_index) {
  if (!lock_writer(state, mode)) return false;
  const StoreLock writer_lock(state.writer_mutex, std::adopt_lock);
  std::optional<AllocationScope> allocation_scope;
  if (mode == LoadMode::kMayBlock) {
    allocation_scope.emplace(state.context);
    // The new values, and two copies of the previous ones.
    AllocationScope::prepare_allocation(3 * operations.size());
  }
  // These cache misses overlap with the decoding of the first rows.
  __builtin_prefetch(&state.flush_time);
  if (const Rowset* tail = state.get_writer_version().get_tail()) tail->prefetch_lookup_state();
  OperationBatch& batch = OperationBatch::get_thread_batch();
  batch.reset_input(operations, first_row_index.value_or(0));
  batch.read_batch(*state.get_writer_layout());

  StoreLock lock(state.mutex);
  if (state.failure != nullptr) return std::unexpected(*state.failure);
  NYALA_CHECK(timestamp >= state.timestamps.get_log_time() && timestamp <= kMaxTimestamp,
              "timestamp={} log_time={}", timestamp, state.timestamps.get_log_time());
  const WriteTime time{timestamp, std::max(timestamp, state.log_time + 1)};
  EntryApplier applier(state, lock, time, operations, first_row_index, batch);
  const size_t previous_outcome_count = outcomes.size();
  Result<bool> is_applied = applier.apply_entry(mode, outcomes);
  batch.get_undo_builder().release_large_buffer();
  if (!is_applied) {
    state.failure = std::make_unique<const Error>(is_applied.error());
  } else if (*is_applied || outcomes.size() != previous_outcome_count) {
    state.log_time = state.last_write_time = time.store_timestamp;
    state.timestamps.add_write(timestamp, time.store_timestamp);
  }
  return is_applied;
}

}  // namespace nyala::storage
