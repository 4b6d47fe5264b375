#include "master/leader_gate.h"

namespace nyala {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);

}  // namespace

void LeaderGate::admit_request(Admission admission, CompletionCallback on_done) {
  if (!replica_.is_leader() || admission == Admission::kBootstrapping) {
    return on_done(check_leadership());
  }
  if (!replica_.get_catalog().is_bootstrapped()) {
    return on_done(make_error(ErrorCode::kUnavailable,
                              "the new cluster is waiting for all of its masters to start"));
  }
  if (admission == Admission::kLeader) return on_done({});
  core_.get_host().confirm_leadership(
      {&kCatalogTabletId, 1}, kConfirmationTimeout,
      [this, on_done = std::move(on_done)](const Result<ReadGrant>& grant) mutable {
        if (grant && grant->refusals.empty()) return on_done(check_leadership());
        on_done(make_error(ErrorCode::kNotLeader, "no majority of the masters is reachable"));
      });
}

Result<void> LeaderGate::check_leadership() const {
  if (replica_.is_leader()) return {};
  return make_error(ErrorCode::kNotLeader, "this master is not the leader");
}

}  // namespace nyala
