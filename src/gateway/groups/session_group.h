// Applies the limits of the session user's resource group. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Reads the session's group again if DDL may have changed it, and then returns true. It may
/// process invalidations.
bool refresh_session_group();
/// Call it in each hook of a statement. Starts the group's timeout, bounds the memory settings, and
/// waits for a slot, which the session keeps until release_group_slot.
void enforce_session_group();
/// Does both, as a step for a prepared statement, which is not analyzed again.
void follow_group_change(const ExecutorStartCall& call);

}  // namespace nyala
