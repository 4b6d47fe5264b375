// Finds the type that holds every value of a column of text, and keeps distinct values distinct.
#pragma once

#include <optional>
#include <string_view>

#include "common/data/types.h"
#include "interchange/text/text_format.h"

namespace nyala {

/// What a file says about the text of a column.
enum class TextOrigin : uint8_t {
  kUntyped,  ///< A CSV field.
  kString,   ///< A JSON or Parquet string, which is never a number or a boolean.
  kTyped,    ///< The text of any other JSON or Parquet value.
};

struct TextConventions {
  TextOrigin origin = TextOrigin::kUntyped;
  /// Set by the user. Without it, a number has no thousands separator.
  std::optional<NumberStyle> number_style;
  /// Without number_style, 3,7 is a number only in the kind of file that such locales write.
  bool allows_decimal_comma = false;
  /// Times without an offset have a known zone.
  bool has_time_zone = false;
};

/// The properties of a set of values that decide its type.
class TypeEvidence {
 public:
  /// Returns false if `text` fits no type but text.
  bool observe_value(std::string_view text, const TextConventions& conventions);
  void merge_evidence(const TypeEvidence& other);
  /// Keeps the type from being a floating-point one.
  void require_exact_type() { properties_ |= kInexactAsDouble; }
  bool needs_text() const { return (properties_ & kText) != 0; }
  /// A key is never a number with a fraction, since 1.1 and 1.10 may be two keys.
  Type choose_type(bool is_key) const;

 private:
  enum Property : uint32_t {
    kText = 1 << 0,
    kNumber = 1 << 1,
    kNonFinite = 1 << 2,
    kBoolean = 1 << 3,
    kUuid = 1 << 4,
    kDate = 1 << 5,
    kLocalTime = 1 << 6,
    kInstant = 1 << 7,
    kKindMask = (1 << 8) - 1,
    // Of numbers and times.
    kNonInteger = 1 << 8,
    kBeyondInt64 = 1 << 9,
    kInexactAsDouble = 1 << 10,
    kTrailingZero = 1 << 11,
    kExponent = 1 << 12,
    kDecimalPoint = 1 << 13,
    kDecimalComma = 1 << 14,
    kUnknownZone = 1 << 15,
  };

  bool observe_number(std::string_view text, const TextConventions& conventions);
  bool observe_datetime(std::string_view text, const TextConventions& conventions);
  Type choose_number_type(bool is_key) const;

  uint32_t properties_ = 0;
  int64_t max_integer_digit_count_ = 0;
  /// Of the numbers that have a fraction.
  int64_t min_scale_ = INT64_MAX;
  int64_t max_scale_ = 0;
};

}  // namespace nyala
