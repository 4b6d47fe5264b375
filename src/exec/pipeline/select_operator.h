// Evaluates a ScanPlan over a stream.
#pragma once

#include "exec/pipeline/stream.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Replaces `stream` by the rows of a SelectNode. The plan must be valid for the columns of the
/// stream's cursors.
Phases apply_scan_plan(Stream& stream, ScanPlan plan, bool is_partial, TaskContext& context);

}  // namespace nyala::exec
