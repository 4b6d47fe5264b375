// Column types and single values.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala {

using Int128 = __int128;

/// The values are part of the file and wire formats: append only.
enum class TypeKind : uint8_t {
  kBoolean = 1,  ///< 0 or 1.
  kInt16,
  kInt32,
  kInt64,
  kFloat32,  ///< Held as the double with the same value.
  kFloat64,
  kDecimal,  ///< The unscaled integer. There is no NaN.
  kText,     ///< UTF-8 without NUL, ordered by bytes.
  kVarchar,
  kBinary,
  kUuid,         ///< 16 bytes.
  kDate,         ///< Days since 1970-01-01. The int32_t extremes are the infinities.
  kTimestamp,    ///< Microseconds since 1970-01-01. The int64_t extremes are the infinities.
  kTimestampTz,  ///< As kTimestamp, in UTC.
  kInterval,     ///< Microseconds. An expression type only, never a column type.
};

/// The in-memory representation. Decimals are kInt64 up to 18 digits and kInt128 above.
enum class PhysicalType : uint8_t { kInt64, kDouble, kInt128, kBytes };

inline constexpr int kMaxDecimalPrecision = 38;
inline constexpr int kMaxInt64DecimalPrecision = 18;

struct Type {
  TypeKind kind = TypeKind::kInt64;
  uint8_t precision = 0;    ///< kDecimal only.
  uint8_t scale = 0;        ///< kDecimal only.
  uint32_t max_length = 0;  ///< kVarchar only, in characters. 0 is unlimited.

  friend bool operator==(const Type&, const Type&) = default;
};

constexpr PhysicalType get_physical_type(Type type) {
  switch (type.kind) {
    case TypeKind::kFloat32:
    case TypeKind::kFloat64:
      return PhysicalType::kDouble;
    case TypeKind::kDecimal:
      return type.precision > kMaxInt64DecimalPrecision ? PhysicalType::kInt128
                                                        : PhysicalType::kInt64;
    case TypeKind::kText:
    case TypeKind::kVarchar:
    case TypeKind::kBinary:
    case TypeKind::kUuid:
      return PhysicalType::kBytes;
    default:
      return PhysicalType::kInt64;
  }
}

/// Checks the kind, and that precision, scale and max_length suit it.
bool is_valid_type(Type type);

/// Returns the SQL spelling, such as numeric(12,2).
std::string format_as(Type type);

/// Requires 0 <= exponent <= kMaxDecimalPrecision.
constexpr Int128 get_power_of_ten(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<Int128, kMaxDecimalPrecision + 1> powers{1};
    for (size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
    return powers;
  }();
  return kPowers[exponent];
}

/// The inclusive range of a type whose physical type is kInt64 or kInt128.
struct IntegerRange {
  Int128 min = 0;
  Int128 max = 0;
};
IntegerRange get_integer_range(Type type);

/// NULL (std::monostate) or a value. Alternative 1 + N has PhysicalType N.
using Value = std::variant<std::monostate, int64_t, double, Int128, std::string>;
/// The same without ownership.
using ValueView = std::variant<std::monostate, int64_t, double, Int128, std::string_view>;

inline bool is_null(const Value& value) { return value.index() == 0; }
inline bool is_null(const ValueView& value) { return value.index() == 0; }
ValueView view_value(const Value& value);
Value copy_value(const ValueView& value);

/// Checks that `value` is NULL or a valid value of `type`: representation, range, length, UTF-8.
/// Messages do not contain the value.
Result<void> validate_value(Type type, const ValueView& value);

void write_type(ByteWriter& writer, Type type);
/// Marks `reader` failed if the type is invalid.
Type read_type(ByteReader& reader);
void write_value(ByteWriter& writer, const ValueView& value);
Value read_value(ByteReader& reader);

}  // namespace nyala
