// The operator of a WindowNode.
#pragma once

#include "exec/pipeline/stream.h"
#include "exec/query/query_plan.h"

namespace nyala::exec {

/// Partitions the rows by hash, so that the workers sort and evaluate them independently. `window`
/// must outlive the stream.
Phases add_window_functions(Stream& stream, const WindowNode& window, TaskContext& context);

}  // namespace nyala::exec
