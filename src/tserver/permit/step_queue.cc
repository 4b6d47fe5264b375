#include "tserver/permit/step_queue.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "io/read_limiter.h"

namespace nyala {
namespace {

/// A step is charged this much when it starts, so that the threads do not all choose one group.
constexpr Duration kMinStepTime = std::chrono::microseconds(100);

double convert_to_virtual_time(Duration time, double weight) {
  return std::chrono::duration<double>(time).count() / weight;
}

}  // namespace

bool StepQueue::is_later(const Step& left, const Step& right) {
  return std::tie(left.due_time, left.sequence) > std::tie(right.due_time, right.sequence);
}

size_t StepQueue::count_usable_threads() const {
  return std::min(thread_limit_.load(), environment_.get_executor().get_thread_count());
}

size_t StepQueue::count_idle_threads() const {
  const size_t thread_count = count_usable_threads();
  return thread_count - std::min(thread_count, step_count_.load());
}

size_t StepQueue::count_available_threads(MonotonicTime due_time) {
  const size_t thread_count = count_usable_threads();
  const auto is_due = [&](MonotonicTime time) { return time <= due_time; };
  const std::scoped_lock lock(mutex_);
  size_t due_count = std::ranges::count_if(running_due_times_, is_due);
  for (const Group& group : std::views::values(groups_)) {
    due_count += std::ranges::count_if(group.steps, is_due, &Step::due_time);
  }
  return thread_count - std::min(thread_count, due_count);
}

void StepQueue::submit_step(WorkGroup work_group, MonotonicTime due_time, Task step) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[{work_group.kind, work_group.resource_group.id}];
  group.is_governed = work_group.kind >= WorkKind::kHeavyRead;
  group.weight = static_cast<double>(work_group.resource_group.cpu_weight) *
                 (group.is_governed ? 1 : WorkGroup::kShortReadWeight);
  if (group.steps.empty()) group.virtual_time = std::max(group.virtual_time, virtual_time_);
  group.steps.emplace_back(due_time, ++last_sequence_, std::move(step));
  std::ranges::push_heap(group.steps, is_later);
  ++waiting_count_;
  ++step_count_;
  governed_count_ += group.is_governed;
  dispatch_steps(std::move(lock));
}

void StepQueue::set_thread_limit(size_t thread_limit) {
  std::unique_lock lock(mutex_);
  thread_limit_ = thread_limit;
  dispatch_steps(std::move(lock));
}

void StepQueue::set_governed_limit(size_t governed_limit) {
  std::unique_lock lock(mutex_);
  governed_limit_ = governed_limit;
  dispatch_steps(std::move(lock));
}

Duration StepQueue::take_governed_time() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(governed_time_, {});
}

void StepQueue::dispatch_steps(std::unique_lock<std::mutex> lock) {
  const size_t allowed_count =
      std::min(governed_count_, std::max(governed_limit_, running_governed_count_));
  const size_t target_count =
      std::min(step_count_ - governed_count_ + allowed_count, thread_limit_.load());
  size_t added_count = target_count - std::min(target_count, dispatched_count_);
  dispatched_count_ += added_count;
  lock.unlock();
  for (; added_count > 0; --added_count) {
    environment_.get_executor().submit_task(priority_, [this] { run_first_step(); });
  }
}

StepQueue::Group* StepQueue::choose_group() {
  Group* chosen = nullptr;
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    Group& group = entry->second;
    if (!group.steps.empty()) {
      const bool may_start = !group.is_governed || running_governed_count_ < governed_limit_;
      if (may_start && (chosen == nullptr || group.virtual_time < chosen->virtual_time))
        chosen = &group;
    } else if (group.running_count == 0 && group.virtual_time <= virtual_time_) {
      entry = groups_.erase(entry);
      continue;
    }
    ++entry;
  }
  return chosen;
}

void StepQueue::run_first_step() {
  std::unique_lock lock(mutex_);
  Group* const chosen = choose_group();
  if (chosen == nullptr) {
    --dispatched_count_;
    return;
  }
  Group& group = *chosen;
  running_governed_count_ += group.is_governed;
  virtual_time_ = std::max(virtual_time_, group.virtual_time);
  group.virtual_time += convert_to_virtual_time(kMinStepTime, group.weight);
  ++group.running_count;
  std::ranges::pop_heap(group.steps, is_later);
  Step step = std::move(group.steps.back());
  group.steps.pop_back();
  running_due_times_.push_back(step.due_time);
  --waiting_count_;
  lock.unlock();

  const MonotonicTime start_time = environment_.get_loop().get_monotonic_time();
  {
    const ScopedReadDueTime scope(step.due_time);
    std::exchange(step.task, nullptr)();
  }
  const Duration run_time = environment_.get_loop().get_monotonic_time() - start_time;

  lock.lock();
  group.virtual_time +=
      convert_to_virtual_time(std::max(run_time - kMinStepTime, Duration()), group.weight);
  --group.running_count;
  if (group.is_governed) {
    --running_governed_count_;
    --governed_count_;
    governed_time_ += run_time;
  }
  running_due_times_.erase(std::ranges::find(running_due_times_, step.due_time));
  --step_count_;
  --dispatched_count_;
  dispatch_steps(std::move(lock));
}

}  // namespace nyala
