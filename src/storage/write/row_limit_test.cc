// Tests the limit on the size of a stored row.
#include <gtest/gtest.h>

#include "common/data/outcome_set.h"
#include "common/data/row_program.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"

namespace nyala::storage::testing {
namespace {

using enum OperationKind;
using enum RowOutcome;

constexpr Type kText{TypeKind::kText};
constexpr size_t kLarge = 11 << 20;

/// The sizes of the values of text columns 2 to 5, by ID.
using CellSizes = std::map<uint32_t, size_t>;

class RowLimitTest : public ::testing::Test {
 protected:
  RowLimitTest() {
    schema_ = {.columns = {{{1}, "id", {TypeKind::kInt64}, false}}, .key_columns = {{1}}};
    for (uint32_t id = 2; id <= 5; ++id)
      schema_.columns.push_back({{id}, fmt::format("c{}", id), kText});
    store_ = TabletStore::create_store(*machine_.context, "/data/tablet", schema_);
  }

  static std::string encode_row(WriteSpec spec, const CellSizes& sizes) {
    WriteBatch batch{std::move(spec), {1, {Column({TypeKind::kInt64})}}};
    batch.rows.columns[0].append_int64(1);
    for (const auto& [id, size] : sizes) {
      batch.spec.assignments.push_back({{id}});
      batch.rows.columns.emplace_back(kText).append_bytes(std::string(size, 'x'));
    }
    return encode_batch(batch);
  }

  bool can_be_too_large(std::string_view operations) const {
    OperationReader reader;
    reader.reset_input(operations);
    reader.advance_run();
    return find_possible_outcomes(schema_, reader).has_outcome(kRowTooLarge);
  }

  RowOutcome apply_row(std::string_view operations) {
    check_ok(validate_operations(schema_, operations));
    std::vector<RowOutcome> outcomes;
    check_ok(store_->create_evaluator(++now_)->evaluate_operations(operations, true, outcomes));
    check_ok(store_->apply_operations(now_, operations, outcomes));
    EXPECT_EQ(outcomes.at(0), outcomes.at(1));
    EXPECT_TRUE(outcomes[0] != kRowTooLarge || can_be_too_large(operations));
    // Without a cache, the next write must load the pages that it measures.
    check_ok(store_->begin_flush({})->run_flush());
    return outcomes[0];
  }
  RowOutcome write_row(OperationKind kind, const CellSizes& sizes) {
    return apply_row(encode_row({kind}, sizes));
  }

  TestMachine machine_{1, {.block_cache_bytes = 0}};
  Schema schema_;
  Timestamp now_{1};
  std::unique_ptr<TabletStore> store_;
};

TEST_F(RowLimitTest, update_cannot_grow_a_row_past_the_limit) {
  EXPECT_EQ(kInserted, write_row(kInsert, {{2, kLarge}}));
  EXPECT_EQ(kUpdated, write_row(kUpdate, {{3, kLarge}}));
  EXPECT_EQ(kRowTooLarge, write_row(kUpdate, {{4, kLarge}}));
  EXPECT_EQ(kRowTooLarge, write_row(kUpsert, {{4, kMaxRowBytes - 2 * kLarge + 1}}));
  EXPECT_EQ(kUpdated, write_row(kUpsert, {{4, kMaxRowBytes - 2 * kLarge}}));
  EXPECT_EQ(kUpdated, write_row(kUpdate, {{5, kMaxUncountedCellBytes}}));
  EXPECT_EQ(kRowTooLarge, write_row(kUpdate, {{5, kMaxUncountedCellBytes + 1}}));
  EXPECT_EQ(kUpdated, write_row(kUpdate, {{2, 0}, {5, kLarge}}));
}

TEST_F(RowLimitTest, largest_stored_row_can_be_inserted) {
  EXPECT_EQ(
      kInserted,
      write_row(kInsert, {{2, kMaxCellBytes}, {3, kMaxCellBytes}, {4, kMaxUncountedCellBytes}}));
}

TEST_F(RowLimitTest, program_cannot_copy_a_value_past_the_limit) {
  EXPECT_EQ(kInserted, write_row(kInsert, {{2, kLarge}, {3, kLarge}}));
  const RowProgram program{.assignments = {{{4}, make_stored_reference({2}, kText)}}};
  EXPECT_EQ(kRowTooLarge,
            apply_row(encode_row({.kind = kUpdate, .program = encode_row_program(program)}, {})));
}

TEST_F(RowLimitTest, defaults_count_toward_the_limit) {
  schema_.columns.push_back({{6}, "c6", kText, true, std::string(kLarge, 'x')});
  ++schema_.version;
  store_->alter_schema(schema_);
  EXPECT_EQ(kRowTooLarge, write_row(kInsert, {{2, kLarge}, {3, kLarge}}));
  EXPECT_EQ(kInserted, write_row(kInsert, {{2, kLarge}, {3, kLarge}, {6, 0}}));
}

TEST_F(RowLimitTest, run_of_version_0_2_0_is_not_limited_and_its_row_can_shrink) {
  EXPECT_EQ(kInserted, write_row(kInsert, {{2, kLarge}, {3, kLarge}}));
  const std::string operations =
      encode_row({.kind = kUpdate, .allows_oversized_row = true}, {{4, kLarge}});
  EXPECT_EQ(std::to_underlying(kUpdate), operations[0]);
  EXPECT_EQ(kUpdated, apply_row(operations));
  EXPECT_EQ(kRowTooLarge, write_row(kUpdate, {{4, kLarge + 1}}));
  EXPECT_EQ(kUpdated, write_row(kUpdate, {{4, kLarge - 1}}));
}

TEST_F(RowLimitTest, small_values_and_whole_rows_cannot_fail) {
  EXPECT_FALSE(can_be_too_large(encode_row({kUpsert}, {{2, kMaxUncountedCellBytes}, {3, 10}})));
  EXPECT_FALSE(can_be_too_large(encode_row({kUpsert}, {{2, kLarge}, {3, 10}, {4, 10}})));
  EXPECT_TRUE(can_be_too_large(encode_row({kUpsert}, {{2, kLarge}})));
}

}  // namespace
}  // namespace nyala::storage::testing
