#include "storage/maintenance/index_flusher.h"

#include "exec/plan/index_filter.h"
#include "storage/allocation_scope.h"
#include "storage/read/read_ahead.h"

namespace nyala::storage {
namespace {

/// Bounds how long CREATE INDEX on a large tablet delays the release of its write buffers.
constexpr size_t kMaxBuiltIndexCount = 16;

}  // namespace

Result<void> IndexFlusher::flush_indexes(FlushedRowset& flushed) {
  flushed.entry.indexes.clear();
  for (FlushedIndex& changed : flushed.indexes) {
    if (changed.index->is_complete()) {
      ASSIGN_OR_RETURN(changed.stored, update_index(flushed, changed));
    } else if (flushed.entry.retired_at > kMaxTimestamp &&
               built_index_count_++ < kMaxBuiltIndexCount) {
      const ColumnInfo& column = *target_.layout.find_column(changed.index->get_column());
      ASSIGN_OR_RETURN(changed.stored, build_index(flushed, column));
      state_.context.metrics.index_builds.Increment();
    }
    if (changed.stored) flushed.entry.indexes.push_back(*changed.stored);
  }
  return {};
}

Result<StoredIndex> IndexFlusher::build_index(const FlushedRowset& flushed,
                                              const ColumnInfo& column) {
  const AllocationScope allocation_scope(state_.context);
  Rowset& rowset = *flushed.rowset;
  RowsetPins pins;
  ReadAhead read_ahead(state_);
  BlockReader reader(state_, target_.layout, target_.timestamp);
  std::vector<Block*> blocks;
  {
    StoreLock lock(state_.mutex);
    RETURN_IF_ERROR(load_rowset(state_, lock, rowset, pins));
    while (blocks.size() < flushed.block_count)
      blocks.push_back(rowset.blocks[blocks.size()].get());
  }
  StoredIndex index{.column = column.id};
  entries_.clear();
  entries_.reserve(flushed.entry.stored->shape.row_count);
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    Block& block = *blocks[block_index];
    const std::span next_blocks = std::span(blocks).subspan(
        block_index, std::min(blocks.size() - block_index, ReadAhead::kMaxBlockCount));
    StoreLock lock(state_.mutex);
    read_ahead.count_block();
    if (!block.has_slots()) RETURN_IF_ERROR(read_ahead.load_slots(lock, rowset, next_blocks));
    ASSIGN_OR_RETURN(const size_t row_count, reader.open_block(lock, block));
    index.horizon =
        std::max(index.horizon, std::min(block.slots[column.slot].updated_at, target_.timestamp));
    lock.unlock();
    ASSIGN_OR_RETURN(const Page page, reader.read_page(column, [&](StoreLock& page_lock) {
      return read_ahead.load_page(page_lock, next_blocks, column);
    }));
    for (size_t row = 0; row < row_count; ++row) {
      if (page.is_null(row)) continue;
      entries_.push_back(
          make_index_entry(exec::hash_indexed_value(page.get_value(row)), block_index, row));
    }
  }
  ASSIGN_OR_RETURN(index.base, write_entries(are_indexed_rows_enabled(state_.context.environment)));
  return index;
}

Result<StoredIndex> IndexFlusher::update_index(const FlushedRowset& flushed,
                                               const FlushedIndex& changed) {
  StoredIndex index = changed.index->get_stored();
  const StoredRowset& rowset = *flushed.entry.stored;
  // A deferred write has an entry even if it leaves the value as it is.
  const EntrySet& unsaved = changed.index->get_flushed_entries();
  entries_.clear();
  unsaved.collect_entries(changed.changed_blocks, entries_);
  const bool has_new_entries = !entries_.empty();
  if (!has_new_entries && index.delta.entry_count == 0) {
    RETURN_IF_ERROR(move_run(index.base));
    return index;
  }
  // Deltas are written until together they have cost as much as a new base does.
  if (has_new_entries) index.delta_cost += unsaved.get_addition_count() + index.delta.entry_count;
  const bool is_base_due = index.delta_cost >= rowset.shape.row_count;
  const bool has_stale_entries =
      rowset.get_column_summary(index.column, {}).updated_at > index.horizon;
  // A rowset that has stopped growing should need only one probe. Only the pages have the rows of
  // the new entries.
  if (is_base_due || (!has_stale_entries && !flushed.entry.is_tail)) {
    return build_index(flushed, *target_.layout.find_column(index.column));
  }
  if (has_new_entries) {
    RETURN_IF_ERROR(read_index_run(index.delta, entries_));
    ASSIGN_OR_RETURN(index.delta, write_entries(/*has_rows=*/false));
  }
  RETURN_IF_ERROR(move_run(index.base));
  RETURN_IF_ERROR(move_run(index.delta));
  return index;
}

Result<IndexRun> IndexFlusher::write_entries(bool has_rows) {
  state_.context.charge_working_memory(working_memory_, entries_.capacity() * sizeof(IndexEntry));
  Result<IndexRun> run = write_index_run(target_.writer, entries_, has_rows);
  entries_.clear();
  return run;
}

Result<void> IndexFlusher::move_run(IndexRun& run) {
  if (!target_.must_move(run.chunk_table)) return {};
  RETURN_IF_ERROR(read_index_run(run, entries_));
  ASSIGN_OR_RETURN(run, write_entries(run.has_rows));
  return {};
}

}  // namespace nyala::storage
