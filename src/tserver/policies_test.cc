// Tests of the policies that need no server: the memory budget, the throttle and maintenance.
#include <gtest/gtest.h>

#include <algorithm>

#include "tserver/flow/memory_budget.h"
#include "tserver/maintenance/maintenance_policy.h"
#include "tserver/maintenance/maintenance_ranking.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = 1 << 20;

TEST(MemoryBudget, keeps_the_sum_of_all_maxima_below_the_limit) {
  for (const size_t limit_bytes : {kMinAccountedLimitBytes, 512 * kMebibyte, 100'000 * kMebibyte}) {
    const MemoryBudget budget(limit_bytes);
    MemoryUsage usage{.log_bytes = budget.get_log_cache_bytes() + budget.get_unapplied_log_bytes(),
                      .scan_bytes = budget.get_scan_bytes(),
                      .throttled_write_bytes = budget.get_throttled_write_bytes()};
    while (budget.get_write_pressure(usage.storage, 0) < kSuspendApplyPressure) {
      usage.storage.buffer_bytes += limit_bytes / 1000;
    }
    usage.storage.block_cache_bytes = budget.get_block_cache_bytes(usage);
    EXPECT_LT(usage.get_total_bytes(), limit_bytes);
  }
}

TEST(MaintenanceRanking, returns_the_first_tablets_of_each_order) {
  const MaintenanceOptions options;
  const uint64_t threshold_bytes = options.flush_threshold_bytes;
  const MaintenanceCandidate candidates[] = {{.is_flush_requested = true},
                                             {.unflushed_bytes = threshold_bytes / 2},
                                             {.unflushed_bytes = 3 * threshold_bytes},
                                             {.unflushed_bytes = threshold_bytes}};
  MaintenanceRanking ranking;
  for (uint64_t index = 0; index < std::size(candidates); ++index) {
    ranking.set_tablet({index}, candidates[index], get_flush_score(candidates[index], options));
  }
  EXPECT_EQ(ranking.take_first_tablets(1), (std::vector<TabletId>{{2}, {0}}));
  EXPECT_EQ(ranking.get_unflushed_bytes(), threshold_bytes / 2 * 3);
  EXPECT_EQ(ranking.take_first_tablets(6), (std::vector<TabletId>{{3}, {1}}));
}

TEST(MemoryBudget, gives_unused_memory_to_the_block_cache) {
  const MemoryBudget budget(1000 * kMebibyte);
  EXPECT_EQ(budget.get_block_cache_bytes({}) - budget.get_block_cache_bytes({.scan_bytes = 1000}),
            1000);
}

TEST(MemoryBudget, settles_below_the_limit_despite_memory_that_is_not_accounted) {
  constexpr size_t kLimitBytes = 1000 * kMebibyte;
  MemoryBudget budget(kLimitBytes);
  MonotonicTime now;
  for (const size_t unaccounted_bytes : {500 * kMebibyte, 200 * kMebibyte}) {
    for (int step = 0; step < 200; ++step) {
      const size_t used_bytes = budget.get_block_cache_bytes({});
      budget.observe_resident_bytes(used_bytes + unaccounted_bytes, used_bytes, now += 3s);
    }
    EXPECT_NEAR(budget.get_block_cache_bytes({}) + unaccounted_bytes, 800 * kMebibyte, kMebibyte);
    EXPECT_TRUE(budget.is_reduced());
  }
  for (int step = 0; step < 200; ++step)
    budget.observe_resident_bytes(500 * kMebibyte, 500 * kMebibyte, now += 3s);
  EXPECT_FALSE(budget.is_reduced());
}

TEST(MemoryBudget, grows_only_while_it_is_used_and_no_recent_peak_has_reached_the_target) {
  constexpr size_t kUsedBytes = 200 * kMebibyte;
  MemoryBudget budget(500 * kMebibyte);
  MonotonicTime now;
  budget.observe_resident_bytes(550 * kMebibyte, kUsedBytes, now);
  const size_t reduced_bytes = budget.get_block_cache_bytes({});
  budget.observe_resident_bytes(kUsedBytes, kUsedBytes, now += 1s);
  budget.observe_resident_bytes(kUsedBytes, 0, now += 1min);
  EXPECT_EQ(budget.get_block_cache_bytes({}), reduced_bytes);
  budget.observe_resident_bytes(kUsedBytes, kUsedBytes, now + 1s);
  EXPECT_GT(budget.get_block_cache_bytes({}), reduced_bytes);
}

TEST(MemoryBudget, reduces_a_large_cache_in_proportion_to_an_excess_that_persists) {
  MemoryBudget budget(10'000 * kMebibyte);
  for (int step = 0; step < 1000; ++step) budget.observe_resident_bytes(9100 * kMebibyte, 0, {});
  EXPECT_NEAR(budget.get_block_cache_bytes({}), 7000 * kMebibyte, kMebibyte);
  for (int step = 0; step < 1000; ++step) budget.observe_resident_bytes(10'000 * kMebibyte, 0, {});
  EXPECT_NEAR(budget.get_block_cache_bytes({}), 2500 * kMebibyte, kMebibyte);
}

TEST(MaintenancePolicy, orders_flushes_by_pressure_then_log_trimming_then_thresholds) {
  const MaintenanceOptions options;
  std::vector<MaintenanceCandidate> candidates{
      {.store = {.buffer_bytes = kMebibyte}},
      {.unflushed_bytes = 1, .unflushed_age = options.max_unflushed_age},
      {.store = {.cleanup_score = 50}},
      {.is_flush_requested = true}};
  const auto pressure_choice = choose_flush(candidates, kFlushPressure, options);
  EXPECT_EQ(pressure_choice->candidate_index, 0);
  EXPECT_TRUE(pressure_choice->is_urgent);
  while (candidates.size() > 1) {
    const auto choice = choose_flush(candidates, 0, options);
    EXPECT_EQ(choice->candidate_index, candidates.size() - 1);
    EXPECT_FALSE(choice->is_urgent);
    candidates.pop_back();
  }
  EXPECT_FALSE(choose_flush(candidates, 0, options));
}

TEST(MaintenancePolicy, starts_a_second_flush_only_if_the_pressure_keeps_rising) {
  EXPECT_EQ(discount_running_flushes(kFlushPressure, 0), kFlushPressure);
  EXPECT_LT(discount_running_flushes(kFlushPressure + 0.05, 0.3), kFlushPressure);
  EXPECT_GE(discount_running_flushes(kThrottlePressure - 0.05, 1), kFlushPressure);
}

TEST(MaintenancePolicy, scales_the_flush_threshold_by_the_jitter) {
  const MaintenanceOptions options;
  MaintenanceCandidate candidate{.unflushed_bytes = options.flush_threshold_bytes,
                                 .jitter_factor = 1.2};
  EXPECT_FALSE(choose_flush({&candidate, 1}, 0, options));
  candidate.jitter_factor = 0.8;
  EXPECT_FALSE(choose_flush({&candidate, 1}, 0, options)->is_urgent);
  candidate.unflushed_bytes *= 2;
  EXPECT_TRUE(choose_flush({&candidate, 1}, 0, options)->is_urgent);
}

TEST(MaintenancePolicy, flushes_the_tablet_with_the_most_unflushed_bytes_of_a_backlog) {
  const MaintenanceOptions options{.max_unflushed_bytes = 100};
  std::vector<MaintenanceCandidate> candidates{{.unflushed_bytes = 30}, {.unflushed_bytes = 60}};
  EXPECT_FALSE(choose_flush(candidates, 0, options));
  for (const bool is_urgent : {false, true}) {
    candidates.push_back({.unflushed_bytes = 40});
    const auto choice = choose_flush(candidates, 0, options);
    EXPECT_EQ(choice->candidate_index, 1);
    EXPECT_EQ(choice->is_urgent, is_urgent);
  }
}

TEST(MaintenancePolicy, compacts_the_tablet_with_the_highest_score) {
  std::vector<MaintenanceCandidate> candidates{{.store = {.compaction_score = 0.9}}};
  EXPECT_EQ(choose_compaction(candidates), std::nullopt);
  candidates.push_back({.store = {.compaction_score = 3}});
  candidates.push_back({.store = {.compaction_score = 1}});
  EXPECT_EQ(choose_compaction(candidates), 1);
}

TEST(MaintenancePolicy, advances_the_log_time_only_while_something_can_expire) {
  StateSummary summary{.log_time = make_timestamp(1000s)};
  EXPECT_EQ(get_time_advance_deadline(summary, 0, 60s), kMaxTimestamp);
  EXPECT_EQ(get_time_advance_deadline(summary, 1, 60s), make_timestamp(1030s));
  summary.next_lease_expiry = make_timestamp(1005s);
  EXPECT_EQ(get_time_advance_deadline(summary, 1, 60s), summary.next_lease_expiry);
}

}  // namespace
}  // namespace nyala
