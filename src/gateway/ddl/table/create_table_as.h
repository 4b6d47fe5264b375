// CREATE TABLE AS and SELECT INTO. The DDL log gets a plain CREATE TABLE, so no replay runs the
// query, which may use parameters and temporary tables.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Passes any other statement on, and one that creates a temporary table. Requires PostgreSQL mode.
void run_create_table_as(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
