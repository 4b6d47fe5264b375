#include "master/membership/leader_gate.h"

namespace nyala {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
constexpr Duration kVerificationTimeout = std::chrono::seconds(2);

}  // namespace

void LeaderGate::admit_request(Admission admission, CompletionCallback on_done) {
  const Result<void> admitted = check_admission(admission);
  if (!admitted || admission != Admission::kConfirmedLeader) return on_done(admitted);
  confirm_leadership(std::move(on_done));
}

Result<void> LeaderGate::check_admission(Admission admission) {
  if (admission == Admission::kAnyMaster) return {};
  if (!replica_.is_leader()) {
    const auto status = core_.get_host().get_replica_status(kCatalogTabletId);
    return make_error(ErrorCode::kNotLeader, "{}",
                      status && status->is_waiting
                          ? "this master is waiting for the other masters to show that its disk "
                            "is current: start them, or see `nyala trust-disk`"
                          : "this master is not the leader");
  }
  const Catalog& catalog = replica_.get_catalog();
  if (admission > Admission::kBootstrapping && !catalog.is_bootstrapped()) {
    return make_error(ErrorCode::kUnavailable,
                      "the new cluster is waiting for all of its masters to start");
  }
  if (admission != Admission::kUnverified && is_recovery_pending_) {
    return make_error(ErrorCode::kUnavailable, "this master is recording its recovery");
  }
  const MonotonicTime now = core_.get_environment().get_loop().get_monotonic_time();
  if (!verification_deadline_) verification_deadline_ = now + kVerificationTimeout;
  if (admission > Admission::kUnverified && !is_catalog_verified_ &&
      !catalog.get_servers().empty() && now < *verification_deadline_) {
    return make_error(ErrorCode::kUnavailable, "this master is waiting for a first heartbeat");
  }
  return {};
}

void LeaderGate::confirm_leadership(CompletionCallback on_done) {
  core_.get_host().confirm_leadership(
      {&kCatalogTabletId, 1}, kConfirmationTimeout,
      [this, on_done = std::move(on_done)](const Result<ReadGrant>& grant) mutable {
        if (grant && grant->rejections.empty() && replica_.is_leader()) return on_done({});
        on_done(make_error(ErrorCode::kNotLeader, "no majority of the masters is reachable"));
      });
}

}  // namespace nyala
