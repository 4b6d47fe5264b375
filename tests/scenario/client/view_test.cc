// A client's views under writes, faults and changes of their table.
#include "client/view/view_metrics.h"
#include "client_fixture.h"
#include "exec/expression_builder.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

using enum ExpressionKind;

/// The number of rows and the sum of their counts.
using Totals = std::pair<int64_t, int64_t>;

/// As the first base class, it outlives the fixture's client.
struct ViewMetricsOwner {
  ViewMetrics metrics_;
};

class ViewTest : public ViewMetricsOwner, public ClientTest {
 protected:
  ViewTest() {
    client_options_.views = {.metrics = &metrics_, .min_row_count = 0, .margin_row_count = 64};
  }

  /// Leaves 1,000 rows with the count 1.
  void start_filled_cluster(CreateTable definition = make_count_table(8)) {
    start_cluster(std::move(definition));
    increment_rows(0, 1000);
  }

  Expression get_column(ColumnId id) const {
    return make_column_reference(*table_->schema.find_column(id));
  }

  ScanPlan make_totals_plan(int64_t min_key = 0) const {
    return {
        .filter = make_comparison(kGreaterOrEqual, get_column(kKeyColumn), min_key),
        .aggregates = {{AggregateKind::kCount}, {AggregateKind::kSum, get_column(kCountColumn)}},
        .is_aggregation = true};
  }

  static Totals get_totals(const ScanResult& result) {
    const std::vector<Column>& columns = result.batches.at(0).columns;
    return {columns[0].get_int64(0), static_cast<int64_t>(columns[1].get_int128(0))};
  }
  Totals read_totals(int64_t min_key = 0, ScanOptions options = {}) {
    return get_totals(check_ok(collect_rows(make_totals_plan(min_key), std::move(options))));
  }

  uint64_t get_hit_count() const { return client_->get_statistics().view_hit_count; }
  uint64_t get_build_count() const { return client_->get_statistics().view_build_count; }

  uint64_t get_count(ViewCounter counter) const { return metrics_.get_count(counter); }
  uint64_t count_load_waits() const {
    return std::ranges::fold_left(metrics_.load_waits.counts, uint64_t{0}, std::plus());
  }

  /// Returns the number of scans before the first hit, up to 200.
  int count_misses(const Totals& expected, int64_t min_key = 0) {
    const uint64_t hit_count = get_hit_count();
    int miss_count = 0;
    for (; miss_count < 200; ++miss_count) {
      EXPECT_EQ(read_totals(min_key), expected);
      if (get_hit_count() != hit_count) break;
      get_simulation().run_for(20ms);
    }
    return miss_count;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t index = 0; index < cluster_options_.tserver_count; ++index) {
      sum += cluster_->get_tservers()[index].get_metric(name);
    }
    return sum;
  }

  /// Starts scan_count scans at once, and checks their results.
  void run_burst(const ScanPlan& plan, size_t scan_count, const Totals& expected) {
    for (size_t index = scan_count; index > 0; --index) {
      client_->collect_rows(table_, plan, {}, [&](Result<ScanResult> result) {
        EXPECT_EQ(get_totals(check_ok(std::move(result))), expected);
        --scan_count;
      });
    }
    wait_until([&] { return scan_count == 0; });
  }
};

TEST_F(ViewTest, reads_only_the_changed_rows_of_a_repeated_aggregate) {
  start_filled_cluster();
  EXPECT_EQ(count_misses({1000, 1000}), 4);
  const double scanned_row_count = sum_metric("nyala_scanned_rows_total");
  for (int64_t round = 1; round <= 10; ++round) {
    const Timestamp commit_timestamp = increment_rows(995, 1000 + round);
    const ScanResult result = check_ok(collect_rows(make_totals_plan()));
    EXPECT_GE(result.timestamp, commit_timestamp);
    EXPECT_EQ(get_totals(result), Totals(1000 + round, 1000 + round * (round + 11) / 2));
  }
  EXPECT_EQ(get_hit_count(), 11);
  EXPECT_EQ(get_count(ViewCounter::kHits), 11);
  EXPECT_EQ(get_count(ViewCounter::kMisses), 4);
  EXPECT_EQ(sum_metric("nyala_scanned_rows_total"), scanned_row_count);
  EXPECT_EQ(sum_metric("nyala_scan_cache_corrected_rows_total"), 2 * 105 - 10);
}

TEST_F(ViewTest, has_no_view_for_plans_that_are_cheap_do_not_repeat_or_opt_out) {
  client_options_.views.min_row_count = 100'000;
  start_filled_cluster();
  ScanPlan plan = make_totals_plan();
  for (int64_t count = 2; count < 20; ++count) {
    plan.filter = make_comparison(kNotEqual, get_column(kCountColumn), count);
    check_ok(collect_rows(plan));
  }
  plan.allows_scan_cache = false;
  for (int round = 0; round < 10; ++round) check_ok(collect_rows(plan));
  EXPECT_EQ(get_build_count(), 0);
  EXPECT_EQ(count_misses({1000, 1000}), 200);
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, has_no_view_before_the_upgrade_is_finalized) {
  cluster_options_.cluster_version = 6;
  start_filled_cluster();
  EXPECT_EQ(count_misses({1000, 1000}), 200);
  EXPECT_EQ(get_build_count(), 0);
}

TEST_F(ViewTest, a_burst_of_scans_shares_one_build_and_then_one_round) {
  client_options_.views.first_build_scan = 1;
  start_filled_cluster();
  run_burst(make_totals_plan(), 100, {1000, 1000});
  EXPECT_EQ(get_build_count(), 1);
  EXPECT_EQ(get_hit_count(), 98);
  EXPECT_LE(sum_metric("nyala_scanned_rows_total"), 3000);
  increment_rows(0, 10);
  const uint64_t call_count = client_->get_statistics().call_count;
  run_burst(make_totals_plan(), 100, {1000, 1010});
  EXPECT_LE(client_->get_statistics().call_count - call_count, 2 * (4 + kTimestampVoterCount));
}

TEST_F(ViewTest, a_scan_does_not_join_a_round_that_began_before_it) {
  start_filled_cluster();
  count_misses({1000, 1000});
  find_leader(0).get_machine().set_scan_task_time(100ms, /*cpu_share=*/1);
  std::optional<Totals> early_totals;
  client_->collect_rows(table_, make_totals_plan(), {}, [&](Result<ScanResult> result) {
    early_totals = get_totals(check_ok(std::move(result)));
  });
  get_simulation().run_for(5ms);
  increment_rows(0, 20);
  EXPECT_EQ(read_totals(), Totals(1000, 1020));
  EXPECT_EQ(early_totals, Totals(1000, 1000));
}

TEST_F(ViewTest, rebuilds_nothing_when_each_server_is_lost_and_returns) {
  start_filled_cluster();
  count_misses({1000, 1000});
  int64_t sum = 1000;
  for (size_t index = 0; index < cluster_options_.tserver_count; ++index) {
    for (const bool is_running : {false, true}) {
      SimulatedNode& node = cluster_->get_tservers()[index];
      is_running ? check_ok(node.start_server()) : node.get_machine().kill_process();
      for (int round = 0; round < 10; ++round) {
        increment_rows(0, 50);
        EXPECT_EQ(count_misses({1000, sum += 50}), 0);
        get_simulation().run_for(500ms);
      }
    }
  }
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, rebuilds_nothing_when_a_server_is_declared_lost) {
  cluster_options_.master.repair_grace_period = 5s;
  start_filled_cluster();
  count_misses({1000, 1000});
  const uint64_t fence_epoch = get_latest_snapshot().issued->fence_epoch;
  cluster_->get_tservers()[0].get_machine().kill_process();
  for (int64_t round = 1; round <= 30; ++round) {
    increment_rows(0, 50);
    EXPECT_EQ(count_misses({1000, 1000 + 50 * round}), 0);
    get_simulation().run_for(500ms);
  }
  EXPECT_GT(get_latest_snapshot().issued->fence_epoch, fence_epoch);
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, follows_a_moving_bound_and_gives_a_distant_window_another_view) {
  start_filled_cluster();
  count_misses({1000, 1000});
  for (int64_t key = 1; key < 200; key += 3) {
    increment_rows(key + 2, key + 3);
    EXPECT_EQ(count_misses({1000 - key, 1001 - key}, key), 0) << key;
  }
  EXPECT_EQ(get_build_count(), 1);
  EXPECT_LE(count_misses({50, 50}, 950), 3);
  for (int64_t step = 1; step < 5; ++step) {
    EXPECT_EQ(count_misses({50 - step, 50 - step}, 950 + step), 0);
    EXPECT_EQ(count_misses({798 - step, 798 - step}, 202 + step), 0);
  }
  EXPECT_EQ(get_build_count(), 2);
}

TEST_F(ViewTest, rare_scans_of_a_steadily_moving_window_wait_for_no_load) {
  start_filled_cluster();
  increment_rows(1000, 20'000);
  MonotonicTime start_time = get_time();
  const auto check_window = [&] {
    const int64_t key = (get_time() - start_time) / 25ms;
    increment_rows(key, key + 1);
    EXPECT_EQ(read_totals(key), Totals(20'000 - key, 20'001 - key));
  };
  Random random(1);
  for (int round = 0; round < 40; ++round) {
    get_simulation().run_for(round < 4 ? 2s : 2s + 1ms * random.draw_below(8000));
    check_window();
    if (round != 20) continue;
    // The window pauses.
    get_simulation().run_for(30s);
    start_time += 30s;
  }
  EXPECT_EQ(get_hit_count(), 36);
  EXPECT_EQ(get_build_count(), 1);
  EXPECT_EQ(count_load_waits(), 0);
}

TEST_F(ViewTest, views_with_one_window_share_the_loads_of_their_margins) {
  start_filled_cluster();
  increment_rows(1000, 5000);
  const MonotonicTime start_time = get_time();
  const auto count_loads = [&](int64_t plan_count) {
    const uint64_t initial_count = get_count(ViewCounter::kMarginLoads);
    for (int64_t index = 0; index < 400; ++index) {
      const int64_t key = (get_time() - start_time) / 25ms;
      ScanPlan plan = make_totals_plan(key);
      plan.aggregates.resize(2 + index % plan_count,
                             {AggregateKind::kMax, get_column(kCountColumn)});
      EXPECT_EQ(get_totals(check_ok(collect_rows(plan))), Totals(5000 - key, 5000 - key));
      get_simulation().run_for(50ms);
    }
    return get_count(ViewCounter::kMarginLoads) - initial_count;
  };
  const uint64_t single_count = count_loads(1);
  count_loads(10);
  EXPECT_LE(count_loads(10), single_count);
  EXPECT_EQ(get_build_count(), 10);
}

TEST_F(ViewTest, refreshes_the_candidates_of_an_extreme_while_it_still_answers) {
  start_filled_cluster();
  increment_rows(1000, 3000);
  const auto check_minimum = [&](int64_t key) {
    ScanPlan plan = make_totals_plan(key);
    plan.aggregates = {{AggregateKind::kMin, get_column(kKeyColumn)}};
    EXPECT_EQ(check_ok(collect_rows(plan)).batches.at(0).columns[0].get_int64(0), key);
    get_simulation().run_for(50ms);
  };
  for (int64_t key = 0; key < 20; ++key) check_minimum(key);
  const uint64_t hit_count = get_hit_count();
  const uint64_t wait_count = count_load_waits();
  for (int64_t key = 20; key < 1020; ++key) check_minimum(key);
  EXPECT_EQ(get_hit_count() - hit_count, 1000);
  EXPECT_EQ(count_load_waits(), wait_count);
  EXPECT_GE(get_count(ViewCounter::kRefreshes), 4);
  EXPECT_LE(metrics_.view_count, 2);
}

TEST_F(ViewTest, catches_up_with_steps_that_have_too_many_rows) {
  client_options_.views.max_step_row_count = 8;
  start_filled_cluster();
  const auto read_first_count = [&] {
    const ScanResult result =
        check_ok(collect_rows({.projections = {get_column(kCountColumn), get_column(kKeyColumn)},
                               .sort_keys = {{0, true}, {1}},
                               .limit = 1}));
    return result.batches.at(0).columns[0].get_int64(0);
  };
  count_misses({1000, 1000});
  for (int round = 0; round < 5; ++round) read_first_count();
  for (int64_t round = 1; round <= 6; ++round) {
    const uint64_t hit_count = get_hit_count();
    const Snapshot snapshot = get_latest_snapshot();
    increment_rows(0, 500);
    EXPECT_EQ(read_totals(round), Totals(1000 - round, 1000 - round + (500 - round) * round));
    EXPECT_EQ(read_first_count(), 1 + round);
    EXPECT_EQ(get_hit_count() - hit_count, 2);
    // Its private step has too many rows too, which costs the views no catch-up.
    EXPECT_EQ(read_totals(round, {.snapshot = snapshot}),
              Totals(1000 - round, 500 + (500 - round) * round));
    if (round % 2 == 0) get_simulation().run_for(2s);
  }
  EXPECT_EQ(get_count(ViewCounter::kGaps), 6);
  EXPECT_EQ(get_count(ViewCounter::kFailedCatchUps), 0);
  EXPECT_EQ(get_build_count(), 2);
}

TEST_F(ViewTest, keeps_its_view_while_all_servers_are_down_and_their_pages_are_then_absent) {
  cluster_options_.tserver.maintenance.max_unflushed_age = 1s;
  CreateTable definition = make_count_table(1);
  for (uint32_t id = 3; id < 20; ++id) {
    definition.schema.columns.push_back({ColumnId{id}, fmt::format("c{}", id), {TypeKind::kInt64}});
  }
  start_filled_cluster(definition);
  increment_rows(1000, 20'000);
  ScanPlan plan = make_totals_plan();
  for (uint32_t id = 3; id < 20; ++id) {
    plan.aggregates.push_back({AggregateKind::kCount, get_column(ColumnId{id})});
  }
  for (int round = 0; round < 200 && get_hit_count() == 0; ++round)
    run_burst(plan, 1, {20'000, 20'000});
  get_simulation().run_for(5s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  get_simulation().run_for(25s);
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  // One row of each block.
  std::vector<WriteBatch> batches;
  for (int64_t key = 0; key < 20'000; key += 50) batches.push_back(make_increments(key, key + 1));
  write_batches(batches);
  run_burst(plan, 1, {20'000, 20'400});
  EXPECT_EQ(get_hit_count(), 2);
  EXPECT_GT(get_count(ViewCounter::kFailedRounds), 0);
  // The absent pages exceed what a round may cost on one tablet.
  EXPECT_GT(get_count(ViewCounter::kGaps), 0);
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, scans_read_no_tablet_while_their_rounds_time_out) {
  start_filled_cluster();
  count_misses({1000, 1000});
  const auto set_paused = [&](bool is_paused) {
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(is_paused);
  };
  set_paused(true);
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(get_error_code(collect_rows(make_totals_plan())), ErrorCode::kTimedOut);
  EXPECT_LE(abs(get_time() - start_time - 30s), 6s);
  std::optional<Result<ScanResult>> result;
  client_->collect_rows(table_, make_totals_plan(), {},
                        [&](Result<ScanResult> done) { result = std::move(done); });
  get_simulation().run_for(15s);
  set_paused(false);
  wait_until([&] { return result.has_value(); });
  EXPECT_EQ(get_totals(check_ok(*std::move(result))), Totals(1000, 1000));
  EXPECT_EQ(get_count(ViewCounter::kFallbacks), 0);
}

TEST_F(ViewTest, keeps_the_changing_pages_of_its_columns_cached_on_servers_without_leaders) {
  cluster_options_.tserver_count = 3;
  cluster_options_.tserver.maintenance.max_unflushed_age = 1s;
  CreateTable definition = make_count_table(1);
  constexpr ColumnId kStaticColumn{3};
  definition.schema.columns.push_back({kStaticColumn, "static", {TypeKind::kInt64}});
  start_filled_cluster(definition);
  WriteBatch batch = make_increments(0, 1000);
  batch.spec.assignments = {{.column = kStaticColumn}};
  batch.rows.columns[1] = batch.rows.columns[0];
  write_batches({batch});
  get_simulation().run_for(5s);
  const SimulatedNode* leader = &find_leader(0);
  for (SimulatedNode& node : cluster_->get_tservers()) {
    if (&node == leader) continue;
    node.get_machine().kill_process();
    check_ok(node.start_server());
    get_simulation().run_for(2s);
  }
  ScanPlan plan = make_totals_plan();
  plan.aggregates.push_back({AggregateKind::kSum, get_column(kStaticColumn)});
  for (int64_t round = 2; round < 40; ++round) {
    increment_rows(0, 1000);
    EXPECT_EQ(get_totals(check_ok(collect_rows(plan))), Totals(1000, 1000 * round));
    get_simulation().run_for(100ms);
  }
  const double load_count = sum_metric("nyala_storage_page_loads_total");
  check_ok(collect_rows(plan, {.replica_preference = ReplicaPreference::kFollower}));
  EXPECT_EQ(sum_metric("nyala_storage_page_loads_total"), load_count);
}

TEST_F(ViewTest, serves_an_earlier_snapshot_only_if_it_is_recent) {
  start_filled_cluster();
  count_misses({1000, 1000});
  const Snapshot snapshot = get_latest_snapshot();
  increment_rows(0, 1010);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(read_totals(), Totals(1010, 2010));
    EXPECT_EQ(read_totals(0, {.snapshot = snapshot}), Totals(1000, 1000));
  }
  EXPECT_EQ(get_hit_count(), 7);
  get_simulation().run_for(2s);
  const uint64_t changed_row_count = get_count(ViewCounter::kChangedRows);
  EXPECT_EQ(read_totals(0, {.snapshot = snapshot}), Totals(1000, 1000));
  EXPECT_EQ(read_totals(), Totals(1010, 2010));
  EXPECT_EQ(get_hit_count(), 9);
  // The other views of the feed have not gone back in time.
  EXPECT_EQ(get_count(ViewCounter::kChangedRows), changed_row_count);
  get_simulation().run_for(4s);
  EXPECT_EQ(read_totals(0, {.snapshot = snapshot}), Totals(1000, 1000));
  EXPECT_EQ(get_hit_count(), 9);
}

TEST_F(ViewTest, maintains_the_first_rows_of_each_value_of_a_parameter) {
  start_filled_cluster();
  increment_rows(500, 1000);
  const auto read_first_keys = [&](int64_t count) {
    const ScanResult result =
        check_ok(collect_rows({.filter = make_comparison(kEqual, get_column(kCountColumn), count),
                               .projections = {get_column(kKeyColumn)},
                               .sort_keys = {{0}},
                               .limit = 2}));
    if (result.batches.empty()) return std::vector<int64_t>();
    return std::vector(std::from_range, result.batches[0].columns[0].get_int64_values());
  };
  for (int64_t key = 0; key < 100; ++key) {
    EXPECT_EQ(read_first_keys(1), (std::vector{key, key + 1}));
    EXPECT_EQ(read_first_keys(2).at(0), key == 0 ? 500 : 0);
    EXPECT_TRUE(read_first_keys(3).empty());
    increment_rows(key, key + 1);
  }
  EXPECT_EQ(get_hit_count(), 297);
  EXPECT_LE(sum_metric("nyala_scanned_rows_total"), 12 * 1000);
}

TEST_F(ViewTest, loads_the_first_rows_of_a_new_value_during_the_round_of_its_scan) {
  start_filled_cluster();
  increment_rows(500, 1000);
  const auto make_plan_of = [&](int64_t count) -> ScanPlan {
    return {.filter = make_comparison(kEqual, get_column(kCountColumn), count),
            .projections = {get_column(kKeyColumn)},
            .sort_keys = {{0}},
            .limit = 1};
  };
  const auto read_first_key = [&](int64_t count) {
    return check_ok(collect_rows(make_plan_of(count))).batches.at(0).columns[0].get_int64(0);
  };
  while (get_hit_count() == 0) ASSERT_EQ(read_first_key(1), 0);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(20ms);
  // The load does not have this write, but the round does.
  increment_rows(7, 8);
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(read_first_key(2), 7);
  EXPECT_LT(get_time() - start_time, 30ms);
  EXPECT_EQ(get_hit_count(), 2);

  // A load that times out leaves the other values in the view.
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  EXPECT_EQ(get_error_code(collect_rows(make_plan_of(3))), ErrorCode::kTimedOut);
  get_simulation().run_for(15s);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(false);
  get_simulation().run_for(5s);
  EXPECT_EQ(read_first_key(2), 7);
  EXPECT_EQ(get_hit_count(), 3);
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, builds_the_view_of_an_indexed_aggregate_early_only_at_a_high_rate) {
  client_options_.views.min_row_count = 100;
  CreateTable definition = make_count_table(8);
  definition.schema.columns[1].is_indexed = true;
  start_filled_cluster(std::move(definition));
  ScanPlan plan = make_totals_plan();
  plan.filter = make_comparison(kEqual, get_column(kCountColumn), int64_t{1});
  for (int count = 0; count < 30; ++count, get_simulation().run_for(20ms))
    run_burst(plan, 1, {1000, 1000});
  EXPECT_EQ(get_build_count(), 0);
  run_burst(plan, 30, {1000, 1000});
  EXPECT_EQ(get_build_count(), 1);
}

TEST_F(ViewTest, shares_the_fetch_of_a_round_with_lookups) {
  CreateTable definition = make_count_table(8);
  definition.schema.columns[1].is_indexed = true;
  start_filled_cluster(std::move(definition));
  count_misses({1000, 1000});
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(5ms);
  ScanPlan lookup = make_plan();
  lookup.filter = make_comparison(kEqual, get_column(kCountColumn), int64_t{2});
  // The last two wait for the round after that of the first.
  std::vector<Timestamp> timestamps(3);
  for (Timestamp& timestamp : timestamps) {
    client_->collect_rows(
        table_, &timestamp == &timestamps[1] ? make_totals_plan() : lookup, {},
        [&](Result<ScanResult> result) { timestamp = check_ok(std::move(result)).timestamp; });
    get_simulation().run_for(100us);
  }
  wait_until([&] { return !std::ranges::contains(timestamps, Timestamp()); });
  EXPECT_EQ(timestamps[1], timestamps[2]);
}

TEST_F(ViewTest, returns_only_the_first_rows_of_the_tablets_of_a_scan_part) {
  start_filled_cluster();
  const auto read_first_keys = [&] {
    const ScanResult result = check_ok(
        collect_rows({.projections = {get_column(kKeyColumn)}, .sort_keys = {{0}}, .limit = 20},
                     {.first_tablet = {table_->tablets[4].origin_id}}));
    return std::vector(std::from_range, result.batches.at(0).columns[0].get_int64_values());
  };
  const std::vector<int64_t> expected = read_first_keys();
  EXPECT_GT(expected.back(), 19);
  for (int round = 0; round < 10; ++round) EXPECT_EQ(read_first_keys(), expected);
}

TEST_F(ViewTest, serves_the_latest_snapshot_while_scans_at_given_snapshots_keep_arriving) {
  start_filled_cluster();
  count_misses({1000, 1000});
  find_leader(0).get_machine().set_executor_delay(15ms);
  int running_count = 0;
  const auto check_totals = [&](Result<ScanResult> result) {
    EXPECT_EQ(get_totals(check_ok(std::move(result))), Totals(1000, 1000));
    --running_count;
  };
  bool has_latest_result = false;
  for (int index = 0; index < 2000; ++index) {
    ++running_count;
    const SnapshotTarget target{table_};
    client_->get_latest_snapshot({&target, 1}, [&](Result<Snapshot> snapshot) {
      client_->collect_rows(table_, make_totals_plan(), {.snapshot = check_ok(std::move(snapshot))},
                            check_totals);
    });
    get_simulation().run_for(500us);
    if (index != 400) continue;
    ++running_count;
    client_->collect_rows(table_, make_totals_plan(), {}, [&](Result<ScanResult> result) {
      has_latest_result = true;
      check_totals(std::move(result));
    });
  }
  EXPECT_TRUE(has_latest_result);
  wait_until([&] { return running_count == 0; });
}

TEST_F(ViewTest, keeps_its_constants_in_the_key_if_a_row_of_another_slice_has_an_error) {
  start_filled_cluster();
  increment_rows(0, 10);
  const Expression count = get_column(kCountColumn);
  ScanPlan plan = make_totals_plan();
  plan.filter = make_comparison(kEqual, count, int64_t{1});
  plan.aggregates[1].argument = make_operation(
      kDivide, count.type,
      {count,
       make_operation(kSubtract, count.type, {count, make_constant(count.type, int64_t{2})})});
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(get_totals(check_ok(collect_rows(plan))), Totals(990, -990));
    get_simulation().run_for(20ms);
  }
  EXPECT_EQ(get_build_count(), 2);
  EXPECT_GT(get_hit_count(), 0);
}

TEST_F(ViewTest, builds_its_view_again_after_a_truncation_but_not_after_a_split) {
  start_filled_cluster();
  count_misses({1000, 1000});
  for (int round = 0; round < 40; ++round) read_totals();
  change_table(make_truncation());
  increment_rows(0, 10);
  EXPECT_LE(count_misses({10, 10}), 2);
  EXPECT_EQ(get_count(ViewCounter::kTableFeedEnds), 1);
  EXPECT_EQ(get_count(ViewCounter::kFeedDrops), 1);
  check_ok(run_operation<void>(
      [&](auto on_done) { client_->set_tablet_count(table_->name, 64, std::move(on_done)); }));
  // That has changed the schema version, and the splits follow.
  EXPECT_LE(count_misses({10, 10}), 2);
  EXPECT_LT(client_->get_newest_table(table_)->tablets.size(), 64);
  for (int64_t round = 1; round <= 100; ++round) {
    increment_rows(0, 10);
    EXPECT_EQ(read_totals(), Totals(10, 10 + 10 * round));
    get_simulation().run_for(200ms);
  }
  EXPECT_EQ(client_->get_newest_table(table_)->tablets.size(), 64);
  increment_rows(0, 10);
  EXPECT_EQ(count_misses({10, 1020}), 0);
  EXPECT_EQ(get_build_count(), 3);
  EXPECT_EQ(get_count(ViewCounter::kGaps), 0);
}

TEST_F(ViewTest, sees_the_rows_of_a_range_that_was_added_after_its_build) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 1000)};
  start_filled_cluster(definition);
  count_misses({1000, 1000});
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(1000, 2000));
  change_table(change);
  Client writer(*environment_, client_options_);
  const TableHandle table = check_ok(run_operation<TableHandle>(
      [&](auto on_done) { writer.open_table(table_->id, std::move(on_done)); }));
  const auto session = writer.create_session();
  std::optional<WriteResult> written;
  check_ok(session->submit_write(table, std::vector{make_increments(1000, 1005)}, {},
                                 [&](WriteResult result) { written = std::move(result); }));
  wait_until([&] { return written.has_value(); });
  EXPECT_EQ(read_totals(), Totals(1005, 1005));
}

TEST_F(ViewTest, raises_the_error_of_an_updated_row_only_while_it_exists) {
  start_filled_cluster();
  ScanPlan plan = make_totals_plan();
  const Expression count = get_column(kCountColumn);
  plan.aggregates[1].argument = make_operation(
      kDivide, count.type,
      {count,
       make_operation(kSubtract, count.type, {count, make_constant(count.type, int64_t{2})})});
  for (int round = 0; round < 10; ++round) check_ok(collect_rows(plan));
  EXPECT_GT(get_hit_count(), 0);
  increment_rows(7, 8);
  EXPECT_EQ(get_error_code(collect_rows(plan)), ErrorCode::kDivisionByZero);
  increment_rows(7, 8);
  EXPECT_EQ(get_totals(check_ok(collect_rows(plan))), Totals(1000, -996));
}

TEST_F(ViewTest, stops_reading_changes_once_its_views_are_idle_or_cost_more_than_their_scans) {
  start_filled_cluster();
  const auto expect_no_calls = [&] {
    const uint64_t call_count = client_->get_statistics().call_count;
    get_simulation().run_for(10s);
    EXPECT_EQ(client_->get_statistics().call_count, call_count);
  };
  count_misses({1000, 1000});
  get_simulation().run_for(4min);
  EXPECT_EQ(count_misses({1000, 1000}), 0);
  get_simulation().run_for(5min + 1s);
  expect_no_calls();
  EXPECT_LT(count_misses({1000, 1000}), 200);
  increment_rows(1000, 50'000);
  get_simulation().run_for(1s);
  expect_no_calls();
}

TEST_F(ViewTest, stays_within_its_limit_and_evicts_only_idle_views) {
  constexpr size_t kLimitBytes = 2 << 20;
  constexpr int64_t kPlanCount = 100;
  client_options_.views = {kLimitBytes, &metrics_, /*first_build_scan=*/1, /*min_row_count=*/0};
  start_filled_cluster();
  const auto is_hit = [&](int64_t number) {
    ScanPlan plan = make_totals_plan();
    plan.filter = make_comparison(kNotEqual, get_column(kCountColumn), -number);
    const uint64_t hit_count = get_hit_count();
    EXPECT_EQ(get_totals(check_ok(collect_rows(plan))), Totals(1000, 1000));
    get_simulation().run_for(10ms);
    EXPECT_LE(metrics_.size_bytes, kLimitBytes);
    return get_hit_count() != hit_count;
  };
  for (int64_t number = 0; number < kPlanCount; ++number) EXPECT_FALSE(is_hit(number));
  EXPECT_TRUE(is_hit(0));
  for (int round = 0; round < 100; ++round) EXPECT_FALSE(is_hit(kPlanCount - 1));
  for (int round = 0; round < 1024; ++round) is_hit(kPlanCount - 1);
  EXPECT_TRUE(is_hit(kPlanCount - 1));
  restart_client();
  EXPECT_EQ(metrics_.size_bytes, 0);
  EXPECT_EQ(metrics_.view_count, 0);
}

TEST_F(ViewTest, survives_the_cancellation_of_scans_and_the_end_of_its_client_at_any_time) {
  client_options_.views.first_build_scan = 1;
  start_filled_cluster();
  for (Duration delay = 0us; delay < 8ms; delay += 150us) {
    int completed_count = 0;
    for (int64_t index = 0; index < 8; ++index) {
      const OperationId id = client_->collect_rows(
          table_, make_totals_plan(index), {}, [&, index](const Result<ScanResult>& result) {
            if (!result) return;
            EXPECT_EQ(get_totals(*result), Totals(1000 - index, 1000 - index));
            ++completed_count;
          });
      if (index % 2 == 0) client_->cancel_operation(id);
    }
    get_simulation().run_for(delay);
    restart_client();
    get_simulation().run_for(50ms);
    EXPECT_LE(completed_count, 4);
  }
}

}  // namespace
}  // namespace nyala
