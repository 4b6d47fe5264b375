// The type rules of expressions.
//
// "Integer" is kInt16, kInt32 or kInt64; "exact" is an integer or a decimal; "timestamp" is
// kTimestamp or kTimestampTz. Two types are "compatible" if both are integers, both floating point,
// both timestamps, both text or varchar, both decimals with the same physical type and scale, or
// else have the same kind.
//
//   Comparisons        compatible operands; kIn values are NULL or have the operand's physical type
//   kAnd, kOr, kNot    boolean operands
//   kLike              a text or varchar operand and a non-NULL pattern without a trailing escape
//   kAdd, kSubtract    integers; floating point; decimals of the scale of `type` (any physical
//                      types); interval with interval; the date and timestamp forms of expression.h
//                      (kAdd in either order)
//   kMultiply          integers; floating point; exact operands (any physical types) to a decimal
//   kDivide            integers; floating point; exact operands to a decimal
//   kModulo            integers; decimals of the scale of `type`
//   kNegate            exact, floating point, interval
//   kCast              between exact and floating point types; between date and timestamps (as in
//                      UTC); between boolean and integers; between compatible types, except to a
//                      shorter varchar; timestamps and intervals to kInt64 microseconds, where an
//                      infinity is a kDatetimeOverflow error
//   kCase, kCoalesce   results compatible with `type`, whose range includes theirs
//   kDateBin           a timestamp operand, a positive stride and a finite origin
//   kLookup            keys of the operand's physical type; results valid for `type`
//   kRangeLookup       the same, with at least one key and a kInt64 physical type
//   kMonthBin          a timestamp operand and 1 to 12,000 months
//   kAddMonths         a timestamp operand and a 32-bit month count
//   Text functions     text or varchar operands, and a text result; kLength returns an integer of
//                      at least 32 bits, as do kQuotientScale, kCopyIndex and kHashBytes
//
// A decimal result with more digits than its type's precision is a kNumericOverflow error.
#pragma once

#include "common/data/expression.h"
#include "common/data/schema.h"
#include "common/result.h"

namespace nyala {

/// Checks the structure and types of an untrusted expression. Unless `schema` is null, returns
/// kSchemaMismatch if a column is absent from it or has values that the type of its reference
/// lacks.
Result<void> validate_expression(const Expression& expression, const Schema* schema = nullptr);

}  // namespace nyala
