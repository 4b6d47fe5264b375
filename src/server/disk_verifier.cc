#include "server/disk_verifier.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr TabletId kUnknownHorizon{UINT64_MAX};
constexpr Duration kFirstWarningDelay = 5s;
constexpr Duration kWarningInterval = 1min;
constexpr size_t kMaxLoggedTabletCount = 20;

}  // namespace

DiskVerifier::DiskVerifier(Environment& environment, DataDirectory& directory, ReplicaHost& host,
                           std::shared_ptr<BootRecord> boot_record)
    : environment_(environment),
      directory_(directory),
      host_(host),
      boot_record_(std::move(boot_record)) {}

bool DiskVerifier::is_disk_current() const {
  const uint64_t token = directory_.get_identity().boot_token();
  return token != 0 && (token == boot_record_->token || token == boot_record_->previous_token) &&
         host_.get_wal_position().value >= boot_record_->wal_position;
}

Result<void> DiskVerifier::start_verification(RpcServer& rpc_server) {
  const pb::ServerIdentity& identity = directory_.get_identity();
  const bool is_new = directory_.is_identity_new();
  const bool is_current = is_new || is_disk_current();
  const TabletId horizon = is_new       ? TabletId{}
                           : is_current ? TabletId{identity.verification_horizon()}
                                        : kUnknownHorizon;
  // Each process has its own token, because an image with an unacknowledged tail can reach the
  // position of a later process with other contents. Both are valid while the identity changes.
  const uint64_t token = environment_.get_random().draw_uint64() | 1;
  boot_record_->previous_token = is_current ? identity.boot_token() : 0;
  boot_record_->token = is_current ? token : 0;
  record_wal_position(host_.get_wal_position());
  RETURN_IF_ERROR(directory_.save_verification_state(token, horizon));
  boot_record_->previous_token = 0;

  // On a full disk the ceiling advances while the WAL position does not, so an image can lack it.
  host_.observe_server_timestamp({boot_record_->clock_ceiling});
  host_.set_verification_horizon(horizon);
  if (!is_current) {
    spdlog::info("no boot record shows that the disk is current: asking the other voters");
    host_.begin_verification([this, token] { boot_record_->token = token; });
  }
  rpc_server.register_handler(kTrustDiskMethod.id, kTrustDiskMethod.required_role,
                              std::bind_front(&DiskVerifier::handle_trust_request, this));
  schedule_warning(kFirstWarningDelay);
  return {};
}

bool DiskVerifier::has_finished() {
  return has_finished_ = has_finished_ || list_waiting_tablets().empty();
}

void DiskVerifier::lower_horizon(TabletId next_tablet_id) {
  const pb::ServerIdentity& identity = directory_.get_identity();
  if (next_tablet_id.value >= identity.verification_horizon()) return;
  host_.set_verification_horizon(next_tablet_id);
  // The higher horizon that a failure leaves on the disk is safe.
  const Result<void> saved =
      directory_.save_verification_state(identity.boot_token(), next_tablet_id);
  if (!saved) spdlog::warn("cannot save the verification horizon: {}", saved.error());
}

std::vector<uint64_t> DiskVerifier::list_waiting_tablets() const {
  std::vector<uint64_t> tablet_ids;
  for (const ReplicaStatus& status : host_.get_replica_statuses()) {
    if (status.is_waiting) tablet_ids.push_back(status.tablet_id.value);
  }
  return tablet_ids;
}

void DiskVerifier::handle_trust_request(const SharedBytes& request_bytes, RpcResponder responder) {
  const auto request = parse_message<pb::TrustDiskRequest>(request_bytes.get_view());
  if (!request) return responder.send_error(request.error());
  const std::vector<uint64_t> tablet_ids = list_waiting_tablets();
  if (request->accepts_data_loss() && !tablet_ids.empty()) {
    spdlog::warn("the operator trusts the disk: waiting_replica_count={}", tablet_ids.size());
    lower_horizon({});
    host_.trust_replicas();
  }
  pb::TrustDiskResponse response;
  response.mutable_tablet_ids()->Add(tablet_ids.begin(), tablet_ids.end());
  responder.send_response(response.SerializeAsString());
}

void DiskVerifier::schedule_warning(Duration delay) {
  environment_.get_loop().start_timer(delay, [this] {
    const std::vector<uint64_t> tablet_ids = list_waiting_tablets();
    if (tablet_ids.empty()) return;
    spdlog::warn(
        "{} replicas do not vote until their other voters show that the disk is current: start "
        "those servers, or see `nyala trust-disk`: tablet_ids={}",
        tablet_ids.size(), fmt::join(tablet_ids | std::views::take(kMaxLoggedTabletCount), ","));
    schedule_warning(kWarningInterval);
  });
}

}  // namespace nyala
