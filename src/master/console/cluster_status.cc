#include "master/console/cluster_status.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "master/catalog/table_change.h"
#include "master/console/cluster_report.h"
#include "master/membership/unlisted_tablets.h"

namespace nyala {
namespace {

using Status = pb::GetClusterStatusResponse;

bool is_gateway_live(const ClusterView& view, const MasterOptions& options,
                     const GatewayView& gateway) {
  return gateway.has_reported && view.get_time() - gateway.report_time < options.liveness_timeout;
}

void add_problem(Status& status, bool is_critical, std::string description) {
  Status::Problem& problem = *status.add_problems();
  problem.set_is_critical(is_critical);
  problem.set_description(std::move(description));
}

void add_count_problem(Status& status, bool is_critical, size_t count, std::string_view noun,
                       std::string_view state) {
  if (count == 0) return;
  add_problem(status, is_critical,
              fmt::format("{} {}{} {}", count, noun, count == 1 ? " is" : "s are", state));
}

void add_timestamp_problems(Status& status) {
  const pb::TimestampTabletStatus& tablet = status.timestamp_tablet();
  if (!tablet.awaited_addresses().empty()) {
    add_problem(status, true,
                fmt::format("the new timestamp tablet waits for {}: start those servers, or see "
                            "`nyala recover`",
                            fmt::join(tablet.awaited_addresses(), ", ")));
  } else if (tablet.health().unavailable_count() > 0) {
    add_problem(status, true,
                "the timestamp tablet has no majority, so no table can be read or written: "
                "start its voters, or see `nyala recover`");
  }
}

bool has_rejected_writes(const ServerView& server) {
  return std::ranges::any_of(server.metrics, [](const pb::Metric& metric) {
    return metric.name() == "nyala_rejected_writes_total:rate" && metric.value() > 0;
  });
}

void add_server_problems(const ClusterView& view, Status& status) {
  if (std::ranges::none_of(status.servers(), &pb::ServerStatus::is_live)) {
    add_problem(status, true, "no tablet server is live");
  }
  for (const Status::Master& master : status.masters()) {
    const Address& address = master.member().address();
    if (master.is_disk_full()) {
      add_problem(status, false, fmt::format("the disk of master {} is full", address));
    }
    if (!master.is_live()) add_problem(status, false, fmt::format("master {} is down", address));
  }
  // Every server rejects writes then, whatever its flushes do.
  const bool lacks_timestamps = status.timestamp_tablet().health().unavailable_count() > 0 ||
                                !status.timestamp_tablet().awaited_addresses().empty();
  for (const pb::ServerStatus& server : status.servers()) {
    if (!server.is_live() && !server.is_replaced()) {
      add_problem(status, false, fmt::format("tablet server {} is down", server.address()));
    } else if (server.is_live() && view.get_server({server.server_id()}).is_disk_full) {
      add_problem(status, false, fmt::format("the disk of {} is full", server.address()));
    } else if (server.is_live() && !server.is_memory_full() && !lacks_timestamps &&
               has_rejected_writes(view.get_server({server.server_id()}))) {
      add_problem(
          status, false,
          fmt::format(
              "tablet server {} rejects writes, which exceed the rate of its flushes or followers",
              server.address()));
    } else if (server.is_live() && view.get_server({server.server_id()}).is_slow) {
      add_problem(status, false, fmt::format("tablet server {} is slow", server.address()));
    }
  }
}

void add_rack_problems(const Catalog& catalog, const ClusterView& view, Status& status) {
  const MasterOptions& options = view.get_options();
  ClusterLoad load(catalog, view, options, ClusterLoad::Scope::kServers);
  std::map<std::string_view, Duration> idle_durations;
  for (const ServerLoad& server : load.get_servers()) {
    if (!server.awaits_rack) continue;
    Duration& duration = idle_durations[server.record->rack()];
    duration = std::max(duration, view.get_idle_duration(server.server_id));
  }
  for (const ServerLoad& server : load.get_servers()) {
    if (server.is_live) idle_durations.erase(server.record->rack());
  }
  for (const auto& [rack, idle_duration] : idle_durations) {
    add_problem(
        status, false,
        fmt::format("rack {0} is down: its repair starts in {1} s, or on `nyala rack "
                    "repair {0}`",
                    rack,
                    (options.rack_repair_grace_period - idle_duration) / std::chrono::seconds(1)));
  }
}

void add_capacity_problems(Status& status) {
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.is_memory_full()) {
      add_problem(status, true,
                  fmt::format("the memory of {} is full, so it rejects writes", server.address()));
    }
    for (const pb::DiskStatus& disk : server.disks()) {
      if (disk.failure().empty()) continue;
      add_problem(status, false,
                  fmt::format("disk {} of {} has failed: {}", disk.path(), server.address(),
                              disk.failure()));
    }
    if (server.exhausted_resource().empty()) continue;
    add_problem(status, false,
                fmt::format("{} has too little {} for the replicas that repair needs",
                            server.address(), server.exhausted_resource()));
  }
}

void add_gateway_problems(const Catalog& catalog, Status& status) {
  // The catalog of an earlier release lists no gateway, but its DDL log shows that it serves SQL.
  const auto serves_sql = [&] {
    return !status.gateways().empty() || catalog.get_gateways().has_listed() ||
           std::ranges::any_of(catalog.get_ddl_log(), [](const pb::DdlEntry& entry) {
             return !entry.sql_payload().empty();
           });
  };
  if (std::ranges::none_of(status.gateways(), &Status::Gateway::is_live) && serves_sql()) {
    add_problem(status, true, "no gateway is live");
  }
  for (const Status::Gateway& gateway : status.gateways()) {
    if (gateway.is_live()) continue;
    add_problem(status, false, fmt::format("gateway {} is down", gateway.address()));
  }
}

void add_link_problems(Status& status) {
  for (const Status::BrokenLink& link : status.broken_links()) {
    add_problem(status, false,
                fmt::format("the link between {} and {} is broken{}", link.first_address(),
                            link.second_address(),
                            link.is_relayed() ? "; a third server relays its traffic" : ""));
  }
  if (!status.broken_links().empty()) return;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.relayed_connection_count() == 0) continue;
    add_problem(status, false,
                fmt::format("a client or master has a broken link: {} relays its traffic",
                            server.address()));
  }
}

/// A tablet serves nothing from its split until its successors do, which then replace it.
void add_split_problems(const Catalog& catalog, const ClusterView& view, Status& response) {
  constexpr Duration kMaxSplitDuration = std::chrono::seconds(20);
  const auto is_stuck = [&](const ReplicaView& replica) {
    return replica.split_state == pb::SPLIT_STATE_SPLIT && view.is_server_live(replica.server_id) &&
           view.get_time() - replica.split_state_time > kMaxSplitDuration;
  };
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    size_t tablet_count = 0;
    for (const pb::RangeRecord& range : table.ranges()) {
      tablet_count += std::ranges::count_if(list_tablet_ids(range), [&](TabletId tablet_id) {
        return std::ranges::any_of(view.get_tablet(tablet_id).replicas, is_stuck);
      });
    }
    add_count_problem(response, true, tablet_count, "tablet",
                      fmt::format("stuck in a split of table \"{}\": see the tablet servers' logs",
                                  table.definition().name()));
  }
}

void add_lost_change_problems(const Catalog& catalog, const ClusterView& view, Status& response) {
  const auto is_withheld = [&](const pb::TableRecord& table) {
    return !check_ranges_complete(catalog, table.definition());
  };
  add_count_problem(
      response, true, std::ranges::count_if(catalog.get_tables() | std::views::values, is_withheld),
      "partitioned table", "unavailable since the recovery of the masters: run `nyala recover`");
  add_count_problem(response, false, list_unlisted_tablets(catalog, view).size(), "tablet",
                    "in no table since the recovery of the masters: run `nyala recover`");
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    size_t unreported_count = 0;
    for (const pb::RangeRecord& range : table.ranges())
      unreported_count += list_unreported_tablets(catalog, view, range).size();
    add_count_problem(response, true, unreported_count, "tablet",
                      fmt::format("unreported since the recovery of the masters, in table \"{}\": "
                                  "start every tablet server, or see `nyala recover`",
                                  table.definition().name()));
    if (!table.has_lost_changes()) continue;
    size_t tablet_count = 0;
    for (const pb::RangeRecord& range : table.ranges()) {
      tablet_count += std::ranges::count_if(list_tablet_ids(range), [&](TabletId tablet_id) {
        const ReplicaView* leader = view.find_leader(view.get_tablet(tablet_id));
        return leader != nullptr && find_lost_versions(table, leader->schema_version) != nullptr;
      });
    }
    add_count_problem(response, true, tablet_count, "tablet",
                      fmt::format("unusable, because the recovery of the masters has lost a change "
                                  "of table \"{}\"",
                                  table.definition().name()));
  }
}

}  // namespace

Result<void> check_status_is_known(const Catalog& catalog, const ClusterView& view,
                                   const MasterOptions& options) {
  if (!view.is_new()) return {};
  Status status;
  describe_servers(catalog, view, options, /*includes_metrics=*/false, status);
  const auto is_known = [](const pb::ServerStatus& server) {
    return server.is_live() || server.is_replaced();
  };
  if (std::ranges::all_of(status.servers(), is_known) &&
      std::ranges::all_of(view.get_gateways() | std::views::values, &GatewayView::has_reported)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the new leading master is waiting for reports");
}

void describe_links(const Catalog& catalog, const ClusterView& view, const Address& leader_address,
                    std::span<const PeerStatus> leader_peers, Status& response) {
  for (Status::BrokenLink& link : list_broken_links(catalog, view)) {
    *response.add_broken_links() = std::move(link);
  }
  const auto add_leader_link = [&](const Address& address) {
    Status::BrokenLink& link = *response.add_broken_links();
    link.set_first_address(leader_address);
    link.set_second_address(address);
    link.set_is_relayed(true);
  };
  for (const PeerStatus& peer : leader_peers) {
    if (peer.is_relayed && peer.is_alive) add_leader_link(peer.address);
  }
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if (view.is_server_live(server_id) && view.get_server(server_id).is_relayed) {
      add_leader_link(server.address());
    }
  }
}

void describe_gateways(const ClusterView& view, const MasterOptions& options, Status& response) {
  for (const auto& [address, gateway] : view.get_gateways()) {
    Status::Gateway& status = *response.add_gateways();
    status.set_address(address);
    status.set_is_live(is_gateway_live(view, options, gateway));
  }
}

void describe_open_scans(const Catalog& catalog, const ClusterView& view,
                         const MasterOptions& options, Status& response) {
  using ScansByKind = std::map<std::pair<TableId, bool>, pb::OpenScans>;
  // One query appears on its gateway and on several tablet servers. So the gateways' counts add up,
  // and a tablet server's count is a lower bound of the total.
  ScansByKind merged;
  const auto merge_scans = [&](const pb::OpenScans& scans, bool is_additive) {
    const auto table = catalog.find_table({scans.table_id()}, scans.table_name());
    if (!table) return;
    const pb::TableDefinition& definition = (*table)->definition();
    pb::OpenScans& total = merged[{{definition.table_id()}, scans.is_lease()}];
    total.set_table_id(definition.table_id());
    total.set_table_name(definition.name());
    total.set_is_lease(scans.is_lease());
    total.set_count(is_additive ? total.count() + scans.count()
                                : std::max(total.count(), scans.count()));
    total.set_max_age_ms(std::max(total.max_age_ms(), scans.max_age_ms()));
  };
  for (const auto& [address, gateway] : view.get_gateways()) {
    if (!is_gateway_live(view, options, gateway)) continue;
    for (const pb::OpenScans& scans : gateway.open_scans) merge_scans(scans, true);
  }
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if (!view.is_server_live(server_id)) continue;
    for (const pb::OpenScans& scans : view.get_server(server_id).open_scans) {
      merge_scans(scans, false);
    }
  }
  auto scans = merged | std::views::values | std::ranges::to<std::vector>();
  std::ranges::stable_sort(scans, std::greater(), &pb::OpenScans::max_age_ms);
  response.mutable_open_scans()->Add(scans.begin(), scans.end());
}

void describe_problems(const Catalog& catalog, const ClusterView& view, Status& response) {
  const pb::TabletHealth& health = response.health();
  add_count_problem(response, true, health.unavailable_count(), "tablet", "unavailable");
  add_timestamp_problems(response);
  add_count_problem(response, true, health.leaderless_count(), "tablet", "leaderless");
  add_count_problem(response, false, health.under_replicated_count(), "tablet", "under-replicated");
  add_count_problem(response, false, health.misplaced_count(), "tablet",
                    "misplaced: too many replicas share a rack or a machine");
  add_count_problem(response, false, response.waiting_replicas_size(), "replica",
                    "waiting for a disk check");
  add_rack_problems(catalog, view, response);
  add_server_problems(view, response);
  add_capacity_problems(response);
  add_gateway_problems(catalog, response);
  add_link_problems(response);
  add_split_problems(catalog, view, response);
  add_lost_change_problems(catalog, view, response);
  auto& problems = *response.mutable_problems();
  std::stable_partition(problems.pointer_begin(), problems.pointer_end(),
                        [](const Status::Problem* problem) { return problem->is_critical(); });
}

}  // namespace nyala
