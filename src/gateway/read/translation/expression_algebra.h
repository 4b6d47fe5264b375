// Type predicates and simplifying constructors for the expressions that the gateway pushes down.
//
// Functions that build pushed expressions run in C++ mode and throw UnsupportedExpression when the
// tablet servers cannot reproduce PostgreSQL's result.
#pragma once

#include <algorithm>
#include <cstddef>
#include <source_location>
#include <utility>
#include <vector>

#include "common/data/type_categories.h"
#include "exec/expression_builder.h"
#include "exec/scan_plan.h"

namespace nyala {

struct UnsupportedExpression {
  /// For the debug log.
  std::source_location location = std::source_location::current();
};

inline void require_support(bool is_supported,
                            std::source_location location = std::source_location::current()) {
  if (!is_supported) throw UnsupportedExpression{location};
}

inline constexpr Type kBigintType{TypeKind::kInt64};
inline constexpr Type kDoubleType{TypeKind::kFloat64};
inline constexpr Type kTextType{TypeKind::kText};
inline constexpr Type kIntervalType{TypeKind::kInterval};
inline constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;

constexpr bool is_datetime(Type type) { return is_timestamp(type) || type.kind == TypeKind::kDate; }

/// Returns the number of digits before the decimal point that an exact number type needs.
int get_integer_digit_count(Type type);
/// Limits the precision to kMaxDecimalPrecision, which makes the operation speculative.
Type make_decimal_type(int integer_digit_count, int scale);
/// Returns the decimal type that holds the values of two exact number types.
Type get_common_decimal_type(Type left, Type right);

inline bool is_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant;
}
inline bool is_null_constant(const Expression& expression) {
  return is_constant(expression) && is_null(expression.values[0]);
}
/// Requires a constant that is not NULL and has physical type kInt64 or kInt128.
Int128 get_integer_value(const Expression& constant);
/// Returns `value` in the physical type of `type`.
Value make_integer_value(Type type, Int128 value);

inline Expression make_bigint(int64_t value) { return make_constant(kBigintType, value); }
inline Expression make_boolean(bool value) { return make_constant(kBooleanType, int64_t{value}); }

/// Unlike an initializer list, moves the arguments that are rvalues.
template <class... Arguments>
std::vector<Expression> make_arguments(Arguments&&... arguments) {
  std::vector<Expression> list;
  list.reserve(sizeof...(arguments));
  (list.push_back(std::forward<Arguments>(arguments)), ...);
  return list;
}

template <class... Arguments>
Expression make_node(ExpressionKind kind, Type type, Arguments&&... arguments) {
  return make_operation(kind, type, make_arguments(std::forward<Arguments>(arguments)...));
}

/// Returns a kBigintType operation whose right operand is a constant.
Expression make_bigint_operation(ExpressionKind kind, Expression left, int64_t right);

/// Returns kAnd or kOr, without nested operations of that kind or TRUE and FALSE arguments.
Expression combine_predicates(ExpressionKind kind, std::vector<Expression> predicates);
Expression negate_predicate(Expression predicate);
Expression make_null_test(Expression operand);
/// Returns the predicate that is `result` for every row, except where `operand` is NULL.
Expression make_uniform_predicate(Expression operand, bool result);
/// Returns COALESCE(predicate, replacement).
Expression replace_null_predicate(Expression predicate, bool replacement);

/// True if converting from `source` to `target` cannot fail and keeps values and their order.
bool is_lossless_cast(Type source, Type target);
/// Inserts a kCast, unless the type is already `type` or the cast of a constant can be folded.
Expression cast_expression(Expression operand, Type type);

/// Unlike ==, tells the constant -0 from 0.
bool is_identical(const Expression& left, const Expression& right);
bool is_identical(const Aggregate& left, const Aggregate& right);

/// Returns the index of `element`, which is appended if it is absent.
template <class T>
uint32_t add_distinct_element(std::vector<T>& elements, T element) {
  const auto index =
      std::ranges::find_if(elements, [&](const T& other) { return is_identical(other, element); }) -
      elements.begin();
  if (index == std::ssize(elements)) elements.push_back(std::move(element));
  return index;
}

size_t count_nodes(const Expression& expression);

/// Ordered by severity.
enum class ErrorRisk : uint8_t {
  kNone,
  /// Evaluation fails only for rows for which PostgreSQL's evaluation fails.
  kSameAsPostgres,
  /// Evaluation can fail where PostgreSQL's succeeds, as with a 39-digit product. The caller must
  /// be able to discard the scan and evaluate the expression in PostgreSQL.
  kSpeculative,
};

ErrorRisk get_error_risk(const Expression& expression);
/// Returns an equivalent of `result` that also raises the errors of `operand`. `result` must be
/// NULL where `operand` is.
Expression preserve_errors(Expression operand, Expression result);
/// True if `expression` builds texts, which can exceed the memory of a scan.
bool allocates_text(const Expression& expression);

}  // namespace nyala
