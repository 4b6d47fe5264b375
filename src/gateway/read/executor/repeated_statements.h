// A query can call a function many times, and assumes one result for the same arguments. The
// function's statements are then repeated subqueries (planner/repeated_subqueries.h). Their plans
// are cached across callers, so each execution decides. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook step that gives such a statement a plan whose result is independent of row order.
void sort_repeated_statement(const ExecutorStartCall& call);

}  // namespace nyala
