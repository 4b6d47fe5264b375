#include "master/membership/master_group.h"

#include <algorithm>

#include "protocol/cluster_admin_methods.h"
#include "protocol/heartbeat_methods.h"

namespace nyala {
namespace {

/// Returns the next change that makes `joining` a voter at its address, if one is possible now.
std::optional<ConfigurationChange> plan_join_step(const ReplicaStatus& status,
                                                  const pb::Member& joining) {
  using enum ConfigurationChange::Kind;
  const Configuration& configuration = status.configuration;
  const ServerId server_id{joining.server_id()};
  const Member* member = configuration.find_member(server_id);
  if (member == nullptr) {
    // Another identity at the same address has lost its disk.
    const auto previous =
        std::ranges::find(configuration.members, joining.address(), &Member::address);
    if (previous != configuration.members.end()) {
      return ConfigurationChange{kRemoveMember, previous->server_id, {}, configuration.index};
    }
    return ConfigurationChange{kAddLearner, server_id, joining.address(), configuration.index};
  }
  if (member->address != joining.address()) {
    return ConfigurationChange{kSetAddress, server_id, joining.address(), configuration.index};
  }
  const auto progress = std::ranges::find(status.progress, server_id, &MemberProgress::server_id);
  if (!member->is_voter && progress != status.progress.end() && progress->is_caught_up) {
    return ConfigurationChange{kPromoteLearner, server_id, {}, configuration.index};
  }
  return std::nullopt;
}

}  // namespace

MasterGroup::MasterGroup(ServerCore& core, LeaderGate& gate, CatalogReplica& replica)
    : core_(core), replica_(replica) {
  gate.register_handler(kJoinMastersMethod, Admission::kBootstrapping, *this,
                        &MasterGroup::join_masters);
  gate.register_handler(kRemoveMasterMethod, Admission::kConfirmedLeader, *this,
                        &MasterGroup::remove_master);
}

void MasterGroup::join_masters(const pb::JoinMastersRequest& request,
                               Reply<pb::JoinMastersResponse> reply) {
  const ClusterId cluster_id = replica_.get_catalog().get_cluster_id();
  pb::JoinMastersResponse response;
  response.set_cluster_id(cluster_id.value);
  if (request.cluster_id() != cluster_id.value) return reply(response);

  const ReplicaStatus status = replica_.get_replica().get_status();
  const auto reply_after_step = [reply, response](const Result<void>&) { reply(response); };
  if (const auto change = plan_join_step(status, request.member())) {
    return replica_.get_replica().change_configuration(*change, reply_after_step);
  }
  if (!replica_.get_catalog().is_bootstrapped() &&
      status.configuration.count_voters() >= core_.get_options().master_addresses.size()) {
    pb::CatalogEntry entry;
    entry.set_finish_bootstrap(true);
    return replica_.propose_entry(entry, reply_after_step);
  }
  response.set_is_voter(replica_.get_catalog().is_bootstrapped() &&
                        status.configuration.has_voter({request.member().server_id()}));
  reply(response);
}

void MasterGroup::remove_master(const pb::RemoveMasterRequest& request,
                                Reply<pb::RemoveMasterResponse> reply) {
  const Configuration configuration = replica_.get_replica().get_status().configuration;
  const auto member = std::ranges::find(configuration.members, request.address(), &Member::address);
  if (member == configuration.members.end()) return reply(pb::RemoveMasterResponse());
  const size_t other_live_count =
      std::ranges::count_if(configuration.members, [&](const Member& other) {
        return other.is_voter && other != *member && is_master_live(core_, other.server_id);
      });
  const size_t remaining_count = configuration.count_voters() - member->is_voter;
  if (2 * other_live_count <= remaining_count) {
    return reply(
        make_error(ErrorCode::kInvalidArgument,
                   "the masters would have no majority without {}: {} of the {} other voters run. "
                   "Start them, wait until a new master has joined, or remove a stopped one first",
                   request.address(), other_live_count, remaining_count));
  }
  // Otherwise the others could not remove it after it has stopped.
  if (is_master_live(core_, member->server_id) &&
      2 * other_live_count > configuration.count_voters()) {
    return reply(make_error(ErrorCode::kInvalidArgument,
                            "the master at {} is running and would join again: stop it first",
                            request.address()));
  }
  replica_.get_replica().change_configuration(
      {ConfigurationChange::Kind::kRemoveMember, member->server_id, {}, configuration.index},
      [reply](const Result<void>& changed) {
        reply(changed.transform([] { return pb::RemoveMasterResponse(); }));
      });
}

bool is_master_live(ServerCore& core, ServerId server_id) {
  return server_id == core.get_server_id() ||
         std::ranges::any_of(core.get_host().get_peers(), [&](const PeerStatus& peer) {
           return peer.server_id == server_id && peer.is_alive;
         });
}

bool is_master_disk_full(ServerCore& core, ServerId server_id) {
  if (server_id == core.get_server_id()) return core.get_host().is_disk_full();
  return std::ranges::any_of(core.get_host().get_peers(), [&](const PeerStatus& peer) {
    return peer.server_id == server_id && peer.is_disk_full;
  });
}

}  // namespace nyala
