// Tells PostgreSQL's own functions from those of users. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True if `expression` calls no user-defined function.
bool is_builtin_expression(Node* expression);

}  // namespace nyala
