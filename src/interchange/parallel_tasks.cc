#include "interchange/parallel_tasks.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

namespace nyala {

Result<void> run_parallel_tasks(size_t task_count, size_t thread_count,
                                const std::function<TaskRunner(std::stop_token)>& create_runner,
                                const std::function<Result<void>(double)>& poll_state) {
  constexpr std::chrono::milliseconds kPollInterval(20);
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> finished_count = 0;
  std::stop_source stop_source;
  // Only the thread that sets stop_source writes it.
  Result<void> result;
  const auto record_result = [&](Result<void> task_result) {
    if (!task_result && stop_source.request_stop()) result = std::move(task_result);
  };
  std::mutex mutex;
  std::condition_variable thread_ended;
  size_t ended_count = 0;
  const auto run_thread = [&] {
    TaskRunner run_task = create_runner(stop_source.get_token());
    for (size_t index = next_index++; index < task_count && !stop_source.stop_requested();
         index = next_index++) {
      record_result(run_task(index));
      ++finished_count;
    }
    const std::lock_guard lock(mutex);
    ++ended_count;
    thread_ended.notify_one();
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(thread_count, task_count)) threads.emplace_back(run_thread);
  const auto wait_for_threads = [&] {
    std::unique_lock lock(mutex);
    return thread_ended.wait_for(lock, kPollInterval,
                                 [&] { return ended_count == threads.size(); });
  };
  while (!wait_for_threads())
    record_result(poll_state(static_cast<double>(finished_count) / task_count));
  threads.clear();
  return result;
}

}  // namespace nyala
