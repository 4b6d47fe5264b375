#include "simulation/order_checker.h"

#include <gmock/gmock.h>

namespace nyala::simulation {
namespace {

using testing::StartsWith;

/// Each operation starts after the previous one ends, and each write has its own key and client.
class OrderCheckerTest : public testing::Test {
 protected:
  WriteRecord& add_write(uint64_t timestamp) {
    const auto key = static_cast<RowKey>(history_.writes.size());
    return history_.writes.emplace_back(WriteRecord{.key = key,
                                                    .session = {key},
                                                    .start_time = advance_time(),
                                                    .commit_timestamp = {timestamp},
                                                    .end_time = advance_time()});
  }
  void add_snapshot(uint64_t timestamp) {
    history_.snapshots.push_back({{timestamp}, advance_time(), advance_time()});
  }
  void add_transaction(uint64_t timestamp) {
    const MonotonicTime start_time = advance_time();
    ledger_.transactions.push_back({.commit_timestamp = {timestamp},
                                    .acknowledgement_time = advance_time(),
                                    .start_time = start_time});
  }

  MonotonicTime advance_time() { return time_ += std::chrono::seconds(1); }
  std::string find_violation() const {
    return check_real_time_order(history_, ledger_).error_or(Error{}).message;
  }

  History history_;
  LedgerHistory ledger_;
  MonotonicTime time_;
};

TEST_F(OrderCheckerTest, accepts_ascending_timestamps_and_failed_writes) {
  add_write(10);
  add_snapshot(10);
  add_write(0);
  add_transaction(11);
  add_write(12);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(OrderCheckerTest, accepts_a_rejected_snapshot_only_beyond_the_history_window) {
  const Timestamp timestamp{10};
  history_.rejected_snapshots.push_back({timestamp, std::chrono::seconds(2), true, advance_time()});
  add_snapshot(add_duration(timestamp, std::chrono::seconds(2)).value);
  EXPECT_THAT(find_violation(), StartsWith("P3: a snapshot within the history window"));
  ++history_.snapshots[0].timestamp.value;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(OrderCheckerTest, accepts_a_rejected_lease_only_below_the_truncation_of_its_table) {
  history_.rejected_snapshots.push_back({{10}, std::nullopt, true, advance_time()});
  history_.truncation_timestamp = {10};
  EXPECT_THAT(find_violation(), StartsWith("P3: a leased snapshot"));
  history_.truncation_timestamp = {11};
  EXPECT_EQ(find_violation(), "");
  history_.rejected_snapshots[0].is_truncatable = false;
  EXPECT_THAT(find_violation(), StartsWith("P3: a leased snapshot"));
}

TEST_F(OrderCheckerTest, rejects_a_reversal_unless_the_writes_overlap) {
  const WriteRecord& first = add_write(20);
  WriteRecord& second = add_write(20);
  EXPECT_THAT(find_violation(), StartsWith("P3: a write committed"));
  second.start_time = first.end_time;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(OrderCheckerTest, rejects_a_transaction_below_a_write_to_another_table) {
  add_write(20);
  add_transaction(19);
  EXPECT_THAT(find_violation(), StartsWith("P3: a write committed"));
}

TEST_F(OrderCheckerTest, rejects_a_snapshot_below_an_acknowledged_write) {
  add_write(20);
  add_snapshot(19);
  EXPECT_THAT(find_violation(), StartsWith("P2"));
}

TEST_F(OrderCheckerTest, rejects_a_snapshot_below_an_earlier_read) {
  history_.reads.push_back({.timestamp = {20}, .end_time = advance_time()});
  add_snapshot(19);
  EXPECT_THAT(find_violation(), StartsWith("P2: a snapshot precedes"));
}

TEST_F(OrderCheckerTest, rejects_a_read_below_an_earlier_snapshot_unless_it_is_historical) {
  add_snapshot(20);
  history_.reads.push_back(
      {.timestamp = {19}, .start_time = advance_time(), .end_time = advance_time()});
  EXPECT_EQ(find_violation(), "");
  history_.reads.back().is_latest = true;
  EXPECT_THAT(find_violation(), StartsWith("P2: a snapshot precedes"));
}

TEST_F(OrderCheckerTest, rejects_a_read_below_a_write_to_another_table) {
  add_write(20);
  ledger_.reads.push_back(
      {.timestamp = {19}, .start_time = advance_time(), .end_time = advance_time()});
  EXPECT_THAT(find_violation(), StartsWith("P2: a snapshot misses"));
}

TEST_F(OrderCheckerTest, rejects_a_write_at_an_earlier_snapshot) {
  add_snapshot(20);
  add_write(20);
  EXPECT_THAT(find_violation(), StartsWith("P3: a snapshot includes"));
}

}  // namespace
}  // namespace nyala::simulation
