// The NyalaQuery executor node, which runs the subtree below it as a distributed query.
//
// It receives the whole result before it returns a row. The subtree itself is the fallback, for an
// execution that cannot be translated or that fails on a row. Before its first use, the largest
// parts of the fallback that reduce their rows get NyalaQuery nodes of their own.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kQueryMethods;

/// Returns the node for `subtree`. See translate_plan for `needs_order`. Requires PostgreSQL mode.
Plan* make_query_node(Plan* subtree, bool needs_order);

}  // namespace nyala
