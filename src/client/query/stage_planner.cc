#include "client/query/stage_planner.h"

#include <algorithm>
#include <numeric>

#include "client/query/join_bounds.h"
#include "client/query/join_filter.h"
#include "common/data/type_categories.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/aggregation_split.h"
#include "exec/query/query_validation.h"

namespace nyala::client_internal {
namespace {

using Kind = Distribution::Kind;

/// A join's input whose subtree stays below this estimate does not wait for filters.
constexpr double kSmallStageRowCount = 200'000;
/// Exchanging a row of the streamed input costs this many times as much as replicating one of the
/// other, because a replicated input also filters the scan.
constexpr double kExchangeCostFactor = 2;

ColumnIndexes list_leading_columns(size_t count) {
  ColumnIndexes columns(count);
  std::ranges::iota(columns, 0);
  return columns;
}

ColumnIndexes list_key_columns(std::span<const JoinKey> keys, size_t side) {
  ColumnIndexes columns;
  for (const JoinKey& key : keys) columns.push_back(side == 0 ? key.left_index : key.right_index);
  return columns;
}

uint64_t find_max_server_bytes(const Stage& stage) {
  std::map<std::optional<ServerIndex>, uint64_t> server_bytes;
  uint64_t max_bytes = 0;
  for (const StageOutput& output : stage.outputs) {
    max_bytes = std::max(max_bytes, server_bytes[output.server] += output.summary.size_bytes);
  }
  return max_bytes;
}

void read_whole_stage(PlanNode& input) {
  input.input_mode = InputMode::kWhole;
  input.distribution = {.replicated_bytes = input.stage->size_bytes};
}

void read_partitions(PlanNode& input) {
  input.input_mode = InputMode::kPartitions;
  Distribution& distribution = input.distribution.emplace(Distribution{.kind = Kind::kPartitions});
  for (const uint32_t column : input.stage->partition_keys) distribution.keys.push_back({column});
}

void read_local_outputs(PlanNode& input) {
  const Stage& stage = *input.stage;
  input.input_mode = InputMode::kLocal;
  Distribution& distribution = input.distribution.emplace(Distribution{.kind = Kind::kServers});
  for (const StageOutput& output : stage.outputs) {
    if (output.server) distribution.servers.insert(*output.server);
  }
  if (stage.distribution.kind != Kind::kServers) return;
  distribution.keys = stage.distribution.keys;
  distribution.layout = stage.distribution.layout;
}

void replace_by_empty_values(PlanNode& node) {
  node.operation = ValuesNode{make_empty_batch(node.types)};
  node.inputs.clear();
  node.placement.reset();
  node.row_count = 0;
  node.distribution.emplace();
}

/// Rewrites an aggregating TableNode or SelectNode into a partial one, an exchange and the merge.
void split_aggregation_node(NodeHandle& node) {
  ScanPlan& plan = *find_scan_plan(*node);
  SplitAggregation split = split_aggregation(plan);
  plan = std::move(split.partial);
  std::visit(
      [](auto& operation) {
        if constexpr (requires { operation.is_partial; }) operation.is_partial = true;
      },
      node->operation);
  node->types = get_output_types(plan);
  add_exchange(node, list_leading_columns(split.key_count));
  node->has_partial_groups = true;
  split.final_plans.insert(split.final_plans.begin(), std::move(split.merge));
  for (ScanPlan& step : split.final_plans) {
    std::vector<Type> types = get_output_types(step);
    add_parent_node(node, SelectNode{std::move(step)}, std::move(types));
  }
}

bool is_partial_node(const PlanNode& node) {
  const auto* table = std::get_if<TableNode>(&node.operation);
  return table != nullptr ? table->is_partial : std::get<SelectNode>(node.operation).is_partial;
}

/// Returns the distribution of a join whose tasks are those of its input `side`.
Distribution distribute_join(const PlanNode& node, size_t side) {
  const auto& join = std::get<JoinNode>(node.operation);
  Distribution result = *node.inputs[side]->distribution;
  const auto left_count = static_cast<uint32_t>(node.inputs[0]->types.size());
  for (ColumnIndexes& columns : result.keys) {
    for (uint32_t& column : columns) column += side == 0 ? 0 : left_count;
    if (join.kind != JoinKind::kInner) continue;
    for (const JoinKey& key : join.keys) {
      const uint32_t right_column = left_count + key.right_index;
      if (std::ranges::contains(columns, side == 0 ? key.left_index : right_column)) {
        columns.push_back(side == 0 ? right_column : key.left_index);
      }
    }
  }
  if (join.kind == JoinKind::kFull) result.keys.clear();
  return result.select_columns(join.output_indexes);
}

/// True if a placed input of a partitioned join on `columns` needs no further exchange.
bool is_partitioned_by(const PlanNode& node, const ColumnIndexes& columns) {
  if (node.is_input()) return columns.empty() || node.stage->partition_keys == columns;
  return node.distribution->kind == Kind::kPartitions && !columns.empty() &&
         std::ranges::equal(node.distribution->keys, columns, std::ranges::contains);
}

bool are_sides_joined(const PlanNode& node, size_t side, std::span<const ColumnIndexes> side_keys,
                      std::span<const ColumnIndexes> other_keys) {
  const std::vector<JoinKey> keys = list_strict_keys(std::get<JoinNode>(node.operation));
  return side == 0 ? are_keys_joined(side_keys, other_keys, keys)
                   : are_keys_joined(other_keys, side_keys, keys);
}

}  // namespace

StagePlanner::StagePlanner(const QueryPlan& plan, PlannerSettings settings)
    : settings_(std::move(settings)), result_stage_(build_plan_tree(plan)) {}

Result<std::vector<std::shared_ptr<Stage>>> StagePlanner::plan_stages(uint64_t max_input_bytes) {
  max_input_bytes_ = max_input_bytes;
  visited_shared_stages_.clear();
  advance_stage(result_stage_);
  if (error_) return std::unexpected(*error_);
  return std::exchange(started_stages_, {});
}

bool StagePlanner::is_small(uint64_t size_bytes) const {
  // With one server, an exchange gains nothing while the input fits.
  return size_bytes <= max_input_bytes_ &&
         (size_bytes <= settings_.thresholds.single_task_bytes || servers_.size() <= 1);
}

bool StagePlanner::advance_stage(const std::shared_ptr<Stage>& stage) {
  const bool is_visited = stage->is_shared && !visited_shared_stages_.insert(stage).second;
  if (stage->state == Stage::State::kWaiting && !is_visited && place_node(stage->root)) {
    stage->state = Stage::State::kRunning;
    stage->distribution = *stage->root->distribution;
    started_stages_.push_back(stage);
  }
  return stage->state == Stage::State::kFinished;
}

bool StagePlanner::place_node(NodeHandle& node) {
  if (node->distribution) return true;
  if (error_) return false;
  if (node->is_input()) return place_input(*node);
  if (find_scan_plan(*node) != nullptr) return place_scan(node);
  if (std::holds_alternative<JoinNode>(node->operation)) return place_join(node);
  if (std::holds_alternative<UnionNode>(node->operation)) return place_union(*node);
  if (std::holds_alternative<SortNode>(node->operation)) return place_sort(*node);
  if (std::holds_alternative<WindowNode>(node->operation)) return place_window(*node);
  node->distribution.emplace();
  return true;
}

bool StagePlanner::place_input(PlanNode& node) {
  Stage& stage = *node.stage;
  if (stage.is_shared && stage.state == Stage::State::kWaiting && settings_.limits_task_state) {
    stage.partition_keys = list_leading_columns(node.types.size());
  }
  if (!advance_stage(node.stage)) return false;
  const auto row_count = static_cast<double>(stage.row_count);
  node.correction *= std::max(row_count, 1.0) / std::max(node.row_count, 1.0);
  node.row_count = row_count;
  if (is_small(stage.size_bytes) || stage.row_count == 0 || servers_.empty()) {
    read_whole_stage(node);
  } else if (stage.partition_keys.empty() && stage.outputs.front().server) {
    read_local_outputs(node);
  } else {
    read_partitions(node);
  }
  return true;
}

bool StagePlanner::place_table(PlanNode& node) {
  if (node.placement) return true;
  Result<TablePlacement> placement = settings_.place_table(std::get<TableNode>(node.operation));
  if (!placement) {
    error_ = std::move(placement).error();
    return false;
  }
  for (const auto& [server, share] : placement->shares) servers_.insert(server);
  node.placement = std::make_shared<const TablePlacement>(*std::move(placement));
  return true;
}

bool StagePlanner::place_scan(NodeHandle& node) {
  const bool is_table = std::holds_alternative<TableNode>(node->operation);
  if (!(is_table ? place_table(*node) : place_node(node->inputs[0]))) return false;
  Distribution source;
  if (is_table) {
    const TablePlacement& placement = *node->placement;
    for (const auto& [server, share] : placement.shares) source.servers.insert(server);
    if (source.servers.size() > (settings_.limits_task_state ? 0 : 1)) source.kind = Kind::kServers;
    const Schema& schema = placement.table->schema;
    const auto hash_columns =
        std::span(schema.key_columns).first(placement.table->partition_schema.hash_column_count);
    if (source.kind == Kind::kServers && !settings_.limits_task_state &&
        std::ranges::none_of(hash_columns,
                             [&](ColumnId id) { return is_float(schema.find_column(id)->type); })) {
      for (const ColumnId id : hash_columns) source.keys.push_back({id.value - 1});
      source.layout = node->placement;
    }
  } else {
    source = *node->inputs[0]->distribution;
  }
  const ScanPlan& plan = *find_scan_plan(*node);
  if (plan.is_aggregation && !is_partial_node(*node) &&
      !source.groups_rows_by(list_copied_columns(plan))) {
    // The merge of a split aggregation without keys reads one large input.
    if (!is_table && node->inputs[0]->has_partial_groups) {
      read_whole_stage(*node->inputs[0]);
      return place_scan(node);
    }
    split_aggregation_node(node);
    return place_node(node);
  }
  node->distribution = source.project_columns(plan);
  if (!is_table) {
    const PlanNode& input = *node->inputs[0];
    node->correction = input.correction;
    node->row_count = std::min(node->row_count * input.correction, input.row_count);
  }
  if (!plan.limit || source.kind == Kind::kSingle) return true;
  SortNode sort{.keys = plan.sort_keys, .limit = plan.limit};
  add_exchange(node, {});
  add_parent_node(node, std::move(sort), node->types);
  node->has_local_limit = true;
  return place_node(node);
}

bool StagePlanner::place_grouped(NodeHandle& node, const ColumnIndexes& columns) {
  if (!place_node(node)) return false;
  if (node->distribution->groups_rows_by(columns)) return true;
  if (node->is_input() && columns.empty()) {
    read_whole_stage(*node);
    return true;
  }
  add_exchange(node, columns);
  return place_node(node);
}

bool StagePlanner::place_sort(PlanNode& node) {
  const auto& sort = std::get<SortNode>(node.operation);
  if (sort.limit == 0) {
    replace_by_empty_values(node);
    return true;
  }
  NodeHandle& input = node.inputs[0];
  if (!place_node(input)) return false;
  const uint64_t kept_row_count =
      std::min(sort.limit.value_or(UINT64_MAX), UINT64_MAX - sort.offset) + sort.offset;
  if (sort.limit && input->distribution->kind != Kind::kSingle && !node.has_local_limit) {
    const Distribution distribution = *input->distribution;
    add_parent_node(input, SortNode{.keys = sort.keys, .limit = kept_row_count}, input->types);
    input->distribution = distribution;
    node.has_local_limit = true;
  }
  if (!place_grouped(input, {})) return false;
  node.distribution = input->distribution;
  node.row_count = std::min(input->row_count, static_cast<double>(kept_row_count));
  return true;
}

bool StagePlanner::place_window(PlanNode& node) {
  NodeHandle& input = node.inputs[0];
  if (!place_grouped(input, std::get<WindowNode>(node.operation).partition_indexes)) return false;
  node.distribution = input->distribution;
  node.row_count = input->row_count;
  node.correction = input->correction;
  return true;
}

bool StagePlanner::place_union(PlanNode& node) {
  bool is_placed = true;
  for (NodeHandle& input : node.inputs) is_placed &= place_node(input);
  if (!is_placed) return false;
  std::set<Kind> kinds;
  Distribution result;
  for (const NodeHandle& input : node.inputs) {
    kinds.insert(input->distribution->kind);
    result.servers.insert_range(input->distribution->servers);
  }
  if (kinds.contains(Kind::kServers) && (kinds.size() == 1 || !settings_.limits_task_state)) {
    result.kind = Kind::kServers;
  } else if (kinds != std::set{Kind::kSingle} || result.servers.size() > 1) {
    result.kind = Kind::kPartitions;
  }
  for (NodeHandle& input : node.inputs) {
    if (input->distribution->kind == result.kind) continue;
    // The rows of a stage without keys are all in partition 0.
    const bool needs_keys =
        result.kind == Kind::kPartitions && input->distribution->kind != Kind::kSingle;
    if (input->is_input() && (!needs_keys || !input->stage->partition_keys.empty())) continue;
    add_exchange(input, list_leading_columns(needs_keys ? input->types.size() : 0));
    is_placed &= place_node(input);
  }
  if (!is_placed) return false;
  node.row_count = 0;
  for (NodeHandle& input : node.inputs) {
    if (input->distribution->kind != result.kind) {
      (result.kind == Kind::kServers ? read_local_outputs : read_partitions)(*input);
    }
    result.servers.insert_range(input->distribution->servers);
    result.replicated_bytes += input->distribution->replicated_bytes;
    node.row_count += input->row_count;
  }
  if (result.kind == Kind::kPartitions) result.servers.clear();
  node.distribution = std::move(result);
  return true;
}

void StagePlanner::start_small_stages(PlanNode& node) {
  if (node.distribution) return;
  if (node.is_input()) {
    if (node.stage->is_shared) {
      place_input(node);
    } else if (node.stage->state == Stage::State::kWaiting) {
      start_small_stages(*node.stage->root);
    }
    return;
  }
  if (std::holds_alternative<JoinNode>(node.operation) &&
      node.inputs[choose_first_side(node)]->max_row_count <= kSmallStageRowCount) {
    finish_first_side(node);
  }
  for (const NodeHandle& input : node.inputs) start_small_stages(*input);
}

bool StagePlanner::finish_first_side(PlanNode& node) {
  const size_t side = choose_first_side(node);
  NodeHandle& input = node.inputs[side];
  if (!input->is_input()) {
    add_exchange(input,
                 list_key_columns(list_strict_keys(std::get<JoinNode>(node.operation)), side));
    share_table_stage(*input);
  }
  return place_node(input);
}

void StagePlanner::share_table_stage(PlanNode& input) {
  const Stage& stage = *input.stage;
  const auto* table = std::get_if<TableNode>(&stage.root->operation);
  // Any other stage may wait, and get the filters of its own consumer meanwhile.
  if (table == nullptr || table->plan.is_aggregation || table->plan.limit) return;
  std::weak_ptr<Stage>& equal_stage =
      table_stages_[{settings_.tables[table->table_index]->id, encode_scan_plan(table->plan),
                     stage.partition_keys}];
  if (equal_stage.expired()) equal_stage = input.stage;
  input.stage = equal_stage.lock();
}

bool StagePlanner::place_join(NodeHandle& node) {
  const JoinKind kind = std::get<JoinNode>(node->operation).kind;
  const size_t first_side = choose_first_side(*node);
  const size_t second_side = 1 - first_side;
  if (!finish_first_side(*node)) {
    if (node->inputs[first_side]->is_filtered || can_bound_other_side(*node, first_side)) {
      start_small_stages(*node->inputs[second_side]);
    } else {
      place_node(node->inputs[second_side]);
    }
    return false;
  }
  if (node->inputs[first_side]->stage->row_count == 0 && kind != JoinKind::kFull &&
      (first_side == 0 || kind == JoinKind::kInner || kind == JoinKind::kSemi)) {
    replace_by_empty_values(*node);
    return true;
  }
  if (!std::exchange(node->has_pushed_filter, true)) {
    if (Result<void> pushed = push_join_filter(*node, settings_.tables, settings_.thresholds);
        !pushed) {
      error_ = std::move(pushed).error();
    }
  }
  if (!place_node(node->inputs[second_side])) return false;
  if (!try_replication(*node, first_side) && !try_replication(*node, second_side) &&
      !place_partitioned_join(*node)) {
    return false;
  }
  const bool has_right_rows = kind == JoinKind::kInner || kind == JoinKind::kSemi;
  node->correction =
      node->inputs[0]->correction * (has_right_rows ? node->inputs[1]->correction : 1);
  node->row_count *= node->correction;
  return true;
}

bool StagePlanner::try_replication(PlanNode& node, size_t moved_side) {
  const auto& join = std::get<JoinNode>(node.operation);
  PlanNode& moved = *node.inputs[moved_side];
  PlanNode& streamed = *node.inputs[1 - moved_side];
  if (!moved.is_input()) return false;
  const Stage& stage = *moved.stage;
  const bool is_single = streamed.distribution->kind == Kind::kSingle;
  const bool may_replicate =
      join.kind != JoinKind::kFull && (moved_side == 1 || join.kind == JoinKind::kInner);
  if (!may_replicate && !(is_single && is_small(stage.size_bytes))) return false;
  const std::vector<JoinKey> keys = list_strict_keys(join);
  if (!keys.empty() && !is_single && !streamed.is_input() &&
      is_partitioned_by(streamed, list_key_columns(keys, 1 - moved_side)) &&
      is_partitioned_by(moved, list_key_columns(keys, moved_side))) {
    return false;
  }

  const InputMode previous_mode = streamed.input_mode;
  const Distribution previous_distribution = *streamed.distribution;
  if (streamed.is_input() && !is_single && !settings_.limits_task_state &&
      streamed.stage->outputs.front().server &&
      find_max_server_bytes(*streamed.stage) <= max_input_bytes_) {
    read_local_outputs(streamed);
  }
  const Distribution& target = *streamed.distribution;
  const bool is_aligned = target.kind == Kind::kServers &&
                          stage.distribution.kind == Kind::kServers &&
                          are_sides_joined(node, moved_side, stage.distribution.keys, target.keys);
  // Without alignment, even a single task gives up the parallelism of an exchange.
  const size_t task_count = target.kind == Kind::kServers ? target.servers.size() : servers_.size();
  uint64_t copied_row_count = stage.row_count * (std::max<size_t>(task_count, 1) - 1);
  uint64_t task_bytes = stage.size_bytes;
  if (is_aligned) {
    copied_row_count = task_bytes = 0;
    for (const auto& [server, share] : target.layout->shares) {
      uint64_t size_bytes = 0;
      for (const StageOutput& output : stage.outputs) {
        if (!has_common_hashes(share, stage.distribution.layout->shares.at(*output.server)))
          continue;
        size_bytes += output.summary.size_bytes;
        if (output.server != server) copied_row_count += output.summary.row_count;
      }
      task_bytes = std::max(task_bytes, size_bytes);
    }
  }
  const bool is_cheap = stage.row_count <= settings_.thresholds.broadcast_row_count ||
                        static_cast<double>(copied_row_count) <=
                            kExchangeCostFactor * streamed.get_cautious_row_count();
  const bool fits = target.replicated_bytes + task_bytes <= max_input_bytes_;
  const bool is_only_way = may_replicate && keys.empty();
  if (!is_only_way && !(is_cheap && fits)) {
    streamed.input_mode = previous_mode;
    streamed.distribution = previous_distribution;
    return false;
  }
  read_whole_stage(moved);
  if (is_aligned) {
    moved.input_mode = InputMode::kOverlapping;
    moved.placement = target.layout;
  }
  node.distribution = distribute_join(node, 1 - moved_side);
  node.distribution->replicated_bytes += task_bytes;
  return true;
}

bool StagePlanner::place_partitioned_join(PlanNode& node) {
  const auto& join = std::get<JoinNode>(node.operation);
  const std::vector<JoinKey> keys = list_strict_keys(join);
  bool is_placed = true;
  const size_t first_side = choose_first_side(node);
  for (const size_t side : {first_side, 1 - first_side}) {
    NodeHandle& input = node.inputs[side];
    const ColumnIndexes columns = list_key_columns(keys, side);
    if (is_partitioned_by(*input, columns)) continue;
    add_exchange(input, columns);
    place_node(input);
    // The next call compares the measured sizes.
    is_placed = false;
  }
  if (!is_placed) return false;
  for (NodeHandle& input : node.inputs) {
    if (input->is_input()) (keys.empty() ? read_whole_stage : read_partitions)(*input);
  }
  node.distribution = distribute_join(node, 0);
  node.distribution->replicated_bytes += node.inputs[1]->distribution->replicated_bytes;
  return true;
}

}  // namespace nyala::client_internal
