#include "server/identity/stale_disk_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/file/reserved_metadata_file.h"
#include "io/resource_errors.h"
#include "protocol/fence_record.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr RpcMethod kCheckClaimMethod{251};
/// A one-way pb::DiskStateReport with the recipient's ID and its rejected disk generation.
constexpr RpcMethod kRejectDiskGenerationMethod{253};
/// A one-way pb::WitnessState whose claims have only IDs and disk generations.
constexpr RpcMethod kShareDiskGenerationsMethod{254};
constexpr uint32_t kDetectorFileFormatVersion = 1;
constexpr Duration kSaveInterval = 2s;
constexpr Duration kGracePeriod = 1s;
constexpr Duration kClaimTimeout = 5s;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

StaleDiskDetector::StaleDiskDetector(Environment& environment, RpcServer& rpc_server,
                                     std::string path, Callbacks callbacks)
    : environment_(environment),
      path_(std::move(path)),
      callbacks_(std::move(callbacks)),
      rpc_client_(environment) {
  const Result<pb::WitnessState> state =
      read_reserved_metadata_file(environment.get_file_system(), path_, kDetectorFileFormatVersion)
          .and_then(parse_message<pb::WitnessState>);
  if (state) {
    check_ = PeerDiskCheck(state->claims());
    has_loaded_state_ = true;
    catalog_version_ = state->catalog_version();
    recovery_count_ = state->recovery_count();
    master_positions_ = state->master_positions();
    master_addresses_.assign(state->master_addresses().begin(), state->master_addresses().end());
    for (const pb::Member& server : state->tablet_servers()) {
      tablet_servers_[{server.server_id()}] = server.address();
    }
    has_timestamp_voters_ = state->has_timestamp_voters();
  } else if (is_resource_error(state.error())) {
    // The state may be intact, and an empty one would accept an old disk.
    environment.abort_process(add_context(state.error(), "read the witness state").error());
  } else if (state.error().code != ErrorCode::kNotFound) {
    spdlog::warn("discarding the witness state: {}", state.error());
  }
  rpc_server.register_handler(kCheckClaimMethod, PeerRole::kServer,
                              std::bind_front(&StaleDiskDetector::handle_claim, this));
  rpc_server.register_handler(
      kRejectDiskGenerationMethod, PeerRole::kServer,
      std::bind_front(&StaleDiskDetector::handle_disk_generation_rejection, this));
  rpc_server.register_handler(
      kShareDiskGenerationsMethod, PeerRole::kServer,
      std::bind_front(&StaleDiskDetector::handle_shared_disk_generations, this));
  // The first save creates the reserve file, without which a full disk could store no disk
  // generation.
  is_dirty_ = !state;
  environment_.get_loop().start_timer(state ? kSaveInterval : Duration(),
                                      [this] { run_periodic_save(); });
}

DiskGenerationCheckResult StaleDiskDetector::admit_disk_generation(ServerId server_id,
                                                                   uint64_t disk_generation,
                                                                   std::string_view address) {
  const uint64_t previous_generation = get_disk_generation(server_id);
  const DiskGenerationCheckResult result = check_.admit_disk_generation(server_id, disk_generation);
  if (get_disk_generation(server_id) != previous_generation) {
    is_dirty_ = true;
    start_save();
  } else if (result == DiskGenerationCheckResult::kStale && !address.empty()) {
    pb::DiskStateReport rejected = check_.get_report(server_id);
    rejected.set_disk_generation(disk_generation);
    rpc_client_.send_message(Address(address), kRejectDiskGenerationMethod,
                             rejected.SerializeAsString());
  }
  return result;
}

void StaleDiskDetector::handle_disk_generation_rejection(const SharedBytes& claim_bytes,
                                                         const RpcResponder&) const {
  const auto claim = parse_message<pb::DiskStateReport>(claim_bytes.get_view());
  const pb::ServerIdentity& identity = callbacks_.get_identity();
  if (claim && claim->server_id() == identity.server_id() &&
      claim->disk_generation() == identity.disk_generation() &&
      identity.is_incarnation_accepted()) {
    callbacks_.on_disk_generation_rejection();
  }
}

void StaleDiskDetector::share_disk_generations() {
  const std::vector<PeerStatus> peers = callbacks_.get_peers();
  pb::WitnessState shared;
  for (const PeerStatus& peer : peers) {
    const uint64_t disk_generation = check_.get_durable_disk_generation(peer.server_id);
    if (peer.is_alive || !peer.shares_group || disk_generation == 0) continue;
    pb::DiskStateReport& claim = *shared.add_claims();
    claim.set_server_id(peer.server_id.value);
    claim.set_disk_generation(disk_generation);
  }
  if (shared.claims().empty()) return;
  for (const PeerStatus& peer : peers) {
    if (peer.is_alive && peer.shares_group) {
      rpc_client_.send_message(peer.address, kShareDiskGenerationsMethod,
                               shared.SerializeAsString());
    }
  }
}

void StaleDiskDetector::handle_shared_disk_generations(const SharedBytes& state_bytes,
                                                       const RpcResponder&) {
  const auto shared = parse_message<pb::WitnessState>(state_bytes.get_view());
  if (!shared) return;
  for (const pb::DiskStateReport& claim : shared->claims()) {
    admit_disk_generation({claim.server_id()}, claim.disk_generation(), {});
  }
}

void StaleDiskDetector::observe_catalog_version(uint64_t catalog_version) {
  if (catalog_version <= catalog_version_) return;
  catalog_version_ = catalog_version;
  is_dirty_ = true;
}

void StaleDiskDetector::set_recovery_count(uint64_t recovery_count) {
  if (std::exchange(recovery_count_, recovery_count) == recovery_count) return;
  is_dirty_ = is_save_urgent_ = true;
  start_save();
}

void StaleDiskDetector::set_master_addresses(std::vector<Address> addresses) {
  if (addresses == master_addresses_) return;
  master_addresses_ = std::move(addresses);
  is_dirty_ = true;
}

void StaleDiskDetector::observe_master_positions(ClaimList positions) {
  for (pb::DiskStateReport& position : positions) {
    const auto known =
        std::ranges::find(master_positions_, position.server_id(), &pb::DiskStateReport::server_id);
    if (known == master_positions_.end() || known->wal_position() < position.wal_position()) {
      is_dirty_ = true;
    } else {
      position = *known;
    }
  }
  master_positions_ = std::move(positions);
}

void StaleDiskDetector::set_tablet_servers(std::map<ServerId, Address> tablet_servers,
                                           bool are_timestamp_voters) {
  if (tablet_servers == tablet_servers_ && are_timestamp_voters == has_timestamp_voters_) return;
  tablet_servers_ = std::move(tablet_servers);
  has_timestamp_voters_ = are_timestamp_voters;
  is_dirty_ = is_save_urgent_ = true;
  start_save();
}

void StaleDiskDetector::handle_claim(const SharedBytes& request_bytes, RpcResponder responder) {
  const auto request = parse_message<pb::CheckClaimRequest>(request_bytes.get_view());
  if (!request) return responder.send_error(request.error());
  collect_peer_positions();
  pb::CheckClaimResponse response;
  const pb::ServerIdentity& identity = callbacks_.get_identity();
  response.set_cluster_id(identity.cluster_id());
  response.set_has_started(identity.is_incarnation_accepted());
  response.set_has_data(identity.cluster_id() != 0 || callbacks_.has_data());
  const bool is_own_copy =
      response.has_started() && request->claim().server_id() == identity.server_id();
  // The catalog chooses between two copies of a tablet server: peers that each kept the first token
  // could reject both.
  const bool compares_tokens = identity.role() != pb::ServerIdentity::ROLE_TABLET_SERVER;
  response.set_is_disk_stale(is_own_copy || check_.is_stale(request->claim(), compares_tokens));
  if (response.is_disk_stale()) return responder.send_response(response.SerializeAsString());
  // Storing the claim of a copy would outdate the next start of its running original.
  if (std::ranges::any_of(callbacks_.get_peers(), [&](const PeerStatus& peer) {
        return peer.is_alive && peer.server_id.value == request->claim().server_id();
      })) {
    return responder.send_error(
        {ErrorCode::kUnavailable, "a peer with the claimed server_id is still up"});
  }
  response.set_master_count(callbacks_.count_led_masters());
  response.set_is_claimant_fenced(
      request->registration_epoch() <
      get_min_registration_epoch(*fence_record_, {request->claim().server_id()}));
  check_.record_claim(request->claim());
  is_dirty_ = true;
  pending_responses_.emplace_back(std::move(responder), response.SerializeAsString());
  start_save();
}

void StaleDiskDetector::collect_peer_positions() {
  for (const PeerStatus& peer : callbacks_.get_peers()) {
    is_dirty_ |= check_.record_wal_position(peer.server_id, peer.wal_position.value);
  }
}

void StaleDiskDetector::run_periodic_save() {
  collect_peer_positions();
  share_disk_generations();
  start_save();
  environment_.get_loop().start_timer(kSaveInterval, [this] { run_periodic_save(); });
}

void StaleDiskDetector::start_save() {
  if (is_saving_ || !is_dirty_) return;
  is_saving_ = true;
  is_dirty_ = is_save_urgent_ = false;
  const TaskPriority priority =
      pending_responses_.empty() ? TaskPriority::kLongScan : TaskPriority::kWrite;
  pb::WitnessState state;
  *state.mutable_claims() = check_.get_state();
  state.set_catalog_version(catalog_version_);
  state.set_recovery_count(recovery_count_);
  *state.mutable_master_positions() = master_positions_;
  state.mutable_master_addresses()->Add(master_addresses_.begin(), master_addresses_.end());
  for (const auto& [server_id, address] : tablet_servers_) {
    pb::Member& server = *state.add_tablet_servers();
    server.set_server_id(server_id.value);
    server.set_address(address);
  }
  state.set_has_timestamp_voters(has_timestamp_voters_);
  auto finish_save =
      [this, state, responses = std::exchange(pending_responses_, {})](const Result<void>& saved) {
        if (saved) check_.handle_saved_state(state.claims());
        if (!saved) spdlog::warn("cannot save the witness state: {}", saved.error());
        is_saving_ = false;
        is_dirty_ |= !saved;
        for (const auto& [responder, response] : responses) {
          saved ? responder.send_response(response) : responder.send_error(saved.error());
        }
        if (!pending_responses_.empty() || is_save_urgent_ ||
            (saved && check_.has_unsaved_disk_generation())) {
          start_save();
        }
      };
  environment_.get_executor().submit_task(
      priority,
      [this, contents = state.SerializeAsString(), finish_save = std::move(finish_save)]() mutable {
        Result<void> saved = write_reserved_metadata_file(environment_.get_file_system(), path_,
                                                          kDetectorFileFormatVersion, contents);
        environment_.get_loop().post_task(std::bind_front(std::move(finish_save), saved));
      });
}

WitnessPoll::WitnessPoll(Environment& environment, const pb::CheckClaimRequest& request,
                         std::vector<Address> addresses, std::function<void()> on_progress)
    : loop_(environment.get_loop()),
      rpc_client_(environment),
      request_(request.SerializeAsString()),
      claimed_cluster_id_{request.cluster_id()},
      addresses_(std::move(addresses)),
      on_progress_(std::move(on_progress)),
      retry_timers_(addresses_.size()) {
  rpc_client_.enable_relays([this](const Address&) { return addresses_; });
  grace_timer_ = loop_.start_timer(kGracePeriod, [this] {
    grace_timer_ = {};
    report_progress();
  });
  for (size_t index = 0; index < addresses_.size(); ++index) send_claim(index);
  report_progress();
}

WitnessPoll::~WitnessPoll() {
  retry_timers_.insert(retry_timers_.end(), {grace_timer_, progress_timer_});
  for (const TimerId timer : retry_timers_) {
    if (timer) loop_.cancel_timer(timer);
  }
}

bool WitnessPoll::has_waited_for_all() const {
  return !grace_timer_ || acceptance_count_ + foreign_count_ == addresses_.size();
}

void WitnessPoll::send_claim(size_t index) {
  rpc_client_.send_call(addresses_[index], kCheckClaimMethod, request_, kClaimTimeout,
                        std::bind_front(&WitnessPoll::handle_response, this, index));
}

void WitnessPoll::handle_response(size_t index, Result<SharedBytes> response_bytes) {
  const auto response = response_bytes.and_then([](const SharedBytes& bytes) {
    return parse_message<pb::CheckClaimResponse>(bytes.get_view());
  });
  if (!response) {
    const Duration delay = grace_timer_ ? kRetryDelay : 10 * kRetryDelay;
    retry_timers_[index] = loop_.start_timer(delay, [this, index] { send_claim(index); });
    return;
  }
  const ClusterId cluster_id{response->cluster_id()};
  if (cluster_id && claimed_cluster_id_ && cluster_id != claimed_cluster_id_) {
    ++foreign_count_;
  } else if (response->is_disk_stale()) {
    is_disk_stale_ = true;
  } else {
    ++acceptance_count_;
    started_count_ += response->has_started();
    is_claimant_fenced_ |= response->is_claimant_fenced();
    has_witness_with_data_ |= response->has_data();
    master_count_ = std::max<size_t>(master_count_, response->master_count());
    if (cluster_id) cluster_id_ = cluster_id;
  }
  report_progress();
}

void WitnessPoll::report_progress() {
  if (progress_timer_) return;
  // A timer of its own, so that the callback does not destroy rpc_client_ inside an RPC callback.
  progress_timer_ = loop_.start_timer({}, [this, on_progress = on_progress_] {
    progress_timer_ = {};
    on_progress();
  });
}

}  // namespace nyala
