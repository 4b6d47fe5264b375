#include "scenario/client/traffic_fixture.h"

#include <algorithm>
#include <iostream>

#include "client/query.h"
#include "exec/query/query_validation.h"
#include "protocol/cluster_admin_methods.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 200;
constexpr Duration kRequestInterval = 10ms;
constexpr int64_t kWritesPerDistributedQuery = 2;
constexpr std::array kRequestNames{"write", "aggregate", "point_read", "distributed_query"};

QueryPlan make_distributed_plan() {
  const Expression count = make_input_reference(0, Type{TypeKind::kInt64});
  return {{{TableNode{0, {.projections = {count}}}, {}, kRowCount},
           {SelectNode{{.aggregates = {{AggregateKind::kMax, count}}, .is_aggregation = true}},
            {0},
            1}}};
}

}  // namespace

Duration Latencies::get_percentile(RequestKind kind, size_t percent) const {
  std::vector<Duration> samples = samples_.at(kind);
  std::ranges::sort(samples);
  return samples[samples.size() * percent / 100];
}

Duration Latencies::get_maximum() const {
  Duration maximum{};
  for (const auto& [kind, samples] : samples_)
    maximum = std::max(maximum, std::ranges::max(samples));
  return maximum;
}

std::string Latencies::format_summary() const {
  std::string summary = "p99/max ms:";
  for (const auto& [kind, samples] : samples_) {
    summary += fmt::format(" {}={:.1f}/{:.0f}", kRequestNames[std::to_underlying(kind)],
                           get_p99(kind) / 1.0ms, std::ranges::max(samples) / 1.0ms);
  }
  return summary;
}

void TrafficTest::start_servers(size_t server_count) {
  cluster_options_.tserver_count = server_count;
  cluster_options_.simulation.max_network_delay = 3ms;
  cluster_options_.simulation.max_disk_delay = 4ms;
  start_cluster(make_count_table(4 * server_count));
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_scan_task_time(kScanTaskTime, /*cpu_share=*/1);
  }
  increment_rows(0, kRowCount);
  get_simulation().run_for(5s);
}

void TrafficTest::start_request(RequestKind kind, std::function<void(Result<void>)> on_done) {
  const auto on_result = [on_done](const auto& result) {
    on_done(result.transform([](const auto&) {}));
  };
  switch (kind) {
    case RequestKind::kWrite: {
      const WriteBatch batch = make_increments(0, kRowCount);
      ++write_count_;
      check_ok(session_->submit_write(table_, {&batch, 1}, {}, [on_done](const auto& result) {
        on_done(result.error ? std::unexpected(*result.error) : Result<void>());
      }));
      return;
    }
    case RequestKind::kAggregate:
      client_->collect_rows(table_, {.aggregates = {{}}, .is_aggregation = true}, {}, on_result);
      return;
    case RequestKind::kPointRead: {
      ScanPlan plan = make_plan();
      append_key_column(plan.keys.emplace().emplace_back(), write_count_ % kRowCount);
      client_->collect_rows(table_, std::move(plan), {}, on_result);
      return;
    }
    case RequestKind::kDistributedQuery: {
      const SnapshotTarget target{table_};
      client_->get_latest_snapshot({&target, 1}, [=, this](const Result<Snapshot>& snapshot) {
        if (!snapshot) return on_result(snapshot);
        client_->run_query({table_}, make_distributed_plan(), {.snapshot = *snapshot}, on_result);
      });
      return;
    }
  }
}

Latencies TrafficTest::run_traffic_until(const std::function<bool()>& is_done) {
  Latencies latencies;
  size_t pending_count = 0;
  for (; !is_done(); get_simulation().run_for(kRequestInterval)) {
    for (const RequestKind kind : kRequestKinds) {
      if (kind == RequestKind::kDistributedQuery && write_count_ % kWritesPerDistributedQuery != 0)
        continue;
      ++pending_count;
      start_request(kind, [&, kind, start_time = get_time()](const Result<void>& result) {
        --pending_count;
        ASSERT_TRUE(result) << result.error().message;
        latencies.record_latency(kind, get_time() - start_time);
      });
    }
  }
  wait_until([&] { return pending_count == 0; });
  std::cout << latencies.format_summary() << "\n";
  return latencies;
}

Latencies TrafficTest::run_traffic(Duration duration) {
  return run_traffic_until(
      [this, end_time = get_time() + duration] { return get_time() >= end_time; });
}

void TrafficTest::check_p99_ratio(const Latencies& latencies, const Latencies& normal,
                                  double max_ratio) {
  for (const RequestKind kind : kRequestKinds) {
    EXPECT_LE(latencies.get_p99(kind), max_ratio * normal.get_p99(kind))
        << "kind=" << kRequestNames[std::to_underlying(kind)];
  }
}

void TrafficTest::check_counts() {
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, write_count_));
}

double TrafficTest::sum_metric(std::string_view name) {
  double sum = 0;
  for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
  return sum;
}

std::vector<std::string> TrafficTest::list_problems() {
  const auto status = check_ok(client_->get_master_client().run_call(
      kGetClusterStatusMethod, pb::GetClusterStatusRequest(), 1min));
  std::vector<std::string> problems;
  for (const auto& problem : status.problems()) problems.push_back(problem.description());
  return problems;
}

}  // namespace nyala
