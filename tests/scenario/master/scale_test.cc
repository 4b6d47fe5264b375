// What must not grow with the cluster, and the masters at the size of production.
#include "master/console/table_summaries.h"
#include "master/placement/change_tracker.h"
#include "protocol/catalog_read_methods.h"
#include "scenario/master/scale_fixture.h"

namespace nyala {
namespace {

TEST_F(ScaleTest, manages_60_servers_and_3000_tablets) {
  options_.master.repair_grace_period = 4s;
  start_cluster(3, 60);
  const MonotonicTime start_time = get_time();
  create_table("events", 3000);
  EXPECT_LT(get_time() - start_time, 5s);
  EXPECT_EQ(get_count_range(&pb::ServerStatus::replica_count).max, 150);
  EXPECT_EQ(get_count_range(&pb::ServerStatus::leader_count).max, 50);
  EXPECT_EQ(get_count_range(&pb::ServerStatus::peer_count).max, options_.master.copyset_width);

  find_leading_master().get_machine().kill_process();
  get_tserver(0).get_machine().kill_process();
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_server_status(get_tserver(0)).replica_count(), 0);
  EXPECT_LE(get_count_range(&pb::ServerStatus::replica_count).max, 165);
}

TEST_F(ScaleTest, an_idle_server_uses_no_more_in_a_larger_cluster) {
  // Both sizes have timestamp proxies. The masters check each server's list once in this time.
  const auto measure_idle_usage = [&](size_t server_count) {
    start_loaded_cluster(server_count, server_count);
    run_for(32s);
    return measure_usage([&] { run_for(32s); });
  };
  const ClusterUsage small = measure_idle_usage(66);
  const ClusterUsage large = measure_idle_usage(132);
  for (const auto count :
       {&ProcessUsage::sent_frame_count, &ProcessUsage::sent_bytes, &ProcessUsage::received_bytes,
        &ProcessUsage::task_count, &ProcessUsage::connection_count}) {
    EXPECT_LE(large.tservers.*count, 2.1 * (small.tservers.*count));
    EXPECT_LE(large.masters.*count, 2.1 * (small.masters.*count));
  }
}

TEST_F(ScaleTest, servers_get_the_list_of_all_addresses_only_when_it_changes) {
  constexpr size_t kServerCount = 66;
  start_loaded_cluster(kServerCount, 1);
  run_for(32s);
  const ClusterUsage idle = measure_usage([&] { run_for(32s); });
  add_tservers(1);
  const ClusterUsage changed = measure_usage([&] { run_for(32s); });
  const size_t list_bytes = kServerCount * get_tserver(0).get_address().size();
  EXPECT_GT(changed.tservers.received_bytes / (kServerCount + 1),
            idle.tservers.received_bytes / kServerCount + list_bytes / 2);
}

TEST_F(ScaleTest, a_request_for_addresses_describes_no_tablet) {
  start_loaded_cluster(9, 9);
  get_tserver(0).get_machine().kill_process();
  run_for(5s);
  pb::GetClusterStatusRequest request;
  request.set_lists_only_addresses(true);
  pb::GetClusterStatusResponse expected;
  const pb::GetClusterStatusResponse status = get_status();
  for (const pb::ServerStatus& server : status.servers()) {
    pb::ServerStatus& added = *expected.add_servers();
    added.set_address(server.address());
    added.set_is_live(server.is_live());
    added.set_has_timestamp_replica(server.has_timestamp_replica());
  }
  EXPECT_EQ(check_ok(run_call(kGetClusterStatusMethod, request)).SerializeAsString(),
            expected.SerializeAsString());
}

TEST_F(ScaleTest, a_batch_costs_fewer_frames_and_syncs_at_a_higher_rate) {
  constexpr size_t kServerCount = 30;
  constexpr size_t kBatchCount = 100;
  const TableHandle table = start_loaded_cluster(kServerCount, 2 * kServerCount);
  write_batches(table, 1, 1000, 0s);
  const ClusterUsage usage = measure_usage([&] { write_batches(table, kBatchCount, 1000, 100us); });
  // A batch alone needs one request, three frames of the servers and two syncs for each server.
  EXPECT_LT(usage.client.sent_frame_count, kBatchCount * kServerCount / 2);
  EXPECT_LT(usage.tservers.sent_frame_count, kBatchCount * kServerCount);
  EXPECT_LT(usage.tservers.sync_count, kBatchCount * kServerCount / 2);
}

TEST_F(ScaleTest, the_loss_of_a_rack_and_of_the_leading_master_stalls_writes_for_under_3_s) {
  const TableHandle table = start_loaded_cluster(18, 180);
  SimulatedNode& leading_master = find_leading_master();
  cluster_->get_simulation().schedule_task(505ms, [&] {
    cut_rack_power();
    leading_master.get_machine().cut_power();
  });
  EXPECT_LT(write_batches(table, 300, 100, 10ms), 3s);
  EXPECT_EQ(count_rows(table), 30'000);
}

class IncrementalPassTest : public ScaleTest {
 protected:
  static constexpr int64_t kTabletCount = 5000;

  void SetUp() override {
    options_.master.replication_factor = 1;
    options_.master.sweep_duration_per_tablet = ChangeTracker::kMaxSweepDuration;
    start_loaded_cluster(6, kTabletCount);
    master_ = &find_leading_master();
    run_for(options_.master.balance_delay);
  }

  /// Returns how many tablets the passes examine during `operation`, apart from the sweep.
  double count_examined_tablets(const std::function<void()>& operation) {
    const auto get_count = [&] {
      return master_->get_metric("nyala_master_examined_tablets_total") -
             kTabletCount *
                 (1.0 * get_time().time_since_epoch() / ChangeTracker::kMaxSweepDuration);
    };
    const double initial_count = get_count();
    operation();
    return get_count() - initial_count;
  }

  SimulatedNode* master_ = nullptr;
};

TEST_F(IncrementalPassTest, changes_of_a_small_table_examine_no_other_tablet) {
  EXPECT_LT(count_examined_tablets([&] {
              for (int count = 0; count < 5; ++count) run_small_ddl();
              run_for(3s);
            }),
            kTabletCount / 2);
}

TEST_F(IncrementalPassTest, repairs_splits_and_moves_examine_no_other_tablet) {
  create_table("small", 1);
  pb::TableChange change;
  change.set_table_name("small");
  EXPECT_LT(count_examined_tablets([&] {
              change.set_set_replication_factor(3);
              ASSERT_TRUE(change_table(change));
              change.set_set_tablet_count(4);
              ASSERT_TRUE(change_table(change));
              run_for(5s);
            }),
            kTabletCount / 2);
  std::map<Address, int> replica_counts;
  const TableHandle table = open_table("small");
  ASSERT_EQ(table->tablets.size(), 4);
  for (const TabletRoute& tablet : table->tablets) {
    EXPECT_EQ(tablet.replicas.size(), 3);
    for (const Address& address : tablet.replicas) EXPECT_LE(++replica_counts[address], 3);
  }
}

TEST_F(IncrementalPassTest, a_split_a_lost_command_and_a_failure_do_not_wait_for_the_sweep) {
  create_table("small", 1);
  run_for(5s);
  pb::TableChange change;
  change.set_table_name("small");
  change.set_set_tablet_count(2);
  ASSERT_TRUE(change_table(change));
  run_for(3s);
  EXPECT_EQ(check_ok(get_table("small")).tablets_size(), 2);

  run_for(5s);
  const MonotonicTime start_time = get_time();
  set_disconnected(*master_, cluster_->get_tservers(), true);
  cluster_->get_simulation().schedule_task(100ms, [&] {
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      cluster_->get_simulation().reset_connections(node.get_host_name());
    }
    cluster_->get_simulation().unblock_links();
  });
  create_table("other", 1);
  EXPECT_LT(get_time() - start_time, 3s);

  run_for(5s);
  const std::vector<SimulatedNode*> voters = list_timestamp_voters();
  std::ranges::find_if(cluster_->get_tservers(),
                       [&](SimulatedNode& node) { return !std::ranges::contains(voters, &node); })
      ->get_machine()
      .cut_power();
  run_for(options_.master.liveness_timeout + 1200ms);
  EXPECT_GT(master_->get_metric("nyala_master_unavailable_tablets"), 0);
}

TEST_F(IncrementalPassTest, a_polled_list_has_the_current_tables_and_recent_statistics) {
  pb::ListTablesRequest request;
  request.set_omits_definitions(true);
  const auto list_tables = [&] { return check_ok(run_call(kListTablesMethod, request)); };
  EXPECT_EQ(list_tables().tables_size(), 1);
  create_table("small", 2);
  EXPECT_EQ(list_tables().tables(1).statistics().tablet_count(), 2);
  pb::TableChange change;
  change.set_table_name("small");
  change.mutable_truncate_table();
  ASSERT_TRUE(change_table(change));
  const TableHandle table = open_table("small");
  EXPECT_EQ(list_tables().tables(1).schema_version(), table->schema.version);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  run_for(3s + TableSummaryCache::kMaxAgePerTablet * kTabletCount);
  EXPECT_EQ(list_tables().tables(1).statistics().row_count(), 100);
}

}  // namespace
}  // namespace nyala
