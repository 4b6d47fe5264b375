// Commit order, snapshots and retries on servers whose clocks are wrong.
#include <algorithm>
#include <array>

#include "protocol/cluster_admin_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kKeyCount = 30;

class ClockFaultTest : public ClientTest {
 protected:
  static void restart_with_clock_offset(SimulatedNode& node, Duration offset) {
    node.get_machine().kill_process();
    node.get_machine().set_wall_clock_offset(offset);
    check_ok(node.start_server());
  }
};

TEST_F(ClockFaultTest, a_server_without_replicas_and_with_a_slow_clock_fails_no_scan) {
  start_cluster();
  SimulatedNode& node = find_node(table_->tablets[0].replicas[0]);
  pb::SetServerModeRequest request;
  request.set_address(node.get_address());
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  get_simulation().run_for(1min);
  ASSERT_EQ(node.get_metric("nyala_tablet_replicas"), 0);
  // No tablet server tells it the time, and the routes of a new client still name it.
  for (const SimulatedNode& other : cluster_->get_tservers()) {
    get_simulation().set_link_blocked(other.get_host_name(), node.get_host_name(), true);
  }
  restart_with_clock_offset(node, -1h);
  for (int count = 1; count <= 50; ++count, get_simulation().run_for(100ms)) {
    const Timestamp timestamp = increment_rows(0, kKeyCount);
    Client reader(*environment_, client_options_);
    const auto result = run_operation<ScanResult>([&](auto on_result) {
      reader.collect_rows(table_, make_plan(), {Snapshot{timestamp}}, on_result);
    });
    ASSERT_TRUE(result) << result.error().message;
  }
}

TEST_F(ClockFaultTest, every_server_accepts_the_latest_snapshot_after_restarts_and_clock_jumps) {
  cluster_options_.tserver_count = 6;
  start_cluster();
  increment_rows(0, kKeyCount);
  for (const Duration offset : {-5s, 5s}) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      restart_with_clock_offset(node, offset);
      for (int round = 0; round < 30; ++round, get_simulation().run_for(50ms)) {
        const Result<Counts> counts =
            read_counts({.snapshot = get_latest_snapshot(),
                         .replica_preference = round % 2 == 0 ? ReplicaPreference::kLeader
                                                              : ReplicaPreference::kFollower});
        ASSERT_TRUE(counts) << counts.error().message;
        ASSERT_EQ(counts, make_counts(0, kKeyCount, 1));
      }
    }
  }
}

/// The two tablets have one replica each, on different servers, so no Raft message carries time
/// between them.
class SeparateTabletsTest : public ClockFaultTest {
 protected:
  void start_separate_tablets(size_t tserver_count) {
    cluster_options_.tserver_count = tserver_count;
    CreateTable definition = make_count_table(2);
    definition.replication_factor = 1;
    start_cluster(definition);
    nodes_ = {&find_leader(0), &find_leader(1)};
    NYALA_CHECK(nodes_[0] != nodes_[1]);
    for (std::optional<Client>& writer : writers_) writer.emplace(*environment_, client_options_);
  }

  /// Writes to the tablets alternately. Each has its own client, which sees no other timestamp.
  void expect_ordered_writes(Duration duration) {
    const MonotonicTime end_time = get_time() + duration;
    for (size_t index = 0; get_time() < end_time; ++index) {
      const int64_t key = find_key(index % 2);
      session_ = writers_[index % 2]->create_session();
      const Timestamp timestamp = increment_rows(key, key + 1);
      session_.reset();
      ASSERT_GT(timestamp, std::exchange(last_timestamp_, timestamp)) << "index=" << index;
    }
  }

  std::array<SimulatedNode*, 2> nodes_{};
  std::array<std::optional<Client>, 2> writers_;
  Timestamp last_timestamp_;
};

TEST_F(SeparateTabletsTest, writes_stay_ordered_while_the_relays_of_a_broken_link_restart) {
  start_separate_tablets(3);
  nodes_[0]->get_machine().set_wall_clock_offset(90ms);
  get_simulation().set_link_blocked(nodes_[0]->get_host_name(), nodes_[1]->get_host_name(), true);
  get_simulation().set_link_blocked(nodes_[1]->get_host_name(), nodes_[0]->get_host_name(), true);
  expect_ordered_writes(5s);
  for (auto* relays : {&cluster_->get_tservers(), &cluster_->get_masters()}) {
    for (SimulatedNode& relay : *relays) {
      if (std::ranges::contains(nodes_, &relay)) continue;
      relay.get_machine().kill_process();
      get_simulation().schedule_task(1s, [&relay] { check_ok(relay.start_server()); });
      expect_ordered_writes(5s);
    }
  }
}

TEST_F(SeparateTabletsTest, a_retry_applies_once_although_another_server_is_days_ahead) {
  start_separate_tablets(2);
  restart_with_clock_offset(*nodes_[0], 15 * 24h);
  // The client's only reading of a clock is from the server that is ahead.
  restart_client();
  increment_rows(find_key(0), find_key(0) + 1);
  nodes_[1]->get_machine().set_disk_delay(100ms);
  get_simulation().schedule_task(50ms, [this] { get_simulation().reset_connections("client"); });
  increment_rows(find_key(1), find_key(1) + 1);
  EXPECT_GT(client_->get_statistics().write_retry_count, 0);
  EXPECT_EQ(read_counts(), (Counts{{find_key(0), 1}, {find_key(1), 1}}));
}

}  // namespace
}  // namespace nyala
