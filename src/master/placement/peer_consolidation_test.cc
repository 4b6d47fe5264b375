#include "master/placement/peer_consolidation.h"

#include <gtest/gtest.h>

#include "master/placement/cluster_model.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kServerCount = 30;
constexpr uint32_t kTabletCount = 50 * kServerCount;

struct PeerCounts {
  double mean = 0;
  size_t max = 0;
};

class PeerConsolidationTest : public testing::TestWithParam<size_t> {
 protected:
  PeerConsolidationTest() {
    model_.add_servers(kServerCount, GetParam());
    model_.create_table(kTabletCount);
    NYALA_CHECK(model_.run_until_idle());
  }

  /// Prints the figures of journal/design/few-peers.md.
  PeerCounts count_peers(std::string_view label) {
    ClusterLoad load = model_.compute_load();
    const std::vector<ServerLoad*> servers = load.list_assignable_servers();
    PeerCounts counts;
    for (const ServerLoad* server : servers) {
      counts.mean += static_cast<double>(server->peer_ids.size()) / std::ssize(servers);
      counts.max = std::max(counts.max, server->peer_ids.size());
    }
    fmt::println("{}: mean_peers={:.1f} max_peers={} copies={}", label, counts.mean, counts.max,
                 model_.get_copy_count());
    return counts;
  }

  ClusterModel model_{
      {.repair_grace_period = 4s, .usage_averaging_period = 0s, .balance_delay = 500ms}};
};

TEST_P(PeerConsolidationTest, restores_few_peers_after_the_replacement_of_servers) {
  for (int round = 0; round < 3; ++round) {
    const auto [server_id, server] = *std::ranges::find_if(
        model_.get_catalog().get_servers(),
        [&](const auto& entry) { return model_.get_view().is_server_live(entry.first); });
    model_.kill_server(server_id);
    ASSERT_TRUE(model_.run_until_idle());
    count_peers("repaired");
    model_.add_server(server.rack());
    ASSERT_TRUE(model_.run_until_idle(70s));
    EXPECT_LE(count_peers("replaced").mean, 5);
  }
}

TEST_P(PeerConsolidationTest, reduces_the_peers_after_a_loss_and_after_growth) {
  model_.kill_server(model_.get_catalog().get_servers().begin()->first);
  for (const size_t added_count : {0, 6}) {
    model_.add_servers(added_count, GetParam());
    ASSERT_TRUE(model_.run_until_idle());
    const PeerCounts balanced = count_peers("balanced");
    ASSERT_TRUE(model_.run_until_idle(70s));
    const PeerCounts consolidated = count_peers("consolidated");
    EXPECT_LE(consolidated.mean, balanced.mean);
    // With three racks, only a lost server's rack can take its replicas, which no move can undo.
    EXPECT_LE(consolidated.mean, GetParam() == 0 ? 6 : 8);
  }
}

TEST_P(PeerConsolidationTest, restores_few_peers_after_a_skew_has_ended) {
  Random random(1);
  for (const TabletId tablet_id : model_.get_catalog().get_tablets() | std::views::keys) {
    const double write_rate = random.draw_below(20) == 0 ? 1e7 * random.draw_fraction() : 0;
    model_.set_usage(tablet_id, {1e8 * std::pow(random.draw_fraction(), 16), write_rate});
  }
  ASSERT_TRUE(model_.run_until_idle());
  ASSERT_GT(count_peers("skewed").mean, 5);
  for (const TabletId tablet_id : model_.get_catalog().get_tablets() | std::views::keys)
    model_.set_usage(tablet_id, {.disk_bytes = 1e8});
  ASSERT_TRUE(model_.run_until_idle(70s));
  EXPECT_LE(count_peers("even").mean, 4.2);
}

INSTANTIATE_TEST_SUITE_P(RackCounts, PeerConsolidationTest, testing::Values(0, 3));

}  // namespace
}  // namespace nyala
