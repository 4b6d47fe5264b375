// A query as a tree that is rewritten while it runs. A subtree that is cut off becomes a stage.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <vector>

#include "client/query/distribution.h"
#include "protocol/query_protocol.h"

namespace nyala::client_internal {

struct Stage;
struct PlanNode;
using NodeHandle = std::unique_ptr<PlanNode>;

/// The rows of a stage that one task of its consumer reads.
enum class InputMode : uint8_t {
  kWhole,
  kPartitions,  ///< The task's range of partitions.
  kLocal,       ///< The outputs of the task's server. The first task also reads the client's.
  /// The outputs that can have a hash which the task's server has in PlanNode::placement.
  kOverlapping,
};

struct PlanNode {
  bool is_input() const { return stage != nullptr; }
  /// The estimate of a join is often far too low, while that of a table bounds its rows. So this is
  /// the geometric mean of row_count and max_row_count, unless the rows have been counted.
  double get_cautious_row_count() const {
    return is_input() && distribution ? row_count
                                      : std::sqrt(row_count * std::max(row_count, max_row_count));
  }

  decltype(QueryNode::operation) operation;
  std::vector<NodeHandle> inputs;
  std::vector<Type> types;
  /// Of all tasks together. The estimate of the query, corrected by what has been measured.
  double row_count = 0;
  /// The factor by which the measured sizes of the subtree have changed row_count.
  double correction = 1;
  /// The node of the query from which it derives.
  NodeIndex origin_index = 0;
  /// The subtree may drop rows of its tables, so its keys may make a selective filter.
  bool is_filtered = false;
  /// The greatest estimate in the subtree.
  double max_row_count = 0;

  /// Set once the node is *placed*: the stages that it reads have finished, and its subtree will
  /// not change.
  std::optional<Distribution> distribution;
  /// For a TableNode, and for InputMode::kOverlapping.
  std::shared_ptr<const TablePlacement> placement;
  /// These two are for an InputNode.
  std::shared_ptr<Stage> stage;
  InputMode input_mode = InputMode::kWhole;
  /// For a JoinNode: the input that is computed first, and whether it has filtered the other.
  std::optional<size_t> first_side;
  bool has_pushed_filter = false;
  /// For an InputNode: its consumer is the merge of a split aggregation.
  bool has_partial_groups = false;
  /// For a SortNode: the tasks of its input apply its limit too.
  bool has_local_limit = false;
};

struct StageOutput {
  /// Nothing if the client has computed it.
  std::optional<ServerIndex> server;
  TaskId task_id;
  TaskOutputSummary summary;
};

/// Its owners are the nodes that read it. Without any, its outputs can be released.
struct Stage {
  enum class State : uint8_t { kWaiting, kRunning, kFinished };

  /// Null once it has finished.
  NodeHandle root;
  ColumnIndexes partition_keys;
  /// Several nodes of the query read it, so none of them may change it.
  bool is_shared = false;
  /// The client reads it.
  bool is_result = false;
  State state = State::kWaiting;

  /// That of the root, from kRunning on.
  Distribution distribution;
  /// These are complete in kFinished.
  std::vector<StageOutput> outputs;
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
};

/// Returns the stage of the last node of a valid plan without InputNodes.
std::shared_ptr<Stage> build_plan_tree(const QueryPlan& plan);

/// Replaces `node` by a node of `operation` that has it as its first input and inherits its
/// estimates.
void add_parent_node(NodeHandle& node, decltype(QueryNode::operation) operation,
                     std::vector<Type> types);
/// Moves `node` into a new stage, and replaces it by the InputNode that reads that.
void add_exchange(NodeHandle& node, ColumnIndexes partition_keys);
/// Returns another node that reads the stage of `input`.
NodeHandle copy_input_node(const PlanNode& input);

/// Returns the plan of a TableNode or a SelectNode, or null.
ScanPlan* find_scan_plan(PlanNode& node);
/// Returns the column references of a table's `plan`, which has no filter, and makes it refer to an
/// input with those columns.
std::vector<Expression> rebind_columns(ScanPlan& plan);
ColumnBatch make_empty_batch(std::span<const Type> types);
/// Decodes an untrusted run, whose columns must have `types`.
Result<ColumnBatch> decode_rows(const SharedBytes& encoded, std::span<const Type> types);

/// Returns the input of a JoinNode that is computed first, which is then fixed.
size_t choose_first_side(PlanNode& node);

}  // namespace nyala::client_internal
