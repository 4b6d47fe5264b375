#include "server/cluster_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/heartbeat_methods.h"
#include "protocol/master_discovery_methods.h"
#include "server/heartbeat/command_executor.h"
#include "server/identity/start_check.h"
#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// After this long without a master, a Raft peer may accept the claim instead.
constexpr Duration kRegistrationTimeout = 1500ms;
constexpr Duration kRegistrationRetryDelay = 200ms;
constexpr Duration kResignTimeout = 3s;

std::string_view get_host_name(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

/// True if the directory may be a copy whose original still runs in this cluster, and does not look
/// like a rebooted one. Requires that the host is passive.
bool may_be_copy(ServerCore& core) {
  const pb::ServerIdentity& identity = core.get_directory().get_identity();
  const Address& address = core.get_options().get_advertised_address();
  if (core.get_verifier().is_disk_current()) return false;
  // The listening socket then excludes another process.
  if (identity.last_address() == address && core.get_options().listen_address == address) {
    return false;
  }
  // The directory's lock then excludes another process.
  if (identity.last_path() == core.get_directory().get_path() &&
      get_host_name(identity.last_address()) == get_host_name(address)) {
    return false;
  }
  // With other masters, the original belongs to another copy of the cluster.
  const std::vector<Address>& last_masters = core.get_stale_disk_detector().get_master_addresses();
  return last_masters.empty() ||
         std::ranges::find_first_of(last_masters, core.get_options().master_addresses) !=
             last_masters.end();
}

/// True if a process at a former address of this server may commit rows without any peer.
bool may_have_single_voter_elsewhere(ServerCore& core, TabletId timestamp_tablet_id) {
  return std::ranges::any_of(core.get_host().get_replica_statuses(), [&](const auto& status) {
    const Member* member = status.configuration.find_member(core.get_server_id());
    // A passive host reports the first configuration of each log.
    return status.tablet_id != timestamp_tablet_id && !status.configuration.members.empty() &&
           (status.configuration.count_voters() <= 2 || status.has_pending_configuration) &&
           (member == nullptr || member->address != core.get_options().get_advertised_address());
  });
}

/// Starts in three steps: it presents its claim to its Raft peers and the masters, starts the
/// service once they accept it, and sends heartbeats once the masters have accepted it.
class ClusterMemberImpl final : public ClusterMember {
 public:
  ClusterMemberImpl(Environment& environment, const ServerOptions& options,
                    StateMachineFactory& data_factory, TabletService& service)
      : environment_(environment),
        service_(service),
        master_client_(environment, options.master_addresses),
        fence_store_(environment, [this] { heartbeater_->request_heartbeat(); }),
        factory_(environment, data_factory,
                 std::bind_front(&FenceStore::merge_state, &fence_store_),
                 std::bind_front(&FenceStore::get_saved_epoch, &fence_store_)) {}

  Result<void> open_member(ServerOptions options) {
    options.replication.get_timestamp_origin =
        std::bind_front(&FenceStore::get_timestamp_origin, &fence_store_);
    options.replication.admit_timestamp_origin =
        std::bind_front(&FenceStore::admit_timestamp_origin, &fence_store_);
    options.replication.may_lead = std::bind_front(&FenceStore::may_lead, &fence_store_);
    options.replication.on_logged_command = [this](std::string_view payload) {
      if (const auto update = decode_timestamp_state(payload)) fence_store_.merge_state(*update);
    };
    ASSIGN_OR_RETURN(
        core_, ServerCore::open_core(environment_, options, pb::ServerIdentity::ROLE_TABLET_SERVER,
                                     /*is_irreplaceable=*/false, factory_,
                                     std::bind_front(&ClusterMemberImpl::report_tablet, this)));
    RETURN_IF_ERROR(fence_store_.load_file(*core_));
    master_client_.add_addresses(core_->get_stale_disk_detector().get_master_addresses());
    heartbeater_.emplace(*core_, master_client_, service_, fence_store_, [this] {
      claim_ = core_->make_claim();
      send_registration();
    });
    may_be_copy_ = may_be_copy(*core_);
    register_trust_handler(core_->get_rpc_server(),
                           std::bind_front(&ClusterMemberImpl::handle_trust_request, this));
    core_->get_rpc_server().register_handler(
        kListKnownMastersMethod, PeerRole::kReadOnly, [this](SharedBytes, RpcResponder responder) {
          pb::ListMastersResponse response;
          for (const Address& address : master_client_.get_addresses())
            response.add_addresses(address);
          responder.send_response(response.SerializeAsString());
        });
    present_claim();
    return {};
  }

  MasterClient& get_master_client() override { return master_client_; }
  bool is_tablet_server(const Address& address) const override {
    return core_->is_tablet_server(address);
  }
  TimestampMembership& get_timestamp_membership() override { return fence_store_; }

  bool is_ready() const override {
    // The failure of an older server must not stop the cluster once its new servers are ready.
    const bool is_joining =
        core_->get_directory().is_identity_new() && heartbeater_->awaits_timestamp_voters();
    return command_executor_ && !is_joining && core_->get_verifier().has_finished();
  }
  Result<void> check_health() const override {
    RETURN_IF_ERROR(core_->get_host().check_health());
    const std::string& resource = heartbeater_->get_exhausted_resource();
    if (resource.empty()) return {};
    return make_error(ErrorCode::kResourceExhausted,
                      "too little {} for the replicas that repair needs", resource);
  }
  ServerId get_server_id() const override { return core_->get_server_id(); }
  void report_tablet(TabletId tablet_id) override { heartbeater_->report_tablet(tablet_id); }

  void prepare_shutdown(Task on_done) override {
    if (poll_) return on_done();
    core_->get_host().resign_leaderships(kResignTimeout, std::move(on_done));
  }

 private:
  pb::TrustDiskResponse handle_trust_request(bool accepts_data_loss) {
    pb::TrustDiskResponse response;
    if (!awaits_operator_) return response;
    response.set_awaits_only_down_servers(true);
    for (const ReplicaStatus& status : core_->get_host().get_replica_statuses()) {
      response.add_tablet_ids(status.tablet_id.value);
    }
    if (accepts_data_loss) {
      spdlog::warn("the operator states that this server no longer runs at its former address");
      may_be_copy_ = awaits_operator_ = false;
    }
    return response;
  }

  /// `live_address` is that of pb::RegisterServerResponse.
  void present_claim(const Address& live_address = {}) {
    claim_ = core_->make_claim();
    claim_.set_registration_epoch(fence_store_.get_registration_epoch());
    registration_ = RegistrationState::kNotSent;
    std::vector<Address> addresses = core_->list_witness_addresses();
    if (!live_address.empty() && live_address != core_->get_options().get_advertised_address() &&
        !std::ranges::contains(addresses, live_address)) {
      addresses.push_back(live_address);
    }
    poll_.emplace(environment_, claim_, std::move(addresses), [this] { evaluate_claim(); });
  }

  void send_registration() {
    const ServerOptions& options = core_->get_options();
    pb::RegisterServerRequest request;
    request.set_cluster_id(claim_.cluster_id());
    *request.mutable_claim() = claim_.claim();
    request.set_address(options.get_advertised_address());
    request.set_http_address(options.http_address);
    request.set_rack(options.rack);
    request.set_may_be_copy(may_be_copy_);
    request.set_is_takeover(fence_store_.is_takeover_pending());
    request.set_is_disk_unproven(poll_ && !core_->get_verifier().is_disk_current());
    request.set_predecessor_id(core_->get_directory().get_identity().predecessor_id());
    *request.mutable_master_evidence() = fence_store_.make_master_evidence();
    master_client_.send_call(
        kRegisterServerMethod, request, registration_timeout_,
        [this, server_id = get_server_id()](Result<pb::RegisterServerResponse> response) {
          if (server_id == get_server_id()) handle_registration(std::move(response));
        });
  }

  void handle_registration(Result<pb::RegisterServerResponse> response) {
    if (!response) return handle_registration_error(response.error());
    if (response->is_disk_stale()) return handle_stale_disk("refused by the masters");
    if (response->awaits_operator() && may_be_copy_ && !std::exchange(awaits_operator_, true)) {
      spdlog::warn(
          "this directory may be a copy of the server at {}, which does not answer. If that can "
          "never run again, see `nyala trust-disk`",
          response->live_address());
    }
    if (!response->live_address().empty()) return repeat_claim(response->live_address());
    // Once the host runs, its peers see positions beyond the claim.
    if (poll_ && claim_.claim().wal_position() < response->witnessed_wal_position()) {
      return handle_stale_disk("a Raft peer has reported a later position to the masters");
    }
    registration_ = RegistrationState::kAccepted;
    cluster_id_ = {response->cluster_id()};
    next_tablet_id_ = {response->next_tablet_id()};
    retired_ids_ = response->retired_ids();
    if (!poll_) drop_retired_replicas();
    // A server that stays fenced registers again.
    fence_store_.apply_registration(
        *response, /*lifts_fence=*/pending_drop_count_ == 0 && list_retired_replicas().empty());
    if (poll_) return evaluate_claim();
    if (command_executor_) start_heartbeats();
  }

  /// Repeats until the server at `live_address` rejects the claim, or the masters stop hearing it.
  void repeat_claim(const Address& live_address) {
    if (!std::exchange(has_repeated_claim_, true)) {
      spdlog::info("waiting for the end of another process with this server_id at address={}",
                   live_address);
    }
    environment_.get_loop().start_timer(kRegistrationRetryDelay,
                                        [this, live_address, server_id = get_server_id()] {
                                          if (server_id != get_server_id()) return;
                                          poll_ ? present_claim(live_address) : send_registration();
                                        });
  }

  void handle_registration_error(const Error& error) {
    const bool is_rejection =
        error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kPermissionDenied;
    if (is_rejection && poll_) return environment_.abort_process(error);
    if (std::exchange(registration_, RegistrationState::kTimedOut) !=
        RegistrationState::kTimedOut) {
      spdlog::warn("cannot register with the masters: {}", error);
    }
    registration_timeout_ = 10 * kRegistrationTimeout;
    environment_.get_loop().start_timer(kRegistrationRetryDelay,
                                        [this, server_id = get_server_id()] {
                                          if (server_id == get_server_id()) send_registration();
                                        });
    if (poll_) evaluate_claim();
  }

  StartEvidence collect_start_evidence() const {
    const TabletId timestamp_tablet_id{fence_store_.get_timestamp_route().tablet_id()};
    return {.registration = registration_,
            .is_rejected_by_peer = poll_->is_disk_stale(),
            .has_waited_for_peers = poll_->has_waited_for_all(),
            .peer_count = core_->list_peer_addresses().size(),
            .acceptance_count = poll_->get_acceptance_count(),
            .needs_masters =
                !fence_store_.has_loaded_file() || fence_store_.is_fenced() ||
                poll_->is_claimant_fenced() || awaits_operator_ ||
                (may_be_copy_ && may_have_single_voter_elsewhere(*core_, timestamp_tablet_id)),
            .is_disk_suspect = may_be_copy_ || core_->get_verifier().is_disk_contradicted()};
  }

  void evaluate_claim() {
    switch (choose_start_action(collect_start_evidence())) {
      case StartAction::kWait:
        return;
      case StartAction::kRegister:
        registration_ = RegistrationState::kPending;
        return send_registration();
      case StartAction::kStart:
        return start_service();
      case StartAction::kReplaceIdentity:
        return handle_stale_disk("refused by a Raft peer");
    }
  }

  void handle_stale_disk(std::string_view check_result) {
    const std::string reason = fmt::format(
        "the disk is older than what this server has reported: incarnation={} "
        "wal_position={}: {}",
        claim_.claim().incarnation(), claim_.claim().wal_position(), check_result);
    if (!poll_) {
      // The host is running, so only the next process can use the new identity.
      const Result<void> replaced = core_->get_directory().replace_identity();
      return environment_.abort_process(replaced.error_or(Error{ErrorCode::kCorruption, reason}));
    }
    if (const Result<void> replaced = core_->replace_identity(reason); !replaced) {
      return environment_.abort_process(replaced.error());
    }
    may_be_copy_ = awaits_operator_ = false;
    present_claim();
  }

  void start_service() {
    poll_.reset();
    may_be_copy_ = false;
    if (const auto saved = core_->accept_incarnation(cluster_id_); !saved) {
      return environment_.abort_process(saved.error());
    }
    fence_store_.start_saving();
    service_.start_service(core_->get_rpc_server(), core_->get_host());
    const Result<void> started = core_->start_replication(
        [this] { finish_start(); },
        [this] { handle_stale_disk("a Raft peer has run with another copy of this disk"); });
    if (!started) return environment_.abort_process(started.error());
    fence_store_.start_enforcement();
  }

  void start_heartbeats() {
    core_->get_verifier().lower_horizon(next_tablet_id_);
    heartbeater_->start_heartbeats();
  }

  std::vector<TabletId> list_retired_replicas() const {
    std::vector<TabletId> tablet_ids;
    for (const ReplicaStatus& status : core_->get_host().get_replica_statuses()) {
      const uint64_t tablet_id = status.tablet_id.value;
      const auto range = std::ranges::upper_bound(retired_ids_, tablet_id, {}, &pb::IdRange::end);
      if (range != retired_ids_.end() && range->first() <= tablet_id) {
        tablet_ids.push_back(status.tablet_id);
      }
    }
    return tablet_ids;
  }

  /// The drop of a table does not wait for a server that was declared lost, and clients may still
  /// have its routes.
  void drop_retired_replicas() {
    for (const TabletId tablet_id : list_retired_replicas()) {
      ++pending_drop_count_;
      core_->get_host().drop_replica(tablet_id,
                                     [this](const Result<void>&) { --pending_drop_count_; });
    }
  }

  void finish_start() {
    drop_retired_replicas();
    command_executor_.emplace(*core_, service_, fence_store_, *heartbeater_);
    heartbeater_->watch_master_contact();
    if (registration_ == RegistrationState::kAccepted) start_heartbeats();
    spdlog::info("serving: server_id={} cluster_id={}", format_hex_id(get_server_id().value),
                 format_hex_id(core_->get_cluster_id().value));
  }

  Environment& environment_;
  TabletService& service_;
  MasterClient master_client_;
  FenceStore fence_store_;
  TimestampTabletFactory factory_;
  std::unique_ptr<ServerCore> core_;
  /// Fixed before the host starts, so that the masters judge the disk as it was found.
  pb::CheckClaimRequest claim_;
  /// Present until the claim is accepted and the host starts.
  std::optional<WitnessPoll> poll_;
  RegistrationState registration_ = RegistrationState::kPending;
  Duration registration_timeout_ = kRegistrationTimeout;
  ClusterId cluster_id_;
  TabletId next_tablet_id_;
  google::protobuf::RepeatedPtrField<pb::IdRange> retired_ids_;
  /// The calls of drop_replica whose deletion is not durable yet.
  size_t pending_drop_count_ = 0;
  /// See pb::RegisterServerRequest and pb::RegisterServerResponse.
  bool may_be_copy_ = false;
  bool awaits_operator_ = false;
  bool has_repeated_claim_ = false;
  std::optional<Heartbeater> heartbeater_;
  std::optional<CommandExecutor> command_executor_;
};

}  // namespace

Result<std::unique_ptr<ClusterMember>> ClusterMember::start_member(Environment& environment,
                                                                   const ServerOptions& options,
                                                                   StateMachineFactory& factory,
                                                                   TabletService& service) {
  if (options.master_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "master_addresses is empty");
  }
  auto member = std::make_unique<ClusterMemberImpl>(environment, options, factory, service);
  RETURN_IF_ERROR(member->open_member(options));
  return member;
}

}  // namespace nyala
