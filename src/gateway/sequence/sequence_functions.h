// Replacements for nextval and PostgreSQL's other sequence functions, which would use only the
// gateway's own copy of a sequence. The planner substitutes them, so views and defaults keep the
// standard names. They pass temporary sequences on to the originals.
#pragma once

#include <string>

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Returns the statements that install the functions in a new database.
std::string make_sequence_bootstrap_sql(const std::string& quoted_library_path);

/// Makes the defaults of identity columns in `expression` use the cluster's values. Does not enter
/// subqueries, which have no defaults. Requires PostgreSQL mode.
Node* replace_identity_defaults(Node* expression, void* unused_context = nullptr);

/// Runs the restarts of schedule_restart, as statements of their own. Requires C++ mode.
void run_scheduled_restarts();

/// The hook step that clears the session's currval and lastval for DISCARD. Raises no error.
void discard_sequence_state(const UtilityCall& call);

/// These let a repeated statement begin with the currval and lastval of its first attempt. The
/// second returns false if it has read those of a temporary sequence, and changed them afterwards.
/// They require C++ mode and a RetryContext.
void save_current_values();
bool restore_current_values();

}  // namespace nyala
