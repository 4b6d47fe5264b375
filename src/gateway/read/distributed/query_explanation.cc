#include "gateway/read/distributed/query_explanation.h"

#include <array>

extern "C" {
#include <commands/explain_format.h>
}

namespace nyala {
namespace {

constexpr std::array kJoinNames = {"Join",     "LeftJoin",   "FullJoin", "SemiJoin",
                                   "AntiJoin", "SingleJoin", "MarkJoin"};
/// Of the operators in one description.
constexpr int kMaxDepth = 12;

struct StageFormatter {
  const QueryPlan& plan;
  std::span<const std::string> table_names;
  std::span<const StageStatistics> earlier_stages;
  /// The number of earlier_stages[0].
  size_t first_number = 0;

  /// Refers to an earlier stage as #N.
  std::string format_node(NodeIndex index, int depth = 0) const {
    for (size_t stage = earlier_stages.size(); stage-- > 0;) {
      if (earlier_stages[stage].node_index != index) continue;
      return fmt::format("{}#{}", depth == 0 ? "Merge " : "", first_number + stage);
    }
    if (depth == kMaxDepth) return "...";
    const QueryNode& node = plan.nodes[index];
    if (const auto* table = std::get_if<TableNode>(&node.operation)) {
      const std::string& name = table_names[table->table_index];
      return table->plan.is_aggregation ? "Aggregate(" + name + ")" : name;
    }
    std::string inputs;
    for (const NodeIndex input : node.inputs) {
      inputs += (inputs.empty() ? "" : ", ") + format_node(input, depth + 1);
    }
    const auto* select = std::get_if<SelectNode>(&node.operation);
    if (select != nullptr && !select->plan.is_aggregation && !select->plan.filter) return inputs;
    return fmt::format("{}({})", get_operator_name(node), inputs);
  }

  static const char* get_operator_name(const QueryNode& node) {
    if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
      return select->plan.is_aggregation ? "Aggregate" : "Filter";
    }
    if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
      return kJoinNames[std::to_underlying(join->kind) - 1];
    }
    if (std::holds_alternative<SortNode>(node.operation)) return "Sort";
    if (std::holds_alternative<WindowNode>(node.operation)) return "Window";
    return std::holds_alternative<UnionNode>(node.operation) ? "Union" : "Values";
  }
};

double convert_to_milliseconds(Duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

void explain_text_stage(size_t number, const char* operators, const StageStatistics& stage,
                        ExplainState* output) {
  ExplainIndentText(output);
  appendStringInfo(output->str,
                   "Stage %zu: %s  tasks=%zu scanned=" UINT64_FORMAT " rows=" UINT64_FORMAT
                   " bytes=" UINT64_FORMAT,
                   number, operators, stage.task_count, stage.scanned_row_count,
                   stage.output_row_count, stage.output_bytes);
  if (stage.spilled_bytes != 0) {
    appendStringInfo(output->str, " spilled=" UINT64_FORMAT, stage.spilled_bytes);
  }
  if (output->timing) {
    appendStringInfo(output->str, " time=%.3f..%.3f cpu=%.3f",
                     convert_to_milliseconds(stage.start_time),
                     convert_to_milliseconds(stage.start_time + stage.elapsed_time),
                     convert_to_milliseconds(stage.cpu_time));
  }
  appendStringInfoChar(output->str, '\n');
}

void explain_structured_stage(const char* operators, const StageStatistics& stage,
                              ExplainState* output) {
  ExplainOpenGroup("Stage", nullptr, true, output);
  ExplainPropertyText("Operators", operators, output);
  ExplainPropertyUInteger("Tasks", nullptr, stage.task_count, output);
  ExplainPropertyUInteger("Scanned Rows", nullptr, stage.scanned_row_count, output);
  ExplainPropertyUInteger("Rows", nullptr, stage.output_row_count, output);
  ExplainPropertyUInteger("Bytes", nullptr, stage.output_bytes, output);
  ExplainPropertyUInteger("Spilled Bytes", nullptr, stage.spilled_bytes, output);
  if (output->timing) {
    ExplainPropertyFloat("Start Time", "ms", convert_to_milliseconds(stage.start_time), 3, output);
    ExplainPropertyFloat("Time", "ms", convert_to_milliseconds(stage.elapsed_time), 3, output);
    ExplainPropertyFloat("CPU Time", "ms", convert_to_milliseconds(stage.cpu_time), 3, output);
  }
  ExplainCloseGroup("Stage", nullptr, true, output);
}

}  // namespace

void QueryReport::add_result(const QueryPlan& plan, std::span<const std::string> table_names,
                             const QueryResult& result) {
  const size_t first_number = stages.size() + 1;
  for (size_t index = 0; index < result.stages.size(); ++index) {
    const StageStatistics& stage = result.stages[index];
    const StageFormatter formatter{plan, table_names, std::span(result.stages).first(index),
                                   first_number};
    stages.emplace_back(formatter.format_node(stage.node_index), stage);
  }
  for (const ColumnBatch& batch : result.batches) received_row_count += batch.row_count;
  restart_count += result.attempt_count - 1;
}

void explain_query_runs(const QueryReport& report, ExplainState* output) {
  ExplainPropertyUInteger("Rows Received", nullptr, report.received_row_count, output);
  if (report.restart_count != 0) {
    ExplainPropertyUInteger("Restarts", nullptr, report.restart_count, output);
  }
  if (report.fallback_count != 0) {
    ExplainPropertyUInteger("Fallbacks", nullptr, report.fallback_count, output);
  }
  ExplainOpenGroup("Stages", "Stages", false, output);
  for (size_t number = 0; const auto& [operators, stage] : report.stages) {
    if (output->format == EXPLAIN_FORMAT_TEXT) {
      explain_text_stage(++number, operators.c_str(), stage, output);
    } else {
      explain_structured_stage(operators.c_str(), stage, output);
    }
  }
  ExplainCloseGroup("Stages", "Stages", false, output);
}

}  // namespace nyala
