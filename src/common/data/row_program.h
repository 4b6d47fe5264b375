// The expressions that an operation evaluates on an existing row. They are part of the log format,
// which docs/internals/formats/common.md specifies.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/expression.h"
#include "common/data/row_operation.h"

namespace nyala {

struct ComputedColumn {
  ColumnId column;
  /// Every value of its type must be a value of the column's type.
  Expression value;
};

struct RowCheck {
  /// For the error message.
  std::string name;
  Expression condition;
};

/// Its parts are evaluated in order. The column references of all of them come from
/// make_stored_reference and make_value_reference, so none sees the result of an assignment.
struct RowProgram {
  /// The first that is false or NULL ends the evaluation with kSkipped.
  std::vector<Expression> conditions;
  /// For the columns that the spec's assignments do not update.
  std::vector<ComputedColumn> assignments;
  /// Evaluated after the NOT NULL constraints, if the row is updated. False gives kCheckViolation.
  std::vector<RowCheck> checks;
};

/// Refers to the value of a column before the operation.
inline Expression make_stored_reference(ColumnId column, Type type) {
  return {.kind = ExpressionKind::kColumn, .type = type, .column = {2 * column.value}};
}
/// Refers to a value of the operation. `index` counts the assignments, then the parameters.
inline Expression make_value_reference(size_t index, Type type) {
  return {.kind = ExpressionKind::kColumn,
          .type = type,
          .column = {static_cast<uint32_t>(2 * index + 1)}};
}
/// Returns the argument of make_value_reference, or nothing for a stored reference.
inline std::optional<size_t> find_value_index(const Expression& reference) {
  if (reference.column.value % 2 == 0) return std::nullopt;
  return reference.column.value / 2;
}
inline ColumnId get_stored_column(const Expression& reference) {
  return {reference.column.value / 2};
}

/// Returns true if `predicate` holds for one of the results of a kCase or a kCoalesce.
template <class Predicate>
bool has_matching_result(const Expression& choice, Predicate predicate) {
  const size_t count = choice.arguments.size();
  for (size_t index = 0; index < count; ++index) {
    const bool is_condition =
        choice.kind == ExpressionKind::kCase && index % 2 == 0 && index + 1 < count;
    if (!is_condition && predicate(choice.arguments[index])) return true;
  }
  return false;
}

/// Returns true unless the value is always that of its own column, a value of the operation or a
/// small constant.
bool is_derived_value(ColumnId column, const Expression& value);

/// A program whose expressions follow the type rules, and facts about it.
struct DecodedProgram : RowProgram {
  /// The distinct references, each as its Expression::column and its type.
  std::vector<std::pair<ColumnId, Type>> references;
  /// Sorted and distinct.
  std::vector<ColumnId> stored_columns;
  /// The outcomes that an expression or a check can fail with.
  std::vector<RowOutcome> possible_failures;
  /// It can store a large value although the operation has none.
  bool can_grow_row = false;
};

std::string encode_row_program(const RowProgram& program);
/// Accepts untrusted bytes. Each thread caches its recent results.
Result<std::shared_ptr<const DecodedProgram>> decode_row_program(std::string_view encoded);
/// Checks the program and the parameters of `spec`. Requires that its assignments are valid.
Result<void> validate_row_program(const Schema& schema, const WriteSpec& spec);

}  // namespace nyala
