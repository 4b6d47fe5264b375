// The plan node NyalaWrite, which takes the place of ModifyTable.
#pragma once

#include "gateway/postgres/hook_calls.h"
#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Returns a finished node above the finished plan of the source query. Requires PostgreSQL mode.
Plan* make_write_node(const WritePlan& plan, Plan* source);
bool is_write_node(const Plan* plan);
/// True for a write node with WritePlan::is_deferrable.
bool is_deferrable_write(const Plan* plan);

/// The hook step that completes the writes in WITH which the statement has not read. PostgreSQL
/// would do that in ExecutorFinish, outside the steps of ExecutorRun.
void complete_with_writes(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next);

}  // namespace nyala
