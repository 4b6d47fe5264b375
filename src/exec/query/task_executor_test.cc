// Memory limits, spilling, and the decisions that results alone do not show.
#include "exec/query/task_executor.h"

#include <gtest/gtest.h>

#include "exec/expression_builder.h"
#include "exec/query/query_validation.h"
#include "exec/result/row_sorting.h"
#include "exec/testing/task_driver.h"

namespace nyala::testing {
namespace {

constexpr Type kInteger{TypeKind::kInt64};
constexpr Type kText{TypeKind::kText};
const std::vector<Type> kTypes{kInteger, kInteger, kText};

/// Row i has a distinct, scattered key, i / 4, and a text of the key.
std::vector<RunSlice> make_input(int64_t row_count) {
  ColumnBatch batch = exec::make_empty_batch(kTypes);
  batch.row_count = row_count;
  for (int64_t row = 0; row < row_count; ++row) {
    const int64_t key = (row * 2'654'435'761) % (int64_t{1} << 32);
    batch.columns[0].append_int64(key);
    batch.columns[1].append_int64(row / 4);
    batch.columns[2].append_bytes(fmt::format("the text of key {:010}", key));
  }
  std::vector<RunSlice> slices;
  for (const RunPointer& run : make_runs(batch)) slices.push_back({run});
  return slices;
}

Expression make_column(size_t index) { return make_input_reference(index, kTypes[index]); }

/// Node 0 is the input, and node 1 a projection of it that the task has to store.
TaskPlan make_plan(QueryNode last) {
  return {
      {{{InputNode{0, kTypes}}, {SelectNode{make_identity_plan(kTypes)}, {0}}, std::move(last)}}};
}

struct SpillCase {
  std::string name;
  QueryNode node;
};

class SpillTest : public ::testing::TestWithParam<SpillCase> {
 protected:
  Result<std::vector<RunPointer>> run_case(size_t memory_limit_bytes, SpillFile* spill_file) const {
    return run_task(make_plan(GetParam().node), {.runs = {input_}},
                    {memory_limit_bytes, spill_file, /*max_worker_count=*/2});
  }

  static constexpr size_t kMemoryLimitBytes = 8 << 20;
  const std::vector<RunSlice> input_ = make_input(300'000);
};

TEST_P(SpillTest, gives_the_same_rows_within_the_limit) {
  const bool is_ordered = std::holds_alternative<SortNode>(GetParam().node.operation);
  const auto failed = run_case(kMemoryLimitBytes, nullptr);
  ASSERT_FALSE(failed);
  EXPECT_EQ(failed.error().code, ErrorCode::kLimitExceeded);

  MemorySpillFile spill_file;
  const auto expected = run_case(size_t{1} << 30, &spill_file);
  ASSERT_TRUE(expected) << format_as(expected.error());
  EXPECT_TRUE(spill_file.get_contents().empty());
  const auto actual = run_case(kMemoryLimitBytes, &spill_file);
  ASSERT_TRUE(actual) << format_as(actual.error());
  EXPECT_FALSE(spill_file.get_contents().empty());
  const Rows actual_rows = list_run_rows(*actual);
  EXPECT_EQ(actual_rows.size(), count_rows(input_));
  EXPECT_TRUE(format_rows(actual_rows, is_ordered) ==
              format_rows(list_run_rows(*expected), is_ordered));
}

TEST_P(SpillTest, detects_damaged_bytes) {
  class DamagingFile final : public SpillFile {
    Result<uint64_t> append_bytes(std::string_view bytes) override {
      return file_.append_bytes(bytes);
    }
    Result<std::string> read_bytes(uint64_t offset, size_t size_bytes) override {
      ASSIGN_OR_RETURN(std::string bytes, file_.read_bytes(offset, size_bytes));
      bytes.back() ^= 1;
      return bytes;
    }
    MemorySpillFile file_;
  } spill_file;
  const auto result = run_case(kMemoryLimitBytes, &spill_file);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(
    operators, SpillTest,
    ::testing::Values(SpillCase{"join", {JoinNode{JoinKind::kFull, {{2, 2}}, {}, {0, 4}}, {1, 1}}},
                      SpillCase{"aggregation",
                                {SelectNode{{.projections = {make_column(2)},
                                             .aggregates = {{AggregateKind::kSum, make_column(1)}},
                                             .is_aggregation = true}},
                                 {1}}},
                      SpillCase{"sort", {SortNode{{{2, /*is_descending=*/true}}}, {1}}},
                      SpillCase{"window",
                                {WindowNode{{1}, {{2}}, {{WindowFunctionKind::kRank}}}, {1}}}),
    [](const auto& info) { return info.param.name; });

/// Returns the rows of each node.
std::vector<uint64_t> count_node_rows(TaskPlan plan, TaskInputs inputs) {
  const auto task = TaskExecutor::create(std::move(plan), std::move(inputs), {}).value();
  while (task->run_step().value() != TaskProgress::kFinished) {
  }
  return task->get_node_row_counts();
}

TEST(TaskExecutorTest, filters_the_input_of_an_aggregation_by_the_keys_of_a_later_join) {
  const ScanPlan grouping{
      .projections = {make_column(1)}, .aggregates = {{}}, .is_aggregation = true};
  const TaskPlan plan{{{{InputNode{0, kTypes}},
                        {SelectNode{grouping}, {0}},
                        {InputNode{1, kTypes}},
                        {JoinNode{JoinKind::kInner, {{0, 1}}, {}, {1}}, {1, 2}}}}};
  EXPECT_EQ(count_node_rows(plan, {.runs = {make_input(20'000), make_input(40)}}),
            (std::vector<uint64_t>{40, 10, 40, 40}));
}

TEST(TaskExecutorTest, builds_the_smaller_input_despite_the_estimates) {
  // The input's memory is not charged, but a table of it would exceed the limit.
  const TaskPlan plan{{{{InputNode{0, kTypes}},
                        {UnionNode{}, {0}, /*estimated_row_count=*/1e9},
                        {InputNode{1, kTypes}},
                        {JoinNode{JoinKind::kLeft, {{2, 2}}, {}, {0, 4}}, {2, 1}}}}};
  const auto runs = run_task(plan, {.runs = {make_input(300'000), make_input(10)}}, {2 << 20});
  ASSERT_TRUE(runs) << format_as(runs.error());
  EXPECT_EQ(list_run_rows(*runs).size(), 10);
}

TEST(TaskExecutorTest, passes_rows_through_a_partial_aggregation_only_if_groups_hardly_repeat) {
  const auto count_partial_rows = [](uint64_t group_count) {
    Random random(1);
    ColumnBatch batch = exec::make_empty_batch({&kInteger, 1});
    for (; batch.row_count < 800'000; ++batch.row_count) {
      batch.columns[0].append_int64(random.draw_below(group_count) << 20);
    }
    const ScanPlan grouping{.projections = {make_column(0)}, .is_aggregation = true};
    return count_node_rows(
        {{{{ValuesNode{batch}}, {SelectNode{grouping, /*is_partial=*/true}, {0}}}}}, {})[1];
  };
  EXPECT_LE(count_partial_rows(200'000), 200'000);
  // Aggregating all of these rows would leave 700,000.
  EXPECT_GT(count_partial_rows(3'000'000), 790'000);
}

TEST(TaskExecutorTest, bounds_the_stack_of_a_long_chain_of_deep_expressions) {
  Expression expression = make_column(0);
  for (int depth = 0; depth < 150; ++depth) {
    expression = make_operation(ExpressionKind::kCoalesce, kInteger, {std::move(expression)});
  }
  TaskPlan plan{{{{InputNode{0, kTypes}}}}};
  for (NodeIndex input = 0; input + 1 < kMaxQueryNodeCount; ++input) {
    plan.plan.nodes.push_back({SelectNode{{.projections = {expression}}}, {input}});
  }
  EXPECT_EQ(count_node_rows(std::move(plan), {.runs = {make_input(10)}}).back(), 10);
}

TEST(TaskExecutorTest, stops_reading_at_a_limit) {
  const TaskPlan plan = make_plan({SortNode{.offset = 5, .limit = 3}, {1}});
  const std::vector<uint64_t> row_counts = count_node_rows(plan, {.runs = {make_input(100'000)}});
  EXPECT_LE(row_counts[1], kMaxBlockRows);
  EXPECT_EQ(row_counts[2], 3);
}

TEST(TaskExecutorTest, computes_deviations_beside_other_aggregates) {
  const Expression number =
      make_operation(ExpressionKind::kCast, {TypeKind::kFloat64}, {make_column(1)});
  const Expression is_first_half =
      make_comparison(ExpressionKind::kLess, make_column(1), int64_t{2500});
  const ScanPlan plan{.aggregates = {{AggregateKind::kSquaredDeviation, number},
                                     {AggregateKind::kCount, {}, is_first_half},
                                     {AggregateKind::kCountDistinct, make_column(1)}},
                      .is_aggregation = true};
  const Rows rows = list_run_rows(run_task(make_plan({SelectNode{plan}, {1}}),
                                           {.runs = {make_input(20'000)}}, {.max_worker_count = 2})
                                      .value());
  ASSERT_EQ(rows.size(), 1);
  EXPECT_NEAR(std::get<double>(rows[0][0]), 20'000 * (5000.0 * 5000 - 1) / 12, 1);
  EXPECT_EQ(rows[0][1], Value(int64_t{10'000}));
  EXPECT_EQ(rows[0][2], Value(int64_t{5000}));
}

TEST(TaskExecutorTest, raises_no_error_of_an_inequality_that_an_earlier_conjunct_guards) {
  using enum ExpressionKind;
  const auto divide_by = [](size_t index) {
    return make_operation(
        kDivide, kInteger,
        {make_constant(kInteger, int64_t{100}), make_input_reference(index, kInteger)});
  };
  const auto is_positive = [](size_t index) {
    return make_comparison(kGreater, make_input_reference(index, kInteger), int64_t{0});
  };
  const JoinNode join{
      .condition = make_predicate(kAnd, {is_positive(1), is_positive(4),
                                         make_predicate(kLess, {divide_by(1), divide_by(4)})})};
  // Each of the divisors 1 to 9 is in 4 rows, and has another quotient.
  EXPECT_EQ(count_node_rows(make_plan({join, {0, 1}}), {.runs = {make_input(40)}})[2],
            9 * 8 / 2 * 4 * 4);
}

TEST(TaskExecutorTest, joins_hashed_keys_that_agree_in_their_low_half) {
  ColumnBatch batch = exec::make_empty_batch({&kInteger, 1});
  batch.row_count = 5000;
  for (int64_t row = 0; row < 5000; ++row) batch.columns[0].append_int64(row << 32);
  const TaskPlan plan{
      {{{ValuesNode{batch}}, {JoinNode{JoinKind::kFull, {{0, 0}}, {}, {0, 1}}, {0, 0}}}}};
  const Rows rows = list_run_rows(run_task(plan, {}, {}).value());
  EXPECT_EQ(rows.size(), batch.row_count);
  for (const Row& row : rows) ASSERT_EQ(row[0], row[1]);
}

}  // namespace
}  // namespace nyala::testing
