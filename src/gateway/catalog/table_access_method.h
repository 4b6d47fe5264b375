// The table access method that marks a relation as a Nyala table. It stores nothing: custom plan
// nodes do all reading and writing, and a path of PostgreSQL that bypasses them gets an error.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

inline constexpr char kAccessMethodName[] = "nyala";

const TableAmRoutine* get_table_access_method();

}  // namespace nyala
