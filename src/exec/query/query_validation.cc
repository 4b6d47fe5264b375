#include "exec/query/query_validation.h"

#include <algorithm>

#include "common/data/type_categories.h"
#include "common/limits.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/aggregation_split.h"

namespace nyala {
namespace {

using Types = std::vector<Type>;

constexpr size_t kMaxNodeColumnCount = 4 * kMaxColumnCount;

Result<void> check_rule(bool is_satisfied, std::string_view defect) {
  if (is_satisfied) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}", defect);
}

bool are_indexes_below(std::span<const uint32_t> indexes, size_t end_index) {
  return indexes.size() <= kMaxNodeColumnCount &&
         std::ranges::all_of(indexes, [&](uint32_t index) { return index < end_index; });
}

bool are_keys_below(std::span<const SortKey> keys, size_t end_index) {
  return keys.size() <= kMaxNodeColumnCount && std::ranges::all_of(keys, [&](const SortKey& key) {
           return key.output_index < end_index;
         });
}

Schema make_input_schema(const Types& types) {
  Schema schema;
  for (const Type type : types) {
    const ColumnId id{static_cast<uint32_t>(schema.columns.size() + 1)};
    schema.columns.push_back({.id = id, .type = type});
  }
  return schema;
}

/// The types of a node's inputs, and of the nodes before it.
struct NodeInputs {
  std::span<const NodeIndex> indexes;
  std::span<const Types> node_types;

  const Types& get_types(size_t input) const { return node_types[indexes[input]]; }
  Types concatenate_types() const {
    Types types = get_types(0);
    types.append_range(get_types(1));
    return types;
  }
  Result<void> check_count(size_t count) const {
    return check_rule(indexes.size() == count, "wrong number of inputs");
  }
};

/// The columns among which JoinNode::output_indexes select.
Types get_selectable_types(JoinKind kind, const NodeInputs& inputs) {
  if (kind != JoinKind::kSemi && kind != JoinKind::kAnti && kind != JoinKind::kMark) {
    return inputs.concatenate_types();
  }
  Types types = inputs.get_types(0);
  if (kind == JoinKind::kMark) types.push_back({TypeKind::kBoolean});
  return types;
}

struct TypeDerivation {
  const NodeInputs& inputs;

  Types operator()(const TableNode& node) const { return get_output_types(node.plan); }
  Types operator()(const SelectNode& node) const { return get_output_types(node.plan); }
  Types operator()(const InputNode& node) const { return node.types; }
  Types operator()(const UnionNode&) const { return inputs.get_types(0); }
  Types operator()(const SortNode&) const { return inputs.get_types(0); }
  Types operator()(const ValuesNode& node) const {
    Types types;
    for (const Column& column : node.rows.columns) types.push_back(column.get_type());
    return types;
  }
  Types operator()(const JoinNode& node) const {
    const Types selectable = get_selectable_types(node.kind, inputs);
    Types types;
    for (const uint32_t index : node.output_indexes) types.push_back(selectable[index]);
    return types;
  }
  Types operator()(const WindowNode& node) const {
    Types types = inputs.get_types(0);
    for (const WindowFunction& function : node.functions) {
      types.push_back(get_window_type(function, inputs.get_types(0)));
    }
    return types;
  }
};

Result<void> check_scan_options(const ScanPlan& plan, bool is_partial) {
  RETURN_IF_ERROR(check_rule(plan.copy_count == 1 && !plan.allows_group_pruning &&
                                 !plan.absent_since && !plan.max_group_count &&
                                 !plan.max_result_bytes && plan.block_sampling_factor == 1,
                             "the plan has an option that only scans support"));
  return check_rule(!is_partial || is_partial_plan(plan), "is_partial with an unsuitable plan");
}

bool is_valid_function(const WindowFunction& function, const WindowNode& node, const Types& types) {
  using enum WindowFunctionKind;
  const WindowFrame& frame = function.frame;
  if (function.kind < kRowNumber || function.kind > kMax || frame.unit < FrameUnit::kRows ||
      frame.unit > FrameUnit::kRange) {
    return false;
  }
  if (frame.unit == FrameUnit::kRange &&
      (node.order_keys.size() != 1 ||
       get_physical_type(types[node.order_keys[0].output_index]) != PhysicalType::kInt64)) {
    return false;
  }
  if ((function.kind == kNtile || function.kind == kNthValue) && function.parameter < 1) {
    return false;
  }
  if (!function.argument_index) {
    return !function.default_index && (function.kind < kLead || function.kind == kCount);
  }
  if (*function.argument_index >= types.size()) return false;
  const Type type = types[*function.argument_index];
  if (function.default_index && (*function.default_index >= types.size() ||
                                 !is_subtype(types[*function.default_index], type))) {
    return false;
  }
  return function.kind != kSum || is_exact(type) || is_float(type);
}

struct NodeValidation {
  const NodeInputs& inputs;

  Result<void> operator()(const TableNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(0));
    RETURN_IF_ERROR(validate_scan_plan(node.plan));
    return check_scan_options(node.plan, node.is_partial);
  }
  Result<void> operator()(const SelectNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(1));
    RETURN_IF_ERROR(check_rule(!node.plan.keys, "keys without a table"));
    RETURN_IF_ERROR(validate_scan_plan(node.plan, make_input_schema(inputs.get_types(0))));
    return check_scan_options(node.plan, node.is_partial);
  }
  Result<void> operator()(const InputNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(0));
    RETURN_IF_ERROR(check_rule(std::ranges::all_of(node.types, is_valid_type), "invalid type"));
    return check_rule(are_indexes_below(node.partition_key_indexes, node.types.size()),
                      "partition_key_indexes are out of range");
  }
  Result<void> operator()(const ValuesNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(0));
    const auto is_valid = [&](const Column& column) {
      return is_valid_type(column.get_type()) && column.get_row_count() == node.rows.row_count;
    };
    return check_rule(
        node.rows.row_count <= INT32_MAX && std::ranges::all_of(node.rows.columns, is_valid),
        "invalid rows");
  }
  Result<void> operator()(const UnionNode&) const {
    RETURN_IF_ERROR(check_rule(!inputs.indexes.empty(), "a union without inputs"));
    const auto has_same_types = [&](NodeIndex index) {
      return inputs.node_types[index] == inputs.get_types(0);
    };
    return check_rule(std::ranges::all_of(inputs.indexes, has_same_types),
                      "the inputs of a union have different types");
  }
  Result<void> operator()(const SortNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(1));
    return check_rule(are_keys_below(node.keys, inputs.get_types(0).size()),
                      "sort keys are out of range");
  }
  Result<void> operator()(const JoinNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(2));
    RETURN_IF_ERROR(check_rule(node.kind >= JoinKind::kInner && node.kind <= JoinKind::kMark,
                               "unknown join kind"));
    const auto is_valid_key = [&](const JoinKey& key) {
      if (key.left_index >= inputs.get_types(0).size() ||
          key.right_index >= inputs.get_types(1).size()) {
        return false;
      }
      const Type left = inputs.get_types(0)[key.left_index];
      const Type right = inputs.get_types(1)[key.right_index];
      return get_physical_type(left) == get_physical_type(right) && left.scale == right.scale &&
             key.null_comparison >= NullComparison::kNullIsDistinct &&
             key.null_comparison <= NullComparison::kNullIsUnknown;
    };
    RETURN_IF_ERROR(check_rule(
        node.keys.size() <= kMaxNodeColumnCount && std::ranges::all_of(node.keys, is_valid_key),
        "invalid join key"));
    if (node.condition) {
      RETURN_IF_ERROR(validate_scan_plan({.filter = node.condition},
                                         make_input_schema(inputs.concatenate_types())));
    }
    return check_rule(
        are_indexes_below(node.output_indexes, get_selectable_types(node.kind, inputs).size()),
        "output_indexes are out of range");
  }
  Result<void> operator()(const WindowNode& node) const {
    RETURN_IF_ERROR(inputs.check_count(1));
    const Types& types = inputs.get_types(0);
    RETURN_IF_ERROR(check_rule(are_indexes_below(node.partition_indexes, types.size()) &&
                                   are_keys_below(node.order_keys, types.size()) &&
                                   are_keys_below(node.tie_keys, types.size()),
                               "window keys are out of range"));
    const auto is_valid = [&](const WindowFunction& function) {
      return is_valid_function(function, node, types);
    };
    return check_rule(std::ranges::all_of(node.functions, is_valid), "invalid window function");
  }
};

Result<void> add_node_types(const QueryNode& node, std::vector<Types>& node_types) {
  RETURN_IF_ERROR(
      check_rule(are_indexes_below(node.inputs, node_types.size()), "an input is not earlier"));
  const NodeInputs inputs{node.inputs, node_types};
  RETURN_IF_ERROR(std::visit(NodeValidation{inputs}, node.operation));
  node_types.push_back(std::visit(TypeDerivation{inputs}, node.operation));
  return check_rule(node_types.back().size() <= kMaxNodeColumnCount, "too many columns");
}

Result<Types> validate_nodes(const QueryPlan& plan) {
  if (plan.nodes.empty() || plan.nodes.size() > kMaxQueryNodeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid query plan: node_count={} max_node_count={}", plan.nodes.size(),
                      kMaxQueryNodeCount);
  }
  std::vector<Types> node_types;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    if (const Result<void> result = add_node_types(plan.nodes[index], node_types); !result) {
      return make_error(ErrorCode::kInvalidArgument, "invalid query plan: node_index={}: {}", index,
                        result.error().message);
    }
  }
  return std::move(node_types.back());
}

}  // namespace

Result<void> validate_query_plan(const QueryPlan& plan) {
  RETURN_IF_ERROR(validate_nodes(plan));
  return {};
}

Result<void> validate_task_plan(const TaskPlan& plan) {
  ASSIGN_OR_RETURN(const Types types, validate_nodes(plan.plan));
  return check_rule(are_indexes_below(plan.partition_key_indexes, types.size()),
                    "invalid task plan: partition_key_indexes are out of range");
}

std::vector<Types> get_query_types(const QueryPlan& plan) {
  std::vector<Types> node_types;
  for (const QueryNode& node : plan.nodes) {
    const NodeInputs inputs{node.inputs, node_types};
    node_types.push_back(std::visit(TypeDerivation{inputs}, node.operation));
  }
  return node_types;
}

Type get_window_type(const WindowFunction& function, std::span<const Type> input_types) {
  using enum WindowFunctionKind;
  if (function.kind <= kNtile || function.kind == kCount) return {TypeKind::kInt64};
  if (function.kind <= kCumulativeDistribution) return {TypeKind::kFloat64};
  const Type type = input_types[*function.argument_index];
  if (function.kind != kSum) return type;
  return get_aggregate_type({AggregateKind::kSum, make_input_reference(0, type)});
}

ScanPlan make_identity_plan(std::span<const Type> types) {
  ScanPlan plan;
  for (const Type type : types) {
    plan.projections.push_back(make_input_reference(plan.projections.size(), type));
  }
  return plan;
}

}  // namespace nyala
