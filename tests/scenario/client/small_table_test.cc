// Tables that start with few tablets, and their expansion.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr size_t kServerCount = 6;
constexpr size_t kExpandedCount = 16;

class SmallTableTest : public ClientTest {
 protected:
  /// `table_` is small. The other table has so many tablets that the total counts of the servers
  /// would move none of its successors.
  void start_small_table() {
    cluster_options_.tserver_count = kServerCount;
    cluster_options_.master.max_oversplit_table_count = 0;
    CreateTable other = make_count_table(100 * kServerCount);
    other.name = "other";
    start_cluster(other);
    get_simulation().run_for(cluster_options_.master.balance_delay);
    table_ = create_default_table("small");
    ASSERT_EQ(table_->tablets.size(), 1);
  }

  TableHandle create_default_table(const std::string& name) {
    CreateTable definition = make_count_table(0);
    definition.name = name;
    return check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
  }

  TableHandle fetch_table() {
    return check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table(table_->id, on_result); }));
  }

  std::unique_ptr<Transaction> stage_increments(int64_t row_count) {
    auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_increments(0, row_count)));
    check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
    return transaction;
  }

  void commit_transaction(Transaction& transaction) {
    check_ok(run_operation<CommitResult>(
        [&](auto on_result) { transaction.commit_writes({}, on_result); }));
  }

  void expect_spread_table() {
    const TableHandle table = fetch_table();
    ASSERT_EQ(table->tablets.size(), kExpandedCount);
    std::map<Address, int> replica_counts;
    std::map<Address, int> leader_counts;
    for (const TabletRoute& tablet : table->tablets) {
      ++leader_counts[tablet.replicas[0]];
      for (const Address& address : tablet.replicas) ++replica_counts[address];
    }
    EXPECT_LE(std::ranges::max(replica_counts | std::views::values), 10);
    EXPECT_EQ(std::ranges::max(leader_counts | std::views::values), 3);
    const auto count_commands = [&] {
      return cluster_->get_masters().front().get_metric("nyala_master_commands_total");
    };
    const double command_count = count_commands();
    get_simulation().run_for(30s);
    EXPECT_EQ(count_commands(), command_count);
  }
};

TEST_F(SmallTableTest, tables_start_small_once_enough_others_have_few_rows) {
  cluster_options_.tserver_count = kServerCount;
  cluster_options_.master.max_oversplit_table_count = 2;
  cluster_options_.master.min_large_row_count = 1000;
  start_cluster(make_count_table(0));
  EXPECT_EQ(create_default_table("second")->tablets.size(), 2 * kServerCount);
  EXPECT_EQ(create_default_table("third")->tablets.size(), 1);
  increment_rows(0, 2000);
  get_simulation().run_for(3s);
  EXPECT_EQ(create_default_table("fourth")->tablets.size(), 2 * kServerCount);
}

TEST_F(SmallTableTest, is_split_and_spread_once_it_has_many_rows) {
  cluster_options_.master.min_large_row_count = 1000;
  start_small_table();
  increment_rows(0, 500);
  get_simulation().run_for(10s);
  EXPECT_EQ(fetch_table()->tablets.size(), 1);
  increment_rows(500, 1000);
  get_simulation().run_for(15s);
  expect_spread_table();
  EXPECT_EQ(read_counts(), make_counts(0, 1000, 1));
}

TEST_F(SmallTableTest, is_split_after_a_second_of_fast_writes) {
  start_small_table();
  for (int count = 0; count < 100; ++count) increment_rows(0, 1000);
  get_simulation().run_for(15s);
  expect_spread_table();
  EXPECT_EQ(read_counts(), make_counts(0, 1000, 100));
}

TEST_F(SmallTableTest, is_split_before_a_transaction_stages_rows) {
  client_options_.max_transaction_buffer_bytes = 1;
  start_small_table();
  const MonotonicTime start_time = get_time();
  const auto transaction = stage_increments(1000);
  EXPECT_LT(get_time() - start_time, 1s);
  EXPECT_EQ(client_->get_newest_table(table_)->tablets.size(), kExpandedCount);
  get_simulation().run_for(5s);
  expect_spread_table();
  commit_transaction(*transaction);
  EXPECT_EQ(read_counts(), make_counts(0, 1000, 1));
}

TEST_F(SmallTableTest, takes_staged_rows_while_the_masters_are_down) {
  client_options_.max_transaction_buffer_bytes = 1;
  cluster_options_.master.min_large_row_count = 1000;
  start_small_table();
  SimulatedNode& master = cluster_->get_masters().front();
  master.get_machine().kill_process();
  commit_transaction(*stage_increments(1000));
  const MonotonicTime start_time = get_time();
  commit_transaction(*stage_increments(1000));
  EXPECT_LT(get_time() - start_time, 1s);
  check_ok(master.start_server());
  get_simulation().run_for(20s);
  expect_spread_table();
  EXPECT_EQ(read_counts(), make_counts(0, 1000, 2));
}

}  // namespace
}  // namespace nyala
