#include "exec/result/row_buffer.h"

#include "exec/expression/operand_operations.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {

RowBuffer::RowBuffer(const ScanPlan& plan, size_t memory_limit_bytes)
    : ResultState(memory_limit_bytes),
      types_(get_output_types(plan)),
      sort_keys_(plan.sort_keys),
      limit_(plan.limit.value_or(std::numeric_limits<uint64_t>::max())) {}

uint64_t RowBuffer::get_remaining_count() const {
  if (sort_keys_.empty()) return limit_ - taken_count_ - rows_.row_count;
  return limit_ == 0 ? 0 : std::numeric_limits<uint64_t>::max();
}

Result<void> RowBuffer::add_batch(std::span<const Operand> columns, size_t row_count) {
  if (rows_.row_count == 0) rows_ = make_empty_batch(types_);
  for (size_t index = 0; index < columns.size(); ++index) {
    append_operand(columns[index], row_count, rows_.columns[index]);
  }
  rows_.row_count += row_count;
  discard_excess_rows();
  return check_memory_limit();
}

void RowBuffer::discard_excess_rows() {
  if (!sort_keys_.empty() && rows_.row_count / (threshold_ ? 2 : 1) >= limit_) sort_and_limit();
}

void RowBuffer::sort_and_limit() {
  ColumnBatch first_rows = make_empty_batch(types_);
  append_rows(rows_, find_first_rows(rows_, sort_keys_, limit_), first_rows);
  rows_ = std::move(first_rows);
  if (rows_.row_count == limit_ && limit_ > 0) {
    threshold_ = copy_value(rows_.columns[sort_keys_[0].output_index].get_value(limit_ - 1));
  }
}

ColumnBatch RowBuffer::take_rows() {
  if (rows_.row_count == 0) return make_empty_batch(types_);
  if (!sort_keys_.empty()) sort_and_limit();
  threshold_.reset();
  taken_count_ += rows_.row_count;
  return std::exchange(rows_, {});
}

void RowBuffer::take_state(ByteWriter& writer) { write_column_batch(writer, take_rows()); }

Result<void> RowBuffer::merge_state(ByteReader& reader) {
  ASSIGN_OR_RETURN(ColumnBatch batch, read_column_batch(reader));
  if (!std::ranges::equal(batch.columns, types_, {}, &Column::get_type)) {
    reader.mark_failed();
    return {};
  }
  const uint64_t row_count = std::min<uint64_t>(batch.row_count, get_remaining_count());
  if (types_.empty()) {
    rows_.row_count += row_count;
  } else if (rows_.row_count == 0 && row_count == batch.row_count) {
    rows_ = std::move(batch);
  } else {
    if (rows_.row_count == 0) rows_ = make_empty_batch(types_);
    append_rows(batch, find_first_rows(batch, {}, row_count), rows_);
  }
  discard_excess_rows();
  return {};
}

}  // namespace nyala::exec
