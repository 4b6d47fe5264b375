#include "client/exchange/row_aggregation.h"

#include <algorithm>
#include <map>

#include "exec/expression_builder.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::client_internal {
namespace {

/// The argument must not be evaluated for the rows that the filter excludes.
Expression make_filtered_argument(const Aggregate& aggregate) {
  const Expression& argument = *aggregate.argument;
  if (!aggregate.filter) return argument;
  return make_operation(ExpressionKind::kCase, argument.type,
                        {*aggregate.filter, argument, make_constant(argument.type, {})});
}

bool is_distinct_count(const Aggregate& aggregate) {
  return aggregate.kind == AggregateKind::kCountDistinct;
}

void remove_input(Aggregate& aggregate) {
  if (aggregate.argument) aggregate.argument = make_constant(aggregate.argument->type, {});
  aggregate.filter = make_constant(kBooleanType, int64_t{0});
}

bool has_no_input(const Aggregate& aggregate) {
  return aggregate.filter == make_constant(kBooleanType, int64_t{0});
}

}  // namespace

RowAggregation divide_aggregation(const ScanPlan& plan) {
  RowAggregation division{.aggregation = {.is_aggregation = true,
                                          .sort_keys = plan.sort_keys,
                                          .limit = plan.limit,
                                          .group_filter = plan.group_filter}};
  // Bytes tell -0 from 0, which the equality of expressions does not.
  std::map<std::string, uint32_t> ids_by_encoding;
  const auto add_column = [&](const Expression& expression) {
    std::string encoding;
    ByteWriter writer(encoding);
    write_expression(writer, expression);
    const auto [entry, is_new] =
        ids_by_encoding.try_emplace(std::move(encoding), division.columns.size() + 1);
    if (is_new) division.columns.push_back(expression);
    return make_column_reference({.id = ColumnId{entry->second}, .type = expression.type});
  };
  for (const Expression& key : plan.projections) {
    const Expression& column = division.aggregation.projections.emplace_back(add_column(key));
    division.key_indexes.push_back(column.column.value - 1);
  }
  for (Aggregate aggregate : plan.aggregates) {
    if (has_no_input(aggregate)) {
      remove_input(aggregate);
    } else if (aggregate.argument) {
      aggregate = {aggregate.kind, add_column(make_filtered_argument(aggregate))};
    } else if (aggregate.filter) {
      aggregate.filter = add_column(*aggregate.filter);
    }
    division.aggregation.aggregates.push_back(std::move(aggregate));
  }
  return division;
}

ScanPlan make_partial_aggregation(const RowAggregation& division) {
  const auto restore_column = [&](Expression& expression) {
    if (expression.kind != ExpressionKind::kColumn) return;
    expression = division.columns[expression.column.value - 1];
  };
  ScanPlan plan{.projections = division.aggregation.projections,
                .aggregates = division.aggregation.aggregates,
                .is_aggregation = true};
  for (Expression& key : plan.projections) {
    restore_column(key);
    // The partial result must have the start of a time bin, as a column does, and not its index.
    if (exec::is_binned_key(key)) key = make_operation(ExpressionKind::kCast, key.type, {key});
  }
  for (Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) restore_column(*aggregate.argument);
    if (aggregate.filter) restore_column(*aggregate.filter);
  }
  return plan;
}

std::vector<RowAggregation> divide_distinct_counts(const ScanPlan& plan) {
  const std::vector<Aggregate> aggregates = divide_aggregation(plan).aggregation.aggregates;
  std::vector<RowAggregation> divisions;
  for (auto distinct = aggregates.begin(); distinct != aggregates.end(); ++distinct) {
    if (!is_distinct_count(*distinct) || has_no_input(*distinct) ||
        std::ranges::find(aggregates, *distinct) != distinct) {
      continue;
    }
    ScanPlan part = plan;
    for (size_t index = 0; index < aggregates.size(); ++index) {
      const bool has_input =
          is_distinct_count(aggregates[index]) ? aggregates[index] == *distinct : divisions.empty();
      if (!has_input) remove_input(part.aggregates[index]);
    }
    RowAggregation& division = divisions.emplace_back(divide_aggregation(part));
    const Aggregate& divided = division.aggregation.aggregates[distinct - aggregates.begin()];
    division.key_indexes.push_back(divided.argument->column.value - 1);
  }
  return divisions;
}

}  // namespace nyala::client_internal
