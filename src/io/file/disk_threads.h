// The threads that make the blocking system calls of one isolated disk. Internal to src/io.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>

#include "io/file/disk_watchdog.h"
#include "io/runtime/thread_pool.h"

namespace nyala {

/// Whether the success of an operation shows that the device works.
enum class DeviceAccess : uint8_t { kPossible, kCertain };

/// Thread-safe. The waiting callers poll the watchdog, so that it needs no thread of its own and
/// also releases the event loop.
class DiskThreads final : public IsolatedDisk {
 public:
  DiskThreads(std::string root_directory, Duration poll_interval);

  IsolationState poll_state() override;
  void resume_disk() override;

  const std::string& get_root_directory() const { return root_directory_; }
  /// Makes the requests of other processes count as progress, if the kernel reports them. Blocks.
  void find_device();

  /// Returns the Result of `operation`, or kIoError once the disk is suspended. `operation` may
  /// outlive the call, so it must own all that it uses.
  template <typename Operation>
  std::invoke_result_t<Operation&> run_operation(DeviceAccess access, Operation operation) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Operation&>>>();
    RETURN_IF_ERROR(run_task([access, result, operation = std::move(operation)]() mutable {
      return result->emplace(operation()).has_value() && access == DeviceAccess::kCertain;
    }));
    return std::move(**result);
  }
  /// For an object whose destructor may wait for the disk.
  void release_in_background(std::shared_ptr<const void> object);
  /// Waits for the running operations. Later ones run on the calling thread.
  void stop_threads();

 private:
  /// Returns true if the device has completed a request for it.
  using DiskTask = std::move_only_function<bool()>;

  Result<void> run_task(DiskTask task);
  /// Requires mutex_.
  void poll_watchdog_if_due();

  const std::string root_directory_;
  const Duration poll_interval_;

  std::mutex mutex_;  ///< Guards the members below, but not the pools.
  DiskWatchdog watchdog_;
  std::chrono::steady_clock::time_point next_poll_time_;
  /// The kernel's statistics of the device. Empty if unknown.
  std::string statistics_path_;
  uint64_t completed_request_count_ = 0;
  bool is_stopped_ = false;

  ThreadPool release_pool_;
  ThreadPool operation_pool_;
};

}  // namespace nyala
