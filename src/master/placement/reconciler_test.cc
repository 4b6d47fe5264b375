#include "master/placement/reconciler.h"

#include <gtest/gtest.h>

#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

struct Spread {
  int min = INT_MAX;
  int max = 0;
};

Spread measure_spread(const ClusterModel& model, int (*get_count)(const ServerLoad&)) {
  Spread spread;
  ClusterLoad load = model.compute_load();
  for (const ServerLoad* server : load.list_assignable_servers()) {
    spread = {std::min(spread.min, get_count(*server)), std::max(spread.max, get_count(*server))};
  }
  return spread;
}

int count_replicas(const ServerLoad& server) { return server.total.replica_count; }
int count_leaders(const ServerLoad& server) { return server.total.leader_count; }
int count_peers(const ServerLoad& server) { return static_cast<int>(server.peer_ids.size()); }

void expect_within_a_tenth(const ClusterModel& model, double tablets_per_server) {
  for (const auto& [get_count, mean] :
       {std::pair(count_replicas, 3 * tablets_per_server), {count_leaders, tablets_per_server}}) {
    const Spread spread = measure_spread(model, get_count);
    EXPECT_GE(spread.min, std::floor(0.9 * mean));
    EXPECT_LE(spread.max, std::ceil(1.1 * mean));
  }
}

/// Returns the fewest racks that the replicas of any tablet span.
size_t count_fewest_racks(const ClusterModel& model) {
  ClusterLoad load = model.compute_load();
  size_t fewest_count = SIZE_MAX;
  for (const auto& [tablet_id, tablet] : model.get_catalog().get_tablets()) {
    std::set<uint32_t> racks;
    for (const ServerLoad* voter : load.list_voters(tablet.membership())) {
      racks.insert(voter->rack_index);
    }
    fewest_count = std::min(fewest_count, racks.size());
  }
  return fewest_count;
}

TEST(ClusterView, ignores_the_term_of_a_former_member_when_it_looks_for_the_leader) {
  constexpr TabletId kTabletId{5};
  constexpr ServerId kLeaderId{1};
  ClusterView view({}, {});
  for (const ServerId server_id : {kLeaderId, ServerId{2}}) {
    pb::HeartbeatRequest request;
    request.set_server_id(server_id.value);
    request.set_sequence(1);
    request.set_is_full_report(true);
    pb::TabletReport& report = *request.add_tablets();
    report.set_tablet_id(kTabletId.value);
    report.set_state(pb::REPLICA_STATE_RUNNING);
    report.set_term(server_id.value);
    report.set_is_leader(server_id == kLeaderId);
    *report.mutable_membership() = convert_to_message(Configuration{{7}, {{kLeaderId}}});
    view.apply_heartbeat(request);
  }
  const ReplicaView* leader = view.find_leader(view.get_tablet(kTabletId));
  ASSERT_NE(leader, nullptr);
  EXPECT_EQ(leader->server_id, kLeaderId);
}

TEST(ReconcilerTest, places_whole_rounds_exactly_evenly_within_the_copyset_width) {
  for (const uint32_t width : {4, 8, 10, 12, 58}) {
    ClusterModel model({.copyset_width = width});
    model.add_servers(60);
    model.create_table(3000);
    model.run_pass();
    EXPECT_EQ(measure_spread(model, count_replicas).max, 150);
    EXPECT_EQ(measure_spread(model, count_leaders).max, 50);
    EXPECT_EQ(measure_spread(model, count_peers).max, width);
  }
}

TEST(ReconcilerTest, places_any_number_of_tablets_so_that_no_copy_follows) {
  for (const size_t server_count : {3, 4, 5, 6, 7, 11}) {
    ClusterModel model;
    model.add_servers(server_count);
    for (const uint32_t tablet_count : {1, 1, 2, 5, 13, 48, 3, 100}) {
      model.create_table(tablet_count);
      ASSERT_TRUE(model.run_until_idle());
    }
    EXPECT_EQ(model.get_copy_count(), 0) << server_count;
    expect_within_a_tenth(model, 173.0 / static_cast<double>(server_count));
  }
}

TEST(ReconcilerTest, places_every_replication_factor_on_distinct_servers) {
  for (const uint32_t replication_factor : {1, 2, 5, 7}) {
    ClusterModel model;
    model.add_servers(7);
    model.create_table(30, replication_factor);
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(count_fewest_racks(model), replication_factor);
  }
}

TEST(ReconcilerTest, plans_a_split_only_after_the_removal_of_a_surplus_voter) {
  ClusterModel model;
  model.add_servers(3);
  model.create_table(1, 2);
  ASSERT_TRUE(model.run_until_idle());
  pb::TableChange change;
  change.set_table_name(model.get_catalog().get_table_ids().begin()->first);
  change.set_set_replication_factor(1);
  model.change_table(change);
  change.set_set_tablet_count(2);
  model.change_table(change);
  for (int pass = 0; pass < 20; ++pass) {
    if (!model.run_pass().update.planned_split_ids().empty()) break;
  }
  const auto& tablets = model.get_catalog().get_tablets();
  ASSERT_EQ(tablets.size(), 3);
  EXPECT_EQ(tablets.rbegin()->second.membership().members_size(), 1);
}

TEST(ReconcilerTest, keeps_replicas_in_different_racks_through_repair_and_growth) {
  for (const size_t rack_count : {3, 4, 10}) {
    ClusterModel model;
    model.add_servers(60, rack_count);
    model.create_table(1200);
    ASSERT_TRUE(model.run_until_idle());
    EXPECT_EQ(measure_spread(model, count_replicas).max, 60);
    EXPECT_LE(measure_spread(model, count_peers).max, 12);
    model.kill_server(model.get_catalog().get_servers().begin()->first);
    model.add_servers(rack_count + 1, rack_count);
    ASSERT_TRUE(model.run_until_idle(40s));
    EXPECT_EQ(count_fewest_racks(model), 3);
  }
}

TEST(ReconcilerTest, converges_when_uneven_racks_prevent_an_even_load) {
  ClusterModel model;
  model.add_servers(6, 3);
  model.create_table(120);
  ASSERT_TRUE(model.run_until_idle());
  model.add_servers(4, 1);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(count_fewest_racks(model), 3);
  EXPECT_GE(measure_spread(model, count_replicas).min, 18);
}

TEST(ReconcilerTest, two_racks_both_hold_every_tablet) {
  ClusterModel model;
  model.add_servers(8, 2);
  model.create_table(83);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(count_fewest_racks(model), 2);
}

TEST(ReconcilerTest, balances_added_servers_with_few_more_copies_than_needed) {
  for (const size_t added_count : {1, 6, 30}) {
    ClusterModel model;
    model.add_servers(30);
    model.create_table(1500);
    ASSERT_TRUE(model.run_until_idle());
    model.add_servers(added_count);
    ASSERT_TRUE(model.run_until_idle());
    const double tablets_per_server = 1500.0 / static_cast<double>(30 + added_count);
    expect_within_a_tenth(model, tablets_per_server);
    EXPECT_LE(model.get_copy_count(), 1.05 * 3 * tablets_per_server * added_count);
  }
}

TEST(ReconcilerTest, repairs_the_tablets_with_the_fewest_replicas_first_within_the_copy_limit) {
  ClusterModel model({.max_copies_per_server = 1});
  model.add_servers(8);
  model.create_table(80, 5);
  ASSERT_TRUE(model.run_until_idle());
  const pb::Membership first = model.get_catalog().get_tablets().rbegin()->second.membership();
  const ServerId killed_ids[] = {{first.members(0).server_id()}, {first.members(1).server_id()}};
  for (const ServerId server_id : killed_ids) model.kill_server(server_id);
  std::vector<PlannedCommand> additions;
  for (int pass = 0; pass < 100 && additions.empty(); ++pass) {
    for (const PlannedCommand& planned : model.run_pass().commands) {
      if (planned.command.change_membership().has_add_learner()) additions.push_back(planned);
    }
  }
  ASSERT_FALSE(additions.empty());
  std::set<uint64_t> target_ids;
  size_t urgent_count = 0;
  for (const PlannedCommand& planned : additions) {
    EXPECT_TRUE(
        target_ids.insert(planned.command.change_membership().add_learner().server_id()).second);
    const auto& tablet = model.get_catalog().get_tablets().at({planned.command.tablet_id()});
    urgent_count += find_member(tablet.membership(), killed_ids[0]) &&
                    find_member(tablet.membership(), killed_ids[1]);
  }
  EXPECT_GT(2 * urgent_count, additions.size());
}

TEST(ReconcilerTest, limits_the_copies_that_the_servers_of_one_machine_receive_together) {
  ClusterModel model;
  const ServerId lost_id = model.add_server("", "shared");
  for (size_t count = 1; count < 20; ++count) model.add_server("", "shared");
  model.create_table(400);
  ASSERT_TRUE(model.run_until_idle());
  model.kill_server(lost_id);
  while (model.get_copy_count() == 0) model.run_pass();
  EXPECT_EQ(model.get_copy_count(), 16);
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_EQ(model.compute_load().get_server(lost_id).total.replica_count, 0);
}

TEST(ReconcilerTest, leaves_a_tablet_without_a_majority_alone) {
  ClusterModel model;
  model.add_servers(5);
  model.create_table(1);
  ASSERT_TRUE(model.run_until_idle());
  const pb::Membership membership = model.get_catalog().get_tablets().begin()->second.membership();
  model.kill_server({membership.members(0).server_id()});
  model.kill_server({membership.members(1).server_id()});
  for (int pass = 0; pass < 100; ++pass) EXPECT_TRUE(model.run_pass().commands.empty());
}

TEST(ReconcilerTest, repairs_a_cluster_of_600_servers_and_30000_tablets) {
  ClusterModel model({.repair_grace_period = 4s});
  model.add_servers(600, 20);
  model.create_table(30'000);
  ASSERT_TRUE(model.run_until_idle(2s));
  EXPECT_EQ(measure_spread(model, count_peers).max, MasterOptions().copyset_width);
  const ServerId killed_id = model.get_catalog().get_servers().begin()->first;
  model.kill_server(killed_id);
  ASSERT_TRUE(model.run_until_idle(6s));
  EXPECT_EQ(model.compute_load().get_server(killed_id).total.replica_count, 0);
  EXPECT_EQ(count_fewest_racks(model), 3);
  expect_within_a_tenth(model, 30'000.0 / 599);
}

}  // namespace
}  // namespace nyala
