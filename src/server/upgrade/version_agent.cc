#include "server/upgrade/version_agent.h"

#include <spdlog/spdlog.h>

namespace nyala {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kPollTimeout = std::chrono::seconds(5);

}  // namespace

pb::ProcessVersion describe_server_version(const VersionGate& gate,
                                           const pb::ServerIdentity& identity) {
  pb::ProcessVersion version = describe_program(gate.get_program());
  version.set_stored_min_version(identity.min_version());
  version.set_server_id(identity.server_id());
  version.set_cluster_id(identity.cluster_id());
  return version;
}

VersionAgent::VersionAgent(ServerCore& core)
    : core_(core), gate_(core.get_environment().get_version_gate()) {
  gate_.set_min_version(core.get_directory().get_min_version());
  gate_.on_rejection = [is_logged = false](const Error& error) mutable {
    if (!std::exchange(is_logged, true))
      spdlog::error("another server rejects this one: {}", error);
  };
  core.get_rpc_server().register_handler(
      kExchangeVersionsMethod, PeerRole::kServer,
      [this](const SharedBytes&, const RpcResponder& responder) {
        responder.send_response(describe_server_version(gate_, core_.get_directory().get_identity())
                                    .SerializeAsString());
      });
  poll_masters();
}

void VersionAgent::poll_masters() {
  if (gate_.get_min_version() == gate_.get_program().supported_versions.newest) {
    return master_client_.reset();
  }
  Environment& environment = core_.get_environment();
  if (!master_client_) master_client_.emplace(environment, core_.get_options().master_addresses);
  master_client_->add_addresses(core_.get_stale_disk_detector().get_master_addresses());
  master_client_->send_call(
      kGetClusterVersionsMethod, {}, kPollTimeout, [this](Result<pb::VersionStatus> status) {
        if (status) last_status_ = *std::move(status);
        adopt_versions();
        core_.get_environment().get_loop().start_timer(kPollInterval, [this] { poll_masters(); });
      });
}

void VersionAgent::adopt_versions() {
  if (!core_.get_cluster_id() || core_.get_cluster_id().value != last_status_.cluster_id()) return;
  const pb::ClusterVersions& versions = last_status_.versions();
  // A request can precede a finalization that this program does not support.
  if (versions.min_version() > gate_.get_program().supported_versions.newest) return;
  const auto min_version = static_cast<ClusterVersion>(versions.min_version());
  if (min_version > gate_.get_min_version()) {
    const Result<void> saved = core_.get_directory().update_identity(
        [&](pb::ServerIdentity& identity) { identity.set_min_version(min_version); });
    if (!saved) return spdlog::warn("cannot store min_version={}: {}", min_version, saved.error());
    spdlog::info("the data directory now requires cluster version {}", min_version);
    gate_.set_min_version(min_version);
  }
  gate_.observe_cluster_version(static_cast<ClusterVersion>(versions.cluster_version()));
}

}  // namespace nyala
