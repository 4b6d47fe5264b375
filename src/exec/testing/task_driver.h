// Runs a task the way a server does.
#pragma once

#include "exec/query/task_executor.h"
#include "exec/testing/reference_query.h"
#include "exec/testing/table_directory.h"

namespace nyala::testing {

/// `tables` and `layout` must outlive the result.
TaskInputs make_task_inputs(std::span<const Table> tables, const BlockLayout& layout,
                            uint64_t seed);

/// Runs the task in options.max_worker_count threads. The plan passes through its codec.
Result<std::vector<RunPointer>> run_task(const TaskPlan& plan, TaskInputs inputs,
                                         const TaskOptions& options);

/// The runs pass through their codec.
Rows list_run_rows(std::span<const RunPointer> runs);

}  // namespace nyala::testing
