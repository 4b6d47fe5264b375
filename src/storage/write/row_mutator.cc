#include "storage/write/row_mutator.h"

#include "storage/write/latest_row.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

/// Pages start small and double, because many tablets stay small.
constexpr size_t kInitialPageCapacity = 8;
/// A block defers at most one write for this many rows of a full block, which bounds what a scan
/// must apply. A block that gets more between two folds is worth its pages.
constexpr size_t kRowsPerDeferredWrite = 8;
/// Replaces an intermediate version of a string in an undo record.
constexpr ValueView kPlaceholderValue = std::string_view("-");

}  // namespace

[[gnu::always_inline]] inline bool RowMutator::should_defer(const Block& block,
                                                            const WritePlan& plan) const {
  if (block.has_deferred_writes()) [[unlikely]] {
    return can_defer_more(block);
  }
  return block.undo.get_last_timestamp() <= state_.flush_time &&
         should_start_deferring(block, plan);
}

bool RowMutator::can_defer_more(const Block& block) const {
  if (layout_.has_long_default()) return false;
  size_t record_count = 0;
  if (const DeferredWrites* unsaved = block.deferred.get()) {
    if (unsaved->get_layout().get() != &layout_ || unsaved->is_full()) return false;
    record_count = unsaved->get_record_count();
  }
  if (block.saved_writes != nullptr)
    record_count += block.saved_writes->get_record_count(block.get_index());
  return record_count * kRowsPerDeferredWrite < state_.context.options.rows_per_block ||
         state_.context.should_inject_deferral("storage.postpone_fold");
}

bool RowMutator::should_start_deferring(const Block& block, const WritePlan& plan) const {
  SharedContext& context = state_.context;
  // The undo of all deferred writes is built at once, and would repeat a long default in each.
  if (&block == find_append_block() || layout_.has_long_default()) return false;
  const auto is_absent = [&](const ColumnInfo* column) { return !block.has_page(column->slot); };
  // One dirty page makes the next flush fold its whole rowset.
  return block.get_group().has_runs || context.has_excess_dirty_pages() ||
         ((!context.has_spare_cache() || context.exceeds_cache()) &&
          std::ranges::any_of(plan.live_row_columns, is_absent)) ||
         context.should_inject_deferral("storage.defer_write");
}

Result<void> RowMutator::load_operation_pages(const RowOperation& operation, LoadMode mode) {
  lock_.assert_held(state_.mutex);
  const WritePlan& plan = *operation.plan;
  Block* block = operation.location.block;
  is_deferred_ = block != nullptr && should_defer(*block, plan);
  if (is_deferred_) return load_row_pages(state_, lock_, operation, mode);
  if (block != nullptr) {
    if (block->has_deferred_writes()) RETURN_IF_ERROR(apply_deferred_writes(*block, mode));
    RETURN_IF_ERROR(load_pages(state_, lock_, *block, plan.live_row_columns, mode));
    if (!block->is_deleted(operation.location.row)) return {};
  }
  if (!plan.may_insert() && (block != nullptr || !plan.is_versioned_deletion())) return {};
  if (block == nullptr) block = find_append_block();
  if (block == nullptr) return {};
  if (block->has_deferred_writes()) {
    RETURN_IF_ERROR(apply_deferred_writes(*block, mode));
    // Longer strings may have filled the block.
    return load_operation_pages(operation, mode);
  }
  if (block->has_only_dirty_pages) return {};
  return load_pages(state_, lock_, *block, layout_.get_column_pointers(), mode);
}

Result<void> RowMutator::apply_deferred_writes(Block& block, LoadMode mode) {
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  const MetadataPin slot_pin(block.slot_pin_count);
  RETURN_IF_ERROR(load_slots(state_, lock_, block, mode));
  SavedBlockWrites saved;
  UndoChunk saved_chunk;
  // A flush may save or fold the writes while the lock is released.
  do {
    saved = block.get_saved_writes();
    if (saved) {
      ASSIGN_OR_RETURN(saved_chunk, run_unlocked(lock_, [&] {
                         return SavedWriteReader(state_.context).read_records(saved);
                       }));
    }
    RETURN_IF_ERROR(load_deferred_pages(block));
  } while (block.saved_writes != saved.writes);
  if (std::exchange(block.saved_writes, nullptr) != nullptr)
    apply_records(block, saved.writes->get_layout(), {&saved_chunk, 1});
  if (const std::unique_ptr<DeferredWrites> unsaved = std::move(block.deferred))
    apply_records(block, *unsaved->get_layout(), unsaved->collect_chunks());
  for (Slot& slot : block.slots) slot.has_deferred_cells = false;
  return {};
}

Result<void> RowMutator::load_deferred_pages(Block& block) {
  // These two keep the layouts alive.
  const std::shared_ptr<const SavedWrites> saved = block.saved_writes;
  const auto unsaved_layout = block.deferred != nullptr ? block.deferred->get_layout() : nullptr;
  std::vector<const ColumnInfo*> columns;
  for (size_t slot = 0; slot < block.slots.size(); ++slot) {
    if (!block.slots[slot].has_deferred_cells) continue;
    const ColumnInfo* column = unsaved_layout ? unsaved_layout->find_column_in_slot(slot) : nullptr;
    if (column == nullptr && saved) column = saved->get_layout().find_column_in_slot(slot);
    if (column != nullptr && !state_.is_column_released(*column)) columns.push_back(column);
  }
  return load_pages(state_, lock_, block, columns);
}

void RowMutator::apply_records(Block& block, const ColumnLayout& layout,
                               std::span<const UndoChunk> chunks) {
  for (const UndoRecord& record : split_chunks(chunks, {}, kMaxTimestamp)) {
    const RowLocation location{&block, record.row};
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      const ColumnInfo& column = *layout.find_column(id);
      lock_.assert_held(state_.mutex);
      if (state_.is_column_released(column)) return block.release_page(block.slots[column.slot]);
      overwrite_cell(location, column, value, record.timestamp);
    });
    finish_undo_record(location, record.timestamp);
  }
}

Result<RowOutcome> RowMutator::apply_operation(RowOperation& operation) {
  lock_.assert_held(state_.mutex);
  RETURN_IF_ERROR(load_operation_pages(operation, LoadMode::kMayBlock));
  const RowLocation location = operation.location;
  if (location && is_row_live(layout_, operation)) return apply_to_live_row(operation);
  if (operation.plan->version_column != nullptr) {
    lock_.assert_held(state_.mutex);
    const std::optional<RowOutcome> outcome = decide_by_tombstone(
        layout_, operation,
        state_.get_tombstone_time(std::min(state_.decision_time, caller_timestamp_)),
        static_cast<bool>(location),
        [&](const ColumnInfo& column) { return read_latest_cell(operation, column); });
    if (outcome == RowOutcome::kDeleted) write_tombstone(operation);
    if (outcome) return *outcome;
  }
  const RowOutcome outcome =
      decision_.decide_absent_row(layout_, operation, last_write_, state_.deleted_rows);
  if (outcome == RowOutcome::kNotFound && operation.plan->spec.locks_skipped_row) {
    state_.deleted_rows.add_row(operation.key.hash, caller_timestamp_, caller_timestamp_);
  }
  if (outcome != RowOutcome::kInserted) return outcome;
  if (operation.may_grow_row) [[unlikely]] {
    size_t row_bytes = 0;
    for (const ColumnInfo& column : layout_.get_columns()) {
      row_bytes += get_counted_bytes(*decision_.get_inserted_values()[layout_.get_index(column)]);
    }
    if (row_bytes > kMaxRowBytes / 2) state_.last_row_growth_time = caller_timestamp_;
  }
  if (location) {
    reinsert_row(location);
  } else {
    operation.location = append_row(operation.key);
  }
  return RowOutcome::kInserted;
}

[[gnu::always_inline]] inline bool RowMutator::track_overwrite(OverwrittenCells& cells,
                                                               RowLocation location,
                                                               const ColumnInfo& column,
                                                               const ValueView& value) const {
  return get_string_size(value) >= OverwrittenCells::kMinStringBytes &&
         !cells.add_cell(caller_timestamp_, location.block->id, column.slot, location.row);
}

[[gnu::always_inline]] inline void RowMutator::overwrite_cell(RowLocation location,
                                                              const ColumnInfo& column,
                                                              const ValueView& value,
                                                              Timestamp timestamp) {
  const ValueView previous = location.block->slots[column.slot].page.get_value(location.row);
  if (is_same_value(previous, value)) return;
  // No snapshot and no flush reads a version between two undo records of undo_cells. A merge may
  // copy the placeholder, but this record makes it replay the cell. A deferred record has an
  // earlier `timestamp`, and keeps its version.
  const bool is_intermediate =
      timestamp == timestamp_ && track_overwrite(state_.undo_cells, location, column, previous);
  undo_.add_cell(column.id, is_intermediate ? kPlaceholderValue : previous);
  location.block->set_cell(column, location.row, value, timestamp);
}

[[gnu::always_inline]] inline void RowMutator::set_cell(RowLocation location,
                                                        const ColumnInfo& column,
                                                        const ValueView& value) {
  if (!is_deferred_) [[likely]] {
    return overwrite_cell(location, column, value, timestamp_);
  }
  undo_.add_cell(column.id, value);
  location.block->record_deferred_cell(column, value, timestamp_);
  location.block->add_to_index(column, value);
  if (track_overwrite(state_.deferred_cells, location, column, value) &&
      location.block->deferred != nullptr) {
    location.block->deferred->mark_full();
  }
}

void RowMutator::finish_undo_record(RowLocation location, Timestamp timestamp) {
  if (!undo_.has_cells()) return;
  location.block->undo.append_record(undo_.finish_record(timestamp, location.row), timestamp);
}

void RowMutator::finish_row(RowLocation location) {
  if (!is_deferred_) return finish_undo_record(location, timestamp_);
  std::unique_ptr<DeferredWrites>& deferred = location.block->deferred;
  if (deferred == nullptr) {
    deferred = std::make_unique<DeferredWrites>(state_.accounts.undo, state_.layout);
  }
  deferred->append_record(undo_, timestamp_, location.row);
  state_.context.metrics.deferred_writes.Increment();
}

void RowMutator::mark_deleted(const RowOperation& operation) {
  set_cell(operation.location, layout_.get_deleted_column(),
           make_deletion_flag(layout_.get_schema(), caller_timestamp_, *operation.plan));
  const ValueView version = get_proposed_version(operation);
  if (is_null(version) && !operation.plan->is_provisional_deletion()) return;
  if (!is_null(version)) set_cell(operation.location, *operation.plan->version_column, version);
  // A flush finds the rows of a page's delta by this column.
  set_cell(operation.location, layout_.get_last_write_column(), last_write_);
}

void RowMutator::write_tombstone(RowOperation& operation) {
  if (!operation.location) {
    decision_.make_key_row(layout_, operation, last_write_);
    operation.location = append_row(operation.key);
  }
  mark_deleted(operation);
  finish_row(operation.location);
}

RowOutcome RowMutator::apply_to_live_row(const RowOperation& operation) {
  const RowLocation location = operation.location;
  const RowOutcome outcome = decision_.decide_live_row(
      layout_, operation,
      [&](const ColumnInfo& column) { return read_latest_cell(operation, column); });
  if (outcome == RowOutcome::kSkipped && operation.plan->spec.locks_skipped_row) {
    set_cell(location, layout_.get_last_lock_column(), last_write_);
  } else if (!is_applied(outcome)) {
    return outcome;
  } else if (outcome == RowOutcome::kDeleted) {
    const ValueView insertion_time = read_latest_cell(operation, layout_.get_insertion_column());
    state_.deleted_rows.add_row(operation.key.hash, convert_to_timestamp(insertion_time),
                                caller_timestamp_);
    state_.last_deletion_time = timestamp_;
    mark_deleted(operation);
  } else {
    const std::span<const WritePlan::Action> updates = operation.plan->updates;
    for (size_t index = 0; index < updates.size(); ++index) {
      const ValueView& value = decision_.get_updated_value(operation, index);
      if (operation.may_grow_row && get_counted_bytes(value) != 0) [[unlikely]] {
        state_.last_row_growth_time = caller_timestamp_;
      }
      set_cell(location, *updates[index].column, value);
    }
    set_cell(location, layout_.get_last_write_column(), last_write_);
  }
  finish_row(location);
  return outcome;
}

void RowMutator::reinsert_row(RowLocation location) {
  for (const ColumnInfo& column : layout_.get_columns()) {
    const ValueView& value = *decision_.get_inserted_values()[layout_.get_index(column)];
    // Equal keys can differ only in the sign of a zero.
    if (std::ranges::contains(layout_.get_key_columns(), &column) && value != ValueView(0.0))
      continue;
    set_cell(location, column, value);
  }
  finish_row(location);
}

Block* RowMutator::find_append_block() const {
  const Rowset* tail = state_.live->get_tail();
  if (tail == nullptr) return nullptr;
  Block& block = *tail->blocks.back();
  const bool is_full = block.summary.row_count >= state_.context.options.rows_per_block ||
                       block.summary.string_bytes >= kMaxBlockStringBytes;
  return is_full ? nullptr : &block;
}

Block& RowMutator::add_append_block() {
  if (const Rowset* tail = state_.live->get_tail();
      tail != nullptr && tail->get_fullness(state_.context.options) >= 1) {
    state_.seal_tail();
  }
  if (state_.live->get_tail() == nullptr) {
    RowsetList rowsets = state_.live->get_rowsets();
    Rowset& tail =
        *rowsets.emplace_back(std::make_shared<Rowset>(state_.accounts, layout_, /*is_new=*/true));
    tail.created_at = timestamp_;
    state_.live = std::make_shared<RowsetVersion>(std::move(rowsets), &tail);
  }
  Block& block = state_.live->get_tail()->add_block(state_.create_block(layout_));
  block.summary.created_at = block.summary.appended_at = timestamp_;
  for (const ColumnInfo& column : layout_.get_columns()) {
    block.add_dirty_page(column.slot,
                         Page(column.physical_type, column.dictionary.get(), kInitialPageCapacity));
  }
  return block;
}

RowLocation RowMutator::append_row(const HashedKey& key) {
  Block* open_block = find_append_block();
  Block& block = open_block != nullptr ? *open_block : add_append_block();
  BlockSummary& summary = block.summary;
  const RowLocation location{&block, summary.row_count};
  state_.live->get_tail()->append_key(key);
  if (summary.appended_at != timestamp_) {
    summary.appended_at = timestamp_;
    undo_.add_cell(kAppendColumnId, {});
    finish_undo_record(location, timestamp_);
  }
  const ValueView* const* value = decision_.get_inserted_values().data();
  for (const ColumnInfo& column : layout_.get_columns()) block.append_cell(column, **value++);
  block.has_only_dirty_pages = true;
  return location;
}

}  // namespace nyala::storage
