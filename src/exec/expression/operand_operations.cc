#include "exec/expression/operand_operations.h"

#include <array>
#include <cstring>

namespace nyala::exec {
namespace {

constexpr auto kAllNullBitmap = [] {
  std::array<uint64_t, kMaxBlockRows / kWordBits> words{};
  words.fill(~uint64_t{0});
  return words;
}();

/// The dictionary of an operand without strings, so that code 0 is valid.
constexpr std::string_view kPlaceholderEntries[] = {""};

constexpr size_t kWideBytes = sizeof(Int128);
static_assert(sizeof(std::string_view) == kWideBytes);

void copy_wide_element(const void* source, size_t source_row, void* output, size_t output_row) {
  std::memcpy(static_cast<char*>(output) + output_row * kWideBytes,
              static_cast<const char*>(source) + source_row * kWideBytes, kWideBytes);
}

}  // namespace

Operand make_constant_operand(Type type, const ValueView& value, ScratchArena& arena) {
  Operand constant{.null_bitmap = is_null(value) ? kAllNullBitmap.data() : nullptr};
  const PhysicalType physical_type = get_physical_type(type);
  if (physical_type == PhysicalType::kDouble) constant.layout = Layout::kDoubles;
  if (physical_type == PhysicalType::kBytes) {
    constant.layout = Layout::kDictionary;
    constant.dictionary.entries = kPlaceholderEntries;
  }
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    constant.base = *integer;
  } else if (const auto* number = std::get_if<double>(&value)) {
    constant.base = std::bit_cast<int64_t>(*number);
  } else if (const auto* string = std::get_if<std::string_view>(&value)) {
    constant.dictionary.entries = {
        std::construct_at(arena.allocate_array<std::string_view>(1), *string), 1};
  } else if (const auto* wide = std::get_if<Int128>(&value)) {
    if (*wide == static_cast<int64_t>(*wide)) return make_integer_constant(*wide);
    constant.layout = Layout::kWideIntegers;
    constant.data = std::construct_at(arena.allocate_array<Int128>(1), *wide);
  }
  return constant;
}

Operand import_vector(const Vector& vector, Type type, size_t row_count, ScratchArena& arena) {
  Operand values{.width = vector.width, .data = vector.data, .null_bitmap = vector.null_bitmap};
  if (vector.encoding == VectorEncoding::kScaled) return values;
  switch (get_physical_type(type)) {
    case PhysicalType::kInt128:
      if (vector.encoding == VectorEncoding::kPlain) {
        values.layout = Layout::kWideIntegers;
        values.width = kWideBytes;
        return values;
      }
      // Only the operators of a query return such values, and only if they fit.
      [[fallthrough]];
    case PhysicalType::kInt64:
      values.base = vector.base;
      if (is_valid_base(values.base, values.width)) return values;
      return resize_elements(values, 8, row_count, arena);
    case PhysicalType::kDouble:
      values.layout = Layout::kDoubles;
      values.width = sizeof(double);
      return values;
    case PhysicalType::kBytes:
      if (vector.encoding == VectorEncoding::kPlain) {
        values.layout = Layout::kStrings;
        values.width = kWideBytes;
      } else {
        values.layout = Layout::kDictionary;
        values.dictionary = vector.dictionary;
        if (values.dictionary.entries.empty()) values.dictionary = {0, kPlaceholderEntries};
      }
      return values;
  }
  std::unreachable();
}

Operand expand_elements(Operand elements, const Vector& vector, Type type, size_t row_count,
                        ScratchArena& arena) {
  auto* output = arena.allocate_array<int64_t>(row_count);
  Operand values = make_array_operand(output);
  values.null_bitmap = elements.null_bitmap;
  if (get_physical_type(type) == PhysicalType::kDouble) {
    elements.base = vector.base;
    convert_to_doubles(elements, vector.divisor, row_count, reinterpret_cast<double*>(output));
    values.layout = Layout::kDoubles;
    return values;
  }
  expand_integers(elements, vector.multiplier, vector.base, row_count, output);
  const Int128 max = vector.base + Int128{vector.multiplier} * get_max_element(elements.width);
  if (max <= kMaxInt64) values.known_bounds = {vector.base, static_cast<int64_t>(max)};
  return values;
}

Operand narrow_wide_integers(const Operand& wide, const RowSet& valid_rows, ScratchArena& arena) {
  auto* integers = arena.allocate_array<int64_t>(valid_rows.get_batch_size());
  bool is_lossless = true;
  valid_rows.for_each_row([&](size_t row) {
    const Int128 value = wide.get_wide_integer(row);
    integers[row] = static_cast<int64_t>(value);
    is_lossless &= integers[row] == value;
  });
  if (!is_lossless) return wide;
  return {.width = sizeof(int64_t), .data = integers, .null_bitmap = wide.null_bitmap};
}

PackedOutput allocate_packed(Bounds bounds, uint8_t min_width, size_t row_count,
                             ScratchArena& arena) {
  const uint8_t width = choose_width(bounds, min_width);
  return {arena.allocate_bytes(row_count * width), width, width == 8 ? 0 : bounds.min};
}

Operand resize_elements(const Operand& values, uint8_t width, size_t row_count,
                        ScratchArena& arena) {
  if (values.width == width) return values;
  const PackedOutput output{arena.allocate_bytes(row_count * width), width, values.base};
  convert_integers(values, row_count, output);
  Operand resized = values;
  resized.data = output.data;
  resized.width = width;
  return resized;
}

const double* get_double_array(const Operand& values, size_t row_count, ScratchArena& arena) {
  if (!values.is_constant()) return static_cast<const double*>(values.data);
  auto* doubles = arena.allocate_array<double>(row_count);
  convert_integers(values, row_count, {doubles, sizeof(double)});
  return doubles;
}

Operand make_comparable(const Operand& values, bool merges_zeros, size_t row_count,
                        ScratchArena& arena) {
  if (values.layout != Layout::kDoubles) return values;
  if (values.is_constant()) row_count = 1;
  auto* integers = arena.allocate_array<int64_t>(row_count);
  order_doubles(get_double_array(values, row_count, arena), merges_zeros, row_count, integers);
  Operand ordered =
      values.is_constant() ? make_integer_constant(integers[0]) : make_array_operand(integers);
  ordered.null_bitmap = values.null_bitmap;
  return ordered;
}

Operand gather_rows(const Operand& values, std::span<const uint16_t> rows, ScratchArena& arena) {
  Operand gathered = values;
  if (values.null_bitmap != nullptr) {
    auto* bitmap = arena.allocate_array<uint64_t>(count_words(rows.size()));
    std::fill_n(bitmap, count_words(rows.size()), 0);
    for (size_t index = 0; index < rows.size(); ++index) {
      bitmap[index / kWordBits] |= uint64_t{values.is_null(rows[index])} << (index % kWordBits);
    }
    gathered.null_bitmap = bitmap;
  }
  if (values.is_constant()) return gathered;
  void* output = arena.allocate_bytes(rows.size() * values.width);
  gathered.data = output;
  if (!values.is_packed()) {
    for (size_t index = 0; index < rows.size(); ++index) {
      copy_wide_element(values.data, rows[index], output, index);
    }
    return gathered;
  }
  visit_width(values.width, [&]<class Element>(Element) {
    const auto* source = static_cast<const char*>(values.data);
    auto* next = static_cast<Element*>(output);
    for (const size_t row : rows) *next++ = load_unaligned<Element>(source + row * sizeof(Element));
  });
  return gathered;
}

Operand compress_rows(const Operand& values, const RowSet& rows, size_t row_count,
                      ScratchArena& arena) {
  Operand compressed = values;
  if (values.null_bitmap != nullptr) {
    auto* bitmap = arena.allocate_array<uint64_t>(count_words(row_count));
    compress_bits(values.null_bitmap, rows, bitmap);
    compressed.null_bitmap = bitmap;
  }
  if (values.is_constant()) return compressed;
  void* output = arena.allocate_bytes(row_count * values.width);
  compressed.data = output;
  if (values.is_packed()) {
    compress_elements(values, rows, output);
  } else {
    size_t index = 0;
    rows.for_each_row([&](size_t row) { copy_wide_element(values.data, row, output, index++); });
  }
  return compressed;
}

const uint64_t* make_null_bitmap(const RowSet& rows, const RowSet& valid_rows,
                                 ScratchArena& arena) {
  const RowSet null_rows = subtract_rows(rows, valid_rows);
  if (null_rows.is_empty()) return nullptr;
  auto* bitmap = arena.allocate_array<uint64_t>(rows.get_word_count());
  std::copy_n(null_rows.get_words(), rows.get_word_count(), bitmap);
  return bitmap;
}

void append_operand(const Operand& values, size_t row_count, Column& column) {
  const size_t first_row = column.get_row_count();
  const auto append_packed = [&]<class T>(std::span<T> output) {
    visit_packed(values, [&](auto get_value) {
      for (size_t row = 0; row < row_count; ++row) output[row] = std::bit_cast<T>(get_value(row));
    });
    if (values.null_bitmap == nullptr) return;
    RowSet null_rows = RowSet::make_full(row_count);
    null_rows.keep_rows(values.null_bitmap);
    null_rows.for_each_row([&](size_t row) {
      output[row] = 0;
      column.set_null(first_row + row);
    });
  };
  const PhysicalType physical_type = get_physical_type(column.get_type());
  if (physical_type == PhysicalType::kInt64) return append_packed(column.extend_int64(row_count));
  if (physical_type == PhysicalType::kDouble) return append_packed(column.extend_double(row_count));
  for (size_t row = 0; row < row_count; ++row) {
    if (values.is_null(row)) {
      column.append_null();
    } else if (physical_type == PhysicalType::kInt128) {
      column.append_int128(values.get_wide_integer(row));
    } else {
      column.append_bytes(values.get_string(row));
    }
  }
}

}  // namespace nyala::exec
