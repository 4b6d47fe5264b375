// Commits that return once their prepares are durable. tests/simulation adds random faults.
#include <ranges>
#include <set>

#include "common/version_gate.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/transaction_protocol.h"
#include "protocol/version_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr char kRecoveryMetric[] = "nyala_recovered_transactions_total";

/// A writer on a machine of its own increments one row of each of `keys_`.
class OneRoundCommitTest : public ClientTest {
 protected:
  ~OneRoundCommitTest() override { get_writer_machine().kill_process(); }

  SimulatedMachine& get_writer_machine() { return get_simulation().get_machine("writer"); }

  void start_with_writer(CreateTable definition = make_count_table(6)) {
    start_cluster(std::move(definition));
    for (size_t index = 0; index < table_->tablets.size(); ++index)
      keys_.push_back(find_key(index));
    restart_writer();
  }

  /// The writer promises a commit timestamp only once it has measured its votes.
  void restart_writer() {
    get_writer_machine().kill_process();
    writer_.emplace(get_writer_machine().start_process([this] {
      transaction_.reset();
      writer_.reset();
    }),
                    client_options_);
    transaction_ = writer_->create_transaction();
    for (int count = 0; count < 8; ++count) check_ok(run_commit({}));
  }

  void start_commit(CommitOptions options = {.outcome_detail = OutcomeDetail::kIsApplied}) {
    result_.reset();
    for (const int64_t key : keys_)
      check_ok(transaction_->add_writes(table_, make_increments(key, key + 1)));
    operation_ = transaction_->commit_writes(
        std::move(options), [this](Result<CommitResult> result) { result_ = std::move(result); });
  }

  Result<CommitResult> wait_for_result() {
    wait_until([this] { return result_.has_value(); });
    return *result_;
  }

  Result<CommitResult> run_commit(CommitOptions options = {
                                      .outcome_detail = OutcomeDetail::kIsApplied}) {
    start_commit(std::move(options));
    return wait_for_result();
  }

  uint64_t count_early_results() const { return writer_->get_statistics().one_round_commit_count; }

  /// Fails the test unless all of `keys_` have the same count.
  int64_t read_count(ScanOptions options = {}) {
    const Counts counts = check_ok(read_counts(std::move(options)));
    for (const int64_t key : keys_) EXPECT_EQ(counts.at(key), counts.at(keys_[0]));
    return counts.at(keys_[0]);
  }

  Result<ScanResult> read_tablet(size_t tablet_index) {
    ScanPlan plan = make_plan();
    append_key_column(plan.keys.emplace().emplace_back(), find_key(tablet_index));
    return collect_rows(std::move(plan));
  }

  double count_recoveries() {
    double count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers())
      count += node.get_metric(kRecoveryMetric);
    return count;
  }

  /// Drops the writer's later messages, and those that are on their way.
  void isolate_writer() {
    for (const SimulatedNode& node : cluster_->get_tservers())
      get_simulation().set_link_blocked("writer", node.get_host_name(), true);
  }

  /// Its last messages are lost.
  void kill_writer() {
    isolate_writer();
    get_writer_machine().kill_process();
  }

  std::vector<int64_t> keys_;
  std::optional<Client> writer_;
  std::unique_ptr<Transaction> transaction_;
  OperationId operation_;
  std::optional<Result<CommitResult>> result_;
};

TEST_F(OneRoundCommitTest, returns_after_one_sync_and_is_visible_at_once) {
  constexpr int kCommitCount = 30;
  cluster_options_.simulation.max_disk_delay = 20ms;
  start_with_writer();
  std::map<OutcomeDetail, Duration> durations;
  for (int index = 0; index < 2 * kCommitCount; ++index) {
    const auto detail = index % 2 == 0 ? OutcomeDetail::kExact : OutcomeDetail::kIsApplied;
    const int64_t count = read_count();
    const MonotonicTime start_time = get_time();
    const CommitResult result =
        check_ok(run_commit({.reports_row_outcomes = true, .outcome_detail = detail}));
    durations[detail] += get_time() - start_time;
    EXPECT_EQ(result.outcome_counts.get_applied_count(), keys_.size());
    EXPECT_EQ(result.outcomes, std::vector(keys_.size(), RowOutcome::kUpdated));
    EXPECT_EQ(read_count(), count + 1);
    EXPECT_EQ(read_count({.snapshot = Snapshot{result.commit_timestamp}}), count + 1);
    EXPECT_EQ(read_count({.snapshot = Snapshot{result.commit_timestamp - 1}}), count);
  }
  EXPECT_EQ(count_early_results(), kCommitCount);
  EXPECT_LT(durations[OutcomeDetail::kIsApplied], durations[OutcomeDetail::kExact] * 0.65);
  EXPECT_EQ(count_recoveries(), 0);
}

TEST_F(OneRoundCommitTest, a_stream_of_checked_rows_does_not_conflict_with_itself) {
  start_with_writer();
  const int64_t count = read_count();
  for (int index = 0; index < 200; ++index) {
    for (const int64_t key : keys_) {
      WriteBatch batch = make_increments(key, key + 1);
      batch.spec.unchanged_since = (*result_)->commit_timestamp;
      check_ok(transaction_->add_writes(table_, batch, {RowOutcome::kUpdated}));
    }
    ASSERT_FALSE(check_ok(run_commit()).rejected_row);
  }
  EXPECT_GT(count_early_results(), 150);
  EXPECT_EQ(writer_->get_statistics().commit_retry_count, 0);
  EXPECT_EQ(read_count(), count + 400);
  // The records of coordinator IDs that are not reused would have to be forgotten one by one.
  const double record_bytes = cluster_->get_tservers()[0].get_metric("nyala_retry_record_bytes");
  EXPECT_LT(record_bytes, 50'000);
}

TEST_F(OneRoundCommitTest, waits_for_the_execution_of_a_row_that_may_be_skipped) {
  start_with_writer();
  WriteBatch batch = make_increments(1000, 1001);
  batch.spec.kind = OperationKind::kUpdate;
  check_ok(transaction_->add_writes(table_, batch));
  EXPECT_EQ(check_ok(run_commit()).outcome_counts.get_count(RowOutcome::kNotFound), 1);
  EXPECT_EQ(count_early_results(), 0);
  check_ok(transaction_->add_writes(table_, batch));
  check_ok(run_commit({.outcome_detail = OutcomeDetail::kNone}));
  EXPECT_EQ(count_early_results(), 1);
}

TEST_F(OneRoundCommitTest, reports_a_rejected_row) {
  start_with_writer();
  const int64_t count = read_count();
  WriteBatch batch = make_increments(keys_[3], keys_[3] + 1);
  batch.spec = {OperationKind::kInsert, {{kCountColumn}}};
  check_ok(transaction_->add_writes(table_, batch));
  EXPECT_EQ(check_ok(run_commit()).rejected_row.value().outcome, RowOutcome::kDuplicateKey);
  EXPECT_EQ(read_count(), count);
}

TEST_F(OneRoundCommitTest, takes_two_rounds_until_the_upgrade_is_finalized) {
  cluster_options_.cluster_version = kOneRoundCommitFeature.version - 1;
  start_with_writer();
  int64_t count = read_count() + 1;
  check_ok(run_commit());
  EXPECT_EQ(count_early_results(), 0);
  SimulatedNode& master = cluster_->get_masters().front();
  master.get_machine().kill_process();
  master.get_machine().install_program(get_build_version());
  check_ok(master.start_server());
  get_simulation().run_for(3s);
  // The writer may learn the version before some of the servers that recover its commit.
  client_->get_master_client().send_call(kFinalizeUpgradeMethod, {}, 1min,
                                         [](const auto& status) { EXPECT_TRUE(status); });
  for (const MonotonicTime end_time = get_time() + 1min; count_early_results() == 0; ++count) {
    ASSERT_LT(get_time(), end_time);
    check_ok(run_commit());
  }
  kill_writer();
  EXPECT_EQ(read_count(), count);
  EXPECT_GT(count_recoveries(), 0);
}

/// The parameter is true if the dropped table has the home.
class DroppedParticipantTest : public OneRoundCommitTest,
                               public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Homes, DroppedParticipantTest, testing::Bool());

TEST_P(DroppedParticipantTest, an_undelivered_commit_survives_a_drop_and_a_split) {
  start_with_writer(make_count_table(4));
  CreateTable definition = make_count_table(2);
  definition.name = "other";
  const TableHandle other_table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  const int64_t count = read_count();
  if (!GetParam()) check_ok(transaction_->add_writes(table_, make_increments(1000, 1001)));
  check_ok(transaction_->add_writes(other_table, make_increments(0, 20)));
  const Timestamp commit_time = check_ok(run_commit()).commit_timestamp;
  ASSERT_EQ(count_early_results(), 1);
  kill_writer();
  client_->set_tablet_count(table_->name, 8, [](const Result<void>& split) { EXPECT_TRUE(split); });
  pb::ChangeCatalogRequest request;
  request.set_request_id(1);
  request.add_changes()->set_table_id(other_table->id.value);
  request.mutable_changes(0)->mutable_drop_table();
  check_ok(client_->get_master_client().run_call(kChangeCatalogMethod, request, 1min));
  get_simulation().run_for(5s);
  EXPECT_EQ(read_count({.snapshot = Snapshot{commit_time}}), count + 1);
  EXPECT_EQ(client_->get_current_routes(table_)->tablets.size(), 8);
  EXPECT_GT(count_recoveries(), 0);
}

TEST_F(OneRoundCommitTest, takes_two_rounds_with_single_replicas) {
  CreateTable definition = make_count_table(6);
  definition.replication_factor = 1;
  start_with_writer(definition);
  check_ok(run_commit());
  EXPECT_EQ(count_early_results(), 0);
}

TEST_F(OneRoundCommitTest, commits_above_a_late_vote) {
  start_with_writer();
  const int64_t count = read_count();
  SimulatedNode& leader = find_leader(1);
  get_simulation().set_link_blocked("writer", leader.get_host_name(), true);
  start_commit();
  get_simulation().run_for(10ms);
  const Timestamp read_time = check_ok(read_tablet(1)).timestamp;
  get_simulation().unblock_links();
  EXPECT_GT(check_ok(wait_for_result()).commit_timestamp, read_time);
  EXPECT_EQ(count_early_results(), 0);
  EXPECT_EQ(read_count(), count + 1);
}

TEST_F(OneRoundCommitTest, an_acknowledged_commit_survives_without_any_decision) {
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 100;
  start_with_writer();
  for (const Duration delay : {0ms, 500ms, 800ms}) {
    restart_writer();
    const int64_t count = read_count();
    const Timestamp commit_time = check_ok(run_commit()).commit_timestamp;
    ASSERT_EQ(count_early_results(), 1);
    kill_writer();
    get_simulation().run_for(delay);
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
    for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
    EXPECT_EQ(read_count(), count + 1);
    if (delay < kCoordinatorTimeout) {
      EXPECT_GT(count_recoveries(), 0);
    }
    EXPECT_EQ(read_count({.snapshot = Snapshot{commit_time}}), count + 1);
    EXPECT_EQ(read_count({.snapshot = Snapshot{commit_time - 1}}), count);
    get_simulation().unblock_links();
  }
}

TEST_F(OneRoundCommitTest, a_new_leader_gets_the_decision_without_a_recovery) {
  start_with_writer();
  const int64_t count = read_count();
  SimulatedNode& leader = find_leader(1);
  check_ok(run_commit());
  ASSERT_EQ(count_early_results(), 1);
  leader.get_machine().kill_process();
  EXPECT_EQ(read_count(), count + 1);
  check_ok(leader.start_server());
  EXPECT_EQ(count_recoveries(), 0);
}

// The recovery commits some of these attempts, which the writer then tries to abort and repeat.
TEST_F(OneRoundCommitTest, a_writer_that_pauses_at_any_time_gets_the_true_result) {
  start_with_writer();
  std::set<std::tuple<bool, bool, bool>> cases;
  for (const bool cancels : {false, true}) {
    for (Duration delay = 0us; delay < 7ms; delay += 250us) {
      const int64_t count = read_count();
      start_commit();
      get_simulation().run_for(delay);
      if (result_) continue;
      get_writer_machine().set_paused(true);
      get_simulation().run_for(2s);
      const bool is_recovered = read_count() != count;
      // The votes are lost.
      get_simulation().reset_connections("writer");
      get_writer_machine().set_paused(false);
      if (cancels) writer_->cancel_operation(operation_);
      const Result<CommitResult> result = wait_for_result();
      EXPECT_EQ(get_error_code(result),
                cancels && !is_recovered ? std::optional(ErrorCode::kCancelled) : std::nullopt);
      EXPECT_EQ(read_count(), count + (result ? 1 : 0)) << delay;
      cases.emplace(cancels, is_recovered, result.has_value());
      restart_writer();
    }
  }
  EXPECT_EQ(cases.size(), 4);
}

TEST_F(OneRoundCommitTest, a_failure_that_no_tablet_has_logged_is_an_unknown_outcome) {
  start_with_writer();
  std::set<int64_t> applied_counts;
  for (Duration delay = 0us; delay < 5ms; delay += 250us) {
    const int64_t count = read_count();
    start_commit({.timeout = 1s, .outcome_detail = OutcomeDetail::kNone});
    get_simulation().run_for(delay);
    isolate_writer();
    const Result<CommitResult> result = wait_for_result();
    const int64_t applied_count = read_count() - count;
    if (get_error_code(result) == ErrorCode::kOutcomeUnknown) {
      applied_counts.insert(applied_count);
    } else {
      EXPECT_EQ(applied_count, result ? 1 : 0) << delay;
    }
    get_writer_machine().kill_process();
    get_simulation().unblock_links();
    restart_writer();
  }
  EXPECT_TRUE(applied_counts.contains(1));
}

/// The writer has three tablets on different servers: the home, an unavailable one and a healthy
/// one.
class UnavailableParticipantTest : public OneRoundCommitTest {
 protected:
  UnavailableParticipantTest() {
    cluster_options_.tserver_count = 15;
    start_cluster(make_count_table(5));
    for (size_t index = 0; index < table_->tablets.size(); ++index)
      tablet_indexes_.push_back(index);
    increment_rows(0, 100);
    // At most two of the five timestamp voters then serve the first two tablets.
    std::ranges::sort(tablet_indexes_, {}, [this](size_t index) {
      return std::pair(std::ranges::count_if(table_->tablets[index].replicas,
                                             [this](const Address& address) {
                                               return find_node(address).get_metric(
                                                          "nyala_timestamp_votes_total") != 0;
                                             }),
                       index);
    });
    for (const size_t index : std::span(tablet_indexes_).first(3)) keys_.push_back(find_key(index));
    restart_writer();
  }

  void set_tablet_paused(size_t position, bool is_paused) {
    for (const Address& address : table_->tablets[tablet_indexes_[position]].replicas)
      find_node(address).get_machine().set_paused(is_paused);
  }

  std::vector<size_t> tablet_indexes_;
};

TEST_F(UnavailableParticipantTest, the_writer_releases_the_others_and_reports_no_effect) {
  const int64_t count = read_count();
  set_tablet_paused(1, true);
  start_commit({.timeout = 3s, .outcome_detail = OutcomeDetail::kNone});
  get_simulation().run_for(500ms);
  check_ok(read_tablet(tablet_indexes_[2]));
  EXPECT_EQ(writer_->get_statistics().commit_retry_count, 1);
  EXPECT_FALSE(result_);
  EXPECT_EQ(get_error_code(wait_for_result()), ErrorCode::kTimedOut);
  set_tablet_paused(1, false);
  get_simulation().run_for(5s);
  EXPECT_EQ(read_count(), count);
}

TEST_F(UnavailableParticipantTest, a_returning_writer_releases_a_tablet_that_a_lost_home_fenced) {
  const int64_t count = read_count();
  set_tablet_paused(1, true);
  start_commit({.timeout = 3s, .outcome_detail = OutcomeDetail::kNone});
  get_simulation().run_for(100ms);
  get_writer_machine().set_paused(true);
  get_simulation().run_for(1500ms);
  ASSERT_GT(count_recoveries(), 0);
  set_tablet_paused(0, true);
  get_writer_machine().set_paused(false);
  check_ok(read_tablet(tablet_indexes_[2]));
  EXPECT_EQ(get_error_code(wait_for_result()), ErrorCode::kTimedOut);
  set_tablet_paused(0, false);
  set_tablet_paused(1, false);
  get_simulation().run_for(5s);
  EXPECT_EQ(read_count(), count);
}

TEST_F(UnavailableParticipantTest, no_recovery_aborts_without_the_vote_of_every_tablet) {
  const int64_t count = read_count();
  check_ok(run_commit());
  ASSERT_EQ(count_early_results(), 1);
  kill_writer();
  set_tablet_paused(1, true);
  get_simulation().run_for(10s);
  set_tablet_paused(1, false);
  EXPECT_EQ(read_count(), count + 1);
}

// The writer's abort reaches only one tablet, at any time during the recovery.
TEST_F(OneRoundCommitTest, an_abort_that_races_with_a_recovery_takes_effect_everywhere_or_nowhere) {
  cluster_options_.simulation.max_disk_delay = 10ms;
  start_with_writer();
  std::set<bool> results;
  for (Duration delay = 0ms; delay < 50ms; delay += 2ms) {
    const int64_t count = read_count();
    const double recovery_count = count_recoveries();
    const SimulatedNode* reachable_node = nullptr;
    for (size_t index = 1; reachable_node == nullptr; ++index) {
      if (&find_leader(index) != &find_leader(0)) reachable_node = &find_leader(index);
    }
    start_commit();
    get_simulation().run_for(2ms);
    get_writer_machine().set_paused(true);
    get_simulation().run_for(100ms);
    isolate_writer();
    get_simulation().reset_connections("writer");
    get_simulation().set_link_blocked("writer", reachable_node->get_host_name(), false);
    wait_until([&] { return count_recoveries() > recovery_count; });
    get_simulation().run_for(delay);
    get_writer_machine().set_paused(false);
    writer_->cancel_operation(operation_);
    const Result<CommitResult> result = wait_for_result();
    EXPECT_NE(get_error_code(result), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(read_count(), count + (result ? 1 : 0)) << delay;
    results.insert(result.has_value());
    get_simulation().unblock_links();
    restart_writer();
  }
  EXPECT_EQ(results.size(), 2);
}

}  // namespace
}  // namespace nyala
