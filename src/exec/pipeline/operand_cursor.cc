#include "exec/pipeline/operand_cursor.h"

#include <atomic>

#include "exec/expression/operand_operations.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

uint64_t allocate_dictionary_id() {
  static std::atomic<uint64_t> next_id = get_first_dictionary_id(0) / 2;
  return next_id.fetch_add(1, std::memory_order_relaxed);
}

Result<size_t> OperandCursor::advance_block() {
  arena_.release_arrays();
  visible_rows_ = nullptr;
  ASSIGN_OR_RETURN(row_count_, produce_block());
  return row_count_;
}

size_t OperandCursor::show_no_rows() {
  static const RowSet no_rows = RowSet::make_empty(1);
  return show_rows(no_rows);
}

Result<Vector> OperandCursor::read_column(ColumnId column, std::span<const uint16_t>) {
  const size_t index = column.value - 1;
  ASSIGN_OR_RETURN(Operand values, read_output(index));
  if (values.layout == Layout::kDoubles) {
    values.data = get_double_array(values, row_count_, arena_);
  } else if (values.layout == Layout::kWideIntegers && values.is_constant()) {
    auto* elements = arena_.allocate_array<Int128>(row_count_);
    std::fill_n(elements, row_count_, values.get_wide_integer(0));
    values.data = elements;
  } else if (values.layout == Layout::kDictionary &&
             values.dictionary.id >= get_first_dictionary_id(0)) {
    if (index >= aliases_.size()) aliases_.resize(index + 1);
    DictionaryAlias& alias = aliases_[index];
    if (alias.source_id != values.dictionary.id) {
      alias = {values.dictionary.id, allocate_dictionary_id()};
    }
    values.dictionary.id = alias.unique_id;
  }
  return Vector{.encoding = values.layout == Layout::kIntegers ? VectorEncoding::kFrameOfReference
                            : values.layout == Layout::kDictionary ? VectorEncoding::kDictionary
                                                                   : VectorEncoding::kPlain,
                .width = values.width,
                .base = values.base,
                .data = values.data,
                .null_bitmap = values.null_bitmap,
                .dictionary = values.dictionary};
}

}  // namespace nyala::exec
