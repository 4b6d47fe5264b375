#include "exec/rows/column_array.h"

#include <cstring>

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

template <class Element>
const Element* gather_elements(const void* source, std::span<const uint32_t> rows,
                               ScratchArena& arena) {
  const auto* elements = static_cast<const Element*>(source);
  auto* output = arena.allocate_array<Element>(rows.size());
#pragma GCC unroll 4
  for (size_t index = 0; index < rows.size(); ++index) output[index] = elements[rows[index]];
  return output;
}

template <class Element>
Operand copy_elements(std::span<const Element> elements, Layout layout, ScratchArena& arena) {
  auto* copy = arena.allocate_array<Element>(elements.size());
  std::ranges::copy(elements, copy);
  return make_array_operand(copy, layout);
}

Operand narrow_or_copy(std::span<const Int128> values, ScratchArena& arena) {
  auto* integers = arena.allocate_array<int64_t>(values.size());
  bool is_lossless = true;
  for (size_t row = 0; row < values.size(); ++row) {
    integers[row] = static_cast<int64_t>(values[row]);
    is_lossless &= integers[row] == values[row];
  }
  return is_lossless ? make_array_operand(integers)
                     : copy_elements(values, Layout::kWideIntegers, arena);
}

}  // namespace

ColumnArray ColumnArray::allocate(Type type, Bounds bounds, bool is_wide, bool has_nulls,
                                  size_t row_count) {
  ColumnArray column{.type = type};
  const PhysicalType physical_type = get_physical_type(type);
  if (physical_type == PhysicalType::kDouble) {
    column.layout = Layout::kDoubles;
    column.width = sizeof(double);
  } else if (physical_type == PhysicalType::kBytes || is_wide) {
    column.layout = is_wide ? Layout::kWideIntegers : Layout::kStrings;
    column.width = sizeof(Int128);
  } else {
    if (!bounds.is_empty()) column.bounds = bounds;
    column.width = column.bounds.get_span() == 0 ? 0 : choose_width(bounds);
    column.base = column.width == sizeof(int64_t) ? 0 : column.bounds.min;
  }
  column.elements = PaddedArray<char>(row_count * column.width);
  if (has_nulls) column.null_flags = PaddedArray<uint8_t>(row_count);
  return column;
}

ValueView ColumnArray::get_value(size_t row) const {
  if (is_null(row)) return {};
  const Operand values = view_elements();
  switch (get_physical_type(type)) {
    case PhysicalType::kInt64:
      return values.get_integer(row);
    case PhysicalType::kDouble:
      return values.get_double(row);
    case PhysicalType::kInt128:
      return values.get_wide_integer(row);
    case PhysicalType::kBytes:
      return values.get_string(row);
  }
  std::unreachable();
}

Operand ColumnArray::read_rows(size_t first_row, size_t row_count, ScratchArena& arena) const {
  Operand values = view_elements(first_row);
  if (null_flags) values.null_bitmap = convert_null_flags(&null_flags[first_row], row_count, arena);
  return values;
}

Operand ColumnArray::gather_rows(std::span<const uint32_t> rows, ScratchArena& arena) const {
  Operand values = view_elements();
  if (!values.is_packed()) {
    values.data = gather_elements<Int128>(values.data, rows, arena);
    for (size_t row = 0; layout == Layout::kStrings && row < rows.size(); ++row) {
      __builtin_prefetch(values.get_string(row).data(), 0, /*locality=*/2);
    }
  } else if (!values.is_constant()) {
    visit_width(width, [&]<class Element>(Element) {
      values.data = gather_elements<Element>(values.data, rows, arena);
    });
  }
  values.null_bitmap = gather_nulls(rows, arena);
  return values;
}

const uint64_t* ColumnArray::gather_nulls(std::span<const uint32_t> rows,
                                          ScratchArena& arena) const {
  if (!null_flags) return nullptr;
  return convert_null_flags(gather_elements<uint8_t>(null_flags.get_data(), rows, arena),
                            rows.size(), arena);
}

const uint64_t* convert_null_flags(const uint8_t* flags, size_t row_count, ScratchArena& arena) {
  const RowSet rows = RowSet::make_full(row_count);
  RowSet valid_rows = rows;
  keep_within_bounds(make_array_operand(flags), {0, 0}, valid_rows);
  return make_null_bitmap(rows, valid_rows, arena);
}

size_t find_max_string_bytes(std::span<const std::string_view> strings) {
  size_t max_bytes = 0;
  for (const std::string_view string : strings) max_bytes = std::max(max_bytes, string.size());
  return max_bytes;
}

size_t count_string_bytes(const Operand& values, size_t row_count) {
  if (!values.has_strings()) return 0;
  if (values.layout == Layout::kDictionary && values.dictionary.entries.size() < row_count) {
    const size_t max_bytes = find_max_string_bytes(values.dictionary.entries);
    if (max_bytes <= kMaxShortStringBytes) return max_bytes * row_count;
  }
  size_t size_bytes = 0;
  find_valid_rows(values, RowSet::make_full(row_count)).for_each_row([&](size_t row) {
    size_bytes += values.get_string(row).size();
  });
  return size_bytes;
}

Operand read_column_rows(const Column& column, size_t first_row, size_t row_count,
                         ScratchArena& arena) {
  RowSet valid_rows = RowSet::make_full(row_count);
  Operand values;
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      values = copy_elements(column.get_int64_values().subspan(first_row, row_count),
                             Layout::kIntegers, arena);
      break;
    case PhysicalType::kDouble:
      values = copy_elements(column.get_double_values().subspan(first_row, row_count),
                             Layout::kDoubles, arena);
      break;
    case PhysicalType::kInt128:
      values = narrow_or_copy(column.get_int128_values().subspan(first_row, row_count), arena);
      break;
    case PhysicalType::kBytes: {
      auto* strings = arena.allocate_array<std::string_view>(row_count);
      for (size_t row = 0; row < row_count; ++row) strings[row] = column.get_bytes(first_row + row);
      values = make_array_operand(strings, Layout::kStrings);
    }
  }
  if (!column.has_nulls()) return values;
  valid_rows.keep_rows_if([&](size_t row) { return !column.is_null(first_row + row); });
  values.null_bitmap = make_null_bitmap(RowSet::make_full(row_count), valid_rows, arena);
  return values;
}

}  // namespace nyala::exec
