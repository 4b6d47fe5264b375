#include "storage/block_reader.h"

#include "storage/compression.h"

namespace nyala::storage {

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

Result<size_t> BlockReader::open_block(StoreLock& lock, Block& block) {
  block_ = &block;
  reverts_.clear_cells();
  undo_version_.reset();
  complete_through_ = timestamp_;
  const size_t row_count = block.summary.row_count;
  if (block.summary.appended_at <= timestamp_) return row_count;
  if (block.summary.created_at > timestamp_) return 0;
  RETURN_IF_ERROR(update_reverts(lock));
  return std::min(row_count, reverts_.get_row_limit());
}

Result<Page> BlockReader::read_page(const ColumnInfo& column) {
  StoreLock lock(state_.mutex);
  const ColumnInfo* const columns[] = {&column};
  RETURN_IF_ERROR(load_pages(state_, lock, *block_, columns));
  const Slot& slot = block_->slots[column.slot];
  Page page = slot.page;
  if (slot.updated_at <= timestamp_) return page;
  RETURN_IF_ERROR(update_reverts(lock));
  lock.unlock();
  for (const RevertSet::Cell& cell : reverts_.get_cells(column)) {
    if (cell.row < page.get_row_count()) page.set_value(cell.row, cell.value);
  }
  return page;
}

Result<const RevertSet*> BlockReader::read_changes() {
  StoreLock lock(state_.mutex);
  RETURN_IF_ERROR(update_reverts(lock));
  return &reverts_;
}

Result<void> BlockReader::update_reverts(StoreLock& lock) {
  if (undo_version_ == block_->undo.get_version()) return {};
  const uint64_t undo_version = block_->undo.get_version();
  // A write that is in progress may add records, so those after the log time are read again.
  const Timestamp complete_through = std::max(complete_through_, state_.log_time);
  const Timestamp after = complete_through_;
  std::shared_ptr<const StoredBlock> stored;
  if (after < state_.flush_time) stored = block_->stored;
  block_->undo.collect_chunks(after, chunks_);

  Result<void> result = run_unlocked(lock, [&]() -> Result<void> {
    if (stored != nullptr) {
      std::string scratch;
      for (const UndoSegment& segment : stored->undo_segments) {
        if (segment.last_timestamp <= after) continue;
        ASSIGN_OR_RETURN(const std::string_view records, read_undo_segment(segment, scratch));
        RETURN_IF_ERROR(add_records(records, after));
      }
    }
    for (const UndoChunk& chunk : chunks_) {
      RETURN_IF_ERROR(add_records(chunk.records.get_view(), after));
    }
    return {};
  });
  chunks_.clear();
  RETURN_IF_ERROR(std::move(result));
  undo_version_ = undo_version;
  complete_through_ = complete_through;
  return {};
}

Result<void> BlockReader::add_records(std::string_view records, Timestamp after) {
  RETURN_IF_ERROR(split_records(records, after, records_));
  for (const UndoRecord& record : records_) RETURN_IF_ERROR(reverts_.add_record(record));
  return {};
}

}  // namespace nyala::storage
