// Replaces errors on their way to the client. PostgreSQL has no other hook for all of them.
#pragma once

#include <optional>

#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// Returns the replacement for an ERROR with `sqlstate`, if any. It runs in C++ mode after the
/// statement has ended, and must neither throw nor read the catalog.
using ErrorFilter = std::optional<SqlError> (*)(int sqlstate);

/// Call it once in a backend that has a client. Raises no error.
void install_error_filter(ErrorFilter filter);

}  // namespace nyala
