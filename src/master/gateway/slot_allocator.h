// Divides the concurrency of each resource group among the gateways. Sans-IO.
#pragma once

#include <map>

#include "common/ids.h"
#include "protocol/console.pb.h"

namespace nyala {

/// A slot passes to another gateway only after its holder has reported that it is free. So the
/// gateways that keep reporting never run more of a group's transactions than its limit.
class SlotAllocator {
 public:
  /// The slots of a gateway that is silent for this long are free.
  static constexpr Duration kReportTimeout = std::chrono::seconds(10);
  /// Gateways that compete for a slot take turns at this interval.
  static constexpr Duration kRotationInterval = std::chrono::seconds(4);

  /// Fills group_quotas. Unless `has_all_reports`, other gateways may hold unknown slots.
  void apply_report(MonotonicTime now, const pb::ReportGatewayRequest& report, bool has_all_reports,
                    pb::ReportGatewayResponse& response);

 private:
  struct Gateway {
    MonotonicTime report_time;
    /// By group ID. held_count includes the last quota.
    std::map<uint64_t, pb::GroupSlotUse> uses;
  };

  /// Returns the gateway's max-min fair share of `limit`, plus a part of the unused slots.
  uint32_t compute_share(MonotonicTime now, uint64_t reader_id, uint64_t group_id, uint32_t limit);

  /// By pb::ReportGatewayRequest::reader_id.
  std::map<uint64_t, Gateway> gateways_;
};

}  // namespace nyala
