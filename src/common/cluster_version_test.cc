#include "common/cluster_version.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

TEST(ClusterVersionTest, negotiates_the_newest_common_version_at_both_ends) {
  EXPECT_EQ(negotiate_version({5, 6}, {5, 5}).value(), 5);
  EXPECT_EQ(negotiate_version({5, 5}, {5, 6}).value(), 5);
  EXPECT_EQ(negotiate_version({5, 7}, {6, 8}).value(), 7);
}

TEST(ClusterVersionTest, names_the_program_to_upgrade) {
  EXPECT_TRUE(negotiate_version({5, 5}, {6, 7}).error().message.ends_with("upgrade this program"));
  EXPECT_TRUE(negotiate_version({6, 7}, {5, 5}).error().message.ends_with("upgrade the peer"));
  EXPECT_TRUE(negotiate_version({5, 5}, {0, 4}).error().message.contains("runs Nyala 0.4,"));
}

}  // namespace
}  // namespace nyala
