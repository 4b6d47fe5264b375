#include "server/identity/disk_verifier.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstWarningDelay = 5s;
constexpr Duration kWarningInterval = 1min;
constexpr size_t kMaxLoggedTabletCount = 20;

}  // namespace

DiskVerifier::DiskVerifier(Environment& environment, DataDirectory& directory, ReplicaHost& host,
                           std::shared_ptr<BootRecord> boot_record)
    : environment_(environment),
      directory_(directory),
      host_(host),
      boot_record_(std::move(boot_record)),
      check_(*boot_record_, directory.get_identity(), directory.is_identity_new(),
             host.get_wal_position().value) {}

Result<void> DiskVerifier::save_lost_writes() {
  if (!check_.is_behind_boot_record()) return {};
  spdlog::error("the disk has lost writes since this machine's boot: wal_position={} expected={}",
                host_.get_wal_position(), boot_record_->wal_position.load());
  return directory_.update_identity(
      [](pb::ServerIdentity& stored) { stored.set_has_lost_writes(true); });
}

Result<void> DiskVerifier::start_verification(RpcServer& rpc_server, const Address& address) {
  check_.begin_start(environment_.get_random().draw_uint64());
  RETURN_IF_ERROR(directory_.update_identity([&](pb::ServerIdentity& stored) {
    check_.update_identity(stored);
    stored.set_last_path(directory_.get_path());
    stored.set_last_address(address);
  }));
  check_.handle_saved_identity();

  // On a full disk the clock upper bound advances while the WAL position does not, so an image can
  // lack it.
  host_.observe_server_timestamp({boot_record_->clock_upper_bound});
  apply_horizons();
  if (!check_.is_current()) {
    spdlog::info("no boot record shows that the disk is current: asking the other voters");
    host_.begin_verification(directory_.get_identity().has_lost_writes(),
                             [this] { handle_marked_replicas(); });
  }
  register_trust_handler(rpc_server, std::bind_front(&DiskVerifier::handle_trust_request, this));
  schedule_warning(kFirstWarningDelay);
  return {};
}

void DiskVerifier::handle_marked_replicas() {
  check_.handle_marked_replicas();
  if (!directory_.get_identity().has_lost_writes()) return;
  // After a failure, the next start refutes the replicas again.
  const Result<void> saved = directory_.update_identity(
      [](pb::ServerIdentity& stored) { stored.clear_has_lost_writes(); });
  if (!saved) spdlog::warn("cannot save the identity: {}", saved.error());
}

void DiskVerifier::apply_horizons() {
  const pb::ServerIdentity& identity = directory_.get_identity();
  host_.set_verification_horizon({identity.verification_horizon()},
                                 {identity.lost_write_horizon()});
}

bool DiskVerifier::has_finished() {
  return has_finished_ = has_finished_ || list_waiting_tablets().empty();
}

void DiskVerifier::lower_horizon(TabletId next_tablet_id) {
  if (next_tablet_id.value >= directory_.get_identity().verification_horizon()) return;
  // The higher horizon that a failure leaves on the disk is safe.
  const Result<void> saved = directory_.update_identity([&](pb::ServerIdentity& stored) {
    stored.set_verification_horizon(next_tablet_id.value);
    stored.set_lost_write_horizon(std::min(stored.lost_write_horizon(), next_tablet_id.value));
  });
  apply_horizons();
  if (!saved) spdlog::warn("cannot save the verification horizon: {}", saved.error());
}

std::vector<uint64_t> DiskVerifier::list_waiting_tablets() const {
  std::vector<uint64_t> tablet_ids;
  for (const ReplicaStatus& status : host_.get_replica_statuses()) {
    if (status.is_waiting) tablet_ids.push_back(status.tablet_id.value);
  }
  return tablet_ids;
}

pb::TrustDiskResponse DiskVerifier::handle_trust_request(bool accepts_data_loss) {
  const std::vector<uint64_t> tablet_ids = list_waiting_tablets();
  pb::TrustDiskResponse response;
  response.set_awaits_only_down_servers(std::ranges::all_of(
      host_.get_replica_statuses(),
      [](const ReplicaStatus& status) { return !status.is_waiting || status.awaits_down_member; }));
  if (accepts_data_loss && !tablet_ids.empty()) {
    spdlog::warn("the operator trusts the disk: waiting_replica_count={}", tablet_ids.size());
    lower_horizon({});
    host_.trust_replicas();
  }
  response.mutable_tablet_ids()->Add(tablet_ids.begin(), tablet_ids.end());
  return response;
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
