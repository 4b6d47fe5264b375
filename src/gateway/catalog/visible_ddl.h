// Keeps a statement from pairing the rows of a transaction with the catalog from before its DDL.
// Requires C++ mode unless stated. See journal/design/transactional-ddl.md.
#pragma once

#include <string>

#include "common/ids.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Hook steps that record what each statement takes from the catalog. They require PostgreSQL mode.
PlannedStmt* record_planning_version(const PlannerCall& call, NextPlanner plan_next);
void record_catalog_use(const ExecutorStartCall& call, NextStep<ExecutorStartCall> run_next);
/// Unlike record_catalog_use, this step also sees COPY. `permissions` lists RTEPermissionInfo
/// nodes.
void record_write_permissions(List* permissions);

/// Throws SQLSTATE 40001.
[[noreturn]] void throw_concurrent_ddl(std::string detail);

/// True if the replay of the DDL log waits for a lock of this backend. Requires PostgreSQL mode.
bool is_blocking_catalog_worker();

/// Waits until the gateway has applied the DDL of every transaction whose rows this backend may
/// have read. The backend's locks then show that the DDL changed none of its relations. Throws
/// SQLSTATE 40001 if the DDL needs one of those locks.
void wait_for_visible_ddl();
/// Call it before any use of a response of a read at `snapshot`, which is zero if unknown. It waits
/// likewise, and also throws if the DDL has changed a CatalogUse of a running statement.
void check_read_catalog(Timestamp snapshot);
/// The same for the statements that have written in this transaction. Returns the value for
/// CommitOptions::applied_catalog_time.
Timestamp check_write_catalog();
/// Call it before a write reports that a table lacks a column or a range. Throws SQLSTATE 40001 if
/// the gateway has yet to apply DDL that needs one of the backend's locks.
void check_unapplied_ddl();
/// True if the last of these checks has failed, and new plans would pass it. Raises no error.
bool has_stale_plan();
/// Makes has_stale_plan true until the next check. Raises no error.
void mark_plan_stale();
/// Call it before the transaction's only write is planned again. Raises no error.
void clear_write_uses();
/// True if a tablet has reported a commit with DDL after `applied_catalog_time`.
bool has_later_catalog_commit(Timestamp applied_catalog_time);

/// True if a running statement writes. Raises no error.
bool is_write_running();
/// Adds `commit_time` to the AppliedCommits if the local transaction commits. Raises no error.
void record_own_catalog_commit(Timestamp commit_time);
/// The step after the local commit that does so. Raises no error.
void publish_own_catalog_commit();

}  // namespace nyala
