// The parts that a master and a tablet server both own: the data directory, the RPC server, the
// replica host and the witness.
#pragma once

#include <memory>
#include <optional>

#include "server/identity/data_directory.h"
#include "server/identity/disk_verifier.h"
#include "server/identity/stale_disk_detector.h"
#include "server/server.h"

namespace nyala {

class VersionAgent;

/// Thread ownership: the event loop. The host stays passive until start_replication, which the
/// owner must not call before it has presented make_claim() to the witnesses.
class ServerCore {
 public:
  /// Opens the data directory, recovers the WAL and listens, blocking. A damaged WAL makes the disk
  /// an old disk, so the identity is replaced, unless `is_irreplaceable`: then it is an error.
  static Result<std::unique_ptr<ServerCore>> open_core(
      Environment& environment, const ServerOptions& options, pb::ServerIdentity::Role role,
      bool is_irreplaceable, StateMachineFactory& factory,
      std::function<void(TabletId)> on_status_change);
  ~ServerCore();

  Environment& get_environment() { return environment_; }
  const ServerOptions& get_options() const { return options_; }
  DataDirectory& get_directory() { return directory_; }
  RpcServer& get_rpc_server() { return rpc_server_; }
  ReplicaHost& get_host() { return *host_; }
  StaleDiskDetector& get_stale_disk_detector() { return stale_disk_detector_; }
  ServerId get_server_id() const { return {directory_.get_identity().server_id()}; }
  ClusterId get_cluster_id() const { return {directory_.get_identity().cluster_id()}; }
  DiskVerifier& get_verifier() { return *verifier_; }

  /// Like DataDirectory::accept_incarnation, and also rejects the clients of other clusters.
  Result<void> accept_incarnation(ClusterId cluster_id);
  /// Starts the host. Its replicas wait unless the disk is known to be current. Blocks.
  /// `on_superseded` runs if a peer then shows that another copy of the disk has taken its place.
  Result<void> start_replication(Task on_joined, std::function<void()> on_superseded);
  pb::CheckClaimRequest make_claim() const;
  /// Returns the distinct addresses of the other members of this server's Raft groups.
  std::vector<Address> list_peer_addresses() const;
  /// Returns those, and the other addresses at which its groups list this server. The server from
  /// which the disk was copied may be running there.
  std::vector<Address> list_witness_addresses() const;
  /// Names servers that relay for this one, and to which it relays, although they are no peers.
  void set_relay_addresses(std::vector<Address> addresses);
  /// Also relays to the addresses that `is_tablet_server` accepts, which may have no peer at all.
  void relay_to_tablet_servers(std::function<bool(const Address&)> is_tablet_server) {
    is_tablet_server_ = std::move(is_tablet_server);
  }
  bool is_tablet_server(const Address& address) const {
    return is_tablet_server_ && is_tablet_server_(address);
  }
  /// Continues with a new identity and an empty host. Requires that the host is passive.
  Result<void> replace_identity(std::string_view reason);

 private:
  ServerCore(Environment& environment, ServerOptions options, DataDirectory directory,
             StateMachineFactory& factory);

  Result<void> open_host();
  size_t count_led_masters() const;

  Environment& environment_;
  ServerOptions options_;
  DataDirectory directory_;
  StateMachineFactory& factory_;
  std::vector<Address> relay_addresses_;
  std::function<bool(const Address&)> is_tablet_server_;
  std::function<void()> on_superseded_;
  RpcServer rpc_server_;
  std::unique_ptr<ReplicaHost> host_;
  StaleDiskDetector stale_disk_detector_;
  std::optional<DiskVerifier> verifier_;
  std::unique_ptr<VersionAgent> version_agent_;
};

}  // namespace nyala
