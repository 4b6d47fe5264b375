// Compares the task executor with the reference on random plans and tables.
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <array>

#include "exec/query/query_validation.h"
#include "exec/testing/query_generator.h"
#include "exec/testing/task_driver.h"

namespace nyala::testing {
namespace {

std::string format_plan(const QueryPlan& plan) {
  std::string text;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const QueryNode& node = plan.nodes[index];
    text += fmt::format("{}: operation={} inputs={}", index, node.operation.index(), node.inputs);
    if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
      text += fmt::format(" kind={} key_count={} has_condition={}", std::to_underlying(join->kind),
                          join->keys.size(), join->condition.has_value());
    }
    text += '\n';
  }
  return text;
}

void expect_rows(const GeneratedQuery& query, const Result<std::vector<RunPointer>>& runs,
                 bool is_ordered) {
  if (!query.expected_rows) {
    ASSERT_FALSE(runs);
    EXPECT_EQ(runs.error().code, query.expected_rows.error().code);
    return;
  }
  ASSERT_TRUE(runs) << format_as(runs.error());
  const std::vector<std::string> expected = format_rows(*query.expected_rows, is_ordered);
  const std::vector<std::string> actual = format_rows(list_run_rows(*runs), is_ordered);
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t row = 0; row < actual.size(); ++row) ASSERT_EQ(actual[row], expected[row]) << row;
}

Result<std::vector<RunPointer>> run_with_random_options(const TaskPlan& plan, TaskInputs inputs,
                                                        Random& random) {
  MemorySpillFile spill_file;
  return run_task(plan, std::move(inputs),
                  {.memory_limit_bytes = size_t{1} << 29,
                   .spill_file = random.draw_bool(0.4) ? &spill_file : nullptr,
                   .max_worker_count = 1 + random.draw_below(3),
                   .threshold_divisor =
                       draw_element(std::array<size_t, 5>{1, 64, 2048, 16384, 1 << 30}, random)});
}

/// Computes one node in a task of its own, and passes its partitioned runs to the others.
Result<std::vector<RunPointer>> run_in_two_tasks(const QueryPlan& plan,
                                                 std::span<const Table> tables,
                                                 const BlockLayout& layout, Random& random) {
  const size_t index = random.draw_below(plan.nodes.size() - 1);
  const std::vector<Type> types = get_query_types(plan)[index];
  TaskPlan first{plan, {static_cast<uint32_t>(random.draw_below(types.size()))}};
  first.plan.nodes.resize(index + 1);
  ASSIGN_OR_RETURN(
      const std::vector<RunPointer> runs,
      run_with_random_options(first, make_task_inputs(tables, layout, random()), random));
  TaskInputs inputs = make_task_inputs(tables, layout, random());
  std::vector<RunSlice>& slices = inputs.runs.emplace_back();
  for (const RunPointer& run : runs) {
    const auto middle = static_cast<uint32_t>(random.draw_below(kRunPartitionCount + 1));
    slices.push_back({run, 0, middle});
    ASSIGN_OR_RETURN(slices.emplace_back().run, decode_run(encode_run({run, middle})));
  }
  TaskPlan second{plan};
  second.plan.nodes[index] = {InputNode{0, types, first.partition_key_indexes}};
  return run_with_random_options(second, std::move(inputs), random);
}

class QueryDifferentialTest : public ::testing::TestWithParam<uint64_t> {};

/// NYALA_TEST_SEED selects another set of seeds.
TEST_P(QueryDifferentialTest, agrees_with_reference) {
  const char* base_seed = std::getenv("NYALA_TEST_SEED");
  const uint64_t seed = GetParam() + (base_seed != nullptr ? std::stoull(base_seed) << 16 : 0);
  Random random(seed);
  for (const size_t row_count : {0, 3, 20, 60, 60, 200, 200, 1000, 6000}) {
    const std::array tables{make_random_table(row_count, random),
                            make_random_table(random.draw_below(row_count + 40), random)};
    for (size_t index = 0; index < (row_count < 1000 ? 40 : 8); ++index) {
      const GeneratedQuery query = draw_query(tables, random);
      SCOPED_TRACE(fmt::format("seed={} row_count={} index={}\n{}", seed, row_count, index,
                               format_plan(query.plan)));
      const BlockLayout layout{.block_row_count = 1 + random.draw_below(row_count + 1),
                               .tablet_count = 2};
      hwy::SetSupportedTargetsForTest(draw_element(hwy::SupportedAndGeneratedTargets(), random));
      expect_rows(
          query,
          run_with_random_options({query.plan}, make_task_inputs(tables, layout, random()), random),
          query.is_ordered);
      hwy::SetSupportedTargetsForTest(0);
      expect_rows(query, run_in_two_tasks(query.plan, tables, layout, random), query.is_ordered);
      if (HasFailure()) return;
    }
  }
}

// The reference is about ten times slower when it is instrumented.
#ifdef NYALA_DCHECK
constexpr uint64_t kSeedCount = 3;
#else
constexpr uint64_t kSeedCount = 8;
#endif

INSTANTIATE_TEST_SUITE_P(seeds, QueryDifferentialTest, ::testing::Range<uint64_t>(0, kSeedCount));

}  // namespace
}  // namespace nyala::testing
