#include "master/membership/version_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "master/membership/master_group.h"

namespace nyala {
namespace {

constexpr size_t kMaxNamedProcessCount = 10;

uint32_t find_target_version(const pb::VersionStatus& status) {
  uint32_t version = status.versions().min_version();
  for (const auto& process : status.processes()) {
    version = std::max(version, process.version().newest_version());
  }
  return version;
}

Result<void> check_support(const pb::VersionStatus& status, uint32_t target_version) {
  std::vector<std::string> reasons;
  for (const auto& process : status.processes()) {
    if (process.version().newest_version() >= target_version) continue;
    reasons.push_back(fmt::format(
        "the {} at {} {}", process.role(), process.address(),
        process.has_version() ? "runs " + process.version().release() : "does not answer"));
  }
  if (reasons.empty()) return {};
  return make_error(ErrorCode::kConflict,
                    "cannot finalize cluster version {} before every process runs a release that "
                    "supports it: {}. See `nyala upgrade status`",
                    target_version,
                    fmt::join(reasons | std::views::take(kMaxNamedProcessCount), "; "));
}

}  // namespace

void follow_catalog_versions(Environment& environment, const pb::ClusterVersions& versions) {
  VersionGate& gate = environment.get_version_gate();
  const VersionRange supported = gate.get_program().supported_versions;
  if (versions.min_version() > supported.newest) {
    return environment.abort_process(
        {ErrorCode::kUnsupported,
         fmt::format("the catalog requires cluster version {}, and this program supports {}: "
                     "upgrade this program",
                     versions.min_version(), supported)});
  }
  gate.observe_cluster_version(static_cast<ClusterVersion>(versions.cluster_version()));
}

VersionService::VersionService(ServerCore& core, LeaderGate& gate, CatalogReplica& replica,
                               Coordinator& coordinator)
    : core_(core),
      replica_(replica),
      coordinator_(coordinator),
      rpc_client_(core.get_environment()) {
  rpc_client_.enable_relays(std::bind_front(&Coordinator::list_peer_addresses, &coordinator));
  using enum Admission;
  gate.register_handler(kGetClusterVersionsMethod, kBootstrapping, *this,
                        &VersionService::get_cluster_versions);
  gate.register_handler(kGetVersionStatusMethod, kConfirmedLeader, *this,
                        &VersionService::get_version_status);
  gate.register_handler(kFinalizeUpgradeMethod, kConfirmedLeader, *this,
                        &VersionService::finalize_upgrade);
}

pb::VersionStatus VersionService::describe_catalog() const {
  pb::VersionStatus status;
  status.set_cluster_id(replica_.get_catalog().get_cluster_id().value);
  *status.mutable_versions() = replica_.get_catalog().get_cluster_versions();
  return status;
}

std::vector<VersionService::ListedServer> VersionService::list_servers() {
  std::vector<ListedServer> servers;
  const Configuration masters = replica_.get_replica().get_status().configuration;
  for (const Member& master : masters.members) {
    servers.push_back(
        {"master", master.server_id, master.address, is_master_live(core_, master.server_id)});
  }
  for (const auto& [server_id, server] : replica_.get_catalog().get_servers()) {
    const bool is_live = coordinator_.get_view().is_server_live(server_id);
    const bool has_left = server.is_replaced() || server.is_declared_lost() ||
                          server.mode() == pb::SERVER_MODE_DECOMMISSIONING;
    if (is_live || !has_left) {
      servers.push_back({"tablet server", server_id, server.address(), is_live});
    }
  }
  return servers;
}

// A gateway stores nothing, so one that is down can be rejected when it returns.
void VersionService::add_gateways(pb::VersionStatus& status) {
  const ClusterView& view = coordinator_.get_view();
  for (const auto& [address, gateway] : view.get_gateways()) {
    if (view.get_time() - gateway.report_time >= coordinator_.get_options().liveness_timeout) {
      continue;
    }
    pb::VersionStatus::Process& process = *status.add_processes();
    process.set_role("gateway");
    process.set_address(address);
    if (gateway.has_reported) *process.mutable_version() = gateway.version;
  }
}

void VersionService::collect_status(bool asks_down_servers, Reply<pb::VersionStatus> on_done) {
  struct Collection {
    pb::VersionStatus status;
    Reply<pb::VersionStatus> on_done;
    size_t pending_count = 1;
  };
  const auto collection = std::make_shared<Collection>(describe_catalog(), std::move(on_done));
  const auto finish_call = [this, collection] {
    if (--collection->pending_count != 0) return;
    if (replica_.is_leader()) return collection->on_done(collection->status);
    collection->on_done(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
  };
  for (const ListedServer& server : list_servers()) {
    pb::VersionStatus::Process* process = collection->status.add_processes();
    process->set_role(server.role);
    process->set_address(server.address);
    if (!server.is_live && !asks_down_servers) continue;
    ++collection->pending_count;
    const auto on_response = [=, server_id = server.server_id](const Result<SharedBytes>& bytes) {
      const auto version =
          bytes.transform(&SharedBytes::get_view).and_then(parse_message<pb::ProcessVersion>);
      if (version && version->server_id() == server_id.value)
        *process->mutable_version() = *version;
      finish_call();
    };
    rpc_client_.send_call(server.address, kExchangeVersionsMethod, {}, kVersionExchangeTimeout,
                          on_response);
  }
  add_gateways(collection->status);
  finish_call();
}

void VersionService::get_cluster_versions(const pb::VersionRequest&,
                                          Reply<pb::VersionStatus> reply) {
  reply(describe_catalog());
}

void VersionService::get_version_status(const pb::VersionRequest&, Reply<pb::VersionStatus> reply) {
  collect_status(/*asks_down_servers=*/false, std::move(reply));
}

void VersionService::finalize_upgrade(const pb::VersionRequest&, Reply<pb::VersionStatus> reply) {
  collect_status(/*asks_down_servers=*/true,
                 [this, reply = std::move(reply)](const Result<pb::VersionStatus>& status) {
                   status ? advance_finalization(*status, reply) : reply(status);
                 });
}

void VersionService::advance_finalization(const pb::VersionStatus& status,
                                          const Reply<pb::VersionStatus>& reply) {
  const uint32_t target_version = find_target_version(status);
  if (status.versions().cluster_version() == target_version) return reply(status);
  if (const Result<void> supported = check_support(status, target_version); !supported) {
    return reply(std::unexpected(supported.error()));
  }
  pb::CatalogEntry entry;
  pb::ClusterVersions& versions = *entry.mutable_raise_cluster_versions();
  versions.set_min_version(target_version);
  const auto pending = std::ranges::find_if(status.processes(), [&](const auto& process) {
    return process.version().server_id() != 0 &&
           process.version().stored_min_version() < target_version;
  });
  Result<pb::VersionStatus> result = status;
  if (status.versions().min_version() < target_version) {
    result =
        make_error(ErrorCode::kUnavailable, "the servers are storing version {}", target_version);
  } else if (pending != status.processes().end()) {
    return reply(make_error(ErrorCode::kUnavailable, "the {} at {} has not stored version {} yet",
                            pending->role(), pending->address(), target_version));
  } else {
    versions.set_cluster_version(target_version);
    *result->mutable_versions() = versions;
    spdlog::info("enabling cluster version {}", target_version);
  }
  replica_.propose_entry(entry, [reply, result](const Result<void>& applied) {
    reply(applied.and_then([&] { return result; }));
  });
}

}  // namespace nyala
