// Lets the consecutive write statements of a driver's batch share one mark and one read.
//
// A statement whose row count depends on stored rows is *deferred* if the client has already sent
// the next one. Its rows join a group, and its replies are held. The group is resolved like one
// statement with all those rows before anything else can observe it: a reply is due, another kind
// of statement begins, or a key repeats. The client then gets each statement's own count or error.
#pragma once

#include <optional>

#include "gateway/postgres/hook_calls.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {

/// Adds the validated `rows`, which are all of the running statement's, to the group. Returns
/// nothing if they must be buffered now, and otherwise the statement's row count, which may be
/// provisional. Requires C++ mode.
std::optional<uint64_t> defer_statement(const StatementWrites& writes, const BatchBuilder& rows);

/// Buffers the rows of the group, or raises the error of its first failing statement. Requires
/// PostgreSQL mode.
void resolve_pipelined_writes();

/// Hook steps that do so unless the statement can join the group. They require PostgreSQL mode.
void resolve_before_preparing();
PlannedStmt* resolve_before_planning(const PlannerCall& call, NextPlanner plan_next);
void resolve_before_start(const ExecutorStartCall& call);
void resolve_before_run(const ExecutorRunCall& call);
void resolve_before_utility(const UtilityCall& call);

/// True if `planned` can be deferred, as the statement of the current Execute message. Raises no
/// error.
bool can_defer_statement(const PlannedStmt* planned);

}  // namespace nyala
