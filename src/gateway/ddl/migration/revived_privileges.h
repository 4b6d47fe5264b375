// The replay of versions up to 0.3.0 lost some functions and views. Their log does not show whether
// a later OR REPLACE replaced such an object, or created a new one without its grants. The object
// therefore keeps only the privileges that it has in both cases. Requires C++ mode, in the catalog
// worker. See journal/bugs/fixed/upgrade/upgrade-revives-dropped-function.md.
#pragma once

#include <functional>

#include "gateway/postgres.h"
#include "protocol/ddl_payload.h"

namespace nyala {

/// `run_statement` replays `statement`, which is the parse tree of `logged` from such a version.
void run_legacy_statement(Node* statement, const LoggedStatement& logged,
                          const std::function<void()>& run_statement);

}  // namespace nyala
