// Everything that one process may use of the outside world.
#pragma once

#include <memory>
#include <string>

#include "common/process/metrics.h"
#include "common/random.h"
#include "io/event_loop.h"
#include "io/file_system.h"
#include "io/network.h"

namespace nyala {

class HeavyWorkGovernor;
class VersionGate;

/// Teardown order: stop_tasks(), destroy the components, destroy the environment. So a component
/// that lives as long as its process may capture `this` in tasks and timers.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual EventLoop& get_loop() = 0;
  virtual Executor& get_executor() = 0;
  virtual FileSystem& get_file_system() = 0;
  virtual Network& get_network() = 0;
  /// Requires the loop's thread.
  virtual Random& get_random() = 0;
  /// Returns a random value that no result of get_random() helps to predict. Requires the loop's
  /// thread. The default is for environments that must be reproducible.
  virtual uint64_t draw_secret() { return get_random().draw_uint64(); }
  virtual MetricRegistry& get_metrics() = 0;
  /// See common/version_gate.h.
  virtual VersionGate& get_version_gate() = 0;
  /// See io/heavy_work_governor.h.
  virtual HeavyWorkGovernor& get_governor() = 0;

  /// Ends the process because it cannot continue safely, as with a damaged WAL. In simulation
  /// it returns, nothing further has an effect, and the process crashes when the task ends.
  virtual void abort_process(const Error& reason) = 0;
  /// Waits for running executor tasks and discards queued ones. No callback runs afterwards.
  virtual void stop_tasks() = 0;
  /// Returns true at random in simulation, to force the rare branch named `site`; otherwise false.
  /// Thread-safe.
  virtual bool should_inject_fault(std::string_view site) = 0;
};

struct RealEnvironmentOptions {
  /// 0 is the number of CPUs.
  size_t executor_thread_count = 0;
  /// A directory with ca.pem, certificate.pem and key.pem. Every connection then authenticates
  /// both ends, and is encrypted unless it is on loopback. If empty, every peer has kServer.
  std::string credentials_directory;
  /// Allows listening on an address other than loopback without credentials.
  bool is_insecure = false;
  /// Starts one thread of each pool at once, so that a later limit on threads stops no task.
  bool starts_threads_early = false;
  /// If not 0, the loop leaves its sockets to other threads. See network/threaded_network.h.
  size_t socket_thread_count = 0;
};

/// By default, starts no thread until the executor or File::write_durably is used. Create it after
/// fork().
Result<std::unique_ptr<Environment>> create_real_environment(const RealEnvironmentOptions& options);

}  // namespace nyala
