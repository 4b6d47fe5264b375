// The tablets in each order by which maintenance_policy.h chooses.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "tserver/maintenance/maintenance_policy.h"

namespace nyala {

/// Every method takes logarithmic time per tablet that it is given or returns.
class MaintenanceRanking {
 public:
  /// Adds or moves the tablet. It is in no order by which it could not be chosen.
  void set_tablet(TabletId tablet_id, const MaintenanceCandidate& candidate, double flush_score);
  /// Removes and returns up to `count` further tablets from the start of each order.
  std::vector<TabletId> take_first_tablets(size_t count);
  /// The sum over the ranked tablets.
  uint64_t get_unflushed_bytes() const { return unflushed_bytes_; }

 private:
  enum Order : uint8_t {
    kUnflushedBytes,
    kBufferBytes,
    kFlushScore,
    kCompactionScore,
    kOrderCount
  };
  /// 0 if the tablet is not in that order.
  using Scores = std::array<double, kOrderCount>;

  void remove_tablet(TabletId tablet_id);

  absl::flat_hash_map<TabletId, Scores> scores_;
  std::array<absl::btree_set<std::pair<double, TabletId>, std::greater<>>, kOrderCount> orders_;
  uint64_t unflushed_bytes_ = 0;
};

}  // namespace nyala
