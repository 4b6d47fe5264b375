// Runs a stage that reads tablets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/exchange/stage_result.h"
#include "client/scan_calls.h"

namespace nyala::client_internal {

/// A part of the buckets or partitions.
struct Pass {
  bool contains_partition(uint32_t partition) const { return partition % count == index; }

  uint32_t index = 0;
  uint32_t count = 1;
};

/// As in any FanOut, exactly one response covers each tablet, whichever replica has served it.
class TabletStageRead : public ReadFanOut {
 public:
  /// Reads those of `tablets` that are in `pass`. `request` lacks its scan and its partitions.
  /// `result` must outlive the read, which replaces its parts.
  TabletStageRead(Context& context, const std::vector<RemoteTablet*>& tablets,
                  const ReadSettings& settings, Pass pass, StageRequest request,
                  StageResult& result);

 private:
  using BucketMap = absl::flat_hash_map<TabletId, uint32_t>;

  static BucketMap map_buckets(const ReadSettings& settings);
  static std::vector<RemoteTablet*> select_pass(std::vector<RemoteTablet*> tablets,
                                                const ReadSettings& settings, Pass pass);
  std::vector<uint32_t> list_buckets(std::span<const TabletId> tablet_ids) const;

  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  const BucketMap buckets_;
  StageRequest request_;
  StageResult& result_;
};

}  // namespace nyala::client_internal
