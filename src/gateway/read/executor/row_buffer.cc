#include "gateway/read/executor/row_buffer.h"

#include <algorithm>

#include "gateway/postgres/column_types.h"

namespace nyala {
namespace {

/// Small enough for the cache. With a power of two, the columns would share cache sets.
constexpr size_t kWindowRowCount = 120;

}  // namespace

void RowBuffer::set_batch(ColumnBatch batch) {
  owned_batch_ = std::move(batch);
  set_rows({&owned_batch_, 0, owned_batch_.row_count});
}

void RowBuffer::set_rows(RowRange rows) {
  rows_ = rows;
  next_row_ = window_begin_ = window_end_ = rows.begin;
}

void RowBuffer::convert_window(std::span<const int> slot_indexes, TupleDesc descriptor) {
  const size_t column_count = slot_indexes.size();
  const size_t row_count = std::min(kWindowRowCount, rows_.end - next_row_);
  MemoryContextReset(memory_);
  const MemoryContext caller_context = MemoryContextSwitchTo(memory_);
  datums_ = palloc_array(Datum, row_count * column_count);
  for (size_t index = 0; index < column_count; ++index) {
    const Column& column = rows_.batch->columns[index];
    const std::span datums(datums_ + index * row_count, row_count);
    const ColumnType type = resolve_column_type(*TupleDescAttr(descriptor, slot_indexes[index]));
    if (!type.is_stored_as_text()) {
      make_datums(column, next_row_, datums);
      continue;
    }
    StoredTextParser parser(type);
    for (size_t row = next_row_; Datum& datum : datums) {
      if (!column.is_null(row)) datum = parser.parse_text(column.get_bytes(row));
      ++row;
    }
  }
  MemoryContextSwitchTo(caller_context);
  window_begin_ = next_row_;
  window_end_ = next_row_ + row_count;
}

}  // namespace nyala
