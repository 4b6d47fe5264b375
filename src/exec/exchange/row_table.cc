#include "exec/exchange/row_table.h"

#include <numeric>

#include "exec/exchange/text_packing.h"
#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

template <class Element, class GetElement>
void append_elements(std::vector<Element>& elements, size_t count, GetElement get_element) {
  elements.resize(elements.size() + count);
  Element* __restrict output = elements.data() + elements.size() - count;
  for (size_t row = 0; row < count; ++row) output[row] = static_cast<Element>(get_element(row));
}

template <class Element, class GetElement>
const Element* gather_elements(std::span<const uint32_t> rows, ScratchArena& arena,
                               GetElement get_element) {
  Element* __restrict output = arena.allocate_array<Element>(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    output[index] = static_cast<Element>(get_element(rows[index]));
  }
  return output;
}

}  // namespace

RowTable::RowTable(std::span<const Type> types) : columns_(types.size()) {
  for (size_t index = 0; index < types.size(); ++index) {
    columns_[index].type = types[index];
    if (get_physical_type(types[index]) == PhysicalType::kBytes) {
      columns_[index].encoder.emplace(types[index]);
    }
  }
}

size_t RowTable::get_size_bytes() const {
  size_t size_bytes = 0;
  for (const TableColumn& column : columns_) {
    size_bytes += (column.values.size() + column.extensions.size()) * sizeof(int64_t) +
                  column.null_flags.size() + column.bytes.size();
  }
  return size_bytes;
}

void RowTable::clear_rows() {
  row_count_ = 0;
  for (TableColumn& column : columns_) {
    column.values.clear();
    column.extensions.clear();
    column.null_flags.clear();
    column.bytes.clear();
  }
}

void RowTable::append_batch(std::span<const Operand> columns, size_t row_count,
                            ScratchArena& arena) {
  for (size_t index = 0; index < columns.size(); ++index) {
    const Operand& operand = columns[index];
    TableColumn& column = columns_[index];
    if (operand.null_bitmap != nullptr || !column.null_flags.empty()) {
      column.null_flags.resize(row_count_);
      append_elements(column.null_flags, row_count,
                      [&](size_t row) { return operand.is_null(row); });
    }
    if (operand.has_strings()) {
      column.append_strings(operand, row_count, arena);
    } else if (get_physical_type(column.type) == PhysicalType::kInt128) {
      append_elements(column.values, row_count,
                      [&](size_t row) { return operand.get_wide_integer(row); });
      append_elements(column.extensions, row_count,
                      [&](size_t row) { return operand.get_wide_integer(row) >> 64; });
    } else {
      visit_packed(operand,
                   [&](auto get_value) { append_elements(column.values, row_count, get_value); });
    }
  }
  row_count_ += row_count;
}

void RowTable::TableColumn::append_strings(const Operand& strings, size_t row_count,
                                           ScratchArena& arena) {
  const RowSet valid_rows = find_valid_rows(strings, RowSet::make_full(row_count));
  if (encoder) {
    auto* codes = arena.allocate_array<uint32_t>(row_count);
    scale_integers(encoder->encode_values(strings, valid_rows, arena), {}, valid_rows, codes);
    values.insert(values.end(), codes, codes + row_count);
    return update_dictionary();
  }
  const size_t first_row = values.size();
  values.resize(first_row + row_count);
  extensions.resize(values.size());
  size_t end_offset = bytes.size();
  valid_rows.for_each_row([&](size_t row) {
    const size_t size = strings.get_string(row).size();
    extensions[first_row + row] = static_cast<int64_t>(size);
    values[first_row + row] = static_cast<int64_t>(std::exchange(end_offset, end_offset + size));
  });
  bytes.resize_and_overwrite(end_offset, [&](char* output, size_t) {
    valid_rows.for_each_row(
        [&](size_t row) { copy_text(strings.get_string(row), output + values[first_row + row]); });
    return end_offset;
  });
}

void RowTable::TableColumn::update_dictionary() {
  constexpr size_t kMaxDictionaryBytes = 1 << 20;
  const StringPool& pool = encoder->get_pool();
  if (entries.size() == pool.get_string_count() + 1) return;
  if (pool.get_string_count() >= kMaxDictionarySize ||
      pool.get_size_bytes() > kMaxDictionaryBytes) {
    return remove_dictionary();
  }
  entries.resize(pool.get_string_count() + 1);
  for (size_t code = 1; code < entries.size(); ++code) entries[code] = pool.get_string(code);
}

void RowTable::TableColumn::remove_dictionary() {
  const StringPool& pool = encoder->get_pool();
  std::vector<int64_t> offsets{0, 0};
  for (size_t code = 1; code <= pool.get_string_count(); ++code) {
    offsets.push_back(std::ssize(bytes.append(pool.get_string(code))));
  }
  extensions.reserve(values.size());
  for (int64_t& value : values) {
    extensions.push_back(offsets[value + 1] - offsets[value]);
    value = offsets[value];
  }
  entries.clear();
  encoder.reset();
}

Vector RowTable::gather_vector(size_t column_index, std::span<const uint32_t> rows,
                               ScratchArena& arena) const {
  const TableColumn& column = columns_[column_index];
  const int64_t* values = column.values.data();
  const int64_t* extensions = column.extensions.data();
  const auto get_value = [values](size_t row) { return values[row]; };
  const PhysicalType physical_type = get_physical_type(column.type);
  Vector vector{.encoding = VectorEncoding::kPlain};
  if (column.encoder) {
    vector = {.encoding = VectorEncoding::kDictionary, .dictionary = {0, column.entries}};
    vector.width = choose_width({0, std::ssize(column.entries) - 1});
    vector.data = visit_width(vector.width, [&]<class Code>(Code) -> const void* {
      return gather_elements<Code>(rows, arena, get_value);
    });
  } else if (physical_type == PhysicalType::kBytes) {
    vector.data = gather_elements<std::string_view>(rows, arena, [&](size_t row) {
      return std::string_view(column.bytes.data() + values[row], extensions[row]);
    });
  } else if (physical_type == PhysicalType::kInt128) {
    vector.data = gather_elements<UInt128>(rows, arena, [&](size_t row) {
      return static_cast<UInt128>(extensions[row]) << 64 | static_cast<uint64_t>(values[row]);
    });
  } else {
    if (physical_type == PhysicalType::kInt64) vector = {.width = sizeof(int64_t)};
    vector.data = gather_elements<int64_t>(rows, arena, get_value);
  }
  if (column.null_flags.empty()) return vector;
  const auto* flags =
      gather_elements<uint8_t>(rows, arena, [&](size_t row) { return column.null_flags[row]; });
  const RowSet all_rows = RowSet::make_full(rows.size());
  RowSet valid_rows = all_rows;
  keep_within_bounds(make_array_operand(flags), {0, 0}, valid_rows);
  vector.null_bitmap = make_null_bitmap(all_rows, valid_rows, arena);
  return vector;
}

Operand RowTable::gather_operand(size_t column_index, std::span<const uint32_t> rows,
                                 ScratchArena& arena) const {
  return import_vector(gather_vector(column_index, rows, arena), columns_[column_index].type,
                       rows.size(), arena);
}

std::span<const uint32_t> list_consecutive_rows(size_t first_row, size_t row_count,
                                                ScratchArena& arena) {
  const std::span rows(arena.allocate_array<uint32_t>(row_count), row_count);
  std::iota(rows.begin(), rows.end(), static_cast<uint32_t>(first_row));
  return rows;
}

}  // namespace nyala::exec
