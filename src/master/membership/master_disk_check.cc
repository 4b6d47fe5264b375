#include "master/membership/master_disk_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/heartbeat_methods.h"

namespace nyala {
namespace {

/// A tablet server that has no leading master tries every master within this time.
constexpr Duration kEvidenceTimeout = std::chrono::seconds(3);
constexpr size_t kMaxNamedCount = 10;

ServerId get_sender_id(const pb::HeartbeatRequest& request) { return {request.server_id()}; }

ServerId get_sender_id(const pb::RegisterServerRequest& request) {
  return {request.claim().server_id()};
}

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
      other_master_addresses_(exclude_address(std::move(master_addresses),
                                              core.get_options().get_advertised_address())),
      unreported_tablet_servers_(core.get_stale_disk_detector().get_tablet_servers()),
      self_(std::make_shared<MasterDiskCheck*>(this)) {
  poll_masters();
  start_evidence_timer(kEvidenceTimeout);
  listen_to_tablet_servers(kHeartbeatMethod);
  listen_to_tablet_servers(kRegisterServerMethod);
  for (const RpcMethod method :
       {kGetClusterStatusMethod.id, kListTablesMethod.id, kGetTableMethod.id}) {
    core.get_rpc_server().register_handler(
        method, PeerRole::kReadOnly, [self = self_](const SharedBytes&, RpcResponder responder) {
          const std::string wait = *self == nullptr ? "" : (*self)->describe_wait();
          responder.send_error(
              {ErrorCode::kUnavailable, "this master is " + (wait.empty() ? "starting" : wait)});
        });
  }
}

MasterDiskCheck::~MasterDiskCheck() {
  *self_ = nullptr;
  for (const TimerId timer : {evidence_timer_, poll_timer_}) {
    if (timer) core_.get_environment().get_loop().cancel_timer(timer);
  }
}

void MasterDiskCheck::poll_masters() {
  poll_timer_ =
      core_.get_environment().get_loop().start_timer(kEvidenceTimeout, [this] { poll_masters(); });
  if (poll_ && (poll_->is_disk_stale() || poll_->get_acceptance_count() == 0 ||
                (has_heard_tablet_server_ && !may_majority_be_old()))) {
    return;
  }
  poll_.emplace(core_.get_environment(), core_.make_claim(), other_master_addresses_, on_progress_);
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
        if (*self == nullptr || !request) return;
        (*self)->observe_evidence(get_sender_id(*request), request->master_evidence());
      });
}

void MasterDiskCheck::observe_evidence(ServerId server_id, const pb::MasterEvidence& evidence) {
  // The tablet servers that are newer than this disk get their time as well.
  if (!std::exchange(has_heard_tablet_server_, true)) start_evidence_timer(kEvidenceTimeout);
  const size_t unreported_count = unreported_tablet_servers_.size();
  unreported_tablet_servers_.erase(server_id);
  const StaleDiskDetector& detector = core_.get_stale_disk_detector();
  if (detector.has_timestamp_voters() && detector.get_tablet_servers().contains(server_id) &&
      evidence.has_verified_replica()) {
    verified_voter_ids_.insert(server_id);
  }
  if (2 * verified_voter_ids_.size() > detector.get_tablet_servers().size()) {
    unreported_tablet_servers_.clear();
  }
  if (unreported_tablet_servers_.size() < unreported_count && !evidence_timer_) {
    start_evidence_timer({});
  }
  const bool is_stale =
      std::ranges::any_of(evidence.positions(), [&](const pb::DiskStateReport& known) {
        return known.server_id() == claim_.server_id() &&
               known.wal_position() > claim_.wal_position();
      });
  if (is_stale && !std::exchange(is_rejected_by_tablet_server_, true)) start_evidence_timer({});
}

MasterDiskCheck::CheckResult MasterDiskCheck::get_check_result() const {
  if (poll_->is_disk_stale() || is_rejected_by_tablet_server_) {
    return CheckResult::kStale;
  }
  if (2 * poll_->get_foreign_count() >= count_masters()) return CheckResult::kForeign;
  if (may_majority_be_old() && !has_heard_all_tablet_servers()) return CheckResult::kPending;
  return have_all_masters_accepted() || (has_master_quorum() && has_tablet_server_evidence())
             ? CheckResult::kAccepted
             : CheckResult::kPending;
}

bool MasterDiskCheck::have_all_masters_accepted() const {
  return poll_->get_acceptance_count() == poll_->get_witness_count();
}

bool MasterDiskCheck::may_majority_be_old() const {
  return !core_.get_verifier().is_disk_current() && count_known_voters(core_.get_host()) > 0 &&
         poll_->get_master_count() == 0 && 2 * poll_->get_started_count() < count_masters();
}

bool MasterDiskCheck::has_heard_all_tablet_servers() const {
  return !evidence_timer_ && has_heard_tablet_server_ && unreported_tablet_servers_.empty();
}

bool MasterDiskCheck::awaits_tablet_servers() const {
  return get_check_result() == CheckResult::kPending && may_majority_be_old() &&
         (!has_heard_tablet_server_ || !unreported_tablet_servers_.empty());
}

void MasterDiskCheck::excuse_tablet_servers() {
  has_heard_tablet_server_ = true;
  unreported_tablet_servers_.clear();
  if (!evidence_timer_) start_evidence_timer({});
}

std::string MasterDiskCheck::describe_missing_witnesses() const {
  if (evidence_timer_ || !poll_->has_waited_for_all()) return {};
  if (may_majority_be_old() && !unreported_tablet_servers_.empty()) {
    return fmt::format("the tablet servers at {}",
                       fmt::join(unreported_tablet_servers_ | std::views::values |
                                     std::views::take(kMaxNamedCount),
                                 ", "));
  }
  if (have_all_masters_accepted() || has_master_quorum()) return "a tablet server";
  return core_.get_cluster_id() ? "a majority of the masters" : "all masters";
}

std::string MasterDiskCheck::describe_wait() const {
  const std::string missing = describe_missing_witnesses();
  if (missing.empty() || get_check_result() != CheckResult::kPending) return {};
  return fmt::format("waiting for {} to start{}", missing,
                     awaits_tablet_servers() ? ", or for `nyala trust-disk`" : "");
}

size_t MasterDiskCheck::count_masters() const {
  // The configured addresses may include masters that were removed.
  if (poll_->get_master_count() != 0) return poll_->get_master_count();
  const size_t voter_count = count_known_voters(core_.get_host());
  const bool is_confirmed = !core_.get_stale_disk_detector().get_tablet_servers().empty() &&
                            has_heard_all_tablet_servers();
  if (voter_count > 0 && (core_.get_verifier().is_disk_current() || is_confirmed)) {
    return core_.list_peer_addresses().size() + 1;
  }
  // The configured count matters to an image from the time when the group was still smaller.
  return std::max(core_.get_options().master_addresses.size(), voter_count);
}

bool MasterDiskCheck::has_master_quorum() const {
  // Only an answer from every master shows that no cluster exists.
  return (core_.get_cluster_id() || poll_->get_cluster_id()) && poll_->has_waited_for_all() &&
         2 * (poll_->get_acceptance_count() + 1) > count_masters();
}

bool MasterDiskCheck::has_tablet_server_evidence() const {
  // Without any tablet server a cluster with tables can do nothing, so waiting for one costs
  // nothing. If the other masters have a leader, though, no tablet server comes here.
  return !evidence_timer_ &&
         (has_heard_tablet_server_ || poll_->get_acceptance_count() * 2 > count_masters() ||
          core_.get_stale_disk_detector().get_catalog_version() == 0);
}

void store_master_witnesses(const Catalog& catalog, StaleDiskDetector& detector) {
  std::map<ServerId, Address> witnesses;
  for (const pb::Member& member : catalog.get_timestamp_tablet().membership().members()) {
    if (!member.is_learner()) witnesses[{member.server_id()}] = member.address();
  }
  if (!catalog.is_timestamp_tablet_placed()) {
    for (const auto& [server_id, server] : catalog.get_servers()) {
      if (is_server_permanent(server)) witnesses[server_id] = server.address();
    }
  }
  detector.observe_catalog_version(catalog.get_version());
  detector.set_tablet_servers(std::move(witnesses), catalog.is_timestamp_tablet_placed());
}

size_t count_known_voters(ReplicaHost& host) {
  const std::vector<ReplicaStatus> statuses = host.get_replica_statuses();
  return statuses.empty() ? 0 : statuses.front().configuration.count_voters();
}

}  // namespace nyala
