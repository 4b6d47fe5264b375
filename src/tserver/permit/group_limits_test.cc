#include "tserver/permit/group_limits.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/resource_group.h"
#include "protocol/resource_group.pb.h"

namespace nyala {
namespace {

TEST(GroupLimitsTest, running_reads_keep_their_slots_across_updates) {
  pb::ResourceGroups definitions;
  pb::ResourceGroup& definition = *definitions.add_groups();
  definition.set_name("a");
  definition.set_concurrency(2);
  GroupLimits groups;
  groups.update_groups(definitions);
  const ReadLimits limits{.group = {get_resource_group_id("a")}, .concurrency = 2};
  std::vector slots = {check_ok(groups.acquire_slot(limits)),
                       check_ok(groups.acquire_slot(limits))};
  groups.update_groups(definitions);
  EXPECT_EQ(groups.acquire_slot(limits).error().code, ErrorCode::kResourceExhausted);
  EXPECT_TRUE(groups.acquire_slot({}));
  slots.pop_back();
  EXPECT_TRUE(groups.acquire_slot(limits));
}

}  // namespace
}  // namespace nyala
