#include "replication/takeover/takeover_coordinator.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/version_gate.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

// A dropped replica gets no more events, and so still names its last leader.
TEST(TakeoverCoordinator, a_dropped_replica_starts_no_attempt_against_a_forgotten_server) {
  constexpr TabletId kTabletId{100};
  SimulatedHosts cluster(3, {});
  cluster.create_group(kTabletId, {0, 1, 2});
  ASSERT_TRUE(cluster.write_value(kTabletId));
  cluster.get_simulation().run_for(1s);
  SimulatedHost& follower = cluster.get_host(1);
  follower.environment->get_version_gate().set_min_version(kTakeoverFeature.version);
  follower.environment->get_version_gate().observe_cluster_version(kTakeoverFeature.version);
  follower.host->drop_replica(kTabletId, [](const Result<void>& result) { check_ok(result); });
  cluster.get_simulation().run_for(1s);
  cluster.get_host(0).machine->cut_power();
  cluster.get_host(2).machine->cut_power();
  ASSERT_TRUE(cluster.wait_until([&] { return follower.host->get_peers().empty(); }, 20min));

  RpcClient rpc_client(*follower.environment);
  std::optional<Result<SharedBytes>> response;
  rpc_client.send_call(follower.get_member().address, kTakeoverMethod,
                       TakeoverRequest{.tablet_ids = {kTabletId}}.encode_request(), 1s,
                       [&](Result<SharedBytes> bytes) { response = std::move(bytes); });
  cluster.get_simulation().run_for(1s);
  ASSERT_TRUE(response && *response);
  EXPECT_EQ(check_ok(TakeoverResponse::decode_response((*response)->get_view())).leader_addresses,
            std::vector<Address>(1));
}

// Its write queue would otherwise wait for a transfer that it has not requested.
TEST(LeadershipRequest, a_resigned_preferred_leader_does_not_expect_to_lead) {
  constexpr TabletId kTabletId{100};
  SimulatedHosts cluster(3, {});
  cluster.create_group(kTabletId, {0, 1, 2});
  ASSERT_TRUE(cluster.write_value(kTabletId));
  cluster.get_simulation().run_for(5s);
  cluster.get_host(0).host->resign_leaderships(1s, [] {});
  const Replica& replica = *cluster.get_host(0).find_replica(kTabletId);
  EXPECT_FALSE(cluster.wait_until([&] { return replica.is_about_to_lead(); }, 5s));
}

}  // namespace
}  // namespace nyala
