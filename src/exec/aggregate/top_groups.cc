#include "exec/aggregate/top_groups.h"

#include <algorithm>

#include "exec/expression_builder.h"

namespace nyala {

bool is_prunable_plan(const ScanPlan& plan) {
  if (!plan.is_aggregation || plan.projections.empty() || plan.sort_keys.empty() ||
      plan.limit == 0 || plan.group_filter) {
    return false;
  }
  const SortKey& key = plan.sort_keys[0];
  if (!key.is_descending || key.output_index < plan.projections.size()) return false;
  const AggregateKind kind = plan.aggregates[key.output_index - plan.projections.size()].kind;
  return kind == AggregateKind::kCount || kind == AggregateKind::kSum;
}

bool can_select_groups_by_tablet(const ScanPlan& plan, const Schema& schema,
                                 const PartitionSchema& partition_schema) {
  if (!plan.is_aggregation || (!plan.limit && !plan.group_filter)) return false;
  const auto is_group_key = [&](ColumnId column) {
    return std::ranges::any_of(plan.projections, [&](const Expression& key) {
      return key.kind == ExpressionKind::kColumn && key.column == column;
    });
  };
  const std::span key_columns = schema.key_columns;
  const std::optional<uint32_t> range_index = partition_schema.range_key_index;
  return std::ranges::all_of(key_columns.first(partition_schema.hash_column_count), is_group_key) &&
         (!range_index || is_group_key(key_columns[*range_index]));
}

ScanPlan restrict_to_groups(ScanPlan plan, const ColumnBatch& keys) {
  using enum ExpressionKind;
  std::vector<Expression> conjuncts;
  if (plan.filter) conjuncts.push_back(*std::move(plan.filter));
  for (size_t index = 0; index < keys.columns.size(); ++index) {
    const Expression& key = plan.projections[index];
    std::vector<Value> values;
    for (size_t row = 0; row < keys.row_count; ++row) {
      values.push_back(copy_value(keys.columns[index].get_value(row)));
    }
    const bool has_null = std::erase(values, Value()) > 0;
    Expression is_listed = make_predicate(kIn, {key}, std::move(values));
    conjuncts.push_back(
        has_null ? make_predicate(kOr, {make_predicate(kIsNull, {key}), std::move(is_listed)})
                 : std::move(is_listed));
  }
  plan.filter = make_predicate(kAnd, std::move(conjuncts));
  return plan;
}

}  // namespace nyala
