// What a client notices of one lastingly slow or failed server. All durations are virtual time.
#include "protocol/cluster_admin_methods.h"
#include "scenario/client/traffic_fixture.h"

namespace nyala {
namespace {

constexpr Duration kSettlingTime = 5s;

struct Impairment {
  std::string name;
  /// The process is stopped for `pause` after each `pause_gap`.
  Duration pause{};
  Duration pause_gap{};
  double scan_cpu_share = 1;
  Duration executor_delay{};
  Duration disk_delay{};
  Duration send_delay{};
  double send_delay_probability = 1;
};

void PrintTo(const Impairment& impairment, std::ostream* stream) { *stream << impairment.name; }

std::vector<Impairment> list_impairments() {
  return {
      {.name = "tenth_of_the_cpu", .pause = 54ms, .pause_gap = 6ms, .scan_cpu_share = 0.1},
      {.name = "half_of_the_cpu", .pause = 4ms, .pause_gap = 4ms, .scan_cpu_share = 0.5},
      {.name = "slow_scan_threads", .scan_cpu_share = 0.25},
      {.name = "late_worker_threads", .executor_delay = 30ms},
      // 100 operations per second, of which a write with its sync takes 9.
      {.name = "disk_delay_90_ms", .disk_delay = 90ms},
      {.name = "disk_delay_10_ms", .disk_delay = 10ms},
      {.name = "network_delay_50_ms", .send_delay = 50ms},
      {.name = "network_delay_8_ms", .send_delay = 8ms},
      {.name = "packet_loss_3_percent", .send_delay = 200ms, .send_delay_probability = 0.03},
      {.name = "packet_loss_with_fast_retransmission",
       .send_delay = 20ms,
       .send_delay_probability = 0.03},
      {.name = "stutter_300_ms", .pause = 300ms, .pause_gap = 700ms},
      {.name = "stutter_50_ms", .pause = 50ms, .pause_gap = 930ms},
      {.name = "stutter_every_2_s", .pause = 300ms, .pause_gap = 1700ms},
  };
}

class SlowServerTest : public TrafficTest {
 protected:
  void set_impairment(SimulatedNode& node, const Impairment& impairment) {
    SimulatedMachine& machine = node.get_machine();
    impairment_ = impairment;
    repeat_pause(machine);
    machine.set_scan_task_time(kScanTaskTime, impairment.scan_cpu_share);
    machine.set_executor_delay(impairment.executor_delay);
    machine.set_disk_delay(impairment.disk_delay);
    get_simulation().set_send_delay(node.get_host_name(), impairment.send_delay,
                                    impairment.send_delay_probability);
  }

  void repeat_pause(SimulatedMachine& machine) {
    if (impairment_.pause == 0s) return;
    machine.set_paused(true);
    get_simulation().schedule_task(impairment_.pause, [&machine] { machine.set_paused(false); });
    get_simulation().schedule_task(impairment_.pause + impairment_.pause_gap,
                                   [this, &machine] { repeat_pause(machine); });
  }

  /// Returns a leader that is also a voter of the timestamp tablet.
  SimulatedNode& find_timestamp_voter() {
    const auto status = check_ok(client_->get_master_client().run_call(
        kGetClusterStatusMethod, pb::GetClusterStatusRequest(), 1min));
    return find_node(
        std::ranges::find_if(status.servers(), &pb::ServerStatus::has_timestamp_replica)
            ->address());
  }

  Impairment impairment_;
};

class ImpairmentTest : public SlowServerTest,
                       public testing::WithParamInterface<std::tuple<Impairment, size_t>> {};

TEST_P(ImpairmentTest, p99_rises_by_at_most_a_fifth_from_5_s_after_the_onset) {
  const auto& [impairment, server_count] = GetParam();
  start_servers(server_count);
  const Latencies healthy = run_traffic(10s);
  SimulatedNode& node = find_timestamp_voter();
  const double leader_count = node.get_metric("nyala_tablet_leaders");
  ASSERT_GT(leader_count, 0);
  set_impairment(node, impairment);
  const MonotonicTime onset_time = get_time();
  run_traffic(kSettlingTime - 100ms);
  EXPECT_LE(get_time() - onset_time, kSettlingTime);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  check_p99_ratio(run_traffic(20s), healthy, 1.2);
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
  EXPECT_EQ(node.get_metric("nyala_slow_server"), 1);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 1);
  EXPECT_EQ(list_problems(), std::vector{"tablet server " + node.get_address() + " is slow"});

  set_impairment(node, {});
  get_simulation().run_for(15s);
  EXPECT_EQ(list_problems(), std::vector<std::string>());
  EXPECT_EQ(node.get_metric("nyala_tablet_leaders"), leader_count);
  check_counts();
}

INSTANTIATE_TEST_SUITE_P(Impairments, ImpairmentTest,
                         testing::Combine(testing::ValuesIn(list_impairments()),
                                          testing::Values(3, 6)),
                         [](const auto& info) {
                           return fmt::format("{}_on_1_of_{}", std::get<0>(info.param).name,
                                              std::get<1>(info.param));
                         });

class PacketLossTest : public SlowServerTest, public testing::WithParamInterface<uint64_t> {};

// Of 6 servers, one can have a single link with traffic.
TEST_P(PacketLossTest, a_server_with_idle_links_notices_its_packet_loss) {
  cluster_options_.simulation.seed = GetParam();
  start_servers(6);
  run_traffic(5s);
  SimulatedNode& node = find_timestamp_voter();
  set_impairment(node, {.send_delay = 20ms, .send_delay_probability = 0.03});
  run_traffic(10s);
  EXPECT_EQ(node.get_metric("nyala_slow_server"), 1);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 1);
}

TEST_P(PacketLossTest, one_late_round_trip_starts_frequent_probes) {
  cluster_options_.simulation.seed = GetParam();
  start_servers(3);
  SimulatedNode& node = find_timestamp_voter();
  const auto count_frames = [&] { return node.get_metric("nyala_raft_sent_frames_total"); };
  get_simulation().set_send_delay(node.get_host_name(), 100ms, 1);
  wait_until([&, initial_count = count_frames()] { return count_frames() > initial_count; });
  get_simulation().run_for(1ms);
  get_simulation().set_send_delay(node.get_host_name(), 0ms, 0);
  get_simulation().run_for(1s);
  const double frame_count = count_frames();
  get_simulation().run_for(1s);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 0);
  // Two links, each of which needs about 128 frames to lose a few.
  EXPECT_GT(count_frames() - frame_count, 2 * 120);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PacketLossTest, testing::Range<uint64_t>(1, 9));

TEST_F(SlowServerTest, no_leadership_moves_if_most_servers_are_slow) {
  start_servers(3);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  set_impairment(cluster_->get_tservers()[0], {.disk_delay = 90ms});
  set_impairment(cluster_->get_tservers()[1], {.disk_delay = 90ms});
  run_traffic(10s);
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
}

TEST_F(SlowServerTest, a_slow_server_still_completes_a_majority) {
  start_servers(3);
  set_impairment(cluster_->get_tservers()[0], {.disk_delay = 90ms});
  run_traffic(kSettlingTime);
  cluster_->get_tservers()[1].get_machine().kill_process();
  EXPECT_LT(run_traffic(5s).get_p99(RequestKind::kWrite), 2s);
  check_counts();
}

TEST_F(SlowServerTest, overload_moves_no_leadership_and_bypasses_no_admission) {
  constexpr Duration kTaskTime = 10ms;
  constexpr Duration kOverloadDuration = 6s;
  start_servers(3);
  // The slowest server limits the capacity to 180 scans a second.
  for (double cpu_share = 1; SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_scan_task_time(kTaskTime, std::exchange(cpu_share, cpu_share - 0.05));
  }
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  Latencies latencies;
  size_t pending_count = 0;
  for (const MonotonicTime end_time = get_time() + kOverloadDuration; get_time() < end_time;
       get_simulation().run_for(2ms)) {
    ++pending_count;
    client_->collect_rows(table_, {.aggregates = {{}}, .is_aggregation = true}, {},
                          [&, start_time = get_time()](const Result<ScanResult>& result) {
                            --pending_count;
                            if (result)
                              latencies.record_latency(RequestKind::kAggregate,
                                                       get_time() - start_time);
                          });
  }
  wait_until([&] { return pending_count == 0; });
  EXPECT_GT(latencies.get_count(RequestKind::kAggregate), 160 * (kOverloadDuration / 1s));
  EXPECT_LT(latencies.get_maximum(), 1500ms);
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
}

class ReadBurstTest : public SlowServerTest, public testing::WithParamInterface<size_t> {};

TEST_P(ReadBurstTest, bursts_of_reads_on_one_server_move_no_leadership) {
  const size_t read_count = GetParam();
  cluster_options_.tserver_count = 3;
  start_cluster(make_count_table(1));
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_scan_task_time(kScanTaskTime, /*cpu_share=*/1);
  }
  get_simulation().run_for(5s);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  const ScanPlan plan{.aggregates = {{}}, .is_aggregation = true};
  for (size_t burst = 0; burst < 40; ++burst) {
    size_t pending_count = read_count;
    for (size_t index = 0; index < read_count; ++index) {
      client_->collect_rows(table_, plan, {}, [&](const Result<ScanResult>& result) {
        EXPECT_TRUE(result);
        --pending_count;
      });
    }
    wait_until([&] { return pending_count == 0; });
    get_simulation().run_for(200ms);
    ASSERT_EQ(sum_metric("nyala_slow_server"), 0);
  }
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
}

// These occupy the scan threads for 60 ms and for 1 s.
INSTANTIATE_TEST_SUITE_P(ReadCounts, ReadBurstTest, testing::Values(30, 500));

TEST_F(SlowServerTest, a_drifting_clock_moves_no_leadership) {
  cluster_options_.tserver_count = 6;
  start_cluster(make_count_table(24));
  get_simulation().run_for(5s);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  for (const int64_t drift_ppm : {60'000, -60'000, 83'333, -83'333}) {
    cluster_->get_tservers()[0].get_machine().set_clock_drift({drift_ppm, drift_ppm});
    get_simulation().run_for(30s);
    ASSERT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count)
        << "drift_ppm=" << drift_ppm;
  }
}

class ServerFailureTest : public SlowServerTest {
 protected:
  Duration measure_longest_request(const std::function<void(SimulatedMachine&)>& inject_fault) {
    start_servers(6);
    run_traffic(2s);
    SimulatedMachine& machine = find_timestamp_voter().get_machine();
    get_simulation().schedule_task(500ms, [&] { inject_fault(machine); });
    const Duration longest = run_traffic(8s).get_maximum();
    check_counts();
    return longest;
  }
};

TEST_F(ServerFailureTest, a_crash_delays_no_request_by_500_ms) {
  EXPECT_LT(measure_longest_request(&SimulatedMachine::kill_process), 500ms);
}

TEST_F(ServerFailureTest, a_power_loss_delays_no_request_by_1500_ms) {
  EXPECT_LT(measure_longest_request(&SimulatedMachine::cut_power), 1500ms);
}

TEST_F(ServerFailureTest, a_hung_wal_delays_no_request_by_1500_ms) {
  EXPECT_LT(measure_longest_request([](auto& machine) { machine.set_disk_hung(true); }), 1500ms);
}

TEST_F(ServerFailureTest, blocked_worker_threads_delay_no_request_by_1500_ms) {
  EXPECT_LT(measure_longest_request([](auto& machine) { machine.set_executor_delay(1h); }), 1500ms);
}

}  // namespace
}  // namespace nyala
