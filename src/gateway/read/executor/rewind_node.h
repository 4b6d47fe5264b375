// The NyalaRewind node, which makes the Materialize node below it retain its rows.
//
// PostgreSQL assumes that a repeated scan returns its rows in the same order. A NyalaScan returns
// them in the order in which the servers respond. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kRewindMethods;

/// Adds the node above each node that depends on the order of a scan and can be repeated with
/// unchanged parameters, and above a cursor that could move backward over PostgreSQL's own tables.
void add_rewind_nodes(PlannedStmt* statement, int cursor_options);

}  // namespace nyala
