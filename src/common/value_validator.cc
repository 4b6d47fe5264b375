#include "common/value_validator.h"

#include <utf8_validity.h>

#include <algorithm>
#include <cmath>

#include "common/limits.h"

namespace nyala {
namespace {

constexpr size_t kUuidBytes = 16;

bool is_valid_text(std::string_view text) {
  // Short ASCII text is the common case, and this loop costs less than two library calls.
  constexpr size_t kShortTextBytes = 32;
  const auto is_ascii = [](char byte) { return static_cast<signed char>(byte) > 0; };
  if (text.size() <= kShortTextBytes && std::ranges::all_of(text, is_ascii)) return true;
  return !text.contains('\0') && utf8_range::IsStructurallyValid(text);
}

size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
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
