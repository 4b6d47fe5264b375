#include "storage/maintenance/block_flusher.h"

#include "storage/allocation_scope.h"
#include "storage/format/cell_codec.h"
#include "storage/format/page_codec.h"

namespace nyala::storage {
namespace {

/// A delta has at most this share of its page's rows.
constexpr size_t kMaxDeltaShareDivisor = 3;
/// A base with at least this many rows per byte is inline. Such pages, as the deletion flags of a
/// block with a few deleted rows, would otherwise be spread over many files.
constexpr size_t kMinRowsPerInlineByte = 32;
/// A page that waits for its group gets a new base once its deltas have cost this many bases.
constexpr size_t kMaxGroupedDeltaCost = 3;
/// Deleted rows are weighed by their size in a block of which strings take this share on disk.
constexpr double kMinWeighedStringShare = 0.5;

int64_t sum_string_sizes(const Page& page, std::span<const int64_t> rows) {
  if (page.get_kind() != PageKind::kString) return 0;
  int64_t size_bytes = 0;
  for (const int64_t row : rows) size_bytes += get_string_size(page.get_value(row));
  return size_bytes;
}

}  // namespace

Result<void> write_base_page(Environment& environment, DataFileWriter& writer, const Page& page,
                             size_t row_count, Timestamp timestamp, StoredPage& stored) {
  AllocationScope::prepare_allocation(2 * page.get_size_bytes());
  std::string encoded;
  encode_page(encoded, page, row_count);
  if (encoded.size() * kMinRowsPerInlineByte <=
      (environment.should_inject_fault("storage.inline_page") ? kMaxBlockRows : row_count)) {
    stored.base = {};
    stored.inline_base = std::move(encoded);
  } else {
    stored.inline_base.clear();
    ASSIGN_OR_RETURN(stored.base, writer.append_extent(encoded));
  }
  stored.base_timestamp = timestamp;
  stored.base_row_count = static_cast<uint32_t>(row_count);
  stored.delta = {};
  stored.delta_bytes_written = 0;
  return {};
}

Result<void> move_extent(const FlushTarget& target, const ExtentBuffer& buffer,
                         DataFileWriter& writer, Extent& extent) {
  if (!target.must_move(extent)) return {};
  std::string scratch;
  ASSIGN_OR_RETURN(const std::string_view contents, buffer.read_contents(extent, scratch));
  ASSIGN_OR_RETURN(extent, writer.append_extent(contents));
  return {};
}

Result<SavedBlockWrites> BlockFlusher::capture_changes(StoreLock& lock, Block& block) {
  ASSIGN_OR_RETURN(const size_t row_count, reader_.open_block(lock, block));
  previous_ = block.get_image();
  if (changes_ == PageChanges::kNone) {
    summary_ = previous_.block->summary;
    return SavedBlockWrites();
  }
  summary_ = block.summary;
  const bool has_deferred_write = block.has_deferred_write(target_.timestamp);
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    const Slot& slot = block.slots[column.slot];
    const bool has_deferred_cells = has_deferred_write && slot.has_deferred_cells;
    slots_[column.slot] = {slot.is_dirty, slot.updated_at, slot.bounds, has_deferred_cells,
                           has_deferred_cells ? slot.page : Page()};
  }
  if (has_deferred_write && block.deferred != nullptr)
    deferred_chunks_ = block.deferred->collect_chunks();
  block.undo.collect_chunks({}, undo_chunks_);
  summary_.row_count = static_cast<uint32_t>(row_count);
  summary_.deleted_row_count = previous_.block ? previous_.block->summary.deleted_row_count : 0;
  summary_.appended_at = std::min(summary_.appended_at, target_.timestamp);
  return block.get_saved_writes();
}

Result<void> BlockFlusher::open_block(Block& block, SavedWriteReader& saved_write_reader) {
  slots_.resize(target_.layout.get_slot_count());
  StoreLock lock(state_.mutex);
  ASSIGN_OR_RETURN(const SavedBlockWrites saved_writes, capture_changes(lock, block));
  lock.unlock();
  if (saved_writes) {
    ASSIGN_OR_RETURN(UndoChunk chunk, saved_write_reader.read_records(saved_writes));
    deferred_chunks_.insert(deferred_chunks_.begin(), std::move(chunk));
  }
  pages_.resize(slots_.size());
  if (previous_.pages == nullptr) return {};
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    pages_[column.slot] = previous_.pages->get_page(column.slot);
  }
  return {};
}

size_t BlockFlusher::estimate_page_bytes() const {
  size_t size_bytes = 0;
  for (const UndoChunk& chunk : deferred_chunks_) size_bytes += 2 * chunk.records.get_size();
  return size_bytes + std::ranges::count_if(slots_, &CapturedSlot::has_deferred_cells) *
                          summary_.row_count * sizeof(int32_t);
}

void BlockFlusher::collect_deferred_extents(std::vector<Extent>& extents) const {
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (!slots_[index].has_deferred_cells) continue;
    if (!slots_[index].page) extents.push_back(pages_[index].base);
    if (!slots_[index].is_changed) extents.push_back(pages_[index].delta);
  }
}

Result<void> BlockFlusher::apply_deferred_writes() {
  std::string undo_records;
  UndoRecordBuilder undo;
  Result<void> loaded;
  for (const UndoRecord& record : split_chunks(deferred_chunks_, {}, target_.timestamp)) {
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      const ColumnInfo* column = target_.layout.find_column(id);
      if (column == nullptr || !loaded) return;
      CapturedSlot& slot = slots_[column->slot];
      if (!slot.page) {
        loaded = read_stored_page(state_.context, previous_, *column, summary_.row_count, buffer_)
                     .transform([&](Page page) { slot.page = std::move(page); });
        if (!loaded) return;
      }
      const ValueView previous = slot.page.get_value(record.row);
      if (is_same_value(previous, value)) return;
      undo.add_cell(id, previous);
      summary_.string_bytes += get_size_change(*column, previous, value);
      slot.page.set_value(record.row, value);
      if (!std::exchange(slot.is_changed, true)) {
        loaded = load_delta_rows(*column);
        // The slot's bounds may cover the saved writes of the whole rowset.
        if (pages_[column->slot].has_base()) slot.bounds = pages_[column->slot].bounds;
      }
      slot.bounds.add_value(value);
      if (slot.delta_rows != nullptr) set_bit(slot.delta_rows->data(), record.row);
    });
    if (undo.has_cells()) undo_records += undo.finish_record(record.timestamp, record.row);
  }
  RETURN_IF_ERROR(std::move(loaded));
  if (undo_records.empty()) return {};
  undo_chunks_.push_back(
      {SharedBytes(std::move(undo_records)), deferred_chunks_.front().first_timestamp});
  return {};
}

Result<void> BlockFlusher::load_delta_rows(const ColumnInfo& column) {
  std::string scratch;
  std::string_view delta;
  if (const Extent& extent = pages_[column.slot].delta) {
    ASSIGN_OR_RETURN(delta, buffer_.read_contents(extent, scratch));
  }
  ASSIGN_OR_RETURN(const RowBitmap rows, decode_delta_rows(delta, column.physical_type));
  slots_[column.slot].delta_rows = std::make_unique<RowBitmap>(rows);
  return {};
}

Result<Page> BlockFlusher::read_page(const ColumnInfo& column) {
  const Page& page = slots_[column.slot].page;
  return page ? page : reader_.read_page(column);
}

void BlockFlusher::collect_moved_extents(const ColumnInfo& column,
                                         std::vector<Extent>& extents) const {
  const StoredPage& page = pages_[column.slot];
  if (target_.must_move(page.base)) extents.push_back(page.base);
  if (target_.must_move(page.delta) && !slots_[column.slot].is_changed)
    extents.push_back(page.delta);
}

void BlockFlusher::add_delta_cost(const ColumnInfo& column, DeltaCost& cost) const {
  if (slots_[column.slot].delta_rows == nullptr) return;
  const StoredPage& page = pages_[column.slot];
  cost.delta_bytes += size_t{page.delta_bytes_written} + page.delta.size;
  cost.base_bytes += page.get_base_size();
}

Result<void> BlockFlusher::flush_column(const ColumnInfo& column, bool rewrites_group) {
  StoredPage& page = pages_[column.slot];
  if (slots_[column.slot].is_changed) RETURN_IF_ERROR(write_column(column, rewrites_group, page));
  RETURN_IF_ERROR(move_extent(target_, buffer_, target_.survivor_writer, page.base));
  return move_extent(target_, buffer_, target_.writer, page.delta);
}

Result<void> BlockFlusher::weigh_deleted_rows() {
  if (!slots_[ColumnLayout::kDeletedSlot].is_changed) return {};
  summary_.deleted_row_weight = 0;
  const auto get_size = [&](const ColumnInfo& column) {
    return static_cast<double>(pages_[column.slot].get_base_size()) +
           pages_[column.slot].delta.size;
  };
  double total_bytes = 0;
  double string_bytes = 0;
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    total_bytes += get_size(column);
    if (column.physical_type == PhysicalType::kBytes) string_bytes += get_size(column);
  }
  // Otherwise the rows are too much alike to be worth reading their strings.
  if (summary_.deleted_row_count == 0 || string_bytes < total_bytes * kMinWeighedStringShare)
    return {};
  ASSIGN_OR_RETURN(const Page deleted, read_page(target_.layout.get_deleted_column()));
  double deleted_bytes =
      (total_bytes - string_bytes) * summary_.deleted_row_count / summary_.row_count;
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    if (column.physical_type != PhysicalType::kBytes || !pages_[column.slot].base) continue;
    ASSIGN_OR_RETURN(const Page page, read_page(column));
    // The addend weighs empty strings by their number.
    double page_weight = 0;
    double deleted_weight = 0;
    for (size_t row = 0; row < summary_.row_count; ++row) {
      const auto weight = static_cast<double>(get_string_size(page.get_value(row)) + 1);
      page_weight += weight;
      if (!deleted.is_null(row)) deleted_weight += weight;
    }
    deleted_bytes += get_size(column) * deleted_weight / page_weight;
  }
  summary_.deleted_row_weight =
      static_cast<uint32_t>(summary_.row_count * deleted_bytes / total_bytes);
  return {};
}

std::shared_ptr<const StoredPageList> BlockFlusher::finish_pages(StoredBlock& stored) {
  slots_.clear();
  auto pages = std::make_shared<const StoredPageList>(pages_);
  stored.summary = std::move(summary_);
  stored.page_shares = pages->get_file_shares();
  return pages;
}

Result<void> BlockFlusher::write_column(const ColumnInfo& column, bool rewrites_group,
                                        StoredPage& stored) {
  const CapturedSlot& slot = slots_[column.slot];
  const size_t row_count = summary_.row_count;
  ASSIGN_OR_RETURN(const Page page, read_page(column));
  stored.bounds = slot.bounds;
  stored.updated_at = std::min(slot.updated_at, target_.timestamp);

  // A deletion and a lock do not set the last-write timestamp, so their columns never have a delta.
  if (column.id == kDeletedColumnId) {
    uint32_t& deleted_row_count = summary_.deleted_row_count = 0;
    for (size_t row = 0; row < row_count; ++row) deleted_row_count += page.is_null(row) ? 0 : 1;
  } else if (stored.has_base() && column.id != kLastLockColumnId) {
    // A write may have followed the base at the same timestamp. If an earlier flush has saved it in
    // a run, its shift may have been discarded since.
    if (target_.timestamps.is_shifted(stored.base_timestamp) ||
        (changes_ == PageChanges::kUnsavedAndRuns && stored.base_timestamp)) {
      stored.base_timestamp = stored.base_timestamp - 1;
    }
    ASSIGN_OR_RETURN(auto rows, find_delta_rows(slot, stored, row_count));
    if (rows && rows->empty()) return {};
    // A delta copies each value, also those that share their bytes in the page.
    if (rows && sum_string_sizes(page, *rows) > kMaxBlockStringBytes) rows.reset();
    const bool is_grouped = slot.delta_rows != nullptr;
    if (is_grouped && rewrites_group) rows.reset();
    std::string encoded;
    if (rows) encode_delta(encoded, page, *rows);
    // Deltas are written until together they have cost as much as a new base does.
    const size_t max_cost = (is_grouped ? kMaxGroupedDeltaCost : 1) * stored.get_base_size();
    if (rows && stored.delta_bytes_written + encoded.size() < max_cost) {
      ASSIGN_OR_RETURN(stored.delta, target_.writer.append_extent(encoded));
      stored.delta_bytes_written += stored.delta.size;
      return {};
    }
  }
  // Only an overwritten value can have left the bounds too wide.
  if (slot.updated_at) stored.bounds = compute_bounds(page, row_count);
  const bool is_long_lived = !slot.updated_at || stored.delta_bytes_written > stored.delta.size;
  return write_base_page(state_.context.environment,
                         is_long_lived ? target_.survivor_writer : target_.writer, page, row_count,
                         target_.timestamps.get_log_time(), stored);
}

Result<std::optional<std::vector<int64_t>>> BlockFlusher::find_delta_rows(const CapturedSlot& slot,
                                                                          const StoredPage& stored,
                                                                          size_t row_count) {
  std::vector<int64_t> rows;
  if (slot.delta_rows != nullptr) {
    for (size_t word = 0; word < get_word_count(row_count); ++word) {
      for (uint64_t bits = (*slot.delta_rows)[word]; bits != 0; bits &= bits - 1) {
        const size_t row = 64 * word + std::countr_zero(bits);
        if (row < stored.base_row_count) rows.push_back(static_cast<int64_t>(row));
      }
    }
  } else if (stored.updated_at > stored.base_timestamp) {
    const auto base_timestamp = static_cast<int64_t>(stored.base_timestamp.value);
    if (!written_rows_.base_timestamp || stored.base_timestamp < *written_rows_.base_timestamp) {
      ASSIGN_OR_RETURN(const Page page, read_page(target_.layout.get_last_write_column()));
      written_rows_ = {stored.base_timestamp, page, page.find_greater_integers(base_timestamp)};
    }
    rows.resize(written_rows_.rows.size());
    size_t count = 0;
    for (const uint16_t row : written_rows_.rows) {
      if (row >= stored.base_row_count) break;
      rows[count] = row;
      count += written_rows_.last_writes.get_int64(row) > base_timestamp ? 1 : 0;
    }
    rows.resize(count);
  }
  for (size_t row = stored.base_row_count; row < row_count; ++row) {
    rows.push_back(static_cast<int64_t>(row));
  }
  if (rows.size() > row_count / kMaxDeltaShareDivisor) return std::nullopt;
  return rows;
}

}  // namespace nyala::storage
