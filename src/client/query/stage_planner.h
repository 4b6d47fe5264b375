// Cuts a query into stages, one decision at a time, from the sizes of the stages that have
// finished. It does no I/O. docs/internals/distributed-queries.md describes its rules.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/query.h"
#include "client/query/plan_tree.h"

namespace nyala::client_internal {

struct PlannerSettings {
  std::vector<TableHandle> tables;
  QueryThresholds thresholds;
  /// Chooses the tablets of a TableNode and their servers.
  std::function<Result<TablePlacement>(const TableNode&)> place_table;
  /// An earlier attempt has exceeded a server's memory. No task then has to hold all that its
  /// server's tablets or outputs give.
  bool limits_task_state = false;
};

class StagePlanner {
 public:
  /// Requires a valid plan whose table indexes are within `settings.tables`.
  StagePlanner(const QueryPlan& plan, PlannerSettings settings);

  /// Returns the stages that can start now, which it has set to kRunning. Call it again whenever
  /// one has finished. No task should read more than `max_input_bytes`.
  Result<std::vector<std::shared_ptr<Stage>>> plan_stages(uint64_t max_input_bytes);

 private:
  /// Returns true if the stage has finished.
  bool advance_stage(const std::shared_ptr<Stage>& stage);
  /// These return true if the node is placed, and false if it waits for a stage.
  bool place_node(NodeHandle& node);
  bool place_input(PlanNode& node);
  bool place_table(PlanNode& node);
  bool place_scan(NodeHandle& node);
  bool place_sort(PlanNode& node);
  bool place_window(PlanNode& node);
  bool place_union(PlanNode& node);
  bool place_join(NodeHandle& node);

  /// Places `node` so that the rows which are equal in `columns` are in one task.
  bool place_grouped(NodeHandle& node, const ColumnIndexes& columns);
  /// Starts the small inputs of the joins below `node`, which a filter would not speed up much.
  void start_small_stages(PlanNode& node);
  bool finish_first_side(PlanNode& node);
  /// Makes a new InputNode read an equal scan that has already started, if there is one.
  void share_table_stage(PlanNode& input);
  /// Tries to place a join so that the input `moved_side` goes to the tasks of the other.
  bool try_replication(PlanNode& node, size_t moved_side);
  bool place_partitioned_join(PlanNode& node);
  bool is_small(uint64_t size_bytes) const;

  const PlannerSettings settings_;
  const std::shared_ptr<Stage> result_stage_;
  uint64_t max_input_bytes_ = 0;
  /// The servers of the tables that have been placed.
  std::set<ServerIndex> servers_;
  std::vector<std::shared_ptr<Stage>> started_stages_;
  /// Of the current call of plan_stages. The number of paths to a shared stage can be exponential.
  std::set<std::shared_ptr<Stage>> visited_shared_stages_;
  /// By table, encoded plan and partition keys.
  std::map<std::tuple<TableId, std::string, ColumnIndexes>, std::weak_ptr<Stage>> table_stages_;
  std::optional<Error> error_;
};

}  // namespace nyala::client_internal
