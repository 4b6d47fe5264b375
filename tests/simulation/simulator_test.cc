#include "simulation/simulator.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

constexpr uint64_t kSeedsPerTest = 25;

class SimulatorSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SimulatorSeedTest, keeps_the_promises_and_converges) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(run_simulation(seed).violation.value_or(""), "") << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(fixed_seeds, SimulatorSeedTest,
                         testing::Range<uint64_t>(1, 200, kSeedsPerTest),
                         testing::PrintToStringParamName());

// In these seeds one replica is lost, and the only one that drops the tablet lacks the last writes.
TEST(SimulatorTest, a_truncation_follows_the_writes_of_a_lost_replica) {
  for (const uint64_t seed : {1'044'315, 1'048'258})
    EXPECT_EQ(run_simulation(seed).violation.value_or(""), "") << "seed=" << seed;
}

// In these seeds a replica campaigns just before it is removed or lost.
TEST(SimulatorTest, the_master_ignores_the_term_of_a_former_member) {
  for (const uint64_t seed : {1'054'038, 1'062'589, 1'067'926})
    EXPECT_EQ(run_simulation(seed).violation.value_or(""), "") << "seed=" << seed;
}

TEST(SimulatorTest, equal_seeds_have_equal_traces) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 1000; seed < 1015; ++seed) {
    const uint64_t hash = run_simulation(seed).trace_hash;
    EXPECT_EQ(run_simulation(seed).trace_hash, hash) << "seed=" << seed;
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

}  // namespace
}  // namespace nyala::simulation
