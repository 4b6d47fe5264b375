// Each way in which a request learns of a fence, or of the replacement of the timestamp tablet.
#include "scenario/master/separate_voters_fixture.h"

namespace nyala {
namespace {

class FencedRequestTest : public SeparateVotersTest {
 protected:
  void wait_for_failures() { run_for(options_.master.repair_grace_period + 10s); }

  /// Drops the table without its servers, which then reach everything but the masters.
  void drop_with_fence(const TableHandle& table, std::initializer_list<size_t> data_indexes) {
    for (const size_t index : data_indexes) isolate_server(get_data_server(index));
    wait_for_failures();
    for (const size_t index : data_indexes)
      NYALA_CHECK(declare_server_lost(get_data_server(index)));
    pb::TableChange drop;
    drop.set_table_id(table->id.value);
    drop.mutable_drop_table();
    check_ok(change_table(drop));
    for (const size_t index : data_indexes) {
      cluster_->get_simulation().reset_connections(get_data_server(index).get_host_name());
    }
    kill_masters();
    cluster_->get_simulation().unblock_links();
  }

  /// The voters 0 to 2 keep running, and only clients reach them.
  void lose_timestamp_majority() {
    for (const size_t index : {0, 1, 2}) {
      isolate_server(get_tserver(index));
      set_server_mode(get_tserver(index), pb::SERVER_MODE_ACTIVE);
    }
    wait_for_failures();
  }
};

// Its clock stays below an issued timestamp, so the read needs a fetch only for the fence.
TEST_F(FencedRequestTest, a_latest_read_fetches_although_its_timestamp_is_issued) {
  const Timestamp timestamp = check_ok(insert_rows(tables_[0], 0, 1));
  ASSERT_EQ(count_rows(tables_[0], {Snapshot{add_duration(timestamp, 450ms)}}), 1);
  get_data_server(0).get_machine().set_suspension(Suspension::kBothClocksStop);
  drop_with_fence(tables_[0], {0});
  get_data_server(0).get_machine().set_suspension(Suspension::kNone);
  replace_client();
  EXPECT_FALSE(count_rows(tables_[0]));
}

TEST_F(FencedRequestTest, a_scan_forwards_the_fence_epoch_of_its_client) {
  drop_with_fence(table_, {0, 1, 2});
  for (size_t index = 0; index < kDataServerCount; ++index) isolate_server(get_data_server(index));
  run_for(100ms);
  EXPECT_FALSE(count_rows(table_));
}

class UnreachableVoterTest : public FencedRequestTest,
                             public testing::WithParamInterface<size_t> {};

// One parameter is the leader, the only voter that knows at once that the record has committed.
TEST_P(UnreachableVoterTest, the_other_voters_report_a_fence_as_soon_as_they_have_logged_it) {
  drop_with_fence(tables_[0], {0});
  get_tserver(GetParam()).get_machine().cut_power();
  replace_client();
  EXPECT_FALSE(count_rows(tables_[0]));
}

INSTANTIATE_TEST_SUITE_P(voters, UnreachableVoterTest, testing::Range<size_t>(0, 5));

TEST_F(FencedRequestTest, a_single_voter_acknowledges_no_write_after_its_copy_has_taken_over) {
  const SimulatedNode& original = get_data_server(0);
  const auto image = original.get_machine().save_disk();
  Client writer(cluster_->create_client_environment("writer"),
                {.master_addresses = cluster_->get_master_addresses()});
  WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
  batch.rows.columns[0].append_int64(1);
  std::optional<bool> is_acknowledged;
  check_ok(writer.create_session()->submit_write(
      tables_[0], {&batch, 1}, {},
      [&](const WriteResult& result) { is_acknowledged = !result.error; }));
  const auto get_fetch_count = [&] { return original.get_metric("nyala_timestamp_fetches_total"); };
  ASSERT_TRUE(
      wait_until([&, fetch_count = get_fetch_count()] { return get_fetch_count() > fetch_count; }));
  const std::array machines{&original.get_machine(),
                            &cluster_->get_simulation().get_machine("writer")};
  for (SimulatedMachine* machine : machines) machine->set_suspension(Suspension::kBothClocksStop);

  SimulatedNode& copy = cluster_->add_tserver();
  restart_with_disk(copy, image);
  run_for(20s);
  ASSERT_GT(trust_disk(copy), 0);
  ASSERT_EQ(count_rows(tables_[0]), 0);
  cluster_->get_simulation().reset_connections(get_master(0).get_host_name());
  kill_masters();
  for (SimulatedMachine* machine : machines) machine->set_suspension(Suspension::kNone);
  ASSERT_TRUE(wait_until([&] { return is_acknowledged.has_value(); }));
  EXPECT_FALSE(*is_acknowledged);
}

TEST_F(FencedRequestTest, a_truncation_replaces_no_tablet_before_the_fence_has_committed) {
  isolate_server(get_data_server(0));
  // The voters still vote, but have no leader.
  for (size_t index = 0; index < kVoterCount; ++index) {
    connect_to_voters(get_tserver(index), {});
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
  }
  wait_for_failures();
  set_server_mode(get_data_server(0), pb::SERVER_MODE_DECOMMISSIONING);
  pb::TableChange truncation;
  truncation.set_table_id(tables_[0]->id.value);
  truncation.mutable_truncate_table();
  ASSERT_FALSE(change_table(truncation, 5s));
  ASSERT_FALSE(run_tablet_recovery().tablets().empty());
  run_for(20s);
  EXPECT_FALSE(check_ok(get_table(tables_[0]->name)).is_ready());

  for (size_t index = 0; index < kVoterCount; ++index) {
    set_disconnected(get_tserver(index), cluster_->get_masters(), false);
  }
  EXPECT_TRUE(check_ok(get_table(tables_[0]->name, 30s)).is_ready());
}

TEST_F(FencedRequestTest, a_scan_does_not_use_a_snapshot_from_the_replaced_timestamp_tablet) {
  lose_timestamp_majority();
  for (const size_t index : {0, 1, 2})
    get_tserver(index).get_machine().set_clock_drift({-500'000, -500'000});
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  run_for(10s);
  // The leader fetches for a write to one server, so the client keeps the former voters.
  ASSERT_TRUE(insert_rows(table_, row_count_, 1));
  EXPECT_EQ(count_rows(table_), row_count_ + 1);
}

TEST_F(FencedRequestTest, a_new_timestamp_tablet_starts_above_a_clock_that_only_the_catalog_has) {
  SimulatedNode& reporter = get_data_server(0);
  set_server_mode(reporter, pb::SERVER_MODE_MAINTENANCE);
  for (const size_t index : {3, 4}) set_server_mode(get_tserver(index), pb::SERVER_MODE_ACTIVE);
  isolate_server(reporter);
  lose_timestamp_majority();
  connect_to_voters(reporter, {0, 1, 2});
  advance_clocks(reporter);
  ASSERT_TRUE(write_row(0));
  ASSERT_TRUE(run_tablet_recovery().has_timestamp_tablet());
  run_for(5s);

  // They have reported their clocks, and now receive neither a command nor a heartbeat's response.
  const std::array survivors{&get_tserver(3), &get_tserver(4), &get_data_server(1),
                             &get_data_server(2)};
  for (SimulatedNode* node : survivors) node->get_machine().set_paused(true);
  set_disconnected(reporter, cluster_->get_masters(), false);
  ASSERT_TRUE(wait_for_status(
      [](const auto& status) { return status.timestamp_tablet().members_size() == 3; }, 5s));
  kill_masters();
  reporter.get_machine().kill_process();
  for (SimulatedNode* node : survivors) {
    node->get_machine().kill_process();
    check_ok(node->start_server());
  }
  check_ok(get_master(0).start_server());
  run_for(20s);
  EXPECT_TRUE(write_row(1));
}

}  // namespace
}  // namespace nyala
