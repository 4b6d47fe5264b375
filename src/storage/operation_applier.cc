#include "storage/operation_applier.h"

#include <deque>

#include "storage/row_mutator.h"

namespace nyala::storage {
namespace {

/// The rows whose cache misses overlap, and that are applied in one hold of the store's mutex.
constexpr size_t kMaxBatchRows = 32;
constexpr size_t kMaxCachedPlanCount = 16;

[[gnu::always_inline]] inline void prefetch_slots(const Block& block, const WritePlan& plan) {
  for (const uint32_t slot : plan.prefetched_slots) __builtin_prefetch(&block.slots[slot]);
  block.undo.prefetch_end();
}

/// Up to kMaxBatchRows decoded operations. One per thread is reused, so that stores stay small.
class OperationBatch {
 public:
  void reset_input(std::string_view operations) { reader_.reset_input(operations); }
  /// Decodes the next batch, and returns false if there is none.
  bool read_batch(const ColumnLayout& layout);
  bool has_failed() const { return reader_.has_failed(); }

  /// Finds the rows and loads their pages.
  Result<void> locate_rows(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                           RowMutator& mutator, LoadMode mode);
  Result<void> apply_rows(RowMutator& mutator, std::vector<RowOutcome>& outcomes);

  size_t get_row_count() const { return rows_.size(); }
  MutatorScratch& get_scratch() { return scratch_; }

 private:
  const WritePlan& get_plan(const ColumnLayout& layout);
  std::span<const KeySegment> get_segments(size_t index) const {
    return {segments_.data() + segment_offsets_[index],
            segments_.data() + segment_offsets_[index + 1]};
  }
  /// Each step prefetches for all rows what the next step reads.
  void prefetch_rows(const Rowset* tail);

  OperationReader reader_;
  std::deque<WritePlan> plans_;
  std::vector<RowOperation> rows_;
  std::vector<ValueView> values_;
  /// The segments that may hold the key of each row.
  std::vector<KeySegment> segments_;
  std::vector<size_t> segment_offsets_;
  MutatorScratch scratch_;
};

const WritePlan& OperationBatch::get_plan(const ColumnLayout& layout) {
  for (const WritePlan& plan : plans_) {
    if (plan.layout_id == layout.get_id() && plan.spec == reader_.get_spec()) return plan;
  }
  return plans_.emplace_back(layout, reader_.get_spec());
}

bool OperationBatch::read_batch(const ColumnLayout& layout) {
  rows_.clear();
  values_.clear();
  while (plans_.size() > kMaxCachedPlanCount) plans_.pop_front();
  const WritePlan* plan = nullptr;
  while (rows_.size() < kMaxBatchRows) {
    if (reader_.advance_row()) {
      if (plan == nullptr) plan = &get_plan(layout);
      rows_.push_back({plan, HashedKey(reader_.get_key())});
      values_.append_range(reader_.get_values());
    } else if (reader_.advance_run()) {
      plan = nullptr;
    } else {
      break;
    }
  }
  const ValueView* values = values_.data();
  for (RowOperation& row : rows_) {
    row.values = values;
    values += row.plan->spec.assignments.size();
  }
  return !rows_.empty();
}

void OperationBatch::prefetch_rows(const Rowset* tail) {
  for (size_t index = 0; index < rows_.size(); ++index) {
    for (const KeySegment& segment : get_segments(index)) {
      if (const KeyIndex& key_index = segment.get_cache().index) {
        key_index.prefetch_bucket(rows_[index].key.hash);
      }
    }
    // The only candidate block is known without the index.
    if (get_segments(index).size() == 1 && get_segments(index).front().block != nullptr) {
      prefetch_slots(*get_segments(index).front().block, *rows_[index].plan);
    }
  }
  std::span<const Slot> append_slots;
  for (size_t index = 0; index < rows_.size(); ++index) {
    RowOperation& row = rows_[index];
    for (const KeySegment& segment : get_segments(index)) {
      if (!row.location) row.location = guess_row(segment, row.key.hash);
    }
    if (row.location) {
      prefetch_slots(*row.location.block, *row.plan);
    } else if (tail != nullptr && row.plan->may_insert()) {
      append_slots = tail->blocks.back()->slots;
    }
  }
  for (const Slot& slot : append_slots) __builtin_prefetch(&slot);
  for (const RowOperation& row : rows_) {
    if (!row.location) continue;
    for (const uint32_t slot : row.plan->prefetched_slots) {
      const Page& page = row.location.block->slots[slot].page;
      if (page) page.prefetch_row(row.location.row);
    }
  }
  for (const Slot& slot : append_slots) {
    if (slot.page) slot.page.prefetch_row(slot.page.get_row_count());
  }
}

Result<void> OperationBatch::locate_rows(StoreState& state, StoreLock& lock,
                                         const ColumnLayout& layout, RowMutator& mutator,
                                         LoadMode mode) {
  segments_.clear();
  segment_offsets_.assign(1, 0);
  for (const RowOperation& row : rows_) {
    state.live->collect_segments(row.key.key, segments_);
    segment_offsets_.push_back(segments_.size());
  }
  prefetch_rows(state.live->get_tail());
  for (size_t index = 0; index < rows_.size(); ++index) {
    RowOperation& row = rows_[index];
    ASSIGN_OR_RETURN(row.location,
                     find_row(state, lock, layout, get_segments(index), row.key, mode));
    if (mode == LoadMode::kCachedOnly) RETURN_IF_ERROR(mutator.load_operation_pages(row, mode));
  }
  return {};
}

Result<void> OperationBatch::apply_rows(RowMutator& mutator, std::vector<RowOutcome>& outcomes) {
  for (auto row = rows_.begin(); row != rows_.end(); ++row) {
    const bool had_location = static_cast<bool>(row->location);
    ASSIGN_OR_RETURN(const RowOutcome outcome, mutator.apply_operation(*row));
    outcomes.push_back(outcome);
    if (had_location || !row->location) continue;
    for (RowOperation& later : std::span(row + 1, rows_.end())) {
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
  EntryApplier(StoreState& state, Timestamp timestamp, std::string_view operations)
      : state_(state),
        layout_(*state.layout),
        lock_(state.mutex, std::defer_lock),
        operations_(operations),
        mutator_(state, lock_, layout_, timestamp, batch_.get_scratch()) {}

  /// Returns false, having changed nothing, if kCachedOnly prevents it. Leaves the lock held.
  Result<bool> apply_entry(LoadMode mode, std::vector<RowOutcome>& outcomes) {
    read_first_batch();
    bool is_located = false;
    if (mode == LoadMode::kCachedOnly) {
      if (!locate_rows(mode)) return false;
      is_located = !is_batch_full();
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
      RETURN_IF_ERROR(batch_.apply_rows(mutator_, outcomes));
    } while (is_batch_full() && read_batch());
    if (batch_.has_failed()) {
      return make_error(ErrorCode::kCorruption, "apply_entry: malformed operations: size={}",
                        operations_.size());
    }
    return true;
  }

 private:
  bool is_batch_full() const { return batch_.get_row_count() == kMaxBatchRows; }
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
    return batch_.locate_rows(state_, lock_, layout_, mutator_, mode);
  }
  static OperationBatch& get_thread_batch() {
    thread_local OperationBatch batch;
    return batch;
  }

  StoreState& state_;
  const ColumnLayout& layout_;
  StoreLock lock_;
  const std::string_view operations_;
  OperationBatch& batch_ = get_thread_batch();
  RowMutator mutator_;
};

}  // namespace

Result<bool> apply_operations(StoreState& state, Timestamp timestamp, std::string_view operations,
                              LoadMode mode, std::vector<RowOutcome>& outcomes) {
  std::unique_lock writer_lock(state.writer_mutex, std::defer_lock);
  if (mode == LoadMode::kMayBlock) {
    writer_lock.lock();
  } else if (!writer_lock.try_lock() ||
             state.context.environment.should_inject_fault("storage.apply_not_cached")) {
    return false;
  }
  // Only writer methods change the failure, the log time and the layout, so reading needs no lock.
  if (state.failure != nullptr) return std::unexpected(*state.failure);
  NYALA_CHECK(timestamp > state.log_time && timestamp <= kMaxTimestamp, "timestamp={} log_time={}",
              timestamp, state.log_time);

  // These cache misses overlap with the decoding of the first rows.
  __builtin_prefetch(&state.flush_time);
  if (const Rowset* tail = state.live->get_tail()) tail->prefetch_lookup_state();
  EntryApplier applier(state, timestamp, operations);
  Result<bool> is_applied = applier.apply_entry(mode, outcomes);
  if (!is_applied) {
    state.failure = std::make_unique<const Error>(is_applied.error());
  } else if (*is_applied) {
    state.log_time = state.last_write_time = timestamp;
  }
  return is_applied;
}

}  // namespace nyala::storage
