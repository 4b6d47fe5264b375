// The latest catalog checkpoint of each baseline, as a part of the masters' replicated state.
#pragma once

#include <vector>

#include "protocol/catalog_checkpoint.pb.h"

namespace nyala {

class CheckpointStore {
 public:
  /// Gateways on machines with different locales have different baselines.
  static constexpr size_t kMaxBaselineCount = 3;

  /// Does nothing if its baseline has a later one. Evicts the baseline that was saved longest ago.
  void add_checkpoint(const pb::CatalogCheckpoint& checkpoint);
  /// Returns null if there is none.
  const pb::CatalogCheckpoint* find_checkpoint(uint64_t baseline_id) const;
  /// In the order in which they were added.
  const std::vector<pb::CatalogCheckpoint>& get_checkpoints() const { return checkpoints_; }

 private:
  std::vector<pb::CatalogCheckpoint> checkpoints_;
};

}  // namespace nyala
