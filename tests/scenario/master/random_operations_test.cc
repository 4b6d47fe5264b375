// Catalog changes and administration at random, while masters and tablet servers fail.
#include <algorithm>
#include <cstdlib>
#include <map>

#include "scenario/master/master_fixture.h"
#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

/// NYALA_SEED_COUNT selects a longer run.
uint64_t get_seed_count() {
  const char* text = std::getenv("NYALA_SEED_COUNT");
  return text == nullptr ? 20 : std::strtoull(text, nullptr, 10);
}

class RandomOperationsTest : public MasterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SimulatedNode& pick_node(std::deque<SimulatedNode>& nodes) {
    return nodes[random_.draw_below(nodes.size())];
  }

  /// Starts a fault that begins within 20 ms, so during the next operation, and ends by itself.
  void inject_fault(SimulatedNode& node, const std::deque<SimulatedNode>& others) {
    Simulation& simulation = cluster_->get_simulation();
    const uint64_t kind = random_.draw_below(4);
    const Duration delay = 1us * random_.draw_below(20'000);
    ++fault_count_;
    simulation.schedule_task(delay, [=, this, &node, &others] {
      if (kind == 0) return node.get_machine().set_paused(true);
      if (kind == 1) return set_disconnected(node, others, true);
      kind == 2 ? node.get_machine().cut_power() : node.get_machine().kill_process();
    });
    simulation.schedule_task(delay + 1ms * random_.draw_below(9000), [=, this, &node, &others] {
      --fault_count_;
      if (kind == 0) return node.get_machine().set_paused(false);
      if (kind == 1) return set_disconnected(node, others, false);
      check_ok(node.start_server());
      if (kind == 2 && has_wiped_tserver_) schedule_trust(node);
    });
  }

  /// A server that reboots before a wiped peer has been replaced waits for the operator.
  void schedule_trust(const SimulatedNode& node) {
    if (!operator_environment_)
      operator_environment_ = &cluster_->create_client_environment("admin");
    cluster_->get_simulation().schedule_task(15s, [this, &node] {
      pb::TrustDiskRequest request;
      request.set_accepts_data_loss(true);
      operator_clients_.emplace_back(*operator_environment_, std::vector{node.get_address()})
          .send_call(kTrustDiskMethod, request, 30s, [](const auto&) {});
    });
  }

  bool is_replaced_server_listed() {
    return std::ranges::any_of(get_status().servers(), &pb::ServerStatus::is_replaced);
  }

  ptrdiff_t count_active_servers() {
    return std::ranges::count_if(cluster_->get_tservers(), [&](const SimulatedNode& node) {
      return get_server_status(node).mode() == pb::SERVER_MODE_ACTIVE;
    });
  }

  /// Repair needs an active server as its target.
  void activate_servers() {
    for (const SimulatedNode& node : cluster_->get_tservers())
      set_server_mode(node, pb::SERVER_MODE_ACTIVE);
  }

  /// Only from a healthy cluster, so that no majority is lost.
  void wipe_node(SimulatedNode& node) {
    ASSERT_TRUE(cluster_->wait_until_ready());
    if (count_active_servers() < 3) activate_servers();
    ASSERT_TRUE(wait_until_healthy());
    restart_with_disk(node, nullptr);
    ASSERT_TRUE(cluster_->wait_until_ready());
  }

  void change_random_server_mode() {
    pb::SetServerModeRequest request;
    request.set_address(pick_node(cluster_->get_tservers()).get_address());
    request.set_mode(static_cast<pb::ServerMode>(random_.draw_below(pb::ServerMode_ARRAYSIZE)));
    // Rejected if too few servers would remain.
    std::ignore = run_call(kSetServerModeMethod, request);
  }

  void change_random_table() {
    const std::string name = fmt::format("table{}", random_.draw_below(3));
    pb::TableChange change = make_create_table(name, 1 + random_.draw_below(8));
    if (!tables_.contains(name)) {
      check_ok(change_table(change));
      tables_[name] = {open_table(name)};
      return;
    }
    TableModel& table = tables_[name];
    ASSERT_EQ(count_rows(table.handle), table.row_count);
    if (random_.draw_bool(0.6)) {
      ASSERT_TRUE(
          insert_rows(table.handle, std::exchange(table.row_count, table.row_count + 50), 50));
    } else if (random_.draw_bool(0.7)) {
      change.mutable_truncate_table();
      ASSERT_TRUE(change_table(change));
      table.row_count = 0;
    } else {
      change.mutable_drop_table();
      ASSERT_TRUE(change_table(change));
      tables_.erase(name);
    }
  }

  void run_step() {
    auto& tservers = cluster_->get_tservers();
    auto& masters = cluster_->get_masters();
    const uint64_t choice = random_.draw_below(20);
    if (choice == 0) wipe_node(pick_node(masters));
    if (choice == 1) wipe_node(pick_node(tservers));
    // The repair can last for several steps, such as while no active server is left as its target.
    has_wiped_tserver_ = choice == 1 || (has_wiped_tserver_ && is_replaced_server_listed());
    if (choice == 2) cluster_->add_tserver();
    if (choice >= 17) change_random_server_mode();
    if (random_.draw_bool(0.5))
      inject_fault(pick_node(masters), random_.draw_bool(0.5) ? masters : tservers);
    if (random_.draw_bool(0.5))
      inject_fault(pick_node(tservers), random_.draw_bool(0.5) ? masters : tservers);
    for (int count = 0; count < 3 && !HasFailure(); ++count) change_random_table();
    ASSERT_TRUE(wait_until([&] { return fault_count_ == 0; }));
  }

  struct TableModel {
    TableHandle handle;
    int64_t row_count = 0;
  };

  Random random_{GetParam()};
  std::map<std::string, TableModel> tables_;
  int fault_count_ = 0;
  bool has_wiped_tserver_ = false;
  Environment* operator_environment_ = nullptr;
  std::deque<MasterClient> operator_clients_;
};

TEST_P(RandomOperationsTest, keeps_every_row_and_converges) {
  options_.simulation = {.seed = GetParam(), .injects_faults = true};
  options_.master.repair_grace_period = 4s;
  options_.master.balance_delay = 1s;
  start_cluster(3, 4);
  // While a table exists, the masters refuse to decommission the servers that a new table needs.
  tables_["permanent"] = {create_table("permanent", 1)};
  for (int step = 0; step < 25 && !HasFailure(); ++step) run_step();
  if (HasFailure()) return;

  cluster_->get_simulation().set_fault_injection(false);
  ASSERT_TRUE(cluster_->wait_until_ready());
  activate_servers();
  run_for(20s);
  ASSERT_TRUE(wait_until_healthy());
  for (const auto& [name, table] : tables_) EXPECT_EQ(count_rows(table.handle), table.row_count);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(node.get_metric("nyala_tablet_replicas"), get_server_status(node).replica_count());
  }
  const CountRange replica_counts = get_count_range(&pb::ServerStatus::replica_count);
  EXPECT_LE(replica_counts.max - replica_counts.min, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperationsTest,
                         testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace nyala
