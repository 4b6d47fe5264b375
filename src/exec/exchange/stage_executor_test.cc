#include "exec/exchange/stage_executor.h"

#include <gtest/gtest.h>

#include <set>

#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/testing/byte_mutation.h"
#include "exec/testing/random_cursor.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {
namespace {

using namespace exec;

constexpr uint32_t kPartitionCount = 3;

/// Runs up to three workers, whose steps alternate at random.
Result<void> complete_work(ParallelWork& work, Random& random) {
  std::vector<std::unique_ptr<ParallelWork::Worker>> workers;
  workers.push_back(work.create_worker());
  while (!workers.empty()) {
    std::swap(workers.back(), workers[random.draw_below(workers.size())]);
    ASSIGN_OR_RETURN(const bool is_finished, workers.back()->run_step());
    if (is_finished) workers.pop_back();
    if (workers.size() < 3 && work.count_unclaimed_tasks() > 0) {
      workers.push_back(work.create_worker());
    }
  }
  return {};
}

struct StageOutcome {
  StageInput output;
  ColumnBatch rows;
};

/// The stage passes through its codec.
Result<StageOutcome> run_stage(std::string_view encoded_stage, const Table& table,
                               std::vector<StageInput> inputs, Random& random) {
  ASSIGN_OR_RETURN(const StagePlan stage, decode_stage_plan(encoded_stage));
  RETURN_IF_ERROR(validate_stage_plan(stage, table.schema));
  inputs.resize(stage.get_input_count());
  std::vector<StageUnit> units(stage.source ? kPartitionCount : 1);
  for (uint32_t index = 0; index < units.size(); ++index) units[index].partition = index;
  for (const std::span<const Row> rows :
       table.rows | std::views::chunk(table.rows.size() / 2 + 1)) {
    if (stage.source) break;
    auto open_cursor = [&table, rows, seed = random()] {
      return std::make_unique<RandomCursor>(table.schema, rows, seed, true);
    };
    units[0].morsels.push_back({open_cursor, [](const Error&) {}});
  }
  const auto runs = std::make_shared<RunList>();
  const auto add_run = [&](PartitionedRun run) -> Result<void> {
    runs->push_back(std::move(run));
    return {};
  };
  StageExecutor executor(stage, table.schema, std::move(inputs), std::move(units), add_run,
                         64 << 20);
  RETURN_IF_ERROR(complete_work(executor, random));
  ASSIGN_OR_RETURN(ColumnBatch rows, executor.get_merged_state().take_result());
  return StageOutcome{{runs}, std::move(rows)};
}

/// A join of a table with itself, on one or two columns, that returns two columns of each side.
struct SelfJoin {
  SelfJoin(const Table& joined_table, Random& random) : table(joined_table) {
    const auto draw_column = [&] {
      return make_column_reference(draw_element(table.schema.columns, random));
    };
    join = {.kind = static_cast<JoinKind>(1 + random.draw_below(4)),
            .filter = make_predicate(ExpressionKind::kNot,
                                     {make_predicate(ExpressionKind::kIsNull, {draw_column()})}),
            .keys = {draw_column()},
            .first_column = {static_cast<uint32_t>(table.schema.columns.size() + 1)}};
    if (random.draw_bool(0.3)) join.keys.push_back(draw_column());
    build_plan = {.filter = make_predicate(ExpressionKind::kIsNull, {draw_column()}),
                  .projections = join.keys};
    if (random.draw_bool(0.7)) build_plan.filter.reset();
    const Expression payload = build_plan.projections.emplace_back(draw_column());
    join.build_types = get_output_types(build_plan);
    Expression build_payload = payload;
    build_payload.column = {join.first_column.value + static_cast<uint32_t>(join.keys.size())};
    if (random.draw_bool(0.5)) {
      join.condition = make_predicate(ExpressionKind::kLess, {payload, build_payload});
    }
    outputs = {draw_column(), draw_column()};
    if (returns_build_columns(join.kind)) outputs.push_back(build_payload);
  }

  std::string encode_build_stage() const {
    return encode_stage_plan({.plan = build_plan, .output = StageOutput{}});
  }
  std::string encode_probe_stage() const {
    return encode_stage_plan(
        {.joins = {join},
         .plan = {.projections = outputs},
         .output = StageOutput{.key_indexes = {0}, .partition_count = kPartitionCount}});
  }
  std::string encode_final_stage() const {
    StagePlan stage{.source = PartitionSource{}};
    for (const Expression& output : outputs) {
      stage.source->row_types.push_back(output.type);
      const ColumnId id = stage.source->columns.emplace_back(stage.source->row_types.size());
      stage.plan.projections.push_back(make_column_reference({.id = id, .type = output.type}));
    }
    return encode_stage_plan(stage);
  }

  /// Uses nested loops.
  std::vector<Row> compute_expected_rows() const {
    std::vector<Expression> conjuncts = make_key_equalities(join);
    if (join.condition) conjuncts.push_back(*join.condition);
    const Expression is_match = make_predicate(ExpressionKind::kAnd, conjuncts);
    const std::vector<Row> build_rows = execute_reference(build_plan, table.rows).rows;
    std::vector<Row> joined_rows;
    for (Row row : table.rows) {
      if (evaluate_reference(*join.filter, row) != Value(int64_t{1})) continue;
      const auto set_build_row = [&](const Row& build_row) {
        row.resize(table.schema.columns.size());
        row.append_range(build_row);
      };
      const auto add_row = [&] {
        Row& values = joined_rows.emplace_back();
        for (const Expression& output : outputs) values.push_back(*evaluate_reference(output, row));
      };
      bool has_match = false;
      for (const Row& build_row : build_rows) {
        set_build_row(build_row);
        if (evaluate_reference(is_match, row) != Value(int64_t{1})) continue;
        has_match = true;
        if (returns_build_columns(join.kind)) add_row();
      }
      set_build_row(Row(join.build_types.size()));
      if (join.kind != JoinKind::kInner && has_match == (join.kind == JoinKind::kSemi)) add_row();
    }
    return joined_rows;
  }

  const Table& table;
  StageJoin join;
  ScanPlan build_plan;
  std::vector<Expression> outputs;
};

TEST(StageExecutorTest, joins_agree_with_nested_loops) {
  Random random(1);
  for (int index = 0; index < 300; ++index) {
    const Table table = make_random_table(index % 100 == 0 ? 700 : 120, random);
    const SelfJoin join(table, random);
    const auto run = [&](const std::string& stage, const StageInput& input) {
      return run_stage(stage, table, {input}, random).value();
    };
    const StageInput build_rows = run(join.encode_build_stage(), {}).output;
    const ColumnBatch rows =
        run(join.encode_final_stage(), run(join.encode_probe_stage(), build_rows).output).rows;
    std::vector<std::string> actual(rows.row_count);
    for (size_t row = 0; row < rows.row_count; ++row) {
      ByteWriter writer(actual[row]);
      for (const Column& column : rows.columns) write_value(writer, column.get_value(row));
    }
    std::vector<std::string> expected;
    for (const Row& row : join.compute_expected_rows()) {
      ByteWriter writer(expected.emplace_back());
      for (const Value& value : row) write_value(writer, view_value(value));
    }
    std::ranges::sort(actual);
    std::ranges::sort(expected);
    ASSERT_TRUE(actual == expected) << "index=" << index << " actual_count=" << actual.size()
                                    << " expected_count=" << expected.size();
  }
}

TEST(StageExecutorTest, mutated_stages_and_chunks_are_refused_or_run) {
  Random random(2);
  size_t refused_count = 0;
  size_t accepted_count = 0;
  for (int index = 0; index < 200; ++index) {
    const Table table = make_random_table(30, random);
    const SelfJoin join(table, random);
    const StageInput input = run_stage(join.encode_build_stage(), table, {}, random).value().output;
    if (input[0]->empty()) continue;
    const std::string chunks(input[0]->front().get_partition(0));
    for (int mutation = 0; mutation < 60; ++mutation) {
      std::string stage = mutation % 3 == 0 ? join.encode_final_stage() : join.encode_probe_stage();
      std::string bytes = chunks;
      std::string& mutated = mutation % 2 == 0 ? stage : bytes;
      mutated = mutate_bytes(mutated, random);
      const auto runs = std::make_shared<RunList>(1, make_single_run(0, SharedBytes(bytes), false));
      ++(run_stage(stage, table, {{runs}}, random) ? accepted_count : refused_count);
    }
  }
  EXPECT_GT(accepted_count, 500);
  EXPECT_GT(refused_count, 500);
}

}  // namespace
}  // namespace nyala::testing
