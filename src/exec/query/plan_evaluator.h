// Turns the nodes of a task's plan into phases.
#pragma once

#include <optional>
#include <vector>

#include "common/limits.h"
#include "exec/join/key_filter.h"
#include "exec/pipeline/stream.h"
#include "exec/query/query_plan.h"

namespace nyala::exec {

/// It descends from the last node. A join evaluates its smaller input first, and passes filters of
/// that input's keys down into the other. Only what an operator needs all of is stored.
class PlanEvaluator {
 public:
  /// The plan is valid for the inputs. The arguments must outlive the evaluator.
  PlanEvaluator(const TaskPlan& plan, const TaskInputs& inputs, TaskContext& context);

  /// Call it once. `result` has the plan's partition keys.
  Phases write_result(StoredRows& result);
  /// Thread-safe.
  std::vector<uint64_t> get_row_counts() const { return {row_counts_.begin(), row_counts_.end()}; }

 private:
  struct NodeState {
    std::vector<Type> types;
    double estimated_row_count = 0;
    size_t consumer_count = 0;
    /// Of a node with several consumers: its rows, until the last one has them.
    std::optional<Stream> shared_rows;
    /// Of the calls that reading the node's rows nests.
    size_t depth = 0;

    /// The rows of such a node are stored, which bounds the stack of a pipeline.
    bool is_too_deep() const { return depth > kMaxExpressionDepth; }
  };

  /// The node's operation, and the filters of its outputs.
  struct Request {
    NodeIndex index;
    std::span<const NodeIndex> inputs;
    const ColumnFilters& filters;
  };

  double estimate_row_count(const QueryNode& node) const;
  double get_estimate(NodeIndex index) const;

  /// These store the node's rows in `stream`.
  Phases evaluate_node(NodeIndex index, ColumnFilters filters, Stream& stream);
  Phases evaluate_operation(const TableNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const InputNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const ValuesNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const SelectNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const JoinNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const UnionNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const SortNode& node, Request request, Stream& stream);
  Phases evaluate_operation(const WindowNode& node, Request request, Stream& stream);

  const TaskPlan& plan_;
  const TaskInputs& inputs_;
  TaskContext& context_;
  std::vector<RowCounter> row_counts_;
  std::vector<NodeState> states_;
};

}  // namespace nyala::exec
