// DDL is acknowledged only once the tablets enforce it, and then in bounded time.
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class DdlEnforcementTest : public MasterTest {
 protected:
  static pb::TableChange make_change(const std::function<void(pb::TableChange&)>& set_change) {
    pb::TableChange change;
    change.set_table_name("events");
    set_change(change);
    return change;
  }

  ErrorCode get_failure(const pb::TableChange& change) {
    return change_table(change, options_.master.repair_grace_period + 30s).error_or(Error{}).code;
  }

  Result<pb::WaitForDdlResponse> wait_for_ddl(const std::string& table_name) {
    pb::WaitForDdlRequest request;
    request.set_position(check_ok(run_call(kListTablesMethod)).catalog_version());
    request.add_table_names(table_name);
    return run_call(kWaitForDdlMethod, request, 20s);
  }

  /// Creates a table with one tablet on 3 of 6 servers, and returns those.
  std::vector<SimulatedNode*> start_with_spare_servers() {
    start_cluster(1, 6);
    const TableHandle table = create_table("events", 1);
    check_ok(insert_rows(table, 0, 10));
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (std::ranges::contains(table->tablets[0].replicas, node.get_address()))
        nodes.push_back(&node);
    }
    return nodes;
  }

  /// Commits concurrent transactions, each of which leaves a record on every tablet.
  void commit_transactions(const std::vector<TableHandle>& tables) {
    constexpr int64_t kRowCount = 100;
    std::vector<std::unique_ptr<Transaction>> transactions;
    size_t commit_count = 0;
    for (int64_t index = 0; index < 12; ++index) {
      WriteBatch batch{.rows = {.row_count = kRowCount, .columns = {Column({})}}};
      for (int64_t row = 0; row < kRowCount; ++row)
        batch.rows.columns[0].append_int64(index * kRowCount + row);
      Transaction& transaction = *transactions.emplace_back(client_->create_transaction());
      for (const TableHandle& table : tables) check_ok(transaction.add_writes(table, batch));
      transaction.commit_writes({}, [&](Result<CommitResult> result) {
        check_ok(std::move(result));
        ++commit_count;
      });
    }
    NYALA_CHECK(wait_until([&] { return commit_count == transactions.size(); }));
  }

  const pb::TableChange drop_ = make_change(&pb::TableChange::mutable_drop_table);
  const pb::TableChange truncation_ = make_change(&pb::TableChange::mutable_truncate_table);
};

TEST_F(DdlEnforcementTest, restrictions_are_not_acknowledged_while_the_master_is_cut_off) {
  start_cluster(1, 3);
  create_table("events", 2);
  const auto rename_column = [](pb::TableChange& change) {
    change.mutable_rename_column()->set_name("key");
    change.mutable_rename_column()->set_new_name("id");
  };
  for (const pb::TableChange& change :
       {make_change(&pb::TableChange::mutable_set_sql_rules), make_change(rename_column), drop_}) {
    SCOPED_TRACE(change.ShortDebugString());
    set_disconnected(get_master(0), cluster_->get_tservers(), true);
    EXPECT_EQ(get_failure(change), ErrorCode::kTimedOut);
    EXPECT_FALSE(wait_for_ddl("events"));
    EXPECT_TRUE(wait_for_ddl("other"));
    set_disconnected(get_master(0), cluster_->get_tservers(), false);
    EXPECT_TRUE(wait_for_ddl("events"));
  }
}

TEST_F(DdlEnforcementTest, an_unresponsive_server_that_is_being_decommissioned_is_not_lost) {
  for (const SimulatedNode* node : start_with_spare_servers()) {
    set_disconnected(*node, cluster_->get_masters(), true);
    set_server_mode(*node, pb::SERVER_MODE_DECOMMISSIONING);
  }
  EXPECT_EQ(get_failure(truncation_), ErrorCode::kTimedOut);
  EXPECT_EQ(get_failure(drop_), ErrorCode::kTimedOut);
}

TEST_F(DdlEnforcementTest, a_declared_loss_permits_a_drop_but_no_truncation) {
  for (const SimulatedNode* node : start_with_spare_servers()) {
    node->get_machine().kill_process();
    declare_server_lost(*node);
  }
  EXPECT_EQ(get_failure(truncation_), ErrorCode::kTimedOut);
  EXPECT_TRUE(change_table(drop_));
}

TEST_F(DdlEnforcementTest, a_heartbeat_refutes_a_declared_loss) {
  start_cluster(1, 6);
  for (size_t index = 3; index < 6; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_MAINTENANCE);
  create_table("events", 1);
  for (size_t index = 0; index < 3; ++index) declare_server_lost(get_tserver(index));
  run_for(5s);
  for (size_t index = 0; index < 3; ++index)
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
  EXPECT_EQ(get_failure(drop_), ErrorCode::kTimedOut);
}

TEST_F(DdlEnforcementTest, accepting_data_loss_finishes_a_truncation) {
  for (const SimulatedNode* node : start_with_spare_servers() | std::views::take(2)) {
    node->get_machine().kill_process();
    declare_server_lost(*node);
  }
  EXPECT_EQ(get_failure(truncation_), ErrorCode::kTimedOut);
  pb::RecoverTabletsRequest request;
  request.set_accepts_data_loss(true);
  const auto response = check_ok(run_call(kRecoverTabletsMethod, request));
  ASSERT_EQ(response.tablets_size(), 1);
  EXPECT_TRUE(response.tablets(0).is_dropped());
  ASSERT_TRUE(wait_for_ddl("events"));
  EXPECT_EQ(count_rows(open_table("events")), 0);
}

TEST_F(DdlEnforcementTest, a_truncation_finishes_after_all_replicas_have_moved) {
  start_cluster(1, 9);
  for (size_t index = 3; index < 9; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  commit_transactions({create_table("events", 12)});
  for (size_t index = 3; index < 9; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_ACTIVE);
  for (size_t index = 0; index < 3; ++index)
    set_server_mode(get_tserver(index), pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(wait_for_status([](const pb::GetClusterStatusResponse& status) {
    return std::ranges::all_of(status.servers(), [](const pb::ServerStatus& server) {
      return server.mode() == pb::SERVER_MODE_ACTIVE || server.replica_count() == 0;
    });
  }));
  ASSERT_TRUE(change_table(truncation_, 20s));
  EXPECT_EQ(count_rows(open_table("events")), 0);
}

TEST_F(DdlEnforcementTest, a_truncation_does_not_wait_for_the_other_tables_of_earlier_commits) {
  start_cluster(1, 4);
  const TableHandle events = create_table("events", 1);
  pb::TableChange creation = make_create_table("scratch", 1);
  creation.mutable_create_table()->set_replication_factor(1);
  check_ok(change_table(creation));
  const TableHandle scratch = open_table("scratch");
  commit_transactions({events, scratch});
  SimulatedNode& node = *std::ranges::find(
      cluster_->get_tservers(), scratch->tablets[0].replicas[0], &SimulatedNode::get_address);
  node.get_machine().kill_process();
  ASSERT_TRUE(change_table(truncation_, 20s));
  check_ok(insert_rows(open_table("events"), 0, 1));
  EXPECT_EQ(count_rows(events), 1);

  pb::LocateTabletsRequest request;
  request.add_tablet_ids(events->tablets[0].id.value);
  EXPECT_EQ(check_ok(run_call(kLocateTabletsMethod, request)).tablets_size(), 1);
  check_ok(node.start_server());
  run_for(30s);
  EXPECT_EQ(count_rows(scratch), 1200);
  EXPECT_EQ(check_ok(run_call(kLocateTabletsMethod, request)).tablets_size(), 0);
  EXPECT_EQ(count_rows(events), 1);
}

TEST_F(DdlEnforcementTest, a_truncation_finishes_with_a_broken_link) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 6);
  ASSERT_TRUE(wait_until_healthy());
  cluster_->get_simulation().set_link_blocked("tserver0", "tserver1", true);
  cluster_->get_simulation().set_link_blocked("tserver1", "tserver0", true);
  run_for(5s);
  commit_transactions({table});
  ASSERT_TRUE(change_table(truncation_, 10s));
  EXPECT_EQ(count_rows(open_table("events")), 0);
}

}  // namespace
}  // namespace nyala
