// Merges the servers' partial results of one scan, without blocking a shared event loop.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/operation.h"
#include "common/bytes.h"
#include "exec/scan_merger.h"
#include "io/lifetime.h"

namespace nyala::client_internal {

struct Context;

struct MergedRows {
  /// See ScanMerger::plan_next_round. If it is set, `rows` is empty.
  std::optional<ScanPlan> next_plan;
  ColumnBatch rows;
};

/// With Context::offloads_large_results, the executor merges all but the smallest results.
/// Thread ownership: the context's event loop. At most one executor task uses its ScanMerger.
class PartialResultMerger {
 public:
  /// `plan` must outlive the merger. See ScanMerger for `partial_limit`.
  PartialResultMerger(Context& context, const ScanPlan& plan,
                      std::optional<uint64_t> partial_limit);
  PartialResultMerger(const PartialResultMerger&) = delete;
  ~PartialResultMerger();

  /// An error may instead be reported by a later call.
  Result<void> add_partial_result(const SharedBytes& partial_result);
  /// Call it once. `on_result` may run inside this call, and may destroy the merger.
  void finish_merge(Callback<MergedRows> on_result);

 private:
  Result<void> merge_queued_results();
  void start_task();

  Context& context_;
  const ScanPlan& plan_;
  const std::optional<uint64_t> partial_limit_;
  /// Null before the first merge, and while a task has it.
  std::unique_ptr<ScanMerger> merger_;
  bool is_task_running_ = false;
  bool is_offloaded_ = false;
  /// Of queued_results_, in bytes.
  size_t queued_cost_ = 0;
  std::vector<SharedBytes> queued_results_;
  std::optional<Error> error_;
  Callback<MergedRows> on_result_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
