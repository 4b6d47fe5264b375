#include "client/exchange/open_stage.h"

#include <algorithm>

#include "common/type_categories.h"
#include "exec/expression_builder.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::client_internal {
namespace {

using enum ExpressionKind;

template <class Predicate>
bool contains_node(const Expression& expression, const Predicate& is_match) {
  return is_match(expression) ||
         std::ranges::any_of(expression.arguments, [&](const auto& argument) {
           return contains_node(argument, is_match);
         });
}

bool can_fail(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    const bool is_widening = node.kind == kCast && is_subtype(node.arguments[0].type, node.type);
    return exec::can_operation_fail(node.kind) && !is_widening;
  });
}

/// True if `expression` has the values of `column`, with the same key encoding.
bool is_column(const Expression& expression, ColumnId column) {
  if (expression.kind != kCast) return expression.kind == kColumn && expression.column == column;
  const Expression& argument = expression.arguments[0];
  return is_subtype(argument.type, expression.type) && is_column(argument, column);
}

std::optional<Expression> combine_conjuncts(std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return std::nullopt;
  if (conjuncts.size() == 1) return std::move(conjuncts[0]);
  return make_predicate(kAnd, std::move(conjuncts));
}

std::vector<Expression> list_columns(const Schema& schema,
                                     std::span<const Expression> expressions) {
  std::set<ColumnId> ids;
  for (const Expression& expression : expressions) {
    contains_node(expression, [&](const Expression& node) {
      if (node.kind == kColumn) ids.insert(node.column);
      return false;
    });
  }
  std::vector<Expression> columns;
  for (const ColumnSchema& column : schema.columns) {
    if (ids.contains(column.id)) columns.push_back(make_column_reference(column));
  }
  return columns;
}

}  // namespace

OpenStage::OpenStage(TableHandle table, std::optional<std::vector<std::string>> keys)
    : stage_{.table = std::move(table), .table_plan = {.keys = std::move(keys)}},
      schema_(stage_.table->schema) {}

OpenStage::OpenStage(PartitionSource source, const Stage& producer, size_t producer_index)
    : stage_{.inputs = {producer_index}}, schema_(make_source_schema(source)) {
  const StageOutput& output = *producer.plan.output;
  if (output.is_by_bucket) source.partitions_per_bucket = output.partition_count;
  stage_.plan.source = std::move(source);
}

bool OpenStage::has_columns(const Expression& expression) const {
  return !contains_node(expression, [&](const Expression& node) {
    return node.kind == kCopyIndex ||
           (node.kind == kColumn && schema_.find_column(node.column) == nullptr);
  });
}

std::optional<std::vector<size_t>> OpenStage::find_hashed_columns(
    std::span<const Expression> expressions) const {
  if (stage_.table == nullptr) return std::nullopt;
  std::vector<size_t> positions;
  for (const ColumnId column :
       std::span(schema_.key_columns).first(stage_.table->partition_schema.hash_column_count)) {
    const auto found = std::ranges::find_if(
        expressions, [&](const Expression& expression) { return is_column(expression, column); });
    if (found == expressions.end()) return std::nullopt;
    positions.push_back(found - expressions.begin());
  }
  return positions;
}

std::vector<Expression> OpenStage::list_used_columns(
    std::span<const Expression> expressions) const {
  std::vector<Expression> users = conjuncts_;
  users.append_range(expressions);
  return list_columns(schema_, users);
}

void OpenStage::add_filter(const std::optional<Expression>& filter) {
  if (!filter) return;
  if (filter->kind != kAnd) return conjuncts_.push_back(*filter);
  for (const Expression& conjunct : filter->arguments) add_filter(conjunct);
}

std::optional<Expression> OpenStage::take_early_filter(std::vector<Expression>& conjuncts) const {
  std::vector<Expression> early_conjuncts;
  std::vector<Expression> late_conjuncts;
  for (Expression& conjunct : conjuncts) {
    // An earlier conjunct may be what prevents the error.
    const bool is_early = has_columns(conjunct) && (late_conjuncts.empty() || !can_fail(conjunct));
    (is_early ? early_conjuncts : late_conjuncts).push_back(std::move(conjunct));
  }
  conjuncts = std::move(late_conjuncts);
  return combine_conjuncts(std::move(early_conjuncts));
}

std::optional<Expression> OpenStage::copy_early_filter() const {
  if (!stage_.plan.joins.empty()) return stage_.plan.joins[0].filter;
  std::vector<Expression> conjuncts = conjuncts_;
  return take_early_filter(conjuncts);
}

std::optional<Expression> OpenStage::take_late_filter() {
  std::vector<Expression> conjuncts = std::exchange(conjuncts_, {});
  add_filter(take_early_filter(conjuncts));
  return combine_conjuncts(std::move(conjuncts));
}

void OpenStage::add_join(StageJoin join, size_t build_stage_index) {
  join.filter = take_early_filter(conjuncts_);
  if (returns_build_columns(join.kind))
    append_columns(schema_, join.first_column, join.build_types);
  stage_.plan.joins.push_back(std::move(join));
  stage_.inputs.push_back(build_stage_index);
}

Stage OpenStage::close_stage(ScanPlan plan, std::optional<StageOutput> output) && {
  if (stage_.table != nullptr) {
    std::vector<Expression> expressions = list_output_expressions(plan);
    expressions.append_range(conjuncts_);
    for (const StageJoin& join : stage_.plan.joins) {
      expressions.append_range(join.keys);
      if (join.filter) expressions.push_back(*join.filter);
      if (join.condition) expressions.push_back(*join.condition);
    }
    stage_.table_plan.projections = list_columns(stage_.table->schema, expressions);
    stage_.table_plan.filter = copy_early_filter();
  }
  plan.keys.reset();
  plan.filter = combine_conjuncts(std::move(conjuncts_));
  plan.allows_group_pruning = false;
  stage_.plan.plan = std::move(plan);
  stage_.plan.output = std::move(output);
  return std::move(stage_);
}

std::vector<Expression> list_output_expressions(const ScanPlan& plan) {
  std::vector<Expression> expressions = plan.projections;
  for (const Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) expressions.push_back(*aggregate.argument);
    if (aggregate.filter) expressions.push_back(*aggregate.filter);
  }
  return expressions;
}

}  // namespace nyala::client_internal
