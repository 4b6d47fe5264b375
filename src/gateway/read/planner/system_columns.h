// The system columns of Nyala tables. A row has no position in a page and no transaction ID, so
// only tableoid has a value. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Raises SQLSTATE 0A000.
[[noreturn]] void reject_system_column();

/// Removes the bounds on ctid that every row of any table satisfies, which readers that split a
/// scan by pages send for a table of one page. Rejects any other condition of `table` on a system
/// column without a value. The columns of a join condition are among the table's outputs instead.
/// Also rejects every use of tableoid if the relation has partitions.
void resolve_system_conditions(RelOptInfo* table, Oid relation_id);

}  // namespace nyala
