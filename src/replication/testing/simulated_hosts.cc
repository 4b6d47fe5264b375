#include "replication/testing/simulated_hosts.h"

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/version_gate.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

const std::vector<AppliedEntry>& get_applied_entries(Replica& replica) {
  return static_cast<ListStateMachine&>(replica.get_state_machine()).get_entries();
}

}  // namespace

double SimulatedHost::get_counter_value(const std::string& counter_name) const {
  for (const prometheus::MetricFamily& family : environment->get_metrics().Collect()) {
    if (family.name == counter_name) return family.metric.front().counter.value;
  }
  ADD_FAILURE() << "no counter is named " << counter_name;
  return 0;
}

SimulatedHosts::SimulatedHosts(size_t host_count, const SimulationOptions& options,
                               ReplicaHostOptions host_options)
    : host_options_(std::move(host_options)), simulation_(Simulation::create_simulation(options)) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  for (size_t index = 0; index < host_count; ++index) {
    SimulatedHost& host = hosts_.emplace_back(fmt::format("host{}", index));
    host.server_id = {++last_server_id_};
    host.machine = &simulation_->get_machine(host.name);
    check_ok(start_host(host));
  }
}

SimulatedHost* SimulatedHosts::find_host(ServerId server_id) {
  const auto found = std::ranges::find(hosts_, server_id, &SimulatedHost::server_id);
  return found == hosts_.end() ? nullptr : &*found;
}

bool SimulatedHosts::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  return simulation_->run_until(is_done, timeout);
}

Result<void> SimulatedHosts::start_host(SimulatedHost& host) {
  host.environment = &host.machine->start_process([&host] {
    host.host.reset();
    host.factory.reset();
    host.rpc_server.reset();
    host.environment = nullptr;
  });
  if (!host.environment->should_inject_fault("replication.previous_cluster_version")) {
    host.environment->get_version_gate().set_min_version(kSupportedVersions.newest);
    host.environment->get_version_gate().observe_cluster_version(kSupportedVersions.newest);
  }
  ReplicaHostOptions options = host_options_;
  options.server_id = host.server_id;
  options.address = host.get_member().address;
  options.directory = "/data";
  RETURN_IF_ERROR(host.rpc_server.emplace(*host.environment).start_listening(options.address));
  ASSIGN_OR_RETURN(host.host,
                   ReplicaHost::open_host(*host.environment, *host.rpc_server,
                                          host.factory.emplace(*host.environment, history_),
                                          std::move(options)));
  host.host->start_replication();
  return {};
}

void SimulatedHosts::wipe_host(SimulatedHost& host) {
  if (host.machine->is_running()) host.machine->kill_process();
  host.machine->set_disk_full(false);
  host.machine->restore_disk(nullptr);
  host.server_id = {++last_server_id_};
  check_ok(start_host(host));
}

void SimulatedHosts::isolate_host(const SimulatedHost& host) {
  for (const SimulatedHost& other : hosts_) {
    simulation_->set_link_blocked(host.name, other.name, true);
    simulation_->set_link_blocked(other.name, host.name, true);
  }
}

void SimulatedHosts::create_group(TabletId tablet_id, const std::vector<size_t>& host_indexes) {
  Configuration configuration{.preferred_leader = hosts_[host_indexes.front()].server_id};
  for (const size_t index : host_indexes)
    configuration.members.push_back(hosts_[index].get_member());
  size_t created_count = 0;
  for (const size_t index : host_indexes) {
    hosts_[index].host->create_replica(tablet_id, configuration, "", [&](Result<void> created) {
      check_ok(created);
      ++created_count;
    });
  }
  NYALA_CHECK(wait_until([&] { return created_count == host_indexes.size(); }));
}

SimulatedHost* SimulatedHosts::find_leader(TabletId tablet_id) {
  SimulatedHost* leader = nullptr;
  Term leader_term;
  for (SimulatedHost& host : hosts_) {
    const Replica* replica = host.find_replica(tablet_id);
    if (replica == nullptr || !replica->is_leader()) continue;
    EXPECT_NE(replica->get_term(), leader_term) << "two leaders in term " << leader_term.value;
    if (replica->get_term() < leader_term) continue;
    leader = &host;
    leader_term = replica->get_term();
  }
  return leader;
}

SimulatedHost& SimulatedHosts::wait_for_leader(TabletId tablet_id) {
  NYALA_CHECK(wait_until([&] { return find_leader(tablet_id) != nullptr; }), "tablet_id={}",
              tablet_id);
  return *find_leader(tablet_id);
}

bool SimulatedHosts::has_converged(TabletId tablet_id) {
  const SimulatedHost* leader = find_leader(tablet_id);
  if (leader == nullptr) return false;
  const ReplicaStatus status = leader->find_replica(tablet_id)->get_status();
  return std::ranges::all_of(status.configuration.members, [&](const Member& member) {
    const SimulatedHost* host = find_host(member.server_id);
    Replica* replica = host != nullptr ? host->find_replica(tablet_id) : nullptr;
    return replica != nullptr && replica->get_status().applied_index == status.last_index &&
           get_applied_entries(*replica) == history_[tablet_id].get_entries();
  });
}

Result<void> SimulatedHosts::start_write(SimulatedHost& host, TabletId tablet_id, size_t size_bytes,
                                         CompletionCallback on_done) {
  Replica* replica = host.find_replica(tablet_id);
  if (replica == nullptr) return make_error(ErrorCode::kNotFound, "no replica is running");
  const uint64_t value = ++last_value_;
  std::string payload;
  ByteWriter(payload).write_fixed(value);
  payload.resize(size_bytes, 'x');
  auto position = std::make_shared<LogPosition>();
  auto check_outcome = [this, tablet_id, value, position,
                        on_done = std::move(on_done)](Result<void> outcome) mutable {
    if (outcome) history_[tablet_id].record_acknowledgement(*position, value);
    if (on_done) on_done(std::move(outcome));
  };
  ASSIGN_OR_RETURN(
      *position, replica->propose_entry(SharedBytes(std::move(payload)), std::move(check_outcome)));
  return {};
}

bool SimulatedHosts::retry_at_leader(
    TabletId tablet_id,
    const std::function<void(SimulatedHost&, CompletionCallback)>& start_attempt) {
  const MonotonicTime deadline = simulation_->get_time() + 60s;
  for (; simulation_->get_time() < deadline; simulation_->run_for(5ms)) {
    SimulatedHost* leader = find_leader(tablet_id);
    if (leader == nullptr) continue;
    // The callback holds the only other reference, so a dropped callback ends the attempt too.
    const auto has_succeeded = std::make_shared<bool>(false);
    start_attempt(*leader, [has_succeeded](Result<void> result) { *has_succeeded = !!result; });
    wait_until([&] { return has_succeeded.use_count() == 1 || find_leader(tablet_id) != leader; });
    if (*has_succeeded) return true;
  }
  return false;
}

bool SimulatedHosts::write_value(TabletId tablet_id, size_t size_bytes) {
  return retry_at_leader(tablet_id, [&](SimulatedHost& leader, CompletionCallback on_done) {
    std::ignore = start_write(leader, tablet_id, size_bytes, std::move(on_done));
  });
}

bool SimulatedHosts::change_configuration(TabletId tablet_id, ConfigurationChange::Kind kind,
                                          const SimulatedHost& host) {
  return retry_at_leader(tablet_id, [&](SimulatedHost& leader, CompletionCallback on_done) {
    Replica& replica = *leader.find_replica(tablet_id);
    replica.change_configuration(
        {kind, host.server_id, host.get_member().address, replica.get_status().configuration.index},
        std::move(on_done));
  });
}

void SimulatedHosts::start_read(SimulatedHost& host, ReadKind kind,
                                const std::vector<TabletId>& tablet_ids, Timestamp timestamp,
                                ReadCallback on_done) {
  std::map<TabletId, Timestamp> acknowledged;
  for (const TabletId tablet_id : tablet_ids) {
    acknowledged[tablet_id] = history_[tablet_id].get_acknowledged_timestamp();
  }
  auto check_grant = [this, &host, kind, acknowledged = std::move(acknowledged),
                      on_done = std::move(on_done)](Result<ReadGrant> grant) mutable {
    for (const auto& [tablet_id, acknowledged_timestamp] : acknowledged) {
      if (!grant ||
          std::ranges::contains(grant->rejections, tablet_id, &TabletRejection::tablet_id)) {
        continue;
      }
      if (kind == ReadKind::kConfirm) {
        EXPECT_GE(grant->timestamp.value, acknowledged_timestamp.value) << "stale latest snapshot";
      }
      if (kind != ReadKind::kConfirm) {
        history_[tablet_id].record_closure(
            grant->timestamp, {get_applied_entries(*host.find_replica(tablet_id)).size()});
      }
    }
    if (on_done) on_done(std::move(grant));
  };
  constexpr Duration kTimeout = 3s;
  switch (kind) {
    case ReadKind::kConfirm:
      return host.host->confirm_leadership(tablet_ids, kTimeout, std::move(check_grant));
    case ReadKind::kSafeAfterRenewal:
      host.host->renew_closed_timestamp_limits(tablet_ids);
      [[fallthrough]];
    case ReadKind::kSafe:
      return host.host->wait_until_safe(tablet_ids, timestamp, kTimeout, std::move(check_grant));
  }
}

Result<ReadGrant> SimulatedHosts::run_read(SimulatedHost& host, ReadKind kind, TabletId tablet_id,
                                           Timestamp timestamp) {
  std::optional<Result<ReadGrant>> result;
  start_read(host, kind, {tablet_id}, timestamp,
             [&](Result<ReadGrant> grant) { result = std::move(grant); });
  NYALA_CHECK(wait_until([&] { return result.has_value(); }));
  return *std::move(result);
}

}  // namespace nyala
