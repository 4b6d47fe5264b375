#include "exec/result/row_buffer.h"

#include <array>
#include <numeric>

#include "exec/expression/operand_operations.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"
#include "exec/rows/column_array.h"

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
  // A constant or a column's default can be far smaller than its copies.
  size_t size_bytes = get_size_bytes();
  for (const Operand& column : columns) size_bytes += count_string_bytes(column, row_count);
  if (size_bytes > get_memory_limit_bytes() && row_count > 1) return add_halves(columns, row_count);
  if (rows_.row_count == 0) rows_ = make_empty_batch(types_);
  for (size_t index = 0; index < columns.size(); ++index) {
    append_operand(columns[index], row_count, rows_.columns[index]);
  }
  rows_.row_count += row_count;
  discard_excess_rows();
  const Result<void> checked = check_memory_limit();
  if (checked || sort_keys_.empty() || rows_.row_count <= limit_) return checked;
  sort_and_limit();
  // Without spare memory, each further row would cause another sort.
  return check_size(get_size_bytes() / 3 * 4);
}

Result<void> RowBuffer::add_halves(std::span<const Operand> columns, size_t row_count) {
  ScratchArena arena;
  const std::span rows(arena.allocate_array<uint16_t>(row_count), row_count);
  std::ranges::iota(rows, 0);
  for (const std::span<uint16_t> half : {rows.first(row_count / 2), rows.subspan(row_count / 2)}) {
    std::vector<Operand> half_columns;
    half_columns.reserve(columns.size());
    for (const Operand& column : columns) half_columns.push_back(gather_rows(column, half, arena));
    RETURN_IF_ERROR(add_batch(half_columns, half.size()));
  }
  return {};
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

// The rows that a partial result omits do not precede its last one.
bool RowBuffer::is_result_exact() {
  if (last_rows_.row_count == 0) return true;
  sort_and_limit();
  if (rows_.row_count < limit_) return false;
  const uint32_t first_row = find_first_rows(last_rows_, sort_keys_, 1).front();
  ColumnBatch pair = make_empty_batch(types_);
  append_rows(rows_, std::array{static_cast<uint32_t>(limit_ - 1)}, pair);
  append_rows(last_rows_, std::array{first_row}, pair);
  return find_first_rows(pair, sort_keys_, 1).front() == 0;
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
  const std::string_view state = reader.get_remaining();
  if (!empty_state_.empty() && state == empty_state_) {
    reader.read_raw(state.size());
    return {};
  }
  ASSIGN_OR_RETURN(ColumnBatch batch, read_column_batch(reader));
  if (!std::ranges::equal(batch.columns, types_, {}, &Column::get_type)) {
    reader.mark_failed();
    return {};
  }
  if (batch.row_count == 0 && reader.is_at_end()) empty_state_ = state;
  if (partial_limit_ && batch.row_count >= *partial_limit_) {
    if (last_rows_.row_count == 0) last_rows_ = make_empty_batch(types_);
    append_rows(batch, std::array{static_cast<uint32_t>(batch.row_count - 1)}, last_rows_);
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
