// Constructors of Expression trees. They check nothing: see plan_validation.h.
#pragma once

#include <utility>
#include <vector>

#include "common/data/schema.h"
#include "exec/scan_plan.h"

namespace nyala {

inline constexpr Type kBooleanType{TypeKind::kBoolean};

inline Expression make_column_reference(const ColumnSchema& column) {
  return {.kind = ExpressionKind::kColumn, .type = column.type, .column = column.id};
}

inline Expression make_constant(Type type, Value value) {
  return {.kind = ExpressionKind::kConstant, .type = type, .values = {std::move(value)}};
}

inline Expression make_operation(ExpressionKind kind, Type type, std::vector<Expression> arguments,
                                 std::vector<Value> values = {}) {
  return {
      .kind = kind, .type = type, .values = std::move(values), .arguments = std::move(arguments)};
}

/// Returns a boolean operation: a comparison, kAnd, kOr, kNot, kIsNull, kIn or kLike.
inline Expression make_predicate(ExpressionKind kind, std::vector<Expression> arguments,
                                 std::vector<Value> values = {}) {
  return make_operation(kind, kBooleanType, std::move(arguments), std::move(values));
}

/// Compares `operand` with a constant of its own type.
inline Expression make_comparison(ExpressionKind kind, Expression operand, Value value) {
  Expression constant = make_constant(operand.type, std::move(value));
  return make_predicate(kind, {std::move(operand), std::move(constant)});
}

}  // namespace nyala
