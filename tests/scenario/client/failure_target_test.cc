// The latency of dashboards and writers while a machine or a rack fails and returns. All durations
// are virtual time. The instance with 60 servers takes minutes, and needs
// --gtest_also_run_disabled_tests.
#include <iostream>

#include "exec/expression_builder.h"
#include "scenario/client/traffic_fixture.h"

namespace nyala {
namespace {

constexpr size_t kRackCount = 3;
constexpr Duration kRequestInterval = 20ms;
constexpr size_t kIntervalsPerWrite = 2;
constexpr size_t kIntervalsPerLargeQuery = 10;
/// The result of each server then has more than 16 KiB.
constexpr int64_t kRowsPerServer = 2500;
constexpr int64_t kBatchRowsPerServer = 16;

struct ClusterSize {
  size_t server_count = 0;
  size_t tablet_count = 0;
};

/// Round trips take 1 to 6 ms, and one in five takes 8 ms more. Each rack has one master.
class FailureTargetTest : public TrafficTest, public testing::WithParamInterface<ClusterSize> {
 protected:
  void SetUp() override {
    cluster_options_.tserver_count = GetParam().server_count;
    cluster_options_.master_count = cluster_options_.rack_count = kRackCount;
    cluster_options_.simulation.max_network_delay = 3ms;
    cluster_options_.simulation.has_retransmission_backoff = true;
    client_options_.views.min_row_count = 0;
    start_cluster(make_count_table(GetParam().tablet_count));
    increment_rows(0, get_row_count());
    get_simulation().set_send_delay("client", 8ms, 0.1);
    for (const SimulatedNode& node : cluster_->get_tservers())
      get_simulation().set_send_delay(node.get_host_name(), 8ms, 0.1);
    get_simulation().run_for(5s);
    run_requests("warm-up", 1s);
    healthy_ = run_requests("healthy", 2s);
  }

  static int64_t get_row_count() { return kRowsPerServer * get_server_count(); }
  static int64_t get_batch_row_count() { return kBatchRowsPerServer * get_server_count(); }
  static int64_t get_server_count() { return static_cast<int64_t>(GetParam().server_count); }

  /// Waits for the requests. kAggregate stands for a view's query, and kDistributedQuery for a scan
  /// with large responses.
  Latencies run_requests(std::string_view label, Duration duration) {
    Latencies latencies;
    size_t pending_count = 0;
    const auto start_request = [&](RequestKind kind) {
      ++pending_count;
      return [&, kind, start_time = get_time()] {
        --pending_count;
        latencies.record_latency(kind, get_time() - start_time);
      };
    };
    for (size_t index = 0; index < static_cast<size_t>(duration / kRequestInterval); ++index) {
      if (index % kIntervalsPerWrite == 0) start_write(start_request(RequestKind::kWrite));
      start_query(false, start_request(RequestKind::kAggregate));
      if (index % kIntervalsPerLargeQuery == 0)
        start_query(true, start_request(RequestKind::kDistributedQuery));
      get_simulation().run_for(kRequestInterval);
    }
    wait_until([&] { return pending_count == 0; });
    std::cout << fmt::format("{}: p50 ms: write={:.0f} aggregate={:.0f} {} takeovers={}", label,
                             latencies.get_percentile(RequestKind::kWrite, 50) / 1.0ms,
                             latencies.get_percentile(RequestKind::kAggregate, 50) / 1.0ms,
                             latencies.format_summary(), sum_metric("nyala_raft_takeovers_total"))
              << std::endl;
    return latencies;
  }

  void start_write(std::function<void()> on_done) {
    const int64_t first_key = submitted_count_ % (get_row_count() - get_batch_row_count());
    const WriteBatch batch = make_increments(first_key, first_key + get_batch_row_count());
    submitted_count_ += get_batch_row_count();
    check_ok(session_->submit_write(table_, {&batch, 1}, {}, [=, this](const WriteResult& result) {
      EXPECT_FALSE(result.error) << result.error->message;
      acknowledged_count_ += get_batch_row_count();
      on_done();
    }));
  }

  /// The query must see every increment that was acknowledged, and none twice.
  void start_query(bool has_large_responses, std::function<void()> on_done) {
    const auto get_column = [&](ColumnId id) {
      return make_column_reference(*table_->schema.find_column(id));
    };
    ScanPlan plan{.aggregates = {{AggregateKind::kSum, get_column(kCountColumn)}},
                  .is_aggregation = true};
    if (has_large_responses) {
      plan.projections = {make_operation(
          ExpressionKind::kModulo, {TypeKind::kInt64},
          {get_column(kKeyColumn), make_constant({TypeKind::kInt64}, int64_t{5000})})};
      const Expression wide_value = make_operation(
          ExpressionKind::kMultiply, {TypeKind::kInt64},
          {get_column(kKeyColumn), make_constant({TypeKind::kInt64}, int64_t{1'000'000'007})});
      plan.aggregates.insert(plan.aggregates.begin(), {AggregateKind::kMax, wide_value});
    }
    client_->collect_rows(
        table_, std::move(plan), {.allows_views = !has_large_responses},
        [=, this, min_count = acknowledged_count_](const Result<ScanResult>& result) {
          on_done();
          ASSERT_TRUE(result) << result.error().message;
          int64_t count = -get_row_count();
          for (const ColumnBatch& batch : result->batches) {
            for (size_t row = 0; row < batch.row_count; ++row)
              count += static_cast<int64_t>(batch.columns.back().get_int128(row));
          }
          EXPECT_GE(count, min_count);
          EXPECT_LE(count, submitted_count_);
        });
  }

  /// Cuts the links between the first rack and all other machines.
  void disconnect_rack() {
    std::array<std::vector<std::string>, 2> sides{{{"client"}, {}}};
    for (const auto* nodes : {&cluster_->get_masters(), &cluster_->get_tservers()}) {
      for (size_t index = 0; index < nodes->size(); ++index)
        sides[index % kRackCount == 0].push_back((*nodes)[index].get_host_name());
    }
    for (const std::string& outer : sides[0]) {
      for (const std::string& inner : sides[1]) {
        get_simulation().set_link_blocked(outer, inner, true);
        get_simulation().set_link_blocked(inner, outer, true);
      }
    }
  }

  void check_p99(const Latencies& latencies, double max_ratio) const {
    EXPECT_LE(latencies.get_p99(RequestKind::kAggregate) / 1.0ms,
              max_ratio * (healthy_.get_p99(RequestKind::kAggregate) / 1.0ms));
  }

  Latencies healthy_;
  int64_t submitted_count_ = 0;
  int64_t acknowledged_count_ = 0;
};

TEST_P(FailureTargetTest, a_lost_machine_and_its_return) {
  SimulatedNode& node = find_leader(0);
  get_simulation().schedule_task(3ms, [&] { node.get_machine().cut_power(); });
  EXPECT_LT(run_requests("loss", 1s).get_maximum() / 1ms, 500);
  check_p99(run_requests("after the loss", 3s), 2);
  check_ok(node.start_server());
  check_p99(run_requests("return", 8s), 1.5);
  EXPECT_GT(node.get_metric("nyala_tablet_leaders"), 0);
}

TEST_P(FailureTargetTest, a_disconnected_rack_and_its_return) {
  get_simulation().schedule_task(3ms, [&] { disconnect_rack(); });
  EXPECT_LT(run_requests("loss", 3s).get_maximum() / 1ms, 1000);
  check_p99(run_requests("after the loss", 4s), 3);
  get_simulation().unblock_links();
  const Latencies latencies = run_requests("return", 12s);
  check_p99(latencies, 1.5);
  EXPECT_LT(latencies.get_maximum() / 1ms, 500);
  EXPECT_GT(cluster_->get_tservers()[0].get_metric("nyala_tablet_leaders"), 0);
}

TEST_P(FailureTargetTest, a_rolling_restart) {
  constexpr Duration kRestartInterval = 3s;
  constexpr int kRestartCount = 3;
  for (int index = 0; index < kRestartCount; ++index) {
    get_simulation().schedule_task(index * kRestartInterval, [this, index] {
      SimulatedNode& node = cluster_->get_tservers()[index];
      node.get_server()->prepare_shutdown([this, &node] {
        get_simulation().schedule_task(0s, [&node] { node.get_machine().kill_process(); });
        get_simulation().schedule_task(300ms, [&node] { check_ok(node.start_server()); });
      });
    });
  }
  const Latencies latencies = run_requests("restarts", (kRestartCount + 1) * kRestartInterval);
  check_p99(latencies, 1.5);
  EXPECT_LT(latencies.get_maximum() / 1ms, 500);
}

INSTANTIATE_TEST_SUITE_P(Small, FailureTargetTest, testing::Values(ClusterSize{12, 72}));
INSTANTIATE_TEST_SUITE_P(DISABLED_Full, FailureTargetTest, testing::Values(ClusterSize{60, 3000}));

}  // namespace
}  // namespace nyala
