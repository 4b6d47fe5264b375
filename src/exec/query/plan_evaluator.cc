#include "exec/query/plan_evaluator.h"

#include <numeric>

#include "common/data/type_categories.h"
#include "exec/join/join_operator.h"
#include "exec/pipeline/aggregation_operators.h"
#include "exec/pipeline/select_operator.h"
#include "exec/pipeline/table_source.h"
#include "exec/query/query_validation.h"
#include "exec/sort/sort_operator.h"
#include "exec/sort/window_operator.h"

namespace nyala::exec {
namespace {

/// Returns the filters of the plan's input that follow from those of its outputs.
ColumnFilters map_filters(const ScanPlan& plan, const ColumnFilters& filters) {
  ColumnFilters input_filters;
  for (const ColumnFilter& filter : filters) {
    if (plan.limit || filter.column.value > plan.projections.size()) continue;
    const Expression* source = &plan.projections[filter.column.value - 1];
    while (source->kind == ExpressionKind::kCast &&
           is_subtype(source->arguments[0].type, source->type)) {
      source = &source->arguments[0];
    }
    if (source->kind != ExpressionKind::kColumn) continue;
    input_filters.push_back({source->column, source->type, filter.filter});
  }
  return input_filters;
}

size_t measure_depth(const Expression& expression) {
  size_t depth = 0;
  for (const Expression& argument : expression.arguments)
    depth = std::max(depth, measure_depth(argument));
  return depth + 1;
}

/// The calls that are nested when a consumer reads an output of `node`, in levels of expressions.
size_t measure_lazy_depth(const QueryNode& node) {
  constexpr size_t kCursorDepth = 2;
  size_t depth = 0;
  if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
    for (const Expression& output : select->plan.projections)
      depth = std::max(depth, measure_depth(output));
  }
  return depth + kCursorDepth;
}

double limit_row_count(double row_count, std::optional<uint64_t> limit) {
  return std::min(row_count, static_cast<double>(limit.value_or(kNoRowLimit)));
}

double bound_row_count(const ScanPlan& plan, double input_row_count) {
  return plan.is_aggregation && plan.projections.empty()
             ? 1
             : limit_row_count(input_row_count, plan.limit);
}

}  // namespace

PlanEvaluator::PlanEvaluator(const TaskPlan& plan, const TaskInputs& inputs, TaskContext& context)
    : plan_(plan), inputs_(inputs), context_(context), row_counts_(plan.plan.nodes.size()) {
  for (std::vector<Type>& types : get_query_types(plan.plan)) {
    const QueryNode& node = plan.plan.nodes[states_.size()];
    states_.push_back({std::move(types), estimate_row_count(node)});
    size_t input_depth = 0;
    for (const NodeIndex input : node.inputs) {
      ++states_[input].consumer_count;
      if (!states_[input].is_too_deep()) input_depth = std::max(input_depth, states_[input].depth);
    }
    states_.back().depth = input_depth + measure_lazy_depth(node);
  }
}

/// Bounds the plan's estimate by the sizes of the task's inputs.
double PlanEvaluator::estimate_row_count(const QueryNode& node) const {
  if (const auto* input = std::get_if<InputNode>(&node.operation)) {
    return count_rows(inputs_.runs[input->input_index]);
  }
  if (const auto* values = std::get_if<ValuesNode>(&node.operation)) return values->rows.row_count;
  const bool has_estimate = node.estimated_row_count > 0;
  double row_count = 0;
  for (const NodeIndex input : node.inputs) row_count += get_estimate(input);
  if (const auto* table = std::get_if<TableNode>(&node.operation)) {
    row_count = bound_row_count(table->plan, get_max_row_count(inputs_.tables[table->table_index]));
  } else if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
    row_count = bound_row_count(select->plan, row_count);
  } else if (const auto* sort = std::get_if<SortNode>(&node.operation)) {
    row_count = limit_row_count(row_count, sort->limit);
  } else if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
    if (join->kind >= JoinKind::kSemi) {
      row_count = get_estimate(node.inputs[0]);
    } else if (has_estimate) {
      return node.estimated_row_count;
    }
  }
  return has_estimate ? std::min(row_count, node.estimated_row_count) : row_count;
}

double PlanEvaluator::get_estimate(NodeIndex index) const {
  const NodeState& state = states_[index];
  return state.shared_rows ? state.shared_rows->get_stored_rows()->get_row_count()
                           : state.estimated_row_count;
}

Phases PlanEvaluator::write_result(StoredRows& result) {
  Stream stream;
  YIELD_ALL(evaluate_node(states_.size() - 1, {}, stream));
  // These remain if a join has not needed one of their consumers.
  for (NodeState& state : states_) state.shared_rows.reset();
  const auto is_unpartitioned_run = [](const StoredSlice& stored) {
    const RunPointer& run = stored.slice.run;
    return stored.slice.first_partition == 0 &&
           (!run || (run->get_row_count(0, 1) == stored.row_count &&
                     run->get_row_count() == stored.row_count));
  };
  if (!stream.get_stored_rows() || !plan_.partition_key_indexes.empty() ||
      !std::ranges::all_of(stream.get_stored_rows()->get_slices(), is_unpartitioned_run)) {
    YIELD_ALL(stream.write_rows(result, context_));
    co_return;
  }
  // The runs keep their order, and the caller can take each before the next one is read.
  std::vector<StoredSlice> slices(std::from_range, stream.get_stored_rows()->get_slices());
  stream = {};
  for (StoredSlice& stored : slices) {
    if (stored.slice.run) {
      YIELD_IF_ERROR(result.add_run(std::move(stored.slice.run)));
    } else {
      co_yield make_loop_phase(
          1, 1, [&](size_t, ScratchArena&) { return result.add_loaded_slice(stored); });
    }
  }
}

Phases PlanEvaluator::evaluate_node(NodeIndex index, ColumnFilters filters, Stream& stream) {
  const QueryNode& node = plan_.plan.nodes[index];
  NodeState& state = states_[index];
  const bool is_shared = state.consumer_count > 1 || state.shared_rows;
  if (!state.shared_rows) {
    const ColumnFilters own_filters = is_shared ? ColumnFilters() : filters;
    YIELD_ALL(std::visit(
        [&](const auto& operation) {
          return evaluate_operation(operation, {index, node.inputs, own_filters}, stream);
        },
        node.operation));
    stream.add_counter(row_counts_[index]);
    if (is_shared || state.is_too_deep()) YIELD_ALL(stream.store_rows(context_));
    if (!is_shared) co_return;
    state.shared_rows = std::move(stream);
  }
  stream = *state.shared_rows;
  if (--state.consumer_count == 0) state.shared_rows.reset();
  add_column_filters(stream, filters, context_);
}

Phases PlanEvaluator::evaluate_operation(const TableNode& node, Request request, Stream& stream) {
  stream = {};
  stream.add_pipeline(make_table_pipeline(inputs_.tables[node.table_index],
                                          CompiledPlan({.filter = node.plan.filter})));
  add_column_filters(stream, map_filters(node.plan, request.filters), context_);
  YIELD_ALL(apply_scan_plan(stream, node.plan, node.is_partial, context_));
}

Phases PlanEvaluator::evaluate_operation(const InputNode& node, Request request, Stream& stream) {
  const auto rows = std::make_shared<StoredRows>(context_, node.partition_key_indexes);
  for (const RunSlice& slice : inputs_.runs[node.input_index])
    rows->add_slice(StoredSlice::make_from(slice));
  stream = Stream(node.types, rows);
  add_column_filters(stream, request.filters, context_);
  co_return;
}

Phases PlanEvaluator::evaluate_operation(const ValuesNode& node, Request request, Stream& stream) {
  const auto rows = std::make_shared<StoredRows>(context_);
  for (RunPointer& run : make_runs(node.rows)) YIELD_IF_ERROR(rows->add_run(std::move(run)));
  stream = Stream(states_[request.index].types, rows);
}

Phases PlanEvaluator::evaluate_operation(const SelectNode& node, Request request, Stream& stream) {
  // A filter would make an aggregation partition its input again.
  const auto* input = std::get_if<InputNode>(&plan_.plan.nodes[request.inputs[0]].operation);
  const bool keeps_partitions =
      node.plan.is_aggregation && input != nullptr && !input->partition_key_indexes.empty();
  YIELD_ALL(evaluate_node(
      request.inputs[0],
      keeps_partitions ? ColumnFilters() : map_filters(node.plan, request.filters), stream));
  YIELD_ALL(apply_scan_plan(stream, node.plan, node.is_partial, context_));
}

Phases PlanEvaluator::evaluate_operation(const JoinNode& node, Request request, Stream& stream) {
  const auto describe_input = [&](NodeIndex index) {
    return JoinInput{states_[index].types, get_estimate(index),
                     std::bind_front(&PlanEvaluator::evaluate_node, this, index)};
  };
  return join_streams(node, {describe_input(request.inputs[0]), describe_input(request.inputs[1])},
                      request.filters, context_, stream);
}

Phases PlanEvaluator::evaluate_operation(const UnionNode&, Request request, Stream& stream) {
  stream = Stream(states_[request.index].types);
  for (const NodeIndex index : request.inputs) {
    Stream input;
    YIELD_ALL(evaluate_node(index, request.filters, input));
    stream.append_stream(std::move(input));
  }
}

Phases PlanEvaluator::evaluate_operation(const SortNode& node, Request request, Stream& stream) {
  const bool keeps_all_rows = !node.limit && node.offset == 0;
  YIELD_ALL(
      evaluate_node(request.inputs[0], keeps_all_rows ? request.filters : ColumnFilters(), stream));
  const uint64_t end_position = get_end_position(node);
  if (!node.keys.empty() && end_position <= context_.scale_threshold(kMaxTopRowCount)) {
    ScanPlan top_rows = make_identity_plan(stream.get_types());
    top_rows.sort_keys = node.keys;
    top_rows.limit = end_position;
    add_partial_top_rows(stream, std::move(top_rows), context_);
  }
  YIELD_ALL(sort_stream(stream, node, context_));
}

Phases PlanEvaluator::evaluate_operation(const WindowNode& node, Request request, Stream& stream) {
  ColumnFilters filters = request.filters;
  std::erase_if(filters, [&](const ColumnFilter& filter) {
    return !std::ranges::contains(node.partition_indexes, filter.column.value - 1);
  });
  YIELD_ALL(evaluate_node(request.inputs[0], std::move(filters), stream));
  YIELD_ALL(add_window_functions(stream, node, context_));
}

}  // namespace nyala::exec
