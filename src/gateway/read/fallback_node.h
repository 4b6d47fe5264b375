// The node under which EXPLAIN shows a fallback that has not run. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/scan_description.h"

namespace nyala {

/// Adds `fallback` to the children that EXPLAIN shows for `node`: with VERBOSE, or if the size of
/// an input or of the groups can make it run. Does nothing for EXPLAIN ANALYZE.
void explain_fallback(CustomScanState& node, const ScanDescription& description, Plan* fallback,
                      const ExplainState& output);

}  // namespace nyala
