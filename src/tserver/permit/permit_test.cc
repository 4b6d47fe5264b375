#include "tserver/permit/permit.h"

#include <gmock/gmock.h>

#include <deque>

#include "common/check.h"
#include "io/read_limiter.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr WorkGroup kReads{WorkKind::kHeavyRead};
constexpr WorkGroup kWrites{WorkKind::kBulkWrite};

class PermitTest : public testing::Test {
 protected:
  static MonotonicTime make_time(int seconds) {
    return MonotonicTime(std::chrono::seconds(seconds));
  }
  Task make_step(int number) {
    return [this, number] { order_.push_back(number); };
  }

  void TearDown() override { scheduler_.drop_work(); }

  /// One permit then exceeds the heavy account, and another waits for it.
  void exhaust_heavy_memory() {
    ASSERT_TRUE(reserve_memory({}, 100 << 20));
    ASSERT_FALSE(reserve_memory({}, 100 << 20));
  }
  bool reserve_memory(PermitOptions options, size_t size_bytes) {
    options.call_token = call_token_;
    return check_ok(permits_.emplace_back(scheduler_, options).reserve_memory(size_bytes, [] {}));
  }

  const std::unique_ptr<Simulation> simulation_ =
      Simulation::create_simulation({.seed = 1, .executor_thread_count = 4});
  Environment& environment_ = simulation_->get_machine("server").start_process([] {});
  StepQueue queue_{environment_, TaskPriority::kLongScan};
  WorkScheduler scheduler_{environment_, 64 << 20, [] {}};
  std::shared_ptr<void> call_token_ = std::make_shared<char>();
  std::vector<int> order_;
  std::deque<Permit> permits_;
};

TEST_F(PermitTest, queue_runs_steps_by_due_time_and_then_by_submission) {
  queue_.submit_step(kReads, make_time(200), make_step(1));
  queue_.submit_step(kReads, make_time(5), make_step(2));
  queue_.submit_step(kReads, make_time(200), make_step(3));
  queue_.submit_step(kReads, make_time(0),
                     [this] { queue_.submit_step(kReads, make_time(100), make_step(4)); });
  EXPECT_EQ(queue_.get_waiting_count(), 4);
  simulation_->run_for(10s);
  EXPECT_THAT(order_, ElementsAre(2, 4, 1, 3));
  EXPECT_EQ(queue_.get_waiting_count(), 0);
}

TEST_F(PermitTest, queue_alternates_between_groups_whatever_their_due_times_and_past) {
  for (int count = 0; count < 10; ++count) queue_.submit_step(kReads, make_time(0), [] {});
  simulation_->run_for(10s);
  for (int count = 0; count < 50; ++count) queue_.submit_step(kWrites, make_time(0), make_step(0));
  for (int count = 0; count < 3; ++count) queue_.submit_step(kReads, make_time(99), make_step(1));
  simulation_->run_for(10s);
  order_.resize(6);
  EXPECT_THAT(order_, ElementsAre(0, 1, 0, 1, 0, 1));
}

TEST_F(PermitTest, queue_divides_its_time_by_the_weights_of_resource_groups) {
  for (int count = 0; count < 100; ++count) {
    queue_.submit_step({WorkKind::kHeavyRead, {.id = 1, .cpu_weight = 100}}, {}, make_step(1));
    queue_.submit_step({WorkKind::kHeavyRead, {.id = 2, .cpu_weight = 400}}, {}, make_step(2));
  }
  simulation_->run_for(10s);
  order_.resize(100);
  EXPECT_NEAR(std::ranges::count(order_, 1), 20, 1);
}

TEST_F(PermitTest, threads_of_later_steps_are_available) {
  queue_.submit_step(kReads, make_time(2), [this] {
    EXPECT_EQ(ScopedReadDueTime::get_due_time(), make_time(2));
    EXPECT_EQ(queue_.count_available_threads(make_time(1)), 4);
    EXPECT_EQ(queue_.count_available_threads(make_time(2)), 3);
    EXPECT_EQ(queue_.count_available_threads(make_time(9)), 0);
  });
  for (int count = 0; count < 5; ++count) queue_.submit_step(kReads, make_time(9), [] {});
  simulation_->run_for(10s);
  EXPECT_EQ(queue_.count_available_threads(make_time(9)), 4);
  EXPECT_EQ(ScopedReadDueTime::get_due_time(), std::nullopt);
}

TEST_F(PermitTest, governed_limit_holds_back_only_heavy_reads_and_bulk_writes) {
  std::vector<WorkKind> kinds;
  queue_.set_governed_limit(0);
  for (const WorkKind kind : {WorkKind::kHeavyRead, WorkKind::kBulkWrite, WorkKind::kShortRead}) {
    queue_.submit_step({kind}, {}, [&, kind] { kinds.push_back(kind); });
  }
  simulation_->run_for(1s);
  EXPECT_EQ(kinds, std::vector{WorkKind::kShortRead});
  queue_.set_governed_limit(1);
  simulation_->run_for(1s);
  EXPECT_EQ(kinds.size(), 3);
}

TEST_F(PermitTest, queue_follows_a_changing_thread_limit) {
  queue_.set_thread_limit(0);
  for (int number = 0; number < 3; ++number) {
    queue_.submit_step(kReads, {}, [this, number] {
      order_.push_back(number);
      if (number == 0) queue_.set_thread_limit(0);
    });
  }
  simulation_->run_for(10s);
  EXPECT_THAT(order_, ElementsAre());
  queue_.set_thread_limit(1);
  simulation_->run_for(10s);
  EXPECT_THAT(order_, ElementsAre(0));
  queue_.set_thread_limit(3);
  EXPECT_EQ(queue_.count_idle_threads(), 1);
  simulation_->run_for(10s);
  EXPECT_THAT(order_, ElementsAre(0, 1, 2));
}

TEST_F(PermitTest, class_follows_the_used_and_the_estimated_time) {
  Permit permit(scheduler_, {.call_token = call_token_});
  permit.add_cpu_time(19ms);
  EXPECT_EQ(permit.get_class(), WorkClass::kLight);
  permit.add_cpu_time(1ms);
  EXPECT_EQ(permit.get_class(), WorkClass::kHeavy);
  permit.set_remaining_time(100ms);
  EXPECT_EQ(permit.get_class(), WorkClass::kMedium);
  permit.add_cpu_time(130ms);
  EXPECT_EQ(permit.get_class(), WorkClass::kHeavy);
}

TEST_F(PermitTest, medium_step_precedes_a_heavy_one_that_is_long_overdue) {
  Permit heavy(scheduler_, {.call_token = call_token_});
  heavy.add_cpu_time(1s);
  simulation_->run_for(1min);
  Permit medium(scheduler_, {.call_token = call_token_});
  medium.set_remaining_time(100ms);
  heavy.submit_step(make_step(1));
  medium.submit_step(make_step(2));
  simulation_->run_for(10s);
  EXPECT_THAT(order_, ElementsAre(2, 1));
}

TEST_F(PermitTest, heavy_permit_gets_an_eighth_of_the_steps_beside_medium_ones) {
  Permit heavy(scheduler_, {.call_token = call_token_});
  heavy.add_cpu_time(1s);
  Permit medium(scheduler_, {.call_token = call_token_});
  medium.set_remaining_time(100ms);
  for (int count = 0; count < 100; ++count) {
    heavy.submit_step(make_step(1));
    medium.submit_step(make_step(2));
  }
  simulation_->run_for(10s);
  order_.resize(80);
  EXPECT_NEAR(std::ranges::count(order_, 1), 10, 1);
}

TEST_F(PermitTest, timed_steps_make_a_permit_heavy) {
  const auto permit =
      std::make_shared<Permit>(scheduler_, PermitOptions{.max_light_cpu_time = 1ms});
  scheduler_.get_heavy_queue().set_thread_limit(0);
  for (int number = 0; permit->get_class() == WorkClass::kLight; ++number) {
    Permit::submit_timed_step(permit, make_step(number));
    simulation_->run_for(1s);
    ASSERT_EQ(order_.size(), number + 1);
  }
  EXPECT_THAT(order_, ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(PermitTest, early_estimate_does_not_make_a_scan_wait_for_heavy_memory) {
  exhaust_heavy_memory();
  ASSERT_TRUE(reserve_memory({}, 1 << 20));
  Permit& scan = permits_.back();
  scan.set_remaining_time(1s);
  scan.add_cpu_time(Permit::kMinEstimationCpuTime - 1ms);
  EXPECT_EQ(scan.get_class(), WorkClass::kHeavy);
  EXPECT_TRUE(scan.check_memory());
  scan.add_cpu_time(1ms);
  EXPECT_FALSE(scan.check_memory());
}

TEST_F(PermitTest, tasks_leave_the_memory_of_medium_scans) {
  exhaust_heavy_memory();
  while (reserve_memory({.waits_for_inputs = true}, 1 << 20)) {
  }
  ASSERT_TRUE(reserve_memory({}, 1 << 20));
  Permit& scan = permits_.back();
  scan.add_cpu_time(100ms);
  EXPECT_TRUE(scan.check_memory());
}

TEST_F(PermitTest, wait_for_memory_ends_at_the_deadline) {
  Permit first(scheduler_, {.call_token = call_token_});
  ASSERT_TRUE(check_ok(first.reserve_memory(100 << 20, [] {})));
  Permit second(scheduler_, {.call_token = call_token_,
                             .deadline = environment_.get_loop().get_monotonic_time() + 5s});
  ASSERT_FALSE(check_ok(second.reserve_memory(100 << 20, make_step(1))));
  for (const size_t expected_count : {0, 1}) {
    simulation_->run_for(3s);
    scheduler_.get_memory().set_free_bytes(SIZE_MAX);
    simulation_->run_for(1s);
    EXPECT_EQ(order_.size(), expected_count);
  }
  EXPECT_EQ(second.check_deadline().error().code, ErrorCode::kTimedOut);
}

}  // namespace
}  // namespace nyala
