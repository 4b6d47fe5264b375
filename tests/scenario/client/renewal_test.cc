// Leases and staged rows last while their client is active.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using RenewalTest = ClientTest;

TEST_F(RenewalTest, a_lease_is_acquired_as_soon_as_an_outage_ends) {
  start_cluster();
  const Timestamp timestamp = increment_rows(0, 30);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  std::optional<Result<std::unique_ptr<SnapshotLease>>> lease;
  client_->acquire_lease({table_}, timestamp, [&](auto result) { lease = std::move(result); });
  get_simulation().run_for(21s);
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  ASSERT_TRUE(get_simulation().run_until([&] { return lease.has_value(); }, 3s));
  EXPECT_EQ(get_error_code(*lease), std::nullopt);
}

TEST_F(RenewalTest, a_backlog_of_writes_does_not_delay_a_lease) {
  cluster_options_.replication.max_unapplied_bytes = 64 << 10;
  CreateTable definition = make_count_table(1);
  definition.history_window = 4s;
  definition.replication_factor = 1;
  start_cluster(definition);
  const Timestamp timestamp = increment_rows(0, 30);
  SimulatedNode& leader = find_leader(0);
  const WriteBatch batch = make_increments(0, 60'000);
  check_ok(session_->submit_write(table_, {&batch, 1}, {}, [](const WriteResult&) {}));
  // The write is validated at full speed, and then applied slowly.
  leader.get_machine().set_disk_delay(100ms);
  get_simulation().run_for(50ms);
  leader.get_machine().set_disk_delay({});
  leader.get_machine().set_executor_delay(20s);
  const auto lease = client_->schedule_lease({table_}, timestamp);
  get_simulation().run_for(15s);
  leader.get_machine().set_executor_delay({});
  for (int round = 0; round < 20; ++round, get_simulation().run_for(10s)) increment_rows(0, 30);
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 30, 1));
}

TEST_F(RenewalTest, staged_rows_stay_after_their_leader_has_changed) {
  start_cluster(make_count_table(2));
  const auto transaction = client_->create_transaction();
  const auto stage_increment = [&](int64_t key) {
    check_ok(transaction->add_writes(table_, make_increments(key, key + 1)));
    check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  };
  stage_increment(find_key(1));
  stage_increment(find_key(0));
  find_leader(0).get_machine().kill_process();
  for (int round = 0; round < 10; ++round, get_simulation().run_for(40s))
    stage_increment(find_key(1));
  const auto commit = run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); });
  EXPECT_EQ(get_error_code(commit), std::nullopt);
  EXPECT_EQ(read_counts(), (Counts{{find_key(0), 1}, {find_key(1), 11}}));
}

}  // namespace
}  // namespace nyala
