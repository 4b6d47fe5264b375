// The checker must accept correct histories, and reject each kind of broken promise.
#include "simulation/history_checker.h"

#include <gmock/gmock.h>

namespace nyala::simulation {
namespace {

using testing::StartsWith;

/// Builds the history of one key, in which each operation starts after the previous one ends.
class HistoryCheckerTest : public testing::Test {
 protected:
  WriteRecord& add_increment(RowOutcome outcome, uint64_t timestamp, ClientId session = {1}) {
    const auto spec = std::make_shared<WriteSpec>(
        OperationKind::kUpsert,
        std::vector<Assignment>{{kCounterColumn, UpdateAction::kIncrement}});
    return history_.writes.emplace_back(WriteRecord{
        0, spec, {int64_t{1}}, session, advance_time(), outcome, {timestamp}, advance_time()});
  }

  ReadRecord& add_read(uint64_t timestamp, std::optional<int64_t> counter) {
    ReadRecord read{.keys = {0},
                    .columns = {{.id = kCounterColumn}},
                    .is_complete = true,
                    .timestamp = {timestamp},
                    .start_time = advance_time(),
                    .end_time = advance_time()};
    if (counter) read.rows[0] = {*counter};
    return history_.reads.emplace_back(std::move(read));
  }

  MonotonicTime advance_time() { return time_ += std::chrono::seconds(1); }
  std::string find_violation() const { return check_history(history_).error_or(Error{}).message; }

  History history_{.key_count = 1};
  MonotonicTime time_;
};

TEST_F(HistoryCheckerTest, accepts_exact_snapshots) {
  add_increment(RowOutcome::kInserted, 10);
  add_increment(RowOutcome::kUpdated, 20);
  add_read(9, std::nullopt);
  add_read(10, 1);
  add_read(20, 2).is_latest = true;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(HistoryCheckerTest, rejects_a_lost_write) {
  add_increment(RowOutcome::kInserted, 10);
  add_increment(RowOutcome::kInserted, 20);
  EXPECT_THAT(find_violation(), StartsWith("P1: impossible outcome"));
}

TEST_F(HistoryCheckerTest, allows_an_unknown_write_to_apply_once) {
  add_increment(RowOutcome::kUnknown, 0);
  add_read(10, std::nullopt);
  add_read(20, 1);
  EXPECT_EQ(find_violation(), "");
  add_read(30, 2);
  EXPECT_THAT(find_violation(), StartsWith("P1, P3 or P5"));
}

TEST_F(HistoryCheckerTest, rejects_the_effect_of_a_write_that_was_not_applied) {
  add_increment(RowOutcome::kNotApplied, 0);
  add_read(10, 1);
  EXPECT_THAT(find_violation(), StartsWith("P1, P3 or P5"));
}

TEST_F(HistoryCheckerTest, rejects_an_abandoned_write_after_its_successor) {
  add_increment(RowOutcome::kUnknown, 0);
  WriteRecord& successor = add_increment(RowOutcome::kInserted, 10);
  add_read(20, 2);
  EXPECT_THAT(find_violation(), StartsWith("P1, P3 or P5"));
  successor.session = {2};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(HistoryCheckerTest, rejects_reordering_within_a_session) {
  const WriteRecord& first = add_increment(RowOutcome::kUpdated, 20);
  add_increment(RowOutcome::kInserted, 10).start_time = first.start_time;
  EXPECT_THAT(find_violation(), StartsWith("P1: a session's writes"));
}

TEST_F(HistoryCheckerTest, rejects_a_stale_latest_snapshot) {
  add_increment(RowOutcome::kInserted, 10);
  add_read(5, std::nullopt).is_latest = true;
  EXPECT_THAT(find_violation(), StartsWith("P2"));
}

TEST_F(HistoryCheckerTest, rejects_a_commit_below_a_snapshot_that_was_read) {
  add_read(20, 1);
  add_increment(RowOutcome::kInserted, 10);
  EXPECT_THAT(find_violation(), StartsWith("P3: a write committed"));
}

TEST_F(HistoryCheckerTest, rejects_a_row_that_survives_a_truncation) {
  add_increment(RowOutcome::kInserted, 10);
  add_read(20, 1);
  history_.truncation_timestamp = {21};
  EXPECT_EQ(find_violation(), "");
  history_.truncation_timestamp = {20};
  EXPECT_THAT(find_violation(), StartsWith("P1, P3 or P5"));
}

TEST_F(HistoryCheckerTest, rejects_a_wrong_aggregate) {
  add_increment(RowOutcome::kInserted, 10);
  ReadRecord& read = add_read(10, std::nullopt);
  read.aggregate = {1, 1};
  EXPECT_EQ(find_violation(), "");
  read.aggregate = {2, 2};
  EXPECT_THAT(find_violation(), StartsWith("P3: an aggregate"));
}

TEST_F(HistoryCheckerTest, rejects_an_acknowledgement_without_a_majority) {
  const MonotonicTime start_time = advance_time();
  add_increment(RowOutcome::kInserted, 10);
  history_.outages.push_back({start_time, advance_time()});
  EXPECT_THAT(find_violation(), StartsWith("P4"));
}

TEST_F(HistoryCheckerTest, rejects_a_missing_row_only_in_a_complete_scan) {
  add_increment(RowOutcome::kInserted, 10);
  ReadRecord& read = add_read(20, std::nullopt);
  EXPECT_THAT(find_violation(), StartsWith("P1, P3 or P5"));
  read.is_complete = false;
  EXPECT_EQ(find_violation(), "");
}

}  // namespace
}  // namespace nyala::simulation
