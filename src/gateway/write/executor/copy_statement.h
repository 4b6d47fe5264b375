// COPY to and from Nyala tables.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook step that runs COPY FROM into a Nyala table. It passes any other statement on, after
/// turning COPY of a Nyala table into COPY of a query. Requires PostgreSQL mode.
void run_copy_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
