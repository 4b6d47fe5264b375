#include "master/placement/failure_domains.h"

#include <gtest/gtest.h>

#include "master/console/cluster_report.h"
#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

uint32_t count_misplaced_tablets(const ClusterModel& model) {
  return assess_cluster_health(model.get_catalog(), model.get_view()).misplaced_count();
}

/// Returns the most voters that any tablet has in one rack or on one machine.
uint32_t count_max_voters(const ClusterModel& model,
                          uint32_t ServerLoad::* domain = &ServerLoad::rack_index) {
  ClusterLoad load = model.compute_load();
  uint32_t max_count = 0;
  for (const auto& [tablet_id, tablet] : model.get_catalog().get_tablets()) {
    std::map<uint32_t, uint32_t> counts;
    for (const ServerLoad* voter : load.list_voters(tablet.membership())) {
      max_count = std::max(max_count, ++counts[voter->*domain]);
    }
  }
  return max_count;
}

std::vector<ServerId> list_rack_servers(const ClusterModel& model, std::string_view rack) {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : model.get_catalog().get_servers()) {
    if (server.rack() == rack) server_ids.push_back(server_id);
  }
  return server_ids;
}

TEST(FailureDomains, reports_and_repairs_the_placement_after_a_rack_outage) {
  for (const uint32_t replication_factor : {3, 5, 7}) {
    ClusterModel model({.rack_repair_grace_period = 35s});
    model.add_servers(12, 3);
    model.create_table(90, replication_factor);
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(count_misplaced_tablets(model), 0);
    for (const ServerId id : list_rack_servers(model, "rack2")) model.kill_server(id);
    ASSERT_TRUE(model.run_until_idle(40s));
    EXPECT_EQ(count_misplaced_tablets(model), model.get_catalog().get_tablets().size());
    for (const ServerId id : list_rack_servers(model, "rack2")) model.restart_server(id);
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(count_max_voters(model), replication_factor / 2);
    EXPECT_EQ(count_misplaced_tablets(model), 0);
  }
}

class RackOutageTest : public testing::Test {
 protected:
  RackOutageTest() {
    model_.add_servers(12, 3);
    model_.create_table(40);
    EXPECT_TRUE(model_.run_until_idle());
    server_ids_ = list_rack_servers(model_, "rack2");
    for (const ServerId server_id : server_ids_) model_.kill_server(server_id);
  }

  void run_for(std::chrono::seconds duration) {
    for (; duration > 0s; --duration) model_.run_pass();
  }

  uint32_t count_under_replicated_tablets() const {
    return assess_cluster_health(model_.get_catalog(), model_.get_view()).under_replicated_count();
  }

  ClusterModel model_;
  std::vector<ServerId> server_ids_;
};

TEST_F(RackOutageTest, repair_starts_after_15_minutes) {
  run_for(15min);
  EXPECT_EQ(model_.get_copy_count(), 0);
  ASSERT_TRUE(model_.run_until_idle());
  EXPECT_EQ(count_under_replicated_tablets(), 0);
}

TEST_F(RackOutageTest, a_rack_whose_servers_return_one_by_one_needs_no_copy) {
  run_for(10min);
  for (const ServerId server_id : server_ids_) {
    model_.restart_server(server_id);
    run_for(8s);
  }
  ASSERT_TRUE(model_.run_until_idle());
  EXPECT_EQ(model_.get_copy_count(), 0);
}

TEST_F(RackOutageTest, a_server_that_does_not_return_with_its_rack_gets_the_short_grace_period) {
  run_for(2min);
  for (const ServerId server_id : server_ids_ | std::views::drop(1)) {
    model_.restart_server(server_id);
  }
  run_for(60s);
  EXPECT_EQ(count_under_replicated_tablets(), 0);
}

TEST(FailureDomains, a_rack_outage_delays_no_repair_of_a_server_in_another_rack) {
  ClusterModel model;
  model.add_servers(15, 5);
  model.create_table(30, 5);
  ASSERT_TRUE(model.run_until_idle());
  for (const ServerId id : list_rack_servers(model, "rack2")) model.kill_server(id);
  const ServerId lost_id = list_rack_servers(model, "rack0").front();
  const int replica_count = model.compute_load().get_server(lost_id).total.replica_count;
  model.kill_server(lost_id);
  ASSERT_TRUE(model.run_until_idle(40s));
  EXPECT_EQ(model.compute_load().get_server(lost_id).total.replica_count, 0);
  EXPECT_EQ(model.get_copy_count(), replica_count);
}

TEST(FailureDomains, uses_an_added_rack_with_one_copy_per_tablet) {
  for (const size_t added_count : {1, 4}) {
    ClusterModel model;
    model.add_servers(8, 2);
    model.create_table(200);
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(count_misplaced_tablets(model), 0);
    const size_t initial_copy_count = model.get_copy_count();
    for (size_t count = 0; count < added_count; ++count) model.add_server("added");
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(count_max_voters(model), 1);
    EXPECT_LE(model.get_copy_count() - initial_copy_count, 220);
  }
}

TEST(FailureDomains, repairs_a_balanced_cluster_whose_rack_labels_change) {
  ClusterModel model;
  model.add_servers(9, 3);
  model.create_table(90);
  ASSERT_TRUE(model.run_until_idle());
  const ServerId first_id = list_rack_servers(model, "rack0").front();
  model.set_rack(list_rack_servers(model, "rack1").front(), "rack0");
  model.set_rack(first_id, "rack1");
  EXPECT_GT(count_misplaced_tablets(model), 0);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(count_max_voters(model), 1);
}

TEST(FailureDomains, spreads_replicas_over_the_machines_of_one_rack) {
  ClusterModel model;
  for (const char* host : {"a", "a", "b", "b"}) model.add_server("rack", host);
  model.create_table(40);
  ASSERT_TRUE(model.run_until_idle());
  model.add_server("rack", "c");
  EXPECT_EQ(count_misplaced_tablets(model), model.get_catalog().get_tablets().size());
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(count_max_voters(model, &ServerLoad::host_index), 1);
}

TEST(FailureDomains, shares_a_machine_rather_than_give_a_rack_the_majority) {
  ClusterModel model;
  model.add_servers(4, 1);
  model.add_server("rack1", "shared");
  model.add_server("rack1", "shared");
  model.add_server("rack2");
  model.create_table(20, 5);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(count_max_voters(model), 2);
}

TEST(FailureDomains, reports_no_violation_while_balancing) {
  ClusterModel model;
  model.add_servers(4, 4);
  model.create_table(40);
  ASSERT_TRUE(model.run_until_idle());
  model.add_servers(4, 4);
  for (int pass = 0; pass < 100; ++pass) {
    model.run_pass();
    ASSERT_EQ(count_misplaced_tablets(model), 0);
  }
  EXPECT_GT(model.get_copy_count(), 0);
}

TEST(FailureDomains, converges_on_random_topologies_despite_master_elections) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const auto draw_label = [&](uint64_t count) {
      return fmt::format("label{}", random.draw_uint64() % count);
    };
    ClusterModel model;
    std::vector<ServerId> server_ids(7 + seed % 8);
    for (ServerId& server_id : server_ids) {
      server_id = model.add_server(draw_label(1 + seed % 3), draw_label(6));
    }
    model.create_table(25, 1 + seed % 7);
    ASSERT_TRUE(model.run_until_idle()) << seed;
    for (const ServerId id : server_ids) model.set_rack(id, draw_label(1 + seed % 5));
    for (int pass = 0; pass < 30; ++pass) {
      model.run_pass();
      if (random.draw_fraction() < 0.2) model.reset_reconciler_state();
    }
    ASSERT_TRUE(model.run_until_idle()) << seed;
    EXPECT_EQ(count_misplaced_tablets(model), 0) << seed;
  }
}

}  // namespace
}  // namespace nyala
