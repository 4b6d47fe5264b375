// Takeovers together with uneven links, avoided servers and the destruction of a client.
#include "client/routing/server_pool.h"
#include "replication/server_condition.h"
#include "replication/takeover/takeover_protocol.h"
#include "scenario/client/traffic_fixture.h"

namespace nyala {
namespace {

class TakeoverInteractionTest : public TrafficTest {
 protected:
  /// Each server has a replica of the only tablet.
  void start_group(uint32_t voter_count) {
    cluster_options_.tserver_count = voter_count;
    cluster_options_.simulation.max_network_delay = 200us;
    CreateTable definition = make_count_table(1);
    definition.replication_factor = voter_count;
    start_cluster(definition);
    increment_rows(0, 10);
    get_simulation().run_for(5s);
  }

  std::vector<Address> list_followers() {
    std::vector<Address> addresses = table_->tablets[0].replicas;
    std::erase(addresses, find_leader(0).get_address());
    return addresses;
  }

  Result<SharedBytes> call_takeover(const Address& address, const TakeoverRequest& request) {
    RpcClient rpc_client(*environment_);
    return run_operation<SharedBytes>([&](auto on_result) {
      rpc_client.send_call(address, kTakeoverMethod, request.encode_request(), 1s, on_result);
    });
  }

  double count_frames_during(Duration duration) {
    const double frame_count = sum_metric("nyala_raft_sent_frames_total");
    get_simulation().run_for(duration);
    return sum_metric("nyala_raft_sent_frames_total") - frame_count;
  }
};

class TakeoverQueryTest : public TakeoverInteractionTest,
                          public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(VoterCounts, TakeoverQueryTest, testing::Values(3, 5));

// Each follower then has the leader's reply before the query of another follower.
TEST_P(TakeoverQueryTest, end_if_the_leader_is_closer_than_the_other_followers) {
  start_group(GetParam());
  SimulatedNode& leader = find_leader(0);
  const std::vector<Address> followers = list_followers();
  for (const Address& address : followers) {
    get_simulation().set_send_delay(find_node(address).get_host_name(), 500us, 1);
  }
  get_simulation().run_for(5s);
  const double idle_frame_count = count_frames_during(2s);
  check_ok(call_takeover(followers[0], {leader.get_address(), {table_->tablets[0].id}}));
  get_simulation().run_for(1s);
  EXPECT_LT(count_frames_during(2s), 1.5 * idle_frame_count);
  // No client waits for the leader.
  leader.get_machine().set_paused(true);
  get_simulation().run_for(100ms);
  EXPECT_EQ(sum_metric("nyala_raft_takeovers_total"), 0);
}

TEST_P(TakeoverQueryTest, elect_one_leader_after_a_request_to_any_single_follower) {
  start_group(GetParam());
  for (const Address& address : list_followers()) {
    SimulatedNode& leader = find_leader(0);
    const double takeover_count = sum_metric("nyala_raft_takeovers_total");
    leader.get_machine().set_paused(true);
    const SharedBytes bytes =
        check_ok(call_takeover(address, {leader.get_address(), {table_->tablets[0].id}}));
    EXPECT_NE(check_ok(TakeoverResponse::decode_response(bytes.get_view())).leader_addresses[0],
              "");
    get_simulation().run_for(50ms);
    EXPECT_EQ(sum_metric("nyala_raft_takeovers_total"), takeover_count + 1);
    leader.get_machine().set_paused(false);
    get_simulation().run_for(5s);
  }
}

TEST_F(TakeoverInteractionTest, a_request_for_millions_of_tablets_is_rejected) {
  start_group(3);
  const TakeoverRequest request{find_leader(0).get_address(),
                                std::vector(2'000'000, table_->tablets[0].id)};
  EXPECT_EQ(get_error_code(call_takeover(list_followers()[0], request)), ErrorCode::kLimitExceeded);
}

TEST_F(TakeoverInteractionTest, a_scan_leaves_a_silent_follower_if_all_other_replicas_are_avoided) {
  const auto avoidance_table = std::make_unique<AvoidanceTable>();
  client_options_.avoidance_table = avoidance_table.get();
  start_group(3);
  for (const Address& silent_address : list_followers()) {
    const ScanOptions options{.snapshot = get_latest_snapshot(),
                              .replica_preference = ReplicaPreference::kFollower,
                              .allows_views = false};
    for (const Address& address : table_->tablets[0].replicas) {
      if (address == silent_address) continue;
      avoidance_table->find_or_add_server(address)->set_cause(AvoidanceCause::kReportedSlow);
    }
    find_node(silent_address).get_machine().set_paused(true);
    const MonotonicTime start_time = get_time();
    EXPECT_EQ(read_counts(options), make_counts(0, 10, 1));
    EXPECT_LT((get_time() - start_time) / 1ms, 100);
    find_node(silent_address).get_machine().set_paused(false);
    get_simulation().run_for(20s);
  }
  session_.reset();
  client_.reset();
}

// The failures of a closed connection wait in the loop's queue, where they outlive their client.
TEST_F(TakeoverInteractionTest, a_failed_call_does_not_access_its_destroyed_server_pool) {
  using client_internal::ServerPool;
  start_group(3);
  client_internal::Scheduler scheduler(environment_->get_loop());
  client_internal::ClusterClock clock(environment_->get_loop());
  alignas(ServerPool) std::array<char, sizeof(ServerPool)> storage;
  ServerPool* const pool = std::construct_at(reinterpret_cast<ServerPool*>(storage.data()),
                                             *environment_, scheduler, clock, nullptr);
  pool->set_silence_handler([](client_internal::RemoteServer&) {});
  SimulatedNode& node = find_leader(0);
  node.get_machine().kill_process();
  size_t callback_count = 0;
  for (int index = 0; index < 2; ++index) {
    pool->send_call(pool->get_server(node.get_address()), kPingMethod, {}, [&](const auto&) {
      ++callback_count;
      std::destroy_at(pool);
      // An access then fails without a sanitizer too.
      storage.fill('\x7f');
    });
  }
  get_simulation().run_for(1s);
  EXPECT_EQ(callback_count, 1);
  EXPECT_EQ(std::ranges::count(storage, '\x7f'), storage.size());
}

}  // namespace
}  // namespace nyala
