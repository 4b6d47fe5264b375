// Any role may change the settings that weaken isolation and atomicity, but only for its own code.
// Requires PostgreSQL mode and a transaction.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True in a SECURITY DEFINER function, if the value of a setting comes from a role without the
/// privileges of its owner.
bool is_imposed_on_definer(const char* name);

/// True if the value of a setting comes from the SET clause of a running function.
bool is_set_by_function(const char* name);

/// Returns the role that the value of a setting comes from, or InvalidOid for the operator.
Oid find_setting_role(const char* name);

/// Raises SQLSTATE 42501 if a snapshot that `chooser_id` has chosen would defeat a check of another
/// role in `statement`: in a SECURITY DEFINER function, or in a written view. InvalidOid passes.
void check_chosen_snapshot(Oid chooser_id, const PlannedStmt* statement);

}  // namespace nyala
