// The cost of the operators of one task on one thread, over rows that are already in memory.
//
// Each case reports the time per row of `facts`, and a checksum of its result.
// bench/experiments/query_operators_duckdb.py runs the same queries on the same rows.
#include <benchmark/benchmark.h>

#include <map>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/query/query_validation.h"
#include "exec/query/task_executor.h"
#include "exec/result/row_sorting.h"

namespace nyala {
namespace {

using enum AggregateKind;

constexpr int64_t kFactCount = 4'000'000;
constexpr int64_t kKeyCount = 1'000'000;
constexpr Type kInteger{TypeKind::kInt64};

/// Both tables have these columns. kDense is unique in `dimension`, and random in `facts`.
enum Field : uint32_t { kDense, kClustered, kSparse, kSmall, kAmount, kText, kFieldCount };
const std::vector<Type> kTypes{kInteger, kInteger, kInteger, kInteger, kInteger, {TypeKind::kText}};

int64_t scramble_integer(int64_t value) {
  constexpr int64_t kModulus = 2'147'483'647;
  value = value * 48'271 % kModulus;
  return (value * value + 12'345) % kModulus;
}

std::vector<RunSlice> make_table(int64_t row_count) {
  ColumnBatch batch = exec::make_empty_batch(kTypes);
  batch.row_count = row_count;
  for (int64_t row = 0; row < row_count; ++row) {
    const int64_t key = row_count == kKeyCount ? row : scramble_integer(row) % kKeyCount;
    batch.columns[kDense].append_int64(key);
    batch.columns[kClustered].append_int64(row * kKeyCount / row_count * 8);
    batch.columns[kSparse].append_int64(scramble_integer(key) * kKeyCount + key);
    batch.columns[kSmall].append_int64(key % 1000);
    batch.columns[kAmount].append_int64(row % 10'007);
    batch.columns[kText].append_bytes(fmt::format("customer-{}", key));
  }
  std::vector<RunSlice> slices;
  for (const RunPointer& run : make_runs(batch)) slices.push_back({run});
  return slices;
}

Expression make_column(uint32_t index) { return make_input_reference(index, kTypes[index]); }

/// Node 0 is `facts`, and node 1 is `dimension`.
class PlanBuilder {
 public:
  NodeIndex add_node(QueryNode node) {
    plan_.nodes.push_back(std::move(node));
    return plan_.nodes.size() - 1;
  }
  NodeIndex select_fields(NodeIndex input, std::initializer_list<Field> fields,
                          std::optional<Expression> filter = {}) {
    ScanPlan plan{.filter = std::move(filter)};
    for (const Field field : fields) plan.projections.push_back(make_column(field));
    return add_node({SelectNode{std::move(plan)}, {input}});
  }
  /// Sums the last column of the last node.
  QueryPlan finish_plan() {
    const std::vector<Type> types = get_query_types(plan_).back();
    const Aggregate sum{kSum, make_input_reference(types.size() - 1, types.back())};
    add_node({SelectNode{{.aggregates = {sum}, .is_aggregation = true}},
              {static_cast<NodeIndex>(plan_.nodes.size() - 1)}});
    return std::move(plan_);
  }

 private:
  QueryPlan plan_{{{InputNode{0, kTypes}}, {InputNode{1, kTypes}}}};
};

/// The build side has the rows whose kDense is below key_count.
QueryPlan plan_join(Field key, int64_t key_count, JoinKind kind = JoinKind::kInner) {
  PlanBuilder builder;
  const NodeIndex right = builder.select_fields(
      1, {key, kAmount}, make_comparison(ExpressionKind::kLess, make_column(kDense), key_count));
  const uint32_t output = kind == JoinKind::kInner ? kFieldCount + 1 : uint32_t{kAmount};
  builder.add_node({JoinNode{kind, {{key, 0}}, {}, {output}}, {0, right}});
  return builder.finish_plan();
}

/// Joins each fact with the one of 1,000 ranges that contains its kDense.
QueryPlan plan_range_join() {
  using enum ExpressionKind;
  PlanBuilder builder;
  const auto compute = [](ExpressionKind kind, Expression left, int64_t right) {
    return make_operation(kind, kInteger, {std::move(left), make_constant(kInteger, right)});
  };
  const Expression start = compute(kMultiply, make_column(kDense), 1000);
  const NodeIndex ranges = builder.add_node(
      {SelectNode{{.filter = make_comparison(kLess, make_column(kDense), int64_t{1000}),
                   .projections = {start, compute(kAdd, start, 1000), make_column(kAmount)}}},
       {1}});
  const auto compare = [](ExpressionKind kind, uint32_t index) {
    return make_predicate(
        kind, {make_column(kDense), make_input_reference(kFieldCount + index, kInteger)});
  };
  builder.add_node(
      {JoinNode{.condition = make_predicate(kAnd, {compare(kGreaterOrEqual, 0), compare(kLess, 1)}),
                .output_indexes = {kFieldCount + 2}},
       {0, ranges}});
  return builder.finish_plan();
}

QueryPlan plan_aggregation(std::initializer_list<Field> keys, AggregateKind kind, Field argument) {
  PlanBuilder builder;
  ScanPlan plan{.aggregates = {{}, {kind, make_column(argument)}}, .is_aggregation = true};
  for (const Field key : keys) plan.projections.push_back(make_column(key));
  builder.add_node({SelectNode{std::move(plan)}, {0}});
  return builder.finish_plan();
}

QueryPlan plan_sort(Field key) {
  PlanBuilder builder;
  const NodeIndex input = builder.select_fields(0, {key, kAmount});
  builder.add_node({SortNode{{{0}, {1}}, /*offset=*/1}, {input}});
  return builder.finish_plan();
}

QueryPlan plan_window(std::vector<uint32_t> partition_indexes, WindowFunction function) {
  PlanBuilder builder;
  const NodeIndex input = builder.select_fields(0, {kSmall, kDense, kAmount});
  builder.add_node({WindowNode{std::move(partition_indexes), {{1}}, {function}}, {input}});
  return builder.finish_plan();
}

void run_plan(benchmark::State& state, const QueryPlan& plan) {
  static const std::vector<std::vector<RunSlice>> tables{make_table(kFactCount),
                                                         make_table(kKeyCount)};
  Int128 checksum = 0;
  for (auto _ : state) {
    const auto task = check_ok(TaskExecutor::create({plan}, {.runs = tables}, {}));
    while (check_ok(task->run_step()) != TaskProgress::kFinished) {
    }
    checksum = make_batch({task->take_runs().at(0)}).columns[0].get_int128(0);
  }
  state.SetLabel(fmt::format("checksum={}", checksum));
  state.counters["time_per_row"] = benchmark::Counter(
      kFactCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

const bool kAreRegistered = [] {
  const std::map<std::string, QueryPlan> plans{
      {"join_small", plan_join(kSmall, 1000)},
      {"join_dense", plan_join(kDense, kKeyCount)},
      {"join_clustered", plan_join(kClustered, kKeyCount)},
      {"join_sparse", plan_join(kSparse, kKeyCount)},
      {"join_selective", plan_join(kSparse, kKeyCount / 50)},
      {"join_text", plan_join(kText, kKeyCount)},
      {"join_anti", plan_join(kDense, kKeyCount / 2, JoinKind::kAnti)},
      {"join_range", plan_range_join()},
      {"group_dense", plan_aggregation({kDense}, kSum, kAmount)},
      {"group_clustered", plan_aggregation({kClustered}, kSum, kAmount)},
      {"group_sparse", plan_aggregation({kSparse}, kSum, kAmount)},
      {"group_text", plan_aggregation({kText}, kSum, kAmount)},
      {"group_unique", plan_aggregation({kSparse, kAmount}, kMax, kSmall)},
      {"distinct_all", plan_aggregation({}, kCountDistinct, kSparse)},
      {"distinct_groups", plan_aggregation({kSmall}, kCountDistinct, kSparse)},
      {"sort_integer", plan_sort(kSparse)},
      {"sort_text", plan_sort(kText)},
      {"window_rank", plan_window({0}, {WindowFunctionKind::kRank})},
      {"window_sum", plan_window({0}, {WindowFunctionKind::kSum, 2})},
      {"window_whole", plan_window({}, {WindowFunctionKind::kRank})}};
  for (const auto& [name, plan] : plans) {
    benchmark::RegisterBenchmark(name, run_plan, plan)->Unit(benchmark::kMillisecond);
  }
  return true;
}();

}  // namespace
}  // namespace nyala
