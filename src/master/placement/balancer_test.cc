#include "master/placement/balancer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <ctime>

#include "master/console/cluster_report.h"
#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr double kMib = 1 << 20;
/// Each report counts in full, so that the balancer sees all noise.
constexpr MasterOptions kUnsmoothedOptions = {.usage_averaging_period = 0s};

struct Imbalance {
  /// Relative to the mean.
  double min = 0;
  double max = 0;
};

Imbalance measure_imbalance(const ClusterModel& model, double ResourceUsage::* resource) {
  ClusterLoad load = model.compute_load();
  std::vector<double> sums;
  for (const ServerLoad* server : load.list_assignable_servers()) {
    double& sum = sums.emplace_back();
    for (const TabletId tablet_id : server->tablet_ids) sum += model.get_usage(tablet_id).*resource;
  }
  const double mean =
      std::ranges::fold_left(sums, 0.0, std::plus()) / static_cast<double>(sums.size());
  return {std::ranges::min(sums) / mean, std::ranges::max(sums) / mean};
}

size_t count_max_peers(const ClusterModel& model) {
  ClusterLoad load = model.compute_load();
  return std::ranges::max(load.get_servers() | std::views::transform([](const ServerLoad& server) {
                            return server.peer_ids.size();
                          }));
}

void expect_spread_tables(const ClusterModel& model) {
  ClusterLoad load = model.compute_load();
  for (const auto& [table_id, table] : model.get_catalog().get_tables()) {
    const double mean_count = 3.0 * table.definition().partition_schema().bucket_count() /
                              static_cast<double>(load.get_servers().size());
    for (const ServerLoad& server : load.get_servers()) {
      EXPECT_LE(server.get_table_counts(table_id).replica_count, std::ceil(1.25 * mean_count) + 1);
      EXPECT_GE(server.get_table_counts(table_id).replica_count, std::floor(0.75 * mean_count) - 1);
    }
  }
}

/// Creates tables with 50 replicas per server. Their tablets' sizes differ by up to 100 times
/// between tables and 10 times within one, and a quarter of the tablets receive writes.
void create_skewed_tables(ClusterModel& model, Random& random) {
  const size_t server_count = model.get_catalog().get_servers().size();
  while (3 * model.get_catalog().get_tablets().size() < 50 * server_count) {
    model.create_table(1 + random.draw_below(2 * server_count));
  }
  ASSERT_TRUE(model.run_until_idle());
  for (const pb::TableRecord& table : model.get_catalog().get_tables() | std::views::values) {
    const double table_factor = std::pow(100, random.draw_fraction());
    for (const TabletId tablet_id : list_tablet_ids(table.ranges(0))) {
      const double disk_bytes = kMib * table_factor * std::pow(10, random.draw_fraction());
      const double rate = random.draw_below(4) == 0 ? 2 * kMib * random.draw_fraction() : 0;
      model.set_usage(tablet_id, {disk_bytes, rate});
    }
  }
}

TEST(Balancer, evens_out_generated_clusters_within_the_placement_rules) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ClusterModel model(kUnsmoothedOptions);
    model.add_servers(12 * (1 + seed % 4), std::array{0, 3, 4}[seed % 3]);
    create_skewed_tables(model, random);
    const size_t max_peer_count = std::max<size_t>(20, count_max_peers(model));
    ASSERT_TRUE(model.run_until_idle());
    const Imbalance bytes = measure_imbalance(model, &ResourceUsage::disk_bytes);
    const Imbalance rate = measure_imbalance(model, &ResourceUsage::write_bytes_per_second);
    EXPECT_GE(bytes.min, 0.9);
    EXPECT_LE(bytes.max, 1.1);
    EXPECT_LE(rate.max, 1.2);
    EXPECT_LE(count_max_peers(model), max_peer_count);
    EXPECT_LE(model.get_copy_count(), 3 * model.get_catalog().get_tablets().size() / 5);
    EXPECT_EQ(assess_cluster_health(model.get_catalog(), model.get_view()).misplaced_count(), 0);
    expect_spread_tables(model);
  }
}

TEST(Balancer, stops_moving_replicas_although_the_measurements_fluctuate) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Random random(seed);
    ClusterModel model(kUnsmoothedOptions);
    model.add_servers(12, seed % 2 * 3);
    create_skewed_tables(model, random);
    std::map<TabletId, ResourceUsage> usages;
    for (const TabletId tablet_id : model.get_catalog().get_tablets() | std::views::keys) {
      usages[tablet_id] = model.get_usage(tablet_id);
    }
    const auto run_with_noise = [&](int pass_count) {
      for (int pass = 0; pass < pass_count; ++pass) {
        for (const auto& [tablet_id, usage] : usages) {
          ResourceUsage noisy;
          noisy.add_usage(usage, 0.98 + 0.04 * random.draw_fraction());
          model.set_usage(tablet_id, noisy);
        }
        model.run_pass();
      }
      return model.get_copy_count();
    };
    const size_t copy_count = run_with_noise(300);
    EXPECT_LE(run_with_noise(300), copy_count + 2) << seed;
  }
}

TEST(Balancer, ignores_a_burst_of_writes_and_follows_a_lasting_load) {
  ClusterModel model;
  model.add_servers(8);
  model.create_table(64);
  ASSERT_TRUE(model.run_until_idle());
  const std::vector<TabletId> hot_ids = model.compute_load().get_servers().front().tablet_ids;
  for (const TabletId tablet_id : hot_ids) model.set_usage(tablet_id, {kMib, 0.2 * kMib});
  for (int pass = 0; pass < 15; ++pass) model.run_pass();
  EXPECT_EQ(model.get_copy_count(), 0);
  ASSERT_TRUE(model.run_until_idle(10min));
  EXPECT_LE(measure_imbalance(model, &ResourceUsage::write_bytes_per_second).max, 1.25);
}

TEST(Balancer, moves_no_replica_during_or_after_a_load_whose_progress_differs_by_server) {
  constexpr int kLoadSeconds = 600;
  constexpr double kTabletBytesPerSecond = 0.3 * kMib;
  Random random(1);
  ClusterModel model;
  model.add_servers(12, 3);
  model.create_table(240);
  ASSERT_TRUE(model.run_until_idle());
  // A leader's tablets share its stalls, and its flushes and compactions.
  std::map<uint64_t, double> size_factors;
  std::map<uint64_t, double> rate_factors;
  for (int second = 0; second < 3 * kLoadSeconds; ++second) {
    for (const ServerId server_id : model.get_catalog().get_servers() | std::views::keys) {
      if (second % 20 != 0) break;
      size_factors[server_id.value] = 0.7 + 0.6 * random.draw_fraction();
      rate_factors[server_id.value] = second < kLoadSeconds ? 2 * random.draw_fraction() : 0;
    }
    for (const auto& [tablet_id, tablet] : model.get_catalog().get_tablets()) {
      const uint64_t leader_id = tablet.membership().preferred_leader();
      const double bytes = kTabletBytesPerSecond * std::min(second, kLoadSeconds);
      model.set_usage(tablet_id, {bytes * size_factors[leader_id],
                                  kTabletBytesPerSecond * rate_factors[leader_id]});
    }
    model.run_pass();
  }
  EXPECT_EQ(model.get_copy_count(), 0);
}

TEST(Balancer, frees_a_nearly_full_disk_and_ignores_the_size_of_the_others) {
  ClusterModel model(kUnsmoothedOptions);
  model.add_servers(8);
  const ServerId small_id = model.add_server();
  model.set_limits(small_id, 0, uint64_t{4100} << 20);
  model.set_limits(model.add_server(), 0, uint64_t{20'000} << 20);
  model.create_table(130);
  ASSERT_TRUE(model.run_until_idle());
  for (const TabletId tablet_id : model.get_catalog().get_tablets() | std::views::keys) {
    model.set_usage(tablet_id, {.disk_bytes = 100 * kMib});
  }
  ASSERT_TRUE(model.run_until_idle());
  ClusterLoad load = model.compute_load();
  for (const ServerLoad& server : load.get_servers()) {
    // 30 replicas use 73% of the small disk. The other servers stay within 10% of their mean.
    const bool is_small = server.server_id == small_id;
    EXPECT_NEAR(server.total.replica_count, is_small ? 30 : 40, is_small ? 1 : 4);
  }
}

TEST(Balancer, evens_out_a_small_uneven_table_by_swaps_within_minutes) {
  ClusterModel model;
  model.add_servers(6);
  model.create_table(12, 1);
  ASSERT_TRUE(model.run_until_idle());
  ClusterLoad load = model.compute_load();
  for (const ServerLoad& server : load.get_servers()) {
    const bool is_large = &server - load.get_servers().data() < 3;
    for (const TabletId tablet_id : server.tablet_ids)
      model.set_usage(tablet_id, {.disk_bytes = (is_large ? 6 : 0.06) * kMib});
  }
  for (int pass = 0; pass < 300; ++pass) model.run_pass();
  EXPECT_LE(measure_imbalance(model, &ResourceUsage::disk_bytes).max, 1.01);
  EXPECT_EQ(model.get_copy_count(), 6);
}

TEST(Balancer, does_not_pass_around_a_tablet_that_exceeds_the_mean_of_the_servers) {
  ClusterModel model(kUnsmoothedOptions);
  model.add_servers(10);
  model.create_table(1);
  model.create_table(100);
  ASSERT_TRUE(model.run_until_idle());
  const auto [tablet_id, tablet] = *model.get_catalog().get_tablets().begin();
  model.set_usage(tablet_id, {.disk_bytes = 10'000 * kMib});
  ASSERT_TRUE(model.run_until_idle());
  for (const pb::Member& member : tablet.membership().members()) {
    EXPECT_TRUE(find_member(model.get_catalog().get_tablets().at(tablet_id).membership(),
                            {member.server_id()}));
  }
  expect_spread_tables(model);
}

TEST(Balancer, gives_added_servers_their_share_of_skewed_tables) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ClusterModel model(kUnsmoothedOptions);
    model.add_servers(12, seed % 2 * 3);
    create_skewed_tables(model, random);
    model.add_servers(6, seed % 2 * 3);
    ASSERT_TRUE(model.run_until_idle());
    const Imbalance bytes = measure_imbalance(model, &ResourceUsage::disk_bytes);
    EXPECT_GE(bytes.min, 0.9);
    EXPECT_LE(bytes.max, 1.1);
    EXPECT_LE(model.get_copy_count(), 3 * model.get_catalog().get_tablets().size() / 2);
    expect_spread_tables(model);
  }
}

/// Prints the figures of journal/design/balancing-by-size.md.
TEST(Balancer, evens_out_600_servers) {
  Random random(1);
  ClusterModel model(kUnsmoothedOptions);
  model.add_servers(600, 3);
  create_skewed_tables(model, random);
  const auto print_state = [&](std::string_view label) {
    const std::clock_t start_time = std::clock();
    model.run_pass();
    const double pass_ms = 1000.0 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    const Imbalance bytes = measure_imbalance(model, &ResourceUsage::disk_bytes);
    fmt::println("{}: bytes={:.2f}..{:.2f} max_rate={:.2f} peers={} copies={} pass_ms={:.0f}",
                 label, bytes.min, bytes.max,
                 measure_imbalance(model, &ResourceUsage::write_bytes_per_second).max,
                 count_max_peers(model), model.get_copy_count(), pass_ms);
    return bytes.max;
  };
  print_state("before");
  ASSERT_TRUE(model.run_until_idle());
  EXPECT_LE(print_state("after"), 1.1);
  EXPECT_LE(count_max_peers(model), 20);
}

}  // namespace
}  // namespace nyala
