#include "common/data/outcome_set.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/check.h"
#include "common/data/required_columns.h"
#include "common/data/row_program.h"
#include "common/data/row_size_limit.h"

namespace nyala {
namespace {

/// Returns the outcomes that do not depend on the values of a row.
OutcomeSet find_spec_outcomes(const Schema& schema, const WriteSpec& spec,
                              const RowProgram* program, bool may_insert) {
  OutcomeSet outcomes{may_insert ? RowOutcome::kInserted : RowOutcome::kNotFound};
  if (may_insert && find_omitted_required_column(schema, spec) != nullptr)
    outcomes = {RowOutcome::kNullViolation};
  if (schema.version_column) outcomes.add_outcome(RowOutcome::kSkipped);
  if (may_insert && spec.uses_provisional_tombstones && !spec.replaces_equal_tombstone)
    outcomes.add_outcome(RowOutcome::kConflict);
  if (spec.kind == OperationKind::kInsert) {
    outcomes.add_outcome(RowOutcome::kDuplicateKey);
    return outcomes;
  }
  if (spec.unchanged_since) outcomes.add_outcome(RowOutcome::kConflict);
  if (program != nullptr && !program->conditions.empty())
    outcomes.add_outcome(RowOutcome::kSkipped);
  bool has_update = spec.is_rewrite || (program != nullptr && !program->assignments.empty());
  for (const Assignment& assignment : spec.assignments) {
    if (assignment.guard != VersionGuard::kNone) {
      outcomes.add_outcome(assignment.guard == VersionGuard::kUnchanged ? RowOutcome::kConflict
                                                                        : RowOutcome::kSkipped);
    }
    has_update |= assignment.update_action != UpdateAction::kKeep;
  }
  outcomes.add_outcome(spec.kind == OperationKind::kDelete ? RowOutcome::kDeleted
                       : has_update                        ? RowOutcome::kUpdated
                                                           : RowOutcome::kSkipped);
  return outcomes;
}

/// `has_null` says for each value of the run whether it is NULL in some row.
bool can_be_null(const Schema& schema, const Expression& expression,
                 std::span<const bool> has_null) {
  const auto can_argument_be_null = [&](const Expression& argument) {
    return can_be_null(schema, argument, has_null);
  };
  switch (expression.kind) {
    case ExpressionKind::kColumn:
      if (const auto index = find_value_index(expression)) return has_null[*index];
      return schema.find_column(get_stored_column(expression))->is_nullable;
    case ExpressionKind::kConstant:
      return is_null(expression.values[0]);
    case ExpressionKind::kIsNull:
      return false;
    case ExpressionKind::kIn:
    case ExpressionKind::kLookup:
    case ExpressionKind::kRangeLookup:
      return true;
    case ExpressionKind::kCoalesce:
      return std::ranges::all_of(expression.arguments, can_argument_be_null);
    case ExpressionKind::kCase:
      return has_matching_result(expression, can_argument_be_null);
    default:
      return std::ranges::any_of(expression.arguments, can_argument_be_null);
  }
}

}  // namespace

OutcomeSet find_possible_outcomes(const Schema& schema, OperationReader& reader) {
  const WriteSpec& spec = reader.get_spec();
  const bool may_insert =
      spec.kind == OperationKind::kInsert || spec.kind == OperationKind::kUpsert;
  const bool may_update =
      spec.kind == OperationKind::kUpsert || spec.kind == OperationKind::kUpdate;
  const auto program = spec.program.empty() ? nullptr : check_ok(decode_row_program(spec.program));
  OutcomeSet outcomes = find_spec_outcomes(schema, spec, program.get(), may_insert);
  const RowSizeBound size_bound(schema, spec, program.get());
  absl::InlinedVector<bool, 64> has_null(spec.get_value_count());
  while (reader.advance_row()) {
    const std::span<const ValueView> values = reader.get_values();
    for (size_t index = 0; index < values.size(); ++index)
      has_null[index] |= is_null(values[index]);
    if (size_bound.may_exceed_limit(reader)) outcomes.add_outcome(RowOutcome::kRowTooLarge);
  }
  for (size_t index = 0; index < spec.assignments.size(); ++index) {
    const Assignment& assignment = spec.assignments[index];
    const UpdateAction action = may_update ? assignment.update_action : UpdateAction::kKeep;
    if (action == UpdateAction::kIncrement) outcomes.add_outcome(RowOutcome::kOverflow);
    const bool is_stored =
        (may_insert && assignment.sets_on_insert) || action != UpdateAction::kKeep;
    if (is_stored && has_null[index] && !schema.find_column(assignment.column)->is_nullable) {
      outcomes.add_outcome(RowOutcome::kNullViolation);
    }
  }
  if (program == nullptr) return outcomes;
  for (const RowOutcome failure : program->possible_failures) outcomes.add_outcome(failure);
  for (const ComputedColumn& assignment : program->assignments) {
    if (!schema.find_column(assignment.column)->is_nullable &&
        can_be_null(schema, assignment.value, has_null)) {
      outcomes.add_outcome(RowOutcome::kNullViolation);
    }
  }
  return outcomes;
}

}  // namespace nyala
