// What a distributed query computes. Placement and algorithms are chosen while it runs.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/scan_plan.h"

namespace nyala {

/// A position in QueryPlan::nodes. In the expressions of a node with inputs, column N is output
/// N - 1 of the concatenated inputs.
using NodeIndex = uint32_t;

/// Returns the final rows of `plan` over a table.
struct TableNode {
  /// A position in the list of tables that accompanies the plan.
  uint32_t table_index = 0;
  ScanPlan plan;
  /// As in SelectNode.
  bool is_partial = false;
};

/// Rows that other tasks have computed. Only a TaskPlan has this node.
struct InputNode {
  /// A position in TaskInputs::runs.
  uint32_t input_index = 0;
  std::vector<Type> types;
  /// If not empty, the TaskPlan::partition_key_indexes of all the runs.
  std::vector<uint32_t> partition_key_indexes;
};

/// Rows that the caller supplies.
struct ValuesNode {
  ColumnBatch rows;
};

/// Returns the final rows of `plan` over its input: filter, projection or aggregation, and top N.
struct SelectNode {
  ScanPlan plan;
  /// An aggregation may return several rows per group, each for some of the group's rows. Requires
  /// a SplitAggregation::partial.
  bool is_partial = false;
};

enum class JoinKind : uint8_t {
  kInner = 1,
  kLeft,
  kFull,
  kSemi,  ///< The left rows that have a match.
  kAnti,  ///< The left rows that have none.
  /// As kLeft, but a second match is a kConflict error. Without keys, it attaches a scalar
  /// subquery.
  kSingle,
  /// Each left row with one more column after its own: whether it has a match. Without a match,
  /// that is NULL if only a NULL in a kNullIsUnknown key has excluded a right row, as for IN.
  kMark,
};

/// Except in a kMark join, kNullIsUnknown is the same as kNullIsDistinct.
enum class NullComparison : uint8_t { kNullIsDistinct = 1, kNullIsEqual, kNullIsUnknown };

/// The two columns have the same physical type and decimal scale.
struct JoinKey {
  uint32_t left_index = 0;
  uint32_t right_index = 0;
  NullComparison null_comparison = NullComparison::kNullIsDistinct;
};

/// Joins its two inputs. A pair matches if its keys are equal and `condition` is true.
struct JoinNode {
  JoinKind kind = JoinKind::kInner;
  std::vector<JoinKey> keys;
  std::optional<Expression> condition;
  /// Positions among the left columns, followed by the right ones or the mark.
  std::vector<uint32_t> output_indexes;
};

/// UNION ALL of inputs with equal types. Other set operations add an aggregation to it, and
/// grouping sets are a union of aggregations of one shared input.
struct UnionNode {};

/// Only the order of the last node is preserved.
struct SortNode {
  std::vector<SortKey> keys;
  uint64_t offset = 0;
  std::optional<uint64_t> limit;
};

enum class WindowFunctionKind : uint8_t {
  kRowNumber = 1,  ///< Returns kInt64, as do the next three.
  kRank,
  kDenseRank,
  kNtile,        ///< `parameter` is the positive bucket count.
  kPercentRank,  ///< Returns kFloat64, as does the next.
  kCumulativeDistribution,
  /// The argument of the row that is `parameter` rows later. A negative one makes it lag().
  kLead,
  // The following kinds use the frame.
  kNthValue,  ///< `parameter` is the position from 1.
  kLastValue,
  kCount,  ///< The last four return the types of the AggregateKind of the same name.
  kSum,
  kMin,
  kMax,
};

enum class FrameUnit : uint8_t {
  kRows = 1,
  /// Sets of peers. This also expresses RANGE without offsets.
  kGroups,
  /// The values of the only order key, whose physical type is kInt64.
  kRange,
};

/// The offsets are inclusive, and negative for PRECEDING. An absent one is UNBOUNDED.
struct WindowFrame {
  FrameUnit unit = FrameUnit::kGroups;
  std::optional<int64_t> start_offset;
  std::optional<int64_t> end_offset = 0;
};

struct WindowFunction {
  WindowFunctionKind kind = WindowFunctionKind::kRowNumber;
  /// An input column. The kinds from kLead on require it, except that kCount may count rows.
  std::optional<uint32_t> argument_index;
  int64_t parameter = 0;
  /// For kLead: the input column that replaces a row outside the partition, instead of NULL.
  std::optional<uint32_t> default_index;
  WindowFrame frame;
};

/// Returns the input columns, followed by one per function.
struct WindowNode {
  std::vector<uint32_t> partition_indexes;
  std::vector<SortKey> order_keys;
  std::vector<WindowFunction> functions;
  /// The order among peers, which are the rows with equal `order_keys`.
  std::vector<SortKey> tie_keys;
};

struct QueryNode {
  std::variant<TableNode, ValuesNode, SelectNode, JoinNode, UnionNode, SortNode, WindowNode,
               InputNode>
      operation;
  /// Earlier nodes. A node that several others read is evaluated once.
  std::vector<NodeIndex> inputs;
  /// Affects only speed. 0 is unknown.
  double estimated_row_count = 0;
};

/// The last node's rows are the result.
struct QueryPlan {
  std::vector<QueryNode> nodes;
};

/// The part of a query that one TaskExecutor computes.
struct TaskPlan {
  QueryPlan plan;
  /// The result's columns whose hash selects a row's partition. Without any, that is partition 0.
  std::vector<uint32_t> partition_key_indexes;
};

}  // namespace nyala
