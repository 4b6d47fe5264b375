#include "storage/read/block_reader.h"

#include <ranges>

#include "storage/format/compression.h"

namespace nyala::storage {
namespace {

/// With more columns, ignoring the others saves nothing.
constexpr size_t kMaxSelectedColumnCount = 16;

void revert_cells(const ColumnInfo& column, std::span<const RevertSet::Cell> cells, Page& page) {
  const size_t row_count = page.get_row_count();
  auto present_cells =
      cells | std::views::filter([=](const auto& cell) { return cell.row < row_count; });
  if (cells.empty() || !column.has_long_default()) {
    for (const RevertSet::Cell& cell : present_cells) page.set_value(cell.row, cell.value);
    return;
  }
  // Page::set_value would copy the default into each row.
  std::vector<ValueView> values(row_count);
  for (size_t row = 0; row < row_count; ++row) values[row] = page.get_value(row);
  for (const RevertSet::Cell& cell : present_cells) values[cell.row] = cell.value;
  page = column.create_page(values);
}

}  // namespace

Result<std::string_view> read_undo_segment(const UndoSegment& segment, std::string& scratch) {
  ASSIGN_OR_RETURN(const std::string contents, segment.extent.read_contents());
  ByteReader reader(contents);
  const std::string_view records = read_compressed(reader, scratch);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruption, "read_undo_segment: malformed segment: path={}",
                      segment.extent.file->path);
  }
  if (records.data() != scratch.data()) scratch = records;
  return scratch;
}

void BlockReader::expect_columns(std::span<const ColumnInfo* const> columns) {
  for (const ColumnInfo* column : columns) {
    if (is_read_slot_.size() <= column->slot) is_read_slot_.resize(column->slot + 1);
    if (!std::exchange(is_read_slot_[column->slot], true)) read_columns_.push_back(column);
  }
}

const Page* BlockReader::find_old_page(const ColumnInfo& column) const {
  if (block_->slots[column.slot].updated_at <= timestamp_) return nullptr;
  const OldVersion* version = block_->old_versions.find_version(timestamp_);
  return version != nullptr && column.slot < version->pages.size() && version->pages[column.slot]
             ? &version->pages[column.slot]
             : nullptr;
}

Result<size_t> BlockReader::open_block(StoreLock& lock, Block& block) {
  lock.assert_held(state_.mutex);
  block_ = &block;
  slot_pin_ = MetadataPin(block.slot_pin_count);
  RETURN_IF_ERROR(load_slots(state_, lock, block, load_mode_));
  block.slot_usage.record_use();
  reset_reverts();
  expected_column_count_ = read_columns_.size();
  row_count_ = block.summary.row_count;
  if (block.summary.appended_at <= timestamp_) return row_count_;
  if (block.summary.created_at > timestamp_) return row_count_ = 0;
  if (const OldVersion* version = block.old_versions.find_version(timestamp_)) {
    return row_count_ = version->row_count;
  }
  select_columns();
  RETURN_IF_ERROR(update_reverts(lock));
  row_count_ = std::min(row_count_, reverts_.get_row_limit());
  if (is_worth_caching()) block.old_versions.add_page(timestamp_, row_count_, 0, {});
  return row_count_;
}

Result<Page> BlockReader::read_page(const ColumnInfo& column) {
  return read_page(column, [&](StoreLock& lock) -> Result<Page> {
    lock.assert_held(state_.mutex);
    RETURN_IF_ERROR(load_absent_pages(state_, lock, *block_, std::array{&column}, load_mode_));
    return block_->slots[column.slot].page;
  });
}

Result<Page> BlockReader::read_page(const ColumnInfo& column, PageLoader load_page) {
  expect_columns(std::array{&column});
  StoreLock lock(state_.mutex);
  if (const Page* old_page = find_old_page(column)) return *old_page;
  Page page = block_->slots[column.slot].page;
  if (!page) {
    ASSIGN_OR_RETURN(page, load_page(lock));
  }
  Slot& slot = block_->slots[column.slot];
  if (slot.page) slot.usage.record_use();
  if (!needs_reverts(slot)) return page;
  RETURN_IF_ERROR(collect_reverts(lock, column));
  lock.unlock();
  revert_cells(column, reverts_.get_cells(column), page);
  if (is_worth_caching()) {
    state_.context.evict_excess();
    lock.lock();
    block_->old_versions.add_page(timestamp_, row_count_, column.slot, page);
  }
  return page;
}

Result<Value> BlockReader::read_cell(const ColumnInfo& column, size_t row,
                                     absl::FunctionRef<Result<Value>(StoreLock&)> load_cell) {
  StoreLock lock(state_.mutex);
  if (const Page* old_page = find_old_page(column)) return copy_value(old_page->get_value(row));
  Value value;
  if (Slot& slot = block_->slots[column.slot]; slot.page) {
    slot.usage.record_use();
    value = copy_value(slot.page.get_value(row));
  } else {
    ASSIGN_OR_RETURN(value, load_cell(lock));
  }
  if (!needs_reverts(block_->slots[column.slot])) return value;
  RETURN_IF_ERROR(collect_reverts(lock, column, row));
  lock.unlock();
  const std::span<const RevertSet::Cell> cells = reverts_.get_cells(column);
  const auto cell = std::ranges::find(cells, row, &RevertSet::Cell::row);
  return cell != cells.end() ? copy_value(cell->value) : value;
}

Result<void> BlockReader::collect_reverts(StoreLock& lock, const ColumnInfo& column,
                                          std::optional<size_t> row) {
  if (!undo_version_) select_columns();
  if (!reverts_.is_selected(column) || (deferred_row_ && deferred_row_ != row)) reset_reverts();
  if (std::exchange(has_deferred_records_, true) || !block_->has_deferred_writes())
    return update_reverts(lock);
  if (block_->saved_writes != nullptr) deferred_row_ = row;
  DeferredRecords deferred = capture_deferred_records(row);
  RETURN_IF_ERROR(update_reverts(lock));
  return run_unlocked(lock, [&]() -> Result<void> {
    RETURN_IF_ERROR(read_saved_writes(deferred, row));
    return add_deferred_records(deferred.chunks);
  });
}

Result<const RevertSet*> BlockReader::read_changes() {
  StoreLock lock(state_.mutex);
  // Collected first, because the writer may turn them into undo once the lock is released.
  DeferredRecords deferred = capture_deferred_records(std::nullopt);
  if (block_->get_last_saved_write_time() <= timestamp_) deferred.saved = {};
  RETURN_IF_ERROR(update_reverts(lock));
  lock.unlock();
  RETURN_IF_ERROR(read_saved_writes(deferred, std::nullopt));
  for (const UndoRecord& record : split_chunks(deferred.chunks, timestamp_, kMaxTimestamp)) {
    RETURN_IF_ERROR(reverts_.add_record(record));
  }
  return &reverts_;
}

BlockReader::DeferredRecords BlockReader::capture_deferred_records(std::optional<size_t> row) {
  DeferredRecords records;
  if (block_->deferred != nullptr) records.chunks = block_->deferred->collect_chunks();
  if (!row || block_->has_saved_write(*row)) records.saved = block_->get_saved_writes();
  if (records.saved || (!row && !records.chunks.empty())) {
    BlockGroup& group = block_->get_group();
    ++group.deferred_read_count;
    state_.is_fold_due |= group.has_runs && group.has_costly_reads();
  }
  return records;
}

Result<void> BlockReader::read_saved_writes(DeferredRecords& records, std::optional<size_t> row) {
  if (!records.saved) return {};
  if (load_mode_ == LoadMode::kCachedOnly) return make_not_cached_error();
  if (saved_write_reader_ == nullptr)
    saved_write_reader_ = std::make_unique<SavedWriteReader>(state_.context);
  ASSIGN_OR_RETURN(UndoChunk chunk, saved_write_reader_->read_records(records.saved, row));
  records.chunks.insert(records.chunks.begin(), std::move(chunk));
  return {};
}

bool BlockReader::is_worth_caching() const {
  return undo_record_count_ >= state_.context.options.rows_per_block / 2;
}

void BlockReader::reset_reverts() {
  reverts_.clear_cells();
  undo_record_count_ = 0;
  has_deferred_records_ = false;
  deferred_row_.reset();
  undo_version_.reset();
  complete_through_ = timestamp_;
}

void BlockReader::select_columns() {
  if (expected_column_count_ == 0) return;
  absl::InlinedVector<const ColumnInfo*, kMaxSelectedColumnCount> columns;
  for (const ColumnInfo* column : read_columns_) {
    if (needs_reverts(block_->slots[column->slot])) columns.push_back(column);
  }
  if (columns.size() <= kMaxSelectedColumnCount) reverts_.select_columns(columns);
}

Result<void> BlockReader::update_reverts(StoreLock& lock) {
  if (undo_version_ == block_->undo.get_version()) return {};
  const uint64_t undo_version = block_->undo.get_version();
  // A write that is in progress may add records, and a deferred one gets its record later. So the
  // records after both are read again.
  Timestamp complete_through = state_.log_time;
  if (block_->saved_writes != nullptr) {
    complete_through = {};
  } else if (block_->deferred != nullptr) {
    complete_through = std::min(complete_through, block_->deferred->get_first_timestamp() - 1);
  }
  const Timestamp after = complete_through_;
  std::shared_ptr<const StoredBlock> stored;
  if (after < state_.flush_time) stored = block_->stored;
  block_->undo.collect_chunks(after, chunks_);

  Result<void> result = run_unlocked(lock, [&]() -> Result<void> {
    if (stored != nullptr) RETURN_IF_ERROR(add_saved_records(*stored, after));
    for (const UndoChunk& chunk : chunks_) {
      RETURN_IF_ERROR(add_records(chunk.records.get_view(), after));
    }
    return {};
  });
  chunks_.clear();
  RETURN_IF_ERROR(std::move(result));
  undo_version_ = undo_version;
  complete_through_ = std::max(after, complete_through);
  return {};
}

Result<void> BlockReader::add_saved_records(const StoredBlock& stored, Timestamp after) {
  std::string scratch;
  for (const UndoSegment& segment : stored.undo_segments) {
    if (segment.last_timestamp <= after) continue;
    if (load_mode_ == LoadMode::kCachedOnly) return make_not_cached_error();
    state_.context.metrics.undo_reads.Increment();
    ASSIGN_OR_RETURN(const std::string_view records, read_undo_segment(segment, scratch));
    RETURN_IF_ERROR(add_records(records, after));
  }
  return {};
}

Result<void> BlockReader::add_deferred_records(std::span<const UndoChunk> chunks) {
  // The set keeps the first value that it gets for a cell.
  for (const UndoRecord& record : std::views::reverse(split_chunks(chunks, {}, timestamp_))) {
    RETURN_IF_ERROR(reverts_.add_record(record));
  }
  return {};
}

Result<void> BlockReader::add_records(std::string_view records, Timestamp after) {
  RETURN_IF_ERROR(split_records(records, after, records_));
  undo_record_count_ += records_.size();
  for (const UndoRecord& record : records_) RETURN_IF_ERROR(reverts_.add_record(record));
  return {};
}

}  // namespace nyala::storage
