// Lets the consecutive write statements of a driver's batch share their round trips.
//
// A blind statement is *deferred* if the client has already sent the next one. Its rows join a
// group of equal statements with distinct keys, and its replies are held. Each group is resolved
// like one statement with all those rows before anything else can observe it: a reply is due, or
// another kind of statement begins. The client then gets each statement's own count or error.
//
// A transaction that consists of deferred statements shows nothing before its commit. So it needs
// no mark and no read, and the commit gives the row counts.
#pragma once

#include <optional>

#include "gateway/postgres/hook_calls.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {

/// Moves the validated `rows`, which are all of the running statement's, to a group. Returns
/// nothing if they must be buffered now, and otherwise the statement's row count, which may be
/// provisional. Requires C++ mode.
std::optional<uint64_t> defer_statement(const StatementWrites& writes, BatchBuilder& rows,
                                        bool needs_prediction);

/// Buffers the rows of the groups, or raises the error of the first failing statement. Requires
/// PostgreSQL mode.
void resolve_pipelined_writes();
/// The same in PostgreSQL's commit. If the groups are the whole transaction, it commits them
/// instead.
void commit_pipelined_writes();

/// Hook steps that resolve the groups unless the statement can join them. They require PostgreSQL
/// mode.
PlannedStmt* resolve_before_planning(const PlannerCall& call, NextPlanner plan_next);
void resolve_before_start(const ExecutorStartCall& call);
void resolve_before_run(const ExecutorRunCall& call);
void resolve_before_utility(const UtilityCall& call);

/// True if `planned` can be deferred, as the statement of the current Execute message. Raises no
/// error.
bool can_defer_statement(const PlannedStmt* planned);

}  // namespace nyala
