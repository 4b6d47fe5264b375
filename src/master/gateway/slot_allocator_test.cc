#include "master/gateway/slot_allocator.h"

#include <gtest/gtest.h>

#include <random>

#include "common/resource_group.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

class SlotAllocatorTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct Gateway {
    uint32_t quota = 0;
    uint32_t running_count = 0;
    uint32_t demand = 0;
    uint32_t started_count = 0;
    bool has_reported = false;
  };

  void send_report(Gateway& gateway, bool loses_response = false) {
    const uint64_t group_id = get_resource_group_id("analysts");
    pb::ReportGatewayRequest report;
    report.set_reader_id(&gateway - gateways_.data() + 1);
    pb::ResourceGroup& group = *report.mutable_resource_groups()->add_groups();
    group.set_name("analysts");
    group.set_concurrency(GetParam());
    pb::GroupSlotUse& use = (*report.mutable_group_slots())[group_id];
    use.set_held_count(std::max(gateway.quota, gateway.running_count));
    use.set_demand(gateway.demand);
    gateway.has_reported = true;
    pb::ReportGatewayResponse response;
    allocator_.apply_report(now_ += 300ms, report,
                            std::ranges::all_of(gateways_, &Gateway::has_reported), response);
    if (!loses_response) gateway.quota = response.group_quotas().at(group_id);
  }

  SlotAllocator allocator_;
  std::array<Gateway, 3> gateways_;
  MonotonicTime now_;
};

TEST_P(SlotAllocatorTest, the_limit_holds_and_nobody_starves_through_losses_and_failovers) {
  std::mt19937 random(GetParam());
  for (size_t step = 0; step < 6000; ++step) {
    if (random() % 200 == 0) {
      allocator_ = {};
      for (Gateway& gateway : gateways_) gateway.has_reported = false;
    }
    Gateway& gateway = gateways_[step % gateways_.size()];
    if (random() % 20 == 0) gateway.demand = random() % (2 * GetParam() + 1);
    send_report(gateway, random() % 10 == 0);
    uint32_t running_count = 0;
    for (Gateway& other : gateways_) {
      if (other.running_count > 0 && random() % 4 == 0) --other.running_count;
      for (; other.running_count < std::min(other.quota, other.demand); ++other.running_count)
        ++other.started_count;
      running_count += other.running_count;
    }
    ASSERT_LE(running_count, GetParam()) << "step=" << step;
  }
  for (const Gateway& gateway : gateways_) EXPECT_GT(gateway.started_count, 100);
}

TEST_P(SlotAllocatorTest, the_only_busy_gateway_gets_all_slots_even_of_a_lost_one) {
  const auto run_rounds = [&](size_t gateway_count, size_t round_count) {
    for (size_t step = 0; step < round_count * gateway_count; ++step)
      send_report(gateways_[step % gateway_count]);
  };
  gateways_[2].demand = GetParam();
  run_rounds(3, 4);
  EXPECT_EQ(gateways_[2].quota, GetParam());
  gateways_[0].demand = GetParam();
  run_rounds(2, 20);
  EXPECT_EQ(gateways_[0].quota, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Limits, SlotAllocatorTest, testing::Values(1, 2, 10));

}  // namespace
}  // namespace nyala
