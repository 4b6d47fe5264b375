// Mutated task plans and runs must give an error or a result, never a crash.
#include <gtest/gtest.h>

#include <array>

#include "exec/query/query_codec.h"
#include "exec/query/query_validation.h"
#include "exec/testing/byte_mutation.h"
#include "exec/testing/query_generator.h"
#include "exec/testing/task_driver.h"

namespace nyala::testing {
namespace {

constexpr TaskOptions kOptions{.memory_limit_bytes = 16 << 20};

TEST(QueryFuzzTest, mutated_plans_are_rejected_or_run) {
  Random random(1);
  const std::array tables{make_random_table(12, random)};
  const BlockLayout layout;
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  for (int plan_index = 0; plan_index < 300; ++plan_index) {
    const std::string encoded = encode_task_plan({draw_query(tables, random).plan, {0}});
    ASSERT_EQ(encode_task_plan(decode_task_plan(encoded).value()), encoded);
    for (int mutation = 0; mutation < 40; ++mutation) {
      const Result<TaskPlan> plan = decode_task_plan(mutate_bytes(encoded, random));
      const bool has_run = plan && run_task(*plan, make_task_inputs(tables, layout, 1), kOptions);
      ++(has_run ? accepted_count : rejected_count);
    }
  }
  EXPECT_GT(accepted_count, 200);
  EXPECT_GT(rejected_count, 5000);
}

/// Joins an input with itself on each column in turn, and sorts the union by every column.
TaskPlan make_consuming_plan(const std::vector<Type>& types) {
  std::vector<QueryNode> nodes{{InputNode{0, types}}};
  QueryNode all_joins{UnionNode{}};
  SortNode sort;
  JoinNode join{JoinKind::kSemi};
  for (uint32_t index = 0; index < types.size(); ++index) join.output_indexes.push_back(index);
  for (const uint32_t index : join.output_indexes) {
    join.keys = {{index, index}};
    all_joins.inputs.push_back(nodes.size());
    nodes.push_back({join, {0, 0}});
    sort.keys.push_back({index});
  }
  nodes.push_back(all_joins);
  nodes.push_back({sort, {static_cast<NodeIndex>(nodes.size() - 1)}});
  return {{nodes}, join.output_indexes};
}

TEST(QueryFuzzTest, mutated_runs_are_rejected_or_read) {
  Random random(2);
  const std::array tables{make_random_table(12, random)};
  const BlockLayout layout;
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  for (int plan_index = 0; plan_index < 200; ++plan_index) {
    const QueryPlan plan = draw_query(tables, random).plan;
    const auto runs = run_task({plan, std::vector<uint32_t>(plan_index % 2)},
                               make_task_inputs(tables, layout, 1), kOptions);
    if (!runs || runs->empty()) continue;
    const std::string encoded = encode_run({runs->front()});
    const TaskPlan consumer = make_consuming_plan(get_query_types(plan).back());
    for (int mutation = 0; mutation < 40; ++mutation) {
      const Result<RunPointer> run = decode_run(mutate_bytes(encoded, random));
      TaskInputs inputs;
      if (run) inputs.runs.emplace_back().push_back({*run});
      const bool has_run = run && run_task(consumer, std::move(inputs), kOptions);
      ++(has_run ? accepted_count : rejected_count);
    }
  }
  EXPECT_GT(accepted_count, 200);
  EXPECT_GT(rejected_count, 2000);
}

}  // namespace
}  // namespace nyala::testing
