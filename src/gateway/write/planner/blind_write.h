// Recognizes the statements that tablets can apply without a read. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// False if all `assignments` (TargetEntry) set their column to the proposed row's value.
bool has_computed_value(List* assignments);

/// Sets is_blind, blind_values and the program if the tablets can evaluate every assignment,
/// condition and CHECK constraint that needs the existing row, and RETURNING does not need it.
/// Requires that the expressions of `plan` have been planned.
/// `is_single_row` means that the write is the whole statement, and has one source row at most.
void plan_blind_write(WritePlan& plan, Relation relation, List* key_attributes, bool is_single_row);

}  // namespace nyala
