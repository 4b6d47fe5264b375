#include "master/placement/timestamp_placement.h"

#include <gtest/gtest.h>

#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Returns the number of timestamp voters in each rack that has one, in descending order.
std::vector<size_t> count_voters_by_rack(const ClusterModel& model) {
  ClusterLoad load = model.compute_load();
  std::map<uint32_t, size_t> counts;
  for (const ServerLoad* voter :
       load.list_voters(model.get_catalog().get_timestamp_tablet().membership())) {
    ++counts[voter->rack_index];
  }
  auto sorted_counts = counts | std::views::values | std::ranges::to<std::vector>();
  std::ranges::sort(sorted_counts, std::greater());
  return sorted_counts;
}

TEST(TimestampPlacementTest, no_rack_of_three_gets_a_majority_when_racks_start_in_turn) {
  using Counts = std::vector<size_t>;
  const std::pair<Counts, Counts> cases[] = {{{6}, {5}},
                                             {{6, 6}, {3, 2}},
                                             {{6, 1, 1}, {1, 1, 1}},
                                             {{6, 2, 1}, {2, 2, 1}},
                                             {{6, 6, 6}, {2, 2, 1}},
                                             {{6, 1, 1, 1, 1}, {1, 1, 1, 1, 1}}};
  for (const auto& [rack_sizes, expected_counts] : cases) {
    ClusterModel model;
    for (size_t rack = 0; rack < rack_sizes.size(); ++rack) {
      for (size_t count = 0; count < rack_sizes[rack]; ++count)
        model.add_server(std::to_string(rack));
      ASSERT_TRUE(model.run_until_idle(30s));
    }
    EXPECT_EQ(count_voters_by_rack(model), expected_counts);
  }
}

TEST(TimestampPlacementTest, shares_machines_rather_than_give_a_rack_a_majority) {
  ClusterModel model;
  for (size_t count = 0; count < 3; ++count) {
    model.add_server("large");
    model.add_server("first", "first-host");
    model.add_server("second", "second-host");
  }
  ASSERT_TRUE(model.run_until_idle(30s));
  EXPECT_EQ(count_voters_by_rack(model).front(), 2);
}

TEST(TimestampPlacementTest, no_two_voters_of_a_large_cluster_share_a_tablet) {
  for (const size_t server_count : {30, 60, 100}) {
    ClusterModel model;
    model.add_servers(server_count, 3);
    model.create_table(20 * server_count);
    ASSERT_TRUE(model.run_until_idle(60s));
    EXPECT_EQ(count_voters_by_rack(model), (std::vector<size_t>{2, 2, 1}));
    ClusterLoad load = model.compute_load();
    const ServerList voters =
        load.list_voters(model.get_catalog().get_timestamp_tablet().membership());
    for (const pb::TabletRecord& tablet : model.get_catalog().get_tablets() | std::views::values) {
      const auto is_replica = [&](const ServerLoad* voter) {
        return find_member(tablet.membership(), voter->server_id) != nullptr;
      };
      ASSERT_LE(std::ranges::count_if(voters, is_replica), 1) << "server_count=" << server_count;
    }
  }
}

TEST(TimestampPlacementTest, new_servers_in_known_racks_change_no_voter) {
  ClusterModel model;
  model.add_servers(9, 3);
  ASSERT_TRUE(model.run_until_idle());
  model.add_servers(60, 3);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(model.get_catalog().get_timestamp_tablet().membership().index(), 0);
}

}  // namespace
}  // namespace nyala
