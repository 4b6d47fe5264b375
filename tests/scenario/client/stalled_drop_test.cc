// A table is dropped while a full disk has stalled another participant of its transaction.
#include <gtest/gtest-spi.h>

#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class StalledDropTest : public ClientTest {
 protected:
  static constexpr int64_t kRowCount = 1'500'000;

  /// Commits `key` to two tables while one executes a commit of the keys in [0, kRowCount). Then
  /// fills the disk and drops the other table.
  bool is_tablet_deleted_on_full_disk(int64_t key) {
    cluster_options_.tserver_count = 1;
    cluster_options_.master.replication_factor = 1;
    cluster_options_.tserver.memory_limit_bytes = 32 << 20;
    CreateTable definition = make_count_table(1);
    start_cluster(definition);
    definition.name = "dropped";
    const TableHandle dropped_table = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
    SimulatedNode& node = cluster_->get_tservers()[0];
    const auto large_transaction = client_->create_transaction();
    check_ok(large_transaction->add_writes(table_, make_increments(0, kRowCount)));
    check_ok(
        run_operation<void>([&](auto on_result) { large_transaction->stage_writes(on_result); }));
    get_simulation().run_for(1min);
    const double replica_count = node.get_metric("nyala_tablet_replicas");
    const double flush_count = node.get_metric("nyala_flushes_total");
    node.get_machine().set_executor_delay(100ms);
    large_transaction->commit_writes({.timeout = 1h}, [](const Result<CommitResult>&) {});
    wait_until([&] { return node.get_metric("nyala_flushes_total") > flush_count; });

    const auto transaction = client_->create_transaction();
    for (const TableHandle& table : {table_, dropped_table})
      check_ok(transaction->add_writes(table, make_increments(key, key + 1)));
    transaction->commit_writes({}, [](const Result<CommitResult>&) {});
    get_simulation().run_for(500ms);
    // A running client would resolve the transaction.
    get_simulation().get_machine("client").set_paused(true);
    node.get_machine().set_disk_full(true);
    wait_until([&] { return node.get_metric("nyala_write_pressure") >= 0.8; });
    Client admin(cluster_->create_client_environment("admin"), client_options_);
    admin.drop_table(definition.name, [](const Result<void>&) {});
    const auto is_deleted = [&] {
      return node.get_metric("nyala_tablet_replicas") < replica_count;
    };
    const bool was_deleted = get_simulation().run_until(is_deleted, 3min);
    node.get_machine().set_disk_full(false);
    wait_until(is_deleted);
    return was_deleted;
  }
};

TEST_F(StalledDropTest, frees_space_if_the_transaction_has_passed_the_large_commit) {
  EXPECT_TRUE(is_tablet_deleted_on_full_disk(-1));
}

// journal/bugs/open/drop-waits-for-disk-space.md
TEST_F(StalledDropTest, frees_no_space_if_the_transaction_waits_for_the_large_commit) {
  const bool is_deleted = is_tablet_deleted_on_full_disk(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
}

}  // namespace
}  // namespace nyala
