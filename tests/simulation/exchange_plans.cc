#include "simulation/exchange_plans.h"

#include "exec/expression_builder.h"
#include "simulation/test_table.h"

namespace nyala::simulation {
namespace {

constexpr Type kBigintType{TypeKind::kInt64};

Expression make_derived_column(size_t index) {
  const ColumnId id{kFirstDerivedColumn.value + static_cast<uint32_t>(index)};
  return make_column_reference({.id = id, .type = kBigintType});
}

/// Returns expressions that identify a row: those that determine its bucket, or others.
std::vector<Expression> draw_row_identity(const Schema& schema, Random& random) {
  if (random.draw_bool(0.5)) {
    return {make_operation(ExpressionKind::kFormatInteger, {TypeKind::kText},
                           {make_column_reference(*schema.find_column(kIdColumn))})};
  }
  std::vector<Expression> columns;
  columns.reserve(schema.key_columns.size());
  for (const ColumnId id : schema.key_columns) {
    columns.push_back(make_column_reference(*schema.find_column(id)));
  }
  return columns;
}

}  // namespace

ScanPlan draw_grouped_plan(const Schema& schema, ScanPlan total, Random& random) {
  const Expression counter = make_column_reference(*schema.find_column(kCounterColumn));
  if (random.draw_bool(0.3)) {
    total.aggregates.push_back(
        {AggregateKind::kCountDistinct, draw_row_identity(schema, random)[0]});
  } else {
    total.projections =
        random.draw_bool(0.5) ? draw_row_identity(schema, random) : std::vector{counter};
  }
  return total;
}

DistributedPlan draw_distributed_plan(const TableHandle& table, const ScanPlan& total,
                                      Random& random) {
  const auto draw_estimate = [&] { return random.draw_bool(0.5) ? 1.0 : 1000.0; };
  const std::vector<Expression> identity = draw_row_identity(table->schema, random);
  const Expression counter = make_column_reference(*table->schema.find_column(kCounterColumn));
  // Each selected row, as its identity and its counter.
  auto rows = std::make_shared<DistributedPlan>(DistributedPlan{
      .table = table,
      .estimated_row_count = draw_estimate(),
      .plan = {.keys = total.keys, .filter = total.filter, .projections = identity}});
  DistributedPlan plan{
      .estimated_row_count = draw_estimate(),
      .plan = {.aggregates = {{AggregateKind::kCount},
                              {AggregateKind::kSum, make_derived_column(identity.size())}},
               .is_aggregation = true}};
  if (random.draw_bool(0.3)) plan.plan.projections = {make_derived_column(identity.size())};
  const double choice = random.draw_fraction();
  if (choice < 0.25) {
    rows->plan.aggregates = {{AggregateKind::kMax, counter}};
    rows->plan.is_aggregation = true;
  } else {
    rows->plan.projections.push_back(counter);
    if (choice < 0.5) rows->first_rows = {static_cast<uint32_t>(identity.size())};
  }
  if (choice < 0.5) {
    plan.input = std::move(rows);
  } else {
    plan.table = table;
    plan.joins = {
        {.input = std::move(rows), .first_column = kFirstDerivedColumn, .keys = identity}};
  }
  return plan;
}

}  // namespace nyala::simulation
