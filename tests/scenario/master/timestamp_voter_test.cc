// Schedules in which two majorities of the timestamp voters share only voter 2. Each breaks the
// order if one rule of docs/internals/timestamps.md is missing.
#include "scenario/master/separate_voters_fixture.h"

namespace nyala {
namespace {

/// Data server 0 reaches the voters 0 to 2, and data server 1 the voters 2 to 4.
class TimestampVoterTest : public SeparateVotersTest {
 protected:
  void separate_majorities() {
    disconnect_servers();
    connect_to_voters(get_data_server(0), {0, 1, 2});
    connect_to_voters(get_data_server(1), {2, 3, 4});
  }

  SimulatedNode& get_shared_voter() { return get_tserver(2); }

  void restore_shared_voter(std::shared_ptr<const DiskImage> image,
                            const std::set<size_t>& reachable_indexes) {
    // The frames that wait in its blocked links have its clock.
    cluster_->get_simulation().reset_connections(get_shared_voter().get_host_name());
    get_shared_voter().get_machine().cut_power();
    connect_to_voters(get_shared_voter(), reachable_indexes);
    restart_with_disk(get_shared_voter(), std::move(image));
  }
};

TEST_F(TimestampVoterTest, a_majority_reaches_a_result_that_only_one_voter_had) {
  separate_majorities();
  connect_to_voters(get_data_server(2), {0});
  advance_clocks(get_data_server(2));
  ASSERT_FALSE(take_snapshot(2));
  get_data_server(2).get_machine().kill_process();
  ASSERT_TRUE(take_snapshot(0));
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_write_does_not_share_a_fetch_that_has_its_votes) {
  separate_majorities();
  ASSERT_TRUE(write_row(1));
  cluster_->get_simulation().set_link_blocked(get_shared_voter().get_host_name(),
                                              get_data_server(1).get_host_name(), true);
  client_->collect_rows(tables_[1], {.aggregates = {{}}, .is_aggregation = true}, {},
                        [](const auto&) {});
  run_for(5ms);
  advance_clocks(get_data_server(0));
  ASSERT_TRUE(write_row(0));
  cluster_->get_simulation().schedule_task(
      5ms, [this] { connect_to_voters(get_data_server(1), {2, 3, 4}); });
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_write_above_the_fetch_of_its_client_is_issued_before_its_response) {
  const TableHandle table = create_table("replicated", kDataServerCount);
  ASSERT_TRUE(insert_rows(table, 0, 100));
  kill_masters();
  for (size_t index = 0; index < kDataServerCount; ++index) {
    connect_to_voters(get_data_server(index), {});
    advance_clocks(get_data_server(index));
  }
  cluster_->get_simulation().schedule_task(200ms,
                                           [this] { cluster_->get_simulation().unblock_links(); });
  ASSERT_TRUE(insert_rows(table, 100, 100));
  EXPECT_EQ(count_rows(table), 200);
}

TEST_F(TimestampVoterTest, a_restarted_voter_continues_above_its_votes) {
  separate_majorities();
  advance_clocks(get_data_server(0));
  ASSERT_TRUE(write_row(0));
  get_shared_voter().get_machine().kill_process();
  connect_to_voters(get_shared_voter(), {0});
  get_data_server(0).get_machine().kill_process();
  // Its fetch must get the first vote of the new process.
  get_data_server(1).get_machine().set_suspension(Suspension::kBothClocksStop);
  check_ok(get_shared_voter().start_server());
  ASSERT_TRUE(cluster_->wait_until_ready());
  run_for(10ms);
  get_data_server(1).get_machine().set_suspension(Suspension::kNone);
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_vote_waits_for_the_disk) {
  separate_majorities();
  for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().set_disk_hung(true);
  // The record of the second vote waits in memory, behind the write of the first.
  for (int round = 0; round < 2; ++round) {
    advance_clocks(get_data_server(0));
    take_snapshot(0);
  }
  get_data_server(0).get_machine().kill_process();
  for (size_t index = 0; index < kVoterCount; ++index) {
    get_tserver(index).get_machine().set_disk_hung(false);
    reboot_machine(get_tserver(index));
  }
  cluster_->get_simulation().unblock_links();
  run_for(10s);
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_restored_voter_abstains_until_it_has_the_clocks_of_all_others) {
  separate_majorities();
  const auto image = get_shared_voter().get_machine().save_disk();
  advance_clocks(get_data_server(0));
  ASSERT_TRUE(write_row(0));
  restore_shared_voter(image, {3, 4});
  run_for(10s);
  EXPECT_FALSE(write_row(1));
  connect_to_voters(get_shared_voter(), {0, 1, 3, 4});
  run_for(10s);
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_vote_from_before_the_restore_of_its_disk_does_not_count) {
  separate_majorities();
  const auto image = get_shared_voter().get_machine().save_disk();
  const SimulatedNode& fetcher = get_data_server(0);
  advance_clocks(fetcher);
  connect_to_voters(fetcher, {2});
  cluster_->get_simulation().schedule_task(20ms, [&] {
    set_suspended(fetcher, true);
    restore_shared_voter(image, {0, 1, 3, 4});
  });
  cluster_->get_simulation().schedule_task(10s, [&] {
    connect_to_voters(get_shared_voter(), {});
    connect_to_voters(fetcher, {0, 1});
    set_suspended(fetcher, false);
  });
  EXPECT_FALSE(take_snapshot(0));
  EXPECT_TRUE(write_row(1));
}

TEST_F(TimestampVoterTest, a_voter_that_has_missed_its_removal_completes_no_majority) {
  for (size_t index = 0; index < kDataServerCount; ++index) {
    set_server_mode(get_data_server(index), pb::SERVER_MODE_MAINTENANCE);
  }
  const SimulatedNode& successor = cluster_->add_tserver();
  // It learns of the new voters only from their votes.
  get_data_server(1).get_machine().set_suspension(Suspension::kBothClocksStop);
  isolate_server(get_shared_voter());
  run_for(5s);
  set_server_mode(get_shared_voter(), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(30s);
  ASSERT_TRUE(get_server_status(successor).has_timestamp_replica());
  ASSERT_FALSE(get_server_status(get_shared_voter()).has_timestamp_replica());
  separate_majorities();
  connect_to_voters(get_data_server(0), {0, 1});
  set_connected(get_data_server(0), successor, true);
  advance_clocks(get_data_server(0));
  ASSERT_TRUE(write_row(0));
  get_data_server(1).get_machine().set_suspension(Suspension::kNone);
  EXPECT_FALSE(take_snapshot(1));
  set_connected(get_data_server(1), successor, true);
  EXPECT_TRUE(write_row(1));
}

}  // namespace
}  // namespace nyala
