#include "server/server_core.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/version_gate.h"
#include "server/upgrade/version_agent.h"

namespace nyala {

Result<std::unique_ptr<ServerCore>> ServerCore::open_core(
    Environment& environment, const ServerOptions& options, pb::ServerIdentity::Role role,
    bool is_irreplaceable, StateMachineFactory& factory,
    std::function<void(TabletId)> on_status_change) {
  ASSIGN_OR_RETURN(DataDirectory directory,
                   DataDirectory::open_directory(environment, options.data_directory, role));
  RETURN_IF_ERROR(directory.add_disks(options.replica_directories));
  std::unique_ptr<ServerCore> core(
      new ServerCore(environment, options, std::move(directory), factory));
  core->options_.replication.on_status_change = std::move(on_status_change);
  if (const Result<void> opened = core->open_host(); !opened) {
    if (opened.error().code != ErrorCode::kCorruption || is_irreplaceable) {
      return add_context(opened.error(), "recover the WAL");
    }
    RETURN_IF_ERROR(core->replace_identity(opened.error().message));
  }
  core->rpc_server_.serve_as_relay([&server = *core](const Address& target) {
    return std::ranges::contains(server.relay_addresses_, target) ||
           (server.is_tablet_server_ && server.is_tablet_server_(target)) ||
           std::ranges::contains(server.list_peer_addresses(), target);
  });
  RETURN_IF_ERROR(core->rpc_server_.start_listening(options.listen_address));
  core->version_agent_ = std::make_unique<VersionAgent>(*core);
  spdlog::info("listening: address={} server_id={} incarnation={} wal_position={}",
               options.listen_address, format_hex_id(core->get_server_id().value),
               core->directory_.get_identity().incarnation(), core->host_->get_wal_position());
  return core;
}

ServerCore::ServerCore(Environment& environment, ServerOptions options, DataDirectory directory,
                       StateMachineFactory& factory)
    : environment_(environment),
      options_(std::move(options)),
      directory_(std::move(directory)),
      factory_(factory),
      rpc_server_(environment),
      stale_disk_detector_(
          environment, rpc_server_, directory_.get_path() + "/witness",
          {.get_identity = std::bind_front(&DataDirectory::get_identity, &directory_),
           .has_data =
               [this] {
                 return directory_.has_suspect_data() || !host_->get_replica_statuses().empty();
               },
           .get_peers = [this] { return host_ ? host_->get_peers() : std::vector<PeerStatus>(); },
           .count_led_masters = std::bind_front(&ServerCore::count_led_masters, this),
           .on_disk_generation_rejection =
               [this] {
                 if (on_superseded_) on_superseded_();
               }}) {}

ServerCore::~ServerCore() = default;

size_t ServerCore::count_led_masters() const {
  const auto status = host_ ? host_->get_replica_status(kCatalogTabletId) : std::nullopt;
  // A new leader knows only an earlier configuration to be committed.
  if (!status || !status->is_leader || status->has_pending_configuration) return 0;
  return status->configuration.count_voters();
}

Result<void> ServerCore::open_host() {
  ReplicaHostOptions host_options = options_.replication;
  host_options.server_id = get_server_id();
  host_options.address = options_.get_advertised_address();
  host_options.directory = directory_.get_replicas_path();
  host_options.disk_directories = directory_.list_disk_paths();
  host_options.on_wal_write = [this](WalPosition position) {
    verifier_->record_wal_position(position);
  };
  host_options.on_clock_upper_bound_write = [this](Timestamp clock_upper_bound) {
    verifier_->record_clock_upper_bound(clock_upper_bound);
  };
  host_options.get_disk_generation = [this] { return directory_.get_identity().disk_generation(); };
  host_options.get_member_disk_generation = [this](ServerId server_id) -> uint64_t {
    return server_id == get_server_id() ? directory_.get_identity().disk_generation()
                                        : stale_disk_detector_.get_disk_generation(server_id);
  };
  host_options.admit_disk_generation =
      std::bind_front(&StaleDiskDetector::admit_disk_generation, &stale_disk_detector_);
  ASSIGN_OR_RETURN(auto host, ReplicaHost::open_host(environment_, rpc_server_, factory_,
                                                     std::move(host_options)));
  const pb::ServerIdentity& identity = directory_.get_identity();
  const DiskState disk{host->get_wal_position().value, identity.last_path(), identity.boot_token()};
  ASSIGN_OR_RETURN(auto boot_record, options_.open_boot_record(get_server_id(), disk));
  // Any evidence against the disk still counts, and so does another path or address.
  if (options_.trusts_disk_after_reboot && boot_record->token == 0 &&
      boot_record->wal_position == 0 && identity.last_path() == directory_.get_path() &&
      identity.last_address() == options_.get_advertised_address()) {
    boot_record->token = identity.boot_token();
  }
  // Without its peers' disk generations, this server could form a majority with the old copy of
  // one.
  if (!stale_disk_detector_.has_loaded_state())
    boot_record->token = boot_record->previous_token = 0;
  host_ = std::move(host);
  host_->set_relay_addresses(relay_addresses_);
  verifier_.emplace(environment_, directory_, *host_, std::move(boot_record));
  return verifier_->save_lost_writes();
}

Result<void> ServerCore::accept_incarnation(ClusterId cluster_id) {
  RETURN_IF_ERROR(directory_.accept_incarnation(cluster_id));
  rpc_server_.set_cluster_id(get_cluster_id().value);
  version_agent_->adopt_versions();
  return {};
}

Result<void> ServerCore::start_replication(Task on_joined, std::function<void()> on_superseded) {
  on_superseded_ = std::move(on_superseded);
  RETURN_IF_ERROR(verifier_->start_verification(rpc_server_, options_.get_advertised_address()));
  host_->start_replication(std::move(on_joined));
  return {};
}

Result<void> ServerCore::replace_identity(std::string_view reason) {
  spdlog::error("taking a new identity and keeping the suspect data: path={} reason={}",
                directory_.get_replicas_path(), reason);
  RETURN_IF_ERROR(directory_.replace_identity());
  return open_host();
}

pb::CheckClaimRequest ServerCore::make_claim() const {
  const pb::ServerIdentity& identity = directory_.get_identity();
  pb::CheckClaimRequest request;
  request.set_cluster_id(identity.cluster_id());
  pb::DiskStateReport& claim = *request.mutable_claim();
  claim.set_server_id(identity.server_id());
  claim.set_incarnation(identity.incarnation());
  claim.set_token(identity.token());
  claim.set_disk_generation(identity.disk_generation());
  claim.set_wal_position(host_->get_wal_position().value);
  return request;
}

void ServerCore::set_relay_addresses(std::vector<Address> addresses) {
  relay_addresses_ = addresses;
  host_->set_relay_addresses(std::move(addresses));
}

std::vector<Address> ServerCore::list_peer_addresses() const {
  std::set<Address> addresses;
  for (const PeerStatus& peer : host_->get_peers()) addresses.insert(peer.address);
  addresses.erase(options_.get_advertised_address());
  return {addresses.begin(), addresses.end()};
}

std::vector<Address> ServerCore::list_witness_addresses() const {
  std::vector<Address> addresses = list_peer_addresses();
  // The copy of a server without peers may belong to a copy of its whole cluster.
  if (addresses.empty()) return addresses;
  for (const ReplicaStatus& status : host_->get_replica_statuses()) {
    const Member* member = status.configuration.find_member(get_server_id());
    if (member != nullptr && member->address != options_.get_advertised_address() &&
        !std::ranges::contains(addresses, member->address)) {
      addresses.push_back(member->address);
    }
  }
  return addresses;
}

}  // namespace nyala
