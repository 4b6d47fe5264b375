#include "tablet/write_dispatcher.h"

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

class WriteDispatcherTest : public testing::Test {
 protected:
  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  WriteDispatcher dispatcher_{simulation_->get_machine("server").start_process([] {})};
};

TEST_F(WriteDispatcherTest, gives_inline_work_an_eighth_of_the_time) {
  int inline_count = 0;
  for (int step = 0; step < 8000; ++step) {
    const auto work = [&] { simulation_->run_for(1ms); };
    if (dispatcher_.may_run_inline()) {
      dispatcher_.run_inline(work);
      ++inline_count;
    } else {
      work();
    }
  }
  EXPECT_NEAR(inline_count, 1000, 20);
}

TEST_F(WriteDispatcherTest, runs_small_work_in_one_task_and_then_its_continuations) {
  std::string events;
  for (int index = 0; index < 4; ++index) {
    dispatcher_.submit_work(WriteDispatcher::kGroupBytes / 4, [&] -> Task {
      events += 'w';
      return [&] { events += 'c'; };
    });
  }
  ASSERT_TRUE(simulation_->run_until([&] { return !events.empty(); }, 1s));
  EXPECT_EQ(events, "wwww");
  simulation_->run_for(1s);
  EXPECT_EQ(events, "wwwwcccc");
}

}  // namespace
}  // namespace nyala
