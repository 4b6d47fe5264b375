#include "client/query/stage_tasks.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

void visit_nodes(const PlanNode& node, const auto& visit) {
  for (const NodeHandle& input : node.inputs) visit_nodes(*input, visit);
  visit(node);
}

/// A join may multiply the rows of its inputs, so it gets a smaller share of the threshold.
bool can_run_in_client(const Stage& stage, uint64_t max_row_count) {
  constexpr uint64_t kJoinDivisor = 8;
  uint64_t row_count = 0;
  bool has_join = false;
  bool has_remote_input = !stage.distribution.servers.empty();
  visit_nodes(*stage.root, [&](const PlanNode& node) {
    has_join |= std::holds_alternative<JoinNode>(node.operation);
    if (const auto* values = std::get_if<ValuesNode>(&node.operation)) {
      row_count += values->rows.row_count;
    }
    if (!node.is_input()) return;
    row_count += node.stage->row_count;
    for (const StageOutput& output : node.stage->outputs)
      has_remote_input |= output.summary.is_kept;
  });
  return !has_remote_input && row_count < max_row_count / (has_join ? kJoinDivisor : 1);
}

/// Returns the server that has the most bytes of the inputs.
ServerIndex choose_single_server(const Stage& stage, const std::set<ServerIndex>& servers) {
  if (!stage.distribution.servers.empty()) return *stage.distribution.servers.begin();
  std::map<ServerIndex, uint64_t> server_bytes = {{*servers.begin(), 0}};
  visit_nodes(*stage.root, [&](const PlanNode& node) {
    if (!node.is_input()) return;
    for (const StageOutput& output : node.stage->outputs) {
      if (output.server) server_bytes[*output.server] += output.summary.size_bytes;
    }
  });
  return std::ranges::max_element(server_bytes, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

std::array<double, kOutputPartitionCount> estimate_partition_bytes(const Stage& stage) {
  std::array<double, kOutputPartitionCount> sizes{};
  visit_nodes(*stage.root, [&](const PlanNode& node) {
    if (!node.is_input() || node.input_mode != InputMode::kPartitions) return;
    for (const auto& [server, task_id, output] : node.stage->outputs) {
      if (output.row_count == 0) continue;
      for (size_t partition = 0; partition < kOutputPartitionCount; ++partition) {
        const double share = output.is_kept
                                 ? static_cast<double>(output.partition_row_counts[partition]) /
                                       static_cast<double>(output.row_count)
                                 : 1.0 / kOutputPartitionCount;
        sizes[partition] += share * static_cast<double>(output.size_bytes);
      }
    }
  });
  return sizes;
}

std::vector<StageTask> divide_partitions(const Stage& stage, const std::set<ServerIndex>& servers,
                                         uint64_t max_input_bytes, size_t single_task_bytes) {
  const auto sizes = estimate_partition_bytes(stage);
  const double total_bytes = std::ranges::fold_left(sizes, 0.0, std::plus());
  const auto count_parts = [&](uint64_t part_bytes) {
    return 1 + static_cast<size_t>(total_bytes / static_cast<double>(part_bytes + 1));
  };
  // Each further task of a server runs after the one before, so all servers get equally many.
  const size_t round_count = count_parts(max_input_bytes * servers.size());
  const size_t task_count =
      round_count > 1 ? round_count * servers.size()
                      : std::min(servers.size(), std::max(count_parts(single_task_bytes / 4),
                                                          count_parts(max_input_bytes)));
  std::vector<StageTask> tasks;
  auto server = servers.begin();
  double covered_bytes = 0;
  uint32_t first_partition = 0;
  for (uint32_t partition = 0; partition < kOutputPartitionCount; ++partition) {
    covered_bytes += sizes[partition];
    const double target_bytes =
        total_bytes * static_cast<double>(tasks.size() + 1) / static_cast<double>(task_count);
    const bool is_full =
        tasks.size() + 1 < task_count && sizes[partition] > 0 && covered_bytes >= target_bytes;
    if (!is_full && partition + 1 < kOutputPartitionCount) continue;
    tasks.push_back({*server, {std::exchange(first_partition, partition + 1), partition + 1}});
    if (++server == servers.end()) server = servers.begin();
  }
  return tasks;
}

class TaskDescriber {
 public:
  TaskDescriber(std::span<const StageTask> tasks, size_t task_index,
                const std::function<Address(ServerIndex)>& get_address)
      : task_(tasks[task_index]),
        is_first_task_(task_index == 0),
        task_count_(tasks.size()),
        get_address_(get_address) {}

  NodeIndex add_node(const PlanNode& node);
  TaskDescription take_description() { return std::move(description_); }

 private:
  NodeIndex append_node(QueryNode node);
  void bind_table(const PlanNode& node, QueryNode& result);
  InputNode bind_input(const PlanNode& node);
  bool reads_output(const PlanNode& node, const StageOutput& output) const;

  const StageTask task_;
  const bool is_first_task_;
  const size_t task_count_;
  const std::function<Address(ServerIndex)>& get_address_;
  TaskDescription description_;
};

NodeIndex TaskDescriber::append_node(QueryNode node) {
  std::vector<QueryNode>& nodes = description_.plan.plan.nodes;
  nodes.push_back(std::move(node));
  return static_cast<NodeIndex>(nodes.size() - 1);
}

NodeIndex TaskDescriber::add_node(const PlanNode& node) {
  const bool is_divided = node.distribution->kind != Distribution::Kind::kSingle ||
                          node.input_mode == InputMode::kOverlapping;
  QueryNode result{.operation = node.operation,
                   .estimated_row_count = std::max(
                       node.row_count / static_cast<double>(is_divided ? task_count_ : 1), 1.0)};
  for (const NodeHandle& input : node.inputs) result.inputs.push_back(add_node(*input));
  if (node.is_input()) result.operation = bind_input(node);
  if (std::holds_alternative<TableNode>(node.operation)) bind_table(node, result);
  return append_node(std::move(result));
}

void TaskDescriber::bind_table(const PlanNode& node, QueryNode& result) {
  auto& table = std::get<TableNode>(result.operation);
  const auto& shares = node.placement->shares;
  if (const auto share = task_.server ? shares.find(*task_.server) : shares.end();
      share != shares.end()) {
    table.table_index = static_cast<uint32_t>(description_.tables.size());
    description_.tables.push_back({node.placement->table->schema.version, share->second.tablets});
    return;
  }
  // The task has no tablet of the table. An aggregation may still return a row.
  SelectNode select{std::move(table.plan), table.is_partial};
  select.plan.keys.reset();
  select.plan.filter.reset();
  std::vector<Type> types;
  for (const Expression& column : rebind_columns(select.plan)) types.push_back(column.type);
  result.operation = std::move(select);
  result.inputs = {append_node({.operation = ValuesNode{make_empty_batch(types)}})};
}

bool TaskDescriber::reads_output(const PlanNode& node, const StageOutput& output) const {
  const TaskOutputSummary& summary = output.summary;
  if (summary.row_count == 0) return false;
  switch (node.input_mode) {
    case InputMode::kWhole:
      return true;
    case InputMode::kPartitions:
      return !summary.is_kept ||
             std::any_of(summary.partition_row_counts.begin() + task_.partitions.first,
                         summary.partition_row_counts.begin() + task_.partitions.end,
                         std::identity());
    case InputMode::kLocal:
      return output.server ? output.server == task_.server : is_first_task_;
    case InputMode::kOverlapping: {
      const auto share = node.placement->shares.find(*task_.server);
      return share != node.placement->shares.end() &&
             has_common_hashes(share->second,
                               node.stage->distribution.layout->shares.at(*output.server));
    }
  }
  std::unreachable();
}

InputNode TaskDescriber::bind_input(const PlanNode& node) {
  TaskInput& input = description_.inputs.emplace_back();
  if (node.input_mode == InputMode::kPartitions) input.partitions = task_.partitions;
  for (const StageOutput& output : node.stage->outputs) {
    if (!reads_output(node, output)) continue;
    input.runs.append_range(output.summary.runs);
    if (!output.summary.is_kept) continue;
    input.sources.push_back(
        {output.server == task_.server ? Address() : get_address_(*output.server), output.task_id});
  }
  return {static_cast<uint32_t>(description_.inputs.size() - 1), node.types,
          node.stage->partition_keys};
}

}  // namespace

std::vector<StageTask> list_stage_tasks(const Stage& stage, const std::set<ServerIndex>& servers,
                                        uint64_t max_input_bytes,
                                        const QueryThresholds& thresholds) {
  const Distribution& distribution = stage.distribution;
  if (servers.empty()) return {{}};
  if (distribution.kind == Distribution::Kind::kPartitions) {
    return divide_partitions(stage, servers, max_input_bytes, thresholds.single_task_bytes);
  }
  if (distribution.kind == Distribution::Kind::kSingle) {
    if (can_run_in_client(stage, thresholds.client_row_count)) return {{}};
    return {{choose_single_server(stage, servers)}};
  }
  std::vector<StageTask> tasks;
  tasks.reserve(distribution.servers.size());
  for (const ServerIndex server : distribution.servers) tasks.push_back({server});
  return tasks;
}

TaskDescription describe_task(const Stage& stage, std::span<const StageTask> tasks,
                              size_t task_index,
                              const std::function<Address(ServerIndex)>& get_address) {
  TaskDescriber describer(tasks, task_index, get_address);
  describer.add_node(*stage.root);
  TaskDescription description = describer.take_description();
  description.plan.partition_key_indexes = stage.partition_keys;
  return description;
}

}  // namespace nyala::client_internal
