// Replaces errors on their way to the client. PostgreSQL has no other hook for all of them.
#pragma once

#include <optional>

#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// Returns the replacement for an ERROR with `sqlstate`, if any. It runs in C++ mode after the
/// statement has ended, and must not throw. It may read the catalog only for an error of the
/// parser, which leaves the transaction usable until its abort.
using ErrorFilter = std::optional<SqlError> (*)(int sqlstate, std::string_view message);

/// Call it once in a backend that has a client. Raises no error.
void install_error_filter(ErrorFilter filter);

}  // namespace nyala
