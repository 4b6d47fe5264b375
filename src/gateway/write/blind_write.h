// Recognizes the statements that tablets can apply without a read. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/write_plan.h"

namespace nyala {

/// Sets is_blind and blind_values if every assignment sets or increments a column, every condition
/// is a version guard, and neither RETURNING nor a CHECK constraint needs the existing row.
/// Requires that the expressions of `plan` have been planned.
void plan_blind_write(WritePlan& plan, Relation relation, List* key_attributes);

}  // namespace nyala
