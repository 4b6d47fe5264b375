#include "common/data/value_validator.h"

#include <utf8_validity.h>

#include <algorithm>
#include <cmath>

#include "common/data/utf8.h"
#include "common/limits.h"

namespace nyala {
namespace {

constexpr size_t kUuidBytes = 16;

bool is_valid_text(std::string_view text) {
  // Short ASCII text is the common case, and this loop costs less than two library calls.
  constexpr size_t kShortTextBytes = 32;
  const auto is_valid_ascii_byte = [](char byte) { return static_cast<signed char>(byte) > 0; };
  if (text.size() <= kShortTextBytes && std::ranges::all_of(text, is_valid_ascii_byte)) return true;
  return !text.contains('\0') && utf8_range::IsStructurallyValid(text);
}

}  // namespace

ValueValidator::ValueValidator(Type type)
    : type_(type),
      value_index_(1 + std::to_underlying(get_physical_type(type))),
      range_(get_integer_range(type)) {}

bool ValueValidator::is_valid(double value) const {
  return type_.kind == TypeKind::kFloat64 || std::isnan(value) ||
         static_cast<double>(static_cast<float>(value)) == value;
}

bool ValueValidator::is_valid(std::string_view value) const {
  if (type_.kind == TypeKind::kUuid) return value.size() == kUuidBytes;
  if (value.size() > kMaxCellBytes) return false;
  if (type_.kind == TypeKind::kBinary) return true;
  return is_valid_text(value) && (type_.max_length == 0 || value.size() <= type_.max_length ||
                                  count_characters(value) <= type_.max_length);
}

bool ValueValidator::is_trivially_valid(const Column& column) const {
  if (type_.kind == TypeKind::kInt64 || type_.kind == TypeKind::kFloat64) return true;
  const std::string_view bytes = column.get_byte_data();
  if (type_.kind != TypeKind::kText || bytes.size() > kMaxCellBytes) return false;
  // Without an early exit, the compiler vectorizes this loop.
  signed char min_byte = 1;
  for (const char byte : bytes) min_byte = std::min(min_byte, static_cast<signed char>(byte));
  return min_byte > 0;
}

size_t ValueValidator::find_invalid_row(const Column& column) const {
  if (is_trivially_valid(column)) return column.get_row_count();
  const auto find_row = [&](auto get_value) {
    size_t row = 0;
    while (row < column.get_row_count() &&
           (is_valid((column.*get_value)(row)) || column.is_null(row))) {
      ++row;
    }
    return row;
  };
  switch (get_physical_type(type_)) {
    case PhysicalType::kInt64:
      return find_row(&Column::get_int64);
    case PhysicalType::kDouble:
      return find_row(&Column::get_double);
    case PhysicalType::kInt128:
      return find_row(&Column::get_int128);
    case PhysicalType::kBytes:
      return find_row(&Column::get_bytes);
  }
  std::unreachable();
}

Result<void> validate_value(Type type, const ValueView& value) {
  if (ValueValidator(type).is_valid_value(value)) return {};
  if (value.index() != 1U + std::to_underlying(get_physical_type(type))) {
    return make_error(ErrorCode::kInvalidArgument, "value is not of type {}", type);
  }
  const auto* bytes = std::get_if<std::string_view>(&value);
  if (bytes == nullptr) {
    return make_error(ErrorCode::kNumericOverflow, "value is out of range for type {}", type);
  }
  if (bytes->size() > kMaxCellBytes) {
    return make_error(ErrorCode::kLimitExceeded, "value has {} bytes; the limit is {}",
                      bytes->size(), kMaxCellBytes);
  }
  if (type.kind != TypeKind::kUuid && !is_valid_text(*bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "text is not UTF-8 or contains a NUL byte");
  }
  return make_error(ErrorCode::kInvalidArgument, "value of {} bytes does not fit type {}",
                    bytes->size(), type);
}

}  // namespace nyala
