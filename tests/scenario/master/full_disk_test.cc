// Reads, DDL and restarts while the disks of the tablet servers are full.
#include <algorithm>

#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

/// One write of this many rows is larger than a new server's WAL segments and its reserve.
constexpr int64_t kLargeWriteRowCount = 100'000;

class FullDiskTest : public DiskTest {
 protected:
  void start_with_one_tablet() {
    options_.master.repair_grace_period = 1h;
    start_cluster(1, 3);
    table_ = create_table("events", 1);
    add_rows();
  }

  void fill_disks() {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(true);
  }

  /// The servers notice a full disk only once they need space.
  void write_until_rejected() {
    while (insert_rows(table_, row_count_, 1)) ++row_count_;
  }

  void expect_scan_and_drop() {
    EXPECT_EQ(count_rows(open_table("events")), row_count_);
    pb::TableChange drop;
    drop.set_table_name("events");
    drop.mutable_drop_table();
    EXPECT_TRUE(change_table(drop));
    EXPECT_TRUE(wait_until([&] {
      return std::ranges::all_of(cluster_->get_tservers(), [](const SimulatedNode& node) {
        return node.get_metric("nyala_tablet_replicas") == 0;
      });
    }));
  }
};

TEST_F(FullDiskTest, a_write_that_does_not_fit_blocks_no_wal) {
  start_with_one_tablet();
  fill_disks();
  EXPECT_FALSE(insert_random_rows(kLargeWriteRowCount));
  expect_scan_and_drop();
}

TEST_F(FullDiskTest, a_write_that_fits_only_on_the_leader_is_overwritten) {
  start_with_one_tablet();
  run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_disk_full(get_server_status(node).leader_count() == 0);
  }
  EXPECT_FALSE(insert_random_rows(kLargeWriteRowCount));
  expect_scan_and_drop();
}

TEST_F(FullDiskTest, a_table_stays_readable_after_a_schema_change) {
  start_with_one_tablet();
  fill_disks();
  write_until_rejected();
  pb::TableChange change;
  change.set_table_name("events");
  change.set_set_history_window_ms(1000);
  ASSERT_TRUE(change_table(change));
  expect_scan_and_drop();
}

TEST_F(FullDiskTest, a_table_or_range_whose_tablets_cannot_be_created_is_rejected) {
  start_with_one_tablet();
  pb::TableChange change = make_create_table("ranges", 1);
  change.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  check_ok(change_table(change));
  fill_disks();
  write_until_rejected();
  run_for(2s);
  change.mutable_add_range();
  for (const pb::TableChange& rejected : {change, make_create_table("new", 1)}) {
    EXPECT_EQ(change_table(rejected).error_or(Error{}).code, ErrorCode::kDiskFull);
  }
  EXPECT_EQ(count_rows(open_table("ranges")), 0);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(false);
  EXPECT_TRUE(change_table(change));
}

TEST_F(FullDiskTest, tablets_that_are_created_without_space_serve_reads_and_survive_restarts) {
  options_.replication.wal_reserve_bytes = 8 << 20;
  start_with_rows(1);
  run_for(5s);
  fill_disks();
  pb::TableChange change;
  change.set_table_name("events");
  change.mutable_truncate_table();
  ASSERT_TRUE(change_table(change));
  table_ = open_table("events");
  row_count_ = 0;
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(count_rows(table_), row_count_);
    if (round > 0) {
      for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(false);
      add_rows();
    }
    for (SimulatedNode& node : cluster_->get_tservers()) reboot_machine(node);
  }
  EXPECT_EQ(count_rows(table_), 200);
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(FullDiskTest, restarts_continue_in_the_reserve) {
  options_.replication.wal_reserve_bytes = 8 << 20;
  start_with_rows(1);
  fill_disks();
  write_until_rejected();
  for (size_t restart_count = 0; restart_count < 60; ++restart_count, run_for(5s)) {
    get_tserver(restart_count % 3).get_machine().kill_process();
    check_ok(get_tserver(restart_count % 3).start_server());
  }
  expect_scan_and_drop();
}

TEST_F(FullDiskTest, commits_are_not_purged_at_the_expense_of_the_reserve) {
  start_with_rows(1);
  Environment& environment = cluster_->create_client_environment("writer");
  for (int client_count = 0; client_count < 100; ++client_count, run_for(500ms)) {
    Client writer(environment, {.master_addresses = cluster_->get_master_addresses()});
    const std::unique_ptr<Transaction> transaction = writer.create_transaction();
    WriteBatch batch{.rows = {.row_count = 20, .columns = {Column({})}}};
    for (int count = 0; count < 20; ++count) batch.rows.columns[0].append_int64(row_count_++);
    ASSERT_TRUE(transaction->add_writes(table_, batch));
    bool is_committed = false;
    transaction->commit_writes({}, [&](const auto& result) { is_committed = result.has_value(); });
    ASSERT_TRUE(wait_until([&] { return is_committed; }));
  }
  fill_disks();
  write_until_rejected();
  run_for(2min);
  expect_scan_and_drop();
}

}  // namespace
}  // namespace nyala
