// Hosts that lack descriptors, memory or space, or whose disks return errors for a while.
#include <gtest/gtest.h>

#include <algorithm>

#include "common/check.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum SimulatedHosts::ReadKind;

constexpr TabletId kTabletId{2};

/// One group on three hosts, led by host 0.
class ResourceErrors : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.create_group(kTabletId, {0, 1, 2});
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    cluster_.get_simulation().run_for(3s);
  }

  void set_disks_full(bool is_full) {
    for (SimulatedHost& host : cluster_.get_hosts()) host.machine->set_disk_full(is_full);
  }

  /// A zero `timestamp` stands for the leader's clock.
  bool can_read(Timestamp timestamp = {}) {
    SimulatedHost* leader = cluster_.find_leader(kTabletId);
    if (leader == nullptr) return false;
    const ReadGrant grant = check_ok(cluster_.run_read(*leader, kConfirm, kTabletId));
    if (!timestamp) timestamp = grant.timestamp;
    return grant.rejections.empty() &&
           cluster_.run_read(*leader, kSafe, kTabletId, timestamp)->rejections.empty();
  }

  /// No host may have exited or needed a copy.
  void expect_recovery_in_place() {
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.has_converged(kTabletId); }));
    for (const SimulatedHost& host : cluster_.get_hosts()) {
      EXPECT_EQ(host.factory->installed_checkpoint_count, 0);
      EXPECT_TRUE(host.host->check_health());
    }
  }

  SimulatedHosts cluster_{3, {}, {.max_segment_bytes = 256 << 10}};
};

TEST_F(ResourceErrors, replicas_that_all_fail_reopen_their_files) {
  for (const ErrorCode code :
       {ErrorCode::kResourceExhausted, ErrorCode::kIoError, ErrorCode::kCorruption}) {
    for (SimulatedHost& host : cluster_.get_hosts()) {
      host.find_replica(kTabletId)->report_failure({code, "injected"});
      EXPECT_FALSE(host.host->check_health());
    }
    ASSERT_TRUE(cluster_.write_value(kTabletId));
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.has_converged(kTabletId); }));
    if (code != ErrorCode::kCorruption) expect_recovery_in_place();
  }
}

TEST_F(ResourceErrors, hosts_outlast_a_minute_in_which_every_file_operation_fails) {
  for (SimulatedHost& host : cluster_.get_hosts()) {
    host.machine->set_file_errors(ErrorCode::kResourceExhausted, 1);
  }
  check_ok(cluster_.start_write(cluster_.get_host(0), kTabletId));
  cluster_.get_host(1).find_replica(kTabletId)->report_failure(
      {ErrorCode::kResourceExhausted, "injected"});
  cluster_.get_simulation().run_for(1min);
  for (SimulatedHost& host : cluster_.get_hosts()) {
    ASSERT_TRUE(host.machine->is_running());
    EXPECT_FALSE(host.host->check_health());
    host.machine->set_file_errors(ErrorCode::kResourceExhausted, 0);
  }
  expect_recovery_in_place();
}

TEST_F(ResourceErrors, a_replica_whose_io_errors_persist_is_copied) {
  SimulatedHost& host = cluster_.get_host(1);
  EXPECT_TRUE(cluster_.wait_until([&] {
    if (Replica* replica = host.find_replica(kTabletId)) {
      replica->report_failure({ErrorCode::kIoError, "injected"});
    }
    return host.factory->installed_checkpoint_count == 1;
  }));
}

TEST_F(ResourceErrors, hosts_restart_on_full_disks_and_serve_reads) {
  set_disks_full(true);
  for (size_t restart = 0; restart < 5; ++restart) {
    for (SimulatedHost& host : cluster_.get_hosts()) host.machine->cut_power();
    for (SimulatedHost& host : cluster_.get_hosts()) check_ok(cluster_.start_host(host));
    cluster_.get_simulation().run_for(5s);
    EXPECT_TRUE(can_read());
  }
  set_disks_full(false);
  expect_recovery_in_place();
}

TEST_F(ResourceErrors, reads_continue_while_an_entry_waits_for_a_larger_segment) {
  check_ok(cluster_.start_write(cluster_.get_host(0), kTabletId, 1 << 20));
  set_disks_full(true);
  for (size_t read_count = 0; read_count < 60; ++read_count) {
    cluster_.get_simulation().run_for(1s);
    ASSERT_TRUE(can_read(cluster_.get_history(kTabletId).get_acknowledged_timestamp()))
        << "read_count=" << read_count;
  }
  set_disks_full(false);
  expect_recovery_in_place();
}

TEST_F(ResourceErrors, a_full_follower_that_a_new_leader_needs_keeps_its_wal_usable) {
  SimulatedHost& follower = cluster_.get_host(2);
  follower.machine->set_disk_full(true);
  while (!follower.host->is_disk_full()) ASSERT_TRUE(cluster_.write_value(kTabletId));
  cluster_.get_simulation().run_for(1s);
  for (size_t count = 0; count < 20; ++count)
    ASSERT_TRUE(cluster_.write_value(kTabletId, 100 << 10));
  cluster_.get_host(0).machine->kill_process();
  cluster_.get_simulation().run_for(1min);
  EXPECT_FALSE(follower.host->is_disk_hung());
  EXPECT_TRUE(follower.host->check_health());
  follower.machine->set_disk_full(false);
  EXPECT_TRUE(cluster_.write_value(kTabletId));
}

TEST_F(ResourceErrors, a_reserved_entry_commits_on_full_disks) {
  set_disks_full(true);
  SimulatedHost& leader = cluster_.get_host(0);
  while (cluster_.start_write(leader, kTabletId)) cluster_.get_simulation().run_for(200ms);
  cluster_.get_simulation().run_for(5s);
  bool is_committed = false;
  check_ok(cluster_.wait_for_leader(kTabletId).find_replica(kTabletId)->propose_entry(
      SharedBytes(std::string(60, 'x')),
      [&](const Result<void>& result) { is_committed = result.has_value(); },
      ProposalClass::kReserved));
  EXPECT_TRUE(cluster_.wait_until([&] { return is_committed; }));
}

}  // namespace
}  // namespace nyala
