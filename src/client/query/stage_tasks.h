// The tasks of a stage and their requests.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "client/query.h"
#include "client/query/plan_tree.h"

namespace nyala::client_internal {

struct StageTask {
  /// Nothing for the client.
  std::optional<ServerIndex> server;
  PartitionRange partitions;
};

/// Returns at least one task for a running stage. `servers` may run those that read no table, and
/// no task should read more than `max_input_bytes`.
std::vector<StageTask> list_stage_tasks(const Stage& stage, const std::set<ServerIndex>& servers,
                                        uint64_t max_input_bytes,
                                        const QueryThresholds& thresholds);

struct TaskDescription {
  TaskPlan plan;
  std::vector<TaskTablets> tables;
  std::vector<TaskInput> inputs;
};

/// Describes `tasks[task_index]`.
TaskDescription describe_task(const Stage& stage, std::span<const StageTask> tasks,
                              size_t task_index,
                              const std::function<Address(ServerIndex)>& get_address);

}  // namespace nyala::client_internal
