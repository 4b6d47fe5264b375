// Tablets learn added and dropped columns only after the commit. So a transaction that changes the
// columns of a table and then writes it must first rewrite it. See table_rewrite.h.
//
// These steps do that, unless a running query uses the table. They require PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// A change of columns invalidates every plan of the table, and a write takes its snapshot after
/// planning. So each write passes this step, and sees the copied rows.
void rewrite_query_targets(const PlannerCall& call);

void rewrite_copy_target(const UtilityCall& call);

}  // namespace nyala
