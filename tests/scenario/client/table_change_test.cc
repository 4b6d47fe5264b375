// Writes and transactions through a handle from before a change of the table.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

pb::TableChange make_check_change() {
  pb::TableChange change;
  pb::SqlRules::Check& check = *change.mutable_set_sql_rules()->add_checks();
  check.set_name("positive_count");
  check.add_column_ids(kCountColumn.value);
  return change;
}

struct CommitShape {
  uint8_t tablet_count = 1;
  bool is_staged = false;
};

class TableChangeTest : public ClientTest, public testing::WithParamInterface<CommitShape> {
 protected:
  void SetUp() override {
    start_cluster(make_count_table(GetParam().tablet_count));
    transaction_ = client_->create_transaction();
  }

  Result<void> add_increments() {
    RETURN_IF_ERROR(transaction_->add_writes(table_, make_increments(0, 30)));
    if (!GetParam().is_staged) return {};
    return run_operation<void>([&](auto on_result) { transaction_->stage_writes(on_result); });
  }

  std::optional<ErrorCode> commit_increments() {
    return get_error_code(add_increments().and_then([&] {
      return run_operation<CommitResult>(
          [&](auto on_result) { transaction_->commit_writes({}, on_result); });
    }));
  }

  /// The servers elect leaders long before they have replayed their logs.
  void restart_with_slow_replay() {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
    for (SimulatedNode& node : cluster_->get_tservers()) {
      check_ok(node.start_server());
      node.get_machine().set_executor_delay(500ms);
    }
  }

  std::unique_ptr<Transaction> transaction_;
};

INSTANTIATE_TEST_SUITE_P(Shapes, TableChangeTest,
                         testing::Values(CommitShape{1}, CommitShape{3}, CommitShape{3, true}));

TEST_P(TableChangeTest, a_transaction_commits_under_rules_that_do_not_affect_it) {
  pb::TableChange change;
  change.mutable_set_sql_rules();
  change_table(change);
  ASSERT_EQ(get_error_code(add_increments()), std::nullopt);
  change_table(change);
  EXPECT_EQ(commit_increments(), std::nullopt);
  EXPECT_EQ(read_counts(), make_counts(0, 30, 2));
}

TEST_P(TableChangeTest, a_transaction_commits_after_a_truncation) {
  increment_rows(0, 50);
  change_table(make_truncation());
  EXPECT_EQ(commit_increments(), std::nullopt);
  EXPECT_EQ(read_counts(), make_counts(0, 30, 1));
}

TEST_P(TableChangeTest, a_truncation_never_removes_a_part_of_a_transaction) {
  check_ok(add_increments());
  change_table(make_truncation());
  EXPECT_EQ(commit_increments(),
            GetParam().is_staged ? std::optional(ErrorCode::kSchemaMismatch) : std::nullopt);
  EXPECT_EQ(read_counts(), GetParam().is_staged ? Counts{} : make_counts(0, 30, 2));
}

TEST_P(TableChangeTest, a_transaction_commits_after_its_client_has_seen_a_truncation) {
  check_ok(add_increments());
  change_table(make_truncation());
  ASSERT_EQ(read_counts(), Counts{});
  EXPECT_EQ(commit_increments(),
            GetParam().is_staged ? std::optional(ErrorCode::kSchemaMismatch) : std::nullopt);
  EXPECT_EQ(read_counts(), GetParam().is_staged ? Counts{} : make_counts(0, 30, 2));
}

TEST_P(TableChangeTest, a_check_constraint_rejects_a_transaction) {
  check_ok(add_increments());
  change_table(make_check_change());
  EXPECT_EQ(commit_increments(), ErrorCode::kUnsupported);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_P(TableChangeTest, a_dropped_table_rejects_a_transaction) {
  pb::TableChange change;
  change.mutable_drop_table();
  change_table(change);
  EXPECT_EQ(commit_increments(), ErrorCode::kNotFound);
}

TEST_P(TableChangeTest, a_new_leader_enforces_a_check_constraint_on_transactions) {
  change_table(make_check_change());
  restart_with_slow_replay();
  EXPECT_EQ(commit_increments(), ErrorCode::kUnsupported);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_P(TableChangeTest, a_new_leader_enforces_a_check_constraint_on_writes) {
  change_table(make_check_change());
  restart_with_slow_replay();
  EXPECT_EQ(write_batches({make_increments(0, 30)}).error.value_or(Error{}).code,
            ErrorCode::kUnsupported);
  EXPECT_EQ(read_counts(), Counts{});
}

}  // namespace
}  // namespace nyala
