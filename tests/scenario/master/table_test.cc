// Catalog changes, their effect on the tablets, and master failover.
#include "common/data/key_encoding.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

using TableTest = MasterTest;

pb::TableChange make_change(const std::string& table_name) {
  pb::TableChange change;
  change.set_table_name(table_name);
  return change;
}

pb::TableChange make_truncation(const std::string& table_name) {
  pb::TableChange change = make_change(table_name);
  change.mutable_truncate_table();
  return change;
}

TEST_F(TableTest, creates_a_table_without_waiting_for_a_heartbeat_period) {
  start_cluster(3, 6);
  run_for(1s);
  const MonotonicTime start_time = get_time();
  const TableHandle table = create_table("events", 48);
  EXPECT_LT(get_time() - start_time, 250ms);
  ASSERT_TRUE(insert_rows(table, 0, 1000));
  EXPECT_EQ(count_rows(table), 1000);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_count_range(&pb::ServerStatus::leader_count).max, 8);
  EXPECT_EQ(check_ok(get_table("events")).statistics().row_count(), 1000);
}

TEST_F(TableTest, creates_a_table_while_one_of_three_servers_is_down) {
  start_cluster(1, 3);
  get_tserver(1).get_machine().kill_process();
  run_for(5s);
  const TableHandle table = create_table("events", 4);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  check_ok(get_tserver(1).start_server());
  ASSERT_TRUE(wait_until_healthy());
  get_tserver(0).get_machine().kill_process();
  EXPECT_EQ(count_rows(table), 100);
}

TEST_F(TableTest, rejects_a_table_without_enough_servers) {
  start_cluster(1, 2);
  const auto created = change_table(make_create_table("events", 4), 5s);
  ASSERT_FALSE(created);
  EXPECT_EQ(created.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(get_table("events").error().code, ErrorCode::kNotFound);
}

TEST_F(TableTest, drops_the_replicas_of_a_server_that_missed_the_drop) {
  start_cluster(1, 3);
  create_table("events", 4);
  get_tserver(2).get_machine().kill_process();
  pb::TableChange drop = make_change("events");
  drop.mutable_drop_table();
  ASSERT_TRUE(change_table(drop));
  check_ok(get_tserver(2).start_server());
  ASSERT_TRUE(cluster_->wait_until_ready());
  run_for(10s);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(node.get_metric("nyala_tablet_replicas"), 0);
  }
}

TEST_F(TableTest, truncation_reaches_old_handles_and_rejects_old_snapshots) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 4);
  const Timestamp before = check_ok(insert_rows(table, 0, 100));
  ASSERT_TRUE(change_table(make_truncation("events")));
  EXPECT_EQ(count_rows(table), 0);
  EXPECT_GT(check_ok(insert_rows(table, 0, 7)), before);
  EXPECT_EQ(count_rows(table), 7);
  const auto old_count = count_rows(open_table("events"), {.snapshot = Snapshot{before}});
  EXPECT_EQ(old_count.error_or(Error{}).code, ErrorCode::kSnapshotTooOld);
}

TEST_F(TableTest, truncation_neither_succeeds_nor_starts_a_tablet_while_the_old_ones_can_serve) {
  start_cluster(1, 3);
  create_table("events", 2);
  set_disconnected(get_tserver(0), cluster_->get_masters(), true);
  set_disconnected(get_tserver(1), cluster_->get_masters(), true);
  for (int count = 0; count < 3; ++count) cluster_->add_tserver();
  EXPECT_EQ(change_table(make_truncation("events"), 20s).error_or(Error{}).code,
            ErrorCode::kTimedOut);
  const pb::GetTableResponse blocked = check_ok(get_table("events", 10s));
  EXPECT_FALSE(blocked.is_ready());
  EXPECT_EQ(blocked.tablets(0).replicas_size(), 0);
  cluster_->get_simulation().unblock_links();
  EXPECT_TRUE(check_ok(get_table("events", 30s)).is_ready());
}

TEST_F(TableTest, old_handles_see_added_and_dropped_ranges) {
  start_cluster(1, 3);
  pb::TableChange change = make_create_table("events", 2);
  change.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  *change.mutable_create_table()->add_ranges() = make_range(0, 100);
  ASSERT_TRUE(change_table(change));
  const TableHandle table = open_table("events");
  ASSERT_TRUE(insert_rows(table, 0, 100));
  EXPECT_EQ(insert_rows(table, 100, 50).error_or(Error{}).code, ErrorCode::kNotFound);

  *change.mutable_add_range() = make_range(100, 200);
  ASSERT_TRUE(change_table(change));
  EXPECT_EQ(count_rows(table), 100);
  ASSERT_TRUE(insert_rows(table, 100, 50));
  EXPECT_EQ(count_rows(table), 150);

  *change.mutable_drop_range() = make_range(0, 100);
  ASSERT_TRUE(change_table(change));
  EXPECT_EQ(count_rows(table), 50);
  run_for(5s);
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_replicas"), 2);
}

TEST_F(TableTest, a_scan_that_races_with_the_drop_of_a_range_is_complete_or_rejected) {
  start_cluster(1, 3);
  get_master(0).get_machine().set_wall_clock_offset(-1h);
  pb::TableChange change = make_create_table("events", 1);
  change.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  *change.mutable_create_table()->add_ranges() = make_range(0, 100);
  *change.mutable_create_table()->add_ranges() = make_range(100, 200);
  ASSERT_TRUE(change_table(change));
  const TableHandle table = open_table("events");
  // The master then neither learns the time of the write, nor can it drop the tablet.
  set_disconnected(get_master(0), cluster_->get_tservers(), true);
  run_for(100ms);
  const Snapshot snapshot{check_ok(insert_rows(table, 0, 200))};
  *change.mutable_drop_range() = make_range(0, 100);
  EXPECT_FALSE(change_table(change, 1s));

  Simulation& simulation = cluster_->get_simulation();
  simulation.schedule_task(2s, [&] { simulation.unblock_links(); });
  EXPECT_EQ(count_rows(open_table("events"), {snapshot}).error_or(Error{}).code,
            ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(count_rows(table), 100);
}

TEST_F(TableTest, a_change_waits_for_the_readers_of_the_ddl_log) {
  start_cluster(1, 3);
  pb::ReadDdlLogRequest poll;
  poll.set_reader_id(7);
  poll.set_gateway_generation(1);
  poll.set_wait_ms(10'000);
  std::optional<Result<pb::ReadDdlLogResponse>> polled;
  MasterClient& masters = client_->get_master_client();
  masters.send_call(kReadDdlLogMethod, poll, 20s, [&](auto result) { polled = result; });
  run_for(1s);
  EXPECT_FALSE(polled);

  pb::ChangeCatalogRequest request;
  request.set_request_id(1);
  request.set_sql_payload("REVOKE");
  bool is_answered = false;
  masters.send_call(kChangeCatalogMethod, request, 20s, [&](auto result) { is_answered = true; });
  run_for(500ms);
  ASSERT_TRUE(polled);
  EXPECT_EQ(check_ok(*polled).entries(0).sql_payload(), "REVOKE");
  EXPECT_FALSE(is_answered);

  poll.set_after_position(1);
  poll.set_wait_ms(0);
  ASSERT_TRUE(run_call(kReadDdlLogMethod, poll));
  EXPECT_TRUE(wait_until([&] { return is_answered; }, 50ms));
}

TEST_F(TableTest, every_change_applies_once_across_master_crashes) {
  start_cluster(3, 3);
  Simulation& simulation = cluster_->get_simulation();
  constexpr int kTableCount = 15;
  for (int index = 0; index < kTableCount; ++index) {
    SimulatedNode& leader = find_leading_master();
    simulation.schedule_task(500us * index, [&] { leader.get_machine().cut_power(); });
    const std::string name = fmt::format("table{}", index);
    ASSERT_EQ(check_ok(change_table(make_create_table(name, 2))).position(), index + 1);
    EXPECT_TRUE(check_ok(get_table(name, 30s)).is_ready());
    check_ok(leader.start_server());
    ASSERT_TRUE(cluster_->wait_until_ready());
  }
  EXPECT_EQ(check_ok(run_call(kListTablesMethod)).tables_size(), kTableCount);
}

// KUDU-765.
TEST_F(TableTest, a_new_leading_master_has_the_change_that_was_just_acknowledged) {
  start_cluster(3, 3);
  for (int count = 1; count <= 5; ++count) {
    SimulatedNode& leader = find_leading_master();
    ASSERT_TRUE(change_table(make_create_table(fmt::format("table{}", count), 1)));
    leader.get_machine().kill_process();
    EXPECT_EQ(check_ok(run_call(kListTablesMethod)).tables_size(), count);
    check_ok(leader.start_server());
    ASSERT_TRUE(cluster_->wait_until_ready());
  }
}

// A lost server reports no clock, so the truncation could get a timestamp below its last writes.
TEST_F(TableTest, a_lost_replica_does_not_count_toward_the_majority_of_a_truncation) {
  start_cluster(1, 3);
  create_table("events", 1);
  get_tserver(1).get_machine().set_paused(true);
  restart_with_disk(get_tserver(0), nullptr);
  run_for(5s);
  EXPECT_FALSE(change_table(make_truncation("events"), 10s));
  get_tserver(1).get_machine().set_paused(false);
  EXPECT_TRUE(check_ok(get_table("events", 30s)).is_ready());
}

TEST_F(TableTest, a_deposed_master_answers_no_read) {
  start_cluster(3, 3);
  SimulatedNode& old_leader = find_leading_master();
  old_leader.get_machine().set_paused(true);
  set_disconnected(old_leader, cluster_->get_masters(), true);
  create_table("events", 1);
  old_leader.get_machine().set_paused(false);
  MasterClient direct(cluster_->create_client_environment("direct"), {old_leader.get_address()});
  for (const SimulatedNode& master : cluster_->get_masters()) {
    cluster_->get_simulation().set_link_blocked("direct", master.get_host_name(),
                                                &master != &old_leader);
  }
  EXPECT_FALSE(direct.run_call(kListTablesMethod, {}, 10s));
}

TEST_F(TableTest, the_catalog_survives_a_power_loss_of_every_machine_after_checkpoints) {
  options_.replication.max_segment_bytes = 64 << 10;
  options_.replication.wal_target_bytes = 256 << 10;
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 4);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  get_master(2).get_machine().kill_process();
  pb::ChangeCatalogRequest request;
  request.set_sql_payload(std::string(20'000, 'x'));
  for (int count = 0; count < 100; ++count, run_for(100ms)) {
    request.set_request_id(++last_request_id_);
    ASSERT_TRUE(run_call(kChangeCatalogMethod, request));
  }
  for (auto* nodes : {&cluster_->get_masters(), &cluster_->get_tservers()}) {
    for (SimulatedNode& node : *nodes) {
      if (node.get_machine().is_running()) node.get_machine().cut_power();
      check_ok(node.start_server());
    }
  }
  ASSERT_TRUE(cluster_->wait_until_ready());
  run_for(5s);
  get_master(0).get_machine().kill_process();
  EXPECT_EQ(check_ok(run_call(kReadDdlLogMethod)).entries_size(), 101);
  EXPECT_EQ(count_rows(open_table("events")), 100);
}

}  // namespace
}  // namespace nyala
