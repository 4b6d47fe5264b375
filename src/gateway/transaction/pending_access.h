// A read at a chosen snapshot also shows the transaction's own writes. If those decide which rows a
// role sees, it could read rows from before it had access. Requires C++ mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Throws SQLSTATE 72000 if the transaction has written a table that a policy in `statement` reads,
/// or that is joined in a view whose owner's privileges `chooser_id` lacks.
void check_pending_access(const PlannedStmt* statement, Oid chooser_id);

}  // namespace nyala
