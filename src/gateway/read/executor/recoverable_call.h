// Runs PostgreSQL code ahead of the time at which PostgreSQL itself would, if at all.
#pragma once

#include <absl/functional/function_ref.h>

namespace nyala {

/// Runs `function` in PostgreSQL mode, inside a subtransaction. Returns false if it raised an
/// error, which is discarded unless it is a cancellation. Requires C++ mode.
bool try_in_subtransaction(absl::FunctionRef<void()> function);

}  // namespace nyala
