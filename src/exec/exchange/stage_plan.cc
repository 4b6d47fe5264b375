#include "exec/exchange/stage_plan.h"

#include <algorithm>

#include "common/expression_validation.h"
#include "common/limits.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"

namespace nyala {
namespace {

constexpr size_t kMaxRowColumnCount = 4 * kMaxColumnCount;

Result<void> check_condition(bool condition, std::string_view defect) {
  if (condition) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid stage plan: {}", defect);
}

Result<void> validate_row_aggregation(const ScanPlan& aggregation, std::span<const Type> types) {
  Schema schema;
  append_columns(schema, ColumnId{1}, types);
  RETURN_IF_ERROR(validate_scan_plan(aggregation, schema));
  return check_condition(aggregation.is_aggregation && !aggregation.allows_group_pruning &&
                             !aggregation.exchange_threshold,
                         "the aggregation of a partition is absent or may drop groups");
}

std::vector<Type> get_source_types(const PartitionSource& source) {
  const bool returns_groups = source.aggregation && !source.has_partial_groups;
  return returns_groups ? get_output_types(*source.aggregation) : source.row_types;
}

/// Returns make_source_schema.
Result<Schema> validate_source(const PartitionSource& source) {
  const std::vector<Type>& types = source.row_types;
  RETURN_IF_ERROR(check_condition(types.size() <= kMaxRowColumnCount, "too many source columns"));
  if (source.aggregation) RETURN_IF_ERROR(validate_row_aggregation(*source.aggregation, types));
  if (const std::optional<FirstRowSelection>& selection = source.first_rows) {
    const auto is_column = [&](const SortKey& key) { return key.output_index < types.size(); };
    RETURN_IF_ERROR(check_condition(!source.aggregation && selection->key_count > 0 &&
                                        selection->key_count <= types.size() &&
                                        std::ranges::all_of(selection->sort_keys, is_column),
                                    "first_rows refers to an absent column"));
  }
  RETURN_IF_ERROR(check_condition(source.columns.size() == get_source_types(source).size() &&
                                      source.partitions_per_bucket > 0 &&
                                      (source.aggregation || !source.has_partial_groups),
                                  "the source is inconsistent"));
  return make_source_schema(source);
}

Result<void> check_distinct_ids(const Schema& schema) {
  std::vector<ColumnId> ids;
  ids.reserve(schema.columns.size());
  for (const ColumnSchema& column : schema.columns) ids.push_back(column.id);
  std::ranges::sort(ids);
  return check_condition(std::ranges::adjacent_find(ids) == ids.end(), "a column ID is used twice");
}

/// Adds the columns that `join` returns to `schema`.
Result<void> validate_join(const StageJoin& join, Schema& schema) {
  RETURN_IF_ERROR(check_condition(!join.keys.empty() &&
                                      join.keys.size() <= join.build_types.size() &&
                                      join.build_types.size() <= kMaxRowColumnCount,
                                  "a join has no key, or too few or too many build columns"));
  RETURN_IF_ERROR(validate_scan_plan({.filter = join.filter, .projections = join.keys}, schema));
  Schema joined_schema = schema;
  append_columns(joined_schema, join.first_column, join.build_types);
  RETURN_IF_ERROR(check_distinct_ids(joined_schema));
  RETURN_IF_ERROR(validate_scan_plan(
      {.filter = join.condition, .projections = make_key_equalities(join)}, joined_schema));
  if (returns_build_columns(join.kind)) schema = std::move(joined_schema);
  return {};
}

Result<void> validate_output(const StageOutput& output, ScanPlan plan, const Schema& schema) {
  if (plan.copy_count <= kMaxCopyCount) plan.copy_count = std::min(plan.copy_count, 1U);
  RETURN_IF_ERROR(validate_scan_plan(plan, schema));
  const auto is_output = [&](uint32_t index) { return index < plan.projections.size(); };
  RETURN_IF_ERROR(check_condition(
      !plan.limit && output.partition_count > 0 && output.partition_count <= kMaxPartitionCount &&
          output.pass_index < output.pass_count &&
          std::ranges::all_of(output.key_indexes, is_output),
      "the output has a limit, or an invalid partition_count, pass_index or key index"));
  if (!output.combiner) return {};
  return validate_row_aggregation(*output.combiner, get_output_types(plan));
}

}  // namespace

ScanPlan replace_distinct_counts(ScanPlan plan) {
  for (Aggregate& aggregate : plan.aggregates) {
    if (aggregate.kind != AggregateKind::kCountDistinct) continue;
    // Without a filter, the other counts would take it for the count of all rows.
    aggregate = {.filter = make_constant(kBooleanType, int64_t{1})};
  }
  return plan;
}

void append_columns(Schema& schema, ColumnId first_column, std::span<const Type> types) {
  for (const Type type : types) {
    schema.columns.push_back({.id = ColumnId{first_column.value++}, .type = type});
  }
}

Schema make_source_schema(const PartitionSource& source) {
  Schema schema;
  for (const Type type : get_source_types(source)) {
    schema.columns.push_back({.id = source.columns[schema.columns.size()], .type = type});
  }
  return schema;
}

std::vector<Expression> make_key_equalities(const StageJoin& join) {
  std::vector<Expression> equalities;
  for (uint32_t index = 0; index < join.keys.size(); ++index) {
    const ColumnSchema column{.id = ColumnId{join.first_column.value + index},
                              .type = join.build_types[index]};
    equalities.push_back(
        make_predicate(ExpressionKind::kEqual, {join.keys[index], make_column_reference(column)}));
  }
  return equalities;
}

Result<void> validate_stage_plan(const StagePlan& stage, const Schema& table_schema) {
  ASSIGN_OR_RETURN(Schema schema, stage.source ? validate_source(*stage.source) : table_schema);
  RETURN_IF_ERROR(check_distinct_ids(schema));
  RETURN_IF_ERROR(
      check_condition(stage.joins.size() <= kMaxStageJoinCount && !stage.plan.allows_group_pruning,
                      "too many joins, or allows_group_pruning"));
  for (const StageJoin& join : stage.joins) RETURN_IF_ERROR(validate_join(join, schema));
  return stage.output ? validate_output(*stage.output, stage.plan, schema)
                      : validate_scan_plan(stage.plan, schema);
}

}  // namespace nyala
