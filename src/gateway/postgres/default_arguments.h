// A Query lacks the default arguments of its calls until it is planned, so PostgreSQL's own
// searches overlook the functions in those. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Returns all default expressions of a user's function, if `node` is a call that omits any.
Node* find_default_arguments(Node* node);

/// Like contain_volatile_functions, but also searches default arguments.
bool may_call_volatile_function(void* node);

}  // namespace nyala
