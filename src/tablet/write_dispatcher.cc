#include "tablet/write_dispatcher.h"

namespace nyala {
namespace {

/// The reciprocal of the loop's share.
constexpr int kInlineTimeFactor = 8;

}  // namespace

bool WriteDispatcher::may_run_inline() const {
  return inline_time_.get_delay(environment_.get_loop().get_monotonic_time()) == Duration();
}

void WriteDispatcher::run_inline(absl::FunctionRef<void()> work) {
  const EventLoop& loop = environment_.get_loop();
  const MonotonicTime start_time = loop.get_monotonic_time();
  work();
  const Duration elapsed = loop.get_monotonic_time() - start_time;
  inline_time_.charge_time(kInlineTimeFactor * elapsed, start_time);
  work_time_ += elapsed;
}

void WriteDispatcher::submit_work(size_t size_bytes, Work work) {
  if (open_group_bytes_ + size_bytes > kGroupBytes) submit_open_group();
  open_group_.push_back(std::move(work));
  open_group_bytes_ += size_bytes;
  if (open_group_bytes_ >= kGroupBytes) {
    submit_open_group();
  } else if (open_group_.size() == 1) {
    environment_.get_loop().defer_task([this] { submit_open_group(); });
  }
}

void WriteDispatcher::submit_open_group() {
  if (open_group_.empty()) return;
  open_group_bytes_ = 0;
  auto run_group = [this, group = std::exchange(open_group_, {})] mutable {
    const Executor& executor = environment_.get_executor();
    const Duration start_time = executor.get_thread_cpu_time();
    std::vector<Task> continuations;
    continuations.reserve(group.size());
    for (Work& work : group) continuations.push_back(work());
    environment_.get_loop().post_task([this, cpu_time = executor.get_thread_cpu_time() - start_time,
                                       continuations = std::move(continuations)] mutable {
      work_time_ += cpu_time;
      for (Task& continuation : continuations) continuation();
    });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(run_group));
}

}  // namespace nyala
