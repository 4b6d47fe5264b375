#include "server/upgrade/upgrade_barrier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/file/reserved_metadata_file.h"
#include "io/resource_errors.h"
#include "protocol/cluster_admin_methods.h"
#include "server/upgrade/version_agent.h"

namespace nyala {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
/// A server that has been unresponsive for this long may have been rolled back.
constexpr Duration kContactTimeout = std::chrono::seconds(1);

/// Returns an empty message for an absent, damaged or newer file, which the server then handles.
template <class Message>
Result<Message> read_message_file(FileSystem& file_system, const std::string& path,
                                  uint32_t max_format_version) {
  Result<Message> message = read_reserved_metadata_file(file_system, path, max_format_version)
                                .and_then(parse_message<Message>);
  return message || is_resource_error(message.error()) ? message : Message();
}

}  // namespace

Result<std::unique_ptr<UpgradeBarrier>> UpgradeBarrier::start_barrier(
    Environment& environment, const ServerOptions& options) {
  FileSystem& file_system = environment.get_file_system();
  const std::string& path = options.data_directory;
  RETURN_IF_ERROR(file_system.create_directories(path));
  const ClusterVersion oldest_version =
      environment.get_version_gate().get_program().supported_versions.oldest;
  ASSIGN_OR_RETURN(const auto identity, read_message_file<pb::ServerIdentity>(
                                            file_system, path + "/identity", oldest_version));
  if (identity.cluster_id() == 0 || identity.min_version() >= oldest_version) return nullptr;
  RETURN_IF_ERROR(file_system.lock_directory(path));
  ASSIGN_OR_RETURN(const auto witness_state, read_message_file<pb::WitnessState>(
                                                 file_system, path + "/witness", oldest_version));
  std::unique_ptr<UpgradeBarrier> barrier(
      new UpgradeBarrier(environment, options, identity, witness_state));
  RETURN_IF_ERROR(barrier->rpc_server_.start_listening(options.listen_address));
  barrier->register_handlers();
  for (const Address& address : barrier->master_addresses_) barrier->poll_server(address);
  for (const pb::Member& server : barrier->tablet_servers_) barrier->poll_server(server.address());
  return barrier;
}

UpgradeBarrier::UpgradeBarrier(Environment& environment, const ServerOptions& options,
                               const pb::ServerIdentity& identity,
                               const pb::WitnessState& witness_state)
    : loop_(environment.get_loop()),
      file_system_(environment.get_file_system()),
      identity_path_(options.data_directory + "/identity"),
      identity_(identity),
      is_master_(identity.role() == pb::ServerIdentity::ROLE_MASTER),
      local_version_(describe_server_version(environment.get_version_gate(), identity)),
      tablet_servers_(witness_state.tablet_servers()),
      master_addresses_(options.master_addresses),
      rpc_server_(environment),
      rpc_client_(environment) {
  for (const Address& address : witness_state.master_addresses()) {
    if (!std::ranges::contains(master_addresses_, address)) master_addresses_.push_back(address);
  }
  std::erase(master_addresses_, options.get_advertised_address());
}

void UpgradeBarrier::register_handlers() {
  rpc_server_.register_handler(
      kExchangeVersionsMethod, PeerRole::kServer,
      [this](const SharedBytes& request, const RpcResponder& responder) {
        if (const auto version = parse_message<pb::ProcessVersion>(request.get_view())) {
          record_tablet_server(*version);
        }
        responder.send_response(local_version_.SerializeAsString());
      });
  rpc_server_.register_handler(
      kForceUpgradeMethod, PeerRole::kAdmin,
      [this](const SharedBytes&, const RpcResponder& responder) {
        spdlog::warn("the operator forces the conversion of the data directory");
        is_released_ = true;
        responder.send_response({});
      });
  for (const RpcMethod method : {kGetClusterStatusMethod.id, kGetVersionStatusMethod.id}) {
    rpc_server_.register_handler(method, PeerRole::kReadOnly,
                                 [this](const SharedBytes&, const RpcResponder& responder) {
                                   responder.send_error({ErrorCode::kUnavailable, describe_wait()});
                                 });
  }
}

void UpgradeBarrier::poll_server(const Address& address) {
  const auto on_response = [this, address](const Result<SharedBytes>& bytes) {
    loop_.start_timer(kPollInterval, [this, address] { poll_server(address); });
    const auto version =
        bytes.transform(&SharedBytes::get_view).and_then(parse_message<pb::ProcessVersion>);
    if (!version) {
      const std::string& message = version.error().message;
      if (std::exchange(errors_[address], message) != message) spdlog::warn("{}", message);
    } else if (!std::ranges::contains(master_addresses_, address)) {
      record_tablet_server(*version);
    } else if (is_upgraded_peer(*version)) {
      master_contact_times_[address] = loop_.get_monotonic_time();
      is_released_ |= version->stored_min_version() >= local_version_.oldest_version();
    }
  };
  rpc_client_.send_call(address, kExchangeVersionsMethod,
                        is_master_ ? "" : local_version_.SerializeAsString(),
                        kVersionExchangeTimeout, on_response);
}

void UpgradeBarrier::record_tablet_server(const pb::ProcessVersion& version) {
  if (!is_upgraded_peer(version)) return;
  tablet_server_contact_times_[{version.server_id()}] = loop_.get_monotonic_time();
}

bool UpgradeBarrier::is_upgraded_peer(const pb::ProcessVersion& version) const {
  // The previous release counts once it has stored its own version.
  return version.cluster_id() == local_version_.cluster_id() &&
         std::max(version.oldest_version(), version.stored_min_version()) >=
             local_version_.oldest_version();
}

bool UpgradeBarrier::is_recent(MonotonicTime contact_time) const {
  return loop_.get_monotonic_time() - contact_time < kContactTimeout;
}

size_t UpgradeBarrier::count_upgraded_masters() const {
  return 1 + std::ranges::count_if(master_contact_times_,
                                   [this](const auto& entry) { return is_recent(entry.second); });
}

size_t UpgradeBarrier::count_upgraded_tablet_servers() const {
  return std::ranges::count_if(tablet_server_contact_times_,
                               [this](const auto& entry) { return is_recent(entry.second); });
}

size_t UpgradeBarrier::count_tablet_servers() const {
  // The masters of 0.3.0 and earlier did not list them.
  return std::max<size_t>(tablet_servers_.size(), 1);
}

bool UpgradeBarrier::is_open() const {
  if (is_released_ || !is_master_) return is_released_;
  return 2 * count_upgraded_masters() > master_addresses_.size() + 1 &&
         2 * count_upgraded_tablet_servers() > count_tablet_servers();
}

Result<void> UpgradeBarrier::convert_directory() {
  identity_.set_min_version(local_version_.oldest_version());
  return write_reserved_metadata_file(file_system_, identity_path_, identity_.min_version(),
                                      identity_.SerializeAsString());
}

std::string UpgradeBarrier::describe_wait() const {
  const std::string condition =
      is_master_
          ? fmt::format("most masters (now {} of {}) and most tablet servers (now {} of {}) run",
                        count_upgraded_masters(), master_addresses_.size() + 1,
                        count_upgraded_tablet_servers(), count_tablet_servers())
          : "the masters have started with";
  return fmt::format(
      "the data directory is from before cluster version {}, and stays unchanged until {} {}: stop "
      "and upgrade every server, or start the earlier release again. For an upgrade without "
      "downtime, run `nyala upgrade finalize` under each release in turn. If servers are lost, see "
      "`nyala upgrade force`",
      local_version_.oldest_version(), condition, local_version_.release());
}

}  // namespace nyala
