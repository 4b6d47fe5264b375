// Scans with ScanOptions::max_staleness.
#include "client/shared_client.h"
#include "client_fixture.h"
#include "exec/expression_builder.h"

namespace nyala {
namespace {

constexpr Duration kMaxStaleness = 2s;
constexpr int64_t kRowCount = 100;

enum class Source : uint8_t { kView, kTablets };

/// The parameters say what answers the scans, and whether a shared client runs them.
class StaleReadTest : public ClientTest,
                      public testing::WithParamInterface<std::tuple<Source, bool>> {
 protected:
  void SetUp() override {
    client_options_.views.min_row_count = 0;
    start_cluster();
    other_client_.emplace(cluster_->create_client_environment("other"), client_options_);
    other_session_ = other_client_->create_session();
    if (std::get<bool>(GetParam())) {
      Environment& environment = get_simulation().get_machine("shared").start_process([] {});
      check_ok(shared_client_.emplace(environment, client_options_).start_listening("shared:1"));
      client_options_.shared_client = {"shared:1", "shared:1", {"shared:1"}};
      restart_client();
    }
    increment_rows(0, kRowCount);
    for (int round = 0; round < 10; ++round) {
      read_count();
      get_simulation().run_for(100ms);
    }
  }

  /// Returns the count that every row has.
  int64_t read_count(ScanOptions options = {.max_staleness = kMaxStaleness}) {
    const Expression count = make_column_reference(*table_->schema.find_column(kCountColumn));
    ScanPlan plan{.aggregates = {{AggregateKind::kMin, count}}, .is_aggregation = true};
    plan.allows_scan_cache = std::get<Source>(GetParam()) == Source::kView;
    const ScanResult result = check_ok(collect_rows(std::move(plan), std::move(options)));
    const Column& column = result.batches.at(0).columns[0];
    return column.is_null(0) ? 0 : column.get_int64(0);
  }

  Timestamp increment_from_other_client() {
    const WriteBatch batch = make_increments(0, kRowCount);
    std::optional<WriteResult> result;
    check_ok(other_session_->submit_write(table_, {&batch, 1}, {},
                                          [&](WriteResult done) { result = std::move(done); }));
    wait_until([&] { return result.has_value(); });
    EXPECT_FALSE(result->error);
    return result->max_commit_timestamp;
  }

  /// Returns once a stale scan has missed a write, with the count that it has missed.
  int64_t miss_write() {
    for (int64_t count = read_count({}) + 1; count < 100; ++count) {
      increment_from_other_client();
      if (read_count() < count) return count;
    }
    ADD_FAILURE() << "no scan was stale";
    return 0;
  }

  std::optional<Client> other_client_;
  std::unique_ptr<WriteSession> other_session_;
  std::optional<SharedClient> shared_client_;
};

TEST_P(StaleReadTest, waits_for_no_paused_server) {
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (std::get<Source>(GetParam()) == Source::kView) node.get_machine().set_paused(true);
  }
  // The tablets need one replica each, which has learned of the snapshot from a later write.
  if (std::get<Source>(GetParam()) == Source::kTablets) {
    for (int round = 0; round < 3; ++round) {
      get_simulation().run_for(300ms);
      increment_from_other_client();
    }
    get_simulation().run_for(20ms);
    find_leader(0).get_machine().set_paused(true);
  }
  const MonotonicTime start_time = get_time();
  EXPECT_GE(read_count(), 1);
  EXPECT_LT(get_time() - start_time, std::get<Source>(GetParam()) == Source::kView ? 5ms : 100ms);
}

TEST_P(StaleReadTest, misses_no_write_before_its_bound_even_if_no_later_snapshot_is_known) {
  const int64_t count = miss_write();
  const char* const host = std::get<bool>(GetParam()) ? "shared" : "client";
  get_simulation().get_machine(host).set_paused(true);
  get_simulation().run_for(300ms);
  get_simulation().get_machine(host).set_paused(false);
  EXPECT_EQ(read_count({.max_staleness = 300ms}), count);
}

TEST_P(StaleReadTest, covers_what_its_client_has_written_or_read) {
  int64_t count = miss_write();
  increment_rows(0, kRowCount);
  EXPECT_EQ(read_count(), count + 1);

  count = miss_write();
  const std::unique_ptr<Transaction> transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kRowCount)));
  check_ok(run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, std::move(on_result)); }));
  EXPECT_EQ(read_count(), count + 1);

  count = miss_write();
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, kRowCount, count));
  EXPECT_EQ(read_count(), count);

  count = miss_write();
  get_latest_snapshot();
  EXPECT_EQ(read_count(), count);

  count = miss_write();
  const Timestamp commit_timestamp = increment_from_other_client();
  EXPECT_EQ(read_count({.max_staleness = kMaxStaleness, .min_timestamp = commit_timestamp}),
            count + 1);
}

TEST_P(StaleReadTest, reads_a_later_snapshot_after_a_truncation) {
  change_table(make_truncation());
  for (int round = 0; round < 30; ++round) {
    const int64_t count = read_count();
    EXPECT_LE(count, round < 20 ? 1 : 0);
    get_simulation().run_for(100ms);
  }
}

TEST_P(StaleReadTest, stops_fetching_once_it_is_idle) {
  get_simulation().run_for(6min);
  const auto count_calls = [&] {
    return (shared_client_ ? shared_client_->get_scan_statistics() : client_->get_statistics())
        .call_count;
  };
  const uint64_t call_count = count_calls();
  get_simulation().run_for(10s);
  EXPECT_EQ(count_calls(), call_count);
}

INSTANTIATE_TEST_SUITE_P(Sources, StaleReadTest,
                         testing::Combine(testing::Values(Source::kView, Source::kTablets),
                                          testing::Bool()));

}  // namespace
}  // namespace nyala
