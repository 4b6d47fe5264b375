// A server misses the rewrite of a table.
#include "protocol/catalog_change_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class RewriteSurvivorTest : public MasterTest {
 protected:
  /// The first server has the 100 rows of the former table, and is down.
  void miss_rewrite() {
    start_cluster(1, 3);
    former_table_ = create_table("events", 2);
    check_ok(insert_rows(former_table_, 0, 100));
    run_for(1s);
    get_tserver(0).get_machine().kill_process();
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.add_changes()->set_table_name("events");
    request.mutable_changes(0)->mutable_drop_table();
    *request.add_changes() = make_create_table("events", 1);
    request.mutable_changes(1)->mutable_create_table()->set_is_rewrite(true);
    request.add_staged_change_indexes(1);
    const pb::DdlEntry staging = check_ok(run_call(kChangeCatalogMethod, request)).entry();
    run_for(5s);
    request.set_request_id(++last_request_id_);
    request.clear_staged_change_indexes();
    request.mutable_changes(1)->set_staged_table_id(staging.changes(0).table().table_id());
    check_ok(run_call(kChangeCatalogMethod, request));
    check_ok(insert_rows(open_table("events"), 0, 150));
    run_for(10min);
  }

  void restart_master() {
    get_master(0).get_machine().kill_process();
    check_ok(get_master(0).start_server());
  }

  void drop_table() {
    pb::TableChange drop;
    drop.set_table_name("events");
    drop.mutable_drop_table();
    check_ok(change_table(drop));
  }

  void expect_replica_counts(int replica_count) {
    run_for(1min);
    for (const SimulatedNode& node : cluster_->get_tservers())
      EXPECT_EQ(node.get_metric("nyala_tablet_replicas"), replica_count);
  }

  TableHandle former_table_;
};

TEST_F(RewriteSurvivorTest, a_recovery_turns_its_tablets_into_a_table) {
  miss_rewrite();
  for (const size_t index : {1, 2}) restart_with_disk(get_tserver(index), nullptr);
  check_ok(get_tserver(0).start_server());
  restart_master();
  run_for(5min);
  const pb::RecoverTabletsResponse response = run_tablet_recovery();
  ASSERT_EQ(response.former_tables_size(), 1);
  EXPECT_EQ(response.tablets_size(), 1);
  restart_master();
  run_for(10s);
  drop_table();
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_FALSE(insert_rows(former_table_, 1000, 1));
  const TableHandle table = open_table(response.former_tables(0).recovered_name());
  check_ok(insert_rows(table, 100, 10));
  expect_replica_counts(4);
  get_tserver(0).get_machine().kill_process();
  EXPECT_EQ(count_rows(table), 110);
}

TEST_F(RewriteSurvivorTest, its_tablets_are_deleted_once_it_reaches_the_new_ones) {
  miss_rewrite();
  check_ok(get_tserver(0).start_server());
  expect_replica_counts(1);
  EXPECT_EQ(count_rows(open_table("events")), 150);
}

TEST_F(RewriteSurvivorTest, its_tablets_are_deleted_with_the_table) {
  miss_rewrite();
  drop_table();
  check_ok(get_tserver(0).start_server());
  expect_replica_counts(0);
}

}  // namespace
}  // namespace nyala
