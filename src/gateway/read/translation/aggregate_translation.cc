#include "gateway/read/translation/aggregate_translation.h"

#include <algorithm>

#include "exec/plan/plan_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/percentiles.h"
#include "gateway/read/translation/numeric_functions.h"

extern "C" {
#include <access/transam.h>
#include <utils/numeric.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

bool is_extremum(const OutputColumn& output) {
  return output.function == AggregateFunction::kMin || output.function == AggregateFunction::kMax;
}

void add_sum(ScanPlan& plan, Operand argument, const std::optional<Expression>& filter,
             OutputColumn& output) {
  Expression& value = argument.value;
  if (value.type == kIntervalType) {
    // PostgreSQL adds the days and the times of intervals separately, and prints them so.
    value = cast_expression(std::move(value), kBigintType);
    Expression days = make_bigint_operation(ExpressionKind::kDivide, value, kMicrosecondsPerDay);
    output.day_count_index =
        add_plan_aggregate(plan, {AggregateKind::kSum, std::move(days), filter});
  }
  require_support(is_exact(value.type) || is_float(value.type));
  if (argument.display_scale) {
    Expression is_added = combine_predicates(
        ExpressionKind::kAnd, make_arguments(filter.value_or(make_boolean(true)),
                                             negate_predicate(make_null_test(value))));
    output.display_scale_index = add_plan_aggregate(
        plan, {AggregateKind::kMax, std::move(argument.display_scale), std::move(is_added)});
  }
  if (output.function == AggregateFunction::kAverage) {
    output.count_index = add_plan_aggregate(plan, {AggregateKind::kCount, value, filter});
  }
  output.value_index = add_plan_aggregate(plan, {AggregateKind::kSum, std::move(value), filter});
}

void add_variance(ScanPlan& plan, Operand argument, const std::optional<Expression>& filter,
                  OutputColumn& output) {
  const Expression& value = argument.value;
  require_support(!argument.display_scale);
  output.count_index = add_plan_aggregate(plan, {AggregateKind::kCount, value, filter});
  if (is_float(value.type)) {
    output.value_index =
        add_plan_aggregate(plan, {AggregateKind::kSquaredDeviation, value, filter});
    return;
  }
  const Type square_type =
      make_decimal_type(2 * get_integer_digit_count(value.type), 2 * value.type.scale);
  output.sum_of_squares_index = add_plan_aggregate(
      plan, {AggregateKind::kSum, make_node(ExpressionKind::kMultiply, square_type, value, value),
             filter});
  output.value_index = add_plan_aggregate(plan, {AggregateKind::kSum, value, filter});
}

/// Adds an aggregate of an argument that has_stored_text.
void add_text_aggregate(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call,
                        const std::optional<Expression>& filter, OutputColumn& output) {
  const Expr* argument = linitial_node(TargetEntry, call.args)->expr;
  const auto add_output = [&](AggregateKind kind, Expression value) {
    return add_plan_aggregate(plan, {kind, std::move(value), filter});
  };
  const bool is_distinct = call.aggdistinct != NIL;
  if (output.function == AggregateFunction::kCount) {
    if (is_distinct) require_bytewise_equality(call.inputcollid);
    output.value_index = is_distinct ? add_output(AggregateKind::kCountDistinct,
                                                  translator.translate_group_key(argument).value)
                                     : add_output(AggregateKind::kCount,
                                                  translator.translate_typed_text(argument).value);
    return;
  }
  require_support(translator.find_typed_text_form(argument) != TextForm::kNone);
  output.is_stored_text = true;
  if (is_extremum(output)) {
    output.value_index = add_output(
        output.function == AggregateFunction::kMin ? AggregateKind::kMin : AggregateKind::kMax,
        translator.translate_sort_key(argument, /*appends_text=*/true));
    return;
  }
  require_support(!is_distinct);
  const Expression text = translator.translate_typed_text(argument).value;
  output.value_index = add_output(
      output.type == NUMERICOID ? AggregateKind::kNumericSum : AggregateKind::kIntervalSum, text);
  if (output.function != AggregateFunction::kSum)
    output.count_index = add_output(AggregateKind::kCount, text);
  if (output.function != AggregateFunction::kVariance) return;
  output.variance_kind = *find_variance_kind(get_builtin_function_name(call.aggfnoid));
  output.sum_of_squares_index = add_output(
      AggregateKind::kNumericSum, make_numeric_arithmetic(ExpressionKind::kMultiply, text, text));
}

template <class Integer>
Integer narrow_sum(Int128 sum, int sqlstate, const char* type_name) {
  const auto narrow = static_cast<Integer>(sum);
  if (narrow != sum) ereport(ERROR, errcode(sqlstate), errmsg("%s out of range", type_name));
  return narrow;
}

Datum make_interval_datum(Int128 microseconds, Int128 days) {
  auto* interval = palloc0_object(Interval);
  interval->day = narrow_sum<int32>(days, ERRCODE_DATETIME_VALUE_OUT_OF_RANGE, "interval");
  interval->time = narrow_sum<int64>(microseconds - days * kMicrosecondsPerDay,
                                     ERRCODE_DATETIME_VALUE_OUT_OF_RANGE, "interval");
  return IntervalPGetDatum(interval);
}

Datum make_value_datum(const Column& column, size_t row) {
  if (column.get_type() != kIntervalType) return make_datum(column, row);
  const int64_t microseconds = column.get_int64(row);
  if (!TIMESTAMP_NOT_FINITE(microseconds)) {
    return make_interval_datum(microseconds, microseconds / kMicrosecondsPerDay);
  }
  auto* interval = palloc_object(Interval);
  if (microseconds > 0) {
    INTERVAL_NOEND(interval);
  } else {
    INTERVAL_NOBEGIN(interval);
  }
  return IntervalPGetDatum(interval);
}

/// Requires a display_scale_index.
Datum make_scaled_datum(const OutputColumn& output, const ColumnBatch& batch, size_t row) {
  const Column& values = batch.columns[output.value_index];
  const Type type = values.get_type();
  const auto scale = static_cast<int>(batch.columns[*output.display_scale_index].get_int64(row));
  if (scale > type.scale || get_physical_type(type) != PhysicalType::kInt128) {
    return DirectFunctionCall2(numeric_round, make_datum(values, row), Int32GetDatum(scale));
  }
  return make_numeric_datum(values.get_int128(row) / get_power_of_ten(type.scale - scale), scale);
}

Datum make_sum_datum(const OutputColumn& output, const ColumnBatch& batch, size_t row) {
  const Column& sums = batch.columns[output.value_index];
  switch (output.type) {
    case FLOAT4OID:
      return DirectFunctionCall1(dtof, Float8GetDatum(sums.get_double(row)));
    case FLOAT8OID:
      return Float8GetDatum(sums.get_double(row));
    case INT8OID:
      return Int64GetDatum(
          narrow_sum<int64>(sums.get_int128(row), ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE, "bigint"));
    case INTERVALOID:
      return make_interval_datum(sums.get_int128(row),
                                 batch.columns[*output.day_count_index].get_int128(row));
    default:
      break;
  }
  return output.display_scale_index ? make_scaled_datum(output, batch, row) : make_datum(sums, row);
}

/// Divides as the final functions of PostgreSQL's avg do.
Datum make_average_datum(Oid type, Datum sum, int64_t count) {
  const auto divisor = static_cast<double>(count);
  // PostgreSQL starts this sum at 0, so it is never -0.
  if (type == FLOAT8OID) return Float8GetDatum((0.0 + DatumGetFloat8(sum)) / divisor);
  if (type == INTERVALOID) return DirectFunctionCall2(interval_div, sum, Float8GetDatum(divisor));
  return DirectFunctionCall2(numeric_div, sum, NumericGetDatum(int64_to_numeric(count)));
}

NullableDatum make_variance_datum(const OutputColumn& output, const ColumnBatch& batch,
                                  size_t row) {
  const Column& values = batch.columns[output.value_index];
  const int64_t count = batch.columns[*output.count_index].get_int64(row);
  if (!output.sum_of_squares_index) {
    return compute_float_variance(output.variance_kind, count, values.get_double(row));
  }
  return compute_numeric_variance(output.variance_kind, count, make_datum(values, row),
                                  make_datum(batch.columns[*output.sum_of_squares_index], row));
}

NullableDatum parse_text_output(const OutputColumn& output, const ColumnBatch& batch, size_t row) {
  StoredTextParser parser(resolve_column_type(output.type, -1));
  std::string_view text = batch.columns[output.value_index].get_bytes(row);
  if (is_extremum(output)) text.remove_prefix(text.find(' ') + 1);
  const Datum value = parser.parse_text(text);
  if (!output.count_index) return {value};
  const int64_t count = batch.columns[*output.count_index].get_int64(row);
  if (!output.sum_of_squares_index) return {make_average_datum(output.type, value, count)};
  return compute_numeric_variance(
      output.variance_kind, count, value,
      parser.parse_text(batch.columns[*output.sum_of_squares_index].get_bytes(row)));
}

}  // namespace

uint32_t add_plan_aggregate(ScanPlan& plan, Aggregate aggregate) {
  return plan.projections.size() + add_distinct_element(plan.aggregates, std::move(aggregate));
}

AggregateFunction classify_aggregate(const Aggref& call) {
  if (call.aggfnoid >= FirstGenbkiObjectId) return AggregateFunction::kOther;
  const std::string_view name = get_func_name(call.aggfnoid);
  if (name == "count") return AggregateFunction::kCount;
  if (name == "sum") return AggregateFunction::kSum;
  if (name == "avg") return AggregateFunction::kAverage;
  if (name == "min" || name == "bool_and" || name == "every") return AggregateFunction::kMin;
  if (name == "max" || name == "bool_or") return AggregateFunction::kMax;
  if (name == "percentile_disc" || name == "percentile_cont") return AggregateFunction::kPercentile;
  return find_variance_kind(name) ? AggregateFunction::kVariance : AggregateFunction::kOther;
}

OutputColumn add_group_key(ScanPlan& plan, ExpressionTranslator& translator, const Node* key,
                           bool is_regrouped) {
  const ColumnType type = pg_call([&] { return resolve_expression_type(key); });
  if (translator.has_stored_text(key) && type.text_form != TextForm::kOther) {
    Operand text =
        is_regrouped ? translator.translate_typed_text(key) : translator.translate_group_key(key);
    // add_groups cannot recover the value from a sort key that has been folded to a constant.
    if (is_constant(text.value)) text = translator.translate_typed_text(key);
    return {.type = type.base.oid,
            .is_stored_text = true,
            .value_index = add_distinct_element(plan.projections, std::move(text.value))};
  }
  Operand operand = translator.translate_group_key(key);
  require_support(!operand.display_scale);
  require_bytewise_equality(pg_call([&] { return exprCollation(key); }));
  return {.value_index = add_distinct_element(plan.projections, std::move(operand.value))};
}

OutputColumn add_aggregate(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call) {
  OutputColumn output{.function = pg_call([&] { return classify_aggregate(call); }),
                      .type = call.aggtype};
  const bool is_percentile = output.function == AggregateFunction::kPercentile;
  require_support(output.function != AggregateFunction::kOther &&
                  (call.aggorder == NIL || is_percentile));
  std::optional<Expression> filter;
  if (call.aggfilter != nullptr) filter = translator.translate_expression(call.aggfilter).value;
  if (call.aggstar) {
    output.value_index = add_plan_aggregate(plan, {AggregateKind::kCount, {}, std::move(filter)});
    return output;
  }
  const ExpressionTranslator::GuardScope guards(translator);
  if (filter) translator.add_guard(ExpressionTranslator::GuardKind::kTrue, *filter);
  if (is_percentile) {
    add_percentile(plan, translator, call, filter, output);
    return output;
  }
  const Expr* argument_node = linitial_node(TargetEntry, call.args)->expr;
  if (translator.has_stored_text(argument_node)) {
    add_text_aggregate(plan, translator, call, filter, output);
    return output;
  }
  Operand argument = translator.translate_expression(argument_node);
  const bool is_distinct = call.aggdistinct != NIL;
  AggregateKind kind = AggregateKind::kCount;
  if (output.function == AggregateFunction::kCount) {
    if (is_distinct) require_bytewise_equality(call.inputcollid);
    if (is_distinct) kind = AggregateKind::kCountDistinct;
  } else if (output.function == AggregateFunction::kMin ||
             output.function == AggregateFunction::kMax) {
    require_support(!argument.display_scale);
    require_bytewise_order(call.inputcollid);
    kind = output.function == AggregateFunction::kMin ? AggregateKind::kMin : AggregateKind::kMax;
  } else if (output.function == AggregateFunction::kVariance) {
    require_support(!is_distinct);
    output.variance_kind = *find_variance_kind(get_builtin_function_name(call.aggfnoid));
    add_variance(plan, std::move(argument), filter, output);
    return output;
  } else {
    require_support(!is_distinct);
    add_sum(plan, std::move(argument), filter, output);
    return output;
  }
  output.value_index =
      add_plan_aggregate(plan, {kind, std::move(argument.value), std::move(filter)});
  return output;
}

std::vector<OutputColumn> add_groups(ScanPlan& plan, ExpressionTranslator& translator,
                                     const ScanDescription& description) {
  std::vector<OutputColumn> outputs;
  foreach_ptr(Node, key, description.group_keys) {
    outputs.push_back(add_group_key(plan, translator, key, description.is_regrouped));
  }
  if (description.is_grouped && plan.projections.empty()) {
    plan.projections.push_back(make_boolean(true));
  }
  for (OutputColumn& output : outputs) {
    // The servers return 0 as the key of a group of -0. The minimum is one of the group's values.
    const Expression& key = plan.projections[output.value_index];
    if (is_float(key.type))
      output.value_index = add_plan_aggregate(plan, {AggregateKind::kMin, key});
    if (key.kind == ExpressionKind::kNumericSortKey || key.kind == ExpressionKind::kIntervalSortKey)
      output.value_index = add_plan_aggregate(plan, {AggregateKind::kMin, key.arguments[0]});
  }
  foreach_node(Aggref, call, description.aggregates) {
    outputs.push_back(add_aggregate(plan, translator, *call));
  }
  return outputs;
}

std::optional<Operand> translate_output(const OutputColumn& output, std::span<const Type> types) {
  const auto refer_to_output = [&](uint32_t index) {
    return Expression{
        .kind = ExpressionKind::kColumn, .type = types[index], .column = ColumnId{index + 1}};
  };
  Operand value{refer_to_output(output.value_index)};
  if (output.function == AggregateFunction::kVariance ||
      output.function == AggregateFunction::kPercentile || output.day_count_index ||
      output.is_stored_text) {
    return {};
  }
  if (output.display_scale_index)
    value.display_scale = refer_to_output(*output.display_scale_index);
  if (output.function == AggregateFunction::kSum && output.type != NUMERICOID) {
    return Operand{cast_expression(std::move(value.value), get_pushed_type(output.type))};
  }
  if (output.function != AggregateFunction::kAverage) return value;
  Expression count = refer_to_output(*output.count_index);
  if (output.type == FLOAT8OID) {
    return Operand{make_node(ExpressionKind::kDivide, kDoubleType, std::move(value.value),
                             cast_expression(std::move(count), kDoubleType))};
  }
  if (value.display_scale) return {};
  const Type count_type = make_decimal_type(get_integer_digit_count(kBigintType), 0);
  return make_decimal_arithmetic(ExpressionKind::kDivide, std::move(value),
                                 {cast_expression(std::move(count), count_type)});
}

Expression translate_group_filter(const ScanPlan& plan, ExpressionTranslator translator,
                                  const ScanDescription& description,
                                  std::span<const OutputColumn> outputs) {
  const std::vector<Type> types = get_output_types(plan);
  const OutputColumn* output = outputs.data();
  for (const List* nodes : {description.group_keys, description.aggregates}) {
    foreach_ptr(Node, node, nodes) {
      translator.add_group_output(node, translate_output(*output++, types));
    }
  }
  std::vector<Expression> conjuncts;
  foreach_ptr(Node, condition, description.group_filters) {
    conjuncts.push_back(translator.translate_expression(condition).value);
    translator.add_guard(ExpressionTranslator::GuardKind::kTrue, conjuncts.back());
  }
  return combine_predicates(ExpressionKind::kAnd, std::move(conjuncts));
}

NullableDatum make_output_datum(const OutputColumn& output, const ColumnBatch& batch, size_t row) {
  const Column& values = batch.columns[output.value_index];
  if (values.is_null(row)) return {.value = 0, .isnull = true};
  if (output.is_stored_text) return parse_text_output(output, batch, row);
  if (output.function == AggregateFunction::kVariance) {
    return make_variance_datum(output, batch, row);
  }
  if (output.function == AggregateFunction::kPercentile) {
    return {interpolate_percentile(
        output, batch.columns[*output.count_index].get_int64(row), make_value_datum(values, row),
        make_value_datum(batch.columns[output.percentile.second_index], row))};
  }
  if (output.function == AggregateFunction::kSum) return {make_sum_datum(output, batch, row)};
  if (output.function != AggregateFunction::kAverage) {
    return {output.display_scale_index ? make_scaled_datum(output, batch, row)
                                       : make_value_datum(values, row)};
  }
  return {make_average_datum(output.type, make_sum_datum(output, batch, row),
                             batch.columns[*output.count_index].get_int64(row))};
}

}  // namespace nyala
