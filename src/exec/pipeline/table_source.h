// The source of a pipeline that reads tablets.
#pragma once

#include "exec/pipeline/stream.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

/// Returns the blocks that may have rows for the filter of `plan`, which it does not apply. Their
/// columns have the table's IDs. `table` must outlive the pipeline.
Pipeline make_table_pipeline(const TaskTable& table, const CompiledPlan& plan);

/// An upper bound on the rows of `table`.
uint64_t get_max_row_count(const TaskTable& table);

}  // namespace nyala::exec
