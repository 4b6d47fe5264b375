// The request that scans the same tablets at one snapshot for several plans.
#pragma once

#include <optional>
#include <vector>

#include "common/feature.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr Feature kScanBatchFeature{.version = 7, .name = "batched scans"};

/// Takes a ScanRequest with SnapshotMode::kAtTimestamp whose `plan` is a BatchedPlans, and returns
/// a ScanResponse whose `partial_result` is a BatchedResults. Requires PeerRole::kReadOnly.
inline constexpr RpcMethod kScanBatchMethod{180};

inline constexpr size_t kMaxBatchedPlanCount = 128;

struct BatchedPlans {
  /// From 1 to kMaxBatchedPlanCount encoded ScanPlans.
  std::vector<SharedBytes> plans;
};

struct BatchedResults {
  /// One per plan, each over all covered tablets. The server omits that of a plan which fails, or
  /// needs so much time or space that it would delay the others. The client sends it again alone.
  std::vector<std::optional<SharedBytes>> partial_results;
};

}  // namespace nyala
