// What a client notices of repair, of added servers and of a rack's outage, in virtual time.
#include <iostream>

#include "scenario/client/traffic_fixture.h"

namespace nyala {
namespace {

constexpr double kLinkBytesPerSecond = 2e6;
constexpr std::string_view kCopiedBytesMetric = "nyala_copy_sent_bytes_total";

class DataMovementTest : public TrafficTest {
 protected:
  /// The links and the least copy rate are in the same proportion as 1 Gbit/s and the default.
  void start_with_data(size_t server_count, size_t size_bytes) {
    cluster_options_.replication.min_copy_bytes_per_second = kLinkBytesPerSecond / 15;
    cluster_options_.master.repair_grace_period = 4s;
    start_servers(server_count);
    load_random_table(4 * server_count, size_bytes);
    for (const SimulatedNode& node : cluster_->get_tservers()) limit_resources(node);
  }

  void limit_resources(const SimulatedNode& node) {
    node.get_machine().set_scan_task_time(kScanTaskTime, /*cpu_share=*/1);
    get_simulation().set_bandwidth(node.get_host_name(), kLinkBytesPerSecond);
  }

  void load_random_table(uint32_t tablet_count, size_t size_bytes) {
    constexpr size_t kValueBytes = 8 << 10;
    constexpr size_t kBatchRowCount = 256;
    CreateTable definition = make_count_table(tablet_count);
    definition.name = "random_values";
    const Type value_type = definition.schema.columns[1].type = {TypeKind::kBinary};
    const TableHandle counts =
        std::exchange(table_, check_ok(run_operation<TableHandle>([&](auto on_result) {
                        client_->create_table(definition, on_result);
                      })));
    std::vector<uint64_t> words(kValueBytes / sizeof(uint64_t));
    for (int64_t key = 0; key * kValueBytes < size_bytes;) {
      WriteBatch batch{{.assignments = {{kCountColumn}}},
                       {kBatchRowCount, {Column(Type{}), Column(value_type)}}};
      for (size_t row = 0; row < kBatchRowCount; ++row) {
        for (uint64_t& word : words) word = get_simulation().get_random().draw_uint64();
        batch.rows.columns[0].append_int64(key++);
        batch.rows.columns[1].append_bytes({reinterpret_cast<char*>(words.data()), kValueBytes});
      }
      ASSERT_FALSE(write_batches({batch}).error);
    }
    table_ = counts;
    get_simulation().run_for(5s);
  }

  /// Returns the bytes per second that the running servers have sent on average since the previous
  /// call.
  double take_send_rate() {
    const double seconds = (get_time() - std::exchange(usage_time_, get_time())) / 1.0s;
    double sent_bytes = 0;
    double running_count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      sent_bytes += static_cast<double>(node.get_machine().take_usage().sent_bytes);
      running_count += node.get_machine().is_running() ? 1 : 0;
    }
    return sent_bytes / running_count / seconds;
  }

  /// Runs traffic until the first copied byte.
  void wait_for_copies() {
    run_traffic_until([&] { return sum_metric(kCopiedBytesMetric) > 0; });
  }

  /// Runs traffic until no byte has been copied for `idle_duration`.
  Latencies run_traffic_during_copies(Duration idle_duration) {
    double copied_bytes = 0;
    MonotonicTime check_time = get_time();
    const MonotonicTime start_time = get_time();
    const Latencies latencies = run_traffic_until([&] {
      if (get_time() < check_time) return false;
      check_time += idle_duration;
      const double previous_bytes = std::exchange(copied_bytes, sum_metric(kCopiedBytesMetric));
      return previous_bytes == copied_bytes;
    });
    std::cout << fmt::format("copy bytes={} seconds={}\n", copied_bytes,
                             (get_time() - start_time) / 1s);
    return latencies;
  }

  MonotonicTime usage_time_;
};

TEST_F(DataMovementTest, repair_uses_most_spare_bandwidth_and_at_most_doubles_p99) {
  // Every other server is then a source.
  cluster_options_.master.copyset_width = 10;
  start_with_data(6, 100 << 20);
  take_send_rate();
  const Latencies normal = run_traffic(5s);
  const double normal_rate = take_send_rate();
  cluster_->get_tservers()[0].get_machine().kill_process();
  wait_for_copies();
  // In this interval every server still has replicas to send.
  double share = 0;
  get_simulation().schedule_task(1s, [&] { take_send_rate(); });
  get_simulation().schedule_task(
      4s, [&] { share = (take_send_rate() - normal_rate) / (kLinkBytesPerSecond - normal_rate); });
  check_p99_ratio(run_traffic_during_copies(1s), normal, 2);
  std::cout << fmt::format("copy share={:.2f}\n", share);
  EXPECT_GT(share, 0.6);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 0);
  check_counts();
}

TEST_F(DataMovementTest, adding_half_as_many_servers_at_most_doubles_the_p99_of_reads) {
  start_with_data(6, 48 << 20);
  const Latencies normal = run_traffic(5s);
  for (size_t count = 0; count < 3; ++count) limit_resources(cluster_->add_tserver());
  wait_for_copies();
  const Latencies latencies = run_traffic_during_copies(2s);
  for (const RequestKind kind : kRequestKinds) {
    // These replicas are so small that over 1% of the writes meet a leadership transfer.
    EXPECT_LE(latencies.get_p99(kind),
              (kind == RequestKind::kWrite ? 4 : 2) * normal.get_p99(kind));
  }
  EXPECT_GE(cluster_->get_tservers().back().get_metric("nyala_tablet_replicas"), 15);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 0);
  check_counts();
}

TEST_F(DataMovementTest, leaderships_return_together_to_a_server_that_was_slow) {
  cluster_options_.tserver_count = 3;
  start_cluster(make_count_table(96));
  get_simulation().run_for(10s);
  SimulatedNode& node = cluster_->get_tservers()[0];
  const auto count_leaders = [&] { return node.get_metric("nyala_tablet_leaders"); };
  const auto run_while = [&](const auto& is_pending) {
    for (int step = 0; step < 300 && is_pending(); ++step) get_simulation().run_for(100ms);
  };
  node.get_machine().set_executor_delay(100ms);
  run_while([&] { return count_leaders() != 0; });
  ASSERT_EQ(count_leaders(), 0);
  node.get_machine().set_executor_delay(0ms);
  run_while([&] { return count_leaders() == 0; });
  get_simulation().run_for(500ms);
  EXPECT_EQ(count_leaders(), 32);
}

TEST_F(DataMovementTest, the_return_of_a_rack_raises_p99_by_at_most_a_half) {
  cluster_options_.rack_count = 3;
  start_servers(6);
  auto& nodes = cluster_->get_tservers();
  // Two racks must have the capacity for all scans.
  for (SimulatedNode& node : nodes) node.get_machine().set_scan_task_time(kScanTaskTime / 4, 1);
  const Latencies normal = run_traffic(5s);
  for (const size_t index : {0, 3}) nodes[index].get_machine().kill_process();
  run_traffic(3s);
  for (const size_t index : {0, 3}) check_ok(nodes[index].start_server());
  check_p99_ratio(run_traffic(8s), normal, 1.5);
  for (const SimulatedNode& node : nodes) EXPECT_EQ(node.get_metric("nyala_tablet_leaders"), 4);
  check_counts();
}

TEST_F(DataMovementTest, the_loss_of_a_rack_delays_no_request_by_3_s) {
  cluster_options_.master_count = cluster_options_.rack_count = 3;
  start_servers(9);
  for (size_t rack = 0; rack < 3; ++rack) {
    std::vector<SimulatedNode*> nodes{&cluster_->get_masters()[rack]};
    for (size_t index = rack; index < 9; index += 3) {
      nodes.push_back(&cluster_->get_tservers()[index]);
    }
    get_simulation().schedule_task(500ms, [&] {
      for (SimulatedNode* node : nodes) node->get_machine().cut_power();
    });
    EXPECT_LT(run_traffic(4s).get_maximum(), 3s);
    for (SimulatedNode* node : nodes) check_ok(node->start_server());
    get_simulation().run_for(15s);
  }
  check_counts();
}

}  // namespace
}  // namespace nyala
