// A tablet server is wiped 10 s after a power loss of all servers, beside the splits of a table.
#include <deque>

#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kKeyCount = 200;
constexpr size_t kServerCount = 7;
constexpr Duration kPowerLossDelay = 5s;
/// The servers start within 3 s.
constexpr Duration kWipeDelay = kPowerLossDelay + 13s;

/// The parameters are the seed, which also selects the wiped server, and the delay of the splits.
class WipeAfterRebootTest : public ClientTest,
                            public testing::WithParamInterface<std::tuple<size_t, Duration>> {
 protected:
  struct IdleReader {
    IdleReader(Environment& environment, const ClientOptions& options)
        : client(environment, options) {}

    Client client;
    /// Has the routes from before the splits.
    TableHandle table;
  };

  void schedule_faults(SimulatedNode& wiped_node) {
    Simulation& simulation = get_simulation();
    for (auto* nodes : {&cluster_->get_masters(), &cluster_->get_tservers()}) {
      for (SimulatedNode& node : *nodes) {
        simulation.schedule_task(kPowerLossDelay, [&node] { node.get_machine().cut_power(); });
        simulation.schedule_task(
            kPowerLossDelay + 1s + simulation.get_random().draw_below(2000) * 1ms,
            [&node] { check_ok(node.start_server()); });
      }
    }
    simulation.schedule_task(kWipeDelay, [&wiped_node] {
      wiped_node.get_machine().kill_process();
      wiped_node.get_machine().restore_disk(nullptr);
      check_ok(wiped_node.start_server());
    });
  }

  void run_requests(Duration duration) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      increment_rows(0, kKeyCount);
      check_read(*client_, table_, {}, ++write_count_);
      get_simulation().run_for(200ms);
    }
  }

  void check_read(Client& client, const TableHandle& table, const ScanOptions& options,
                  int64_t expected_count) {
    const MonotonicTime start_time = get_time();
    const ScanResult result = check_ok(run_operation<ScanResult>(
        [&](auto on_result) { client.collect_rows(table, make_plan(), options, on_result); }));
    max_latency_ = std::max(max_latency_, get_time() - start_time);
    Counts counts;
    for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
    EXPECT_EQ(counts, make_counts(0, kKeyCount, expected_count));
  }

  int64_t write_count_ = 0;
  Duration max_latency_{};
};

TEST_P(WipeAfterRebootTest, stalls_no_read) {
  const auto [seed, split_delay] = GetParam();
  cluster_options_.simulation.seed = seed;
  cluster_options_.simulation.max_network_delay = 3ms;
  cluster_options_.simulation.max_disk_delay = 20ms;
  cluster_options_.master_count = 3;
  cluster_options_.tserver_count = kServerCount;
  CreateTable definition = make_count_table(3);
  definition.history_window = 10min;
  start_cluster(definition);
  run_requests(1s);
  std::deque<IdleReader> readers;
  while (readers.size() < 16) {
    IdleReader& reader = readers.emplace_back(
        cluster_->create_client_environment(fmt::format("reader{}", readers.size())),
        client_options_);
    reader.table = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { reader.client.open_table(table_->id, on_result); }));
    check_read(reader.client, reader.table, {}, write_count_);
  }
  const Snapshot early_snapshot = get_latest_snapshot();
  const int64_t early_count = write_count_;

  Client admin(cluster_->create_client_environment("admin"), client_options_);
  get_simulation().schedule_task(
      split_delay, [&] { admin.set_tablet_count(table_->name, 12, [](const Result<void>&) {}); });
  schedule_faults(cluster_->get_tservers()[seed % kServerCount]);
  run_requests(kWipeDelay);
  max_latency_ = {};
  for (size_t index = 0; index < readers.size(); ++index) {
    ScanOptions options;
    if (index % 2 == 1) options.replica_preference = ReplicaPreference::kFollower;
    if (index % 4 >= 2) options.snapshot = early_snapshot;
    check_read(readers[index].client, readers[index].table, options,
               options.snapshot ? early_count : write_count_);
    run_requests(index < 12 ? 200ms : 10s);
  }
  EXPECT_LT(max_latency_, 5s);
  EXPECT_EQ(client_->get_current_routes(table_)->tablets.size(), 12);
}

INSTANTIATE_TEST_SUITE_P(Schedules, WipeAfterRebootTest,
                         testing::Combine(testing::Range<size_t>(0, kServerCount),
                                          testing::Values(kPowerLossDelay - 200ms,
                                                          kWipeDelay - 100ms)));

}  // namespace
}  // namespace nyala
