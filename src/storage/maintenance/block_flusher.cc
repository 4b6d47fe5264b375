#include "storage/maintenance/block_flusher.h"

#include "storage/allocation_scope.h"
#include "storage/format/page_codec.h"
#include "storage/index/key_lookup.h"

namespace nyala::storage {
namespace {

/// A delta has at most this share of its page's rows.
constexpr size_t kMaxDeltaShareDivisor = 3;

int64_t sum_string_sizes(const Page& page, std::span<const int64_t> rows) {
  if (page.get_kind() != PageKind::kString) return 0;
  int64_t size_bytes = 0;
  for (const int64_t row : rows) size_bytes += get_string_size(page.get_value(row));
  return size_bytes;
}

}  // namespace

Result<void> write_base_page(DataFileWriter& writer, const Page& page, size_t row_count,
                             Timestamp timestamp, StoredPage& stored) {
  AllocationScope::prepare_allocation(2 * page.get_size_bytes());
  std::string encoded;
  encode_page(encoded, page, row_count);
  ASSIGN_OR_RETURN(stored.base, writer.append_extent(encoded));
  stored.base_timestamp = timestamp;
  stored.base_row_count = static_cast<uint32_t>(row_count);
  stored.delta = {};
  stored.delta_bytes_written = 0;
  return {};
}

bool BlockFlusher::must_rewrite(const StoredBlock& stored, bool may_grow) const {
  bool is_stale = (!may_grow && !stored.bloom_filter) || target_.must_move(stored.bloom_filter);
  for (const StoredPageList::FileShare& share : stored.pages.get_file_shares()) {
    is_stale |= target_.must_empty(*share.file);
  }
  if (target_.layout.get_columns().size() < target_.layout.get_slot_count()) {
    for (size_t slot = 0; slot < stored.pages.get_slot_count(); ++slot) {
      is_stale |=
          stored.pages.has_page(slot) && target_.layout.find_column_in_slot(slot) == nullptr;
    }
  }
  return is_stale || undo_flusher_.must_rewrite(stored.undo_segments);
}

Result<std::shared_ptr<const StoredBlock>> BlockFlusher::flush_block(Block& block, bool may_grow) {
  AllocationScope allocation_scope(state_.context);
  const bool is_stale = block.stored == nullptr || must_rewrite(*block.stored, may_grow);
  StoreLock lock(state_.mutex);
  if (!is_stale && !block.has_dirty_page && block.undo.is_empty() &&
      !block.has_deferred_write(target_.timestamp)) {
    return block.stored;
  }
  ASSIGN_OR_RETURN(const size_t row_count, reader_.open_block(lock, block));
  BlockSummary summary = block.summary;
  const std::vector<UndoChunk> deferred_chunks = capture_slots(block);
  std::vector<UndoChunk> undo_chunks;
  block.undo.collect_chunks({}, undo_chunks);
  lock.unlock();

  auto stored = std::make_shared<StoredBlock>(block.stored ? *block.stored : StoredBlock());
  summary.row_count = static_cast<uint32_t>(row_count);
  summary.deleted_row_count = stored->summary.deleted_row_count;
  summary.appended_at = std::min(summary.appended_at, target_.timestamp);
  stored->summary = std::move(summary);
  written_rows_ = {};
  ASSIGN_OR_RETURN(std::string deferred_undo, apply_deferred_writes(deferred_chunks, *stored));
  if (!deferred_undo.empty()) {
    undo_chunks.push_back(
        {SharedBytes(std::move(deferred_undo)), deferred_chunks.front().first_timestamp});
  }
  RETURN_IF_ERROR(write_pages(*stored));
  slots_.clear();
  RETURN_IF_ERROR(move_extent(stored->bloom_filter));
  if (!may_grow && !stored->bloom_filter) {
    ASSIGN_OR_RETURN(stored->bloom_filter, write_bloom_filter(block));
  }
  ASSIGN_OR_RETURN(stored->undo_segments,
                   undo_flusher_.flush_undo(stored->undo_segments, undo_chunks));
  return stored;
}

std::vector<UndoChunk> BlockFlusher::capture_slots(const Block& block) {
  const bool has_deferred_write = block.has_deferred_write(target_.timestamp);
  slots_.assign(target_.layout.get_slot_count(), {});
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    const Slot& slot = block.slots[column.slot];
    slots_[column.slot] = {slot.is_dirty, slot.updated_at, slot.bounds,
                           has_deferred_write && slot.has_deferred_cells ? slot.page : Page()};
  }
  return has_deferred_write ? block.deferred->collect_chunks() : std::vector<UndoChunk>();
}

Result<std::string> BlockFlusher::apply_deferred_writes(std::span<const UndoChunk> chunks,
                                                        StoredBlock& stored) {
  std::string undo_records;
  UndoRecordBuilder undo;
  Result<void> loaded;
  for (const UndoRecord& record : split_chunks(chunks, {}, target_.timestamp)) {
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      const ColumnInfo* column = target_.layout.find_column(id);
      if (column == nullptr || !loaded) return;
      CapturedSlot& slot = slots_[column->slot];
      if (!slot.page) {
        loaded = read_stored_page(state_.context, reader_.get_block().stored.get(), *column,
                                  stored.summary.row_count)
                     .transform([&](Page page) { slot.page = std::move(page); });
        if (!loaded) return;
      }
      const ValueView previous = slot.page.get_value(record.row);
      if (is_same_value(previous, value)) return;
      undo.add_cell(id, previous);
      stored.summary.string_bytes += get_size_change(*column, previous, value);
      slot.page.set_value(record.row, value);
      slot.is_changed = true;
    });
    if (undo.has_cells()) undo_records += undo.finish_record(record.timestamp, record.row);
  }
  RETURN_IF_ERROR(std::move(loaded));
  return undo_records;
}

Result<Page> BlockFlusher::read_page(const ColumnInfo& column) {
  const Page& page = slots_[column.slot].page;
  return page ? page : reader_.read_page(column);
}

Result<void> BlockFlusher::write_pages(StoredBlock& stored) {
  std::vector<StoredPage> pages(target_.layout.get_slot_count());
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    StoredPage& page = pages[column.slot] = stored.pages.get_page(column.slot);
    if (slots_[column.slot].is_changed) RETURN_IF_ERROR(write_column(column, stored.summary, page));
    RETURN_IF_ERROR(move_extent(page.base));
    RETURN_IF_ERROR(move_extent(page.delta));
  }
  stored.pages = StoredPageList(pages);
  return {};
}

Result<void> BlockFlusher::write_column(const ColumnInfo& column, BlockSummary& summary,
                                        StoredPage& stored) {
  const CapturedSlot& slot = slots_[column.slot];
  const size_t row_count = summary.row_count;
  ASSIGN_OR_RETURN(const Page page, read_page(column));
  stored.bounds = slot.bounds;
  stored.updated_at = std::min(slot.updated_at, target_.timestamp);

  // A deletion and a lock do not set the last-write timestamp, so their columns never have a delta.
  if (column.id == kDeletedColumnId) {
    uint32_t& deleted_row_count = summary.deleted_row_count = 0;
    for (size_t row = 0; row < row_count; ++row) deleted_row_count += page.is_null(row) ? 0 : 1;
  } else if (stored.base && column.id != kLastLockColumnId) {
    // A write may have followed the base at the same timestamp.
    if (target_.timestamps.is_shifted(stored.base_timestamp)) {
      stored.base_timestamp = stored.base_timestamp - 1;
    }
    ASSIGN_OR_RETURN(auto rows, find_delta_rows(stored, row_count));
    if (rows && rows->empty()) return {};
    // A delta copies each value, also those that share their bytes in the page.
    if (rows && sum_string_sizes(page, *rows) > kMaxBlockStringBytes) rows.reset();
    std::string encoded;
    if (rows) encode_delta(encoded, page, column.physical_type, *rows);
    // Deltas are written until together they have cost as much as a new base does.
    if (rows && stored.delta_bytes_written + encoded.size() < stored.base.size) {
      ASSIGN_OR_RETURN(stored.delta, target_.writer.append_extent(encoded));
      stored.delta_bytes_written += stored.delta.size;
      return {};
    }
  }
  // Only an overwritten value can have left the bounds too wide.
  if (slot.updated_at) stored.bounds = compute_bounds(page, row_count);
  return write_base_page(target_.writer, page, row_count, target_.timestamps.get_log_time(),
                         stored);
}

Result<std::optional<std::vector<int64_t>>> BlockFlusher::find_delta_rows(const StoredPage& stored,
                                                                          size_t row_count) {
  std::vector<int64_t> rows;
  if (stored.updated_at > stored.base_timestamp) {
    if (written_rows_.base_timestamp != stored.base_timestamp) {
      ASSIGN_OR_RETURN(const Page page, read_page(target_.layout.get_last_write_column()));
      written_rows_ = {stored.base_timestamp};
      const auto base_timestamp = static_cast<int64_t>(stored.base_timestamp.value);
      for (int64_t row = 0; row < static_cast<int64_t>(row_count); ++row) {
        if (page.get_int64(row) > base_timestamp) written_rows_.rows.push_back(row);
      }
    }
    rows.assign(written_rows_.rows.begin(),
                std::ranges::lower_bound(written_rows_.rows, int64_t{stored.base_row_count}));
  }
  for (size_t row = stored.base_row_count; row < row_count; ++row) {
    rows.push_back(static_cast<int64_t>(row));
  }
  if (rows.size() > row_count / kMaxDeltaShareDivisor) return std::nullopt;
  return rows;
}

Result<Extent> BlockFlusher::write_bloom_filter(Block& block) {
  StoreLock lock(state_.mutex);
  ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state_, lock, target_.layout, block));
  lock.unlock();
  std::vector<uint64_t> hashes(keys.get_row_count());
  for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = hash_bytes(keys.read_key(row));
  return target_.writer.append_extent(build_bloom_filter(hashes));
}

Result<void> BlockFlusher::move_extent(Extent& extent) {
  if (!target_.must_move(extent)) return {};
  ASSIGN_OR_RETURN(const std::string contents, extent.read_contents());
  ASSIGN_OR_RETURN(extent, target_.writer.append_extent(contents));
  return {};
}

}  // namespace nyala::storage
