#include "storage/write/deferred_writes.h"

namespace nyala::storage {

void DeferredWrites::append_record(UndoRecordBuilder& builder, Timestamp timestamp, size_t row) {
  log_.append_record(builder.finish_record(timestamp, row), timestamp);
  count_record(timestamp, row);
}

void DeferredWrites::count_record(Timestamp timestamp, size_t row) {
  if (record_count_++ == 0) first_timestamp_ = timestamp;
  row_filter_.set(row % kRowFilterBits);
}

void DeferredWrites::discard_through(Timestamp timestamp) {
  log_.discard_through(timestamp);
  record_count_ = 0;
  row_filter_.reset();
  const std::vector<UndoChunk> chunks = collect_chunks();
  for (const UndoRecord& record : split_chunks(chunks, timestamp, kMaxTimestamp)) {
    count_record(record.timestamp, record.row);
  }
}

std::optional<ValueView> DeferredWrites::find_value(ColumnId column, size_t row) const {
  std::optional<ValueView> result;
  if (!row_filter_.test(row % kRowFilterBits)) return result;
  log_.visit_row_backward(row, [&](std::string_view cells) {
    visit_cells(cells, [&](ColumnId id, const ValueView& value) {
      if (id == column) result = value;
    });
    return result.has_value();
  });
  return result;
}

std::vector<UndoChunk> DeferredWrites::collect_chunks() const {
  std::vector<UndoChunk> chunks;
  log_.collect_chunks({}, chunks);
  return chunks;
}

void DeferredWrites::visit_all_cells(
    absl::FunctionRef<void(const ColumnInfo&, const ValueView&, Timestamp)> visit) const {
  const std::vector<UndoChunk> chunks = collect_chunks();
  for (const UndoRecord& record : split_chunks(chunks, {}, kMaxTimestamp)) {
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      visit(*layout_->find_column(id), value, record.timestamp);
    });
  }
}

void discard_writes_through(std::unique_ptr<DeferredWrites>& writes, Timestamp timestamp) {
  if (writes == nullptr || writes->get_first_timestamp() > timestamp) return;
  if (writes->get_last_timestamp() <= timestamp) return writes.reset();
  writes->discard_through(timestamp);
}

std::vector<UndoRecord> split_chunks(std::span<const UndoChunk> chunks, Timestamp after,
                                     Timestamp through) {
  std::vector<UndoRecord> records;
  std::vector<UndoRecord> chunk_records;
  for (const UndoChunk& chunk : chunks) {
    if (chunk.first_timestamp > through) break;
    check_ok(split_records(chunk.records.get_view(), after, chunk_records));
    records.append_range(chunk_records);
  }
  while (!records.empty() && records.back().timestamp > through) records.pop_back();
  return records;
}

}  // namespace nyala::storage
