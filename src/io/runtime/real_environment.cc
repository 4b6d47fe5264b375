// create_real_environment of environment.h.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>

#include "common/check.h"
#include "common/local_path.h"
#include "common/version_gate.h"
#include "io/environment.h"
#include "io/file/isolating_file_system.h"
#include "io/file/posix_file_system.h"
#include "io/heavy_work_governor.h"
#include "io/network/socket_network.h"
#include "io/network/threaded_network.h"
#include "io/runtime/asio_event_loop.h"
#include "io/runtime/cpu_clock.h"

namespace nyala {
namespace {

/// One pool per priority: no class can occupy the threads of another, and the kernel's weights
/// rank the classes without starving any.
class PriorityExecutor final : public Executor {
 public:
  explicit PriorityExecutor(size_t thread_count)
      : thread_count_(thread_count),
        pools_{{"write", std::max<size_t>(2, thread_count), 0},
               {"short-scan", thread_count, 0},
               {"long-scan", thread_count, 5},
               {"maintenance", std::max<size_t>(2, thread_count / 2), 10}} {}

  void submit_task(TaskPriority priority, Task task) override {
    pools_[std::to_underlying(priority)].submit_task(std::move(task));
  }
  void submit_probe(TaskPriority priority, ProbeTask task) override {
    pools_[std::to_underlying(priority)].submit_probe(std::move(task));
  }
  size_t get_thread_count() const override { return thread_count_; }
  Duration get_thread_cpu_time() const override { return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID); }
  Duration get_process_cpu_time() const override {
    return read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID);
  }
  Duration get_pool_cpu_time(TaskPriority priority) const override {
    return pools_[std::to_underlying(priority)].read_cpu_time();
  }
  void start_threads() {
    for (ThreadPool& pool : pools_) pool.submit_task([] {});
  }
  void stop_threads() {
    for (ThreadPool& pool : pools_) pool.stop_threads();
  }

 private:
  const size_t thread_count_;
  ThreadPool pools_[4];
};

/// Needs no file descriptor.
uint64_t read_kernel_entropy() {
  uint64_t value = 0;
  NYALA_CHECK(getentropy(&value, sizeof value) == 0, "errno={}", errno);
  return value;
}

class RealEnvironment final : public Environment {
 public:
  explicit RealEnvironment(size_t thread_count) : executor_(thread_count) {}
  ~RealEnvironment() override { stop_tasks(); }

  void start_threads() {
    executor_.start_threads();
    durable_writer_.submit_task([] {});
  }

  Result<void> start_network(const RealEnvironmentOptions& options) {
    ASSIGN_OR_RETURN(network_, options.socket_thread_count == 0
                                   ? create_socket_network(loop_, options)
                                   : create_threaded_network(loop_, options));
    return {};
  }

  EventLoop& get_loop() override { return loop_; }
  Executor& get_executor() override { return executor_; }
  FileSystem& get_file_system() override { return file_system_; }
  Network& get_network() override { return *network_; }
  Random& get_random() override { return random_; }
  uint64_t draw_secret() override { return read_kernel_entropy(); }
  MetricRegistry& get_metrics() override { return metrics_; }
  VersionGate& get_version_gate() override { return version_gate_; }
  HeavyWorkGovernor& get_governor() override { return governor_; }

  void abort_process(const Error& reason) override {
    spdlog::critical("stopping: {}", reason);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }
  void stop_tasks() override {
    executor_.stop_threads();
    durable_writer_.stop_threads();
    file_system_.stop_threads();
    loop_.discard_tasks();
  }
  bool should_inject_fault(std::string_view site) override { return false; }

 private:
  MetricRegistry metrics_;
  VersionGate version_gate_;
  Random random_{read_kernel_entropy()};
  AsioEventLoop loop_;
  PriorityExecutor executor_;
  HeavyWorkGovernor governor_{loop_, executor_.get_thread_count()};
  ThreadPool durable_writer_{"wal", 1, 0};
  std::unique_ptr<FileSystem> posix_file_system_ = create_posix_file_system(loop_, durable_writer_);
  IsolatingFileSystem file_system_{*posix_file_system_};
  std::unique_ptr<Network> network_;
};

}  // namespace

Result<std::unique_ptr<Environment>> create_real_environment(
    const RealEnvironmentOptions& options) {
  RETURN_IF_ERROR(check_local_path(options.credentials_directory));
  auto environment = std::make_unique<RealEnvironment>(
      options.executor_thread_count != 0 ? options.executor_thread_count
                                         : std::max(1U, std::thread::hardware_concurrency()));
  if (options.starts_threads_early) environment->start_threads();
  RETURN_IF_ERROR(environment->start_network(options));
  return environment;
}

}  // namespace nyala
