// Runs a statement that is its whole transaction under READ COMMITTED, commits its writes before
// the client gets a result, and runs it again after a conflict. Requires PostgreSQL mode.
//
// Three kinds of statements differ in how an attempt is undone:
//   - A write that calls no function with side effects changes only the write buffer. If its
//     commit meets concurrent DDL, it also gets a new plan.
//   - Any other plan that calls one runs in a subtransaction, and so do writes in WITH and COPY of
//     a query.
//   - DO, CALL, EXECUTE and EXPLAIN end their transaction as a procedure does.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook steps. They pass any other statement on.
void retry_autocommit_query(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next);
void retry_autocommit_utility(const UtilityCall& call, NextStep<UtilityCall> run_next);

/// Records that `planned` has a write in WITH, or calls a function that could write.
void mark_side_effects(PlannedStmt* planned);

}  // namespace nyala
