// A read at a chosen snapshot also shows the transaction's own writes. If those decide which rows a
// role sees, it could read rows from before it had access. Requires C++ mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Throws SQLSTATE 72000 if the transaction has written a table that a policy in `statement` reads,
/// or that is joined in a view whose owner's privileges `chooser_id` lacks.
void check_pending_access(const PlannedStmt* statement, Oid chooser_id);
/// The same for a statement of a change scan's policy, which ignores the transaction's writes
/// unless it has also truncated the table or added a column.
void check_pending_policy_access(const PlannedStmt* statement);

/// Returns a table of `statement` that the transaction has written, or InvalidOid.
Oid find_written_table(const PlannedStmt* statement);
[[noreturn]] void reject_written_table(Oid relation_id);

/// True if a function can decide which rows of `statement` a role sees: it is in a policy, or in a
/// view whose owner's privileges `chooser_id` lacks. No hook tells its queries from those of the
/// statement's other functions.
bool has_access_function(const PlannedStmt* statement, Oid chooser_id);

}  // namespace nyala
