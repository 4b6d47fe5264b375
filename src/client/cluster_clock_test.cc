#include "client/cluster_clock.h"

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

class ClusterClockTest : public testing::Test {
 protected:
  /// Refuses every `refusal_period`-th proposal of 200 scans, and returns the number of proposals.
  int count_proposals(Duration server_clock_lead, int refusal_period) {
    ClusterClock clock(loop_);
    clock.observe_clock(add_duration(make_timestamp(loop_.get_wall_time()), server_clock_lead));
    int proposal_count = 0;
    for (int scan = 0; scan < 200; ++scan) {
      if (clock.propose_timestamp() && ++proposal_count % refusal_period == 0) {
        clock.record_refused_proposal();
      }
    }
    return proposal_count;
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  EventLoop& loop_ = simulation_->get_machine("client").start_process([] {}).get_loop();
};

TEST_F(ClusterClockTest, keeps_proposing_after_rare_refusals) {
  EXPECT_EQ(count_proposals(0ms, 10), 200);
}

TEST_F(ClusterClockTest, suspends_proposals_after_three_refusals_in_a_row) {
  EXPECT_EQ(count_proposals(0ms, 1), 3);
}

TEST_F(ClusterClockTest, suspends_proposals_at_the_first_refusal_if_the_wall_clock_is_behind) {
  EXPECT_EQ(count_proposals(50ms, 10), 10);
}

}  // namespace
}  // namespace nyala::client_internal
