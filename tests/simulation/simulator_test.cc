#include "simulation/simulator.h"

#include <gtest/gtest.h>

#include "simulation/scenario.h"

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
INSTANTIATE_TEST_SUITE_P(single_voters, SimulatorSeedTest,
                         testing::Range(kFirstSingleVoterSeed, kFirstSingleVoterSeed + 50,
                                        kSeedsPerTest),
                         testing::PrintToStringParamName());

class SimulatorRegressionTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SimulatorRegressionTest, keeps_the_promises_and_converges) {
  EXPECT_EQ(run_simulation(GetParam()).violation.value_or(""), "");
}

// A seed keeps its scenario when the product changes, but not the order of its events.
INSTANTIATE_TEST_SUITE_P(broken_link, SimulatorRegressionTest,
                         testing::Values(401141, 414323, 415876, 416953, 420831, 421349, 425079,
                                         425625, 460553, 464756, 465805, 476353, 476410, 481180,
                                         492415, 496954, 497596, 9002640, 9005643, 9007550),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(disk_check, SimulatorRegressionTest, testing::Values(82011460),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(stopped_relay, SimulatorRegressionTest, testing::Values(84000730),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(slow_deletion, SimulatorRegressionTest,
                         testing::Values(101010213, 101018767), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(rotated_range, SimulatorRegressionTest, testing::Values(104010220),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(crash, SimulatorRegressionTest,
                         testing::Values(83002841, 83006747, 83010097, 83010840),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(clock_jump, SimulatorRegressionTest,
                         testing::Values(477521, 73037897, 82013819, 83000007,
                                         kFirstSingleVoterSeed + 620),
                         testing::PrintToStringParamName());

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
