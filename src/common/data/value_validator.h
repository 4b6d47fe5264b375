// Validation of many values of one type.
#pragma once

#include <string_view>

#include "common/data/column_batch.h"
#include "common/data/types.h"

namespace nyala {

/// Precomputes the type's bounds, so that a valid value costs a few comparisons.
class ValueValidator {
 public:
  explicit ValueValidator(Type type);

  /// Each requires the type's physical type.
  bool is_valid(int64_t value) const { return value >= range_.min && value <= range_.max; }
  bool is_valid(Int128 value) const { return value >= range_.min && value <= range_.max; }
  bool is_valid(double value) const;
  bool is_valid(std::string_view value) const;
  bool is_valid(std::monostate) const { return true; }

  /// Also checks the physical type. NULL is valid.
  bool is_valid_value(const ValueView& value) const {
    if (value.index() != value_index_) return is_null(value);
    return std::visit([this](auto typed_value) { return is_valid(typed_value); }, value);
  }

  /// Returns the first row with an invalid value, or the row count. Requires the physical type.
  size_t find_invalid_row(const Column& column) const;

 private:
  /// True if the type, or one pass over the column's bytes, shows that every value is valid.
  bool is_trivially_valid(const Column& column) const;

  Type type_;
  size_t value_index_;
  IntegerRange range_;
};

}  // namespace nyala
