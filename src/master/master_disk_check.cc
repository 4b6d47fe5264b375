#include "master/master_disk_check.h"

#include <algorithm>

namespace nyala {
namespace {

/// A tablet server that has no leading master tries every master within this time.
constexpr Duration kEvidenceTimeout = std::chrono::seconds(3);

std::vector<Address> exclude_address(std::vector<Address> addresses, const Address& excluded) {
  std::erase(addresses, excluded);
  return addresses;
}

}  // namespace

MasterDiskCheck::MasterDiskCheck(ServerCore& core, std::vector<Address> master_addresses,
                                 std::function<void()> on_progress)
    : core_(core),
      on_progress_(std::move(on_progress)),
      claim_(core.make_claim().claim()),
      poll_(
          core.get_environment(), core.make_claim(),
          exclude_address(std::move(master_addresses), core.get_options().get_advertised_address()),
          on_progress_),
      self_(std::make_shared<MasterDiskCheck*>(this)) {
  start_evidence_timer(kEvidenceTimeout);
  listen_to_tablet_servers(kHeartbeatMethod);
  listen_to_tablet_servers(kRegisterServerMethod);
}

MasterDiskCheck::~MasterDiskCheck() {
  *self_ = nullptr;
  if (evidence_timer_) core_.get_environment().get_loop().cancel_timer(evidence_timer_);
}

void MasterDiskCheck::start_evidence_timer(Duration delay) {
  EventLoop& loop = core_.get_environment().get_loop();
  if (evidence_timer_) loop.cancel_timer(evidence_timer_);
  evidence_timer_ = loop.start_timer(delay, [this, on_progress = on_progress_] {
    evidence_timer_ = {};
    on_progress();
  });
}

template <class Request, class Response>
void MasterDiskCheck::listen_to_tablet_servers(ProtobufMethod<Request, Response> method) {
  core_.get_rpc_server().register_handler(
      method.id, method.required_role, [self = self_](SharedBytes bytes, RpcResponder responder) {
        responder.send_error({ErrorCode::kNotLeader, "this master is starting"});
        const auto request = parse_message<Request>(bytes.get_view());
        if (*self != nullptr && request) (*self)->observe_positions(request->master_positions());
      });
}

void MasterDiskCheck::observe_positions(const ClaimList& positions) {
  // The first tablet server may have been down too, so the others get their time as well.
  if (!std::exchange(has_heard_tablet_server_, true)) start_evidence_timer(kEvidenceTimeout);
  const bool is_outdated = std::ranges::any_of(positions, [&](const pb::IncarnationClaim& known) {
    return known.server_id() == claim_.server_id() && known.wal_position() > claim_.wal_position();
  });
  if (is_outdated && !std::exchange(is_refused_by_tablet_server_, true)) start_evidence_timer({});
}

MasterDiskCheck::Verdict MasterDiskCheck::get_verdict() const {
  if (poll_.is_disk_outdated() || is_refused_by_tablet_server_) {
    return Verdict::kOutdated;
  }
  if (2 * poll_.get_foreign_count() >= count_masters()) return Verdict::kForeign;
  const bool may_all_be_old = !core_.get_verifier().is_disk_current() &&
                              !poll_.has_started_witness() &&
                              count_known_voters(core_.get_host()) > 0;
  if (may_all_be_old && (evidence_timer_ || !has_heard_tablet_server_)) return Verdict::kPending;
  return have_all_masters_accepted() || (has_master_quorum() && has_tablet_server_evidence())
             ? Verdict::kAccepted
             : Verdict::kPending;
}

bool MasterDiskCheck::have_all_masters_accepted() const {
  return poll_.get_acceptance_count() == poll_.get_witness_count();
}

bool MasterDiskCheck::has_expired() const {
  return !evidence_timer_ && !has_heard_tablet_server_ && poll_.get_acceptance_count() > 0;
}

std::string_view MasterDiskCheck::describe_missing_witnesses() const {
  if (evidence_timer_) return {};
  if (have_all_masters_accepted() || has_master_quorum()) return "a tablet server";
  return core_.get_cluster_id() ? "a majority of the masters" : "all masters";
}

size_t MasterDiskCheck::count_masters() const {
  // The configured addresses may include masters that were removed.
  if (poll_.get_master_count() != 0) return poll_.get_master_count();
  // The configured count matters to an image from the time when the group was still smaller.
  return std::max(core_.get_options().master_addresses.size(),
                  count_known_voters(core_.get_host()));
}

bool MasterDiskCheck::has_master_quorum() const {
  // Only an answer from every master shows that no cluster exists.
  return (core_.get_cluster_id() || poll_.get_cluster_id()) && poll_.has_waited_for_all() &&
         2 * (poll_.get_acceptance_count() + 1) > count_masters();
}

bool MasterDiskCheck::has_tablet_server_evidence() const {
  // Without any tablet server a cluster with tables can do nothing, so waiting for one costs
  // nothing. If the other masters have a leader, though, no tablet server comes here.
  return !evidence_timer_ &&
         (has_heard_tablet_server_ || poll_.get_acceptance_count() * 2 > count_masters() ||
          core_.get_witness().get_catalog_version() == 0);
}

size_t count_known_voters(ReplicaHost& host) {
  const std::vector<ReplicaStatus> statuses = host.get_replica_statuses();
  return statuses.empty() ? 0 : statuses.front().configuration.count_voters();
}

}  // namespace nyala
