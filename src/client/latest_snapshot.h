// The first step of a read of the latest snapshot: every leader confirms and reports its clock.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/fan_out.h"
#include "client/scan.h"

namespace nyala::client_internal {

class LeaderConfirmation : public FanOut {
 public:
  LeaderConfirmation(Context& context, TabletSet tablets, Duration retry_timeout);

  /// Once the fan-out has succeeded, covers every earlier acknowledged write to its tablets.
  Timestamp get_timestamp() const { return timestamp_; }
  Snapshot make_snapshot() const;

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  Timestamp timestamp_;
};

/// Client::get_latest_snapshot. Starts again if a table's tablets are replaced meanwhile.
class LatestSnapshotOperation {
 public:
  LatestSnapshotOperation(Context& context, std::span<const SnapshotTarget> targets,
                          Callback<Snapshot> on_result);

 private:
  struct Target {
    TableHandle table;
    std::optional<ScanPlan> plan;
  };

  Result<TabletSet> select_all_tablets();
  void start_confirmation();

  Context& context_;
  std::vector<Target> targets_;
  Callback<Snapshot> on_result_;
  std::unique_ptr<LeaderConfirmation> confirmation_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
