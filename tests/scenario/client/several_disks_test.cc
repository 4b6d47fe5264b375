// Tablet servers whose WAL and replicas are on separate disks, each of which can fail.
#include <set>

#include "protocol/cluster_admin_methods.h"
#include "replication/log/wal_records.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kKeyCount = 400;
constexpr size_t kTabletCount = 6;

class SeveralDisksTest : public ClientTest {
 protected:
  SeveralDisksTest() {
    cluster_options_.tserver_count = 3;
    cluster_options_.replica_directories = {"/disk1", "/disk2"};
    cluster_options_.tserver.maintenance.max_unflushed_age = 500ms;
  }

  /// Makes the servers discard their logs soon, so that only the files have the rows.
  void shorten_logs() {
    cluster_options_.replication.max_segment_bytes = 64 << 10;
    cluster_options_.replication.wal_target_bytes = 128 << 10;
  }

  void start_single_server() {
    shorten_logs();
    cluster_options_.tserver_count = 1;
    CreateTable definition = make_count_table(kTabletCount);
    definition.replication_factor = 1;
    start_cluster(std::move(definition));
  }

  SimulatedNode& get_node() { return cluster_->get_tservers()[0]; }
  SimulatedMachine& get_machine() { return get_node().get_machine(); }

  void restart_node() {
    get_machine().kill_process();
    check_ok(get_node().start_server());
  }

  /// Returns the tablets that have a directory on the first server's `mount`.
  std::multiset<TabletId> list_tablets(const std::string& mount) {
    FileSystem& file_system = get_node().get_file_system();
    std::multiset<TabletId> tablet_ids;
    for (const std::string& host : check_ok(file_system.list_directory(mount))) {
      const auto names = file_system.list_directory(fmt::format("{}/{}/replicas", mount, host));
      for (const std::string& name : names.value_or(std::vector<std::string>())) {
        tablet_ids.insert(parse_directory_name(name)->first);
      }
    }
    return tablet_ids;
  }

  pb::GetClusterStatusResponse fetch_status() {
    return check_ok(client_->get_master_client().run_call(kGetClusterStatusMethod, {}, 1min));
  }

  void write_for(Duration duration) {
    for (const MonotonicTime end = get_time() + duration; get_time() < end; ++write_count_) {
      increment_rows(0, kKeyCount);
      get_simulation().run_for(250ms);
    }
  }

  void expect_all_rows() {
    EXPECT_EQ(check_ok(read_counts()), make_counts(0, kKeyCount, write_count_));
  }

  double count_copied_bytes() {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      sum += node.get_metric("nyala_copy_sent_bytes_total");
    }
    return sum;
  }

  int64_t write_count_ = 0;
};

TEST_F(SeveralDisksTest, failed_disk_costs_only_its_replicas_and_can_be_replaced) {
  start_cluster();
  write_for(2s);
  EXPECT_EQ(list_tablets("/data").size(), 0);
  EXPECT_EQ(list_tablets("/disk2").size(), kTabletCount / 2);
  get_machine().set_mount_state("/disk1", MountState::kFailed);
  write_for(15s);
  EXPECT_EQ(get_node().get_metric("nyala_replica_failures_total"), kTabletCount / 2);
  EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), 0);
  EXPECT_EQ(get_node().get_metric("nyala_failed_disks"), 1);
  EXPECT_EQ(list_tablets("/disk2").size(), kTabletCount);
  EXPECT_TRUE(fetch_status().DebugString().contains("disk /disk1 of tserver0"));

  restart_node();
  write_for(5s);
  EXPECT_EQ(get_node().get_metric("nyala_replica_failures_total"), 0);
  EXPECT_TRUE(get_node().get_server()->is_ready());

  get_machine().set_mount_state("/disk1", MountState::kHealthy);
  write_for(3s);
  EXPECT_EQ(list_tablets("/disk1").size(), 0);
  EXPECT_EQ(fetch_status().problems_size(), 0);
  get_machine().set_mount_state("/disk2", MountState::kFailed);
  write_for(15s);
  EXPECT_EQ(list_tablets("/disk1").size(), kTabletCount);
  cluster_->get_tservers()[1].get_machine().kill_process();
  write_for(2s);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, hung_disk_costs_only_its_replicas) {
  start_cluster();
  write_for(2s);
  get_machine().set_mount_state("/disk1", MountState::kHung);
  write_for(70s);
  EXPECT_EQ(get_node().get_metric("nyala_failed_disks"), 1);
  EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), 0);
  EXPECT_EQ(list_tablets("/disk2").size(), kTabletCount);
  cluster_->get_tservers()[1].get_machine().kill_process();
  write_for(2s);
  expect_all_rows();

  check_ok(cluster_->get_tservers()[1].start_server());
  restart_node();
  write_for(5s);
  EXPECT_TRUE(get_node().get_server()->is_ready());
  get_machine().set_mount_state("/disk1", MountState::kHealthy);
  write_for(5s);
  EXPECT_EQ(list_tablets("/disk1").size(), 0);
  EXPECT_EQ(fetch_status().problems_size(), 0);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, disk_that_stalls_for_a_while_has_not_failed) {
  start_cluster();
  cluster_->get_master_options().balance_delay = 1h;
  cluster_->get_masters()[0].get_machine().kill_process();
  check_ok(cluster_->get_masters()[0].start_server());
  cluster_->add_tserver();
  for (int stall_count = 0; stall_count < 8; ++stall_count) {
    write_for(1s);
    get_machine().set_mount_state("/disk1", MountState::kHung);
    write_for(1s);
    get_simulation().run_for(35s);
    EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), kTabletCount / 2);
    EXPECT_EQ(get_node().get_metric("nyala_failed_disks"), 0);
    get_machine().set_mount_state("/disk1", MountState::kHealthy);
    get_simulation().run_for(5s);
    EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), 0);
  }
  EXPECT_EQ(count_copied_bytes(), 0);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, only_replica_survives_a_late_effect_of_any_operation) {
  start_single_server();
  for (size_t operation_count = 1; operation_count < 60; operation_count += 2) {
    write_for(250ms);
    get_machine().hang_mount_after("/disk1", operation_count);
    get_simulation().run_for(13s);
    EXPECT_LE(get_node().get_metric("nyala_failed_replicas"), kTabletCount / 2);
    get_machine().set_mount_state("/disk1", MountState::kHealthy);
    get_simulation().run_for(3s);
    expect_all_rows();
    get_machine().cut_power();
    restart_node();
  }
  expect_all_rows();
}

TEST_F(SeveralDisksTest, other_servers_take_the_replicas_that_no_disk_has_space_for) {
  start_cluster();
  cluster_->get_master_options().balance_delay = 1h;
  cluster_->get_masters()[0].get_machine().kill_process();
  check_ok(cluster_->get_masters()[0].start_server());
  const SimulatedNode& spare = cluster_->add_tserver();
  write_for(2s);
  for (const char* mount : {"/disk1", "/disk2"}) {
    get_machine().set_mount_state(mount, MountState::kFailed);
  }
  write_for(30s);
  EXPECT_EQ(spare.get_metric("nyala_tablet_replicas"), kTabletCount);
  EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), 0);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, old_or_empty_disk_is_copied_and_never_read) {
  shorten_logs();
  start_cluster();
  write_for(2s);
  for (const auto& image : {get_machine().save_disk(), {}}) {
    write_for(20s);
    const size_t lost_count = list_tablets("/disk1").size();
    ASSERT_GT(lost_count, 0);
    get_machine().kill_process();
    get_machine().restore_mount("/disk1", image);
    restart_node();
    expect_all_rows();
    write_for(15s);
    EXPECT_EQ(get_node().get_metric("nyala_replica_failures_total"), lost_count);
    EXPECT_EQ(get_node().get_metric("nyala_failed_replicas"), 0);
    expect_all_rows();
  }
}

TEST_F(SeveralDisksTest, only_replica_waits_for_its_current_disk) {
  start_single_server();
  write_for(2s);
  const auto old_image = get_machine().save_disk();
  write_for(20s);
  get_machine().cut_power();
  const auto current_image = get_machine().save_disk();
  for (const auto& image : {old_image, {}}) {
    get_machine().kill_process();
    get_machine().restore_mount("/disk1", image);
    restart_node();
    EXPECT_FALSE(read_counts());
  }
  get_machine().kill_process();
  get_machine().restore_mount("/disk1", current_image);
  get_machine().set_mount_state("/disk1", MountState::kFailed);
  restart_node();
  get_simulation().run_for(2min);
  get_machine().set_mount_state("/disk1", MountState::kHealthy);
  get_simulation().run_for(15s);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, empty_wal_disk_gives_a_new_identity_and_frees_the_other_disks) {
  start_cluster();
  write_for(2s);
  get_machine().kill_process();
  get_machine().restore_mount("/data", nullptr);
  restart_node();
  write_for(40s);
  EXPECT_EQ(get_node().get_metric("nyala_tablet_replicas"), kTabletCount);
  EXPECT_GT(count_copied_bytes(), 0);
  EXPECT_EQ(list_tablets("/disk1").size() + list_tablets("/disk2").size(), kTabletCount);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, disk_of_another_cluster_keeps_its_data) {
  start_cluster();
  check_ok(get_node().get_file_system().create_directories(
      "/disk3/replicas-0000000000000001/replicas/" + make_directory_name({5}, {1})));
  cluster_->get_replica_directories().emplace_back("/disk3");
  restart_node();
  write_for(20s);
  EXPECT_EQ(list_tablets("/disk3").size(), 1);
}

TEST_F(SeveralDisksTest, replicas_leave_a_full_disk_without_another_server) {
  start_single_server();
  write_for(20s);
  get_machine().set_mount_state("/disk1", MountState::kFull);
  get_simulation().run_for(40s);
  EXPECT_EQ(list_tablets("/disk1").size(), 0);
  write_for(2s);
  get_machine().cut_power();
  get_machine().restore_mount("/disk1", nullptr);
  restart_node();
  expect_all_rows();
}

TEST_F(SeveralDisksTest, replicas_leave_the_wal_disk_despite_power_losses) {
  cluster_options_.replica_directories = {};
  start_single_server();
  write_for(20s);
  cluster_->get_replica_directories() = {"/disk1", "/disk2"};
  restart_node();
  for (size_t operation_count = 1; !list_tablets("/data").empty(); operation_count += 3) {
    ASSERT_LT(operation_count, 1000);
    write_for(1ms);
    get_machine().cut_power_after(operation_count);
    wait_until([&] { return !get_machine().is_running(); });
    restart_node();
  }
  expect_all_rows();
}

TEST_F(SeveralDisksTest, successors_of_a_split_share_the_disk_of_their_parent) {
  start_cluster(make_count_table(1));
  write_for(2s);
  client_->set_tablet_count(table_->name, 4, [](const Result<void>&) {});
  write_for(20s);
  EXPECT_GE(list_tablets("/disk1").size(), 4);
  EXPECT_EQ(list_tablets("/disk2").size(), 0);
  EXPECT_EQ(count_copied_bytes(), 0);
  expect_all_rows();
}

TEST_F(SeveralDisksTest, a_new_table_waits_for_failed_disks) {
  cluster_options_.replica_directories = {"/disk1"};
  start_cluster(make_count_table(1));
  for (SimulatedNode& node : cluster_->get_tservers()) {
    SimulatedMachine& machine = node.get_machine();
    machine.set_mount_state("/disk1", MountState::kFailed);
    get_simulation().schedule_task(
        25s, [&machine] { machine.set_mount_state("/disk1", MountState::kHealthy); });
  }
  get_simulation().run_for(20s);
  CreateTable definition = make_count_table(1);
  definition.name = "other";
  const Result<TableHandle> table = run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); });
  EXPECT_EQ(get_error_code(table), std::nullopt);
}

TEST_F(SeveralDisksTest, a_tablet_serves_soon_after_the_disks_that_its_servers_started_without) {
  cluster_options_.replica_directories = {"/disk1"};
  start_cluster(make_count_table(1));
  increment_rows(0, 1);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    node.get_machine().set_mount_state("/disk1", MountState::kFailed);
    check_ok(node.start_server());
  }
  get_simulation().run_for(2s);
  for (SimulatedNode& node : cluster_->get_tservers())
    node.get_machine().set_mount_state("/disk1", MountState::kHealthy);
  const MonotonicTime start_time = get_time();
  ASSERT_FALSE(write_batches({make_increments(0, 1)}, {.timeout = 2min}).error);
  EXPECT_LT(get_time() - start_time, 5s);
  EXPECT_EQ(read_counts(), make_counts(0, 1, 2));
}

TEST_F(SeveralDisksTest, a_tablet_serves_soon_after_the_disks_of_all_its_replicas_work_again) {
  cluster_options_.replica_directories = {"/disk1"};
  start_cluster(make_count_table(1));
  const auto set_mount_states = [&](MountState state) {
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_mount_state("/disk1", state);
  };
  int64_t write_count = 0;
  for (const MountState state : {MountState::kFailed, MountState::kHung}) {
    // The delay would depend on the phase of the backoff.
    for (Duration outage = 2s; outage < 40s; outage += 3s) {
      increment_rows(0, 1);
      set_mount_states(state);
      get_simulation().run_for(outage);
      set_mount_states(MountState::kHealthy);
      const MonotonicTime start_time = get_time();
      ASSERT_FALSE(write_batches({make_increments(0, 1)}, {.timeout = 2min}).error);
      EXPECT_LT(get_time() - start_time, 8s) << outage;
      write_count += 2;
      get_simulation().run_for(1min);
    }
  }
  EXPECT_EQ(read_counts(), make_counts(0, 1, write_count));
}

}  // namespace
}  // namespace nyala
