// The expressions of scans and of row programs. Semantics are PostgreSQL's, with text ordered by
// bytes: three-valued logic, NaN equal to itself and greatest, and an error on overflow or division
// by zero.
#pragma once

#include <functional>
#include <vector>

#include "common/bytes.h"
#include "common/data/types.h"
#include "common/ids.h"

namespace nyala {

/// Operands of comparisons and arithmetic have the same physical type and decimal scale, except
/// where noted; the author of the plan inserts kCast. The values and their meanings are part of
/// the wire and log formats: append only.
enum class ExpressionKind : uint8_t {
  kColumn = 1,  ///< `column`.
  kConstant,    ///< values[0].
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kAnd,  ///< Any number of arguments. A later one raises no error for a row already decided.
  kOr,
  kNot,
  kIsNull,
  kIn,  ///< arguments[0] IN (values). `values` may contain NULL.
  /// arguments[0] LIKE values[0], with backslash as the escape character. Any further values are
  /// pairs of characters: the first is replaced by the second in arguments[0], to ignore case.
  kLike,
  kAdd,  ///< Also timestamp + interval and date + integer; the range checked is that of `type`.
  kSubtract,  ///< Also timestamp - timestamp, timestamp - interval, date - date, date - integer.
  kMultiply,  ///< For decimals, the scale of `type` is the sum of the operands' scales.
  /// Integers truncate. A decimal quotient of any exact operands is rounded to kQuotientScale
  /// digits, and overflows if it is not 0 and the scale of `type` is less.
  kDivide,
  kModulo,
  kNegate,
  kCast,      ///< arguments[0] to `type`. See expression_validation.h.
  kCase,      ///< Arguments: condition, result, ..., default. Evaluated lazily.
  kCoalesce,  ///< Evaluated lazily.
  kDateBin,   ///< Floors a timestamp to values[1] + N * values[0], both in microseconds.
  /// A join with a small table. Finds arguments[0] among the distinct, non-NULL values[0, N) and
  /// returns the matching element of values[N, 2N), or NULL.
  kLookup,
  /// values[0, N) are ascending exclusive upper bounds. Returns the element of values[N, 2N) for
  /// the first bound above arguments[0]. The greatest int64_t takes the last element, and any other
  /// argument without such a bound is a kDatetimeOverflow error.
  kRangeLookup,
  /// Floors a timestamp to a month whose kMonthNumber is a multiple of values[0]. Like kDateBin, it
  /// returns an infinity unchanged.
  kMonthBin,
  /// The astronomical year of a timestamp * 12 + month - 1. An infinity is kDatetimeOverflow.
  kMonthNumber,
  kFloor,  ///< Floating point.
  /// The fractional digits that PostgreSQL gives the numeric quotient of the two exact arguments.
  kQuotientScale,
  /// A timestamp plus values[0] months. A day that the month lacks becomes its last.
  kAddMonths,
  kLength,  ///< The characters of a text.
  /// The characters from position values[0] to before values[1]. Positions start at 0, and negative
  /// ones count from the end.
  kSubstring,
  /// Replaces each character that is in the text values[0] by the one at its position in values[1].
  kReplaceCharacters,
  kConcatenate,    ///< Two texts.
  kFormatInteger,  ///< The decimal digits, as text.
  kCopyIndex,      ///< See ScanPlan::copy_count. It has no arguments.
  // Like kCopyIndex, the following kinds are for scans only.
  kTrimSpaces,  ///< A text without its trailing spaces.
  /// The member of a JSON object whose quoted name is values[0], or "" if there is none.
  kJsonMember,
  kUnquoteJson,  ///< The characters of a JSON string, or any other value as jsonb prints it.
  kHashBytes,    ///< A hash of a value of any type below 2^31, for sampling. It may change.
  // These work on PostgreSQL's text of the types that are stored as text.
  /// A text without spaces that compares as the value does. If values[0] is 1, a space and the
  /// argument follow, so that a minimum or maximum includes the value.
  kNumericSortKey,
  kIntervalSortKey,
  kEnumSortKey,  ///< values[1, N) are the labels in order. Any other argument is kUnsupported.
  /// Applies values[0], one of kAdd to kModulo, to two texts. An operand or a result that is not
  /// finite or exceeds kMaxDecimalPrecision digits is a kNumericOverflow error.
  kNumericArithmetic,
  kParseNumeric,  ///< Rounds a text to a decimal or kFloat64, with the same error.
  /// The text of a decimal, an integer or an interval. A second, integer argument limits the
  /// fractional digits of a decimal, which it rounds.
  kFormatNumber,
  /// True if an element of an array is one of `values`, which are quoted as in the array's text.
  kHasArrayElement,
  // These search a text for the constant values[0].
  kRegexMatch,  ///< True if a part of the text matches. The pattern has RE2's syntax.
  /// Replaces the first match by values[1], in which a backslash precedes a literal byte or the
  /// number of a group. If values[2] is 1, it replaces all matches up to the first empty one.
  kRegexReplace,
  kPosition,   ///< From 1, or 0 if it is absent.
  kSplitPart,  ///< Field values[1], from 1, with that delimiter, or "".
  kTrim,  ///< Removes leading characters that are in values[0], and trailing ones in values[1].
  kReplaceText,  ///< Replaces each occurrence by values[1].
  /// The MathFunction values[0] of doubles. Except in kRound, an argument or a result that is not
  /// finite is a kNumericOverflow error, as is an underflow.
  kMathFunction,
};

/// Only kPower has two arguments. The values are part of the wire format: append only.
enum class MathFunction : uint8_t {
  kRound = 1,  ///< To the nearest integer, with ties to even.
  kSquareRoot,
  kNaturalLogarithm,
  kDecimalLogarithm,
  kExponential,
  kPower,
};

/// The replacement of a kReplaceText has at most this many bytes per replaced byte.
inline constexpr size_t kMaxReplacementGrowth = 4;

struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  Type type;  ///< The result type.
  ColumnId column;
  std::vector<Value> values;
  std::vector<Expression> arguments;

  friend bool operator==(const Expression&, const Expression&) = default;
};

void write_expression(ByteWriter& writer, const Expression& expression);
/// Accepts untrusted bytes and bounds the depth. It does not check types.
Expression read_expression(ByteReader& reader);
/// The same, but `read_values(kind)` consumes each node's values: their count, and each value.
Expression read_expression(ByteReader& reader,
                           const std::function<std::vector<Value>(ExpressionKind)>& read_values);

}  // namespace nyala
