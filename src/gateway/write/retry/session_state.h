// The state of a session that an aborted attempt of a statement can change, and that no rollback
// restores: advisory locks, currval, held cursors and prepared statements. Requires PostgreSQL
// mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The hook step for each utility statement, nested or not.
void record_session_changes(const UtilityCall& call);

/// Call it before the first attempt. This and the next require a RetryContext.
void save_session_state();
/// Restores the state from before the first attempt, or returns false if that is not possible.
bool restore_session_state();

/// Returns the Portal of each open cursor. Requires an active portal.
List* list_open_cursors();

}  // namespace nyala
