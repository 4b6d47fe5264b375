// Large transactions on disks that lack space.
#include "scenario/master/disk_fixture.h"

namespace nyala {
namespace {

class StagingSpaceTest : public DiskTest {
 protected:
  Result<void> stage_rows(Transaction& transaction, int64_t row_count) {
    WriteBatch batch{
        .rows = {.row_count = static_cast<size_t>(row_count), .columns = {Column({})}}};
    for (int64_t count = 0; count < row_count; ++count)
      batch.rows.columns[0].append_int64(row_count_++);
    RETURN_IF_ERROR(transaction.add_writes(table_, batch));
    std::optional<Result<void>> staged;
    transaction.stage_writes([&](Result<void> result) { staged = std::move(result); });
    NYALA_CHECK(wait_until([&] { return staged.has_value(); }));
    return *staged;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }
};

TEST_F(StagingSpaceTest, a_replica_is_reopened_and_not_copied_after_a_failed_sync) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(1);
  const std::unique_ptr<Transaction> transaction = client_->create_transaction();
  // A sync fails only in a round in which the file operations before it have all succeeded.
  for (int round = 0; round < 10 || sum_metric("nyala_replica_failures_total") == 0; ++round) {
    ASSERT_LT(round, 200);
    ASSERT_TRUE(stage_rows(*transaction, 1000));
    run_for(300ms);
    get_tserver(0).get_machine().set_file_errors(ErrorCode::kDiskFull, 0.5);
    run_for(3s);
    get_tserver(0).get_machine().set_file_errors(ErrorCode::kDiskFull, 0);
    run_for(10s);
  }
  std::optional<bool> is_committed;
  transaction->commit_writes({}, [&](const auto& result) { is_committed = result.has_value(); });
  ASSERT_TRUE(wait_until([&] { return is_committed.has_value(); }));
  EXPECT_EQ(count_rows(table_), row_count_);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(sum_metric("nyala_copy_sent_bytes_total"), 0);
}

class FullCopySourceTest : public StagingSpaceTest {
 protected:
  FullCopySourceTest() {
    options_.tserver.maintenance.max_unflushed_age = 1s;
    options_.replication.wal_reserve_bytes = 8 << 20;
    start_cluster(1, 1);
    table_ = create_replicated_table("events", 1);
    add_rows();
    transaction_ = client_->create_transaction();
    check_ok(stage_rows(*transaction_, 1000));
    run_for(10s);
    get_tserver(0).get_machine().set_disk_full(true);
  }

  void expect_moved_rows(int64_t expected_count) {
    run_for(10s);
    add_tservers(1);
    set_server_mode(get_tserver(0), pb::SERVER_MODE_DECOMMISSIONING);
    for (int round = 0; get_server_status(get_tserver(0)).replica_count() != 0; ++round) {
      ASSERT_LT(round, 120);
      run_for(1s);
    }
    EXPECT_EQ(count_rows(open_table("events")), expected_count);
  }

  std::unique_ptr<Transaction> transaction_;
};

TEST_F(FullCopySourceTest, moves_a_tablet_with_staged_chunks) { expect_moved_rows(100); }

TEST_F(FullCopySourceTest, moves_a_tablet_whose_last_flush_lists_removed_chunks) {
  transaction_->clear_writes();
  expect_moved_rows(100);
}

TEST_F(FullCopySourceTest, moves_a_tablet_without_files) {
  pb::TableChange change;
  change.set_table_name("events");
  change.mutable_truncate_table();
  ASSERT_TRUE(change_table(change));
  expect_moved_rows(0);
}

}  // namespace
}  // namespace nyala
