// Tests a dry run's memory and slices. store_model_test.cc compares its outcomes with a model.
#include <gtest/gtest.h>
#include <malloc.h>

#include "common/data/row_program.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"

namespace nyala::storage::testing {
namespace {

constexpr Type kText{TypeKind::kText};
constexpr size_t kRowCount = 200;

/// Without `text_bytes`, the operations have no assignment.
std::string encode_rows(OperationKind kind, std::optional<size_t> text_bytes,
                        std::string program = {}) {
  WriteBatch batch{{.kind = kind, .program = std::move(program)},
                   {kRowCount, {Column({TypeKind::kInt64})}}};
  if (text_bytes) {
    batch.spec.assignments.push_back({{2}});
    batch.rows.columns.emplace_back(kText);
  }
  for (size_t row = 0; row < kRowCount; ++row) {
    batch.rows.columns[0].append_int64(static_cast<int64_t>(row));
    if (text_bytes) batch.rows.columns[1].append_bytes(std::string(*text_bytes, 'x'));
  }
  return encode_batch(batch);
}

size_t get_heap_bytes() {
  const auto statistics = mallinfo();
  return static_cast<size_t>(statistics.uordblks) + static_cast<size_t>(statistics.hblkhd);
}

// A compare-and-set names each key twice, in a check and in an update.
TEST(OperationEvaluator, keeps_no_cells_of_a_key_after_its_last_operation) {
  constexpr size_t kTextBytes = 50'000;
  TestMachine machine(1, {});
  const Schema schema{.columns = {{{1}, "id", {TypeKind::kInt64}, false}, {{2}, "body", kText}},
                      .key_columns = {{1}}};
  const auto store = TabletStore::create_store(*machine.context, "/data/tablet", schema);
  std::vector<RowOutcome> outcomes;
  check_ok(store->apply_operations({1}, encode_rows(OperationKind::kInsert, 1), outcomes));

  const std::string checks = encode_rows(OperationKind::kUpdate, std::nullopt);
  const std::string updates = encode_rows(OperationKind::kUpdate, kTextBytes);
  for (const std::vector<std::string_view>& pieces :
       {std::vector<std::string_view>{checks, updates}, {updates, checks}}) {
    const size_t initial_bytes = get_heap_bytes();
    const auto evaluator = store->create_evaluator({2});
    for (const std::string_view piece : pieces) evaluator->declare_operations(piece);
    ASSERT_EQ(evaluator->finish_pass(), EvaluatorPass::kEvaluation);
    for (const std::string_view piece : pieces) {
      check_ok(evaluator->evaluate_operations(piece, true, outcomes));
    }
    EXPECT_LT(get_heap_bytes(), initial_bytes + kRowCount * kTextBytes / 10);
  }
}

TEST(OperationEvaluator, an_expired_slice_ends_after_one_row_with_an_expression) {
  TestMachine machine(1, {});
  const Schema schema{.columns = {{{1}, "id", {TypeKind::kInt64}, false}, {{2}, "body", kText}},
                      .key_columns = {{1}}};
  const auto store = TabletStore::create_store(*machine.context, "/data/tablet", schema);
  std::vector<RowOutcome> outcomes;
  check_ok(store->apply_operations({1}, encode_rows(OperationKind::kInsert, 1), outcomes));
  const std::string updates =
      encode_rows(OperationKind::kUpdate, std::nullopt,
                  encode_row_program({.assignments = {{{2}, make_stored_reference({2}, kText)}}}));
  const auto count_outcomes_in_expired_slice = [&](auto process_rows) {
    store->start_slice();
    store->observe_slice_time();
    machine.run_for(std::chrono::seconds(1));
    outcomes.clear();
    check_ok(process_rows());
    return outcomes.size();
  };
  EXPECT_EQ(kRowCount, count_outcomes_in_expired_slice([&] {
              return store->create_evaluator({2})->evaluate_operations(updates, true, outcomes);
            }));
  EXPECT_EQ(1, count_outcomes_in_expired_slice([&] {
              return store->create_evaluator({2})->evaluate_slice(updates, true, outcomes);
            }));
  EXPECT_EQ(1, count_outcomes_in_expired_slice(
                   [&] { return store->apply_slice({2}, updates, 0, true, outcomes); }));
}

}  // namespace
}  // namespace nyala::storage::testing
