// A faster plan for INSERT with many rows in VALUES. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Replaces a long VALUES list of constants with one unnest call per column. PostgreSQL would copy,
/// fold and compile each cell's expression separately, in about ten passes. Does nothing to other
/// statements. `parameters` are the values for which a custom plan is made, or null.
void convert_values_to_arrays(Query* insert, ParamListInfo parameters);

}  // namespace nyala
