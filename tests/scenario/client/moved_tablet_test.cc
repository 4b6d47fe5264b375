// Requests to a tablet that has left all of its known replicas, while the masters are down.
#include "protocol/cluster_admin_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kKeyCount = 10;

enum class FormerReplicas : uint8_t { kRunning, kKilled, kPoweredOff };

class MovedTabletTest : public ClientTest,
                        public testing::WithParamInterface<std::tuple<uint32_t, FormerReplicas>> {
 protected:
  void SetUp() override {
    const auto [replication_factor, former_replicas] = GetParam();
    cluster_options_.tserver_count = 3;
    CreateTable definition = make_count_table(1);
    definition.replication_factor = replication_factor;
    start_cluster(definition);
    increment_rows(0, kKeyCount);
    for (size_t count = 0; count < 3; ++count) cluster_->add_tserver();
    get_simulation().run_for(5s);
    // A stopped server gives no hint, so the client must know another one.
    if (former_replicas != FormerReplicas::kRunning) open_table_on_all_servers();
    for (size_t index = 0; index < 3; ++index) decommission_server(cluster_->get_tservers()[index]);
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
    for (size_t index = 0; index < 3; ++index) {
      SimulatedMachine& machine = cluster_->get_tservers()[index].get_machine();
      if (former_replicas == FormerReplicas::kKilled) machine.kill_process();
      if (former_replicas == FormerReplicas::kPoweredOff) machine.cut_power();
    }
  }

  void open_table_on_all_servers() {
    CreateTable definition = make_count_table(12);
    definition.name = "other";
    check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
  }

  void decommission_server(SimulatedNode& node) {
    pb::SetServerModeRequest request;
    request.set_address(node.get_address());
    request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
    check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
    get_simulation().run_for(1min);
    ASSERT_EQ(node.get_metric("nyala_tablet_replicas"), 0);
  }
};

TEST_P(MovedTabletTest, a_scan_finds_it) { EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 1)); }

TEST_P(MovedTabletTest, a_write_finds_it) {
  increment_rows(0, kKeyCount);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

TEST_P(MovedTabletTest, a_commit_finds_it) {
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_increments(0, kKeyCount)));
  EXPECT_EQ(get_error_code(run_operation<CommitResult>(
                [&](auto on_result) { transaction->commit_writes({}, on_result); })),
            std::nullopt);
  EXPECT_EQ(read_counts(), make_counts(0, kKeyCount, 2));
}

INSTANTIATE_TEST_SUITE_P(Moves, MovedTabletTest,
                         testing::Combine(testing::Values(1, 3),
                                          testing::Values(FormerReplicas::kRunning,
                                                          FormerReplicas::kKilled,
                                                          FormerReplicas::kPoweredOff)));

}  // namespace
}  // namespace nyala
