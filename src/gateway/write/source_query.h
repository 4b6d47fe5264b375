// Splits INSERT, UPDATE and DELETE into a source query and a WritePlan. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/write_plan.h"

namespace nyala {

/// Turns `query` into the SELECT of the source rows, and returns the rest of the statement, whose
/// expressions are not yet planned. The target stays in the range table even if it is not scanned,
/// so PostgreSQL still checks privileges, locks it and invalidates the plan.
WritePlan split_statement(Query* query, Relation relation, List* key_attributes);

}  // namespace nyala
