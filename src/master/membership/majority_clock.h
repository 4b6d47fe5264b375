// The wall time that a majority of the tablet servers' machines have reached.
// See journal/design/retention.md.
#pragma once

#include "master/coordinator.h"
#include "master/membership/leader_gate.h"
#include "protocol/majority_time_methods.h"

namespace nyala {

/// An older report may stem from a clock that has been corrected since.
inline constexpr Duration kMaxClockReportAge = std::chrono::seconds(10);

/// The result is not ahead while the clocks of at least half of the machines are not. Unlike
/// cluster time, it does not remember a step of a wrong clock. It is 0 unless a majority has a
/// recent report. A machine's time is that of the majority of its servers.
std::chrono::microseconds compute_majority_time(const std::map<ServerId, pb::ServerRecord>& servers,
                                                const ClusterView& view);

/// Thread ownership: the event loop.
class MajorityClockService {
 public:
  /// Registers the handler. The references must outlive this object.
  MajorityClockService(LeaderGate& gate, CatalogReplica& replica, Coordinator& coordinator);

 private:
  void get_majority_time(const pb::GetMajorityTimeRequest& request,
                         Reply<pb::GetMajorityTimeResponse> reply);

  CatalogReplica& replica_;
  Coordinator& coordinator_;
};

}  // namespace nyala
