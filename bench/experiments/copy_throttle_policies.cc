// Fixed against adaptive limits on copy traffic; see journal/design/copy-throttling.md. Real
// replica hosts run in simulation, behind links of a fixed bandwidth. Host 0 takes writes while
// host 3 copies four other groups from it. All reported times are virtual.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "../micro/null_state_machine.h"
#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMegabyte = 1'000'000;
constexpr uint64_t kLinkBytesPerSecond = 125 * kMegabyte;
constexpr size_t kCopiedGroupCount = 4;
constexpr size_t kCheckpointFileCount = 64;
constexpr size_t kCheckpointFileBytes = 4 * kMegabyte;
constexpr size_t kEntryBytes = 10'000;
constexpr TabletId kWrittenTabletId{100};

/// Everything that the process sends passes through one FIFO queue at kLinkBytesPerSecond.
class CappedEnvironment final : public Environment, private Network {
 public:
  explicit CappedEnvironment(Environment& base) : base_(base) {}

  EventLoop& get_loop() override { return base_.get_loop(); }
  Executor& get_executor() override { return base_.get_executor(); }
  FileSystem& get_file_system() override { return base_.get_file_system(); }
  Network& get_network() override { return *this; }
  Random& get_random() override { return base_.get_random(); }
  MetricRegistry& get_metrics() override { return base_.get_metrics(); }
  VersionGate& get_version_gate() override { return base_.get_version_gate(); }
  HeavyWorkGovernor& get_governor() override { return base_.get_governor(); }
  void abort_process(const Error& reason) override { fail_check(reason.message); }
  void stop_tasks() override { base_.stop_tasks(); }
  bool should_inject_fault(std::string_view) override { return false; }

 private:
  class CappedConnection final : public Connection {
   public:
    CappedConnection(CappedEnvironment& environment, std::unique_ptr<Connection> base)
        : environment_(environment), base_(std::move(base)) {}

    void send_frame(std::string_view header, std::string_view body) override {
      EventLoop& loop = environment_.get_loop();
      MonotonicTime& idle_time = environment_.link_idle_time_;
      idle_time = std::max(idle_time, loop.get_monotonic_time()) +
                  Duration(1s) * (header.size() + body.size()) / kLinkBytesPerSecond;
      loop.start_timer(idle_time - loop.get_monotonic_time(),
                       [base = std::weak_ptr(base_), frame = std::string(header).append(body)] {
                         if (const auto connection = base.lock()) connection->send_frame(frame, {});
                       });
    }
    size_t get_queued_bytes() const override { return base_->get_queued_bytes(); }
    PeerRole get_peer_role() const override { return base_->get_peer_role(); }
    bool is_rejected() const override { return base_->is_rejected(); }

   private:
    CappedEnvironment& environment_;
    const std::shared_ptr<Connection> base_;
  };

  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks) override {
    return std::make_unique<CappedConnection>(
        *this, base_.get_network().open_connection(address, std::move(callbacks)));
  }
  Result<std::unique_ptr<Listener>> open_listener(const Address& address,
                                                  AcceptCallback on_accept) override {
    return base_.get_network().open_listener(address, [=, this](std::unique_ptr<Connection> base) {
      return on_accept(std::make_unique<CappedConnection>(*this, std::move(base)));
    });
  }

  Environment& base_;
  MonotonicTime link_idle_time_;
};

Member make_member(uint64_t index) { return {{index + 1}, fmt::format("host{}:1", index)}; }

struct CappedHost {
  CappedHost(Environment& base, uint64_t index, ReplicaHostOptions options) : environment(base) {
    const auto file = check_ok(environment.get_file_system().open_file("/data", OpenMode::kCreate));
    check_ok(file->resize_file(kCheckpointFileBytes));
    for (size_t number = 0; number < kCheckpointFileCount; ++number) {
      factory.checkpoint_files.push_back({std::to_string(number), file, kCheckpointFileBytes});
    }
    options.server_id = make_member(index).server_id;
    options.address = make_member(index).address;
    check_ok(rpc_server.start_listening(options.address));
    host = check_ok(ReplicaHost::open_host(environment, rpc_server, factory, std::move(options)));
    host->start_replication();
  }

  CappedEnvironment environment;
  RpcServer rpc_server{environment};
  NullStateMachineFactory factory;
  std::unique_ptr<ReplicaHost> host;
};

class CopyExperiment {
 public:
  /// A `fixed_rate` of zero selects the default adaptive range.
  CopyExperiment(uint64_t fixed_rate, uint64_t foreground_rate)
      : foreground_rate_(foreground_rate) {
    ReplicaHostOptions options{
        .directory = "/host", .max_segment_bytes = 4 << 20, .wal_target_bytes = 16 << 20};
    if (fixed_rate != 0)
      options.min_copy_bytes_per_second = options.max_copy_bytes_per_second = fixed_rate;
    for (uint64_t index = 0; index < hosts_.size(); ++index) {
      SimulatedMachine& machine = simulation_->get_machine(fmt::format("host{}", index));
      hosts_[index].emplace(machine.start_process([this, index] { hosts_[index].reset(); }), index,
                            options);
    }
    for (uint64_t group = 0; group <= kCopiedGroupCount; ++group) {
      // Host 0 is the only member of the copied groups, and so the only source.
      Configuration configuration{.members = {make_member(0)}, .preferred_leader = {1}};
      if (group == 0) configuration.members = {make_member(0), make_member(1), make_member(2)};
      for (size_t index = 0; index < configuration.members.size(); ++index) {
        hosts_[index]->host->create_replica(kWrittenTabletId + group, configuration, "",
                                            [](Result<void>) {});
      }
    }
    simulation_->run_for(3s);
  }

  /// Writes until `is_done`, and returns the 99th percentile of the latencies in milliseconds.
  double measure_writes(const std::function<bool()>& is_done) {
    // Each entry goes to two followers.
    const Duration mean_gap = Duration(1s) * 2 * kEntryBytes / foreground_rate_;
    latencies_.clear();
    while (!is_done()) {
      rejected_write_count +=
          !hosts_[0]
               ->host->find_replica(kWrittenTabletId)
               ->propose_entry(payload_, [this, start_time = get_time()](Result<void>) {
                 latencies_.push_back(get_time() - start_time);
               });
      simulation_->run_for(Duration(simulation_->get_random().draw_below(2 * mean_gap.count())));
    }
    std::ranges::sort(latencies_);
    return latencies_[latencies_.size() * 99 / 100] / 1.0ms;
  }

  void start_copies() {
    for (uint64_t group = 1; group <= kCopiedGroupCount; ++group) {
      hosts_[0]
          ->host->find_replica(kWrittenTabletId + group)
          ->change_configuration({ConfigurationChange::Kind::kAddLearner, make_member(3).server_id,
                                  make_member(3).address},
                                 nullptr);
    }
  }

  bool are_copies_complete() const {
    return hosts_[3]->factory.installed_indexes.size() == kCopiedGroupCount;
  }
  MonotonicTime get_time() const { return simulation_->get_time(); }

  size_t rejected_write_count = 0;

 private:
  const uint64_t foreground_rate_;
  const SharedBytes payload_{std::string(kEntryBytes, 'x')};
  std::vector<Duration> latencies_;
  std::array<std::optional<CappedHost>, 4> hosts_;
  const std::unique_ptr<Simulation> simulation_ =
      Simulation::create_simulation({.max_network_delay = 200us});
};

void copy_replicas(benchmark::State& state) {
  spdlog::set_level(spdlog::level::warn);
  const uint64_t foreground_rate = state.range(0) * kMegabyte;
  for (auto _ : state) {
    CopyExperiment experiment(state.range(1) * kMegabyte, foreground_rate);
    const MonotonicTime start_time = experiment.get_time() + 5s;
    state.counters["p99_before_ms"] =
        experiment.measure_writes([&] { return experiment.get_time() >= start_time; });
    experiment.start_copies();
    state.counters["p99_during_ms"] =
        experiment.measure_writes([&] { return experiment.are_copies_complete(); });
    const double seconds = (experiment.get_time() - start_time) / 1.0s;
    state.counters["copy_seconds"] = seconds;
    state.counters["refused_writes"] = static_cast<double>(experiment.rejected_write_count);
    state.counters["spare_fraction"] = kCopiedGroupCount * kCheckpointFileCount *
                                       kCheckpointFileBytes / seconds /
                                       static_cast<double>(kLinkBytesPerSecond - foreground_rate);
  }
}

BENCHMARK(copy_replicas)
    ->ArgNames({"foreground_mb_s", "fixed_mb_s"})
    ->ArgsProduct({{10, 50, 90}, {0, 20, 60, 1000}})
    ->Iterations(1);

}  // namespace
}  // namespace nyala
