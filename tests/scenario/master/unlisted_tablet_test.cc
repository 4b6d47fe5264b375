// Recovered masters have missed the creation, move or replacement of tablets.
#include "client/master_call.h"
#include "common/version_gate.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/version_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class UnlistedTabletTest : public MasterTest {
 protected:
  UnlistedTabletTest() { options_.master.balance_delay = 1h; }

  void save_master_image() {
    run_for(2s);
    image_ = get_master(0).get_machine().save_disk();
  }

  void recover_master() {
    get_master(0).get_machine().cut_power();
    cluster_->get_master_options().recovery_incarnation = 2;
    restart_with_disk(get_master(0), image_);
    cluster_->get_master_options().recovery_incarnation.reset();
    client_.emplace(cluster_->create_client_environment("reader"),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
    run_for(10s);
  }

  static pb::TableChange make_truncation() {
    pb::TableChange change;
    change.set_table_name("events");
    change.mutable_truncate_table();
    return change;
  }

  pb::ChangeCatalogRequest make_rewrite(pb::TableChange creation) {
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.add_changes()->set_table_name("events");
    request.mutable_changes(0)->mutable_drop_table();
    creation.mutable_create_table()->set_is_rewrite(true);
    *request.add_changes() = std::move(creation);
    return request;
  }

  void rewrite_table(pb::TableChange creation, int64_t row_count) {
    check_ok(run_call(kChangeCatalogMethod, make_rewrite(std::move(creation))));
    check_ok(insert_rows(open_table("events"), 0, row_count));
  }

  void stage_rewrite() {
    pb::ChangeCatalogRequest request = make_rewrite(make_create_table("events", 2));
    request.add_staged_change_indexes(1);
    check_ok(run_call(kChangeCatalogMethod, request));
    run_for(1s);
  }

  void split_table(uint32_t tablet_count) {
    client_->set_tablet_count("events", tablet_count, [](const Result<void>&) {});
    NYALA_CHECK(wait_for_status(
        [&](const auto& status) { return status.health().tablet_count() == tablet_count; }));
  }

  void expect_rows(const std::string& name, int64_t row_count, int tablet_count) {
    run_for(1min);
    ASSERT_TRUE(adopt_unlisted_tablets());
    run_for(2min);
    ASSERT_TRUE(wait_until_healthy());
    const TableHandle table = open_table(name);
    EXPECT_EQ(count_rows(table), row_count);
    check_ok(insert_rows(table, row_count, 100));
    EXPECT_EQ(count_rows(table), row_count + 100);
    double replica_count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers())
      replica_count += node.get_metric("nyala_tablet_replicas");
    EXPECT_EQ(replica_count, 3 * tablet_count);
  }

  void expect_adopted_rows(int64_t row_count) {
    run_for(10s);
    ASSERT_TRUE(adopt_unlisted_tablets());
    EXPECT_EQ(count_rows(open_table("events")), row_count);
  }

  void start_with_image() {
    start_cluster(1, 3);
    check_ok(insert_rows(create_table("events", 2), 0, 100));
    save_master_image();
  }

  void set_added_servers_running(bool is_running) {
    for (SimulatedNode& node : cluster_->get_tservers() | std::views::drop(5))
      is_running ? check_ok(node.start_server()) : node.get_machine().kill_process();
  }

  /// The image has a truncation, but neither the added servers nor the placement on them.
  void miss_placement() {
    start_cluster(1, 5);
    create_table("events", 2);
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
    std::ignore = change_table(make_truncation(), 2s);
    save_master_image();
    for (SimulatedNode& node : cluster_->get_tservers())
      set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
    for (size_t count = 0; count < 3; ++count) cluster_->add_tserver();
    run_for(5s);
    for (SimulatedNode& node : cluster_->get_tservers() | std::views::take(5))
      node.get_machine().set_paused(false);
  }

  std::shared_ptr<const DiskImage> image_;
};

TEST_F(UnlistedTabletTest, a_table_gets_the_tablets_of_its_last_rewrite) {
  start_with_image();
  rewrite_table(make_create_table("events", 3), 150);
  rewrite_table(make_create_table("events", 1), 200);
  split_table(4);
  recover_master();
  expect_rows("events", 200, 4);
}

TEST_F(UnlistedTabletTest, a_table_gets_the_tablets_of_a_truncation) {
  start_with_image();
  check_ok(change_table(make_truncation()));
  check_ok(insert_rows(open_table("events"), 0, 30));
  recover_master();
  expect_rows("events", 30, 2);
}

TEST_F(UnlistedTabletTest, the_tablets_of_a_rewrite_are_kept_until_they_have_a_majority) {
  start_with_image();
  rewrite_table(make_create_table("events", 3), 150);
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  recover_master();
  run_for(3min);
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_replicas"), 3);
  for (const size_t index : {1, 2}) check_ok(get_tserver(index).start_server());
  expect_rows("events", 150, 3);
}

TEST_F(UnlistedTabletTest, a_rewrite_with_other_columns_becomes_a_new_table) {
  start_with_image();
  pb::TableChange creation = make_create_table("events", 3);
  creation.mutable_create_table()->set_schema(
      encode_schema({.columns = {{ColumnId{2}, "key", {}, false}}, .key_columns = {ColumnId{2}}}));
  rewrite_table(creation, 150);
  const TabletId first_id = open_table("events")->tablets[0].id;
  recover_master();
  pb::TableChange drop;
  drop.set_table_name("events");
  drop.mutable_drop_table();
  check_ok(change_table(drop));
  expect_rows(fmt::format("recovered_{}", first_id), 150, 3);
}

TEST_F(UnlistedTabletTest, a_rewrite_that_was_only_staged_replaces_nothing) {
  for (const uint32_t tablet_count : {2, 4}) {
    client_.reset();
    start_with_image();
    split_table(tablet_count);
    stage_rewrite();
    recover_master();
    const auto tables = run_tablet_recovery(/*accepts_data_loss=*/false).adoption().tables();
    ASSERT_EQ(tables.size(), 1);
    EXPECT_EQ(tables[0].source_name(), "events");
    expect_rows("events", 100, static_cast<int>(tablet_count) + 2);
    EXPECT_EQ(count_rows(open_table(tables[0].name())), 0);
  }
}

TEST_F(UnlistedTabletTest, a_staged_table_whose_commit_was_missed_is_adopted) {
  for (const bool is_rewrite : {false, true}) {
    client_.reset();
    start_with_image();
    pb::ChangeCatalogRequest request = make_rewrite(make_create_table("events", 2));
    if (!is_rewrite) {
      request.clear_changes();
      *request.add_changes() = make_truncation();
    }
    const int index = request.changes_size() - 1;
    request.add_staged_change_indexes(index);
    const pb::DdlEntry staging = check_ok(run_call(kChangeCatalogMethod, request)).entry();
    save_master_image();
    request.set_request_id(++last_request_id_);
    request.clear_staged_change_indexes();
    request.mutable_changes(index)->set_staged_table_id(staging.changes(0).table().table_id());
    check_ok(run_call(kChangeCatalogMethod, request));
    check_ok(insert_rows(open_table("events"), 0, 30));
    recover_master();
    expect_rows("events", 30, 2);
  }
}

TEST_F(UnlistedTabletTest, the_successors_of_a_missed_split_can_be_recovered) {
  start_with_image();
  split_table(4);
  check_ok(insert_rows(open_table("events"), 100, 100));
  run_for(1s);
  for (const size_t index : {1, 2}) restart_with_disk(get_tserver(index), nullptr);
  recover_master();
  run_for(1min);
  EXPECT_EQ(std::ranges::count(run_tablet_recovery().tablets(), get_tserver(0).get_address(),
                               &pb::RecoverTabletsResponse::Tablet::survivor_address),
            4);
  expect_rows("events", 200, 4);
}

TEST_F(UnlistedTabletTest, missed_tablets_are_restarted_from_a_survivor) {
  for (const bool is_rewrite : {false, true}) {
    client_.reset();
    start_with_image();
    if (is_rewrite) {
      rewrite_table(make_create_table("events", 2), 30);
    } else {
      check_ok(change_table(make_truncation()));
      check_ok(insert_rows(open_table("events"), 0, 30));
    }
    run_for(5s);
    for (const size_t index : {1, 2}) restart_with_disk(get_tserver(index), nullptr);
    recover_master();
    run_for(1min);
    const pb::RecoverTabletsResponse plan = run_tablet_recovery(/*accepts_data_loss=*/false);
    ASSERT_EQ(plan.tablets_size(), 2);
    for (const auto& tablet : plan.tablets())
      EXPECT_EQ(tablet.survivor_address(), get_tserver(0).get_address());
    ASSERT_EQ(plan.adoption().tables_size(), 1);
    EXPECT_EQ(plan.adoption().tables(0).name(), "events");
    expect_rows("events", 30, 2);
  }
}

TEST_F(UnlistedTabletTest, nothing_is_adopted_or_served_before_the_operator_accepts_the_plan) {
  start_with_image();
  check_ok(change_table(make_truncation()));
  Client old_client(cluster_->create_client_environment("old"),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  const TableHandle old_table = open_table("events");
  check_ok(insert_rows(old_table, 0, 30));
  recover_master();
  EXPECT_TRUE(run_tablet_recovery(/*accepts_data_loss=*/false).adoption().is_pending());
  run_for(1min);
  EXPECT_FALSE(check_ok(get_table("events")).is_ready());
  check_ok(change_table(make_truncation()));
  WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
  batch.rows.columns[0].append_int64(-1);
  std::optional<bool> is_acknowledged;
  const auto session = old_client.create_session();
  check_ok(
      session->submit_write(old_table, {&batch, 1}, {.timeout = 10s},
                            [&](const WriteResult& result) { is_acknowledged = !result.error; }));
  ASSERT_TRUE(wait_until([&] { return is_acknowledged.has_value(); }));
  expect_adopted_rows(*is_acknowledged ? 1 : 0);
  EXPECT_EQ(count_rows(open_table(fmt::format("recovered_{}", old_table->tablets[0].id))), 30);
}

TEST_F(UnlistedTabletTest, an_incomplete_table_stays_on_disk_until_the_operator_deletes_it) {
  start_cluster(1, 3);
  save_master_image();
  pb::TableChange creation = make_create_table("events", 3);
  creation.mutable_create_table()->set_replication_factor(1);
  check_ok(change_table(creation));
  check_ok(insert_rows(open_table("events"), 0, 100));
  restart_with_disk(get_tserver(2), nullptr);
  recover_master();
  ASSERT_TRUE(adopt_unlisted_tablets());
  run_for(1min);
  EXPECT_EQ(run_tablet_recovery().adoption().leftover_tablet_ids_size(), 2);
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_replicas"), 1);
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(true);
  request.set_deletes_leftovers(true);
  check_ok(run_call(kRecoverTabletsMethod, request));
  run_for(10s);
  EXPECT_FALSE(run_tablet_recovery().has_adoption());
  EXPECT_EQ(get_tserver(0).get_metric("nyala_tablet_replicas"), 0);
}

TEST_F(UnlistedTabletTest, tablets_on_unknown_servers_are_not_placed_again) {
  miss_placement();
  check_ok(insert_rows(open_table("events"), 0, 100));
  set_added_servers_running(false);
  recover_master();
  run_for(2min);
  EXPECT_FALSE(check_ok(get_table("events")).is_ready());
  set_added_servers_running(true);
  expect_rows("events", 100, 2);
}

TEST_F(UnlistedTabletTest, a_recovery_replaces_unreported_tablets) {
  miss_placement();
  check_ok(insert_rows(open_table("events"), 1000, 100));
  set_added_servers_running(false);
  recover_master();
  EXPECT_EQ(run_tablet_recovery().tablets_size(), 2);
  run_for(5s);
  check_ok(insert_rows(open_table("events"), 0, 30));
  set_added_servers_running(true);
  expect_rows("events", 30, 2);
}

/// With the parameter, the tablets are also split.
class MissedMoveTest : public UnlistedTabletTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Splits, MissedMoveTest, testing::Bool());

TEST_P(MissedMoveTest, a_truncation_waits_for_the_servers_that_may_have_the_tablets) {
  start_cluster(1, 5);
  // They stay the timestamp voters, and get no other replica.
  for (SimulatedNode& node : cluster_->get_tservers())
    set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
  add_tservers(3);
  create_table("events", 2);
  add_tservers(3);
  save_master_image();
  if (GetParam()) split_table(4);
  for (const size_t index : {5, 6, 7})
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(3min);
  const auto send_row = [this] {
    WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
    batch.rows.columns[0].append_int64(-1);
    const auto session = client_->create_session(ClientId{7});
    bool is_done = false;
    check_ok(session->submit_write(open_table("events"), {&batch, 1}, {.sequence = 1},
                                   [&](const WriteResult&) { is_done = true; }));
    NYALA_CHECK(wait_until([&] { return is_done; }));
  };
  send_row();
  for (const size_t index : {8, 9, 10}) get_tserver(index).get_machine().set_paused(true);
  recover_master();
  EXPECT_FALSE(change_table(make_truncation(), 20s));
  for (const size_t index : {8, 9, 10}) get_tserver(index).get_machine().set_paused(false);
  run_for(10s);
  send_row();
  expect_rows("events", 0, 2);
}

TEST_F(UnlistedTabletTest, a_truncation_fences_the_servers_whose_registration_was_missed) {
  start_cluster(1, 5);
  // They stay the timestamp voters, and get no other replica.
  for (SimulatedNode& node : cluster_->get_tservers())
    set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
  add_tservers(3);
  create_table("events", 2);
  save_master_image();
  add_tservers(3);
  for (const size_t index : {5, 6, 7})
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(3min);
  Client old_client(cluster_->create_client_environment("old"),
                    ClientOptions{.master_addresses = cluster_->get_master_addresses()});
  TableHandle old_table;
  old_client.open_table("events", [&](const auto& table) { old_table = check_ok(table); });
  ASSERT_TRUE(wait_until([&] { return old_table != nullptr; }));
  const auto session = old_client.create_session();
  const auto is_write_acknowledged = [&](int64_t key) {
    WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
    batch.rows.columns[0].append_int64(key);
    std::optional<bool> is_acknowledged;
    check_ok(
        session->submit_write(old_table, {&batch, 1}, {.timeout = 10s},
                              [&](const WriteResult& result) { is_acknowledged = !result.error; }));
    NYALA_CHECK(wait_until([&] { return is_acknowledged.has_value(); }));
    return *is_acknowledged;
  };
  ASSERT_TRUE(is_write_acknowledged(1));
  Simulation& simulation = cluster_->get_simulation();
  simulation.reject_connections("old", get_master(0).get_host_name());
  for (const size_t index : {8, 9, 10})
    simulation.reject_connections(get_tserver(index).get_host_name(),
                                  get_master(0).get_host_name());
  recover_master();
  check_ok(change_table(make_truncation()));
  EXPECT_FALSE(is_write_acknowledged(2));
  simulation.unblock_links();
  expect_rows("events", 0, 2);
}

TEST_F(UnlistedTabletTest, no_range_is_added_or_truncated_that_cannot_be_placed) {
  start_cluster(1, 3);
  pb::TableChange creation = make_create_table("events", 1);
  creation.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  *creation.mutable_create_table()->add_ranges() = make_range(0, 100);
  check_ok(change_table(creation));
  check_ok(insert_rows(open_table("events"), 0, 100));
  run_for(1s);
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  run_for(2min);
  for (int count = 0; count < 10; ++count, run_for(1s)) run_tablet_recovery();
  pb::TableChange addition = make_truncation();
  *addition.mutable_add_range() = make_range(100, 200);
  for (const pb::TableChange& change : {addition, make_truncation()}) {
    EXPECT_FALSE(change_table(change, 5s));
    ASSERT_EQ(count_rows(open_table("events")), 100);
  }
  add_tservers(2);
  check_ok(change_table(addition));
  EXPECT_TRUE(insert_rows(open_table("events"), 100, 100));
}

TEST_F(UnlistedTabletTest, no_range_is_added_until_a_missed_one_has_a_majority) {
  start_cluster(1, 3);
  pb::TableChange creation = make_create_table("events", 1);
  creation.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  check_ok(change_table(creation));
  save_master_image();
  const auto add_range = [this](int64_t lower) {
    pb::TableChange addition = make_truncation();
    *addition.mutable_add_range() = make_range(lower, lower + 100);
    return change_table(addition, 5s);
  };
  check_ok(add_range(0));
  check_ok(insert_rows(open_table("events"), 0, 100));
  for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
  recover_master();
  for (const int64_t lower : {100, 0}) EXPECT_FALSE(add_range(lower));
  run_for(1min);
  check_ok(get_tserver(1).start_server());
  run_for(1min);
  ASSERT_TRUE(adopt_unlisted_tablets());
  check_ok(add_range(100));
  EXPECT_EQ(count_rows(open_table("events")), 100);
}

class MissedRangeTest : public UnlistedTabletTest {
 protected:
  static pb::TableChange make_range_table() {
    pb::TableChange creation = make_create_table("events", 1);
    creation.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
    return creation;
  }

  static pb::TableChange make_range_addition(int64_t lower) {
    pb::TableChange addition = make_truncation();
    *addition.mutable_add_range() = make_range(lower, lower + 100);
    return addition;
  }

  /// The missed range has 100 rows, and only server 0 of its three is running.
  void miss_range() {
    start_cluster(1, 3);
    check_ok(change_table(make_range_table()));
    save_master_image();
    check_ok(change_table(make_range_addition(0)));
    check_ok(insert_rows(open_table("events"), 0, 100));
    for (const size_t index : {1, 2}) get_tserver(index).get_machine().kill_process();
    recover_master();
  }
};

TEST_F(MissedRangeTest, the_table_has_no_routes_until_it_has_the_range) {
  miss_range();
  EXPECT_FALSE(convert_table(check_ok(get_table("events", 5s))));
  EXPECT_EQ(run_tablet_recovery(/*accepts_data_loss=*/false).adoption().awaited_addresses_size(),
            2);
  for (const size_t index : {1, 2}) check_ok(get_tserver(index).start_server());
  expect_adopted_rows(100);
}

TEST_F(MissedRangeTest, a_server_that_has_reported_since_the_recovery_may_be_down) {
  start_cluster(1, 3);
  pb::TableChange creation = make_range_table();
  creation.mutable_create_table()->set_replication_factor(1);
  check_ok(change_table(creation));
  save_master_image();
  check_ok(change_table(make_range_addition(0)));
  recover_master();
  ASSERT_TRUE(adopt_unlisted_tablets());
  const Address address = open_table("events")->tablets.at(0).replicas.at(0);
  get_tserver(get_tserver(0).get_address() == address ? 1 : 0).get_machine().kill_process();
  get_master(0).get_machine().kill_process();
  check_ok(get_master(0).start_server());
  run_for(10s);
  check_ok(change_table(make_range_addition(100)));
  check_ok(insert_rows(open_table("events"), 0, 200));
}

TEST_F(MissedRangeTest, a_server_with_a_stale_replica_of_a_dropped_range_may_be_down) {
  start_cluster(1, 3);
  pb::TableChange creation = make_range_table();
  check_ok(change_table(creation));
  creation.set_table_name("trips");
  creation.mutable_create_table()->set_replication_factor(1);
  *creation.mutable_create_table()->add_ranges() = make_range(0, 100);
  check_ok(change_table(creation));
  const Address address = open_table("trips")->tablets.at(0).replicas.at(0);
  SimulatedNode& node = get_tserver(get_tserver(0).get_address() == address ? 1 : 0);
  save_master_image();
  check_ok(change_table(make_range_addition(0)));
  check_ok(insert_rows(open_table("events"), 0, 100));
  run_for(2s);
  node.get_machine().kill_process();
  pb::TableChange removal = make_truncation();
  *removal.mutable_drop_range() = make_range(0, 100);
  check_ok(change_table(removal));
  run_for(10s);
  recover_master();
  check_ok(node.start_server());
  run_for(10s);
  ASSERT_TRUE(adopt_unlisted_tablets());
  EXPECT_TRUE(open_table("events")->tablets.empty());
  node.get_machine().kill_process();
  run_for(10s);
  EXPECT_TRUE(convert_table(check_ok(get_table("trips", 5s))));
}

TEST_F(MissedRangeTest, a_server_that_has_reported_a_missed_tablet_counts_until_its_adoption) {
  start_cluster(1, 3);
  pb::TableChange creation = make_range_table();
  creation.mutable_create_table()->set_replication_factor(1);
  creation.mutable_create_table()->mutable_partition_schema()->set_bucket_count(3);
  check_ok(change_table(creation));
  save_master_image();
  check_ok(change_table(make_range_addition(0)));
  check_ok(insert_rows(open_table("events"), 0, 100));
  get_tserver(2).get_machine().kill_process();
  recover_master();
  get_tserver(0).get_machine().kill_process();
  get_master(0).get_machine().kill_process();
  check_ok(get_master(0).start_server());
  check_ok(get_tserver(2).start_server());
  run_for(10s);
  EXPECT_FALSE(convert_table(check_ok(get_table("events", 5s))));
  EXPECT_EQ(run_tablet_recovery().adoption().awaited_addresses_size(), 1);
  EXPECT_FALSE(convert_table(check_ok(get_table("events", 5s))));
  check_ok(get_tserver(0).start_server());
  expect_adopted_rows(100);
}

TEST_F(MissedRangeTest, a_rewrite_is_adopted_only_with_all_its_ranges) {
  start_cluster(1, 3);
  pb::TableChange creation = make_range_table();
  creation.mutable_create_table()->set_replication_factor(1);
  *creation.mutable_create_table()->add_ranges() = make_range(0, 100);
  check_ok(change_table(creation));
  save_master_image();
  check_ok(change_table(make_range_addition(100)));
  *creation.mutable_create_table()->add_ranges() = make_range(100, 200);
  rewrite_table(creation, 200);
  run_for(10s);
  const TableHandle table = open_table("events");
  ASSERT_NE(table->tablets.at(0).replicas, table->tablets.at(1).replicas);
  SimulatedNode& node = *std::ranges::find(cluster_->get_tservers(), table->tablets[1].replicas[0],
                                           &SimulatedNode::get_address);
  node.get_machine().kill_process();
  recover_master();
  EXPECT_TRUE(run_tablet_recovery().adoption().is_pending());
  check_ok(node.start_server());
  expect_adopted_rows(200);
}

TEST_F(MissedRangeTest, no_table_waits_for_servers_that_have_left_before_the_recovery) {
  start_cluster(1, 5);
  check_ok(change_table(make_range_table()));
  for (const size_t index : {3, 4})
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  run_for(3min);
  for (const size_t index : {3, 4}) get_tserver(index).get_machine().kill_process();
  save_master_image();
  recover_master();
  ASSERT_TRUE(adopt_unlisted_tablets());
  check_ok(change_table(make_range_addition(0)));
  check_ok(insert_rows(open_table("events"), 0, 100));
}

TEST_F(MissedRangeTest, a_range_on_unknown_servers_becomes_a_new_table_after_an_addition) {
  for (const int64_t lower : {0, 100}) {
    client_.reset();
    start_cluster(1, 5);
    check_ok(change_table(make_range_table()));
    save_master_image();
    // They stay the timestamp voters, and get no other replica.
    for (SimulatedNode& node : cluster_->get_tservers())
      set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
    add_tservers(3);
    check_ok(change_table(make_range_addition(0)));
    check_ok(insert_rows(open_table("events"), 0, 100));
    const TabletId first_id = open_table("events")->tablets[0].id;
    set_added_servers_running(false);
    recover_master();
    EXPECT_FALSE(convert_table(check_ok(get_table("events", 5s))));
    ASSERT_TRUE(adopt_unlisted_tablets());
    check_ok(change_table(make_range_addition(lower)));
    check_ok(insert_rows(open_table("events"), lower, 30));
    set_added_servers_running(true);
    expect_adopted_rows(30);
    EXPECT_EQ(count_rows(open_table(fmt::format("recovered_{}", first_id))), 100);
  }
}

TEST_F(MissedRangeTest, the_replication_factor_can_only_be_lowered) {
  miss_range();
  pb::TableChange change = make_truncation();
  change.set_set_replication_factor(2);
  std::ignore = change_table(change, 5s);
  change.set_set_replication_factor(3);
  EXPECT_FALSE(change_table(change, 5s));
  EXPECT_EQ(check_ok(get_table("events")).table().replication_factor(), 2);
}

TEST_F(MissedRangeTest, the_table_can_be_dropped_and_created_in_one_request) {
  miss_range();
  pb::ChangeCatalogRequest request = make_rewrite(make_range_table());
  pb::CreateTable& creation = *request.mutable_changes(1)->mutable_create_table();
  creation.set_is_rewrite(false);
  creation.set_replication_factor(1);
  request.add_changes()->set_table_name("events");
  request.mutable_changes(2)->set_rename_table("other");
  std::ignore = run_call(kChangeCatalogMethod, request, 5s);
  check_ok(get_table("other"));
}

}  // namespace
}  // namespace nyala
