#include "storage/history/undo_log.h"

#include <algorithm>
#include <ranges>

namespace nyala::storage {
namespace {

struct [[gnu::packed]] RecordTrailer {
  uint64_t timestamp;
  uint32_t cells_size;
  uint16_t row;
};
static_assert(sizeof(RecordTrailer) == 14);

constexpr size_t kMinBufferBytes = 256;
constexpr size_t kMaxBufferBytes = 64 << 10;

}  // namespace

std::string_view UndoRecordBuilder::finish_record(Timestamp timestamp, size_t row) {
  const RecordTrailer trailer{timestamp.value, static_cast<uint32_t>(size_),
                              static_cast<uint16_t>(row)};
  std::memcpy(reserve_bytes(sizeof trailer), &trailer, sizeof trailer);
  return {buffer_.data(), std::exchange(size_, 0) + sizeof trailer};
}

void UndoLog::append_record(std::string_view record, Timestamp timestamp) {
  if (record.size() > free_size_) add_buffer(record.size(), timestamp);
  std::memcpy(end_, record.data(), record.size());
  end_ += record.size();
  free_size_ -= record.size();
  last_timestamp_ = timestamp;
  ++version_;
}

void UndoLog::update_last_buffer() {
  if (buffers_.empty()) return;
  buffers_.back().end = end_;
  buffers_.back().last_timestamp = last_timestamp_;
}

void UndoLog::add_buffer(size_t min_capacity, Timestamp first_timestamp) {
  update_last_buffer();
  free_size_ = get_allocation_size(std::max(
      min_capacity, std::clamp(charge_.get_bytes() / 2, kMinBufferBytes, kMaxBufferBytes)));
  std::shared_ptr<char[]> allocation = std::make_unique_for_overwrite<char[]>(free_size_);
  end_ = allocation.get();
  buffers_.push_back({std::move(allocation), free_size_, end_, first_timestamp});
  charge_.set_bytes(charge_.get_bytes() + free_size_);
}

void UndoLog::collect_chunks(Timestamp timestamp, std::vector<UndoChunk>& chunks) const {
  if (buffers_.empty() || last_timestamp_ <= timestamp) return;
  const auto last = buffers_.end() - 1;
  auto buffer = last;
  while (buffer != buffers_.begin() && buffer[-1].last_timestamp > timestamp) --buffer;
  for (; buffer != last; ++buffer) {
    chunks.push_back({{buffer->allocation, {buffer->begin, buffer->end}}, buffer->first_timestamp});
  }
  chunks.push_back({{last->allocation, {last->begin, end_}}, last->first_timestamp});
}

void UndoLog::discard_through(Timestamp timestamp) {
  update_last_buffer();
  ++version_;
  size_t size_bytes = 0;
  std::erase_if(buffers_, [=](const Buffer& buffer) { return buffer.last_timestamp <= timestamp; });
  for (const Buffer& buffer : buffers_) size_bytes += buffer.capacity;
  charge_.set_bytes(size_bytes);
  if (buffers_.empty()) {
    buffers_.shrink_to_fit();
    free_size_ = 0;
    return;
  }
  Buffer& first = buffers_.front();
  std::vector<UndoRecord> later_records;
  first.begin += check_ok(split_records({first.begin, first.end}, timestamp, later_records));
  first.first_timestamp = later_records.front().timestamp;
}

void UndoLog::visit_row_backward(size_t row,
                                 absl::FunctionRef<bool(std::string_view)> visit) const {
  for (const Buffer& buffer : std::views::reverse(buffers_)) {
    for (const char* end = &buffer == &buffers_.back() ? end_ : buffer.end; end != buffer.begin;) {
      const auto trailer = load_unaligned<RecordTrailer>(end - sizeof(RecordTrailer));
      end -= sizeof(RecordTrailer) + trailer.cells_size;
      if (trailer.row == row && visit({end, trailer.cells_size})) return;
    }
  }
}

bool UndoLog::collect_records(Timestamp timestamp, size_t max_count,
                              std::vector<UndoRecord>& records) const {
  if (last_timestamp_ <= timestamp) return true;
  for (const Buffer& buffer : std::views::reverse(buffers_)) {
    for (const char* end = &buffer == &buffers_.back() ? end_ : buffer.end; end != buffer.begin;) {
      const auto trailer = load_unaligned<RecordTrailer>(end - sizeof(RecordTrailer));
      if (trailer.timestamp <= timestamp.value) return true;
      if (records.size() >= max_count) return false;
      end -= sizeof(RecordTrailer) + trailer.cells_size;
      records.push_back({{trailer.timestamp}, trailer.row, {end, trailer.cells_size}});
    }
  }
  return true;
}

std::string_view get_encoded_record(const UndoRecord& record) {
  return {record.cells.data(), record.cells.size() + sizeof(RecordTrailer)};
}

Timestamp get_last_timestamp(std::string_view records) {
  return {
      load_unaligned<RecordTrailer>(&records[records.size() - sizeof(RecordTrailer)]).timestamp};
}

Result<size_t> split_records(std::string_view records, Timestamp timestamp,
                             std::vector<UndoRecord>& output) {
  output.clear();
  while (!records.empty()) {
    const size_t cells_end = records.size() - sizeof(RecordTrailer);
    const bool has_trailer = records.size() >= sizeof(RecordTrailer);
    const auto trailer =
        has_trailer ? load_unaligned<RecordTrailer>(&records[cells_end]) : RecordTrailer{};
    if (!has_trailer || trailer.cells_size > cells_end || trailer.row >= kMaxBlockRows) {
      return make_error(ErrorCode::kCorruption, "split_records: malformed undo record: end={}",
                        records.size());
    }
    if (trailer.timestamp <= timestamp.value) break;
    const size_t cells_begin = cells_end - trailer.cells_size;
    output.push_back(
        {{trailer.timestamp}, trailer.row, records.substr(cells_begin, trailer.cells_size)});
    records = records.substr(0, cells_begin);
  }
  std::ranges::reverse(output);
  return records.size();
}

void RevertSet::select_columns(std::span<const ColumnInfo* const> columns) {
  selection_.emplace(columns.begin(), columns.end());
  complete_rows_.reset();
}

const ColumnInfo* RevertSet::find_column(ColumnId id) const {
  if (!selection_) return layout_.find_column(id);
  const auto column = std::ranges::find(*selection_, id, &ColumnInfo::id);
  return column != selection_->end() ? *column : nullptr;
}

bool RevertSet::is_row_complete(size_t row) {
  if (!selection_) return false;
  if (complete_rows_ != nullptr && is_bit_set(complete_rows_->data(), row)) return true;
  const bool is_complete = std::ranges::all_of(*selection_, [&](const ColumnInfo* column) {
    const ColumnCells* cells = columns_.empty() ? nullptr : columns_[column->slot].get();
    return cells != nullptr && is_bit_set(cells->has_row.data(), row);
  });
  if (!is_complete) return false;
  if (complete_rows_ == nullptr) complete_rows_ = std::make_unique<RowBitmap>();
  set_bit(complete_rows_->data(), row);
  return true;
}

Result<void> RevertSet::add_record(const UndoRecord& record, UndoRecordBuilder* first_changes) {
  // An append is a record of its own, and its column code is 0.
  if (!record.cells.starts_with('\0') && is_row_complete(record.row)) return {};
  bool is_well_typed = true;
  const bool is_well_formed = visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
    bool is_first_change = false;
    if (id == kAppendColumnId) {
      is_first_change = record.row < row_limit_;
      row_limit_ = std::min<size_t>(row_limit_, record.row);
    } else if (const ColumnInfo* column = find_column(id)) {
      if (!is_null(value) && value.index() != 1 + static_cast<size_t>(column->physical_type)) {
        is_well_typed = false;
      } else if (record.row < row_limit_) {
        is_first_change = add_cell(*column, record.row, value);
      }
    }
    if (is_first_change && first_changes != nullptr) first_changes->add_cell(id, value);
  });
  if (!is_well_formed || !is_well_typed) {
    return make_error(ErrorCode::kCorruption, "add_record: malformed undo cells: timestamp={}",
                      record.timestamp);
  }
  return {};
}

bool RevertSet::add_cell(const ColumnInfo& column, uint16_t row, ValueView value) {
  if (columns_.empty()) columns_.resize(layout_.get_slot_count());
  std::unique_ptr<ColumnCells>& entry = columns_[column.slot];
  if (entry == nullptr) entry = std::make_unique<ColumnCells>();
  if (is_bit_set(entry->has_row.data(), row)) return false;
  set_bit(entry->has_row.data(), row);
  if (entry->cells.empty()) used_columns_.push_back(entry.get());
  if (column.is_long_default(value)) {
    value = column.default_value;
  } else if (auto* bytes = std::get_if<std::string_view>(&value)) {
    *bytes = strings_.store_string(*bytes);
  }
  entry->cells.push_back({value, row});
  return true;
}

void RevertSet::clear_cells() {
  row_limit_ = kMaxBlockRows;
  selection_.reset();
  if (used_columns_.empty()) return;
  for (ColumnCells* column : used_columns_) {
    for (const Cell& cell : column->cells) clear_bit(column->has_row.data(), cell.row);
    column->cells.clear();
  }
  used_columns_.clear();
  strings_.clear_strings();
}

std::vector<uint16_t> RevertSet::get_rows() const {
  std::vector<uint16_t> rows;
  for (size_t word = 0; word < get_word_count(kMaxBlockRows); ++word) {
    uint64_t bits = 0;
    for (const ColumnCells* column : used_columns_) bits |= column->has_row[word];
    for (; bits != 0; bits &= bits - 1) {
      rows.push_back(static_cast<uint16_t>(64 * word + std::countr_zero(bits)));
    }
  }
  return rows;
}

std::span<const RevertSet::Cell> RevertSet::get_cells(const ColumnInfo& column) const {
  if (columns_.empty() || columns_[column.slot] == nullptr) return {};
  return columns_[column.slot]->cells;
}

}  // namespace nyala::storage
