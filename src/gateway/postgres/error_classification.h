// Detects the errors that PostgreSQL itself might not have raised, and calls record_cluster_failure
// for them. An error that PostgreSQL's own code raises is never one, whatever its SQLSTATE.
#pragma once

#include <string_view>

namespace nyala {

/// `source_file` has raised the error. A SqlError has none. Raises no error.
void record_error_code(int sqlstate, std::string_view source_file = {});

/// The same for the top of PostgreSQL's error stack. Requires PostgreSQL mode.
void record_current_error();

/// Call it when a subtransaction starts. Its errors are then recorded as they are raised, because
/// an exception handler discards an error before the rollback. Raises no error.
void observe_subtransaction_errors();

}  // namespace nyala
