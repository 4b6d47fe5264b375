#include "exec/query/aggregation_split.h"

#include <algorithm>
#include <span>

#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr Type kCountType{TypeKind::kInt64};

/// True if the aggregate can be computed from its results for subsets.
bool is_decomposable(const Aggregate& aggregate) {
  return aggregate.kind != AggregateKind::kCountDistinct &&
         aggregate.kind != AggregateKind::kSquaredDeviation;
}

Expression make_choice(Expression condition, Expression result, Value default_value) {
  const Type type = result.type;
  return make_operation(
      kCase, type,
      {std::move(condition), std::move(result), make_constant(type, std::move(default_value))});
}

/// Returns the argument, or 1 without one, and NULL for a row that the aggregate's filter rejects.
Expression make_filtered_argument(const Aggregate& aggregate) {
  Expression argument = aggregate.argument.value_or(make_constant(kCountType, int64_t{1}));
  return aggregate.filter ? make_choice(*aggregate.filter, std::move(argument), {}) : argument;
}

/// Returns the index of `expression` in `expressions` from first_index on, adding it if necessary.
size_t add_expression(Expression expression, std::vector<Expression>& expressions,
                      size_t first_index) {
  const std::span candidates = std::span(expressions).subspan(first_index);
  const size_t index =
      first_index + (std::ranges::find(candidates, expression) - candidates.begin());
  if (index == expressions.size()) expressions.push_back(std::move(expression));
  return index;
}

/// Returns the aggregate that combines the results of `aggregate` in column `index`.
Aggregate make_combination(const Aggregate& aggregate, size_t index) {
  return {aggregate.kind == AggregateKind::kCount ? AggregateKind::kSum : aggregate.kind,
          make_input_reference(index, get_aggregate_type(aggregate))};
}

Expression replace_columns(Expression expression, std::span<const Expression> replacements) {
  if (expression.kind == kColumn) return replacements[expression.column.value - 1];
  for (Expression& argument : expression.arguments) {
    argument = replace_columns(std::move(argument), replacements);
  }
  return expression;
}

/// Gives `last`, whose outputs correspond to those of `source`, its group filter and top N.
/// Returns the projections that convert those outputs: a sum of counts is a decimal, or NULL.
std::vector<Expression> finish_aggregation(const ScanPlan& source, ScanPlan& last) {
  const std::vector<Type> source_types = get_output_types(source);
  std::vector<Expression> outputs = make_identity_plan(get_output_types(last)).projections;
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (outputs[index].type == source_types[index]) continue;
    outputs[index] = make_operation(kCast, kCountType, {std::move(outputs[index])});
    if (!source.projections.empty()) continue;
    outputs[index] = make_operation(
        kCoalesce, kCountType, {std::move(outputs[index]), make_constant(kCountType, int64_t{0})});
  }
  if (source.group_filter) last.group_filter = replace_columns(*source.group_filter, outputs);
  last.sort_keys = source.sort_keys;
  last.limit = source.limit;
  return outputs;
}

std::vector<Expression> reference_keys(const ScanPlan& plan, size_t key_count) {
  return make_identity_plan(std::span<const Type>(get_output_types(plan)).first(key_count))
      .projections;
}

/// Returns the plan that computes the aggregates of `source` from the rows of `partial`, to which
/// it adds their inputs.
ScanPlan move_aggregates(const ScanPlan& source, ScanPlan& partial) {
  const size_t key_count = source.projections.size();
  ScanPlan merge{.projections = reference_keys(partial, key_count), .is_aggregation = true};
  const auto is_combined = [&](const Aggregate& aggregate) {
    return partial.is_aggregation && is_decomposable(aggregate);
  };
  for (const Aggregate& aggregate : source.aggregates) {
    Aggregate& merged = merge.aggregates.emplace_back(aggregate.kind);
    if (is_combined(aggregate)) continue;
    const Expression argument = make_filtered_argument(aggregate);
    merged.argument = make_input_reference(add_expression(argument, partial.projections, key_count),
                                           argument.type);
  }
  for (size_t index = 0; index < source.aggregates.size(); ++index) {
    const Aggregate& aggregate = source.aggregates[index];
    if (!is_combined(aggregate)) continue;
    merge.aggregates[index] =
        make_combination(aggregate, partial.projections.size() + partial.aggregates.size());
    partial.aggregates.push_back(aggregate);
  }
  return merge;
}

}  // namespace

SplitAggregation split_aggregation(const ScanPlan& plan) {
  SplitAggregation split;
  split.partial = {.keys = plan.keys,
                   .filter = plan.filter,
                   .projections = plan.projections,
                   .is_aggregation = !std::ranges::contains(
                       plan.aggregates, AggregateKind::kSquaredDeviation, &Aggregate::kind)};
  split.merge = move_aggregates(plan, split.partial);
  ScanPlan* last = &split.merge;
  if (split.partial.is_aggregation &&
      split.partial.projections.size() == plan.projections.size() + 1) {
    // The only distinct argument becomes a key, so that even one group is counted in parallel.
    last = &split.final_plans.emplace_back(std::move(split.merge));
    split.merge = {.projections = reference_keys(split.partial, plan.projections.size() + 1),
                   .is_aggregation = true};
    for (Aggregate& aggregate : last->aggregates) {
      if (aggregate.kind == AggregateKind::kCountDistinct) {
        aggregate.kind = AggregateKind::kCount;
      } else {
        split.merge.aggregates.push_back(aggregate);
        aggregate.argument->type = get_aggregate_type(aggregate);
      }
    }
  }
  split.key_count = split.merge.projections.size();
  std::vector<Expression> outputs = finish_aggregation(plan, *last);
  if (plan.limit || get_output_types(*last) != get_output_types(plan)) {
    split.final_plans.push_back(
        {.projections = std::move(outputs), .sort_keys = plan.sort_keys, .limit = plan.limit});
  }
  return split;
}

bool is_partial_plan(const ScanPlan& plan) {
  return !plan.limit && !plan.group_filter && std::ranges::all_of(plan.aggregates, is_decomposable);
}

ScanPlan make_single_row_plan(const ScanPlan& plan) {
  ScanPlan result{.filter = plan.filter, .projections = plan.projections};
  for (const Aggregate& aggregate : plan.aggregates) {
    Expression value = make_filtered_argument(aggregate);
    if (aggregate.kind == AggregateKind::kCount && (aggregate.argument || aggregate.filter)) {
      value = make_choice(make_predicate(kIsNull, {std::move(value)}),
                          make_constant(kCountType, int64_t{0}), int64_t{1});
    }
    result.projections.push_back(std::move(value));
  }
  return result;
}

}  // namespace nyala
