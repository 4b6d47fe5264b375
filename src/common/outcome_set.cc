#include "common/outcome_set.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace nyala {
namespace {

/// Returns true if an insert leaves a NOT NULL column without a value, whatever the row.
bool omits_required_column(const Schema& schema, const WriteSpec& spec) {
  return std::ranges::any_of(schema.columns, [&](const ColumnSchema& column) {
    const auto is_source = [&](const Assignment& assignment) {
      return assignment.column == column.id && assignment.sets_on_insert;
    };
    return !column.is_nullable && is_null(column.default_value) &&
           !schema.is_key_column(column.id) && std::ranges::none_of(spec.assignments, is_source);
  });
}

/// Returns the outcomes that do not depend on the values of a row.
OutcomeSet find_spec_outcomes(const Schema& schema, const WriteSpec& spec, bool may_insert) {
  OutcomeSet outcomes{may_insert ? RowOutcome::kInserted : RowOutcome::kNotFound};
  if (may_insert && omits_required_column(schema, spec)) outcomes = {RowOutcome::kNullViolation};
  if (spec.kind == OperationKind::kInsert) {
    outcomes.add_outcome(RowOutcome::kDuplicateKey);
    return outcomes;
  }
  if (spec.unchanged_since) outcomes.add_outcome(RowOutcome::kConflict);
  bool has_update = false;
  for (const Assignment& assignment : spec.assignments) {
    if (assignment.guard != VersionGuard::kNone) outcomes.add_outcome(RowOutcome::kSkipped);
    has_update |= assignment.update_action != UpdateAction::kKeep;
  }
  outcomes.add_outcome(spec.kind == OperationKind::kDelete ? RowOutcome::kDeleted
                       : has_update                        ? RowOutcome::kUpdated
                                                           : RowOutcome::kSkipped);
  return outcomes;
}

}  // namespace

OutcomeSet find_possible_outcomes(const Schema& schema, OperationReader& reader) {
  const WriteSpec& spec = reader.get_spec();
  const bool may_insert =
      spec.kind == OperationKind::kInsert || spec.kind == OperationKind::kUpsert;
  const bool may_update =
      spec.kind == OperationKind::kUpsert || spec.kind == OperationKind::kUpdate;
  OutcomeSet outcomes = find_spec_outcomes(schema, spec, may_insert);
  absl::InlinedVector<uint32_t, 64> required_indexes;
  absl::InlinedVector<uint32_t, 8> increment_indexes;
  for (uint32_t index = 0; index < spec.assignments.size(); ++index) {
    const Assignment& assignment = spec.assignments[index];
    const UpdateAction action = may_update ? assignment.update_action : UpdateAction::kKeep;
    if (action == UpdateAction::kIncrement) increment_indexes.push_back(index);
    if (((may_insert && assignment.sets_on_insert) || action != UpdateAction::kKeep) &&
        !schema.find_column(assignment.column)->is_nullable) {
      required_indexes.push_back(index);
    }
  }
  while (reader.advance_row()) {
    const auto has_null = [&](uint32_t index) { return is_null(reader.get_values()[index]); };
    if (std::ranges::any_of(required_indexes, has_null)) {
      outcomes.add_outcome(RowOutcome::kNullViolation);
    }
    if (!std::ranges::all_of(increment_indexes, has_null)) {
      outcomes.add_outcome(RowOutcome::kOverflow);
    }
  }
  return outcomes;
}

}  // namespace nyala
