#include "client/shared_client.h"

#include <list>

#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr char kSharedHostName[] = "shared";

/// The client reaches the cluster only through shared clients on another machine.
class SharedClientTest : public ClientTest {
 protected:
  void SetUp() override {
    start_cluster();
    start_shared_clients();
    client_options_.shared_client = {"shared:1", "shared:2", {"shared:3"}};
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      get_simulation().reject_connections("client", node.get_host_name());
    }
    restart_client();
  }
  void TearDown() override { kill_shared_clients(); }

  void start_shared_clients() {
    Environment& environment = get_simulation().get_machine(kSharedHostName).start_process([this] {
      shared_clients_.clear();
    });
    for (const char* address : {"shared:1", "shared:2", "shared:3"}) {
      check_ok(shared_clients_.emplace_back(environment, client_options_).start_listening(address));
    }
  }

  void kill_shared_clients() { get_simulation().get_machine(kSharedHostName).kill_process(); }

  ClientStatistics get_scan_statistics() const {
    return shared_clients_.back().get_scan_statistics();
  }

  Result<int64_t> count_rows(ScanOptions options = {}) {
    ASSIGN_OR_RETURN(const ScanResult result,
                     collect_rows({.aggregates = {{}}, .is_aggregation = true}, options));
    return result.batches.at(0).columns[0].get_int64(0);
  }

  std::list<SharedClient> shared_clients_;
};

TEST_F(SharedClientTest, serves_writes_snapshots_and_row_streams) {
  const Timestamp commit_timestamp = increment_rows(0, 5000);
  EXPECT_GE(get_latest_snapshot().timestamp, commit_timestamp);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 5000, 1));
  EXPECT_EQ(check_ok(count_rows()), 5000);
  for (const SharedClient& shared_client : shared_clients_) {
    EXPECT_EQ(shared_client.get_client_count(), 1);
  }
}

TEST_F(SharedClientTest, applies_writes_and_commits_once_wherever_it_crashes) {
  const std::unique_ptr<Transaction> transaction = client_->create_transaction();
  int64_t expected_count = 0;
  for (Duration delay = 0s; delay < 20ms; delay += 250us) {
    std::optional<WriteResult> write;
    std::optional<Result<CommitResult>> commit;
    const WriteBatch batch = make_increments(0, 50);
    check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                    [&](WriteResult result) { write = std::move(result); }));
    check_ok(transaction->add_writes(table_, batch));
    transaction->commit_writes({}, [&](Result<CommitResult> result) { commit = result; });
    get_simulation().run_for(delay);
    kill_shared_clients();
    get_simulation().run_for(10ms);
    start_shared_clients();
    wait_until([&] { return write && commit; });
    ASSERT_FALSE(write->error) << format_as(*write->error);
    ASSERT_TRUE(*commit) << format_as(commit->error());
    expected_count += 2;
    ASSERT_EQ(check_ok(read_counts()), make_counts(0, 50, expected_count));
  }
}

TEST_F(SharedClientTest, fetches_timestamps_after_its_restart_without_the_masters) {
  increment_rows(0, 100);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 100, 1));
  for (const Address& address : cluster_->get_master_addresses()) {
    get_simulation().get_machine(address.substr(0, address.find(':'))).kill_process();
  }
  kill_shared_clients();
  start_shared_clients();
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 100, 1));
}

TEST_F(SharedClientTest, scan_leaves_a_server_whose_response_never_arrives) {
  increment_rows(0, 100);
  ScanPlan plan = make_plan();
  plan.limit = 1000;
  check_ok(collect_rows(plan));
  get_simulation().get_machine(find_leader(0).get_host_name()).set_executor_delay(1h);
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(check_ok(collect_rows(plan)).batches.at(0).row_count, 100);
  EXPECT_GT(get_scan_statistics().hedged_tablet_count, 0);
  EXPECT_LT(get_time() - start_time, 850ms);
}

TEST_F(SharedClientTest, forwards_a_bounded_scan_as_one_confirmed_call) {
  increment_rows(0, 100);
  const Snapshot snapshot = get_latest_snapshot();
  increment_rows(100, 150);
  EXPECT_EQ(check_ok(count_rows()), 150);
  const uint64_t call_count = client_->get_statistics().call_count;
  EXPECT_EQ(check_ok(count_rows({.snapshot = snapshot})), 100);
  EXPECT_LE(client_->get_statistics().last_confirmed_call, call_count);
  EXPECT_EQ(check_ok(count_rows()), 150);
  EXPECT_EQ(client_->get_statistics().call_count, call_count + 2);
  EXPECT_EQ(client_->get_statistics().last_confirmed_call, call_count + 2);
}

TEST_F(SharedClientTest, merges_and_returns_a_large_result) {
  increment_rows(0, 60'000);
  const ScanPlan plan{.projections = {make_column_reference(table_->schema.columns[0])},
                      .aggregates = {{}},
                      .is_aggregation = true};
  Counts counts;
  add_rows(counts, check_ok(collect_rows(plan)).batches.at(0));
  EXPECT_EQ(counts, make_counts(0, 60'000, 1));
  EXPECT_GT(get_scan_statistics().call_count, 0);
}

TEST_F(SharedClientTest, forwarded_scan_reports_a_newer_version_of_the_table) {
  increment_rows(0, 100);
  const Snapshot snapshot = get_latest_snapshot();
  EXPECT_EQ(check_ok(count_rows()), 100);
  change_table(make_truncation());
  // The coordinator learns of it during the first scan, and knows it before the second.
  for (int attempt = 0; attempt < 2; ++attempt) {
    restart_client();
    EXPECT_EQ(check_ok(count_rows()), 0);
    EXPECT_GT(client_->get_newest_table(table_)->earliest_snapshot, snapshot.timestamp);
  }
  restart_client();
  EXPECT_EQ(get_error_code(count_rows({.snapshot = snapshot})), ErrorCode::kSnapshotTooOld);
}

TEST_F(SharedClientTest, forwarded_scans_fail_and_are_cancelled_separately) {
  increment_rows(0, 100);
  const Expression key = make_column_reference(table_->schema.columns[0]);
  const ScanPlan valid_plan{.aggregates = {{}}, .is_aggregation = true};
  const ScanPlan failing_plan{
      .projections = {key}, .aggregates = {{}}, .is_aggregation = true, .max_group_count = 10};
  std::map<int, Result<ScanResult>> results;
  const auto start_scan = [&](int index, const ScanPlan& plan) {
    return client_->collect_rows(table_, plan, {}, [&, index](Result<ScanResult> result) {
      results[index] = std::move(result);
    });
  };
  for (Duration delay = 0s; delay < 5ms; delay += 100us) {
    results.clear();
    start_scan(0, failing_plan);
    const OperationId cancelled_id = start_scan(1, valid_plan);
    start_scan(2, valid_plan);
    get_simulation().run_for(delay);
    client_->cancel_operation(cancelled_id);
    wait_until([&] { return results.size() == 3; });
    ASSERT_EQ(get_error_code(results[0]), ErrorCode::kLimitExceeded);
    ASSERT_TRUE(results[0].error().message.starts_with("scan of table counts: "));
    ASSERT_EQ(results[0].error().message.rfind("scan of table"), 0);
    ASSERT_TRUE(results[1] || results[1].error().code == ErrorCode::kCancelled);
    ASSERT_EQ(check_ok(results[2]).batches.at(0).columns[0].get_int64(0), 100);
  }
}

TEST_F(SharedClientTest, forwarded_scan_succeeds_wherever_it_crashes) {
  increment_rows(0, 100);
  for (Duration delay = 0s; delay < 10ms; delay += 250us) {
    std::optional<Result<ScanResult>> result;
    client_->collect_rows(table_, {.aggregates = {{}}, .is_aggregation = true}, {},
                          [&](Result<ScanResult> value) { result = std::move(value); });
    get_simulation().run_for(delay);
    kill_shared_clients();
    get_simulation().run_for(10ms);
    start_shared_clients();
    wait_until([&] { return result.has_value(); });
    ASSERT_EQ(check_ok(*result).batches.at(0).columns[0].get_int64(0), 100);
  }
}

TEST_F(SharedClientTest, coordinator_is_replaced_once_most_of_its_tables_are_unused) {
  increment_rows(0, 100);
  // The servers identify tablets without their table, so these handles read the same rows.
  const auto read_other_tables = [&](uint64_t first_id, uint64_t end_id) {
    for (uint64_t id = first_id; id < end_id; ++id) {
      const auto table = std::make_shared<Table>(*table_);
      table->id = {1000 + id};
      const ScanResult result = check_ok(run_operation<ScanResult>([&](auto on_result) {
        client_->collect_rows(table, {.aggregates = {{}}, .is_aggregation = true}, {}, on_result);
      }));
      ASSERT_EQ(result.batches.at(0).columns[0].get_int64(0), 100);
    }
  };
  read_other_tables(0, 1000);
  const uint64_t call_count = get_scan_statistics().call_count;
  EXPECT_GT(call_count, 1000 * cluster_options_.tserver_count);
  get_simulation().run_for(11min);
  read_other_tables(1000, 1100);
  EXPECT_LT(get_scan_statistics().call_count, call_count);
}

TEST_F(SharedClientTest, relays_around_a_blocked_link) {
  increment_rows(0, 100);
  get_simulation().set_link_blocked(kSharedHostName, find_leader(0).get_host_name(), true);
  increment_rows(0, 100);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 100, 2));
}

TEST_F(SharedClientTest, reports_no_effect_while_it_is_down) {
  increment_rows(0, 10);
  kill_shared_clients();
  get_simulation().run_for(10ms);
  const WriteResult result = write_batches({make_increments(0, 10)}, {.timeout = 1s});
  EXPECT_EQ(result.outcomes, std::vector(10, RowOutcome::kNotApplied));
  start_shared_clients();
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 10, 1));
}

}  // namespace
}  // namespace nyala
