#include "io/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

namespace nyala {
namespace {

constexpr Duration kShortTimeSlice = std::chrono::microseconds(300);

/// A zero `time_slice` is the kernel's default. A refusal costs only latency, so it is ignored.
void set_scheduling_attributes(int added_niceness, Duration time_slice) {
  // The first version of sched_attr, which glibc does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{.size = sizeof attributes,
               .policy = SCHED_OTHER,
               .niceness = getpriority(PRIO_PROCESS, getpid()) + added_niceness,
               .runtime = static_cast<uint64_t>(time_slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void request_short_time_slice() { set_scheduling_attributes(0, kShortTimeSlice); }

void ThreadPool::submit_task(Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (idle_workers_.empty()) {
    if (workers_.size() < max_thread_count_) start_worker();
    return;
  }
  Worker* const worker = idle_workers_.back();
  idle_workers_.pop_back();
  worker->is_idle = false;
  lock.unlock();
  worker->wakeup.notify_one();
}

void ThreadPool::stop_threads() {
  std::deque<Task> discarded_tasks;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    discarded_tasks.swap(tasks_);
  }
  for (Worker& worker : workers_) {
    worker.wakeup.notify_one();
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void ThreadPool::start_worker() {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  Worker& worker = workers_.emplace_back();
  worker.thread = std::thread([this, &worker] { run_worker(worker); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void ThreadPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), name_.c_str());
  constexpr int kAddedNiceness[] = {0, 0, 5, 10};
  set_scheduling_attributes(kAddedNiceness[std::to_underlying(priority_)],
                            priority_ == TaskPriority::kWrite ? kShortTimeSlice : Duration());

  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (tasks_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.wakeup.wait(lock, [&] { return !worker.is_idle || is_stopped_; });
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace nyala
