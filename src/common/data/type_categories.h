// Classes of types that the rules of expression_validation.h refer to.
#pragma once

#include "common/data/types.h"

namespace nyala {

constexpr bool is_boolean(Type type) { return type.kind == TypeKind::kBoolean; }
constexpr bool is_integer(Type type) {
  return type.kind >= TypeKind::kInt16 && type.kind <= TypeKind::kInt64;
}
constexpr bool is_decimal(Type type) { return type.kind == TypeKind::kDecimal; }
constexpr bool is_exact(Type type) { return is_integer(type) || is_decimal(type); }
constexpr bool is_float(Type type) { return get_physical_type(type) == PhysicalType::kDouble; }
constexpr bool is_text(Type type) {
  return type.kind == TypeKind::kText || type.kind == TypeKind::kVarchar;
}
constexpr bool is_timestamp(Type type) {
  return type.kind == TypeKind::kTimestamp || type.kind == TypeKind::kTimestampTz;
}
/// True if the extremes of get_integer_range are the infinities.
constexpr bool has_infinities(Type type) { return type.kind >= TypeKind::kDate; }

constexpr bool is_compatible(Type left, Type right) {
  if (is_integer(left)) return is_integer(right);
  if (is_float(left)) return is_float(right);
  if (is_timestamp(left)) return is_timestamp(right);
  if (is_text(left)) return is_text(right);
  return left.kind == right.kind && left.scale == right.scale &&
         get_physical_type(left) == get_physical_type(right);
}

/// True if every value of `source` is a value of `target`, with the same representation.
constexpr bool is_subtype(Type source, Type target) {
  if (!is_compatible(source, target)) return false;
  if (is_integer(source) || is_float(source)) return source.kind <= target.kind;
  if (target.max_length != 0) {
    return source.max_length != 0 && source.max_length <= target.max_length;
  }
  return source.precision <= target.precision;
}

}  // namespace nyala
