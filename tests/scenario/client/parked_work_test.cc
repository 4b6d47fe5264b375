// Work that waits for a reserved key while its tablet is removed.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class ParkedWorkTest : public ClientTest {
 protected:
  /// Another transaction reserves key 0, and renews that for a minute.
  void SetUp() override {
    start_cluster(make_count_table(1));
    increment_rows(0, 1);
    reserver_ = client_->create_transaction();
    check_ok(reserver_->add_writes(table_, make_increments(0, 1), {RowOutcome::kInserted}));
    const auto result = run_operation<CommitResult>([&](auto on_result) {
      reserver_->commit_writes({.reserves_rejected_keys = true, .reservation_duration = 1min},
                               on_result);
    });
    ASSERT_TRUE(check_ok(result).rejected_row);
  }

  std::unique_ptr<Transaction> reserver_;
};

TEST_F(ParkedWorkTest, a_transaction_commits_after_a_truncation) {
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, 1)));
  std::optional<Result<CommitResult>> result;
  transaction->commit_writes({}, [&](Result<CommitResult> value) { result = std::move(value); });
  get_simulation().run_for(100ms);
  ASSERT_FALSE(result);
  change_table(make_truncation());
  wait_until([&] { return result.has_value(); });
  EXPECT_TRUE(*result) << format_as(result->error());
  EXPECT_EQ(read_counts(), make_counts(0, 1, 1));
}

TEST_F(ParkedWorkTest, a_write_to_a_dropped_table_is_not_applied) {
  const WriteBatch batch = make_increments(0, 1);
  std::optional<WriteResult> result;
  check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                  [&](WriteResult value) { result = std::move(value); }));
  get_simulation().run_for(100ms);
  ASSERT_FALSE(result);
  pb::TableChange change;
  change.mutable_drop_table();
  change_table(change);
  wait_until([&] { return result.has_value(); });
  EXPECT_EQ(result->outcomes, std::vector{RowOutcome::kNotApplied});
}

}  // namespace
}  // namespace nyala
