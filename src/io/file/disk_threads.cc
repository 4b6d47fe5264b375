#include "io/file/disk_threads.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <fstream>

namespace nyala {
namespace {

/// Each caller has one operation at a time, and threads start on demand.
constexpr size_t kMaxThreadCount = 64;

/// Returns the completed reads and writes of a block device, or nothing. Never waits for it.
std::optional<uint64_t> read_completed_request_count(const std::string& statistics_path) {
  constexpr size_t kReadFieldIndex = 0;
  constexpr size_t kWriteFieldIndex = 4;
  std::ifstream file(statistics_path);
  std::array<uint64_t, kWriteFieldIndex + 1> fields{};
  for (uint64_t& field : fields) file >> field;
  if (!file) return std::nullopt;
  return fields[kReadFieldIndex] + fields[kWriteFieldIndex];
}

}  // namespace

DiskThreads::DiskThreads(std::string root_directory, Duration poll_interval)
    : root_directory_(std::move(root_directory)),
      poll_interval_(poll_interval),
      release_pool_("disk-close", 1, 0),
      operation_pool_("disk", kMaxThreadCount, 0) {
  // A pool that has a thread tolerates a later limit on threads.
  release_pool_.submit_task([] {});
  operation_pool_.submit_task([] {});
}

IsolationState DiskThreads::poll_state() {
  const std::scoped_lock lock(mutex_);
  poll_watchdog_if_due();
  return watchdog_.get_state();
}

void DiskThreads::resume_disk() {
  const std::scoped_lock lock(mutex_);
  watchdog_.resume_disk();
}

void DiskThreads::find_device() {
  const Result<dev_t> device =
      run_operation(DeviceAccess::kPossible, [path = root_directory_]() -> Result<dev_t> {
        struct stat status{};
        if (stat(path.c_str(), &status) == 0) return status.st_dev;
        return make_error(ErrorCode::kIoError, "stat failed: path={} errno={}", path, errno);
      });
  if (!device) return;
  const std::scoped_lock lock(mutex_);
  statistics_path_ = fmt::format("/sys/dev/block/{}:{}/stat", major(*device), minor(*device));
}

void DiskThreads::release_in_background(std::shared_ptr<const void> object) {
  release_pool_.submit_task([object = std::move(object)] {});
}

void DiskThreads::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  operation_pool_.stop_threads();
  release_pool_.stop_threads();
}

Result<void> DiskThreads::run_task(DiskTask task) {
  struct Completion {
    std::condition_variable signal;
    bool is_done = false;
  };
  const auto completion = std::make_shared<Completion>();
  std::unique_lock lock(mutex_);
  if (watchdog_.get_state() != IsolationState::kActive)
    return make_suspension_error(root_directory_);
  if (is_stopped_) {
    lock.unlock();
    task();
    return {};
  }
  if (!watchdog_.has_pending_operation())
    next_poll_time_ = std::chrono::steady_clock::now() + poll_interval_;
  const DiskWatchdog::OperationId id = watchdog_.begin_operation();
  lock.unlock();

  operation_pool_.submit_task([this, id, completion, task = std::move(task)]() mutable {
    // The caller may destroy the owners of what the task has captured as soon as it wakes.
    const bool has_progress = std::exchange(task, nullptr)();
    {
      const std::scoped_lock lock(mutex_);
      if (has_progress) watchdog_.record_progress();
      watchdog_.end_operation(id);
      completion->is_done = true;
    }
    completion->signal.notify_one();
  });

  lock.lock();
  while (!completion->is_done) {
    poll_watchdog_if_due();
    if (watchdog_.get_state() != IsolationState::kActive)
      return make_suspension_error(root_directory_);
    completion->signal.wait_until(lock, auto(next_poll_time_));
  }
  return {};
}

void DiskThreads::poll_watchdog_if_due() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_poll_time_ || !watchdog_.has_pending_operation()) return;
  // A caller with about the same interval must not miss every second poll.
  next_poll_time_ = std::max(next_poll_time_ + poll_interval_, now + poll_interval_ / 2);
  const std::optional<uint64_t> count = read_completed_request_count(statistics_path_);
  if (count && *count != std::exchange(completed_request_count_, *count))
    watchdog_.record_progress();
  watchdog_.count_poll();
}

}  // namespace nyala
