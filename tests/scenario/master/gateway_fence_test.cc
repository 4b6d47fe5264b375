// Acknowledged DDL is in force on every gateway: the masters wait for one, or have it rejected.
#include "client/shared_client.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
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

  Client& create_gateway_client(uint64_t generation) {
    ClientOptions options{.master_addresses = client_->get_master_client().get_addresses(),
                          .default_timeout = 10s,
                          .get_gateway_generation = [generation] { return generation; }};
    return clients_.emplace_back(
        cluster_->create_client_environment(fmt::format("gateway{}", clients_.size())), options);
  }

  /// Returns the number of tablets of `table` that serve a latest read of `generation`.
  size_t count_serving_tablets(const TableHandle& table, uint64_t generation) {
    Client& client = create_gateway_client(generation);
    size_t answer_count = 0;
    size_t serving_count = 0;
    for (const TabletRoute& tablet : table->tablets) {
      const ScanOptions options{.first_tablet = tablet.id, .end_tablet = tablet.id + 1};
      client.collect_rows(table, {.aggregates = {{}}, .is_aggregation = true}, options,
                          [&](const Result<ScanResult>& result) {
                            ++answer_count;
                            serving_count += result.has_value();
                          });
    }
    EXPECT_TRUE(wait_until([&] { return answer_count == table->tablets.size(); }));
    return serving_count;
  }

  /// Asks as a gateway does that knows no tablet.
  bool confirms_generation(const SimulatedNode& node, uint64_t generation) {
    std::optional<bool> is_confirmed;
    create_gateway_client(generation)
        .check_generation(node.get_address(),
                          [&](const Result<void>& result) { is_confirmed = result.has_value(); });
    EXPECT_TRUE(wait_until([&] { return is_confirmed.has_value(); }));
    return *is_confirmed;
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

TEST_F(GatewayFenceTest, a_scan_coordinator_serves_no_client_with_a_fenced_generation) {
  start_cluster(1, 3);
  const TableHandle table = create_table("events", 10);
  const Gateway& running = start_gateway();
  Gateway& unresponsive = start_gateway();
  unresponsive.is_polling = false;
  ASSERT_TRUE(run_ddl());
  Environment& environment = cluster_->create_client_environment("shared");
  ClientOptions options{.master_addresses = client_->get_master_client().get_addresses(),
                        .shared_client = {{"shared:1", "shared:1", {"shared:1"}}}};
  SharedClient shared_client(environment, options);
  ASSERT_TRUE(shared_client.start_listening("shared:1"));
  options.get_gateway_generation = [&] { return running.request.gateway_generation(); };
  Client current_client(environment, options);
  options.get_gateway_generation = [&] { return unresponsive.request.gateway_generation(); };
  Client fenced_client(environment, options);
  // The offset is that of the fenced client's scan from the other's.
  for (Duration offset = -5ms; offset < 5ms; offset += 100us) {
    std::map<Client*, Result<ScanResult>> results;
    std::array clients{&current_client, &fenced_client};
    if (offset < 0s) std::ranges::reverse(clients);
    for (Client* client : clients) {
      client->collect_rows(table, {.aggregates = {{}}, .is_aggregation = true}, {},
                           [&, client](Result<ScanResult> result) { results[client] = result; });
      run_for(abs(offset));
    }
    ASSERT_TRUE(wait_until([&] { return results.size() == 2; }));
    ASSERT_TRUE(results[&current_client]);
    ASSERT_FALSE(results[&fenced_client]);
    ASSERT_EQ(results[&fenced_client].error().code, ErrorCode::kStaleCatalog);
  }
  EXPECT_EQ(fenced_client.get_statistics().last_confirmed_call, 0);
}

TEST_F(GatewayFenceTest, an_isolated_server_confirms_no_evicted_gateway) {
  for (const pb::ServerMode mode : {pb::SERVER_MODE_ACTIVE, pb::SERVER_MODE_DECOMMISSIONING}) {
    clients_.clear();
    client_.reset();
    start_cluster(1, 3);
    SimulatedNode& server = get_tserver(0);
    Gateway& unresponsive = start_gateway();
    const uint64_t generation = unresponsive.request.gateway_generation();
    ASSERT_TRUE(confirms_generation(server, generation));
    unresponsive.is_polling = false;
    set_disconnected(server, cluster_->get_masters(), true);
    set_disconnected(server, cluster_->get_tservers(), true);
    set_server_mode(server, mode);
    ASSERT_TRUE(run_ddl());
    EXPECT_FALSE(confirms_generation(server, generation));
    set_disconnected(server, cluster_->get_tservers(), false);
    EXPECT_FALSE(confirms_generation(server, generation));
    run_for(10s);
    EXPECT_TRUE(confirms_generation(server, generation + 1));
  }
}

TEST_F(GatewayFenceTest, a_tablet_without_a_majority_blocks_no_ddl_and_serves_no_evicted_gateway) {
  start_cluster(1, 3);
  add_timestamp_servers();
  const TableHandle table = create_table("events", 4);
  Gateway& gateway = start_gateway();
  const uint64_t generation = gateway.request.gateway_generation();
  gateway.is_polling = false;
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().set_paused(true);
  ASSERT_TRUE(run_ddl(10s));

  for (SimulatedNode* node : {&get_master(0), &get_tserver(2)}) node->get_machine().cut_power();
  for (const size_t index : {0, 1}) get_tserver(index).get_machine().set_paused(false);
  EXPECT_EQ(count_serving_tablets(table, generation), 0);
  EXPECT_EQ(count_serving_tablets(table, generation + 1), 4);
}

TEST_F(GatewayFenceTest, a_leader_that_learns_the_fence_from_the_fetch_of_a_write_rejects_it) {
  start_cluster(1, 1);
  add_timestamp_servers();
  pb::TableChange change = make_create_table("events", 1);
  change.mutable_create_table()->set_replication_factor(1);
  ASSERT_TRUE(change_table(change));
  const TableHandle table = open_table("events");
  Gateway& gateway = start_gateway();
  gateway.is_polling = false;
  run_for(10s);
  set_disconnected(get_tserver(0), cluster_->get_masters(), true);
  ASSERT_TRUE(run_ddl());

  Client& client = create_gateway_client(gateway.request.gateway_generation());
  WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
  batch.rows.columns[0].append_int64(1);
  std::vector<std::optional<Error>> errors;
  check_ok(client.create_session()->submit_write(
      table, {&batch, 1}, {}, [&](const WriteResult& result) { errors.push_back(result.error); }));
  client.confirm_generation(
      table, [&](const Result<void>& result) { errors.emplace_back(result.error_or(Error{})); });
  ASSERT_TRUE(wait_until([&] { return errors.size() == 2; }));
  for (const std::optional<Error>& error : errors) {
    EXPECT_EQ(error.value_or(Error{}).code, ErrorCode::kStaleCatalog);
  }
  EXPECT_EQ(count_rows(table), 0);
}

TEST_F(GatewayFenceTest, a_gateway_is_evicted_before_any_tablet_server_exists) {
  start_cluster(1, 0);
  Gateway& gateway = start_gateway();
  gateway.is_polling = false;
  ASSERT_TRUE(run_ddl());
  add_tservers(1);
  EXPECT_FALSE(confirms_generation(get_tserver(0), gateway.request.gateway_generation()));
  EXPECT_TRUE(confirms_generation(get_tserver(0), gateway.request.gateway_generation() + 1));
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
  start_cluster(1, 3);
  add_tservers(3);
  for (size_t index = 3; index < 6; ++index) get_tserver(index).get_machine().kill_process();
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
  add_timestamp_servers();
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
