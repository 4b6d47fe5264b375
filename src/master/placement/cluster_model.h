// Tablet servers that carry out every command at once, around the real catalog, view and
// reconciler. For tests and experiments on clusters that are too large to simulate in full.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "common/check.h"
#include "common/data/schema.h"
#include "common/random.h"
#include "master/placement/reconciler.h"
#include "server/heartbeat/membership_conversion.h"

namespace nyala {

class ClusterModel {
 public:
  explicit ClusterModel(const MasterOptions& options = {})
      : options_(options), view_(options, {}) {}

  /// Without a `host`, the server is on a machine of its own.
  ServerId add_server(const std::string& rack = "", const std::string& host = "") {
    const ServerId server_id{random_.draw_uint64()};
    pb::CatalogEntry entry;
    pb::RegisterServerRequest& request = *entry.mutable_register_server();
    request.mutable_claim()->set_server_id(server_id.value);
    const size_t index = catalog_.get_servers().size();
    request.set_address(host.empty() ? fmt::format("host{}:7000", index)
                                     : fmt::format("{}:{}", host, 7000 + index));
    request.set_rack(rack);
    check_ok(catalog_.apply_entry(entry));
    servers_[server_id];
    return server_id;
  }

  void add_servers(size_t count, size_t rack_count = 0) {
    for (size_t index = 0; index < count; ++index) {
      add_server(rack_count == 0 ? "" : fmt::format("rack{}", index % rack_count));
    }
  }

  /// The server sends no more heartbeats.
  void kill_server(ServerId server_id) {
    killed_servers_.insert(servers_.extract(server_id));
    report_all_replicas();
  }

  void restart_server(ServerId server_id) {
    servers_.insert(killed_servers_.extract(server_id));
    report_all_replicas();
  }

  /// Registers the server again with another label.
  void set_rack(ServerId server_id, const std::string& rack) {
    const pb::ServerRecord& record = catalog_.get_servers().at(server_id);
    pb::CatalogEntry entry;
    pb::RegisterServerRequest& request = *entry.mutable_register_server();
    *request.mutable_claim() = record.claim();
    request.mutable_claim()->set_incarnation(record.claim().incarnation() + 1);
    request.set_address(record.address());
    request.set_rack(rack);
    check_ok(catalog_.apply_entry(entry));
  }

  /// Each replica pins kReplicaBytes of memory, and takes as much disk space.
  static constexpr uint64_t kReplicaBytes = 1 << 20;
  void set_limits(ServerId server_id, uint64_t max_pinned_bytes, uint64_t disk_bytes = UINT64_MAX) {
    servers_.at(server_id).max_pinned_bytes = max_pinned_bytes;
    servers_.at(server_id).disk_bytes = disk_bytes;
  }

  /// Replaces the disk space of each replica of the tablet, and sets the rate of its writes.
  void set_usage(TabletId tablet_id, const ResourceUsage& usage) { usages_[tablet_id] = usage; }
  ResourceUsage get_usage(TabletId tablet_id) const {
    const auto usage = usages_.find(tablet_id);
    return usage == usages_.end() ? ResourceUsage{.disk_bytes = kReplicaBytes} : usage->second;
  }

  /// Discards the planned moves, as an election among the masters does.
  void reset_reconciler_state() { state_ = {}; }

  /// Requires a server. The next pass places the table.
  void create_table(uint32_t bucket_count, uint32_t replication_factor = 3) {
    while (!catalog_.is_timestamp_tablet_placed()) run_pass({});
    pb::TableChange change;
    change.set_table_name(fmt::format("table{}", catalog_.get_version()));
    pb::CreateTable& table = *change.mutable_create_table();
    table.set_schema(encode_schema(
        {.columns = {{ColumnId{1}, "key", {}, false}}, .key_columns = {ColumnId{1}}}));
    table.mutable_partition_schema()->set_bucket_count(bucket_count);
    table.set_replication_factor(replication_factor);
    change_table(change);
  }

  void change_table(const pb::TableChange& change) {
    pb::CatalogEntry entry;
    pb::ChangeCatalogRequest& request = *entry.mutable_change_tables()->mutable_request();
    request.set_request_id(catalog_.get_version() + 1);
    *request.add_changes() = change;
    check_ok(catalog_.apply_entry(entry));
  }

  /// Advances by `duration`, in which every server reports, and runs one pass. The result omits the
  /// commands for the timestamp tablet.
  ReconciliationPlan run_pass(Duration duration = std::chrono::seconds(1)) {
    view_.advance_time(view_.get_time() + duration);
    for (const auto& [tablet_id, usage] : usages_) {
      applied_bytes_[tablet_id] += static_cast<uint64_t>(
          usage.write_bytes_per_second * std::chrono::duration<double>(duration).count());
    }
    for (auto& [server_id, server] : servers_) send_heartbeat(server_id, server);
    ReconciliationPlan plan = reconcile_cluster(catalog_, view_, options_, state_);
    for (const PlannedCommand& planned : plan.commands) execute_command(planned);
    pb::CatalogEntry entry;
    *entry.mutable_update_cluster() = plan.update;
    check_ok(catalog_.apply_entry(entry));
    *entry.mutable_update_fence()->mutable_enforced() = catalog_.get_fence();
    check_ok(catalog_.apply_entry(entry));
    std::erase_if(plan.commands, [this](const PlannedCommand& planned) {
      return planned.command.tablet_id() == catalog_.get_timestamp_tablet().tablet_id();
    });
    return plan;
  }

  /// Runs passes until there has been nothing to do for `idle_duration`. False if that never
  /// happens.
  [[nodiscard]] bool run_until_idle(Duration idle_duration = std::chrono::seconds(7)) {
    MonotonicTime busy_time = view_.get_time();
    for (int pass = 0; pass < 5000; ++pass) {
      const ReconciliationPlan plan = run_pass();
      if (!plan.commands.empty() || plan.needs_next_pass) busy_time = view_.get_time();
      if (view_.get_time() - busy_time >= idle_duration) return true;
    }
    return false;
  }

  const Catalog& get_catalog() const { return catalog_; }
  const ClusterView& get_view() const { return view_; }
  ClusterLoad compute_load() const { return {catalog_, view_, options_}; }
  /// The number of learners that have been added to the tablets of tables.
  size_t get_copy_count() const { return copy_count_; }

 private:
  struct ModelServer {
    uint64_t sequence = 0;
    uint64_t max_pinned_bytes = 0;
    uint64_t disk_bytes = UINT64_MAX;
    std::set<TabletId> tablet_ids;
    std::set<TabletId> changed_ids;
  };

  void report_all_replicas() {
    for (auto& [server_id, server] : servers_) server.changed_ids.insert_range(server.tablet_ids);
  }

  /// The preferred leader if it runs, otherwise the first running voter. None without a majority.
  ServerId find_leader(const Configuration& configuration) const {
    ServerId leader_id;
    size_t running_count = 0;
    for (const Member& member : configuration.members) {
      if (!member.is_voter || !servers_.contains(member.server_id)) continue;
      if (++running_count == 1 || member.server_id == configuration.preferred_leader) {
        leader_id = member.server_id;
      }
    }
    return 2 * running_count > configuration.count_voters() ? leader_id : ServerId{};
  }

  void send_heartbeat(ServerId server_id, ModelServer& server) {
    pb::HeartbeatRequest request;
    request.set_server_id(server_id.value);
    request.set_sequence(++server.sequence);
    request.set_timestamp_tablet_id(catalog_.get_timestamp_tablet().tablet_id());
    request.set_is_full_report(server.sequence == 1);
    request.mutable_capacity()->set_max_pinned_bytes(server.max_pinned_bytes);
    uint64_t available_bytes = server.disk_bytes;
    for (const TabletId tablet_id : server.tablet_ids) {
      const auto disk_bytes = static_cast<uint64_t>(get_usage(tablet_id).disk_bytes);
      available_bytes -= std::min(available_bytes, disk_bytes);
      if (!server.changed_ids.contains(tablet_id) && !usages_.contains(tablet_id)) continue;
      if (find_leader(groups_.at(tablet_id)) != server_id) continue;
      pb::TabletStatistics& statistics = *request.add_statistics();
      statistics.set_tablet_id(tablet_id.value);
      statistics.set_pinned_bytes(kReplicaBytes);
      statistics.set_disk_bytes(disk_bytes);
      statistics.set_applied_bytes(applied_bytes_[tablet_id]);
    }
    request.mutable_capacity()->set_available_disk_bytes(available_bytes);
    for (const TabletId tablet_id : std::exchange(server.changed_ids, {})) {
      pb::TabletReport& report = *request.add_tablets();
      report.set_tablet_id(tablet_id.value);
      if (!server.tablet_ids.contains(tablet_id)) continue;
      const Configuration& configuration = groups_.at(tablet_id);
      report.set_state(pb::REPLICA_STATE_RUNNING);
      report.set_schema_version(1);
      report.set_is_leader(find_leader(configuration) == server_id);
      *report.mutable_membership() = convert_to_message(configuration);
      for (const Member& member : configuration.members) {
        if (servers_.contains(member.server_id)) report.add_caught_up_ids(member.server_id.value);
      }
    }
    view_.apply_heartbeat(request);
  }

  void execute_command(const PlannedCommand& planned) {
    const auto server = servers_.find(planned.server_id);
    if (server == servers_.end()) return;
    const pb::TabletCommand& command = planned.command;
    const TabletId tablet_id{command.tablet_id()};
    server->second.changed_ids.insert(tablet_id);
    if (command.has_create_replica() || command.has_create_timestamp_replica()) {
      const pb::Membership& membership = command.has_create_replica()
                                             ? command.create_replica().membership()
                                             : command.create_timestamp_replica().membership();
      groups_.try_emplace(tablet_id, convert_from_message(membership));
      server->second.tablet_ids.insert(tablet_id);
    } else if (command.has_delete_replica()) {
      NYALA_CHECK(groups_.at(tablet_id).find_member(planned.server_id) == nullptr);
      server->second.tablet_ids.erase(tablet_id);
    } else if (command.has_change_membership()) {
      change_membership(tablet_id, check_ok(convert_from_message(command.change_membership())));
    }
  }

  void change_membership(TabletId tablet_id, const ConfigurationChange& change) {
    Configuration& configuration = groups_.at(tablet_id);
    const Configuration previous =
        std::exchange(configuration, check_ok(apply_configuration_change(configuration, change)));
    ++configuration.index;
    copy_count_ += change.kind == ConfigurationChange::Kind::kAddLearner &&
                   catalog_.get_tablets().contains(tablet_id);
    for (const Configuration* affected : {&previous, &std::as_const(configuration)}) {
      for (const Member& member : affected->members) {
        if (const auto server = servers_.find(member.server_id); server != servers_.end()) {
          server->second.tablet_ids.insert(tablet_id);
          server->second.changed_ids.insert(tablet_id);
        }
      }
    }
  }

  const MasterOptions options_;
  Random random_{1};
  Catalog catalog_{Catalog::make_initial_state(ClusterId{1})};
  ClusterView view_;
  ReconcilerState state_;
  std::map<ServerId, ModelServer> servers_;
  std::map<ServerId, ModelServer> killed_servers_;
  std::map<TabletId, Configuration> groups_;
  std::map<TabletId, ResourceUsage> usages_;
  std::map<TabletId, uint64_t> applied_bytes_;
  size_t copy_count_ = 0;
};

}  // namespace nyala
