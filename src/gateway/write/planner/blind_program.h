// Translates the parts of a write that depend on the existing row into a RowProgram.
#pragma once

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Sets plan.program and plan.program_inputs from some of its `conditions` and `assignments`
/// (TargetEntry), and from the CHECK constraints that use an attribute outside `known_attributes`.
/// Returns false if the tablets could give another result or error than PostgreSQL. Requires that
/// the expressions are safe to speculate, and PostgreSQL mode.
bool plan_row_program(WritePlan& plan, Relation relation, List* conditions, List* assignments,
                      const Bitmapset* known_attributes);

}  // namespace nyala
