// Acknowledged DDL is in force on every gateway: the masters wait for one, or have it rejected.
#include "protocol/ddl_entry.h"
#include "protocol/tserver_protocol.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class GatewayFenceTest : public MasterTest {
 protected:
  /// A gateway's catalog worker, without a catalog.
  struct Gateway {
    pb::ReadDdlLogRequest request;
    bool is_polling = true;
    bool applies_entries = true;
  };

  Gateway& start_gateway() {
    Gateway& gateway = gateways_.emplace_back();
    gateway.request.set_reader_id(gateways_.size());
    gateway.request.set_wait_ms(200);
    send_poll(gateway);
    EXPECT_TRUE(wait_until([&] { return gateway.request.gateway_generation() != 0; }));
    return gateway;
  }

  void send_poll(Gateway& gateway) {
    client_->get_master_client().send_call(
        kReadDdlLogMethod, gateway.request, 3s,
        [this, &gateway](const Result<pb::ReadDdlLogResponse>& response) {
          if (!gateway.is_polling) return;
          if (response) gateway.request.set_gateway_generation(response->gateway_generation());
          if (response && gateway.applies_entries) {
            gateway.request.set_after_position(response->last_position());
          }
          send_poll(gateway);
        });
  }

  Result<pb::ChangeCatalogResponse> run_ddl(Duration timeout = 60s) {
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.set_sql_payload("REVOKE");
    return run_call(kChangeCatalogMethod, request, timeout);
  }

  /// Returns the number of tablets of `table` whose leaders confirm `generation`.
  size_t count_serving_tablets(const TableHandle& table, uint64_t generation) {
    ClientOptions options{.master_addresses = client_->get_master_client().get_addresses(),
                          .default_timeout = 10s,
                          .get_gateway_generation = [generation] { return generation; }};
    Client& client = clients_.emplace_back(
        cluster_->create_client_environment(fmt::format("gateway{}", clients_.size())), options);
    size_t answer_count = 0;
    size_t serving_count = 0;
    for (size_t index = 0; index < table->tablets.size(); ++index) {
      client.confirm_generation(table, index, [&](const Result<void>& result) {
        ++answer_count;
        serving_count += result.has_value();
      });
    }
    EXPECT_TRUE(wait_until([&] { return answer_count == table->tablets.size(); }));
    return serving_count;
  }

  Result<pb::SetProbeServersResponse> set_probe_server(const Gateway& gateway,
                                                       const SimulatedNode& node,
                                                       uint64_t sequence) {
    pb::SetProbeServersRequest request;
    request.set_reader_id(gateway.request.reader_id());
    request.set_gateway_generation(gateway.request.gateway_generation());
    request.set_sequence(sequence);
    request.add_server_ids(get_server_status(node).server_id());
    return run_call(kSetProbeServersMethod, request);
  }

  std::deque<Gateway> gateways_;
  std::deque<Client> clients_;
};

TEST_F(GatewayFenceTest, an_unresponsive_gateway_is_served_until_it_misses_ddl) {
  start_cluster(3, 5);
  const TableHandle table = create_table("events", 10);
  const Gateway& running = start_gateway();
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  run_for(30s);
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 10);
  ASSERT_TRUE(run_ddl());
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 0);
  EXPECT_EQ(count_serving_tablets(table, running.request.gateway_generation()), 10);
  EXPECT_TRUE(run_ddl(1s));
}

TEST_F(GatewayFenceTest, ddl_waits_for_a_server_that_a_gateway_without_tablets_asks) {
  start_cluster(1, 3);
  Gateway& unresponsive = start_gateway();
  ASSERT_TRUE(set_probe_server(unresponsive, get_tserver(0), 2));
  EXPECT_FALSE(set_probe_server(unresponsive, get_tserver(1), 1));
  unresponsive.is_polling = false;
  set_disconnected(get_tserver(0), cluster_->get_masters(), true);
  // Otherwise they would relay the fence.
  set_disconnected(get_tserver(0), cluster_->get_tservers(), true);
  EXPECT_EQ(run_ddl().error_or(Error{}).code, ErrorCode::kTimedOut);
  set_disconnected(get_tserver(0), cluster_->get_masters(), false);
  EXPECT_TRUE(run_ddl());
}

TEST_F(GatewayFenceTest, a_returned_gateway_replaces_the_fence_once_it_has_caught_up) {
  start_cluster(1, 3);
  create_table("events", 4);
  Gateway& gateway = start_gateway();
  gateway.is_polling = false;
  for (size_t index = 0; index < 2; ++index) get_tserver(index).get_machine().kill_process();
  EXPECT_FALSE(run_ddl(10s));
  start_gateway();
  EXPECT_FALSE(run_ddl(10s));

  // It registers at the end of the log, but can still use its old generation.
  gateway.is_polling = true;
  gateway.applies_entries = false;
  send_poll(gateway);
  pb::WaitForDdlRequest request;
  request.set_position(check_ok(run_call(kListTablesMethod)).catalog_version());
  EXPECT_FALSE(run_call(kWaitForDdlMethod, request, 3s));
  gateway.applies_entries = true;
  EXPECT_TRUE(run_call(kWaitForDdlMethod, request, 3s));
  EXPECT_TRUE(run_ddl(3s));
  gateway.is_polling = false;
  EXPECT_FALSE(run_ddl(10s));
}

TEST_F(GatewayFenceTest, ddl_does_not_wait_for_a_decommissioned_server_that_has_stopped) {
  start_cluster(1, 3);
  for (const bool is_stopped_at_once : {true, false}) {
    SimulatedNode& server = get_tserver(is_stopped_at_once);
    Gateway& unresponsive = start_gateway();
    ASSERT_TRUE(set_probe_server(unresponsive, server, 1));
    unresponsive.is_polling = false;
    pb::SetServerModeRequest request;
    request.set_address(get_server_status(server).address());
    request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
    ASSERT_TRUE(run_call(kSetServerModeMethod, request));
    if (is_stopped_at_once) {
      server.get_machine().kill_process();
    } else {
      run_for(10s);
      set_disconnected(server, cluster_->get_masters(), true);
    }
    EXPECT_TRUE(run_ddl(20s));
  }
}

TEST_F(GatewayFenceTest, a_decommissioned_server_behind_a_rejecting_link_gets_the_fence) {
  start_cluster(1, 3);
  SimulatedNode& server = get_tserver(0);
  Gateway& unresponsive = start_gateway();
  ASSERT_TRUE(set_probe_server(unresponsive, server, 1));
  unresponsive.is_polling = false;
  set_server_mode(server, pb::SERVER_MODE_DECOMMISSIONING);
  Simulation& simulation = cluster_->get_simulation();
  simulation.reject_connections(server.get_host_name(), get_master(0).get_host_name());
  simulation.reset_connections(server.get_host_name());
  ASSERT_TRUE(run_ddl(20s));
  RpcClient rpc_client(cluster_->create_client_environment("evicted"));
  std::optional<ErrorCode> code;
  rpc_client.send_call(server.get_address(), kLatestSnapshotMethod, {}, 1s,
                       [&](const auto& response) { code = response.error_or(Error{}).code; },
                       {.generation = unresponsive.request.gateway_generation()});
  ASSERT_TRUE(wait_until([&] { return code.has_value(); }));
  EXPECT_EQ(code, ErrorCode::kStaleCatalog);
}

TEST_F(GatewayFenceTest, a_pause_of_the_master_evicts_no_gateway) {
  start_cluster(1, 1);
  Gateway& gateway = start_gateway();
  const uint64_t generation = gateway.request.gateway_generation();
  gateway.is_polling = false;
  EXPECT_FALSE(run_ddl(1s));
  get_master(0).get_machine().set_paused(true);
  run_for(10s);
  get_master(0).get_machine().set_paused(false);
  run_for(1s);
  gateway.is_polling = true;
  send_poll(gateway);
  EXPECT_TRUE(run_ddl());
  EXPECT_EQ(gateway.request.gateway_generation(), generation);
}

TEST_F(GatewayFenceTest, a_new_leading_master_knows_which_ddl_is_in_force) {
  start_cluster(3, 3);
  create_table("events", 4);
  Gateway& gateway = start_gateway();
  pb::WaitForDdlRequest request;
  request.set_position(check_ok(run_ddl()).entry().position());
  gateway.is_polling = false;
  run_for(1s);
  for (SimulatedNode* node : {&find_leading_master(), &get_tserver(0), &get_tserver(1)})
    node->get_machine().kill_process();
  run_for(10s);
  EXPECT_TRUE(run_call(kWaitForDdlMethod, request, 3s));
}

TEST_F(GatewayFenceTest, ddl_does_not_wait_for_dead_servers_without_replicas) {
  start_cluster(1, 6);
  for (size_t index = 0; index < 3; ++index) get_tserver(index).get_machine().kill_process();
  run_for(2 * options_.master.repair_grace_period);
  const TableHandle table = create_table("events", 4);
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  ASSERT_TRUE(run_ddl(10s));
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 0);
}

TEST_F(GatewayFenceTest, a_gateway_that_polls_without_applying_is_rejected) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 4);
  Gateway& stalled = start_gateway();
  const uint64_t generation = stalled.request.gateway_generation();
  stalled.applies_entries = false;
  ASSERT_TRUE(run_ddl());
  EXPECT_EQ(count_serving_tablets(table, generation), 0);
}

TEST_F(GatewayFenceTest, ddl_waits_for_a_gateway_that_advances_within_a_long_replay) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 4);
  Gateway& replaying = start_gateway();
  const uint64_t generation = replaying.request.gateway_generation();
  replaying.applies_entries = false;
  replaying.request.set_after_position(kEndOfDdlLog);
  EXPECT_EQ(run_ddl(30s).error_or(Error{}).code, ErrorCode::kTimedOut);
  EXPECT_EQ(count_serving_tablets(table, generation), 4);
  replaying.applies_entries = true;
  EXPECT_TRUE(run_ddl(1s));
}

TEST_F(GatewayFenceTest, a_new_leading_master_knows_the_gateways) {
  start_cluster(3, 3);
  const TableHandle table = create_table("events", 4);
  const Gateway& running = start_gateway();
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  find_leading_master().get_machine().cut_power();
  ASSERT_TRUE(run_ddl());
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 0);
  EXPECT_EQ(count_serving_tablets(table, running.request.gateway_generation()), 4);
}

TEST_F(GatewayFenceTest, the_fence_outlasts_power_loss_without_the_masters) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 4);
  const Gateway& running = start_gateway();
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  ASSERT_TRUE(run_ddl());
  get_master(0).get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().cut_power();
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  run_for(10s);
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 0);
  EXPECT_EQ(count_serving_tablets(table, running.request.gateway_generation()), 4);
}

TEST_F(GatewayFenceTest, a_server_that_missed_the_fence_learns_it_from_its_peers) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 6);
  const Gateway& running = start_gateway();
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  set_disconnected(get_tserver(0), cluster_->get_masters(), true);
  set_disconnected(get_tserver(0), cluster_->get_tservers(), true);
  ASSERT_TRUE(run_ddl());
  get_master(0).get_machine().cut_power();
  set_disconnected(get_tserver(0), cluster_->get_tservers(), false);
  run_for(10s);
  EXPECT_EQ(count_serving_tablets(table, unresponsive.request.gateway_generation()), 0);
  EXPECT_EQ(count_serving_tablets(table, running.request.gateway_generation()), 6);
}

TEST_F(GatewayFenceTest, ddl_is_not_acknowledged_while_a_majority_could_serve_the_gateway) {
  start_cluster(1, 3);
  create_table("events", 4);
  start_gateway().is_polling = false;
  for (const size_t index : {0, 1}) {
    set_disconnected(get_tserver(index), cluster_->get_masters(), true);
    set_disconnected(get_tserver(2), cluster_->get_tservers(), true);
  }
  EXPECT_EQ(run_ddl(20s).error_or(Error{}).code, ErrorCode::kTimedOut);
}

TEST_F(GatewayFenceTest, a_tablet_whose_majority_was_wiped_does_not_block_ddl) {
  start_cluster(1, 3);
  create_table("events", 4);
  start_gateway().is_polling = false;
  for (const size_t index : {0, 1}) restart_with_disk(get_tserver(index), nullptr);
  EXPECT_TRUE(run_ddl());
}

TEST_F(GatewayFenceTest, the_staged_tables_of_an_unresponsive_gateway_are_dropped) {
  start_cluster(1, 3);
  Gateway& owner = start_gateway();
  pb::ChangeCatalogRequest request;
  request.set_request_id(++last_request_id_);
  request.set_reader_id(owner.request.reader_id());
  *request.add_changes() = make_create_table("events", 4);
  request.add_staged_change_indexes(0);
  ASSERT_TRUE(run_call(kChangeCatalogMethod, request));
  run_for(60s);
  EXPECT_EQ(get_status().health().tablet_count(), 4);
  EXPECT_EQ(check_ok(run_call(kListTablesMethod)).tables_size(), 0);
  owner.is_polling = false;
  EXPECT_TRUE(wait_for_status([](const auto& status) {
    return std::ranges::all_of(status.servers(), std::logical_not(),
                               &pb::ServerStatus::replica_count);
  }));
}

}  // namespace
}  // namespace nyala
