// Runs the stages of a DistributedPlan at one snapshot, and merges their result.
#pragma once

#include <memory>

#include "client/exchange/partition_stage_read.h"
#include "client/exchange/stage_planner.h"
#include "client/scan.h"
#include "exec/scan_merger.h"

namespace nyala::client_internal {

/// The stages run one after another. Nothing reaches the caller before the last has ended, so every
/// problem is solved by another attempt: with another plan if there are too many groups or rows for
/// this one, and with the same plan if a server has lost an output.
class DistributedRead {
 public:
  /// Requires options.snapshot. The caller keeps it readable, and applies options.timeout.
  /// `overflow` is what is known of the plan's own aggregation. `on_result` never runs inside this
  /// call, and may destroy the read. After too many attempts, the error is kLimitExceeded.
  DistributedRead(Context& context, DistributedPlan plan, ScanOptions options,
                  StateOverflow overflow, Callback<ColumnBatch> on_result);

  const ExchangeSummary& get_summary() const { return summary_; }

 private:
  void schedule_attempt(Duration delay = {});
  void start_attempt();
  void start_stage();
  StageRequest make_request();
  void start_tablet_stage(Pass pass);
  void finish_stage(const Result<void>& result);
  /// Returns false if it has scheduled another attempt.
  Result<bool> consume_result();
  void handle_failure(Error error);
  void stop_stages();
  void finish_read(Result<ColumnBatch> result);

  Context& context_;
  const DistributedPlan plan_;
  const ScanOptions scan_options_;
  StageOptions stage_options_;
  ExchangeSummary summary_;
  int lost_input_count_ = 0;
  /// See StageRequest.
  bool is_long_ = false;

  /// The current attempt.
  std::vector<Stage> stages_;
  uint32_t pass_index_ = 0;
  size_t stage_index_ = 0;
  /// By stage. Null before it starts, and after its consumer has ended.
  std::vector<std::unique_ptr<StageResult>> results_;
  std::optional<ScanMerger> merger_;
  /// At most one of these two is set.
  std::unique_ptr<Scanner> tablet_stage_;
  std::unique_ptr<PartitionStageRead> partition_stage_;

  Timer attempt_timer_;
  Callback<ColumnBatch> on_result_;
};

}  // namespace nyala::client_internal
