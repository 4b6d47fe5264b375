// Writers that have their commit timestamps issued, and the reads that pass their writes. All
// durations are virtual time.
#include "protocol/deferred_issue.h"

#include "protocol/tserver_protocol.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr size_t kServerCount = 6;
constexpr int64_t kRowCount = 100;
constexpr Duration kWriteInterval = 5ms;
constexpr Duration kSyncTime = 20ms;

/// Every write involves every server, and takes far longer than a round trip.
class DeferredIssueTest : public ClientTest {
 protected:
  void start_servers() {
    cluster_options_.tserver_count = kServerCount;
    cluster_options_.simulation.max_network_delay = 500us;
    start_cluster(make_count_table(2 * kServerCount));
    increment_rows(0, kRowCount);
    reader_.emplace(cluster_->create_client_environment("reader"), client_options_);
    reader_table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { reader_->open_table(table_->name, on_result); }));
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_disk_delay(kSyncTime);
    get_simulation().run_for(2s);
  }

  OperationId start_write(WriteOptions options = {}) {
    const WriteBatch batch = make_increments(0, kRowCount);
    ++submitted_count_;
    return check_ok(
        session_->submit_write(table_, {&batch, 1}, options, [this](WriteResult result) {
          acknowledged_count_ += !result.error;
          last_commit_timestamp_ = std::max(last_commit_timestamp_, result.max_commit_timestamp);
          results_.push_back(std::move(result));
          if (on_acknowledgement_) on_acknowledgement_();
        }));
  }

  /// The other client must see every write that has been acknowledged.
  void start_read() {
    ScanPlan plan = make_plan();
    plan.limit = 2 * kRowCount;
    ++pending_read_count_;
    reader_->collect_rows(reader_table_, std::move(plan), {},
                          [this, start_time = get_time(),
                           min_count = acknowledged_count_](const Result<ScanResult>& result) {
                            --pending_read_count_;
                            read_latencies_.push_back(get_time() - start_time);
                            ASSERT_TRUE(result) << result.error().message;
                            Counts counts;
                            for (const ColumnBatch& batch : result->batches)
                              add_rows(counts, batch);
                            ASSERT_EQ(counts.size(), kRowCount);
                            for (const auto& [key, count] : counts) ASSERT_GE(count, min_count);
                          });
  }

  /// Each acknowledgement starts a read. Returns the median latency of those.
  Duration run_writes(Duration duration) {
    read_latencies_.clear();
    on_acknowledgement_ = [this] { start_read(); };
    submit_writes(duration);
    wait_until([&] { return session_->get_unfinished_count() == 0 && pending_read_count_ == 0; });
    on_acknowledgement_ = nullptr;
    return get_median_read_latency();
  }

  Duration get_median_read_latency() {
    std::ranges::sort(read_latencies_);
    return read_latencies_.at(read_latencies_.size() / 2);
  }

  void submit_writes(Duration duration, WriteOptions options = {}) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      last_write_id_ = start_write(options);
      get_simulation().run_for(kWriteInterval);
    }
  }

  /// The writes in flight then get their responses, but no fetch of the client reaches a server.
  void block_client_requests(bool is_blocked) {
    for (const SimulatedNode& node : cluster_->get_tservers())
      get_simulation().set_link_blocked("client", node.get_host_name(), is_blocked);
  }

  Duration measure_snapshot_lag() {
    const Timestamp timestamp = get_latest_snapshot().timestamp;
    return environment_->get_loop().get_wall_time() - get_physical_time(timestamp);
  }

  std::optional<Client> reader_;
  TableHandle reader_table_;
  int64_t submitted_count_ = 1;
  int64_t acknowledged_count_ = 1;
  OperationId last_write_id_;
  Timestamp last_commit_timestamp_;
  std::vector<WriteResult> results_;
  std::function<void()> on_acknowledgement_;
  size_t pending_read_count_ = 0;
  std::vector<Duration> read_latencies_;
};

TEST_F(DeferredIssueTest, a_read_does_not_wait_for_the_writes_in_flight) {
  start_servers();
  EXPECT_LT(run_writes(2s), kSyncTime / 3);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, submitted_count_));
}

TEST_F(DeferredIssueTest, a_cluster_of_version_6_issues_each_commit_before_its_write) {
  cluster_options_.cluster_version = 6;
  start_servers();
  EXPECT_GT(run_writes(2s), kSyncTime / 2);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, submitted_count_));
}

TEST_F(DeferredIssueTest, a_later_write_of_another_client_has_a_greater_timestamp) {
  start_servers();
  const TableHandle other_table = check_ok(run_operation<TableHandle>([&](auto on_result) {
    CreateTable definition = make_count_table(1);
    definition.name = "other";
    reader_->create_table(std::move(definition), on_result);
  }));
  const std::unique_ptr<WriteSession> session = reader_->create_session();
  on_acknowledgement_ = [&] {
    start_read();
    const WriteBatch batch = make_increments(0, 1);
    check_ok(session->submit_write(other_table, {&batch, 1}, {},
                                   [min_timestamp = last_commit_timestamp_](WriteResult result) {
                                     EXPECT_GT(result.max_commit_timestamp, min_timestamp);
                                   }));
  };
  submit_writes(1s);
  wait_until([&] {
    return session_->get_unfinished_count() + session->get_unfinished_count() == 0 &&
           pending_read_count_ == 0;
  });
  // Those writes have not issued the timestamps of the others.
  EXPECT_LT(get_median_read_latency(), kSyncTime / 3);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, submitted_count_));
}

TEST_F(DeferredIssueTest, a_commit_that_no_fetch_confirms_has_an_unknown_outcome) {
  start_servers();
  submit_writes(200ms, {.timeout = 1s});
  get_simulation().run_for(kWriteInterval);
  block_client_requests(true);
  wait_until([&] { return session_->get_unfinished_count() == 0; });
  const WriteResult& result = results_.back();
  ASSERT_TRUE(result.error);
  EXPECT_EQ(result.error->code, ErrorCode::kTimedOut);
  EXPECT_NE(result.error->message.find("timestamp tablet"), std::string::npos);
  EXPECT_EQ(std::ranges::count(result.outcomes, RowOutcome::kUnknown), kRowCount);
  // Time issues what the client could not.
  acknowledged_count_ = submitted_count_;
  start_read();
  wait_until([&] { return pending_read_count_ == 0; });
}

TEST_F(DeferredIssueTest, a_cancellation_ends_the_wait_for_the_fetch) {
  start_servers();
  submit_writes(200ms);
  get_simulation().run_for(kWriteInterval);
  block_client_requests(true);
  get_simulation().run_for(1s);
  const size_t unfinished_count = session_->get_unfinished_count();
  ASSERT_GT(unfinished_count, 1);
  client_->cancel_operation(last_write_id_);
  get_simulation().run_for(300ms);
  EXPECT_EQ(session_->get_unfinished_count(), unfinished_count - 1);
  session_->cancel_writes();
  get_simulation().run_for(300ms);
  EXPECT_EQ(session_->get_unfinished_count(), 0);
  EXPECT_EQ(results_.back().error->code, ErrorCode::kCancelled);
  EXPECT_EQ(std::ranges::count(results_.back().outcomes, RowOutcome::kUnknown), kRowCount);
}

TEST_F(DeferredIssueTest, snapshots_follow_the_time_again_after_the_writes) {
  start_servers();
  submit_writes(1s);
  get_simulation().run_for(kMaxIssueDelay / 2);
  const Duration lag = measure_snapshot_lag();
  EXPECT_GT(lag, kMaxIssueDelay / 2);
  EXPECT_LT(lag, kMaxIssueDelay);
  get_simulation().run_for(1s);
  // An idle voter syncs before it votes.
  EXPECT_LT(abs(measure_snapshot_lag()), 2 * kSyncTime);
}

TEST_F(DeferredIssueTest, elections_do_not_accumulate_a_lead) {
  start_servers();
  for (size_t turn = 0; turn < 20; ++turn) {
    SimulatedMachine& machine = cluster_->get_tservers()[turn % kServerCount].get_machine();
    get_simulation().schedule_task(turn * 300ms, [&machine] { machine.set_paused(true); });
    get_simulation().schedule_task(turn * 300ms + 150ms, [&machine] { machine.set_paused(false); });
  }
  run_writes(6s);
  EXPECT_GT(measure_snapshot_lag(), -300ms);
  EXPECT_EQ(read_counts(), make_counts(0, kRowCount, submitted_count_));
}

TEST_F(DeferredIssueTest, an_invalid_request_moves_no_clock) {
  start_servers();
  RpcClient rpc_client(*environment_);
  const auto send_request = [&](std::string_view request) {
    return run_operation<SharedBytes>([&](auto on_result) {
      rpc_client.send_call(find_leader(0).get_address(), kDeferredIssueWriteMethod, request, 1s,
                           on_result);
    });
  };
  EXPECT_EQ(get_error_code(send_request("short")), ErrorCode::kCorruption);
  const WriteRequest request{
      .timeout = 1s,
      .writes = {{.tablet_id = table_->tablets[0].id,
                  .identity = {.client_id = {1}, .sequence = 1, .lowest_unfinished_sequence = 1}}},
      .issued = *get_latest_snapshot().issued};
  check_ok(send_request(std::string(sizeof(uint64_t), '\x7f') + encode_message(request)));
  increment_rows(0, kRowCount);
  EXPECT_LT(abs(measure_snapshot_lag()), 2 * kMaxIssueDelay);
}

}  // namespace
}  // namespace nyala
