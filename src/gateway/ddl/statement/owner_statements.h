// The privilege checks of DROP OWNED and REASSIGN OWNED that PostgreSQL 18.6 omits.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Raises an error if the current role may not run `statement`. Not for replay, because a log can
/// have statements from before these checks. Requires C++ mode and a current catalog.
void check_owner_statement(Node* statement);

}  // namespace nyala
