#include "protocol/timestamp_protocol.h"
#include "scenario/tserver/tserver_fixture.h"
#include "tserver/replay_monitor.h"

namespace nyala {
namespace {

using WriteTest = TabletServerTest;

TEST_F(WriteTest, returns_the_outcome_of_each_row) {
  start_cluster();
  EXPECT_EQ(deliver_write(make_write(0, 1)).outcomes, RowOutcomes{RowOutcome::kInserted});
  EXPECT_EQ(deliver_write(make_write(0, 2)).outcomes,
            (RowOutcomes{RowOutcome::kUpdated, RowOutcome::kInserted}));
  EXPECT_EQ(scan_totals(find_leader()), (Totals{2, 3}));
  EXPECT_EQ(sum_metric("nyala_written_rows_total"), 3);
}

TEST_F(WriteTest, gives_each_tablet_of_a_request_its_own_result) {
  start_cluster(3);
  // A table is ready before its last follower has opened.
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_tablet_replicas") == 9; }));
  const SimulatedNode& server = find_leader(0);
  WriteRequest request{kRequestTimeout, {make_write(0, 30), make_write(0, 30, 4, 1)}};
  request.writes.push_back(request.writes[1]);
  request.writes.back().tablet_id = tablets_[0];
  request.writes.push_back(request.writes[0]);
  request.writes.back().tablet_id = TabletId{999};

  const auto results = check_ok(run_call<WriteResponse>(server, kWriteMethod, request)).results;
  EXPECT_EQ(results[0].status, WriteStatus::kApplied);
  EXPECT_EQ(results[1].failure->error.code, ErrorCode::kNotLeader);
  EXPECT_EQ(results[1].failure->leader_address, find_leader(1).get_address());
  EXPECT_EQ(results[2].failure->error.code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(results[3].failure->error.code, ErrorCode::kNotFound);
}

TEST_F(WriteTest, reports_a_failure_after_the_write_lease_has_ended) {
  start_cluster();
  run_for(5s);
  SimulatedNode& leader = find_leader();
  Simulation& simulation = cluster_->get_simulation();
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    simulation.set_link_blocked(leader.get_host_name(), node.get_host_name(), true);
  }
  for (SimulatedNode& node : cluster_->get_masters()) node.get_machine().kill_process();
  simulation.schedule_task(100ms, [&] { leader.get_machine().set_paused(true); });
  simulation.schedule_task(2s, [&] { leader.get_machine().set_paused(false); });
  EXPECT_TRUE(send_write(leader, make_write(0, 1)).failure);
}

TEST_F(WriteTest, rejects_malformed_operations_before_they_reach_the_log) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  int rejected_count = 0;
  for (int iteration = 0; iteration < 500; ++iteration) {
    TabletWrite write = make_write(0, 3);
    std::string operations(write.operations.get_view());
    operations[random_.draw_below(operations.size())] = static_cast<char>(random_.draw_uint64());
    write.operations = SharedBytes(std::move(operations));
    rejected_count += send_write(leader, write).failure ? 1 : 0;
  }
  EXPECT_GT(rejected_count, 100);
  EXPECT_TRUE(wait_until_replicas_agree(write_keys(0, 1)));
}

TEST_F(WriteTest, applies_a_retry_once_after_the_leader_has_crashed) {
  start_cluster();
  const TabletWrite write = make_write(0, 10);
  const TabletWriteResult first = deliver_write(write);
  find_leader().get_machine().kill_process();
  const TabletWriteResult retry = deliver_write(write);
  EXPECT_EQ(retry.commit_timestamp, first.commit_timestamp);
  EXPECT_EQ(retry.outcomes, first.outcomes);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{10, 10}));
}

TEST_F(WriteTest, applies_a_retry_once_after_flushes_and_a_power_loss_of_every_server) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  const TabletWrite write = make_write(0, 10);
  const TabletWriteResult first = deliver_write(write);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_flushes_total") >= 3; }));
  for (SimulatedNode& node : cluster_->get_tservers()) restart_node(node);
  EXPECT_EQ(deliver_write(write).commit_timestamp, first.commit_timestamp);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{10, 10}));
}

TEST_F(WriteTest, restarted_server_is_ready_after_its_replay_or_without_a_majority) {
  constexpr int64_t kWriteCount = 200;
  start_cluster();
  for (int64_t key = 0; key < kWriteCount; ++key) deliver_write(make_write(key, 1));
  SimulatedNode& node = find_follower();
  const auto measure_restart = [&] {
    node.get_machine().kill_process();
    const MonotonicTime start_time = cluster_->get_simulation().get_time();
    check_ok(node.start_server());
    EXPECT_TRUE(wait_until([&] { return node.get_server()->is_ready(); }));
    return cluster_->get_simulation().get_time() - start_time;
  };
  EXPECT_LT(measure_restart(), ReplayMonitor::kMaxStallDuration);
  EXPECT_EQ(scan_totals(node, latest_snapshot_), (Totals{kWriteCount, kWriteCount}));
  set_isolated(node, true);
  EXPECT_GE(measure_restart(), ReplayMonitor::kMaxStallDuration);
}

TEST_F(WriteTest, copies_the_retry_records_to_a_rebuilt_replica) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  const TabletWrite write = make_write(0, 10);
  deliver_write(write);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_flushes_total") >= 3; }));
  SimulatedNode& follower = find_follower();
  follower.get_machine().kill_process();
  follower.get_machine().restore_disk(nullptr);
  check_ok(follower.start_server());
  ASSERT_TRUE(wait_until_replicas_agree(latest_snapshot_));

  deliver_write(write);
  find_leader();
  EXPECT_EQ(scan_totals(follower, latest_snapshot_), (Totals{10, 10}));
}

TEST_F(WriteTest, rejects_a_retry_after_its_record_has_expired_and_frees_the_record) {
  start_cluster();
  const TabletWrite write = make_write(0, 10);
  deliver_write(write);
  run_for(1s);
  const double record_bytes = sum_metric("nyala_retry_record_bytes");
  run_for(2 * kRetryWindow);
  EXPECT_LT(sum_metric("nyala_retry_record_bytes"), record_bytes);
  EXPECT_EQ(deliver_write(write).status, WriteStatus::kExpired);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{10, 10}));
}

/// With it, a leader appends a write although it reaches no voter of the timestamp tablet.
IssuedTimestamp fetch_timestamp(Simulation& simulation, RpcClient& rpc_client,
                                const SimulatedNode& proxy) {
  IssuedTimestamp issued;
  rpc_client.send_call(
      proxy.get_address(), kProxyFetchMethod, "", kRequestTimeout, [&](Result<SharedBytes> bytes) {
        const auto result =
            check_ok(parse_message<pb::FetchedTimestamp>(check_ok(std::move(bytes)).get_view()));
        issued = {{result.timestamp()}, {result.route().tablet_id()}, result.fence().epoch()};
      });
  NYALA_CHECK(
      simulation.run_until([&] { return static_cast<bool>(issued.timestamp); }, kRequestTimeout));
  return issued;
}

TEST_F(WriteTest, appends_nothing_without_a_majority_of_the_timestamp_tablet) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  set_isolated(leader, true);
  EXPECT_EQ(send_write(leader, make_write(0, 10)).failure->error.code, ErrorCode::kNotLeader);
  set_isolated(leader, false);
  EXPECT_EQ(scan_totals(find_leader()).value().row_count, 0);
}

TEST_F(WriteTest, does_not_acknowledge_without_a_majority) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  const TabletWrite write = make_write(0, 10);
  const WriteRequest request{
      .timeout = kRequestTimeout,
      .writes = {write},
      .issued = fetch_timestamp(cluster_->get_simulation(), *rpc_client_, leader)};
  set_isolated(leader, true);
  const auto response = check_ok(run_call<WriteResponse>(leader, kWriteMethod, request));
  EXPECT_EQ(response.results[0].failure->error.code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(send_write(leader, write).failure->error.code, ErrorCode::kNotLeader);

  EXPECT_EQ(deliver_write(write).status, WriteStatus::kApplied);
  set_isolated(leader, false);
  find_leader();
  ASSERT_TRUE(wait_until_replicas_agree(latest_snapshot_));
  EXPECT_EQ(scan_totals(leader, latest_snapshot_), (Totals{10, 10}));
}

TEST_F(WriteTest, responds_at_the_timeout_of_the_request) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  const WriteRequest request{
      .timeout = 20ms,
      .writes = {make_write(0, 1)},
      .issued = fetch_timestamp(cluster_->get_simulation(), *rpc_client_, leader)};
  set_isolated(leader, true);
  const auto response = check_ok(run_call<WriteResponse>(leader, kWriteMethod, request));
  EXPECT_EQ(response.results[0].failure->error.code, ErrorCode::kTimedOut);
}

TEST_F(WriteTest, accepts_an_older_schema_version_while_its_columns_exist) {
  start_cluster();
  const TabletWrite first_write = make_write(0, 1);
  const TabletWrite second_write = make_write(1, 1);
  pb::TableChange change;
  change.mutable_rename_column()->set_name("text");
  change.mutable_rename_column()->set_new_name("note");
  change_table(change);
  EXPECT_EQ(send_write(find_leader(), first_write).status, WriteStatus::kApplied);

  change.set_drop_column("note");
  change_table(change);
  EXPECT_EQ(send_write(find_leader(), second_write).failure->error.code,
            ErrorCode::kSchemaMismatch);
  TabletWrite future_write = second_write;
  future_write.schema_version = schema_.version + 1;
  EXPECT_EQ(send_write(find_leader(), future_write).failure->error.code,
            ErrorCode::kReplicaLagging);
}

TEST_F(WriteTest, hands_over_leadership_before_a_shutdown) {
  start_cluster(6);
  SimulatedNode& server = find_leader();
  bool is_prepared = false;
  server.get_server()->prepare_shutdown([&] { is_prepared = true; });
  ASSERT_TRUE(wait_until([&] { return is_prepared; }));
  for (size_t index = 0; index < tablets_.size(); ++index) EXPECT_NE(&find_leader(index), &server);
}

}  // namespace
}  // namespace nyala
