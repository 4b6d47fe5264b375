// Replica hosts on threads of one process, with real sockets and disks and a state machine that
// does nothing. Every host proposes bursts of entries on an open-loop schedule, as client batches
// do. The WALs are written under TMPDIR.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <filesystem>
#include <thread>

#include "common/check.h"
#include "io/network/free_address.h"
#include "null_state_machine.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmUpTime = 8s;
constexpr Duration kMeasuredTime = 8s;

struct Workload {
  size_t host_count;
  size_t groups_per_leader;
  size_t bursts_per_second;
  /// Per host.
  size_t entries_per_burst;
  size_t entry_bytes;
  /// Each closes every group.
  size_t reads_per_second;
  Duration hedge_delay = ReplicaHostOptions().hedge_delay;
  Duration max_commit_delay = ReplicaHostOptions().max_commit_delay;
};

struct Measurements {
  std::vector<Duration> write_latencies;
  std::vector<Duration> read_latencies;
  size_t entry_count = 0;
  double frame_count = 0;
  double sync_count = 0;
};

/// The hosts form a ring, on which groups are placed as the master places them.
class BenchmarkHost {
 public:
  BenchmarkHost(const Workload& workload, const std::vector<Address>& addresses, size_t host_index,
                const std::string& directory, MonotonicTime start_time)
      : workload_(workload), start_time_(start_time), payload_(workload.entry_bytes, 'x') {
    check_ok(rpc_server_.start_listening(addresses[host_index]));
    host_ =
        check_ok(ReplicaHost::open_host(*environment_, rpc_server_, factory_,
                                        {.server_id = {host_index + 1},
                                         .address = addresses[host_index],
                                         .directory = fmt::format("{}/{}", directory, host_index),
                                         .hedge_delay = workload.hedge_delay,
                                         .max_commit_delay = workload.max_commit_delay}));
    host_->start_replication();
    for (size_t group = 0; group < workload.host_count * workload.groups_per_leader; ++group) {
      const size_t leader = group % workload.host_count;
      const size_t far_offset =
          workload.host_count <= 10 ? 2 : 3 + 2 * (group / workload.host_count % 2);
      Configuration configuration{.preferred_leader = {leader + 1}};
      for (const size_t offset : {size_t{0}, size_t{1}, far_offset}) {
        const size_t member = (leader + offset) % workload.host_count;
        configuration.members.push_back({{member + 1}, addresses[member]});
      }
      if (!configuration.has_voter({host_index + 1})) continue;
      host_->create_replica({group + 2}, configuration, "",
                            [](Result<void> done) { check_ok(done); });
      if (leader == host_index) led_groups_.push_back({group + 2});
    }
  }
  ~BenchmarkHost() { environment_->stop_tasks(); }

  Measurements run_workload() {
    const MonotonicTime load_time = start_time_ - kWarmUpTime / 2;
    schedule_requests(load_time, workload_.bursts_per_second, &BenchmarkHost::propose_burst);
    schedule_requests(load_time, workload_.reads_per_second, &BenchmarkHost::start_read);
    run_loop_until(start_time_);
    const double frame_count = read_metric("nyala_raft_sent_frames_total");
    const double sync_count = read_metric("nyala_wal_write_seconds");
    run_loop_until(start_time_ + kMeasuredTime);
    measurements_.frame_count = read_metric("nyala_raft_sent_frames_total") - frame_count;
    measurements_.sync_count = read_metric("nyala_wal_write_seconds") - sync_count;
    return std::move(measurements_);
  }

 private:
  MonotonicTime get_time() const { return environment_->get_loop().get_monotonic_time(); }

  void run_loop_until(MonotonicTime time) {
    environment_->get_loop().run_until([] { return false; }, time - get_time());
  }

  /// Returns a counter's value or a histogram's sample count.
  double read_metric(std::string_view name) const {
    const auto families = environment_->get_metrics().Collect();
    const auto& metric =
        std::ranges::find(families, name, &prometheus::MetricFamily::name)->metric[0];
    return metric.counter.value + static_cast<double>(metric.histogram.sample_count);
  }

  /// Requests reach the hosts up to half a millisecond apart, as when one client sends to all.
  void schedule_requests(MonotonicTime due_time, size_t rate,
                         void (BenchmarkHost::*start_request)(MonotonicTime)) {
    if (rate == 0) return;
    const MonotonicTime arrival_time =
        due_time + Duration(environment_->get_random().draw_below(500'000));
    environment_->get_loop().start_timer(arrival_time - get_time(), [=, this] {
      (this->*start_request)(arrival_time);
      schedule_requests(due_time + Duration(1s) / rate, rate, start_request);
    });
  }

  void propose_burst(MonotonicTime due_time) {
    struct Burst {
      BenchmarkHost& host;
      MonotonicTime due_time;
      size_t entry_count = 0;

      ~Burst() {
        if (due_time < host.start_time_ || entry_count == 0) return;
        host.measurements_.write_latencies.push_back(host.get_time() - due_time);
        host.measurements_.entry_count += entry_count;
      }
    };
    const auto burst = std::make_shared<Burst>(*this, due_time);
    for (size_t index = 0; index < workload_.entries_per_burst; ++index) {
      Replica* replica = host_->find_replica(
          led_groups_[environment_->get_random().draw_below(led_groups_.size())]);
      if (replica == nullptr) continue;
      std::ignore = replica->propose_entry(SharedBytes(payload_), [burst](Result<void> applied) {
        burst->entry_count += applied.has_value();
      });
    }
  }

  void start_read(MonotonicTime due_time) {
    host_->renew_closed_timestamp_limits(led_groups_);
    host_->wait_until_safe(led_groups_, host_->read_clock(), 5s,
                           [this, due_time](Result<ReadGrant>) {
                             if (due_time >= start_time_)
                               measurements_.read_latencies.push_back(get_time() - due_time);
                           });
  }

  const Workload workload_;
  const MonotonicTime start_time_;
  const std::string payload_;
  Measurements measurements_;
  const std::unique_ptr<Environment> environment_ = check_ok(create_real_environment({}));
  RpcServer rpc_server_{*environment_};
  NullStateMachineFactory factory_;
  std::unique_ptr<ReplicaHost> host_;
  std::vector<TabletId> led_groups_;
};

/// Returns the user and system CPU seconds of the process, and the times that its threads slept.
std::array<double, 3> read_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto convert_time = [](timeval time) { return time.tv_sec + time.tv_usec * 1e-6; };
  return {convert_time(usage.ru_utime), convert_time(usage.ru_stime),
          static_cast<double>(usage.ru_nvcsw)};
}

void report_latencies(benchmark::State& state, const std::string& name,
                      const std::vector<Measurements>& results,
                      std::vector<Duration> Measurements::* field) {
  std::vector<Duration> latencies;
  for (const Measurements& result : results) latencies.append_range(result.*field);
  if (latencies.empty()) return;
  std::ranges::sort(latencies);
  for (const size_t percentile : {50, 99}) {
    state.counters[fmt::format("{}_p{}_ms", name, percentile)] =
        latencies[latencies.size() * percentile / 100] / 1.0ms;
  }
}

void replicate_entries(benchmark::State& state, const Workload& workload) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("nyala-replication-{}", getpid());
  std::vector<Address> addresses;
  while (addresses.size() < workload.host_count) {
    Address address = find_free_address();
    if (!std::ranges::contains(addresses, address)) addresses.push_back(std::move(address));
  }
  std::vector<Measurements> results(workload.host_count);
  const double seconds = kMeasuredTime / 1.0s;
  for (auto _ : state) {
    const MonotonicTime start_time = std::chrono::steady_clock::now() + kWarmUpTime;
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < workload.host_count; ++index) {
      threads.emplace_back([&, index] {
        results[index] =
            BenchmarkHost(workload, addresses, index, directory, start_time).run_workload();
      });
    }
    std::this_thread::sleep_until(start_time);
    const auto [start_user, start_system, start_sleeps] = read_usage();
    std::this_thread::sleep_until(start_time + kMeasuredTime);
    const auto [end_user, end_system, end_sleeps] = read_usage();
    state.counters["wakeups_per_s"] = (end_sleeps - start_sleeps) / seconds;
    state.counters["user_cores"] = (end_user - start_user) / seconds;
    state.counters["system_cores"] = (end_system - start_system) / seconds;
  }
  std::filesystem::remove_all(directory);
  for (const Measurements& result : results) {
    state.counters["entries_per_s"] += static_cast<double>(result.entry_count) / seconds;
    state.counters["frames_per_s"] += result.frame_count / seconds;
    state.counters["syncs_per_s"] += result.sync_count / seconds;
  }
  report_latencies(state, "write", results, &Measurements::write_latencies);
  report_latencies(state, "read", results, &Measurements::read_latencies);
}

BENCHMARK_CAPTURE(replicate_entries, wide_idle, {60, 50, 0, 0, 0, 0})->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, wide, {60, 50, 250, 14, 120, 100})->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, wide_deferral_only, {60, 50, 250, 14, 120, 100, 10ms, 0ms})
    ->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, wide_no_delays, {60, 50, 250, 14, 120, 100, 0ms, 0ms})
    ->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, wide_peak, {60, 50, 900, 14, 120, 100})->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, dense, {6, 8, 250, 8, 1500, 100})->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, dense_no_delays, {6, 8, 250, 8, 1500, 100, 0ms, 0ms})
    ->Iterations(1);
BENCHMARK_CAPTURE(replicate_entries, bulk, {3, 8, 200, 8, 64'000, 0})->Iterations(1);

}  // namespace
}  // namespace nyala
