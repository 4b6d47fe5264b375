// What a client notices of stalled and lost leaders. All durations are virtual time.
#include <fmt/ranges.h>

#include <iostream>
#include <list>
#include <ranges>

#include "replication/takeover/takeover_protocol.h"
#include "scenario/client/traffic_fixture.h"
#include "support/harness/random_stalls.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 150;
constexpr Duration kRequestInterval = 10ms;
constexpr std::array kMeasuredKinds{RequestKind::kWrite, RequestKind::kAggregate};

/// Round trips take 3 ms and syncs 1 ms. Every request involves every leader.
class TakeoverTest : public TrafficTest {
 protected:
  void start_servers(size_t server_count, size_t tablets_per_server = 3) {
    cluster_options_.tserver_count = server_count;
    cluster_options_.rack_count = 3;
    cluster_options_.simulation.max_network_delay = 500us;
    cluster_options_.simulation.max_disk_delay = 1800us;
    start_cluster(make_count_table(std::max<size_t>(1, tablets_per_server * server_count)));
    get_simulation().set_send_delay("client", kSendDelay, 1);
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      get_simulation().set_send_delay(node.get_host_name(), kSendDelay, 1);
    }
    get_simulation().run_for(5s);
    run_requests(1s);
  }

  void add_stalls(SimulatedNode& node, double stalled_fraction) {
    stalls_.emplace_back(get_simulation(), node.get_machine(), stalled_fraction);
  }

  /// Starts a write and a query in each interval, and waits for them. Each query must see every
  /// write that was acknowledged before it began, and no more than were submitted at its end.
  Latencies run_requests(Duration duration) {
    Latencies latencies;
    size_t pending_count = 0;
    const WriteBatch batch = make_increments(0, kRowCount);
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      pending_count += 2;
      ++submitted_count_;
      check_ok(session_->submit_write(
          table_, {&batch, 1}, {}, [&, start_time = get_time()](const WriteResult& result) {
            --pending_count;
            ASSERT_FALSE(result.error) << result.error->message;
            ++acknowledged_count_;
            latencies.record_latency(RequestKind::kWrite, get_time() - start_time);
          }));
      const Duration offset(get_simulation().get_random().draw_below(kRequestInterval.count()));
      get_simulation().run_for(offset);
      client_->collect_rows(table_, make_plan(), {},
                            [&, start_time = get_time(),
                             min_count = acknowledged_count_](const Result<ScanResult>& result) {
                              --pending_count;
                              ASSERT_TRUE(result) << result.error().message;
                              check_rows(*result, min_count);
                              latencies.record_latency(RequestKind::kAggregate,
                                                       get_time() - start_time);
                            });
      get_simulation().run_for(kRequestInterval - offset);
    }
    wait_until([&] { return pending_count == 0; });
    return latencies;
  }

  ScanPlan make_plan() const {
    ScanPlan plan = ClientTest::make_plan();
    plan.limit = 2 * kRowCount;
    return plan;
  }

  void check_rows(const ScanResult& result, int64_t min_count) const {
    Counts counts;
    for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
    EXPECT_TRUE(min_count == 0 || counts.size() == kRowCount);
    for (const auto& [key, count] : counts) {
      ASSERT_TRUE(count >= min_count && count <= submitted_count_)
          << "key=" << key << " count=" << count << " min_count=" << min_count;
    }
  }

  void check_exactly_once() {
    EXPECT_EQ(read_counts(), make_counts(0, kRowCount, submitted_count_));
  }
  double count_takeovers() { return sum_metric("nyala_raft_takeovers_total"); }

  void pause_after(Duration delay, SimulatedMachine& machine, Duration duration) {
    get_simulation().schedule_task(delay, [&machine] { machine.set_paused(true); });
    get_simulation().schedule_task(delay + duration, [&machine] { machine.set_paused(false); });
  }

  /// From now on, `node` runs for 2 ms after each pause of 4 to 20 ms.
  void add_brownout(SimulatedNode& node, Duration duration) {
    for (Duration delay{}; delay < duration;) {
      const Duration pause = 4ms + 1us * get_simulation().get_random().draw_below(16'000);
      pause_after(delay, node.get_machine(), pause);
      delay += pause + 2ms;
    }
  }

  std::vector<double> count_leaders() {
    std::vector<double> counts;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      counts.push_back(node.get_metric("nyala_tablet_leaders"));
    }
    return counts;
  }

  Result<SharedBytes> call_takeover(const Address& address, std::string_view request) {
    RpcClient rpc_client(*environment_);
    return run_operation<SharedBytes>([&](auto on_result) {
      rpc_client.send_call(address, kTakeoverMethod, request, 1s, on_result);
    });
  }

  void print_latencies(std::string_view label, const Latencies& latencies) {
    std::cout << label << ":";
    for (const RequestKind kind : kMeasuredKinds) {
      std::cout << fmt::format(
          " {} p50/p90/p99={:.1f}/{:.1f}/{:.1f}", kind == RequestKind::kWrite ? "write" : "query",
          latencies.get_percentile(kind, 50) / 1.0ms, latencies.get_percentile(kind, 90) / 1.0ms,
          latencies.get_p99(kind) / 1.0ms);
    }
    std::cout << fmt::format(" max={:.0f} takeovers={} elections={}\n",
                             latencies.get_maximum() / 1.0ms, count_takeovers(),
                             sum_metric("nyala_raft_elections_won_total"));
  }

  static constexpr Duration kSendDelay = 1225us;
  std::list<RandomStalls> stalls_;
  int64_t submitted_count_ = 0;
  int64_t acknowledged_count_ = 0;
};

TEST_F(TakeoverTest, frequent_stalls_of_all_servers_delay_few_requests) {
  start_servers(12);
  print_latencies("no stalls", run_requests(1s));
  for (SimulatedNode& node : cluster_->get_tservers()) add_stalls(node, 0.03);
  const Latencies latencies = run_requests(40s);
  print_latencies("stalled 3% of the time", latencies);
  // Without takeovers, 60 ms and 95 ms. The p99 is that of groups with two stalled replicas.
  for (const RequestKind kind : kMeasuredKinds) {
    EXPECT_LT(latencies.get_percentile(kind, 90), 35ms);
    EXPECT_LT(latencies.get_p99(kind), 75ms);
  }
  // Each election has moved the time to a closed timestamp limit, and these leads do not add up.
  const Duration lead =
      get_physical_time(get_latest_snapshot().timestamp) - environment_->get_loop().get_wall_time();
  EXPECT_LT(lead, 210ms);
  check_exactly_once();
}

TEST_F(TakeoverTest, a_stall_of_any_server_delays_no_request_by_50_ms) {
  start_servers(6);
  const std::vector<double> leader_counts = count_leaders();
  for (SimulatedNode& node : cluster_->get_tservers()) {
    const double takeover_count = count_takeovers();
    pause_after(100ms, node.get_machine(), 300ms);
    const Latencies latencies = run_requests(500ms);
    print_latencies("stall", latencies);
    EXPECT_LT(latencies.get_maximum(), 50ms);
    EXPECT_GE(count_takeovers(), takeover_count + 3);
    const Latencies return_latencies = run_requests(2s);
    print_latencies("return", return_latencies);
    EXPECT_LT(return_latencies.get_maximum(), 40ms);
    EXPECT_EQ(count_leaders(), leader_counts);
  }
  check_exactly_once();
}

TEST_F(TakeoverTest, the_loss_and_return_of_a_machine_delay_no_request_by_50_ms) {
  start_servers(6);
  SimulatedNode& node = find_leader(0);
  const std::vector<double> leader_counts = count_leaders();
  get_simulation().schedule_task(100ms, [&] { node.get_machine().cut_power(); });
  const Latencies latencies = run_requests(3s);
  print_latencies("loss", latencies);
  EXPECT_LT(latencies.get_maximum(), 50ms);
  check_ok(node.start_server());
  get_simulation().set_send_delay(node.get_host_name(), kSendDelay, 1);
  const Latencies return_latencies = run_requests(6s);
  print_latencies("return", return_latencies);
  EXPECT_LT(return_latencies.get_maximum(), 40ms);
  EXPECT_EQ(count_leaders(), leader_counts);
  check_exactly_once();
}

TEST_F(TakeoverTest, slow_followers_replace_a_lost_leader_before_the_failure_timeout) {
  // Among only four peers, one slow server can be the reference of the other.
  cluster_options_.master.copyset_width = 10;
  start_servers(12);
  SimulatedNode& leader = find_leader(0);
  const TableHandle routes = client_->get_current_routes(table_);
  for (const Address& address : routes->tablets[0].replicas | std::views::drop(1))
    find_node(address).get_machine().set_disk_delay(15ms);
  run_requests(6s);
  ASSERT_EQ(sum_metric("nyala_slow_server"), 2);
  ASSERT_EQ(&find_leader(0), &leader);
  leader.get_machine().cut_power();
  const Latencies latencies = run_requests(1s);
  print_latencies("loss", latencies);
  EXPECT_LT(latencies.get_maximum(), 300ms);
  check_exactly_once();
}

TEST_F(TakeoverTest, skewed_round_trips_move_no_leadership) {
  cluster_options_.tserver_count = 12;
  cluster_options_.simulation.max_network_delay = 3ms;
  start_cluster(make_count_table(36));
  get_simulation().set_send_delay("client", 8ms, 0.1);
  for (const SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_send_delay(node.get_host_name(), 8ms, 0.1);
  get_simulation().run_for(5s);
  run_requests(1s);
  const double initial_count = count_takeovers();
  print_latencies("skewed", run_requests(5s));
  EXPECT_EQ(count_takeovers(), initial_count);
}

TEST_F(TakeoverTest, the_latest_snapshot_takes_two_round_trips) {
  start_servers(3);
  const MonotonicTime start_time = get_time();
  for (int count = 0; count < 100; ++count) get_latest_snapshot();
  EXPECT_LT((get_time() - start_time) / 100, 7ms);
}

TEST_F(TakeoverTest, a_transaction_continues_at_the_new_leader) {
  start_servers(6);
  find_leader(0).get_machine().set_paused(true);
  const std::unique_ptr<Transaction> transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kRowCount)));
  const MonotonicTime start_time = get_time();
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  EXPECT_LT(get_time() - start_time, 100ms);
  ++submitted_count_;
  check_exactly_once();
}

TEST_F(TakeoverTest, a_paused_or_distant_client_moves_no_leadership) {
  start_servers(6);
  {
    const RandomStalls stalls(get_simulation(), get_simulation().get_machine("client"), 0.3);
    run_requests(3s);
  }
  get_simulation().set_send_delay("client", 40ms, 0.05);
  run_requests(3s);
  get_simulation().set_link_blocked("client", find_leader(0).get_host_name(), true);
  run_requests(3s);
  EXPECT_EQ(count_takeovers(), 0);
  check_exactly_once();
}

TEST_F(TakeoverTest, a_pause_of_all_machines_moves_no_leadership) {
  start_servers(6);
  for (Duration delay = 50ms; delay < 2s; delay += 173ms) {
    pause_after(delay, get_simulation().get_machine("client"), 60ms);
    for (SimulatedNode& node : cluster_->get_tservers())
      pause_after(delay, node.get_machine(), 60ms);
  }
  run_requests(2s);
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(TakeoverTest, three_times_the_capacity_for_scans_moves_no_leadership) {
  start_servers(6);
  // Two threads serve 33 of the 100 scans a second.
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_scan_task_time(60ms, /*cpu_share=*/1);
  }
  size_t pending_count = 0;
  for (size_t index = 0; index < 500; ++index, get_simulation().run_for(kRequestInterval)) {
    ++pending_count;
    client_->collect_rows(table_, make_plan(), {}, [&](const auto&) { --pending_count; });
  }
  wait_until([&] { return pending_count == 0; });
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(TakeoverTest, three_times_the_capacity_of_the_network_causes_no_election_storm) {
  start_servers(6);
  SimulatedMachine& sample = find_leader(0).get_machine();
  sample.take_usage();
  run_requests(1s);
  const double bytes_per_second = static_cast<double>(sample.take_usage().sent_bytes);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_bandwidth(node.get_host_name(), bytes_per_second / 3);
  }
  client_options_.default_timeout = 5min;
  restart_client();
  print_latencies("overload", run_requests(1s));
  // The queues last for half a minute, and some become far longer than others.
  EXPECT_LT(count_takeovers(), 2 * table_->tablets.size());
  check_exactly_once();
}

TEST_F(TakeoverTest, stalls_that_follow_the_leader_cause_a_bounded_number_of_takeovers) {
  constexpr Duration kDuration = 20s;
  start_servers(3, /*tablets_per_server=*/0);
  for (Duration delay{}; delay < kDuration; delay += 130ms) {
    get_simulation().schedule_task(delay, [this] {
      for (SimulatedNode& node : cluster_->get_tservers()) {
        if (node.get_metric("nyala_tablet_leaders") != 0)
          pause_after(0ms, node.get_machine(), 60ms);
      }
    });
  }
  run_requests(kDuration);
  // Each of the 3 replicas has a burst of 4, and then one takeover a second.
  EXPECT_GT(count_takeovers(), 3 * 4);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_LE(node.get_metric("nyala_raft_takeovers_total"), 4 + kDuration / 1s + 1);
  }
  check_exactly_once();
}

TEST_F(TakeoverTest, stalls_that_end_during_the_election_soon_cause_no_more_takeovers) {
  start_servers(6);
  const auto run_with_stalls = [&] {
    for (size_t turn = 0; turn < 60; ++turn) {
      pause_after(turn * 253ms, cluster_->get_tservers()[turn % 6].get_machine(), 24ms);
    }
    run_requests(15s);
    return count_takeovers();
  };
  const double initial_count = run_with_stalls();
  EXPECT_GT(initial_count, 0);
  // Without adaptation, most of the 60 stalls would move 3 tablets.
  EXPECT_LT(run_with_stalls() - initial_count, 20);
  check_exactly_once();
}

TEST_F(TakeoverTest, leaderships_leave_a_server_that_stalls_more_often_than_the_others) {
  start_servers(6, /*tablets_per_server=*/8);
  SimulatedNode& noisy_node = cluster_->get_tservers()[0];
  for (SimulatedNode& node : cluster_->get_tservers()) {
    add_stalls(node, &node == &noisy_node ? 0.15 : 0.015);
  }
  get_simulation().run_for(20s);
  for (int second = 0; second < 20; ++second) {
    get_simulation().run_for(1s);
    ASSERT_EQ(noisy_node.get_metric("nyala_tablet_leaders"), 0) << "second=" << second;
  }
}

TEST_F(TakeoverTest, a_brownout_delays_requests_only_at_its_onset) {
  start_servers(12);
  const std::vector<double> leader_counts = count_leaders();
  const Latencies healthy = run_requests(1s);
  // Each brownout begins while the earlier servers still count as slow.
  for (const size_t index : {0, 1, 2, 7}) {
    SimulatedNode& node = cluster_->get_tservers()[index];
    add_brownout(node, 3s);
    print_latencies("onset", run_requests(2s));
    EXPECT_EQ(node.get_metric("nyala_tablet_leaders"), 0) << "index=" << index;
    const Latencies latencies = run_requests(1s);
    print_latencies("brownout", latencies);
    for (const RequestKind kind : kMeasuredKinds) {
      EXPECT_LT(latencies.get_percentile(kind, 90), 1.5 * healthy.get_percentile(kind, 90));
    }
  }
  get_simulation().run_for(10s);
  EXPECT_EQ(count_leaders(), leader_counts);
  check_exactly_once();
}

TEST_F(TakeoverTest, a_request_moves_no_leader_that_runs) {
  start_servers(3);
  const TabletRoute& tablet = table_->tablets[0];
  const TakeoverRequest request{find_leader(0).get_address(),
                                {tablet.id, TabletId{999}, tablet.id}};
  for (const Address& address : tablet.replicas) {
    const SharedBytes bytes = check_ok(call_takeover(address, request.encode_request()));
    EXPECT_EQ(check_ok(TakeoverResponse::decode_response(bytes.get_view())).leader_addresses,
              std::vector<Address>(3));
  }
  const std::string encoded = request.encode_request();
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(get_error_code(call_takeover(tablet.replicas[1], encoded.substr(0, size))),
              ErrorCode::kCorruption);
  }
  EXPECT_EQ(count_takeovers(), 0);
}

TEST_F(TakeoverTest, a_cluster_of_version_6_has_no_takeovers) {
  cluster_options_.cluster_version = 6;
  start_servers(3);
  const TabletRoute& tablet = table_->tablets[0];
  const TakeoverRequest request{find_leader(0).get_address(), {tablet.id}};
  pause_after(0ms, find_leader(0).get_machine(), 400ms);
  for (const Address& address : tablet.replicas) {
    if (address != request.leader_address)
      check_ok(call_takeover(address, request.encode_request()));
  }
  EXPECT_GT(run_requests(500ms).get_maximum(), 300ms);
  EXPECT_EQ(count_takeovers(), 0);
  check_exactly_once();
}

TEST_F(TrafficTest, a_server_without_cpu_time_delays_no_request_by_a_second) {
  start_servers(5);
  run_traffic(2s);
  // The delay depends on the step in which a pause meets the server, so each gets several trials.
  Duration max_latency{};
  for (size_t trial = 0; trial < 30 && max_latency < 1s; ++trial) {
    SimulatedMachine& machine = cluster_->get_tservers()[trial % 5].get_machine();
    // Each pause is below the failure timeout.
    for (Duration delay{}; delay < 3s; delay += 630ms) {
      get_simulation().schedule_task(delay, [&machine] { machine.set_paused(true); });
      get_simulation().schedule_task(delay + 600ms, [&machine] { machine.set_paused(false); });
    }
    max_latency = run_traffic(3s).get_maximum();
    get_simulation().run_for(1min);
  }
  EXPECT_LT(max_latency, 1s);
  check_counts();
}

}  // namespace
}  // namespace nyala
