// COPY to and from Nyala tables.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <tcop/cmdtag.h>
}

namespace nyala {

/// Runs COPY FROM into a Nyala table and returns true. Otherwise returns false, after turning COPY
/// of a Nyala table into COPY of a query. Requires PostgreSQL mode.
bool run_copy_statement(CopyStmt* statement, const char* query_string, QueryCompletion* completion);

}  // namespace nyala
