// A dump stores a partition's rows as data of its table, so a restore that selects only the
// partition has none. This fails such a restore. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Runs a client's statement of a dump. It fails if it creates a partition whose table the session
/// has not tried to create, and the partition has no range or the session has dropped it.
void run_restored_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
