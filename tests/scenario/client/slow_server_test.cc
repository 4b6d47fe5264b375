// What a client notices of one lastingly slow server. All durations are virtual time.
#include <algorithm>
#include <iostream>

#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 200;
constexpr Duration kRequestInterval = 10ms;
constexpr Duration kSettlingTime = 5s;

enum class Impairment : uint8_t { kBusyCpu, kSlowDisk, kDelay, kPacketLoss, kStutter };

struct Percentiles {
  Duration write_p99{};
  Duration query_p99{};
};

Duration get_p99(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  return latencies[latencies.size() * 99 / 100];
}

class SlowServerTest : public ClientTest {
 protected:
  void start_servers(size_t server_count) {
    cluster_options_.tserver_count = server_count;
    cluster_options_.simulation.max_network_delay = 3ms;
    cluster_options_.simulation.max_disk_delay = 4ms;
    start_cluster(make_count_table(4 * server_count));
    increment_rows(0, kRowCount);
    get_simulation().run_for(5s);
  }

  /// Runs writes and aggregates, each on nearly all tablets, in an open loop.
  Percentiles run_traffic(Duration duration) {
    std::vector<Duration> write_latencies;
    std::vector<Duration> query_latencies;
    const WriteBatch batch = make_increments(0, kRowCount);
    const size_t count = duration / kRequestInterval;
    for (size_t index = 0; index < count; ++index, get_simulation().run_for(kRequestInterval)) {
      const MonotonicTime start_time = get_time();
      check_ok(session_->submit_write(table_, {&batch, 1}, {}, [&, start_time](const auto& result) {
        EXPECT_FALSE(result.error);
        write_latencies.push_back(get_time() - start_time);
      }));
      client_->collect_rows(table_, {.aggregates = {{}}, .is_aggregation = true}, {},
                            [&, start_time](const Result<ScanResult>& result) {
                              EXPECT_TRUE(result);
                              query_latencies.push_back(get_time() - start_time);
                            });
    }
    wait_until([&] { return write_latencies.size() + query_latencies.size() == 2 * count; });
    write_count_ += static_cast<int64_t>(count);
    return {get_p99(write_latencies), get_p99(query_latencies)};
  }

  void impair_server(SimulatedNode& node, Impairment impairment) {
    is_impaired_ = true;
    switch (impairment) {
      case Impairment::kBusyCpu:
        // The server gets a tenth of the CPU time, in a scheduler's time slices.
        return repeat_pause(node.get_machine(), 54ms, 6ms);
      case Impairment::kSlowDisk:
        // 100 operations per second, of which a write with its sync takes 9.
        return node.get_machine().set_disk_delay(90ms);
      case Impairment::kDelay:
        return get_simulation().set_send_delay(node.get_host_name(), 50ms, 1);
      case Impairment::kPacketLoss:
        return get_simulation().set_send_delay(node.get_host_name(), 200ms, 0.03);
      case Impairment::kStutter:
        return repeat_pause(node.get_machine(), 300ms, 700ms);
    }
  }

  void restore_server(SimulatedNode& node) {
    is_impaired_ = false;
    node.get_machine().set_disk_delay({});
    get_simulation().set_send_delay(node.get_host_name(), {}, 0);
  }

  void repeat_pause(SimulatedMachine& machine, Duration pause, Duration gap) {
    if (!is_impaired_) return;
    machine.set_paused(true);
    get_simulation().schedule_task(pause, [&machine] { machine.set_paused(false); });
    get_simulation().schedule_task(
        pause + gap, [this, &machine, pause, gap] { repeat_pause(machine, pause, gap); });
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }

  std::vector<std::string> list_problems() {
    const auto status = check_ok(client_->get_master_client().run_call(
        kGetClusterStatusMethod, pb::GetClusterStatusRequest(), 1min));
    std::vector<std::string> problems;
    for (const auto& problem : status.problems()) problems.push_back(problem.description());
    return problems;
  }

  bool is_impaired_ = false;
  int64_t write_count_ = 1;
};

class ImpairmentTest : public SlowServerTest,
                       public testing::WithParamInterface<std::tuple<Impairment, size_t>> {};

TEST_P(ImpairmentTest, p99_rises_by_at_most_a_fifth_from_5_s_after_the_onset) {
  const auto [impairment, server_count] = GetParam();
  start_servers(server_count);
  const Percentiles healthy = run_traffic(10s);
  SimulatedNode& node = find_leader(0);
  const double leader_count = node.get_metric("nyala_tablet_leaders");
  ASSERT_GT(leader_count, 0);
  impair_server(node, impairment);
  const Percentiles onset = run_traffic(kSettlingTime - 500ms);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  const Percentiles impaired = run_traffic(20s);
  for (const Percentiles& percentiles : {healthy, onset, impaired}) {
    std::cout << "write_p99_us=" << percentiles.write_p99 / 1us
              << " query_p99_us=" << percentiles.query_p99 / 1us << "\n";
  }
  EXPECT_LE(impaired.write_p99, healthy.write_p99 * 6 / 5);
  EXPECT_LE(impaired.query_p99, healthy.query_p99 * 6 / 5);
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
  EXPECT_EQ(node.get_metric("nyala_slow_server"), 1);
  EXPECT_EQ(sum_metric("nyala_slow_server"), 1);
  EXPECT_EQ(list_problems(), std::vector{"tablet server " + node.get_address() + " is slow"});

  restore_server(node);
  get_simulation().run_for(15s);
  EXPECT_EQ(list_problems(), std::vector<std::string>());
  EXPECT_EQ(node.get_metric("nyala_tablet_leaders"), leader_count);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, write_count_));
}

INSTANTIATE_TEST_SUITE_P(Impairments, ImpairmentTest,
                         testing::Combine(testing::Values(Impairment::kBusyCpu,
                                                          Impairment::kSlowDisk, Impairment::kDelay,
                                                          Impairment::kPacketLoss,
                                                          Impairment::kStutter),
                                          testing::Values(3, 9)));

TEST_F(SlowServerTest, no_leadership_moves_if_most_servers_are_slow) {
  start_servers(3);
  const double election_count = sum_metric("nyala_raft_elections_won_total");
  impair_server(cluster_->get_tservers()[0], Impairment::kSlowDisk);
  impair_server(cluster_->get_tservers()[1], Impairment::kSlowDisk);
  run_traffic(10s);
  EXPECT_EQ(sum_metric("nyala_raft_elections_won_total"), election_count);
}

TEST_F(SlowServerTest, a_slow_server_still_completes_a_majority) {
  start_servers(3);
  impair_server(cluster_->get_tservers()[0], Impairment::kSlowDisk);
  run_traffic(kSettlingTime);
  cluster_->get_tservers()[1].get_machine().kill_process();
  EXPECT_LT(run_traffic(5s).write_p99, 2s);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, write_count_));
}

}  // namespace
}  // namespace nyala
