#include "tserver/exchange/task_admission.h"

#include <gtest/gtest.h>

#include <ranges>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = 1 << 20;

class TaskAdmissionTest : public testing::Test {
 protected:
  /// The task's query has started `task_id` seconds after the epoch.
  Result<void> add_task(int task_id, size_t reservation_mib, bool is_repeated,
                        size_t request_bytes = 0) {
    return admission_.add_task(
        MonotonicTime(std::chrono::seconds(task_id)),
        {.call_token = call_tokens_[task_id] = std::make_shared<char>(),
         .request_bytes = request_bytes,
         .reservation_bytes = reservation_mib * kMebibyte,
         .is_repeated = is_repeated,
         .start_task = [this, task_id](auto charge) { charges_[task_id] = std::move(charge); }});
  }
  void finish_task(int task_id) {
    charges_.erase(task_id);
    simulation_->run_for(1s);
  }
  std::vector<int> list_running_tasks() const {
    return std::ranges::to<std::vector>(std::views::keys(charges_));
  }
  /// Tasks 1 and 2 fill half of the memory, and task 3 has the priority.
  void fill_memory() {
    for (const int task_id : {1, 2, 3}) check_ok(add_task(task_id, 16, /*is_repeated=*/true));
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({.seed = 1});
  Environment& environment_ = simulation_->get_machine("server").start_process([] {});
  ReadMemory read_memory_{64 * kMebibyte, [] {}};
  QueryMemory memory_{read_memory_};
  TaskAdmission admission_{environment_.get_loop(), memory_};
  std::map<int, std::shared_ptr<void>> call_tokens_;
  std::map<int, std::shared_ptr<MemoryCharge>> charges_;
};

TEST_F(TaskAdmissionTest, starts_the_tasks_of_older_queries_first) {
  fill_memory();
  for (const int task_id : {6, 4, 5}) check_ok(add_task(task_id, 16, /*is_repeated=*/true));
  EXPECT_EQ(list_running_tasks(), (std::vector{1, 2, 3}));
  finish_task(3);
  EXPECT_EQ(list_running_tasks(), (std::vector{1, 2, 4}));
  call_tokens_.erase(5);
  finish_task(4);
  EXPECT_EQ(list_running_tasks(), (std::vector{1, 2, 6}));
}

TEST_F(TaskAdmissionTest, task_within_its_reservation_is_not_rejected) {
  fill_memory();
  for (const auto& [task_id, charge] : charges_) {
    charge->add_bytes(16 * kMebibyte);
    EXPECT_TRUE(charge->check_task_limit());
  }
  EXPECT_EQ(read_memory_.get_used_bytes(), 48 * kMebibyte);
}

TEST_F(TaskAdmissionTest, new_tasks_overtake_within_an_eighth_and_cannot_grow) {
  fill_memory();
  check_ok(add_task(4, 16, /*is_repeated=*/true));
  for (const int task_id : {5, 6, 7}) check_ok(add_task(task_id, 4, /*is_repeated=*/false));
  EXPECT_EQ(list_running_tasks(), (std::vector{1, 2, 3, 5, 6}));
  charges_[5]->add_bytes(5 * kMebibyte);
  EXPECT_EQ(charges_[5]->check_task_limit().error().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(charges_[5]->get_rejected_bytes(), 5 * kMebibyte);
  finish_task(5);
  EXPECT_EQ(list_running_tasks(), (std::vector{1, 2, 3, 6, 7}));
}

TEST_F(TaskAdmissionTest, rejects_new_tasks_beyond_the_size_of_its_queue) {
  fill_memory();
  check_ok(add_task(4, 8, /*is_repeated=*/false));
  check_ok(add_task(5, 1, /*is_repeated=*/false, 6 * kMebibyte));
  EXPECT_EQ(add_task(6, 1, /*is_repeated=*/false, 6 * kMebibyte).error().code,
            ErrorCode::kResourceExhausted);
  call_tokens_.erase(5);
  EXPECT_TRUE(add_task(6, 1, /*is_repeated=*/false, 6 * kMebibyte));
}

}  // namespace
}  // namespace nyala
