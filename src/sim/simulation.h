// Deterministic implementations of src/io: many machines on one thread, in virtual time.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/environment.h"

namespace nyala {

struct SimulationOptions {
  uint64_t seed = 1;
  /// Each delay is drawn from [maximum / 10, maximum].
  Duration max_network_delay = std::chrono::microseconds(500);
  Duration max_disk_delay = std::chrono::milliseconds(2);
  Duration max_executor_delay = std::chrono::microseconds(200);
  size_t executor_thread_count = 2;
  /// If true, each should_inject_fault site is enabled with probability 1/4, and an enabled site
  /// triggers with probability 1/4.
  bool injects_faults = false;
  /// Fills ProcessUsage::cpu_time, for measurements. It is off because it costs two system calls
  /// per task: see journal/design/600-servers.md.
  bool measures_cpu_time = false;
  /// If true, a blocked link's frames and connection attempts are repeated at doubling intervals,
  /// as TCP does. Otherwise they pass soon after the link is unblocked.
  bool has_retransmission_backoff = false;
};

/// What a process has used since its start, or since the last take_usage.
struct ProcessUsage {
  uint64_t sent_frame_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  /// Of files, including those of write_durably.
  uint64_t sync_count = 0;
  /// Timers, deliveries and executor tasks.
  uint64_t task_count = 0;
  /// The connections that are open now.
  uint64_t connection_count = 0;
  /// The real CPU time of its tasks, and of the longest one. These are not deterministic.
  Duration cpu_time{};
  Duration max_task_cpu_time{};
};

/// The contents of a disk, as after a power loss.
struct DiskImage;
struct ProgramVersion;

/// The microseconds that each clock gains per second, above -1,000,000. NTP slews both alike.
struct ClockDrift {
  int64_t monotonic_ppm = 0;
  int64_t wall_ppm = 0;
};

/// What the clocks of a suspended machine do. A stopped clock later continues from its reading.
enum class Suspension : uint8_t { kNone, kClocksAdvance, kMonotonicClockStops, kBothClocksStop };

enum class MountState : uint8_t { kHealthy, kFull, kFailed, kHung };

/// A host with at most one process. Its addresses are "<host name>:<any port>". Each top-level
/// directory is a mount, and "the disk" stands for all of them.
class SimulatedMachine {
 public:
  virtual ~SimulatedMachine() = default;

  /// Requires that no process runs. The environment is valid until the process crashes.
  /// `destroy_components` runs at the crash, after the process has lost all effect, and must
  /// destroy every object that uses the environment.
  virtual Environment& start_process(Task destroy_components) = 0;
  /// The processes that start later behave as that release.
  virtual void install_program(const ProgramVersion& program) = 0;
  virtual bool is_running() const = 0;
  /// Returns the usage of the running process, if any, and resets it.
  virtual ProcessUsage take_usage() = 0;
  /// Returns the argument of Environment::abort_process, if the last process has ended that way.
  virtual std::optional<Error> get_abort_reason() const = 0;
  /// Like kill -9: connections are reset and unsynced writes survive. Not from the process's tasks.
  virtual void kill_process() = 0;
  /// Unsynced writes are lost or torn, and peers notice nothing until the next start_process.
  virtual void cut_power() = 0;
  /// The number of power losses so far.
  virtual uint64_t get_reboot_count() const = 0;
  /// Cuts the power at the `operation_count`-th next mutating file operation, even within a task.
  virtual void cut_power_after(size_t operation_count) = 0;
  /// A paused process runs no task; its timers and input are delayed.
  virtual void set_paused(bool is_paused) = 0;
  /// Like set_paused, and independent of it. A crash ends the suspension. Requires a running
  /// process, except for kNone.
  virtual void set_suspension(Suspension suspension) = 0;
  virtual void set_wall_clock_offset(Duration offset) = 0;
  /// Timers follow the monotonic clock, also those that are pending.
  virtual void set_clock_drift(ClockDrift drift) = 0;

  /// Adds `delay` to every executor task, as a saturated CPU or a slow disk does.
  virtual void set_executor_delay(Duration delay) = 0;
  /// Each task of TaskPriority::kShortScan first occupies one of the threads for `task_time` on
  /// average, so the machine has a capacity, beyond which tasks queue. With a `cpu_share` below
  /// 1, it takes correspondingly longer for the same CPU time.
  virtual void set_scan_task_time(Duration task_time, double cpu_share) = 0;
  /// Adds `delay` to every write_durably.
  virtual void set_disk_delay(Duration delay) = 0;
  /// While hung, write_durably does not complete.
  virtual void set_disk_hung(bool is_hung) = 0;
  /// While full, a write that extends a file fails with kDiskFull.
  virtual void set_disk_full(bool is_full) = 0;
  /// On a full copy-on-write disk, overwrites fail too.
  virtual void set_copy_on_write(bool is_copy_on_write) = 0;
  /// Each file operation fails with `code` with `probability`. A failed write may have changed some
  /// sectors. A failed sync loses a random part of the unsynced writes, and the next one succeeds.
  virtual void set_file_errors(ErrorCode code, double probability) = 0;
  /// Makes every mutation of a path that contains `path_part` fail. An empty one ends that.
  virtual void set_unwritable_path(std::string path_part) = 0;
  /// Flips one bit in the non-empty file that is named `path_part`, or else in a random one whose
  /// path contains it. False if there is none.
  virtual bool corrupt_file(std::string_view path_part) = 0;
  virtual std::shared_ptr<const DiskImage> save_disk() = 0;
  /// Requires that no process runs. A null image is an empty disk.
  virtual void restore_disk(std::shared_ptr<const DiskImage> image) = 0;
  /// On a failed mount, every operation gives kIoError. A hung one blocks its callers, if the
  /// process has isolated it: see isolated_mounts.h.
  virtual void set_mount_state(const std::string& mount, MountState state) = 0;
  /// Makes `mount` hang from the `operation_count`-th next mutating operation on any mount.
  virtual void hang_mount_after(const std::string& mount, size_t operation_count) = 0;
  /// Replaces the contents of `mount` by those in `image`, or by nothing if that is null.
  virtual void restore_mount(const std::string& mount, std::shared_ptr<const DiskImage> image) = 0;
};

/// Identical options and calls give identical executions, provided that the simulated code uses no
/// other source of time or randomness and does not depend on hash table iteration order.
class Simulation {
 public:
  /// Destroying the simulation kills the running processes.
  static std::unique_ptr<Simulation> create_simulation(const SimulationOptions& options);
  virtual ~Simulation() = default;

  /// Returns the machine named `host_name`, creating it if necessary.
  virtual SimulatedMachine& get_machine(const std::string& host_name) = 0;

  /// Runs events until `is_done` or `timeout` of virtual time, and returns is_done().
  virtual bool run_until(const std::function<bool()>& is_done, Duration timeout) = 0;
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  /// Runs `task` outside every process.
  virtual void schedule_task(Duration delay, Task task) = 0;
  virtual MonotonicTime get_time() const = 0;
  virtual Random& get_random() = 0;
  /// The machine whose task is running, for logs. Empty outside every process.
  virtual std::string_view get_current_host_name() const = 0;

  /// Holds back everything that `source` sends to `target` until the link is unblocked, as TCP
  /// does.
  virtual void set_link_blocked(const std::string& source, const std::string& target,
                                bool is_blocked) = 0;
  /// Rejects the new connections between the two hosts, as a firewall can, until unblock_links.
  virtual void reject_connections(const std::string& first, const std::string& second) = 0;
  virtual void unblock_links() = 0;
  /// Adds `delay` to each frame that `host_name` sends, with `probability`. Later frames of the
  /// connection wait for it, as they do for a lost TCP packet.
  virtual void set_send_delay(const std::string& host_name, Duration delay, double probability) = 0;
  /// The frames of `host_name` pass one FIFO queue per direction at this rate. 0 is unlimited.
  virtual void set_bandwidth(const std::string& host_name, double bytes_per_second) = 0;
  /// Resets the connections of `host_name`, which loses the frames in flight.
  virtual void reset_connections(const std::string& host_name) = 0;
  virtual void set_fault_injection(bool is_enabled) = 0;

  /// A hash of the time of every event and the contents of every frame so far.
  virtual uint64_t get_trace_hash() const = 0;
  /// The number of triggers per should_inject_fault site.
  virtual const std::map<std::string, uint64_t, std::less<>>& get_fault_counts() const = 0;
};

}  // namespace nyala
