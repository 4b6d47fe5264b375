// The replacement of servers that are lost, and of those that exchange their disks.
#include <algorithm>
#include <set>

#include "client/cluster_check.h"
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

using RepairTest = DiskTest;

TEST_F(RepairTest, a_server_that_has_rebooted_receives_the_replicas_of_a_dead_one) {
  start_cluster(1, 4);
  table_ = create_table("events", 8);
  add_rows();
  for (SimulatedNode& node : cluster_->get_tservers()) reboot_machine(node);
  ASSERT_TRUE(wait_until_healthy());
  get_tserver(3).get_machine().cut_power();
  ASSERT_TRUE(wait_until_healthy());
  get_tserver(2).get_machine().cut_power();
  EXPECT_EQ(count_rows(table_), row_count_);
}

TEST_F(RepairTest, two_identities_of_one_server_never_both_vote) {
  options_.master.repair_grace_period = 5s;
  start_cluster(1, 3);
  table_ = create_table("events", 4);
  SimulatedNode& node = get_tserver(2);
  const auto has_voters_with_one_address = [&] {
    return std::ranges::any_of(check_ok(get_table("events")).tablets(), [](const auto& tablet) {
      std::set<Address> addresses;
      return std::ranges::any_of(tablet.replicas(), [&](const pb::Member& member) {
        return !member.is_learner() && !addresses.insert(member.address()).second;
      });
    });
  };
  node.get_machine().kill_process();
  const auto first_disk = node.get_machine().save_disk();
  restart_with_disk(node, nullptr);
  ASSERT_TRUE(wait_until_healthy());
  restart_with_disk(node, first_disk);
  for (const MonotonicTime deadline = get_time() + 20s; get_time() < deadline;) {
    ASSERT_FALSE(has_voters_with_one_address());
  }
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(RepairTest, no_tablet_is_placed_on_two_identities_of_one_server) {
  start_cluster(1, 3);
  SimulatedNode& node = get_tserver(2);
  node.get_machine().kill_process();
  const auto first_disk = node.get_machine().save_disk();
  restart_with_disk(node, nullptr);
  run_for(1s);
  restart_with_disk(node, first_disk);
  run_for(200ms);
  ASSERT_TRUE(change_table(make_create_table("events", 8)));
  for (const pb::ServerStatus& server : get_status().servers()) {
    EXPECT_TRUE(server.replica_count() == 0 || server.replica_count() == 8)
        << server.replica_count();
  }
}

TEST_F(RepairTest, a_check_passes_while_replicas_move) {
  start_cluster(1, 4);
  table_ = create_table("events", 24);
  add_rows();
  ASSERT_TRUE(wait_until_healthy());
  Environment& environment = cluster_->create_client_environment("checker");
  // Some replicas move between the listing and the requests for their checksums.
  cluster_->get_simulation().set_send_delay("checker", 200ms, 1.0);
  for (size_t round = 0; round < 40; ++round) {
    pb::SetServerModeRequest request;
    request.set_address(get_tserver(round / 2 % 4).get_address());
    request.set_mode(round % 2 == 0 ? pb::SERVER_MODE_DECOMMISSIONING : pb::SERVER_MODE_ACTIVE);
    cluster_->get_simulation().schedule_task(round * 20ms, [this, request] {
      client_->get_master_client().send_call(kSetServerModeMethod, request, 5s, [](const auto&) {});
    });
    const auto checks = check_ok(
        check_cluster(environment, {.master_addresses = cluster_->get_master_addresses()}));
    ASSERT_EQ(checks.at(0).problems, std::vector<std::string>());
    ASSERT_EQ(checks.at(0).row_count, row_count_);
  }
}

/// The parameter is the index of the lost participant. The first one is the home.
class LostParticipantTest : public DiskTest,
                            public testing::WithParamInterface<std::pair<size_t, bool>> {};

INSTANTIATE_TEST_SUITE_P(Indexes, LostParticipantTest,
                         testing::Values(std::pair(0, false), std::pair(2, false),
                                         std::pair(0, true)));

TEST_P(LostParticipantTest, dropping_its_table_does_not_split_a_transaction) {
  options_.master.repair_grace_period = 1h;
  options_.master.balance_delay = 1h;
  start_cluster(1, 3);
  add_timestamp_servers();
  const std::vector<std::string> names = {"first", "second", "third"};
  std::vector<SimulatedNode*> nodes;
  std::unique_ptr<Transaction> transaction = client_->create_transaction();
  for (const std::string& name : names) {
    const TableHandle table = create_replicated_table(name, 1);
    ASSERT_TRUE(insert_rows(table, 0, 1));
    nodes.push_back(&*std::ranges::find(cluster_->get_tservers(), table->tablets[0].replicas[0],
                                        &SimulatedNode::get_address));
    WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
    batch.rows.columns[0].append_int64(1);
    ASSERT_TRUE(transaction->add_writes(table, batch));
  }
  ASSERT_EQ(std::set(nodes.begin(), nodes.end()).size(), 3);

  // All three vote, and only the second gets the commit.
  nodes[1]->get_machine().set_paused(true);
  bool has_finished = false;
  transaction->commit_writes({.timeout = 3s}, [&](const auto&) { has_finished = true; });
  run_for(50ms);
  const auto set_replies_blocked = [&](bool is_blocked) {
    for (const SimulatedNode* node : {nodes[0], nodes[2]}) {
      cluster_->get_simulation().set_link_blocked(node->get_host_name(), "client", is_blocked);
    }
  };
  set_replies_blocked(true);
  nodes[1]->get_machine().set_paused(false);
  run_for(50ms);
  nodes[0]->get_machine().set_paused(true);
  nodes[2]->get_machine().set_paused(true);
  set_replies_blocked(false);
  run_for(50ms);
  nodes[0]->get_machine().kill_process();
  nodes[2]->get_machine().kill_process();
  ASSERT_TRUE(wait_until([&] { return has_finished; }));
  transaction.reset();
  client_.emplace(cluster_->create_client_environment("reader"),
                  ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  ASSERT_EQ(count_rows(open_table("second")), 2);

  const auto [lost_index, is_lost_later] = GetParam();
  if (is_lost_later) {
    check_ok(nodes[lost_index]->start_server());
    run_for(5min);
  }
  restart_with_disk(*nodes[lost_index], nullptr);
  pb::TableChange drop;
  drop.set_table_name(names[lost_index]);
  drop.mutable_drop_table();
  ASSERT_TRUE(change_table(drop));
  run_for(5min);  // Longer than a tablet keeps a commit that it has forgotten.
  ASSERT_TRUE(insert_rows(open_table("second"), 2, 1));
  nodes[1]->get_machine().kill_process();
  const size_t surviving_index = 2 - lost_index;
  check_ok(nodes[surviving_index]->start_server());
  run_for(20s);
  check_ok(nodes[1]->start_server());
  EXPECT_EQ(count_rows(open_table(names[surviving_index])), 2);
}

}  // namespace
}  // namespace nyala
