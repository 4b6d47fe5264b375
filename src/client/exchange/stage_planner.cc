#include "client/exchange/stage_planner.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "client/exchange/open_stage.h"
#include "client/exchange/row_aggregation.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"

namespace nyala::client_internal {
namespace {

/// The state of a partition should fit in a core's cache, and each thread should get several.
constexpr size_t kPartitionsPerServer = 64;
constexpr size_t kPartitionsPerTablet = 8;
constexpr size_t kMinPartitionsPerBucket = 16;
/// A table of all build rows is built by one thread per server, and partitions by this many.
constexpr double kThreadsPerServer = 4;
/// The probe side's keys filter the build side first if that has this many times as many rows.
constexpr double kMinKeyFilterRatio = 4;

/// With fewer rows per group, the merges of partial results take longer than an exchange of rows.
constexpr double kMinRowsPerMergedGroup = 64;

enum class PlanRole : uint8_t { kRoot, kInput, kBuildSide };

Result<void> validate_structure(const DistributedPlan& node, PlanRole role) {
  RETURN_IF_ERROR(validate_scan_plan(node.plan));
  const ScanPlan& plan = node.plan;
  const bool has_valid_outputs =
      role == PlanRole::kInput
          ? !plan.limit && !plan.projections.empty() &&
                plan.is_aggregation != node.first_rows.has_value()
          : !node.first_rows && (role == PlanRole::kRoot || (!plan.limit && !plan.is_aggregation));
  if (!has_valid_outputs || (node.table == nullptr) == (node.input == nullptr) ||
      (node.input != nullptr && plan.keys) ||
      (node.first_rows && node.first_rows->key_count > plan.projections.size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a distributed plan has an invalid source, aggregation, first_rows or limit");
  }
  for (const JoinedPlan& join : node.joins) {
    if (join.input == nullptr || join.keys.size() > join.input->plan.projections.size()) {
      return make_error(ErrorCode::kInvalidArgument, "a join has no input with an output per key");
    }
    RETURN_IF_ERROR(validate_scan_plan({.filter = join.condition, .projections = join.keys}));
    RETURN_IF_ERROR(validate_structure(*join.input, PlanRole::kBuildSide));
  }
  return node.input ? validate_structure(*node.input, PlanRole::kInput) : Result<void>();
}

std::vector<uint32_t> list_indexes(size_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<ColumnId> list_column_ids(ColumnId first_column, size_t count) {
  std::vector<ColumnId> ids;
  for (const uint32_t index : list_indexes(count)) ids.push_back({first_column.value + index});
  return ids;
}

/// Returns the expressions that are evaluated from join first_join_index on, except the filter.
std::vector<Expression> list_later_expressions(const DistributedPlan& node,
                                               size_t first_join_index) {
  std::vector<Expression> expressions = list_output_expressions(node.plan);
  for (const JoinedPlan& join : std::span(node.joins).subspan(first_join_index)) {
    expressions.append_range(join.keys);
    if (join.condition) expressions.push_back(*join.condition);
  }
  return expressions;
}

/// Returns the keys of node.input that `columns` are, or nothing unless all are such keys.
std::optional<std::vector<Expression>> find_input_keys(const DistributedPlan& node,
                                                       std::span<const Expression> columns) {
  if (node.input == nullptr || node.input->plan.copy_count > 1) return std::nullopt;
  std::span<const Expression> input_keys = node.input->plan.projections;
  if (node.input->first_rows) input_keys = input_keys.first(node.input->first_rows->key_count);
  std::vector<Expression> keys;
  for (const Expression& column : columns) {
    const uint32_t index = column.column.value - kFirstDerivedColumn.value;
    if (column.kind != ExpressionKind::kColumn || index >= input_keys.size()) return std::nullopt;
    keys.push_back(input_keys[index]);
  }
  return keys;
}

/// Adds semi_join to `node`, or below its groups, if its rows far outnumber the join's.
void add_key_filter(DistributedPlan& node, JoinedPlan semi_join) {
  const double key_count = semi_join.input->estimated_row_count;
  const bool is_selective = key_count * kMinKeyFilterRatio < node.estimated_row_count;
  if (std::optional<std::vector<Expression>> keys = find_input_keys(node, semi_join.keys)) {
    DistributedPlan input = *node.input;
    semi_join.keys = *std::move(keys);
    add_key_filter(input, std::move(semi_join));
    node.input = std::make_shared<const DistributedPlan>(std::move(input));
    if (is_selective) node.estimated_row_count = key_count;
  } else if (is_selective) {
    node.joins.push_back(std::move(semi_join));
  }
}

/// Returns the build side of `join`. If it is much larger than the probe side, a semi join with the
/// probe side's keys removes most of its rows before they are sent.
DistributedPlan restrict_build_side(const DistributedPlan& node, const JoinedPlan& join) {
  DistributedPlan build = *join.input;
  if (node.table == nullptr) return build;
  OpenStage probe(node.table, {});
  probe.add_filter(node.plan.filter);
  const auto is_table_key = [&](const Expression& key) { return probe.has_columns(key); };
  if (!std::ranges::all_of(join.keys, is_table_key)) return build;
  auto probe_keys = std::make_shared<DistributedPlan>(DistributedPlan{
      .table = node.table,
      .estimated_row_count = node.estimated_row_count,
      .plan = {
          .keys = node.plan.keys, .filter = probe.copy_early_filter(), .projections = join.keys}});
  const std::span build_keys = std::span(build.plan.projections).first(join.keys.size());
  add_key_filter(build, {.kind = JoinKind::kSemi,
                         .input = std::move(probe_keys),
                         .first_column = kEndDerivedColumn,
                         .keys = {build_keys.begin(), build_keys.end()}});
  return build;
}

class StagePlanner {
 public:
  explicit StagePlanner(const StageOptions& options) : options_(options) {}

  std::vector<Stage> plan_root(const DistributedPlan& root) && {
    const ScanPlan& plan = root.plan;
    const StateOverflow overflow = find_overflow(kRootOperator);
    if (overflow == StateOverflow::kNone) {
      add_stage(open_joins(root), set_threshold(plan), std::nullopt);
    } else if (overflow == StateOverflow::kDistinctValues) {
      for (RowAggregation& division : divide_distinct_counts(plan)) {
        last_operator_id_ = kRootOperator;
        add_distinct_stages(root, std::move(division));
      }
    }
    if (stages_.empty()) {
      ScanPlan selection{.sort_keys = plan.sort_keys, .limit = plan.limit};
      for (ColumnId id = kFirstDerivedColumn; const Type type : get_output_types(plan)) {
        selection.projections.push_back(make_column_reference({.id = {id.value++}, .type = type}));
      }
      add_stage(open_groups(root, kRootOperator, 0), std::move(selection), std::nullopt);
    }
    for (Stage& stage : stages_) {
      if (!stage.plan.output) divide_into_passes(stage);
    }
    return std::move(stages_);
  }

 private:
  StateOverflow find_overflow(OperatorId id) const {
    const auto found = options_.overflows.find(id);
    return found != options_.overflows.end() ? found->second : StateOverflow::kNone;
  }

  ScanPlan set_threshold(ScanPlan plan) const {
    set_exchange_threshold(plan, options_.exchange_threshold);
    return plan;
  }

  uint32_t get_partition_count() const {
    const size_t count = std::max(kPartitionsPerServer * options_.server_count,
                                  kPartitionsPerTablet * options_.tablet_count) *
                         options_.pass_count;
    return std::min<size_t>(std::bit_ceil(count), kMaxPartitionCount);
  }

  StageOutput make_hashed_output(std::vector<uint32_t> key_indexes) const {
    const uint32_t partition_count = key_indexes.empty() ? 1 : get_partition_count();
    return {.key_indexes = std::move(key_indexes), .partition_count = partition_count};
  }

  /// Returns an output in which rows with equal keys share a partition. If the keys determine the
  /// bucket, each partition stays on the server that reads its tablet.
  StageOutput make_grouped_output(const OpenStage& stage, std::span<const Expression> columns,
                                  std::vector<uint32_t> key_indexes) const {
    std::vector<Expression> keys;
    keys.reserve(key_indexes.size());
    for (const uint32_t index : key_indexes) keys.push_back(columns[index]);
    StageOutput output = make_hashed_output(std::move(key_indexes));
    if (!stage.find_hashed_columns(keys)) return output;
    output.is_by_bucket = true;
    output.partition_count =
        std::max<size_t>(output.partition_count / stage.get_table()->partition_schema.bucket_count,
                         kMinPartitionsPerBucket);
    return output;
  }

  size_t add_stage(OpenStage stage, ScanPlan plan, std::optional<StageOutput> output) {
    stages_.push_back(std::move(stage).close_stage(std::move(plan), std::move(output)));
    return stages_.size() - 1;
  }

  /// Ends `stage` with the rows of `plan`, and opens the stage that reads them as `source`.
  OpenStage exchange_rows(OpenStage stage, ScanPlan plan, StageOutput output,
                          PartitionSource source) {
    source.row_types = get_output_types(plan);
    const size_t index = add_stage(std::move(stage), std::move(plan), std::move(output));
    return {std::move(source), stages_[index], index};
  }

  /// Returns a stage with the source, the joins and the filter of `node`.
  OpenStage open_joins(const DistributedPlan& node) {
    OpenStage stage = node.table != nullptr ? OpenStage(node.table, node.plan.keys)
                      : node.input->first_rows
                          ? open_first_rows(*node.input)
                          : open_groups(*node.input, ++last_operator_id_, node.estimated_row_count);
    stage.add_filter(node.plan.filter);
    for (size_t index = 0; index < node.joins.size(); ++index) add_join(node, index, stage);
    return stage;
  }

  OpenStage open_first_rows(const DistributedPlan& node) {
    OpenStage stage = open_joins(node);
    const std::vector<Expression>& columns = node.plan.projections;
    StageOutput output =
        make_grouped_output(stage, columns, list_indexes(node.first_rows->key_count));
    return exchange_rows(std::move(stage), node.plan, std::move(output),
                         {.first_rows = node.first_rows,
                          .columns = list_column_ids(kFirstDerivedColumn, columns.size())});
  }

  OpenStage open_groups(const DistributedPlan& node, OperatorId id, double estimated_group_count) {
    OpenStage stage = open_joins(node);
    RowAggregation division = divide_aggregation(node.plan);
    StageOutput output = make_grouped_output(stage, division.columns, division.key_indexes);
    ScanPlan rows{.projections = division.columns, .copy_count = node.plan.copy_count};
    PartitionSource source{
        .aggregation = division.aggregation,
        .columns = list_column_ids(kFirstDerivedColumn, get_output_types(node.plan).size())};
    const bool has_small_groups =
        estimated_group_count * 2 > static_cast<double>(options_.exchange_threshold) &&
        estimated_group_count * kMinRowsPerMergedGroup > node.estimated_row_count;
    if (output.is_by_bucket || has_small_groups || find_overflow(id) != StateOverflow::kNone) {
      output.combiner = std::move(division.aggregation);
      return exchange_rows(std::move(stage), std::move(rows), std::move(output), std::move(source));
    }
    // While the groups are few, one server merges the partial results of all.
    ScanPlan groups = set_threshold(make_partial_aggregation(division));
    groups.copy_count = rows.copy_count;
    source.row_types = get_output_types(rows);
    const size_t index = add_stage(std::move(stage), std::move(groups), StageOutput{});
    stages_[index].aggregation_id = id;
    return {std::move(source), stages_[index], index};
  }

  void add_distinct_stages(const DistributedPlan& root, RowAggregation division) {
    OpenStage stage = open_joins(root);
    StageOutput output = make_grouped_output(stage, division.columns, division.key_indexes);
    output.combiner = division.aggregation;
    PartitionSource source{.aggregation = division.aggregation,
                           .columns = list_column_ids(ColumnId{1}, division.columns.size()),
                           .has_partial_groups = true};
    ScanPlan rows{.projections = std::move(division.columns), .copy_count = root.plan.copy_count};
    add_stage(
        exchange_rows(std::move(stage), std::move(rows), std::move(output), std::move(source)),
        set_threshold(replace_distinct_counts(std::move(division.aggregation))), std::nullopt);
  }

  bool prefers_partitioning(double probe_row_count, double build_row_count) const {
    const double thread_count = kThreadsPerServer * static_cast<double>(options_.server_count);
    return build_row_count > 2 * static_cast<double>(options_.exchange_threshold) &&
           build_row_count * thread_count > probe_row_count + build_row_count;
  }

  void add_join(const DistributedPlan& node, size_t join_index, OpenStage& probe) {
    const OperatorId id = ++last_operator_id_;
    const JoinedPlan& joined = node.joins[join_index];
    const DistributedPlan input = restrict_build_side(node, joined);
    const bool is_restricted = input.joins.size() > joined.input->joins.size();
    const double build_row_count = (is_restricted ? node : input).estimated_row_count;
    OpenStage build = open_joins(input);
    StageJoin join{.kind = joined.kind,
                   .keys = joined.keys,
                   .build_types = get_output_types(input.plan),
                   .first_column = joined.first_column,
                   .condition = joined.condition};
    StageOutput output;
    const std::optional<std::vector<size_t>> hashed_keys = probe.find_hashed_columns(join.keys);
    if (hashed_keys && hashed_keys == build.find_hashed_columns(input.plan.projections) &&
        probe.get_table()->partition_schema.bucket_count ==
            build.get_table()->partition_schema.bucket_count) {
      join.is_partitioned = output.is_by_bucket = !options_.partitioned_joins.contains(id);
    }
    if (options_.partitioned_joins.contains(id) ||
        (!join.is_partitioned && prefers_partitioning(node.estimated_row_count, build_row_count))) {
      join.is_partitioned = true;
      output = make_hashed_output(list_indexes(join.keys.size()));
      probe = partition_probe_side(std::move(probe), node, join_index);
    }
    const size_t build_index = add_stage(std::move(build), input.plan, output);
    if (output.is_by_bucket) stages_[build_index].bucket_join_id = id;
    if (!join.is_partitioned) stages_[build_index].broadcast_join_id = id;
    probe.add_join(std::move(join), build_index);
  }

  /// The columns keep their IDs.
  OpenStage partition_probe_side(OpenStage probe, const DistributedPlan& node, size_t join_index) {
    std::optional<Expression> late_filter = probe.take_late_filter();
    std::vector<Expression> expressions = list_later_expressions(node, join_index);
    if (late_filter) expressions.push_back(*late_filter);
    std::vector<Expression> columns = probe.list_used_columns(expressions);
    PartitionSource source;
    for (const Expression& column : columns) source.columns.push_back(column.column);
    std::vector<uint32_t> key_indexes;
    for (const Expression& key : node.joins[join_index].keys) {
      key_indexes.push_back(std::ranges::find(columns, key) - columns.begin());
      if (key_indexes.back() < columns.size()) continue;
      columns.push_back(key);
      source.columns.push_back({UINT32_MAX - key_indexes.back()});
    }
    OpenStage stage = exchange_rows(std::move(probe), {.projections = std::move(columns)},
                                    make_hashed_output(std::move(key_indexes)), std::move(source));
    stage.add_filter(late_filter);
    return stage;
  }

  void divide_into_passes(Stage& stage) {
    stage.is_divided = true;
    stage.shrinks_with_passes = !stage.plan.plan.max_group_count;
    for (size_t index = 0; index < stage.inputs.size(); ++index) {
      if (!stage.plan.is_input_partitioned(index)) continue;
      Stage& input = stages_[stage.inputs[index]];
      if (input.plan.output->is_by_bucket) {
        divide_into_passes(input);
      } else {
        input.plan.output->pass_count = options_.pass_count;
        input.shrinks_with_passes = true;
      }
    }
  }

  const StageOptions& options_;
  std::vector<Stage> stages_;
  OperatorId last_operator_id_ = kRootOperator;
};

}  // namespace

Result<std::vector<Stage>> plan_stages(const DistributedPlan& plan, const StageOptions& options) {
  RETURN_IF_ERROR(validate_structure(plan, PlanRole::kRoot));
  std::vector<Stage> stages = StagePlanner(options).plan_root(plan);
  for (const Stage& stage : stages) {
    RETURN_IF_ERROR(validate_stage_plan(stage.plan, stage.table ? stage.table->schema : Schema()));
  }
  return stages;
}

void set_exchange_threshold(ScanPlan& plan, uint64_t threshold) {
  plan.exchange_threshold.reset();
  const bool can_overflow =
      !plan.projections.empty() ||
      std::ranges::contains(plan.aggregates, AggregateKind::kCountDistinct, &Aggregate::kind);
  // A plan with max_group_count should fail early, instead of after an exchange.
  if (plan.is_aggregation && can_overflow && !plan.max_group_count) {
    plan.exchange_threshold = threshold;
  }
}

std::vector<TableHandle> list_tables(const DistributedPlan& plan) {
  std::vector<TableHandle> tables;
  if (plan.table != nullptr) tables.push_back(plan.table);
  if (plan.input != nullptr) tables.append_range(list_tables(*plan.input));
  for (const JoinedPlan& join : plan.joins) {
    if (join.input != nullptr) tables.append_range(list_tables(*join.input));
  }
  std::ranges::sort(tables, {}, &Table::id);
  tables.erase(std::ranges::unique(tables, {}, &Table::id).begin(), tables.end());
  return tables;
}

}  // namespace nyala::client_internal
