// Atomic commits against a simulated cluster. tests/simulation adds random faults.
#include <list>

#include "common/limits.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_conversion.h"
#include "protocol/transaction_protocol.h"
#include "scenario/client/client_fixture.h"
#include "scenario/client/locking_increments.h"

namespace nyala {
namespace {

using enum RowOutcome;

WriteBatch make_inserts(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec = {OperationKind::kInsert, {{kCountColumn}}};
  return batch;
}

/// Upserts that set the count to 1, and so need no vote.
WriteBatch make_blind_upserts(int64_t first_key, int64_t end_key) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec.assignments[0].update_action = UpdateAction::kSet;
  return batch;
}

WriteBatch make_marks(int64_t first_key, int64_t end_key, uint64_t owner_id) {
  WriteBatch batch = make_increments(first_key, end_key);
  batch.spec = {
      .kind = OperationKind::kUpdate,
      .mark = {.action = MarkAction::kMarkValues, .can_wait = true, .owner_id = owner_id}};
  batch.rows.columns.pop_back();
  return batch;
}

WriteBatch make_checked_upserts(int64_t first_key, int64_t end_key, uint64_t owner_id,
                                Timestamp write_time) {
  WriteBatch batch = make_blind_upserts(first_key, end_key);
  batch.spec.mark = {.action = MarkAction::kCheck, .owner_id = owner_id, .write_time = write_time};
  return batch;
}

class TransactionTest : public ClientTest {
 protected:
  /// A client on a machine of its own, with one commit in progress.
  struct Committer {
    SimulatedMachine* machine = nullptr;
    std::optional<Client> client;
    std::unique_ptr<Transaction> transaction;
    std::optional<Result<CommitResult>> result;
  };

  ~TransactionTest() override {
    for (const Committer& committer : committers_) committer.machine->kill_process();
  }

  Result<CommitResult> commit_writes(Transaction& transaction, CommitOptions options = {}) {
    return run_operation<CommitResult>(
        [&](auto on_result) { transaction.commit_writes(std::move(options), on_result); });
  }

  Result<CommitResult> commit_batches(const std::vector<WriteBatch>& batches,
                                      CommitOptions options = {}) {
    const auto transaction = client_->create_transaction();
    for (const WriteBatch& batch : batches) {
      check_ok(transaction->add_writes(table_, batch));
      if (!transaction->needs_staging()) continue;
      RETURN_IF_ERROR(
          run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
    }
    return commit_writes(*transaction, std::move(options));
  }

  Committer& start_commit(const WriteBatch& batch, CommitOptions options = {},
                          OutcomeSet allowed_outcomes = kSuccessfulOutcomes) {
    Committer& committer = committers_.emplace_back();
    committer.machine = &get_simulation().get_machine(fmt::format("writer{}", committers_.size()));
    Environment& environment = committer.machine->start_process([&committer] {
      committer.transaction.reset();
      committer.client.reset();
    });
    committer.client.emplace(environment, client_options_);
    committer.transaction = committer.client->create_transaction();
    check_ok(committer.transaction->add_writes(client_->get_current_routes(table_), batch,
                                               allowed_outcomes));
    committer.transaction->commit_writes(
        std::move(options),
        [&committer](Result<CommitResult> result) { committer.result = std::move(result); });
    return committer;
  }

  std::list<Committer> committers_;
};

TEST_F(TransactionTest, commits_all_tablets_at_one_timestamp) {
  start_cluster();
  const CommitResult result = check_ok(commit_batches(
      {make_inserts(0, 50), make_increments(40, 60)}, {.reports_row_outcomes = true}));
  std::vector<RowOutcome> expected(70, kInserted);
  std::fill_n(expected.begin() + 50, 10, kUpdated);
  EXPECT_EQ(result.outcomes, expected);
  EXPECT_EQ(result.outcome_counts.get_applied_count(), 70);
  EXPECT_EQ(check_ok(read_counts({.snapshot = Snapshot{result.commit_timestamp - 1}})), Counts{});
  EXPECT_EQ(check_ok(read_counts({.snapshot = Snapshot{result.commit_timestamp}})).size(), 60);
}

TEST_F(TransactionTest, has_no_effect_if_one_row_is_rejected) {
  start_cluster();
  increment_rows(30, 31);
  for (const int64_t first_key : {0, 30}) {
    const CommitResult result =
        check_ok(commit_batches({make_increments(30, 31), make_inserts(first_key, 31)}));
    ASSERT_TRUE(result.rejected_row);
    EXPECT_EQ(result.rejected_row->outcome, kDuplicateKey);
    EXPECT_EQ(result.rejected_row->batch_index, 1);
    EXPECT_EQ(check_ok(read_counts()), make_counts(30, 31, 1));
  }
}

TEST_F(TransactionTest, takes_one_round_of_calls_for_one_tablet_and_three_for_more) {
  start_cluster(make_count_table(2));
  increment_rows(0, 10);
  const size_t leader_count = &find_leader(0) == &find_leader(1) ? 1 : 2;
  const uint64_t initial_count = client_->get_statistics().call_count;
  check_ok(commit_batches({make_inserts(10, 11)}));
  EXPECT_EQ(client_->get_statistics().call_count - initial_count, 1);
  check_ok(commit_batches({make_inserts(11, 30)}));
  EXPECT_EQ(client_->get_statistics().call_count - initial_count,
            1 + kTimestampVoterCount + 2 * leader_count);
}

TEST_F(TransactionTest, never_repeats_unchecked_upserts_of_the_same_keys) {
  start_cluster();
  for (int index = 0; index < 20; ++index) start_commit(make_blind_upserts(0, 30));
  for (const Committer& committer : committers_) {
    wait_until([&] { return committer.result.has_value(); });
    EXPECT_TRUE(*committer.result);
    EXPECT_EQ(committer.client->get_statistics().commit_retry_count, 0);
  }
}

TEST_F(TransactionTest, serializes_contended_increments_with_native_writes) {
  start_cluster();
  for (const WriteBatch& batch : {make_locking_increments(0, 30), make_increments(0, 30)}) {
    for (int index = 0; index < 20; ++index) start_commit(batch);
    for (int index = 0; index < 20; ++index) increment_rows(0, 30);
    for (const Committer& committer : committers_) {
      wait_until([&] { return committer.result.has_value(); });
      EXPECT_TRUE(*committer.result);
    }
  }
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 30, 80));
}

TEST_F(TransactionTest, a_long_queue_for_the_same_rows_does_not_time_out) {
  constexpr int kCommitCount = 200;
  start_cluster();
  for (int index = 0; index < kCommitCount; ++index)
    start_commit(make_locking_increments(0, 30), {.timeout = 5s}, {kInserted, kUpdated});
  for (const Committer& committer : committers_) {
    wait_until([&] { return committer.result.has_value(); });
    ASSERT_TRUE(*committer.result);
  }
  EXPECT_GT(committers_.back().client->get_statistics().commit_retry_count, 0);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 30, kCommitCount));
}

TEST_F(TransactionTest, resolves_a_commit_whose_client_dies_at_any_time) {
  start_cluster();
  int64_t applied_count = 0;
  int64_t aborted_count = 0;
  for (Duration delay = 0us; delay < 20ms; delay += 250us) {
    const Committer& committer = start_commit(make_increments(0, 30));
    get_simulation().run_for(delay);
    committer.machine->kill_process();
    get_simulation().run_for(10ms);
    const MonotonicTime start_time = get_time();
    const Counts counts = check_ok(read_counts());
    EXPECT_LT(get_time() - start_time, 1500ms);
    const bool has_applied = !counts.empty() && counts.at(0) > applied_count;
    ++(has_applied ? applied_count : aborted_count);
    EXPECT_EQ(counts, applied_count == 0 ? Counts{} : make_counts(0, 30, applied_count));
  }
  EXPECT_GT(applied_count, 0);
  EXPECT_GT(aborted_count, 0);
}

TEST_F(TransactionTest, resolves_a_commit_whose_client_listed_former_replicas) {
  CreateTable definition = make_count_table(12);
  definition.replication_factor = 1;
  start_cluster(definition);
  const TableHandle stale_table = table_;
  SimulatedNode& former_server = find_leader(1);
  pb::SetServerModeRequest request;
  request.set_address(former_server.get_address());
  request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
  check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  wait_until([&] { return former_server.get_metric("nyala_tablet_replicas") == 0; });
  Duration max_read_duration{};
  for (Duration delay = 0us; delay < 20ms; delay += 500us) {
    restart_client();
    table_ = stale_table;
    const Committer& committer = start_commit(make_increments(0, 100));
    get_simulation().run_for(delay);
    committer.machine->kill_process();
    get_simulation().run_for(10ms);
    const MonotonicTime start_time = get_time();
    const Counts counts = check_ok(read_counts());
    max_read_duration = std::max(max_read_duration, get_time() - start_time);
    EXPECT_EQ(counts, counts.empty() ? Counts{} : make_counts(0, 100, counts.begin()->second));
  }
  EXPECT_GT(max_read_duration, kCoordinatorTimeout / 2);
  EXPECT_LT(max_read_duration, 1500ms);
}

/// One of two leaders is slow, so the committer has learned that its votes take over 20 ms. Its
/// last commit is prepared on both tablets, and undecided.
class MinCommitTimeTest : public TransactionTest {
 protected:
  static constexpr int kCommitCount = 8;

  MinCommitTimeTest() {
    cluster_options_.replication.max_takeover_burst = 0;
    cluster_options_.tserver_count = 6;
    start_cluster(make_count_table(2));
    get_simulation().set_send_delay(find_leader(0).get_host_name(), 20ms, 1);
    Committer& committer = start_commit(make_blind_upserts(0, 30));
    for (int index = 1; index <= kCommitCount; ++index) {
      wait_until([&] { return committer.result.has_value(); });
      check_ok(*std::exchange(committer.result, {}));
      WriteBatch batch = make_blind_upserts(0, 30);
      if (index == kCommitCount) {
        batch.spec = {.kind = OperationKind::kDelete};
        batch.rows.columns.pop_back();
      }
      check_ok(committer.transaction->add_writes(table_, batch));
      committer.transaction->commit_writes(
          {}, [&committer](Result<CommitResult> result) { committer.result = std::move(result); });
    }
    get_simulation().run_for(15ms);
  }

  /// Without `fetches_snapshot`, the tablet's leader chooses it.
  bool has_row(size_t tablet_index, bool fetches_snapshot) {
    ScanPlan plan = make_plan();
    append_key_column(plan.keys.emplace().emplace_back(), find_key(tablet_index));
    ScanOptions options;
    if (const SnapshotTarget target{table_, &plan}; fetches_snapshot) {
      options.snapshot = check_ok(run_operation<Snapshot>(
          [&](auto on_result) { client_->get_latest_snapshot({&target, 1}, on_result); }));
    }
    return !check_ok(collect_rows(plan, options)).batches.empty();
  }
};

TEST_F(MinCommitTimeTest, only_a_later_snapshot_waits_for_the_decision) {
  committers_.back().machine->kill_process();
  const MonotonicTime start_time = get_time();
  EXPECT_TRUE(has_row(1, /*fetches_snapshot=*/true));
  EXPECT_LT(get_time() - start_time, kCoordinatorTimeout / 4);
  get_simulation().run_for(100ms);
  EXPECT_TRUE(has_row(1, /*fetches_snapshot=*/true));
  EXPECT_GT(get_time() - start_time, kCoordinatorTimeout / 2);
}

// The leader chooses a snapshot below its uncommitted entry, and so below the minimum commit time.
TEST_F(MinCommitTimeTest, a_leader_shows_a_commit_that_another_tablet_has_shown) {
  const auto set_disks_hung = [this](bool is_hung) {
    for (const Address& address : table_->tablets[1].replicas)
      find_node(address).get_machine().set_disk_hung(is_hung);
  };
  set_disks_hung(true);
  start_commit(make_marks(find_key(1), find_key(1) + 1, 1));
  get_simulation().run_for(60ms);
  ASSERT_FALSE(has_row(0, /*fetches_snapshot=*/false));
  get_simulation().schedule_task(50ms, [=] { set_disks_hung(false); });
  EXPECT_FALSE(has_row(1, /*fetches_snapshot=*/false));
}

/// The parameter is the replication factor.
class ShownCommitTest : public TransactionTest, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(ReplicationFactors, ShownCommitTest, testing::Values(1, 3));

// The two groups share no server, so their clocks differ until a heartbeat spreads the greater one.
TEST_P(ShownCommitTest, shows_a_commit_on_every_tablet_once_one_has_shown_it) {
  CreateTable definition = make_count_table(2);
  definition.replication_factor = GetParam();
  if (GetParam() == 3) cluster_options_.tserver_count = 6;
  start_cluster(definition);
  const std::array keys{find_key(0), find_key(1)};
  SimulatedNode& late_node = find_leader(1);
  for (const Address& address : table_->tablets[1].replicas) {
    ASSERT_FALSE(std::ranges::contains(table_->tablets[0].replicas, address));
    get_simulation().set_link_blocked("master0", find_node(address).get_host_name(), true);
  }
  const auto read_count = [&](int64_t key, bool shares_snapshot) {
    restart_client();
    ScanPlan plan = make_plan();
    append_key_column(plan.keys.emplace().emplace_back(), key);
    ScanOptions options;
    if (const SnapshotTarget target{table_, &plan}; shares_snapshot) {
      options.snapshot = check_ok(run_operation<Snapshot>(
          [&](auto on_result) { client_->get_latest_snapshot({&target, 1}, on_result); }));
    }
    Counts counts;
    for (const auto& batch : check_ok(collect_rows(plan, options)).batches) add_rows(counts, batch);
    return counts[key];
  };
  int64_t shown_count = 0;
  for (Duration delay = 0us; delay < 10ms; delay += 250us) {
    // A read at a future timestamp advances one server's clock.
    const Timestamp now = check_ok(collect_rows(make_plan())).timestamp;
    ScanOptions future{.snapshot = Snapshot{add_duration(now, 200ms)},
                       .first_tablet = table_->tablets[0].id,
                       .end_tablet = table_->tablets[0].id + 1};
    check_ok(read_counts(future));
    const Committer& committer = start_commit(make_increments(0, std::max(keys[0], keys[1]) + 1));
    get_simulation().run_for(delay);
    const std::string host_name = fmt::format("writer{}", committers_.size());
    get_simulation().set_link_blocked(host_name, late_node.get_host_name(), true);
    get_simulation().run_for(10ms);
    get_simulation().schedule_task(20ms, [=, this, &late_node] {
      get_simulation().set_link_blocked(host_name, late_node.get_host_name(), false);
    });
    const bool shares_snapshot = committers_.size() % 2 == 0;
    shown_count = read_count(keys[0], shares_snapshot);
    EXPECT_GE(read_count(keys[1], shares_snapshot), shown_count) << delay;
    wait_until([&] { return committer.result.has_value(); });
    get_simulation().run_for(300ms);
  }
  EXPECT_GT(shown_count, 0);
}

TEST_F(TransactionTest, stages_a_large_transaction_across_flushes_and_power_loss) {
  client_options_.max_tablet_write_bytes = 500;
  client_options_.max_transaction_buffer_bytes = 4000;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 1000;
  start_cluster();
  const auto transaction = client_->create_transaction();
  for (int64_t key = 0; key < 5000; key += 500) {
    check_ok(transaction->add_writes(table_, make_inserts(key, key + 500)));
    check_ok(run_operation<void>([&](auto on_result) { transaction->stage_writes(on_result); }));
    get_simulation().run_for(300ms);
  }
  increment_rows(5000, 5001);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  EXPECT_EQ(check_ok(read_counts()), make_counts(5000, 5001, 1));
  EXPECT_EQ(check_ok(commit_writes(*transaction)).outcome_counts.get_count(kInserted), 5000);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 5001, 1));

  const CommitResult repeated =
      check_ok(commit_batches({make_inserts(6000, 9000), make_inserts(6000, 6001)}));
  EXPECT_TRUE(repeated.rejected_row);
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 5001, 1));
}

TEST_F(TransactionTest, a_mark_rejects_earlier_writes_across_elections_flushes_and_power_loss) {
  client_options_.max_tablet_write_bytes = 500;
  client_options_.max_transaction_buffer_bytes = 4000;
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 1000;
  start_cluster();
  for (int64_t key = 0; key < 12; ++key) {
    const Timestamp write_time = get_latest_snapshot().timestamp;
    ASSERT_FALSE(
        check_ok(commit_batches({make_marks(key, key + 1 + key % 2 * 20, 1)})).rejected_row);
    if (key % 4 >= 2) increment_rows(10'000, 11'000);
    get_simulation().run_for(key * 200ms);
    const SimulatedNode* leader = &find_leader(key % 6);
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (key % 3 != 0 && &node != leader) continue;
      node.get_machine().cut_power();
      check_ok(node.start_server());
    }
    // One tablet, several tablets, and staged chunks.
    for (const int64_t row_count : {1, 20, 3000}) {
      const auto result =
          commit_batches({make_checked_upserts(key + 1 - row_count, key + 1, 2, write_time)});
      EXPECT_EQ(check_ok(result).rejected_row.value().outcome, kConflict);
    }
    EXPECT_FALSE(check_ok(read_counts()).contains(key));
    for (const WriteBatch& batch :
         {make_checked_upserts(key, key + 1, 1, write_time),
          make_checked_upserts(100, 3000, 2, write_time),
          make_checked_upserts(key, key + 1, 2, get_latest_snapshot().timestamp)}) {
      EXPECT_FALSE(check_ok(commit_batches({batch})).rejected_row);
    }
  }
}

TEST_F(TransactionTest, reads_report_an_announced_deletion_until_its_owner_commits) {
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 1000;
  start_cluster(make_count_table(1));
  const auto commit_mark = [&](MarkAction action, MarkIntent intent, uint64_t owner_id) {
    WriteBatch batch = make_marks(0, 1, owner_id);
    batch.spec.mark = {.action = action, .intent = intent, .owner_id = owner_id};
    ASSERT_FALSE(check_ok(commit_batches({batch})).rejected_row);
  };
  const auto count_announced_bits = [&](std::optional<Snapshot> snapshot = std::nullopt) {
    std::optional<Result<ScanResult>> result;
    client_->collect_rows(table_, {.limit = 1}, {.snapshot = snapshot},
                          [&](Result<ScanResult> rows) { result = std::move(rows); });
    wait_until([&] { return result.has_value(); });
    return std::popcount(check_ok(*std::move(result)).announced_key_bits);
  };
  commit_mark(MarkAction::kMarkValues, MarkIntent::kNone, 1);
  EXPECT_EQ(count_announced_bits(), 0);
  commit_mark(MarkAction::kMarkValues, MarkIntent::kUpdate, 1);
  EXPECT_EQ(count_announced_bits(), 1);
  get_simulation().run_for(61s);
  EXPECT_EQ(count_announced_bits(), 0);

  commit_mark(MarkAction::kMarkValues, MarkIntent::kDelete, 1);
  commit_mark(MarkAction::kRemove, MarkIntent::kNone, 2);
  increment_rows(10'000, 11'000);
  get_simulation().run_for(61s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().cut_power();
    check_ok(node.start_server());
  }
  EXPECT_EQ(count_announced_bits(), 1);
  const Snapshot earlier_snapshot = get_latest_snapshot();
  commit_mark(MarkAction::kRemove, MarkIntent::kNone, 1);
  EXPECT_EQ(count_announced_bits(), 0);
  EXPECT_EQ(count_announced_bits(earlier_snapshot), 64);
}

TEST_F(TransactionTest, splits_do_not_multiply_marks_and_keep_their_effect) {
  constexpr int64_t kMarkedCount = 200'000;
  constexpr uint32_t kTabletCount = 32;
  cluster_options_.tserver_count = 3;
  cluster_options_.tserver.memory_limit_bytes = 256 << 20;
  start_cluster(make_count_table(1));
  const Timestamp write_time = increment_rows(0, 100);
  for (int64_t key = 0; key < kMarkedCount; key += 10'000) {
    ASSERT_FALSE(check_ok(commit_batches({make_marks(key, key + 10'000, 1)})).rejected_row);
  }
  get_simulation().run_for(2s);
  const SimulatedNode& node = cluster_->get_tservers()[0];
  const double initial_bytes = node.get_metric("nyala_pinned_memory_bytes");
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->set_tablet_count(table_->name, kTabletCount, on_result); }));
  get_simulation().run_for(1min);
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table("counts", on_result); }));
  ASSERT_EQ(table_->tablets.size(), kTabletCount);
  // With its parents, the table has twice as many tablets. All marks would take 100 MB.
  EXPECT_LT(node.get_metric("nyala_pinned_memory_bytes") - initial_bytes, 40 << 20);
  EXPECT_TRUE(check_ok(commit_batches({make_checked_upserts(0, 1, 2, write_time)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_checked_upserts(0, 1, 1, write_time)})).rejected_row);
}

TEST_F(TransactionTest, a_split_tablet_names_its_successors_to_a_step_with_a_newer_schema_version) {
  start_cluster(make_count_table(1));
  increment_rows(0, 100);
  const TransactionRequest request{
      .timeout = 1s,
      .header = {.step = TransactionStep::kExecute, .id = {ClientId{1}, 1}},
      .steps = {{.tablet_id = table_->tablets[0].origin_id,
                 .schema_version = table_->schema.version + 10}}};
  const Address leader_address = find_leader(0).get_address();
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->set_tablet_count(table_->name, 2, on_result); }));
  get_simulation().run_for(1s);
  RpcClient rpc_client(*environment_);
  const SharedBytes response = check_ok(run_operation<SharedBytes>([&](auto on_result) {
    rpc_client.send_call(leader_address, kTransactionMethod, encode_message(request), 10s,
                         on_result);
  }));
  const TabletError error = check_ok(decode_message<TransactionResponse>(response)).errors.at(0);
  EXPECT_TRUE(error.first_successor_id) << format_as(error.error);
}

TEST_F(TransactionTest, a_commit_that_races_with_a_mark_is_visible_after_it_or_never_applies) {
  start_cluster();
  int64_t key = 0;
  std::map<bool, int> counts_by_visibility;
  for (Duration delay = 0us; delay < 20ms; delay += 100us, key += 30) {
    const Committer& committer =
        start_commit(make_checked_upserts(key, key + 30, 2, get_latest_snapshot().timestamp));
    get_simulation().run_for(delay);
    if (key % 7 == 0) {
      SimulatedNode& leader = find_leader(key / 30 % 6);
      leader.get_machine().cut_power();
      check_ok(leader.start_server());
    }
    ASSERT_FALSE(check_ok(commit_batches({make_marks(key, key + 1, 1)})).rejected_row);
    const bool is_visible = check_ok(read_counts()).contains(key);
    wait_until([&] { return committer.result.has_value(); });
    EXPECT_EQ(check_ok(read_counts()).contains(key), is_visible);
    ++counts_by_visibility[is_visible];
  }
  EXPECT_EQ(counts_by_visibility.size(), 2);
}

TEST_F(TransactionTest, a_mark_of_any_size_rejects_exactly_the_writes_of_its_keys) {
  start_cluster(make_count_table(1));
  int64_t key = 0;
  for (const int64_t mark_count : {1, 2, 40, 2000}) {
    for (const int64_t write_count : {1, 2, 40, 2000}) {
      const Timestamp write_time = get_latest_snapshot().timestamp;
      check_ok(commit_batches({make_marks(key, key + mark_count, 1)}));
      key += mark_count;
      const auto is_rejected = [&](int64_t first_key) {
        const WriteBatch batch =
            make_checked_upserts(first_key, first_key + write_count, 2, write_time);
        return check_ok(commit_batches({batch})).rejected_row.has_value();
      };
      EXPECT_TRUE(is_rejected(key - 1));
      EXPECT_FALSE(is_rejected(key));
      key += write_count;
    }
  }
}

TEST_F(TransactionTest, a_commit_removes_only_the_marks_of_its_own_transaction) {
  start_cluster();
  const Timestamp write_time = get_latest_snapshot().timestamp;
  const Timestamp rollback_time = check_ok(commit_batches({make_marks(0, 1, 1)})).commit_timestamp;
  check_ok(commit_batches({make_marks(1, 2, 1)}));
  check_ok(commit_batches({make_marks(2, 3, 3)}));
  WriteBatch removal = make_marks(0, 3, 1);
  removal.spec.mark = {.action = MarkAction::kRemove, .owner_id = 1, .write_time = rollback_time};
  check_ok(commit_batches({removal}));
  for (const int64_t key : {0, 1, 2}) {
    const auto result = commit_batches({make_checked_upserts(key, key + 1, 2, write_time)});
    EXPECT_EQ(check_ok(result).rejected_row.has_value(), key != 1) << key;
  }
}

TEST_F(TransactionTest, an_expired_mark_rejects_only_the_earlier_writes_of_other_owners) {
  start_cluster();
  const Timestamp write_time = get_latest_snapshot().timestamp;
  check_ok(commit_batches({make_marks(100, 15'000, 1)}));
  get_simulation().run_for(61min);
  EXPECT_TRUE(
      check_ok(commit_batches({make_checked_upserts(100, 200, 2, write_time)})).rejected_row);
  EXPECT_FALSE(
      check_ok(commit_batches({make_checked_upserts(100, 200, 1, write_time)})).rejected_row);
}

TEST_F(TransactionTest, an_owner_that_repeats_its_mark_starves_no_other) {
  start_cluster();
  bool is_marked = false;
  for (int round = 0; round < 20 && !is_marked; ++round) {
    ASSERT_FALSE(check_ok(commit_batches({make_marks(0, 1, 1)})).rejected_row);
    get_simulation().run_for(20ms);
    is_marked = !check_ok(commit_batches({make_marks(0, 1, 2)})).rejected_row;
  }
  EXPECT_TRUE(is_marked);
}

TEST_F(TransactionTest, a_mark_of_values_waits_for_a_blind_write_and_precedes_later_ones) {
  start_cluster();
  const auto is_marked = [&](MarkAction action, uint64_t owner_id) {
    WriteBatch batch = make_marks(0, 1, owner_id);
    batch.spec.mark.action = action;
    return !check_ok(commit_batches({batch})).rejected_row;
  };
  ASSERT_TRUE(is_marked(MarkAction::kMarkExistence, 1));
  const Timestamp write_time = get_latest_snapshot().timestamp;
  EXPECT_FALSE(is_marked(MarkAction::kMarkValues, 2));
  EXPECT_FALSE(is_marked(MarkAction::kMarkExistence, 3));
  EXPECT_FALSE(check_ok(commit_batches({make_checked_upserts(0, 1, 1, write_time)})).rejected_row);
  get_simulation().run_for(100ms);
  EXPECT_TRUE(is_marked(MarkAction::kMarkValues, 2));
}

TEST_F(TransactionTest, every_kind_of_mark_is_readable_after_a_flush) {
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 1000;
  start_cluster();
  uint64_t owner_id = 0;
  // The second mark waits for the first, which gives it a form of its own.
  for (const MarkAction action :
       {MarkAction::kMarkExistence, MarkAction::kMarkValues, MarkAction::kMarkAbsence}) {
    WriteBatch batch = make_marks(owner_id / 2, owner_id / 2 + 1, owner_id + 1);
    batch.spec.mark.action = action;
    EXPECT_EQ(check_ok(commit_batches({batch})).rejected_row.has_value(), ++owner_id == 2);
  }
  increment_rows(10'000, 11'000);
  get_simulation().run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().cut_power();
    check_ok(node.start_server());
  }
  EXPECT_EQ(check_ok(read_counts()).size(), 1000);
}

TEST_F(TransactionTest, a_mark_that_rejects_a_commit_keeps_its_priority_until_its_own_commit) {
  start_cluster();
  const Timestamp first_time = check_ok(commit_batches({make_marks(0, 1, 1)})).commit_timestamp;
  EXPECT_EQ(check_ok(commit_batches({make_marks(0, 1, 2)})).rejected_row.value().outcome,
            kNotApplied);
  get_simulation().run_for(1s);
  const Timestamp second_time = check_ok(commit_batches({make_marks(0, 1, 2)})).commit_timestamp;
  EXPECT_TRUE(check_ok(commit_batches({make_checked_upserts(0, 1, 1, first_time)})).rejected_row);
  get_simulation().run_for(1s);
  EXPECT_TRUE(check_ok(commit_batches({make_marks(0, 1, 1)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_checked_upserts(0, 1, 2, second_time)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_marks(0, 1, 1)})).rejected_row);
}

TEST_F(TransactionTest, a_probe_waits_for_the_priority_of_a_mark_and_then_conflicts) {
  start_cluster();
  const Timestamp write_time = get_latest_snapshot().timestamp;
  const auto probe_key = [&](int64_t key) {
    WriteBatch probe = make_marks(key, key + 1, 2);
    probe.spec.mark.action = MarkAction::kProbe;
    probe.spec.mark.write_time = write_time;
    const CommitResult result = check_ok(commit_batches({probe}));
    return result.rejected_row ? std::optional(result.rejected_row->outcome) : std::nullopt;
  };
  check_ok(commit_batches({make_marks(0, 1, 1)}));
  EXPECT_EQ(probe_key(0), kNotApplied);
  EXPECT_EQ(probe_key(1), std::nullopt);
  get_simulation().run_for(100ms);
  EXPECT_EQ(probe_key(0), RowOutcome::kConflict);
  // The probes have added neither a mark nor priority.
  EXPECT_FALSE(check_ok(commit_batches({make_checked_upserts(1, 2, 3, write_time)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_marks(0, 2, 3)})).rejected_row);
  // No probe waits for the priority that a rejection adds.
  get_simulation().run_for(1s);
  ASSERT_TRUE(check_ok(commit_batches({make_checked_upserts(1, 2, 4, write_time)})).rejected_row);
  EXPECT_EQ(probe_key(1), RowOutcome::kConflict);
}

TEST_F(TransactionTest, owners_with_priority_for_one_key_do_not_wait_for_each_other) {
  start_cluster();
  const Timestamp write_time = get_latest_snapshot().timestamp;
  for (const uint64_t owner_id : {1, 2}) {
    ASSERT_FALSE(check_ok(commit_batches({make_marks(0, 1, owner_id)})).rejected_row);
    get_simulation().run_for(1s);
  }
  ASSERT_TRUE(check_ok(commit_batches({make_checked_upserts(0, 1, 3, write_time)})).rejected_row);
  EXPECT_TRUE(check_ok(commit_batches({make_marks(0, 1, 1)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_marks(0, 1, 2)})).rejected_row);
}

TEST_F(TransactionTest, the_mark_of_a_failed_attempt_gets_no_priority_after_the_retry_commits) {
  start_cluster();
  const Timestamp write_time = get_latest_snapshot().timestamp;
  const Timestamp mark_time = check_ok(commit_batches({make_marks(0, 1, 1)})).commit_timestamp;
  WriteBatch removal = make_marks(0, 1, 1);
  removal.spec.mark = {.action = MarkAction::kRemove, .owner_id = 1, .write_time = mark_time};
  check_ok(commit_batches({removal}));
  get_simulation().run_for(1s);
  ASSERT_TRUE(check_ok(commit_batches({make_checked_upserts(0, 1, 2, write_time)})).rejected_row);
  EXPECT_FALSE(check_ok(commit_batches({make_marks(0, 1, 2)})).rejected_row);
}

TEST_F(TransactionTest, keeps_a_rejected_key_unchanged_for_the_next_commit) {
  start_cluster();
  const Timestamp first_write = increment_rows(0, 1);
  increment_rows(0, 1);
  const auto transaction = client_->create_transaction();
  const auto commit_if_unchanged = [&](Timestamp since) {
    WriteBatch batch = make_increments(0, 1);
    batch.spec.unchanged_since = since;
    check_ok(transaction->add_writes(table_, batch));
    return check_ok(commit_writes(*transaction, {.reserves_rejected_keys = true}));
  };
  EXPECT_EQ(commit_if_unchanged(first_write).rejected_row.value().outcome, kConflict);
  const Timestamp read_time = check_ok(collect_rows(make_plan())).timestamp;
  const Committer& other = start_commit(make_increments(0, 1));
  get_simulation().run_for(100ms);
  EXPECT_FALSE(other.result);
  EXPECT_FALSE(commit_if_unchanged(read_time).rejected_row);
  wait_until([&] { return other.result.has_value(); });
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 1, 4));
}

TEST_F(TransactionTest, commits_no_part_if_a_column_that_it_lacks_makes_a_row_too_large) {
  CreateTable definition = make_count_table(2);
  definition.schema.columns.push_back({ColumnId{3}, "first", {TypeKind::kText}});
  definition.schema.columns.push_back({ColumnId{4}, "second", {TypeKind::kText}});
  start_cluster(definition);
  pb::TableChange change;
  pb::AddColumn& column = *change.mutable_add_column();
  column.set_name("third");
  ByteWriter type_writer(*column.mutable_type());
  write_type(type_writer, {TypeKind::kText});
  ByteWriter default_writer(*column.mutable_default_value());
  write_value(default_writer, std::string_view(std::string(64 << 10, 'x')));
  change_table(change);

  WriteBatch large_row{{.assignments = {{ColumnId{3}}, {ColumnId{4}}}},
                       {1, {Column(Type{}), Column({TypeKind::kText}), Column({TypeKind::kText})}}};
  large_row.rows.columns[0].append_int64(100);
  for (const size_t index : {1, 2}) {
    large_row.rows.columns[index].append_bytes(std::string(kMaxRowBytes / 2, 'x'));
  }
  const std::vector<WriteBatch> batches{make_blind_upserts(0, 10), large_row};
  EXPECT_EQ(get_error_code(commit_batches(batches)), ErrorCode::kSchemaMismatch);
  EXPECT_EQ(check_ok(read_counts()), Counts{});
  // The rejection has made the client load the new schema.
  get_simulation().run_for(1s);
  EXPECT_EQ(check_ok(commit_batches(batches)).rejected_row.value().outcome, kRowTooLarge);
}

TEST_F(TransactionTest, the_cleanup_of_commits_uses_no_space_of_a_full_disk) {
  cluster_options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  for (int64_t key = 0; key < 600; key += 30, get_simulation().run_for(500ms)) {
    restart_client();
    check_ok(commit_batches({make_inserts(key, key + 30)}));
  }
  increment_rows(0, 30);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(true);
  get_simulation().run_for(30s);
  const SimulatedNode& leader = find_leader(0);
  const double written_bytes = leader.get_metric("nyala_wal_written_bytes_total");
  get_simulation().run_for(2min);
  EXPECT_EQ(leader.get_metric("nyala_wal_written_bytes_total"), written_bytes);
}

TEST_F(TransactionTest, refuses_to_remove_tablets_without_a_catalog_change) {
  start_cluster();
  const auto transaction = client_->create_transaction();
  transaction->remove_tablets(table_);
  EXPECT_EQ(get_error_code(commit_writes(*transaction)), ErrorCode::kInvalidArgument);
  increment_rows(0, 30);
}

class LockedTabletTest : public TransactionTest {
 protected:
  /// Calls `inject_fault` during a commit that waits for the lock of DDL until its timeout.
  void check_timeout_has_no_effect(const std::function<void()>& inject_fault) {
    start_cluster(make_count_table(1));
    increment_rows(0, 1);
    std::unique_ptr<Transaction> lock = client_->create_transaction();
    lock->lock_tablets(table_, kMaxTimestamp);
    check_ok(commit_writes(*lock, {.only_reserves_tablets = true, .reservation_duration = 1min}));
    get_simulation().run_for(1s);
    const Committer& committer = start_commit(make_increments(0, 1), {.timeout = 1s});
    inject_fault();
    wait_until([&] { return committer.result.has_value(); });
    ASSERT_FALSE(*committer.result);
    EXPECT_EQ(committer.result->error().code, ErrorCode::kTimedOut)
        << committer.result->error().message;
    lock.reset();
    get_simulation().run_for(5s);
    EXPECT_EQ(check_ok(read_counts()), make_counts(0, 1, 1));
  }
};

TEST_F(LockedTabletTest, reports_no_effect_if_a_request_is_unanswered_at_the_timeout) {
  check_timeout_has_no_effect([&] {
    get_simulation().run_for(700ms);
    get_simulation().set_link_blocked("writer1", find_leader(0).get_host_name(), true);
    get_simulation().run_for(320ms);
    get_simulation().unblock_links();
  });
}

TEST_F(LockedTabletTest, reports_no_effect_after_a_lost_request) {
  check_timeout_has_no_effect([&] {
    // Some of these resets hit a request that has no response yet.
    for (size_t count = 0; count < 200; ++count, get_simulation().run_for(3ms))
      get_simulation().reset_connections("writer1");
  });
}

TEST_F(TransactionTest, reports_no_effect_if_a_tablet_has_no_majority) {
  start_cluster();
  increment_rows(0, 30);
  const std::vector<Address> replicas = table_->tablets[0].replicas;
  find_node(replicas[0]).get_machine().kill_process();
  find_node(replicas[1]).get_machine().kill_process();
  EXPECT_EQ(get_error_code(commit_batches({make_increments(0, 30)}, {.timeout = 5s})),
            ErrorCode::kTimedOut);
  check_ok(find_node(replicas[0]).start_server());
  check_ok(find_node(replicas[1]).start_server());
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, 30, 1));
}

}  // namespace
}  // namespace nyala
