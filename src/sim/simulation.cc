#include "sim/simulation.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/version_gate.h"
#include "io/heavy_work_governor.h"
#include "sim/scheduler.h"
#include "sim/simulated_file_system.h"
#include "sim/simulated_network.h"

namespace nyala::sim {
namespace {

constexpr auto kWallTimeAtZero = std::chrono::microseconds(1'800'000'000'000'000);
/// Nonzero, so that a task that reposts itself cannot stop virtual time.
constexpr Duration kPostDelay = std::chrono::microseconds(1);
constexpr Duration kDeferDelay = std::chrono::microseconds(20);
constexpr double kFaultProbability = 0.25;

/// What all machines share.
struct World {
  explicit World(const SimulationOptions& options)
      : scheduler(options), injects_faults(options.injects_faults) {}

  bool should_inject_fault(std::string_view site) {
    const bool is_site_enabled =
        Random(hash_bytes(site, scheduler.get_options().seed)).draw_bool(kFaultProbability);
    if (!injects_faults || !is_site_enabled || !scheduler.get_random().draw_bool(kFaultProbability))
      return false;
    ++fault_counts[std::string(site)];
    return true;
  }

  Scheduler scheduler;
  NetworkFabric fabric{scheduler};
  bool injects_faults;
  std::map<std::string, uint64_t, std::less<>> fault_counts;
};

/// What outlives a machine's processes.
struct Hardware {
  std::string host_name;
  SimulatedDisk disk;
  DiskFaults disk_faults;
  DriftingClock monotonic_clock;
  DriftingClock wall_clock;
  Duration wall_clock_offset{};
  Duration executor_delay{};
  Duration scan_task_time{};
  double cpu_share = 1;
  std::optional<Error> abort_reason;
  ProgramVersion program = get_build_version();
};

class SimulatedProcess final : public Environment, private EventLoop, private Executor {
 public:
  SimulatedProcess(World& world, Hardware& hardware, Task on_abort)
      : world_(world),
        hardware_(hardware),
        on_abort_(std::move(on_abort)),
        random_(world.scheduler.get_random().draw_uint64()),
        file_system_(world.scheduler, events_, hardware.disk, hardware.disk_faults),
        network_(world.fabric.attach_process(hardware.host_name, events_)) {}

  const std::shared_ptr<EventOwner>& get_events() const { return events_; }

  EventLoop& get_loop() override { return *this; }
  Executor& get_executor() override { return *this; }
  FileSystem& get_file_system() override { return file_system_; }
  Network& get_network() override { return *network_; }
  Random& get_random() override { return random_; }
  MetricRegistry& get_metrics() override { return metrics_; }
  VersionGate& get_version_gate() override { return version_gate_; }
  HeavyWorkGovernor& get_governor() override { return governor_; }
  bool should_inject_fault(std::string_view site) override {
    return world_.should_inject_fault(site);
  }

  void abort_process(const Error& reason) override {
    spdlog::debug("{} stops: {}", hardware_.host_name, reason);
    if (events_->is_alive) hardware_.abort_reason = reason;
    on_abort_();
  }

  void stop_tasks() override {
    events_->is_alive = false;
    file_system_.get_isolated_mounts().discard_tasks();
    // A task's destructor may queue another task.
    while (!events_->tasks.empty()) std::exchange(events_->tasks, {});
    file_system_.discard_durable_writes();
  }

 private:
  MonotonicTime get_monotonic_time() const override {
    return hardware_.monotonic_clock.read_time(world_.scheduler.get_time()) +
           get_probe_elapsed_time();
  }
  std::chrono::microseconds get_wall_time() const override {
    return kWallTimeAtZero +
           std::chrono::duration_cast<std::chrono::microseconds>(
               hardware_.wall_clock.read_time(world_.scheduler.get_time()).time_since_epoch() +
               hardware_.wall_clock_offset);
  }
  void post_task(Task task) override { start_unless_blocked(kPostDelay, std::move(task)); }
  void defer_task(Task task) override {
    const MonotonicTime now = world_.scheduler.get_time();
    if (defer_time_ <= now) defer_time_ = now + world_.scheduler.draw_delay(kDeferDelay);
    world_.scheduler.schedule_event(events_, defer_time_ - now, std::move(task));
  }
  TimerId start_timer(Duration delay, Task task) override {
    return {world_.scheduler.schedule_timer(events_, hardware_.monotonic_clock,
                                            std::max(delay, kPostDelay), std::move(task))};
  }
  void cancel_timer(TimerId timer) override { events_->tasks.extract(timer.value); }
  Duration take_longest_busy_period() override { return {}; }
  bool run_until(const std::function<bool()>& is_done, Duration timeout) override {
    return world_.scheduler.run_until(is_done, timeout);
  }

  void submit_task(TaskPriority priority, Task task) override {
    Scheduler& scheduler = world_.scheduler;
    // A task is atomic, so the slowness of background work is modelled as a late start.
    const bool is_slow =
        priority >= TaskPriority::kLongScan && scheduler.get_random().draw_bool(0.2);
    if (IsolatedMounts& mounts = file_system_.get_isolated_mounts(); !mounts.is_empty()) {
      task = [&mounts, priority, task = std::move(task)]() mutable {
        mounts.run_executor_task(priority, std::move(task));
      };
    }
    start_unless_blocked(
        scheduler.draw_delay(scheduler.get_options().max_executor_delay * (is_slow ? 100 : 1)) +
            hardware_.executor_delay + reserve_thread(priority),
        std::move(task));
  }
  void start_unless_blocked(Duration delay, Task task) {
    IsolatedMounts& mounts = file_system_.get_isolated_mounts();
    if (mounts.is_current_task_blocked()) return mounts.defer_until_release(std::move(task));
    start_timer(delay, std::move(task));
  }
  /// Returns the time until a new task would end.
  Duration reserve_thread(TaskPriority priority) {
    if (priority != TaskPriority::kShortScan || hardware_.scan_task_time == Duration()) return {};
    Scheduler& scheduler = world_.scheduler;
    thread_idle_times_.resize(get_thread_count());
    MonotonicTime& idle_time = *std::ranges::min_element(thread_idle_times_);
    // The mean of draw_delay is 11/20 of its argument.
    const Duration cpu_time = scheduler.draw_delay(hardware_.scan_task_time * 20 / 11);
    scan_cpu_time_ += cpu_time;
    idle_time = std::max(idle_time, scheduler.get_time()) +
                std::chrono::duration_cast<Duration>(cpu_time / hardware_.cpu_share);
    return idle_time - scheduler.get_time();
  }
  void submit_probe(TaskPriority priority, ProbeTask task) override {
    Scheduler& scheduler = world_.scheduler;
    Duration backlog{};
    if (priority == TaskPriority::kShortScan && !thread_idle_times_.empty()) {
      backlog = std::max(std::ranges::min(thread_idle_times_) - scheduler.get_time(), Duration());
    }
    // It waits only for a running task.
    const Duration queue_time = std::min(backlog, hardware_.scan_task_time);
    Duration delay = scheduler.draw_delay(scheduler.get_options().max_executor_delay);
    delay += hardware_.executor_delay + reserve_thread(priority) - backlog + queue_time;
    start_timer(delay, [this, task = std::move(task), queue_time] mutable {
      probe_start_cpu_time_ = cpu_time_;
      task(queue_time);
      probe_start_cpu_time_.reset();
    });
  }
  /// A probe measures its share of a CPU, so its clock advances with its CPU time.
  Duration get_probe_elapsed_time() const {
    return std::chrono::duration_cast<Duration>(
        (cpu_time_ - probe_start_cpu_time_.value_or(cpu_time_)) / hardware_.cpu_share);
  }
  Duration get_pool_cpu_time(TaskPriority priority) const override {
    return priority == TaskPriority::kShortScan ? get_process_cpu_time() : Duration();
  }
  size_t get_thread_count() const override {
    return world_.scheduler.get_options().executor_thread_count;
  }
  Duration get_thread_cpu_time() const override {
    return cpu_time_ += std::chrono::microseconds(200);
  }
  Duration get_process_cpu_time() const override {
    Duration queued_time{};
    for (const MonotonicTime idle_time : thread_idle_times_) {
      queued_time += std::max(idle_time - world_.scheduler.get_time(), Duration());
    }
    return scan_cpu_time_ - std::chrono::duration_cast<Duration>(queued_time * hardware_.cpu_share);
  }

  World& world_;
  Hardware& hardware_;
  Task on_abort_;
  mutable Duration cpu_time_{};
  std::optional<Duration> probe_start_cpu_time_;
  Duration scan_cpu_time_{};
  std::vector<MonotonicTime> thread_idle_times_;
  const std::shared_ptr<EventOwner> events_ = std::make_shared<EventOwner>(hardware_.host_name);
  MetricRegistry metrics_;
  VersionGate version_gate_{hardware_.program};
  HeavyWorkGovernor governor_{*this, get_thread_count()};
  Random random_;
  SimulatedFileSystem file_system_;
  const std::unique_ptr<Network> network_;
  MonotonicTime defer_time_;
};

class Machine final : public SimulatedMachine {
 public:
  Machine(World& world, const std::string& host_name) : world_(world), hardware_{host_name} {
    hardware_.disk_faults.should_repeat_poll = [this] {
      return world_.should_inject_fault("disk.repeat_watchdog_poll");
    };
    hardware_.disk_faults.on_mutation = [this] {
      if (operations_until_power_loss_ != 0 && --operations_until_power_loss_ == 0)
        crash_within_task(true);
      if (operations_until_hang_ != 0 && --operations_until_hang_ == 0)
        set_mount_state(hanging_mount_, MountState::kHung);
    };
  }

  Environment& start_process(Task destroy_components) override {
    NYALA_CHECK(!is_running(), "host_name={}", hardware_.host_name);
    kill_process();
    hardware_.abort_reason.reset();
    destroy_components_ = std::move(destroy_components);
    process_ =
        std::make_unique<SimulatedProcess>(world_, hardware_, [this] { crash_within_task(false); });
    return *process_;
  }
  void install_program(const ProgramVersion& program) override { hardware_.program = program; }
  bool is_running() const override { return process_ && process_->get_events()->is_alive; }
  ProcessUsage take_usage() override {
    if (!is_running()) return {};
    ProcessUsage usage = std::exchange(process_->get_events()->usage, {});
    usage.connection_count = world_.fabric.count_connections(hardware_.host_name);
    return usage;
  }
  std::optional<Error> get_abort_reason() const override { return hardware_.abort_reason; }

  void kill_process() override {
    const bool is_power_loss = std::exchange(is_losing_power_, false);
    operations_until_power_loss_ = 0;
    if (process_) process_->stop_tasks();
    world_.fabric.detach_process(hardware_.host_name, is_power_loss);
    if (Task destroy_components = std::exchange(destroy_components_, nullptr)) destroy_components();
    if (process_) process_->stop_tasks();
    process_.reset();
    is_paused_ = false;
    set_suspension(Suspension::kNone);
    if (is_power_loss) hardware_.disk.restore_image(*save_disk());
    reboot_count_ += is_power_loss;
  }
  uint64_t get_reboot_count() const override { return reboot_count_; }
  void cut_power() override {
    is_losing_power_ = true;
    kill_process();
  }
  void cut_power_after(size_t operation_count) override {
    operations_until_power_loss_ = operation_count;
  }
  void set_paused(bool is_paused) override {
    is_paused_ = is_paused && process_;
    apply_pause();
  }
  void set_suspension(Suspension suspension) override {
    NYALA_CHECK(is_running() || suspension == Suspension::kNone, "host_name={}",
                hardware_.host_name);
    suspension_ = suspension;
    apply_drift();
    apply_pause();
  }
  void set_clock_drift(ClockDrift drift) override {
    NYALA_CHECK(std::min(drift.monotonic_ppm, drift.wall_ppm) > DriftingClock::kStoppedPpm);
    drift_ = drift;
    apply_drift();
  }
  void set_wall_clock_offset(Duration offset) override { hardware_.wall_clock_offset = offset; }

  void set_executor_delay(Duration delay) override { hardware_.executor_delay = delay; }
  void set_scan_task_time(Duration task_time, double cpu_share) override {
    hardware_.scan_task_time = task_time;
    hardware_.cpu_share = cpu_share;
  }
  void set_disk_delay(Duration delay) override { hardware_.disk_faults.write_delay = delay; }
  void set_disk_hung(bool is_hung) override { hardware_.disk_faults.is_hung = is_hung; }
  void set_disk_full(bool is_full) override { hardware_.disk_faults.is_full = is_full; }
  void set_copy_on_write(bool is_copy_on_write) override {
    hardware_.disk_faults.is_copy_on_write = is_copy_on_write;
  }
  void set_file_errors(ErrorCode code, double probability) override {
    hardware_.disk_faults.error_code = code;
    hardware_.disk_faults.error_probability = probability;
  }
  void set_unwritable_path(std::string path_part) override {
    hardware_.disk_faults.unwritable_path_part = std::move(path_part);
  }
  bool corrupt_file(std::string_view path_part) override {
    return hardware_.disk.corrupt_file(path_part, world_.scheduler.get_random());
  }
  std::shared_ptr<const DiskImage> save_disk() override {
    return std::make_shared<DiskImage>(
        hardware_.disk.draw_crash_image(world_.scheduler.get_random()));
  }
  void restore_disk(std::shared_ptr<const DiskImage> image) override {
    NYALA_CHECK(!is_running(), "host_name={}", hardware_.host_name);
    kill_process();
    hardware_.disk.restore_image(image ? *image : DiskImage());
  }
  void set_mount_state(const std::string& mount, MountState state) override {
    hardware_.disk_faults.mount_states[mount] = state;
    if (mount == hanging_mount_) operations_until_hang_ = 0;
  }
  void hang_mount_after(const std::string& mount, size_t operation_count) override {
    hanging_mount_ = mount;
    operations_until_hang_ = operation_count;
  }
  void restore_mount(const std::string& mount, std::shared_ptr<const DiskImage> image) override {
    hardware_.disk.restore_directory(mount, image ? *image : DiskImage());
  }

 private:
  void apply_pause() {
    if (!process_) return;
    world_.scheduler.set_paused(process_->get_events(),
                                is_paused_ || suspension_ != Suspension::kNone);
  }

  void apply_drift() {
    const bool stops_wall_clock = suspension_ == Suspension::kBothClocksStop;
    const bool stops_monotonic_clock =
        stops_wall_clock || suspension_ == Suspension::kMonotonicClockStops;
    const MonotonicTime now = world_.scheduler.get_time();
    hardware_.wall_clock.set_drift(now,
                                   stops_wall_clock ? DriftingClock::kStoppedPpm : drift_.wall_ppm);
    hardware_.monotonic_clock.set_drift(
        now, stops_monotonic_clock ? DriftingClock::kStoppedPpm : drift_.monotonic_ppm);
    if (process_)
      world_.scheduler.reschedule_timers(*process_->get_events(), hardware_.monotonic_clock);
  }

  /// The process loses all effect now, and is destroyed once its stack has unwound.
  void crash_within_task(bool is_power_loss) {
    if (!is_running()) return;
    process_->get_events()->is_alive = false;
    is_losing_power_ = is_power_loss;
    world_.scheduler.schedule_world_event({}, [this] {
      if (process_ && !is_running()) kill_process();
    });
  }

  World& world_;
  Hardware hardware_;
  std::unique_ptr<SimulatedProcess> process_;
  Task destroy_components_;
  size_t operations_until_power_loss_ = 0;
  std::string hanging_mount_;
  size_t operations_until_hang_ = 0;
  bool is_losing_power_ = false;
  bool is_paused_ = false;
  Suspension suspension_ = Suspension::kNone;
  ClockDrift drift_;
  uint64_t reboot_count_ = 0;
};

class SimulationImpl final : public Simulation {
 public:
  explicit SimulationImpl(const SimulationOptions& options) : world_(options) {}
  ~SimulationImpl() override {
    world_.scheduler.discard_world_events();
    for (auto& [host_name, machine] : machines_) machine.kill_process();
  }

  SimulatedMachine& get_machine(const std::string& host_name) override {
    return machines_.try_emplace(host_name, world_, host_name).first->second;
  }
  bool run_until(const std::function<bool()>& is_done, Duration timeout) override {
    return world_.scheduler.run_until(is_done, timeout);
  }
  void schedule_task(Duration delay, Task task) override {
    world_.scheduler.schedule_world_event(delay, std::move(task));
  }
  MonotonicTime get_time() const override { return world_.scheduler.get_time(); }
  Random& get_random() override { return world_.scheduler.get_random(); }
  std::string_view get_current_host_name() const override {
    return world_.scheduler.get_current_host_name();
  }

  void set_link_blocked(const std::string& source, const std::string& target,
                        bool is_blocked) override {
    world_.fabric.set_link_blocked(source, target, is_blocked);
  }
  void reject_connections(const std::string& first, const std::string& second) override {
    world_.fabric.reject_connections(first, second);
  }
  void unblock_links() override { world_.fabric.unblock_links(); }
  void set_send_delay(const std::string& host_name, Duration delay, double probability) override {
    world_.fabric.set_send_delay(host_name, delay, probability);
  }
  void set_bandwidth(const std::string& host_name, double bytes_per_second) override {
    world_.fabric.set_bandwidth(host_name, bytes_per_second);
  }
  void reset_connections(const std::string& host_name) override {
    world_.fabric.reset_connections(host_name);
  }
  void set_fault_injection(bool is_enabled) override { world_.injects_faults = is_enabled; }

  uint64_t get_trace_hash() const override { return world_.scheduler.get_trace_hash(); }
  const std::map<std::string, uint64_t, std::less<>>& get_fault_counts() const override {
    return world_.fault_counts;
  }

 private:
  World world_;
  std::map<std::string, Machine> machines_;
};

}  // namespace
}  // namespace nyala::sim

std::unique_ptr<nyala::Simulation> nyala::Simulation::create_simulation(
    const SimulationOptions& options) {
  return std::make_unique<sim::SimulationImpl>(options);
}
