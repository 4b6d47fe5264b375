#include "tserver/read/read_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "io/read_limiter.h"

namespace nyala {
namespace {

class ManualExecutor final : public Executor {
 public:
  void submit_task(TaskPriority, Task task) override { tasks_.push_back(std::move(task)); }
  void submit_probe(TaskPriority, ProbeTask task) override { task({}); }
  size_t get_thread_count() const override { return 1; }
  Duration get_thread_cpu_time() const override { return {}; }
  Duration get_process_cpu_time() const override { return {}; }
  Duration get_pool_cpu_time(TaskPriority) const override { return {}; }

  size_t get_task_count() const { return tasks_.size(); }
  void run_task() {
    tasks_.front()();
    tasks_.pop_front();
  }
  void run_tasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

 private:
  std::deque<Task> tasks_;
};

TEST(ReadQueueTest, runs_tasks_by_due_time_and_then_by_submission) {
  ManualExecutor executor;
  ReadQueue queue(executor, TaskPriority::kShortScan);
  std::vector<int> order;
  const auto submit_task = [&](int due_milliseconds, int number) {
    queue.submit_task(MonotonicTime(std::chrono::milliseconds(due_milliseconds)),
                      [&order, number] { order.push_back(number); });
  };
  submit_task(200, 1);
  submit_task(5, 2);
  submit_task(200, 3);
  queue.submit_task(MonotonicTime(), [&] { submit_task(100, 4); });
  EXPECT_EQ(queue.get_waiting_count(), 4);
  executor.run_tasks();
  EXPECT_THAT(order, testing::ElementsAre(2, 4, 1, 3));
  EXPECT_EQ(queue.get_waiting_count(), 0);
}

TEST(ReadQueueTest, threads_of_later_tasks_are_available) {
  ManualExecutor executor;
  ReadQueue queue(executor, TaskPriority::kLongScan, [] { return 4; });
  const auto make_time = [](int seconds) { return MonotonicTime(std::chrono::seconds(seconds)); };
  queue.submit_task(make_time(2), [&] {
    EXPECT_EQ(ScopedReadDueTime::get_due_time(), make_time(2));
    EXPECT_EQ(queue.count_available_threads(make_time(1)), 4);
    EXPECT_EQ(queue.count_available_threads(make_time(2)), 3);
    EXPECT_EQ(queue.count_available_threads(make_time(9)), 0);
  });
  for (int count = 0; count < 5; ++count) queue.submit_task(make_time(9), [] {});
  executor.run_tasks();
  EXPECT_EQ(queue.count_available_threads(make_time(9)), 4);
  EXPECT_EQ(ScopedReadDueTime::get_due_time(), std::nullopt);
}

TEST(ReadQueueTest, follows_a_changing_thread_limit) {
  ManualExecutor executor;
  size_t thread_limit = 2;
  ReadQueue queue(executor, TaskPriority::kLongScan, [&] { return thread_limit; });
  EXPECT_EQ(queue.count_idle_threads(), 2);
  size_t finished_count = 0;
  for (int count = 0; count < 10; ++count) queue.submit_task({}, [&] { ++finished_count; });
  EXPECT_EQ(executor.get_task_count(), 2);
  EXPECT_EQ(queue.count_idle_threads(), 0);
  thread_limit = 4;
  executor.run_task();
  EXPECT_EQ(executor.get_task_count(), 4);
  thread_limit = 1;
  for (int count = 0; count < 4; ++count) executor.run_task();
  EXPECT_EQ(executor.get_task_count(), 1);
  executor.run_tasks();
  EXPECT_EQ(finished_count, 10);
  EXPECT_EQ(queue.count_idle_threads(), 1);
}

}  // namespace
}  // namespace nyala
