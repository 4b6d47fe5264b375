#include "storage/index/index_flusher.h"

#include "storage/read/block_reader.h"

namespace nyala::storage {
namespace {

/// Bounds how long a flush of a large tablet delays the release of its write buffers.
constexpr size_t kMaxNewIndexCount = 16;

}  // namespace

Result<bool> IndexFlusher::flush_indexes(const Rowset& rowset, const RowsetEntry& entry,
                                         RowsetDirectory& directory) {
  auto& [blocks, indexes] = directory;
  indexes.clear();
  const std::span complete_blocks =
      std::span(blocks).first(blocks.size() - (entry.is_tail ? 1 : 0));
  if (complete_blocks.empty()) return false;
  for (const ColumnId column : target_.layout.get_indexed_columns()) {
    std::shared_ptr<const StoredIndex> previous = find_stored_index(rowset.get_indexes(), column);
    if (previous == nullptr && entry.retired_at <= kMaxTimestamp) continue;
    if (previous == nullptr && !entry.is_tail && ++new_index_count_ > kMaxNewIndexCount) {
      has_postponed_index_ = true;
      continue;
    }
    ASSIGN_OR_RETURN(indexes.emplace_back(),
                     flush_index(rowset, complete_blocks, *target_.layout.find_column(column),
                                 std::move(previous)));
  }
  return indexes != rowset.get_indexes();
}

Result<std::shared_ptr<const StoredIndex>> IndexFlusher::flush_index(
    const Rowset& rowset, std::span<const std::shared_ptr<const StoredBlock>> blocks,
    const ColumnInfo& column, std::shared_ptr<const StoredIndex> previous) {
  entries_.clear();
  if (previous != nullptr) {
    for (size_t block_index = 0; block_index < previous->block_count; ++block_index) {
      add_changed_values(rowset, block_index, *blocks[block_index], column);
    }
    bool must_move = false;
    previous->visit_extents([&](const Extent& extent) { must_move |= target_.must_move(extent); });
    if (entries_.empty() && previous->block_count == blocks.size() && !must_move) return previous;
  }
  StoredIndex index = previous != nullptr ? *previous : StoredIndex{.column = column.id};
  size_t covered_row_count = 0;
  size_t new_row_count = 0;
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    (block_index < index.block_count ? covered_row_count : new_row_count) +=
        blocks[block_index]->summary.row_count;
  }
  // Deltas are written until together they have cost as much as a new base does.
  index.delta_cost += entries_.size();
  const bool writes_base = index.delta_cost + new_row_count >= covered_row_count;
  if (writes_base) {
    index = {.column = column.id};
    entries_.clear();
  }
  for (; index.block_count < blocks.size(); ++index.block_count) {
    RETURN_IF_ERROR(add_page_values(rowset, index.block_count, column));
    index.horizon = target_.timestamp;
  }
  if (writes_base) {
    ASSIGN_OR_RETURN(index.base, write_index_run(target_.writer, entries_));
    state_.context.metrics.index_builds.Increment();
  } else {
    for (const IndexChunk& chunk : index.delta) {
      ASSIGN_OR_RETURN(const std::vector<IndexEntry> saved_entries, chunk.read_entries());
      entries_.append_range(saved_entries);
    }
    ASSIGN_OR_RETURN(index.delta, write_index_run(target_.writer, entries_));
    index.delta_cost += entries_.size();
    for (IndexChunk& chunk : index.base) RETURN_IF_ERROR(target_.move_extent(chunk.extent));
  }
  return std::make_shared<const StoredIndex>(std::move(index));
}

void IndexFlusher::add_changed_values(const Rowset& rowset, size_t block_index,
                                      const StoredBlock& stored, const ColumnInfo& column) {
  const StoreLock lock(state_.mutex);
  const ChangedValues* values = rowset.blocks[block_index]->changed_values.get();
  if (values == nullptr) return;
  // A later change is after the flush, or is a deferred write of the value that the cell had.
  const Timestamp updated_at = stored.pages.get_page(column.slot).updated_at;
  for (const ChangedValues::Change& change : values->get_changes()) {
    if (change.column == column.id && change.timestamp <= updated_at) {
      entries_.push_back(make_index_entry(change.hash, block_index));
    }
  }
}

Result<void> IndexFlusher::add_page_values(const Rowset& rowset, size_t block_index,
                                           const ColumnInfo& column) {
  BlockReader reader(state_, target_.layout, target_.timestamp);
  StoreLock lock(state_.mutex);
  ASSIGN_OR_RETURN(const size_t row_count, reader.open_block(lock, *rowset.blocks[block_index]));
  lock.unlock();
  ASSIGN_OR_RETURN(const Page page, reader.read_page(column));
  page.visit_non_null_rows(row_count, [&](size_t row) {
    entries_.push_back(make_index_entry(hash_indexed_value(page.get_value(row)), block_index));
  });
  state_.context.charge_working_memory(working_memory_, entries_.capacity() * sizeof(IndexEntry));
  return {};
}

}  // namespace nyala::storage
