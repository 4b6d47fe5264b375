// Reads one mergeable partial result per server, alone or with the other plans of a ScanBatch.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/scan/partial_result_merger.h"
#include "client/scan/scan_batch.h"

namespace nyala::client_internal {

/// True if the plan probably takes a server so little time that sharing a request pays.
bool is_batchable_plan(const Context& context, const BoundPlan& plan);

class MergedRead final : private BatchedScan {
 public:
  /// `plan` must outlive the read. That of `settings` has `partial_limit` as its limit, if it is
  /// set.
  MergedRead(Context& context, TabletList tablets, const ReadSettings& settings,
             const ScanPlan& plan, std::optional<uint64_t> partial_limit);
  MergedRead(const MergedRead&) = delete;
  ~MergedRead();

  /// `on_done` never runs inside this call, and may destroy the read.
  void start_calls(Callback<void> on_done);
  /// These require that the read has succeeded. See PartialResultMerger for the last.
  Timestamp get_timestamp() const;
  const ScanTiming& get_timing() const { return timing_; }
  void finish_merge(Callback<MergedRows> on_result);

 private:
  const ScanPlan& get_plan() const override { return plan_; }
  void set_final_rows(ColumnBatch rows) override { final_rows_ = std::move(rows); }
  void add_batched_result(const SharedBytes& partial_result) override;
  void finish_batch(const Result<void>& result, const TabletList& omitted_tablets,
                    const ScanTiming& timing, const ScanMetadata& metadata) override;
  void read_alone(const TabletList& tablets);

  Context& context_;
  const TabletList tablets_;
  const ReadSettings settings_;
  const ScanPlan& plan_;
  PartialResultMerger merger_;
  std::optional<ColumnBatch> final_rows_;
  /// The result of merging the batched results so far.
  Result<void> batch_merge_;
  ScanTiming timing_;
  std::shared_ptr<ScanBatch> batch_;
  std::optional<PartialResultRead> calls_;
  Callback<void> on_done_;
};

}  // namespace nyala::client_internal
