// The behavior that random plans rarely reach: scale, limits, pruning and error codes.
#include "exec/scan_executor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "exec/expression_builder.h"
#include "exec/scan_merger.h"
#include "exec/testing/random_cursor.h"
#include "exec/testing/reference_evaluator.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;

constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kReal{TypeKind::kFloat32};
constexpr Type kTimestamp{TypeKind::kTimestamp};

Expression make_column(const Table& table, size_t index) {
  return make_column_reference(table.schema.columns[index]);
}

template <class MakeRow>
Table make_table(const std::vector<Type>& types, int64_t row_count, MakeRow make_row) {
  Table table{make_schema(types)};
  for (int64_t index = 0; index < row_count; ++index) table.rows.push_back(make_row(index));
  return table;
}

Table make_sequence(int64_t row_count) {
  return make_table({kBigint}, row_count, [](int64_t index) { return Row{index}; });
}

void expect_reference_result(const ScanPlan& plan, const Table& table) {
  const std::vector<Row> expected = execute_reference(plan, table.rows).rows;
  for (const size_t memory_limit_bytes : {ScanExecutor::kUnlimited, size_t{96} << 20}) {
    std::vector<Row> actual =
        run_scan(plan, table, {memory_limit_bytes, false, memory_limit_bytes}).value();
    std::ranges::sort(actual);
    EXPECT_TRUE(actual == expected) << "actual_count=" << actual.size();
  }
}

ScanCounters count_scan(const ScanPlan& plan, const Table& table, ScanProgress expected_progress) {
  ScanExecutor executor(compile_scan_plan(plan, table.schema).value());
  RandomCursor cursor(table.schema, table.rows, 1, true);
  EXPECT_EQ(executor.consume_blocks(cursor).value(), expected_progress);
  return executor.get_counters();
}

/// Returns the value of a constant expression, or the name of its error code.
Value evaluate_constant(ExpressionKind kind, Type type, std::vector<Expression> arguments) {
  const auto rows = run_scan({.projections = {make_operation(kind, type, std::move(arguments))}},
                             make_sequence(1));
  return rows ? rows->at(0).at(0) : std::string(get_error_name(rows.error().code));
}

Value cast_constant(Type source, Value value, Type target) {
  return evaluate_constant(kCast, target, {make_constant(source, std::move(value))});
}

TEST(ScanExecutorTest, compares_scaled_columns_with_each_other_at_any_distance) {
  constexpr int64_t kStep = 1000;
  constexpr int64_t kValueCount = 60'000;
  for (const int64_t left_base : {INT64_MIN / kStep * kStep, int64_t{-3000}}) {
    for (const int64_t distance : {int64_t{0}, int64_t{1}, 7 * kStep, kValueCount / 2 * kStep,
                                   INT64_MAX / kStep * kStep - 2 * kValueCount * kStep}) {
      const Table table = make_table({kBigint, kBigint}, 40'000, [&](int64_t index) {
        const int64_t left = left_base + index * 7919 % kValueCount * kStep;
        const int64_t right =
            left_base + distance + (index * 7919 - index % 3 * 7 + 14) % kValueCount * kStep;
        return Row{index % 7 == 0 ? Value() : left, index % 11 == 0 ? Value() : right};
      });
      ScanPlan plan{.is_aggregation = true};
      for (const ExpressionKind kind : {kEqual, kNotEqual, kLess, kGreaterOrEqual}) {
        for (const size_t index : {0, 1}) {
          const Expression test =
              make_predicate(kind, {make_column(table, index), make_column(table, 1 - index)});
          plan.aggregates.push_back({.filter = test});
          plan.aggregates.push_back({.filter = make_predicate(kNot, {test})});
        }
      }
      expect_reference_result(plan, table);
    }
  }
}

TEST(ScanExecutorTest, sums_many_groups_exactly_before_and_after_their_totals_exceed_64_bits) {
  constexpr int64_t kGroupCount = 100;
  for (const int64_t base : {INT64_MAX / 200, INT64_MIN / 200, INT64_MAX / 20'000}) {
    const Table table = make_table({kBigint, kBigint}, 1000 * kGroupCount, [&](int64_t index) {
      return Row{index % kGroupCount, base + index % 251};
    });
    expect_reference_result({.projections = {make_column(table, 0)},
                             .aggregates = {{AggregateKind::kSum, make_column(table, 1)}},
                             .is_aggregation = true},
                            table);
  }
}

TEST(ScanExecutorTest, compares_scaled_columns_with_constants_between_and_beyond_their_values) {
  constexpr int64_t kStep = 1000;
  for (const int64_t base : {INT64_MIN + kStep, int64_t{-3500}, INT64_MAX - 256 * kStep}) {
    const Table table = make_table({kBigint}, 1024, [&](int64_t index) {
      return index % 7 == 0 ? Row{Value()} : Row{base + index % 256 * kStep};
    });
    ScanPlan plan{.is_aggregation = true};
    for (const int64_t constant :
         {INT64_MIN, base - kStep, base - 1, base, base + 1, base + 4 * kStep - 1, base + 4 * kStep,
          base + 255 * kStep, base + 255 * kStep + 1, INT64_MAX}) {
      for (const ExpressionKind kind :
           {kEqual, kNotEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual}) {
        plan.aggregates.push_back(
            {.filter = make_comparison(kind, make_column(table, 0), constant)});
      }
    }
    const std::vector<Row> expected = execute_reference(plan, table.rows).rows;
    for (uint64_t seed = 0; seed < 20; ++seed)
      EXPECT_EQ(expected, run_scan(plan, table, {seed}).value());
  }
}

TEST(ScanExecutorTest, like_replaces_characters_before_matching) {
  const std::vector<std::string> texts = {"kéa", "KÉa", "\u212aéb", "kÉ", "xéa", "kea"};
  const Table table = make_table({Type{TypeKind::kText}}, std::ssize(texts),
                                 [&](int64_t index) { return Row{texts[index]}; });
  const ScanPlan plan{.filter = make_predicate(kLike, {make_column(table, 0)},
                                               {"ké_", "K", "k", "\u212a", "k", "É", "é"}),
                      .projections = {make_column(table, 0)}};
  std::vector<Row> rows = run_scan(plan, table).value();
  std::ranges::sort(rows);
  EXPECT_TRUE((rows == std::vector<Row>{{texts[1]}, {texts[0]}, {texts[2]}}));
}

TEST(ScanExecutorTest, casts_round_as_postgresql_does) {
  constexpr Type kMoney{TypeKind::kDecimal, 12, 2};
  EXPECT_EQ(cast_constant(kDouble, 2.5, kBigint), Value(2L));
  EXPECT_EQ(cast_constant(kMoney, -250L, kBigint), Value(-3L));
  EXPECT_EQ(cast_constant(kDouble, 1.005, kMoney), Value(101L));
  EXPECT_EQ(cast_constant(kReal, double{1234.567F}, {TypeKind::kDecimal, 12, 4}),
            Value(12'345'700L));
  EXPECT_EQ(cast_constant(kBigint, 16'777'217L, kReal), Value(16'777'216.0));
  EXPECT_EQ(cast_constant(kTimestamp, -1L, {TypeKind::kDate}), Value(-1L));
  EXPECT_EQ(cast_constant(kTimestamp, INT64_MAX, {TypeKind::kDate}), Value(int64_t{INT32_MAX}));
}

TEST(ScanExecutorTest, reports_the_kind_of_an_arithmetic_error) {
  const auto compute = [](ExpressionKind kind, Type type, Value left, Value right) {
    return evaluate_constant(kind, type, {make_constant(type, left), make_constant(type, right)});
  };
  EXPECT_EQ(compute(kDivide, kBigint, INT64_MIN, -1L), Value("NUMERIC_OVERFLOW"));
  EXPECT_EQ(compute(kModulo, kBigint, INT64_MIN, -1L), Value(0L));
  EXPECT_EQ(compute(kModulo, kBigint, 1L, 0L), Value("DIVISION_BY_ZERO"));
  EXPECT_EQ(compute(kDivide, kDouble, 0.0, -0.0), Value("DIVISION_BY_ZERO"));
  EXPECT_EQ(compute(kMultiply, kDouble, DBL_MIN, DBL_MIN), Value("NUMERIC_OVERFLOW"));
  EXPECT_EQ(compute(kAdd, kReal, double{FLT_MAX}, double{FLT_MAX}), Value("NUMERIC_OVERFLOW"));
  EXPECT_EQ(compute(kSubtract, {TypeKind::kInterval}, INT64_MAX, INT64_MAX),
            Value("DATETIME_OVERFLOW"));
  EXPECT_EQ(cast_constant(kDouble, double{NAN}, kBigint), Value("NUMERIC_OVERFLOW"));
  EXPECT_EQ(cast_constant(kTimestamp, INT64_MIN, kBigint), Value("DATETIME_OVERFLOW"));
}

TEST(ScanExecutorTest, checks_only_the_final_value_of_an_exact_sum) {
  const Int128 largest = get_power_of_ten(38) - 1;
  Table table = make_table({{TypeKind::kDecimal, 38, 0}}, 201,
                           [&](int64_t index) { return Row{index <= 100 ? largest : -largest}; });
  const ScanPlan plan{.aggregates = {{AggregateKind::kSum, make_column(table, 0)}},
                      .is_aggregation = true};
  EXPECT_TRUE(run_scan(plan, table).value() == std::vector<Row>{{largest}});
  table.rows.push_back({Int128{1}});
  EXPECT_EQ(run_scan(plan, table).error().code, ErrorCode::kNumericOverflow);
}

TEST(ScanExecutorTest, reports_the_overflow_of_a_float_sum) {
  const Table table = make_table({kDouble}, 200, [](int64_t) { return Row{DBL_MAX / 100}; });
  const ScanPlan plan{.aggregates = {{AggregateKind::kSum, make_column(table, 0)}},
                      .is_aggregation = true};
  EXPECT_EQ(run_scan(plan, table).error().code, ErrorCode::kNumericOverflow);
}

/// The range of column 0 keeps outgrowing an array index, which keeps becoming affordable again.
Table make_growing_table() {
  Random random(1);
  return make_table({kBigint, kBigint, {TypeKind::kText}}, 150'000, [&](int64_t index) {
    const uint64_t span = index < 500 ? 1'000 : index < 100'000 ? 1'500'000 : uint64_t{1} << 40;
    return Row{static_cast<int64_t>(random.draw_below(span)), index / 400,
               std::to_string(random.draw_below(90'000))};
  });
}

TEST(ScanExecutorTest, groups_by_many_keys_while_the_index_changes_its_form) {
  const Table table = make_growing_table();
  for (const auto& keys : {std::vector{make_column(table, 0)},
                           std::vector{make_column(table, 2), make_column(table, 1)}}) {
    expect_reference_result({.projections = keys,
                             .aggregates = {{}, {AggregateKind::kSum, make_column(table, 1)}},
                             .is_aggregation = true},
                            table);
  }
}

TEST(ScanExecutorTest, counts_distinct_values_while_the_set_changes_its_form) {
  const Table table = make_growing_table();
  ScanPlan plan{.is_aggregation = true};
  for (size_t index = 0; index < 3; ++index) {
    plan.aggregates.push_back({AggregateKind::kCountDistinct, make_column(table, index)});
  }
  expect_reference_result(plan, table);
  plan.projections = {make_column(table, 1)};
  expect_reference_result(plan, table);
}

TEST(ScanExecutorTest, rejects_a_state_above_its_limits) {
  const Table table = make_sequence(100'000);
  ScanPlan plan{.projections = {make_column(table, 0)}, .is_aggregation = true};
  const auto rows = run_scan(plan, table, {.memory_limit_bytes = 500'000});
  EXPECT_EQ(rows.error().code, ErrorCode::kLimitExceeded);
  EXPECT_TRUE(rows.error().message.contains("memory_limit_bytes=500000")) << rows.error().message;

  plan.max_group_count = 100'000;
  EXPECT_TRUE(run_scan(plan, table));
  plan.max_group_count = 99'999;
  EXPECT_EQ(run_scan(plan, table).error().code, ErrorCode::kLimitExceeded);
}

TEST(ScanExecutorTest, prunes_blocks_by_statistics) {
  const Table table = make_sequence(100'000);
  const ScanPlan plan{.filter = make_comparison(kGreaterOrEqual, make_column(table, 0), 99'000L)};
  const ScanCounters counters = count_scan(plan, table, ScanProgress::kCursorEnded);
  EXPECT_EQ(counters.matched_row_count, 1000);
  EXPECT_GT(counters.pruned_block_count, 3 * counters.scanned_block_count);
}

TEST(ScanExecutorTest, prunes_blocks_by_the_threshold_of_a_sorted_limit) {
  const Table table = make_sequence(100'000);
  const ScanPlan plan{.projections = {make_column(table, 0)}, .sort_keys = {{0}}, .limit = 10};
  const ScanCounters counters = count_scan(plan, table, ScanProgress::kCursorEnded);
  EXPECT_GT(counters.pruned_block_count, 3 * counters.scanned_block_count);
}

TEST(ScanExecutorTest, stops_at_an_unsorted_limit) {
  const ScanCounters counters =
      count_scan({.limit = 1}, make_sequence(100'000), ScanProgress::kLimitReached);
  EXPECT_LT(counters.scanned_row_count, 3 * kMaxBlockRows);
}

TEST(ScanExecutorTest, streams_each_row_once_across_pauses) {
  const Table table = make_sequence(20'000);
  ScanExecutor executor(
      compile_scan_plan({.projections = {make_column(table, 0)}, .limit = 15'000}, table.schema)
          .value());
  RandomCursor cursor(table.schema, table.rows, 1, true);
  int64_t expected = 0;
  for (ScanProgress progress = ScanProgress::kPaused; progress == ScanProgress::kPaused;) {
    progress = executor.consume_blocks(cursor, 1).value();
    const ColumnBatch rows = executor.take_rows();
    EXPECT_LE(rows.row_count, kMaxBlockRows);
    for (const int64_t value : rows.columns[0].get_int64_values()) ASSERT_EQ(value, expected++);
  }
  EXPECT_EQ(expected, 15'000);
}

TEST(ScanMergerTest, returns_one_row_without_keys_and_partial_results) {
  ScanMerger merger({.aggregates = {{}, {AggregateKind::kMax, make_constant(kBigint, 1L)}},
                     .is_aggregation = true});
  const ColumnBatch result = merger.take_result().value();
  ASSERT_EQ(result.row_count, 1);
  EXPECT_EQ(result.columns[0].get_int64(0), 0);
  EXPECT_TRUE(result.columns[1].is_null(0));
}

}  // namespace
}  // namespace nyala::testing
