// LOCK TABLE in the modes that exclude DDL or writers. Its transaction counts as one with DDL, so
// it commits only if no other has changed the locked tables or committed DDL since.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Requires PostgreSQL mode.
void run_lock_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
