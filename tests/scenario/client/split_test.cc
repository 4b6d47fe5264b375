// Each promise across the split of a tablet, under the schedule that would break it.
#include <gtest/gtest-spi.h>

#include <deque>

#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kKeyCount = 400;
constexpr ClientId kProducerId{77};

WriteBatch make_inserts(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec = {.kind = OperationKind::kInsert, .assignments = {{kCountColumn}}};
  return batch;
}

/// The outcomes of make_inserts(0, kKeyCount) after the first quarter of the keys was written.
std::vector<RowOutcome> make_insert_outcomes(RowOutcome new_row_outcome) {
  std::vector<RowOutcome> outcomes(kKeyCount, new_row_outcome);
  std::fill_n(outcomes.begin(), kKeyCount / 4, RowOutcome::kDuplicateKey);
  return outcomes;
}

class SplitTest : public ClientTest {
 protected:
  void start_split_cluster(CreateTable definition = make_count_table(1)) {
    start_cluster(std::move(definition));
    admin_.emplace(cluster_->create_client_environment("admin"), client_options_);
  }

  pb::GetTableResponse fetch_routes() {
    pb::GetTableRequest request;
    request.set_table_id(table_->id.value);
    return check_ok(admin_->get_master_client().run_call(kGetTableMethod, request, 1min));
  }

  pb::GetClusterStatusResponse fetch_status() {
    return check_ok(admin_->get_master_client().run_call(kGetClusterStatusMethod, {}, 1min));
  }

  /// Neither this nor wait_for_tablets tells the client.
  void request_tablets(uint32_t tablet_count) {
    admin_->set_tablet_count(table_->name, tablet_count, [](const Result<void>&) {});
  }

  void wait_for_tablets(int tablet_count) {
    const MonotonicTime deadline = get_time() + 2min;
    while (fetch_routes().tablets_size() < tablet_count) {
      NYALA_CHECK(get_time() < deadline, "tablet_count={}", fetch_routes().tablets_size());
      get_simulation().run_for(20ms);
    }
  }

  void split_table(int tablet_count) {
    request_tablets(tablet_count);
    wait_for_tablets(tablet_count);
  }

  double sum_metric(const std::string& name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }

  void set_responses_blocked(bool is_blocked) {
    for (size_t index = 0; index < cluster_options_.tserver_count; ++index) {
      get_simulation().set_link_blocked(fmt::format("tserver{}", index), "client", is_blocked);
    }
  }

  std::optional<Client> admin_;
};

/// The parameter is MasterOptions::split_tablet_retention.
class SplitRetentionTest : public SplitTest, public testing::WithParamInterface<Duration> {
 protected:
  SplitRetentionTest() { cluster_options_.master.split_tablet_retention = GetParam(); }
};

TEST_P(SplitRetentionTest, no_request_fails_or_waits_a_second) {
  start_split_cluster();
  request_tablets(16);
  int64_t count = 0;
  while (fetch_routes().tablets_size() < 16) {
    auto check_wait = [&, start_time = get_time()] mutable {
      EXPECT_LT(get_time() - std::exchange(start_time, get_time()), 1s) << "count=" << count;
    };

    increment_rows(0, kKeyCount);
    check_wait();
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
    check_ok(run_operation<CommitResult>(
        [&](auto on_result) { transaction->commit_writes({}, on_result); }));
    check_wait();
    count += 2;
    ASSERT_EQ(read_counts(), make_counts(0, kKeyCount, count));
    check_wait();
  }
}

TEST_P(SplitRetentionTest, pipelined_writes_keep_their_order) {
  start_split_cluster();
  request_tablets(8);
  std::deque<Timestamp> commit_times;
  size_t finished_count = 0;
  while (fetch_routes().tablets_size() < 8) {
    for (int index = 0; index < 4; ++index) {
      const WriteBatch batch = make_increments(0, 20);
      check_ok(session_->submit_write(
          table_, {&batch, 1}, {},
          [&, &commit_time = commit_times.emplace_back()](const WriteResult& result) {
            EXPECT_FALSE(result.error);
            commit_time = result.commit_timestamps.back();
            ++finished_count;
          }));
      get_simulation().run_for(300us);
    }
  }
  wait_until([&] { return finished_count == commit_times.size(); });
  EXPECT_TRUE(std::ranges::is_sorted(commit_times));
  EXPECT_EQ(read_counts(), make_counts(0, 20, std::ssize(commit_times)));
}

TEST_P(SplitRetentionTest, held_submissions_are_not_sent_to_a_tablet_that_is_known_to_be_split) {
  constexpr int64_t kSubmissionCount = 50;
  start_split_cluster();
  session_ = client_->create_session(kProducerId);
  increment_rows(0, kKeyCount);
  split_table(8);
  get_simulation().run_for(2s);
  get_simulation().set_send_delay("client", 20ms, 1);
  const MonotonicTime start_time = get_time();
  const WriteBatch batch = make_increments(0, kKeyCount);
  for (int64_t index = 0; index < kSubmissionCount; ++index) {
    check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                    [](const WriteResult& result) { EXPECT_FALSE(result.error); }));
  }
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  // In virtual time, one round trip for each submission would take a second.
  EXPECT_LT(get_time() - start_time, 500ms);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 1 + kSubmissionCount));
}

TEST_P(SplitRetentionTest, a_retry_gets_the_outcomes_of_its_first_attempt) {
  client_options_.default_timeout = 100s;
  start_split_cluster();
  increment_rows(0, kKeyCount / 4);
  set_responses_blocked(true);
  std::optional<WriteResult> result;
  const WriteBatch batch = make_inserts(0, kKeyCount);
  check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                  [&](WriteResult value) { result = std::move(value); }));
  get_simulation().run_for(100ms);
  split_table(4);
  get_simulation().run_for(2s);
  ASSERT_FALSE(result);
  set_responses_blocked(false);
  wait_until([&] { return result.has_value(); });
  EXPECT_FALSE(result->error);
  EXPECT_EQ(result->outcomes, make_insert_outcomes(RowOutcome::kInserted));
}

TEST_P(SplitRetentionTest, a_stream_continues_at_its_snapshot) {
  client_options_.scan_chunk_bytes = client_options_.max_prefetch_bytes = 200;
  CreateTable definition = make_count_table(1);
  definition.history_window = 2s;
  start_split_cluster(definition);
  increment_rows(0, 5 * kKeyCount);
  const auto scanner = client_->open_scanner(table_, make_plan());
  Counts counts;
  add_rows(counts, *check_ok(read_batch(*scanner)));
  for (const int tablet_count : {2, 8}) {
    increment_rows(0, 6 * kKeyCount);
    split_table(tablet_count);
    // The successors must have the lease, and get its renewals.
    get_simulation().run_for(5min);
    add_rows(counts, *check_ok(read_batch(*scanner)));
  }
  while (const auto batch = check_ok(read_batch(*scanner))) add_rows(counts, *batch);
  EXPECT_EQ(counts, make_counts(0, 5 * kKeyCount, 1));
}

TEST_P(SplitRetentionTest, a_buffered_transaction_commits_on_the_successors) {
  start_split_cluster();
  increment_rows(0, kKeyCount / 4);
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount / 2)));
  split_table(4);
  get_simulation().run_for(2s);
  check_ok(transaction->add_writes(table_, make_increments(kKeyCount / 2, kKeyCount)));
  const CommitResult result = check_ok(run_operation<CommitResult>([&](auto on_result) {
    transaction->commit_writes({.reports_row_outcomes = true}, on_result);
  }));
  std::vector<RowOutcome> expected(kKeyCount, RowOutcome::kInserted);
  std::fill_n(expected.begin(), kKeyCount / 4, RowOutcome::kUpdated);
  EXPECT_EQ(result.outcomes, expected);
}

TEST_P(SplitRetentionTest, a_client_with_routes_from_before_a_split_and_a_truncation_writes) {
  start_split_cluster();
  increment_rows(0, kKeyCount);
  split_table(4);
  change_table(make_truncation());
  increment_rows(0, kKeyCount / 2);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount / 2, 1));
  EXPECT_EQ(fetch_routes().tablets_size(), 4);
}

TEST_P(SplitRetentionTest, a_commit_whose_first_request_to_the_parent_is_lost_succeeds) {
  start_split_cluster();
  increment_rows(0, 1);
  const std::string leader_host_name = find_leader(0).get_host_name();
  split_table(2);
  get_simulation().set_link_blocked("client", leader_host_name, true);
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, 1)));
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  EXPECT_EQ(read_counts(), make_counts(0, 1, 2));
}

TEST_P(SplitRetentionTest, a_commit_whose_response_from_the_parent_is_lost_applies_once) {
  client_options_.default_timeout = 100s;
  start_split_cluster();
  increment_rows(0, kKeyCount / 4);
  set_responses_blocked(true);
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
  std::optional<Result<CommitResult>> result;
  transaction->commit_writes({.reports_row_outcomes = true},
                             [&](Result<CommitResult> value) { result = std::move(value); });
  get_simulation().run_for(100ms);
  split_table(4);
  get_simulation().run_for(2s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().kill_process();
    check_ok(node.start_server());
  }
  get_simulation().reset_connections("client");
  get_simulation().run_for(5s);
  ASSERT_FALSE(result);
  set_responses_blocked(false);
  wait_until([&] { return result.has_value(); });
  std::vector<RowOutcome> expected(kKeyCount, RowOutcome::kInserted);
  std::fill_n(expected.begin(), kKeyCount / 4, RowOutcome::kUpdated);
  EXPECT_EQ(check_ok(*result).outcomes, expected);
  increment_rows(kKeyCount / 4, kKeyCount);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

INSTANTIATE_TEST_SUITE_P(, SplitRetentionTest, testing::Values(0s, 2min));

TEST_F(SplitTest, a_producer_resends_a_submission_of_several_parts) {
  client_options_.max_tablet_write_bytes = 1000;
  start_split_cluster();
  increment_rows(0, kKeyCount / 4);
  const auto resend_rows = [&](int64_t end_key) {
    restart_client();
    table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table(table_->id, on_result); }));
    session_ = client_->create_session(kProducerId);
    return write_batches({make_inserts(0, end_key)}, {.sequence = 1});
  };
  EXPECT_EQ(resend_rows(kKeyCount).outcomes, make_insert_outcomes(RowOutcome::kInserted));
  EXPECT_FALSE(write_batches({make_increments(0, kKeyCount)}).error);
  split_table(8);
  const WriteResult result = resend_rows(kKeyCount);
  EXPECT_FALSE(result.error);
  EXPECT_EQ(result.outcomes, make_insert_outcomes(RowOutcome::kSkipped));
  EXPECT_EQ(resend_rows(kKeyCount + 1).error.value().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

TEST_F(SplitTest, a_producer_resends_after_a_split_and_a_truncation) {
  start_split_cluster();
  session_ = client_->create_session(kProducerId);
  EXPECT_FALSE(write_batches({make_increments(0, kKeyCount)}, {.sequence = 1}).error);
  split_table(4);
  change_table(make_truncation());
  restart_client();
  session_ = client_->create_session(kProducerId);
  EXPECT_FALSE(write_batches({make_increments(0, kKeyCount)}, {.sequence = 1}).error);
  EXPECT_EQ(read_counts(), Counts());
}

TEST_F(SplitTest, a_resend_to_successors_gets_the_outcomes_of_a_truncated_tablet) {
  start_split_cluster();
  // The truncated tablets have the whole bucket at first, and then its quarters.
  for (const int tablet_count : {4, 16}) {
    const auto send_rows = [&] {
      restart_client();
      table_ = check_ok(run_operation<TableHandle>(
          [&](auto on_result) { client_->open_table(table_->id, on_result); }));
      session_ = client_->create_session(kProducerId);
      return write_batches({make_inserts(0, kKeyCount)}, {.sequence = tablet_count});
    };
    session_ = client_->create_session();
    increment_rows(0, kKeyCount / 4);
    EXPECT_EQ(send_rows().outcomes, make_insert_outcomes(RowOutcome::kInserted));
    change_table(make_truncation());
    split_table(tablet_count);

    const WriteResult result = send_rows();
    ASSERT_EQ(result.error.value_or(Error{}).message, "");
    EXPECT_EQ(result.outcomes, make_insert_outcomes(RowOutcome::kInserted));
    EXPECT_EQ(read_counts(), Counts());
  }
}

TEST_F(SplitTest, a_resend_gets_the_outcomes_that_truncated_successors_have_inherited) {
  start_split_cluster();
  increment_rows(0, kKeyCount / 4);
  const TableHandle unsplit_table = table_;
  const auto send_rows = [&](const TableHandle& table) {
    restart_client();
    table_ = table;
    session_ = client_->create_session(kProducerId);
    return write_batches({make_inserts(0, kKeyCount)}, {.sequence = 1});
  };
  EXPECT_FALSE(send_rows(unsplit_table).error);
  split_table(4);
  change_table(make_truncation());
  const TableHandle current_table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table(table_->id, on_result); }));

  for (const TableHandle& table : {unsplit_table, current_table}) {
    WriteResult result = send_rows(table);
    EXPECT_EQ(result.error.value_or(Error{}).message, "");
    std::ranges::replace(result.outcomes, RowOutcome::kSkipped, RowOutcome::kInserted);
    EXPECT_EQ(result.outcomes, make_insert_outcomes(RowOutcome::kInserted));
  }
  EXPECT_EQ(read_counts(), Counts());
}

TEST_F(SplitTest, an_undivided_resend_gets_the_outcomes_that_quarters_have_inherited_from_halves) {
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, kKeyCount)};
  start_split_cluster(definition);
  increment_rows(0, kKeyCount / 4);
  const TableHandle unsplit_table = table_;
  split_table(2);
  const auto send_rows = [&] {
    restart_client();
    session_ = client_->create_session(kProducerId);
    return write_batches({make_inserts(0, kKeyCount)}, {.sequence = 1});
  };
  EXPECT_FALSE(send_rows().error);
  split_table(4);
  pb::TableChange drop;
  *drop.mutable_drop_range() = convert_to_message(definition.ranges[0]);
  change_table(drop);

  table_ = unsplit_table;
  const WriteResult result = send_rows();
  EXPECT_EQ(result.error.value_or(Error{}).message, "");
  EXPECT_EQ(result.outcomes, make_insert_outcomes(RowOutcome::kSkipped));
}

TEST_F(SplitTest, the_status_counts_no_leader_of_a_retained_parent) {
  start_split_cluster();
  split_table(8);
  get_simulation().run_for(10s);
  uint32_t leader_count = 0;
  for (const pb::ServerStatus& server : fetch_status().servers()) {
    leader_count += server.leader_count();
  }
  EXPECT_EQ(leader_count, 8);
}

TEST_F(SplitTest, a_snapshot_and_its_scan_parts_stay_valid) {
  start_split_cluster();
  increment_rows(0, kKeyCount);
  const Snapshot snapshot = get_latest_snapshot();
  increment_rows(0, 2 * kKeyCount);
  split_table(4);
  const TableHandle table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { admin_->open_table(table_->id, on_result); }));
  const std::vector<std::string> parts = check_ok(split_scan(*table, make_plan(), snapshot, 3));
  ASSERT_EQ(parts.size(), 3);
  split_table(8);
  Counts counts;
  for (const std::string& encoded : parts) {
    const ScanPart part = check_ok(decode_scan_part(encoded));
    const auto scanner = client_->open_scanner(part.table, part.plan, part.options);
    while (const auto batch = check_ok(read_batch(*scanner))) add_rows(counts, *batch);
  }
  EXPECT_EQ(counts, make_counts(0, kKeyCount, 1));
}

TEST_F(SplitTest, waits_for_the_staged_rows_of_a_transaction) {
  client_options_.max_transaction_buffer_bytes = 1;
  start_split_cluster();
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
  check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  request_tablets(2);
  get_simulation().run_for(20s);
  EXPECT_EQ(fetch_routes().tablets_size(), 1);
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  wait_for_tablets(2);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 1));
}

// journal/bugs/open/limits-of-splits.md
TEST_F(SplitTest, known_bug_waits_for_the_staged_rows_of_a_dead_client) {
  client_options_.max_transaction_buffer_bytes = 1;
  start_split_cluster();
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
  check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  get_simulation().get_machine("client").set_paused(true);
  request_tablets(2);
  get_simulation().run_for(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fetch_routes().tablets_size(), 2), "tablets_size");
}

// journal/bugs/open/write-times-out-during-repeated-splits.md
TEST_F(SplitTest, known_bug_a_write_times_out_during_repeated_splits) {
  cluster_options_.simulation.max_network_delay = 70ms;
  cluster_options_.simulation.max_disk_delay = 70ms;
  start_split_cluster();
  session_ = client_->create_session(kProducerId);
  size_t failure_count = 0;
  const auto write_for = [&](Duration duration) {
    const WriteBatch batch = make_increments(0, 20);
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      check_ok(session_->submit_write(
          table_, {&batch, 1}, {.timeout = 2s},
          [&](const auto& result) { failure_count += result.error.has_value(); }));
      get_simulation().run_for(50ms);
    }
    wait_until([&] { return session_->get_unfinished_count() == 0; });
  };
  write_for(20s);
  ASSERT_EQ(failure_count, 0);
  request_tablets(32);
  write_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

TEST_F(SplitTest, proceeds_between_transactions_with_staged_rows) {
  client_options_.max_transaction_buffer_bytes = 1;
  start_split_cluster();
  for (int count = 0; count < 4; ++count) {
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
    check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
    check_ok(run_operation<CommitResult>(
        [&](auto on_result) { transaction->commit_writes({}, on_result); }));
    if (count == 0) request_tablets(2);
    get_simulation().run_for(2s);
  }
  EXPECT_EQ(fetch_routes().tablets_size(), 2);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 4));
}

TEST_F(SplitTest, ends_and_redirects_clients_while_the_masters_are_down) {
  start_split_cluster();
  increment_rows(0, kKeyCount);
  const double flush_count = sum_metric("nyala_storage_flushes_total");
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->set_tablet_count(table_->name, 2, on_result); }));
  // As after any other alteration, a scan needs the new version of the table.
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table(table_->id, on_result); }));
  ASSERT_EQ(table_->tablets.size(), 1);
  // Each replica flushes once in preparation, so a further flush follows the split.
  wait_until([&] { return sum_metric("nyala_storage_flushes_total") > flush_count + 3; });
  cluster_->get_masters().front().get_machine().kill_process();
  increment_rows(0, kKeyCount);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, kKeyCount, 2));
  EXPECT_EQ(client_->get_newest_table(table_)->tablets.size(), 2);
}

TEST_F(SplitTest, the_status_lists_a_split_that_does_not_end) {
  cluster_options_.tserver_count = 3;
  start_split_cluster();
  increment_rows(0, kKeyCount);
  const auto lists_split = [&] {
    return std::ranges::any_of(fetch_status().problems(), [](const auto& problem) {
      return problem.description().contains("1 tablet is stuck in a split");
    });
  };
  const double flush_count = sum_metric("nyala_storage_flushes_total");
  request_tablets(2);
  // Each replica flushes once in preparation, so a further flush follows the split.
  wait_until([&] { return sum_metric("nyala_storage_flushes_total") > flush_count + 3; });
  for (const SimulatedNode& source : cluster_->get_tservers()) {
    for (const SimulatedNode& target : cluster_->get_tservers()) {
      if (&source != &target)
        get_simulation().set_link_blocked(source.get_host_name(), target.get_host_name(), true);
    }
  }
  get_simulation().run_for(5s);
  EXPECT_FALSE(lists_split());
  get_simulation().run_for(30s);
  EXPECT_TRUE(lists_split());
  get_simulation().unblock_links();
  wait_for_tablets(2);
  EXPECT_FALSE(lists_split());
}

TEST_F(SplitTest, a_first_commit_on_the_parent_has_a_known_outcome_during_its_deletion) {
  cluster_options_.master.split_tablet_retention = 2s;
  start_split_cluster();
  split_table(2);
  for (const SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_send_delay(node.get_host_name(), 20ms, 1);
  std::deque<Client> clients;
  std::vector<std::unique_ptr<Transaction>> transactions;
  size_t finished_count = 0;
  for (const MonotonicTime end_time = get_time() + 3s; get_time() < end_time;) {
    Client& client = clients.emplace_back(*environment_, client_options_);
    Transaction& transaction = *transactions.emplace_back(client.create_transaction());
    check_ok(transaction.add_writes(table_, make_increments(0, 1)));
    transaction.commit_writes({}, [&](const Result<CommitResult>& result) {
      EXPECT_EQ(get_error_code(result), std::nullopt);
      ++finished_count;
    });
    get_simulation().run_for(10ms);
  }
  wait_until([&] { return finished_count == transactions.size(); });
  EXPECT_EQ(read_counts(), make_counts(0, 1, std::ssize(transactions)));
}

// A server that lacks a tablet votes only for a candidate with an entry.
TEST_F(SplitTest, a_successor_survives_the_loss_of_a_leader_that_has_replicated_no_entry) {
  cluster_options_.tserver_count = 3;
  cluster_options_.master.split_tablet_retention = 0s;
  start_split_cluster();
  increment_rows(0, kKeyCount);
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_->get_tservers()) nodes.push_back(&node);
  if (nodes.back() == &find_leader(0)) std::swap(nodes.front(), nodes.back());
  const double flush_count = sum_metric("nyala_storage_flushes_total");
  request_tablets(2);
  wait_until([&] { return sum_metric("nyala_storage_flushes_total") > flush_count; });
  const auto block_links_to = [&](const SimulatedNode& target) {
    for (const SimulatedNode* node : nodes) {
      if (node != &target)
        get_simulation().set_link_blocked(node->get_host_name(), target.get_host_name(), true);
    }
  };
  block_links_to(*nodes[2]);

  // Stops at the election of the second successor's leader, which becomes nodes[0].
  const std::string elections = "nyala_raft_elections_won_total";
  const double final_count = sum_metric(elections) + 2;
  while (sum_metric(elections) < final_count) {
    const double total_count = sum_metric(elections);
    const double second_node_count = nodes[1]->get_metric(elections);
    wait_until([&] { return sum_metric(elections) > total_count; });
    if (nodes[1]->get_metric(elections) > second_node_count) std::swap(nodes[0], nodes[1]);
  }
  block_links_to(*nodes[1]);
  get_simulation().run_for(500ms);
  nodes[0]->get_machine().kill_process();
  get_simulation().reset_connections(nodes[1]->get_host_name());
  get_simulation().reset_connections(nodes[2]->get_host_name());
  get_simulation().run_for(10s);
  get_simulation().unblock_links();
  wait_for_tablets(2);
  increment_rows(0, kKeyCount);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, kKeyCount, 2));
}

TEST_F(SplitTest, successors_elect_a_leader_after_one_of_two_voters_has_lost_the_parent) {
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 2;
  start_split_cluster(definition);
  increment_rows(0, kKeyCount);
  SimulatedNode& leader = find_leader(0);
  const std::vector<Address>& addresses = table_->tablets[0].replicas;
  SimulatedNode& follower = find_node(addresses[&find_node(addresses[0]) == &leader]);
  const pb::GetClusterStatusResponse status = fetch_status();
  const auto get_server_id = [&](const SimulatedNode& node) {
    return std::ranges::find(status.servers(), node.get_address(), &pb::ServerStatus::address)
        ->server_id();
  };
  // The masters may have sent this before the split was reported.
  pb::ExecuteCommandsRequest removal;
  removal.set_server_id(get_server_id(leader));
  pb::TabletCommand& command = *removal.add_commands();
  command.set_tablet_id(table_->tablets[0].id.value);
  command.mutable_change_membership()->set_remove_member(get_server_id(follower));

  const double flush_count = leader.get_metric("nyala_storage_flushes_total");
  get_simulation().set_send_delay(leader.get_host_name(), 20ms, 1);
  request_tablets(2);
  wait_until([&] { return leader.get_metric("nyala_storage_flushes_total") == flush_count + 2; });
  // The follower does not learn that the split has committed.
  follower.get_machine().kill_process();
  get_simulation().set_link_blocked(leader.get_host_name(), follower.get_host_name(), true);
  RpcClient rpc_client(*environment_);
  rpc_client.send_message(leader.get_address(), kExecuteCommandsMethod,
                          removal.SerializeAsString());
  get_simulation().run_for(1s);
  check_ok(follower.start_server());
  get_simulation().run_for(10s);
  get_simulation().unblock_links();

  wait_for_tablets(2);
  increment_rows(0, kKeyCount);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, kKeyCount, 2));
}

TEST_F(SplitTest, a_removed_replica_of_a_retained_parent_is_deleted) {
  cluster_options_.master.repair_grace_period = 4s;
  start_split_cluster();
  SimulatedNode& node = find_leader(0);
  node.get_machine().cut_power();
  get_simulation().run_for(10s);
  split_table(2);
  check_ok(node.start_server());
  get_simulation().run_for(20s);
  EXPECT_EQ(fetch_status().waiting_replicas_size(), 0);
  EXPECT_EQ(sum_metric("nyala_tablet_replicas"), 9);
}

TEST_F(SplitTest, a_new_master_does_not_retain_a_parent_that_a_voter_has_deleted) {
  cluster_options_.tserver_count = 3;
  cluster_options_.master.split_tablet_retention = 1min;
  start_split_cluster();
  std::vector<SimulatedNode*> followers;
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (&node != &find_leader(0)) followers.push_back(&node);
  }
  split_table(2);
  get_simulation().run_for(50s);
  SimulatedNode& master = cluster_->get_masters().front();
  const double command_count = master.get_metric("nyala_master_commands_total");
  wait_until([&] { return master.get_metric("nyala_master_commands_total") > command_count; });
  // Only the leader receives the command to delete the parent.
  get_simulation().set_link_blocked(master.get_host_name(), followers[0]->get_host_name(), true);
  followers[1]->get_machine().cut_power();
  get_simulation().run_for(500ms);
  master.get_machine().kill_process();
  get_simulation().reset_connections(followers[0]->get_host_name());
  get_simulation().unblock_links();
  check_ok(followers[1]->start_server());
  check_ok(master.start_server());
  get_simulation().run_for(20s);
  EXPECT_EQ(fetch_status().waiting_replicas_size(), 0);
  EXPECT_EQ(sum_metric("nyala_tablet_replicas"), 6);
}

TEST_F(SplitTest, waits_until_every_master_has_the_plan) {
  cluster_options_.master_count = 3;
  start_split_cluster();
  get_simulation().run_for(5s);
  SimulatedNode& follower = cluster_->get_masters().back();
  follower.get_machine().kill_process();
  request_tablets(2);
  get_simulation().run_for(20s);
  increment_rows(0, kKeyCount);
  EXPECT_EQ(client_->get_newest_table(table_)->tablets.size(), 1);
  check_ok(follower.start_server());
  wait_for_tablets(2);
}

TEST_F(SplitTest, a_planned_split_does_not_make_a_truncation_wait_for_periodic_heartbeats) {
  start_split_cluster();
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
  check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
  request_tablets(2);
  get_simulation().run_for(5s);
  const MonotonicTime start_time = get_time();
  pb::ChangeCatalogRequest request;
  request.set_request_id(1);
  (*request.add_changes() = make_truncation()).set_table_id(table_->id.value);
  check_ok(admin_->get_master_client().run_call(kChangeCatalogMethod, request, 1min));
  // In virtual time, this is the interval of the heartbeats.
  EXPECT_LT(get_time() - start_time, 500ms);
}

TEST_F(SplitTest, a_tablet_that_outgrows_the_maximum_size_is_split) {
  cluster_options_.master.max_tablet_bytes = 20 << 10;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 4 << 10;
  start_split_cluster();
  increment_rows(0, 20'000);
  wait_for_tablets(2);
  get_simulation().run_for(3min);
  const int tablet_count = fetch_routes().tablets_size();
  get_simulation().run_for(3min);
  EXPECT_EQ(fetch_routes().tablets_size(), tablet_count);
  EXPECT_LE(tablet_count, 16);
  // The split tablets are gone.
  EXPECT_EQ(sum_metric("nyala_tablet_replicas"), 3 * tablet_count);
  EXPECT_EQ(read_counts(), make_counts(0, 20'000, 1));
}

/// The table has one tablet on three of the four servers. The fourth has that of `other_table_`.
class SplitParticipantTest : public SplitTest {
 protected:
  void SetUp() override {
    cluster_options_.master_count = 3;
    start_split_cluster();
    CreateTable definition = make_count_table(1);
    definition.name = "other";
    definition.replication_factor = 1;
    other_table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
    ASSERT_FALSE(std::ranges::contains(table_->tablets[0].replicas, get_other_address()));
  }

  const Address& get_other_address() const { return other_table_->tablets[0].replicas[0]; }

  /// The tablet of the first of `tables` is the home.
  std::unique_ptr<Transaction> create_increments(const std::vector<TableHandle>& tables) {
    auto transaction = client_->create_transaction();
    for (const TableHandle& table : tables)
      check_ok(transaction->add_writes(table, make_increments(0, kKeyCount)));
    return transaction;
  }

  TableHandle other_table_;
};

TEST_F(SplitParticipantTest, a_planned_split_does_not_make_a_truncation_wait_for_a_participant) {
  const auto transaction = create_increments({table_, other_table_});
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  // The home cannot be deleted until this participant confirms the commit.
  find_node(get_other_address()).get_machine().kill_process();
  cluster_->get_masters().back().get_machine().kill_process();
  request_tablets(2);
  get_simulation().run_for(10s);
  ASSERT_EQ(fetch_routes().tablets_size(), 1);
  change_table(make_truncation());
  EXPECT_EQ(read_counts(), Counts());
}

class RemovedHomeReplicaTest : public SplitParticipantTest {
 protected:
  RemovedHomeReplicaTest() {
    cluster_options_.master.repair_grace_period = 4s;
    cluster_options_.master.split_tablet_retention = 0s;
  }
};

TEST_F(RemovedHomeReplicaTest, is_deleted_while_its_dropped_tablet_waits_for_a_participant) {
  SimulatedNode& node = find_leader(0);
  node.get_machine().cut_power();
  cluster_->add_tserver();
  get_simulation().run_for(20s);
  const auto transaction = create_increments({table_, other_table_});
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); }));
  find_node(get_other_address()).get_machine().kill_process();
  split_table(2);
  get_simulation().run_for(5s);

  check_ok(node.start_server());
  get_simulation().run_for(10s);
  EXPECT_TRUE(node.get_server()->is_ready());
  EXPECT_EQ(cluster_->trust_disk(*environment_, node), 0);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 1));
}

class SplitDuringStagingTest : public SplitParticipantTest {
 protected:
  SplitDuringStagingTest() { client_options_.max_tablet_write_bytes = 1; }
};

TEST_F(SplitDuringStagingTest, a_commit_succeeds_if_only_the_other_tablet_has_staged_a_chunk) {
  split_table(2);
  const TableHandle stale_table =
      std::exchange(table_, check_ok(run_operation<TableHandle>([&](auto on_result) {
                      admin_->open_table(table_->id, on_result);
                    })));
  // The parent has two chunks, which need staging. Each successor has one, which does not.
  const auto transaction = client_->create_transaction();
  const Counts expected{{find_key(0), 1}, {find_key(1), 1}};
  for (const int64_t key : expected | std::views::keys)
    check_ok(transaction->add_writes(stale_table, make_increments(key, key + 1)));
  check_ok(transaction->add_writes(other_table_, make_increments(0, 1)));
  const auto result = run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); });
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(read_counts(), expected);
  table_ = other_table_;
  EXPECT_EQ(read_counts(), make_counts(0, 1, 1));
}

TEST_F(SplitParticipantTest, a_planned_split_does_not_block_the_recovery_from_a_lost_home) {
  increment_rows(0, kKeyCount);
  find_node(get_other_address()).get_machine().kill_process();
  auto transaction = create_increments({other_table_, table_});
  transaction->commit_writes({}, [](const auto&) {});
  get_simulation().run_for(500ms);
  transaction.reset();
  request_tablets(2);
  get_simulation().run_for(40s);
  ASSERT_EQ(fetch_routes().tablets_size(), 1);

  pb::SetServerModeRequest loss;
  loss.set_address(get_other_address());
  loss.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  loss.set_is_unreachable(true);
  loss.set_accepts_data_loss(true);
  check_ok(admin_->get_master_client().run_call(kSetServerModeMethod, loss, 1min));
  check_ok(run_operation<void>([&](auto on_result) { admin_->drop_table("other", on_result); }));
  increment_rows(0, kKeyCount);
  wait_for_tablets(2);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

TEST_F(SplitTest, a_stream_of_listed_keys_continues_on_a_replica_that_has_missed_the_split) {
  constexpr int64_t kListedKeyCount = 20'000;
  constexpr int kBucketCount = 6;
  cluster_options_.tserver_count = 3;
  client_options_.scan_chunk_bytes = 1000;
  client_options_.max_prefetch_bytes = kBucketCount * client_options_.scan_chunk_bytes;
  cluster_options_.master_count = 3;
  start_split_cluster(make_count_table(kBucketCount));
  increment_rows(0, kListedKeyCount);
  // The request raises the schema version, so it precedes the scan. Its splits await this master.
  SimulatedNode& master = cluster_->get_masters().back();
  master.get_machine().kill_process();
  request_tablets(2 * kBucketCount);
  get_simulation().run_for(5s);
  ScanPlan plan = make_plan();
  plan.keys.emplace(kListedKeyCount);
  for (int64_t key = 0; key < kListedKeyCount; ++key) append_key_column((*plan.keys)[key], key);
  const auto scanner = client_->open_scanner(
      table_, plan,
      {.snapshot = get_latest_snapshot(), .replica_preference = ReplicaPreference::kFollower});
  Counts counts;
  add_rows(counts, *check_ok(read_batch(*scanner)));
  get_simulation().run_for(2s);

  const double flush_count = sum_metric("nyala_storage_flushes_total");
  check_ok(master.start_server());
  wait_until(
      [&] { return sum_metric("nyala_storage_flushes_total") >= flush_count + 3 * kBucketCount; });
  for (const char* peer : {"tserver0", "tserver1"})
    get_simulation().set_link_blocked(peer, "tserver2", true);
  wait_for_tablets(kBucketCount + 3);
  check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table(table_->id, on_result); }));
  // Its reads are in flight when another tablet's split replaces the routes of the stream.
  get_simulation().set_send_delay("tserver2", 10ms, 1);
  while (const auto batch = check_ok(read_batch(*scanner))) add_rows(counts, *batch);
  EXPECT_EQ(std::ssize(counts), kListedKeyCount);
}

}  // namespace
}  // namespace nyala
