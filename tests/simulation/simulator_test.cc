#include "simulation/simulator.h"

#include <gtest/gtest.h>

#include "simulation/scenario.h"

namespace nyala::simulation {
namespace {

constexpr uint64_t kSeedsPerTest = 5;

class SimulatorSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SimulatorSeedTest, keeps_the_promises_and_converges) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_EQ(run_simulation(seed).violation.value_or(""), "") << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(fixed_seeds, SimulatorSeedTest,
                         testing::Range<uint64_t>(1, 200, kSeedsPerTest),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(single_voters, SimulatorSeedTest,
                         testing::Range(kFirstSingleVoterSeed, kFirstSingleVoterSeed + 50,
                                        kSeedsPerTest),
                         testing::PrintToStringParamName());

class SimulatorDeterminismTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SimulatorDeterminismTest, equal_seeds_have_equal_traces) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const uint64_t hash = run_simulation(seed).trace_hash;
    EXPECT_EQ(run_simulation(seed).trace_hash, hash) << "seed=" << seed;
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

INSTANTIATE_TEST_SUITE_P(fixed_seeds, SimulatorDeterminismTest,
                         testing::Range<uint64_t>(1000, 1200, kSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nyala::simulation
