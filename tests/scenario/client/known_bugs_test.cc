// Open bugs that need an exact schedule. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "scenario/client/locking_increments.h"
#include "scenario/client/traffic_fixture.h"

namespace nyala {
namespace {

using KnownBugTest = TrafficTest;

// journal/bugs/open/prepared-work-waits-for-lost-participant.md
TEST_F(KnownBugTest, prepared_work_waits_for_a_lost_participant) {
  cluster_options_.tserver_count = 3;
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(definition);
  definition.name = "other";
  const TableHandle other_table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  SimulatedNode& other_node = find_node(other_table->tablets[0].replicas[0]);
  ASSERT_NE(&other_node, &find_leader(0));
  Client reader(cluster_->create_client_environment("reader"), client_options_);
  const auto get_read_error = [&] {
    return get_error_code(run_operation<ScanResult>(
        [&](auto on_result) { reader.collect_rows(table_, make_plan(), {}, on_result); }));
  };
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, 1)));
  check_ok(transaction->add_writes(other_table, make_increments(0, 1)));
  other_node.get_machine().set_paused(true);
  ASSERT_EQ(get_read_error(), std::nullopt);
  transaction->commit_writes({}, [](const Result<CommitResult>&) {});
  get_simulation().run_for(200ms);
  get_simulation().get_machine("client").set_paused(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_read_error(), std::nullopt), "get_read_error");
}

// journal/bugs/open/hot-rows-time-out-with-many-sessions.md
TEST_F(KnownBugTest, commits_of_the_same_rows_time_out_behind_a_lossy_link) {
  constexpr size_t kCommitCount = 100;
  start_cluster();
  get_simulation().set_send_delay("client", 30ms, 0.3);
  std::vector<std::unique_ptr<Transaction>> transactions;
  std::vector<std::optional<ErrorCode>> errors;
  while (transactions.size() < kCommitCount) {
    Transaction& transaction = *transactions.emplace_back(client_->create_transaction());
    check_ok(transaction.add_writes(table_, make_locking_increments(0, 30)));
    transaction.commit_writes({.timeout = 2s}, [&](const Result<CommitResult>& result) {
      errors.push_back(get_error_code(result));
    });
  }
  wait_until([&] { return errors.size() == kCommitCount; });
  const auto timeout_count = std::ranges::count(errors, ErrorCode::kTimedOut);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

}  // namespace
}  // namespace nyala
