// Writes of a client whose routes have a range that was replaced by ranges with other bounds.
#include <gtest/gtest-spi.h>

#include <deque>

#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class ReplacedRangeTest : public ClientTest {
 protected:
  void SetUp() override {
    client_options_.max_tablet_write_bytes = 200;
    CreateTable definition = make_count_table(2);
    definition.partition_schema.range_key_index = 0;
    definition.ranges = {make_range(0, 100), make_range(100, 200)};
    start_cluster(definition);
  }

  void replace_ranges(const std::vector<KeyRange>& dropped, const std::vector<KeyRange>& added) {
    pb::TableChange change;
    for (const KeyRange& range : dropped) {
      *change.mutable_drop_range() = convert_to_message(range);
      change_table(change);
    }
    for (const KeyRange& range : added) {
      *change.mutable_add_range() = convert_to_message(range);
      change_table(change);
    }
  }

  void divide_last_range() {
    replace_ranges({make_range(100, 200)}, {make_range(100, 150), make_range(150, 300)});
  }
};

TEST_F(ReplacedRangeTest, pipelined_writes_apply_once_and_in_order) {
  divide_last_range();
  std::deque<WriteResult> results;
  const WriteBatch batch = make_increments(50, 200);
  // The stream continues until after the client has fetched the new routes.
  while (results.size() < 200) {
    check_ok(session_->submit_write(
        table_, {&batch, 1}, {},
        [&result = results.emplace_back()](WriteResult value) { result = std::move(value); }));
    get_simulation().run_for(300us);
  }
  ASSERT_EQ(client_->get_newest_table(table_)->tablets.size(), 6);
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  for (const WriteResult& result : results) ASSERT_FALSE(result.error) << format_as(*result.error);
  for (size_t row = 0; row < batch.rows.row_count; ++row) {
    EXPECT_TRUE(std::ranges::is_sorted(
        results, {}, [&](const WriteResult& result) { return result.commit_timestamps[row]; }));
  }
  EXPECT_EQ(read_counts(), make_counts(50, 200, 200));
}

TEST_F(ReplacedRangeTest, a_write_that_may_have_preceded_the_drop_does_not_apply_again) {
  increment_rows(100, 101);
  const auto set_responses_blocked = [&](bool is_blocked) {
    for (size_t index = 0; index < cluster_options_.tserver_count; ++index)
      get_simulation().set_link_blocked(fmt::format("tserver{}", index), "client", is_blocked);
  };
  set_responses_blocked(true);
  std::optional<WriteResult> result;
  const WriteBatch batch = make_increments(100, 101);
  check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                  [&](WriteResult value) { result = std::move(value); }));
  get_simulation().run_for(100ms);
  divide_last_range();
  set_responses_blocked(false);
  wait_until([&] { return result.has_value(); });
  EXPECT_NE(result->outcomes.at(0), RowOutcome::kNotApplied);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ReplacedRangeTest, a_row_without_a_new_range_does_not_block_the_session) {
  replace_ranges({make_range(100, 200)}, {make_range(100, 150)});
  EXPECT_EQ(write_batches({make_increments(150, 151)}).outcomes.at(0), RowOutcome::kNotApplied);
  increment_rows(0, 150);
  EXPECT_EQ(read_counts(), make_counts(0, 150, 1));
}

// journal/bugs/open/write-to-replaced-range-fails.md
TEST_F(ReplacedRangeTest, known_bug_a_write_to_merged_ranges_fails) {
  replace_ranges({make_range(0, 100), make_range(100, 200)}, {make_range(0, 200)});
  const WriteResult result = write_batches({make_increments(0, 200)});
  EXPECT_EQ(read_counts(), result.error ? Counts{} : make_counts(0, 200, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(result.error), "result.error");
}

// journal/bugs/open/write-to-replaced-range-fails.md
TEST_F(ReplacedRangeTest, known_bug_a_commit_with_staged_rows_fails) {
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(100, 200)));
  check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  divide_last_range();
  const std::optional<ErrorCode> error_code = get_error_code(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_code, std::nullopt), "error_code");
}

}  // namespace
}  // namespace nyala
