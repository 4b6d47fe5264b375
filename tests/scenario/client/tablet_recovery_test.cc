// Clients that continue after `nyala recover` has discarded the end of a tablet's log.
#include "protocol/cluster_admin_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class DiscardedLogTest : public ClientTest {
 protected:
  DiscardedLogTest() { cluster_options_.tserver_count = 3; }

  /// Restarts every tablet from the first server, which must have been killed.
  void recover_from_first_server() {
    for (SimulatedNode& node : cluster_->get_tservers() | std::views::drop(1)) {
      node.get_machine().kill_process();
      node.get_machine().restore_disk(nullptr);
    }
    for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
    get_simulation().run_for(10s);
    pb::RecoverTabletsRequest request;
    request.set_accepts_data_loss(true);
    check_ok(client_->get_master_client().run_call(kRecoverTabletsMethod, request, 1min));
  }
};

TEST_F(DiscardedLogTest, a_commit_waits_for_an_earlier_attempt_whose_decision_was_discarded) {
  start_cluster(make_count_table(4));
  std::vector<std::unique_ptr<Transaction>> transactions(8);
  bool is_stopping = false;
  size_t running_count = transactions.size();
  size_t commit_count = 0;
  std::function<void(int64_t)> start_commit = [&](int64_t index) {
    std::unique_ptr<Transaction>& transaction = transactions[index];
    if (transaction == nullptr) transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_increments(20 * index, 20 * index + 20)));
    transaction->commit_writes({.timeout = 2min}, [&, index](const Result<CommitResult>& result) {
      EXPECT_NE(get_error_code(result), ErrorCode::kInvalidArgument);
      commit_count += result.has_value();
      if (!is_stopping) return start_commit(index);
      --running_count;
    });
  };
  for (int64_t index = 0; index < std::ssize(transactions); ++index) start_commit(index);
  wait_until([&] { return commit_count >= 100; });
  cluster_->get_tservers()[0].get_machine().kill_process();
  wait_until([&] { return commit_count >= 200; });
  recover_from_first_server();
  wait_until([&] { return commit_count >= 300; });
  is_stopping = true;
  wait_until([&] { return running_count == 0; });
}

TEST_F(DiscardedLogTest, a_view_does_not_keep_discarded_writes) {
  client_options_.views.min_row_count = 0;
  start_cluster(make_count_table(1));
  const auto expect_row_count = [&](int64_t expected) {
    const uint64_t hit_count = client_->get_statistics().view_hit_count;
    for (int round = 0; round < 100; ++round) {
      const ScanResult result =
          check_ok(collect_rows({.aggregates = {{AggregateKind::kCount}}, .is_aggregation = true}));
      EXPECT_EQ(result.batches.at(0).columns[0].get_int64(0), expected);
    }
    EXPECT_GT(client_->get_statistics().view_hit_count, hit_count);
  };
  increment_rows(0, 1);
  cluster_->get_tservers()[0].get_machine().kill_process();
  increment_rows(1, 2);
  expect_row_count(2);
  recover_from_first_server();
  expect_row_count(1);
}

TEST_F(DiscardedLogTest, a_consumer_that_may_have_read_discarded_writes_must_reload) {
  start_cluster(make_count_table(1));
  const auto create_consumer = [&] {
    check_ok(run_operation<void>(
        [&](auto on_result) { client_->create_consumer(table_, "copy", 24h, on_result); }));
  };
  const auto consume_batch = [&]() -> Result<void> {
    ASSIGN_OR_RETURN(const ChangeBatch batch, run_operation<ChangeBatch>([&](auto on_result) {
                       client_->open_change_batch(table_, "copy", on_result);
                     }));
    return run_operation<void>([&](auto on_result) {
      client_->acknowledge_change_batch(table_, "copy", batch.until, on_result);
    });
  };
  create_consumer();
  increment_rows(0, 1);
  cluster_->get_tservers()[0].get_machine().kill_process();
  increment_rows(1, 2);
  check_ok(consume_batch());
  recover_from_first_server();
  ASSERT_EQ(read_counts(), make_counts(0, 1, 1));
  get_simulation().run_for(1s);
  EXPECT_EQ(get_error_code(consume_batch()), ErrorCode::kSnapshotTooOld);
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->drop_consumer(table_, "copy", on_result); }));
  create_consumer();
  get_simulation().run_for(30s);
  EXPECT_TRUE(consume_batch());
}

}  // namespace
}  // namespace nyala
