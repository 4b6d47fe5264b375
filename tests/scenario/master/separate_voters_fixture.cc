#include "scenario/master/separate_voters_fixture.h"

namespace nyala {

void SeparateVotersTest::SetUp() {
  options_.master.balance_delay = 1h;
  start_cluster(1, kVoterCount);
  for (size_t index = 0; index < kVoterCount; ++index) {
    set_server_mode(get_tserver(index), pb::SERVER_MODE_MAINTENANCE);
  }
  while (tables_.size() < kDataServerCount) {
    add_tservers(1);
    tables_.push_back(create_replicated_table(fmt::format("table{}", tables_.size()), 1));
  }
  pb::TableChange change = make_create_table("events", kDataServerCount);
  change.mutable_create_table()->set_replication_factor(1);
  check_ok(change_table(change));
  table_ = open_table("events");
  add_rows();
  run_for(5s);
}

void SeparateVotersTest::set_connected(const SimulatedNode& first, const SimulatedNode& second,
                                       bool is_connected) {
  Simulation& simulation = cluster_->get_simulation();
  simulation.set_link_blocked(first.get_host_name(), second.get_host_name(), !is_connected);
  simulation.set_link_blocked(second.get_host_name(), first.get_host_name(), !is_connected);
}

void SeparateVotersTest::isolate_server(const SimulatedNode& node) {
  set_disconnected(node, cluster_->get_masters(), true);
  set_disconnected(node, cluster_->get_tservers(), true);
}

void SeparateVotersTest::connect_to_voters(const SimulatedNode& node,
                                           const std::set<size_t>& voter_indexes) {
  for (size_t index = 0; index < kVoterCount; ++index) {
    set_connected(node, get_tserver(index), voter_indexes.contains(index));
  }
}

void SeparateVotersTest::disconnect_servers() {
  kill_masters();
  for (const SimulatedNode& node : cluster_->get_tservers()) isolate_server(node);
}

void SeparateVotersTest::advance_clocks(const SimulatedNode& node) {
  constexpr int64_t kDriftPpm = 30s / 1ms * 1'000'000;
  SimulatedMachine& machine = node.get_machine();
  machine.set_paused(true);
  machine.set_clock_drift({kDriftPpm, kDriftPpm});
  run_for(1ms);
  machine.set_clock_drift({});
  machine.set_paused(false);
}

void SeparateVotersTest::set_suspended(const SimulatedNode& node, bool is_suspended) {
  const Suspension suspension = is_suspended ? Suspension::kBothClocksStop : Suspension::kNone;
  node.get_machine().set_suspension(suspension);
  cluster_->get_simulation().get_machine(get_client_name()).set_suspension(suspension);
}

void SeparateVotersTest::replace_client() {
  ++client_count_;
  client_.emplace(
      cluster_->create_client_environment(get_client_name()),
      ClientOptions{.master_addresses = cluster_->get_master_addresses(), .default_timeout = 4s});
}

bool SeparateVotersTest::take_snapshot(size_t table_index) {
  replace_client();
  std::optional<Result<Snapshot>> snapshot;
  const SnapshotTarget target{tables_[table_index]};
  client_->get_latest_snapshot({&target, 1},
                               [&](Result<Snapshot> result) { snapshot = std::move(result); });
  NYALA_CHECK(wait_until([&] { return snapshot.has_value(); }));
  return record_timestamp(
      snapshot->transform([](const Snapshot& value) { return value.timestamp; }));
}

bool SeparateVotersTest::write_row(size_t table_index) {
  replace_client();
  return record_timestamp(insert_rows(tables_[table_index], client_count_, 1));
}

bool SeparateVotersTest::record_timestamp(const Result<Timestamp>& timestamp) {
  if (!timestamp) return false;
  EXPECT_GT(timestamp->value, last_timestamp_.value) << get_client_name();
  last_timestamp_ = *timestamp;
  return true;
}

}  // namespace nyala
