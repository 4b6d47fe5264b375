#include "io/runtime/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

#include "common/process/blocked_signals.h"
#include "io/runtime/cpu_clock.h"

namespace nyala {

void ThreadPool::submit_task(Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  dispatch_task(std::move(lock));
}

void ThreadPool::submit_probe(ProbeTask task) {
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  const bool is_saturated = idle_workers_.empty() && workers_.size() == max_thread_count_;
  tasks_.emplace_front([task = std::move(task), is_saturated, start_time = Clock::now()] mutable {
    task(is_saturated ? Clock::now() - start_time : Duration());
  });
  dispatch_task(std::move(lock));
}

Duration ThreadPool::read_cpu_time() const {
  std::vector<clockid_t> clock_ids;
  {
    const std::lock_guard lock(mutex_);
    for (const Worker& worker : workers_) clock_ids.push_back(worker.cpu_clock_id);
  }
  Duration cpu_time{};
  for (const clockid_t clock_id : clock_ids) cpu_time += read_cpu_clock(clock_id);
  return cpu_time;
}

void ThreadPool::dispatch_task(std::unique_lock<std::mutex> lock) {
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
  const BlockedSignals blocked_signals;
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
    pthread_getcpuclockid(worker.thread.native_handle(), &worker.cpu_clock_id);
  } catch (const std::system_error&) {
    workers_.pop_back();
    if (!workers_.empty()) return;  // A running worker takes the task.
    tasks_.pop_back();
    throw;
  }
}

void ThreadPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), name_.c_str());
  // On Linux, `who` 0 is the calling thread and the process ID is the main thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + niceness_);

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
