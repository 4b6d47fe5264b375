#include <gtest/gtest.h>

#include "master/console/cluster_report.h"
#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kReplicaBytes = ClusterModel::kReplicaBytes;

/// The parameter is the limited resource.
class CapacityTest : public testing::TestWithParam<std::string_view> {
 protected:
  ServerId add_server(uint64_t max_replica_count, const std::string& rack = "") {
    const ServerId server_id = model_.add_server(rack);
    const uint64_t limit_bytes = max_replica_count * kReplicaBytes;
    GetParam() == "memory" ? model_.set_limits(server_id, limit_bytes)
                           : model_.set_limits(server_id, 0, limit_bytes);
    return server_id;
  }

  int count_replicas(ServerId server_id) {
    return model_.compute_load().get_server(server_id).total.replica_count;
  }

  pb::TabletHealth get_health() {
    return assess_cluster_health(model_.get_catalog(), model_.get_view());
  }

  ClusterModel model_;
};

INSTANTIATE_TEST_SUITE_P(Resources, CapacityTest, testing::Values("memory", "disk space"));

TEST_P(CapacityTest, repair_stops_below_the_limit_and_continues_on_an_added_server) {
  const std::vector server_ids{add_server(90), add_server(90), add_server(90)};
  const ServerId lost_id = add_server(90);
  model_.create_table(100);
  ASSERT_TRUE(model_.run_until_idle());
  model_.kill_server(lost_id);
  ASSERT_TRUE(model_.run_until_idle(40s));
  for (const ServerId server_id : server_ids) {
    EXPECT_GE(count_replicas(server_id), 80);
    EXPECT_LE(count_replicas(server_id), 90);
    EXPECT_EQ(model_.get_view().get_server(server_id).exhausted_resource, GetParam());
  }
  add_server(90);
  ASSERT_TRUE(model_.run_until_idle());
  EXPECT_EQ(get_health().under_replicated_count(), 0);
  EXPECT_EQ(model_.get_view().get_server(server_ids[0]).exhausted_resource, "");
}

TEST_P(CapacityTest, balancing_spares_a_small_server_and_uses_the_others_of_its_rack) {
  model_.add_servers(6, 3);
  model_.create_table(160);
  ASSERT_TRUE(model_.run_until_idle());
  const ServerId small_id = add_server(10, "added");
  const ServerId large_id = add_server(1000, "added");
  ASSERT_TRUE(model_.run_until_idle());
  EXPECT_LT(count_replicas(small_id), 10);
  EXPECT_GE(count_replicas(large_id), 54);
}

TEST_P(CapacityTest, a_small_rack_takes_only_the_misplaced_tablets_that_fit) {
  model_.add_servers(4, 2);
  model_.create_table(100);
  ASSERT_TRUE(model_.run_until_idle());
  const ServerId small_id = add_server(50, "added");
  ASSERT_TRUE(model_.run_until_idle());
  EXPECT_LE(count_replicas(small_id), 50);
  EXPECT_GE(count_replicas(small_id), 40);
  EXPECT_EQ(get_health().misplaced_count(), 100 - count_replicas(small_id));
}

}  // namespace
}  // namespace nyala
