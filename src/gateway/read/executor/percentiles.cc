#include "gateway/read/executor/percentiles.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "exec/expression/scalar_operations.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/group_numbering.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/translation/comparisons.h"
#include "gateway/read/translation/pushdown_scope.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxGroupCount = 50'000;
/// Per scan, and the bounds per group.
constexpr size_t kTotalBucketCount = 32'768;
constexpr size_t kMinBucketCount = 32;
constexpr size_t kMaxBucketCount = 4096;
/// Only values that spread over many orders of magnitude need more than three.
constexpr int kMaxScanCount = 12;

/// The columns of a scan's result.
enum BucketColumn : uint8_t { kGroupColumn, kIndexColumn, kCountColumn, kMinColumn, kMaxColumn };

/// The search in one group. Ranks count from 0, among the `count` values in [min, max].
struct RankSearch {
  Value min;
  Value max;
  int64_t count = 0;
  /// The second is the same rank or the next.
  std::array<int64_t, 2> ranks{};
  std::array<Value, 2> results;

  bool is_finished() const { return count == 0; }
};

bool is_less(const ValueView& left, const ValueView& right) {
  return exec::compare_values(left, right) < 0;
}

/// Returns the ranks in the order of the call, by the formulas of PostgreSQL's final functions.
std::array<int64_t, 2> compute_ranks(const Percentile& percentile, int64_t count) {
  if (percentile.is_continuous) {
    const double position = percentile.fraction * static_cast<double>(count - 1);
    return {static_cast<int64_t>(std::floor(position)), static_cast<int64_t>(std::ceil(position))};
  }
  const auto number =
      static_cast<int64_t>(std::ceil(percentile.fraction * static_cast<double>(count)));
  return {std::max<int64_t>(number - 1, 0), std::max<int64_t>(number - 1, 0)};
}

/// Takes the results that are ends of the range, and finishes the search if that leaves none.
void resolve_ends(RankSearch& search) {
  const bool is_constant = !is_less(view_value(search.min), view_value(search.max));
  for (size_t index = 0; index < search.ranks.size(); ++index) {
    if (!is_null(search.results[index])) continue;
    if (is_constant || search.ranks[index] == 0) search.results[index] = search.min;
    if (search.ranks[index] == search.count - 1) search.results[index] = search.max;
  }
  if (!is_null(search.results[0]) && !is_null(search.results[1])) search.count = 0;
}

/// `rows` are the search's buckets in `buckets`, in ascending order.
void narrow_search(RankSearch& search, const ColumnBatch& buckets, std::span<const size_t> rows) {
  const RankSearch previous = std::exchange(search, {.results = search.results});
  int64_t first_rank = 0;
  ValueView previous_max;
  for (const size_t row : rows) {
    RankSearch bucket{.min = copy_value(buckets.columns[kMinColumn].get_value(row)),
                      .max = copy_value(buckets.columns[kMaxColumn].get_value(row)),
                      .count = buckets.columns[kCountColumn].get_int64(row),
                      .ranks = {previous.ranks[0] - first_rank, previous.ranks[1] - first_rank}};
    // With this check, the result does not depend on how the bucket indexes were rounded.
    require_support(is_null(previous_max) || is_less(previous_max, view_value(bucket.min)));
    previous_max = buckets.columns[kMaxColumn].get_value(row);
    first_rank += bucket.count;
    const auto is_inside = [&](int64_t rank) { return rank >= 0 && rank < bucket.count; };
    if (std::ranges::all_of(bucket.ranks, is_inside)) {
      bucket.results = search.results;
      search = std::move(bucket);
      resolve_ends(search);
      continue;
    }
    // Ranks in two buckets are the last of one and the first of the next.
    for (size_t index = 0; index < bucket.ranks.size(); ++index) {
      if (!is_inside(bucket.ranks[index])) continue;
      search.results[index] = bucket.ranks[index] == 0 ? bucket.min : bucket.max;
    }
  }
  require_support(first_rank == previous.count);
}

double approximate_value(Type type, const Value& value) {
  if (const auto* real = std::get_if<double>(&value)) return *real;
  const auto* integer = std::get_if<int64_t>(&value);
  const Int128 unscaled_value = integer != nullptr ? *integer : std::get<Int128>(value);
  return static_cast<double>(unscaled_value) / static_cast<double>(get_power_of_ten(type.scale));
}

/// The same as an expression.
Expression approximate_expression(Expression value) {
  if (value.type.kind == TypeKind::kDate) {
    Expression epoch = make_constant(value.type, int64_t{0});
    value = make_node(kSubtract, Type{TypeKind::kInt32}, std::move(value), std::move(epoch));
  } else if (is_timestamp(value.type) || value.type == kIntervalType) {
    value = make_node(kCast, kBigintType, std::move(value));
  }
  return cast_expression(std::move(value), kDoubleType);
}

/// `values` is the count of the percentile's argument in `plan`.
ScanPlan plan_buckets(const ScanPlan& plan, const Aggregate& values, const GroupNumbering& groups,
                      std::span<const RankSearch> searches) {
  const Expression& value = *values.argument;
  const auto bucket_count = static_cast<double>(
      std::clamp(kTotalBucketCount / searches.size(), kMinBucketCount, kMaxBucketCount));
  const auto look_up = [&](Type type, auto get_value) {
    std::vector<Value> results;
    results.reserve(searches.size());
    for (const RankSearch& search : searches) {
      results.push_back(search.is_finished() ? Value() : Value(get_value(search)));
    }
    return make_group_value(groups, type, std::move(results));
  };
  const auto get_origin = [&](const RankSearch& search) {
    return approximate_value(value.type, search.min);
  };
  const auto get_scale = [&](const RankSearch& search) {
    const double width = approximate_value(value.type, search.max) - get_origin(search);
    require_support(std::isnormal(bucket_count / width));
    return bucket_count / width;
  };
  ScanPlan buckets{.keys = plan.keys,
                   .filter = plan.filter,
                   .aggregates = {{AggregateKind::kCount},
                                  {AggregateKind::kMin, value},
                                  {AggregateKind::kMax, value}},
                   .is_aggregation = true,
                   .copy_count = plan.copy_count};
  if (values.filter) add_filter(buckets, *values.filter);
  add_filter(buckets, make_node(kGreaterOrEqual, kBooleanType, value,
                                look_up(value.type, std::mem_fn(&RankSearch::min))));
  add_filter(buckets, make_node(kLessOrEqual, kBooleanType, value,
                                look_up(value.type, std::mem_fn(&RankSearch::max))));
  Expression offset = make_node(kSubtract, kDoubleType, approximate_expression(value),
                                look_up(kDoubleType, get_origin));
  Expression index =
      make_node(kMultiply, kDoubleType, std::move(offset), look_up(kDoubleType, get_scale));
  buckets.projections = make_arguments(groups.number, make_node(kCast, kBigintType, index));
  return buckets;
}

void narrow_searches(std::span<RankSearch> searches, const ColumnBatch& buckets) {
  std::vector<std::vector<size_t>> rows_by_group(searches.size());
  for (size_t row = 0; row < buckets.row_count; ++row) {
    rows_by_group.at(buckets.columns[kGroupColumn].get_int64(row)).push_back(row);
  }
  for (size_t group = 0; group < searches.size(); ++group) {
    if (searches[group].is_finished()) continue;
    std::ranges::sort(rows_by_group[group], {},
                      [&](size_t row) { return buckets.columns[kIndexColumn].get_int64(row); });
    narrow_search(searches[group], buckets, rows_by_group[group]);
  }
}

}  // namespace

void add_percentile(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call,
                    const std::optional<Expression>& filter, OutputColumn& output) {
  const std::optional<TypedDatum> fraction = translator.find_constant(linitial(call.aggdirectargs));
  require_support(fraction && fraction->type == FLOAT8OID && !fraction->datum.isnull);
  Percentile& percentile = output.percentile;
  percentile.fraction = DatumGetFloat8(fraction->datum.value);
  percentile.is_continuous = call.aggfnoid != F_PERCENTILE_DISC_FLOAT8_ANYELEMENT;
  const auto* sort_key = reinterpret_cast<Node*>(linitial_node(TargetEntry, call.args)->expr);
  Operand argument = translator.translate_expression(sort_key);
  const Type type = argument.value.type;
  require_support(percentile.fraction >= 0 && percentile.fraction <= 1 && !argument.display_scale &&
                  (is_exact(type) || is_float(type) || is_datetime(type) || type == kIntervalType));
  require_support(pg_call([&] {
    return has_native_order(*linitial_node(SortGroupClause, call.aggorder), sort_key,
                            percentile.is_descending);
  }));
  output.count_index = add_plan_aggregate(plan, {AggregateKind::kCount, argument.value, filter});
  output.value_index = add_plan_aggregate(plan, {AggregateKind::kMin, argument.value, filter});
  percentile.second_index = add_plan_aggregate(plan, {AggregateKind::kMax, argument.value, filter});
}

void find_percentile(RemoteScan& remote, const ScanPlan& plan, OutputColumn& output,
                     ColumnBatch& groups) {
  require_support(groups.row_count <= kMaxGroupCount);
  Percentile& percentile = output.percentile;
  std::vector<RankSearch> searches(groups.row_count);
  for (size_t row = 0; RankSearch& search : searches) {
    search = {.min = copy_value(groups.columns[output.value_index].get_value(row)),
              .max = copy_value(groups.columns[percentile.second_index].get_value(row)),
              .count = groups.columns[*output.count_index].get_int64(row)};
    ++row;
    if (search.is_finished()) continue;
    search.ranks = compute_ranks(percentile, search.count);
    for (int64_t& rank : search.ranks) {
      if (percentile.is_descending) rank = search.count - 1 - rank;
    }
    resolve_ends(search);
  }
  const Aggregate& values = plan.aggregates[*output.count_index - plan.projections.size()];
  // The rows are distinct groups, so their numbers are their indexes.
  const GroupNumbering numbering = number_groups(plan.projections, groups);
  for (int scan_count = 0; !std::ranges::all_of(searches, &RankSearch::is_finished); ++scan_count) {
    require_support(scan_count < kMaxScanCount);
    narrow_searches(searches,
                    remote.read_all_rows(plan_buckets(plan, values, numbering, searches)));
  }
  output.value_index = groups.columns.size();
  percentile.second_index = output.value_index + 1;
  for (size_t index = 0; index < 2; ++index) {
    Column& column = groups.columns.emplace_back(values.argument->type);
    for (const RankSearch& search : searches)
      column.append_value(view_value(search.results[index]));
  }
}

Datum interpolate_percentile(const OutputColumn& output, int64_t count, Datum first, Datum second) {
  const std::array<int64_t, 2> ranks = compute_ranks(output.percentile, count);
  if (ranks[0] == ranks[1]) return first;
  const Datum proportion = Float8GetDatum(
      output.percentile.fraction * static_cast<double>(count - 1) - static_cast<double>(ranks[0]));
  if (output.type == FLOAT8OID) {
    const double start = DatumGetFloat8(first);
    return Float8GetDatum(start + DatumGetFloat8(proportion) * (DatumGetFloat8(second) - start));
  }
  const Datum difference = DirectFunctionCall2(interval_mi, second, first);
  return DirectFunctionCall2(interval_pl, DirectFunctionCall2(interval_mul, difference, proportion),
                             first);
}

}  // namespace nyala
