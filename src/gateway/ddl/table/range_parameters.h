// The bounds of the range partition functions have the type "any", from which PostgreSQL infers no
// type for a parameter that a driver sends without one.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace nyala {

/// The hook step that gives such parameters the type text. Requires PostgreSQL mode.
void assign_range_parameter_types(ParseState* parse_state, Query* query);

}  // namespace nyala
