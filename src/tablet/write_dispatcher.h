// Divides the per-row work of writes between the event loop and the executor.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "io/environment.h"
#include "io/rate_limiter.h"

namespace nyala {

/// Work on the loop saves two thread wake-ups, but a server has only one loop. So the loop spends a
/// bounded share of its time on rows. The rest goes to the executor, in groups that share their
/// wake-ups. See journal/one-row-entries.md. Thread ownership: the event loop.
class WriteDispatcher {
 public:
  /// Runs on the executor, and returns the task that then runs on the event loop.
  using Work = std::move_only_function<Task()>;

  /// The limit on the size of a group. Larger work runs alone.
  static constexpr size_t kGroupBytes = 16 << 10;

  explicit WriteDispatcher(Environment& environment) : environment_(environment) {}

  /// True while the loop has not used up its share.
  bool may_run_inline() const;
  /// Runs `work` and charges its time to the loop's share.
  void run_inline(absl::FunctionRef<void()> work);
  /// Submits `work` by the end of this loop iteration, with TaskPriority::kWrite.
  void submit_work(size_t size_bytes, Work work);
  /// Returns the time of all finished work: elapsed time on the loop, and CPU time on the executor.
  Duration get_work_time() const { return work_time_; }

 private:
  void submit_open_group();

  Environment& environment_;
  RateLimiter inline_time_{std::chrono::milliseconds(100)};
  Duration work_time_{};
  std::vector<Work> open_group_;
  size_t open_group_bytes_ = 0;
};

}  // namespace nyala
