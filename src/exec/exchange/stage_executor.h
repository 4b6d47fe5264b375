// A server's share of one stage of a distributed plan. It does no I/O.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "exec/exchange/join_cursor.h"
#include "exec/exchange/parallel_work.h"
#include "exec/scan_executor.h"

namespace nyala::exec {

/// Some rows of one tablet.
struct StageMorsel {
  std::function<std::unique_ptr<BlockCursor>()> open_cursor;
  /// Receives each error that may have come from the cursor.
  std::function<void(const Error&)> report_error;
};

/// One partition of the stage's source, or the morsels of the tablets of one bucket.
struct StageUnit {
  uint32_t partition = 0;
  std::vector<StageMorsel> morsels;
};

/// The first worker builds the tables of the joins that are not partitioned. A worker that claims a
/// unit builds the others for it, and then shares its morsels with the workers that have no unit.
class StageExecutor final : public ParallelWork {
 public:
  /// Requires a stage that is valid for table_schema, and StagePlan::get_input_count inputs.
  /// memory_limit_bytes applies to the state of each worker.
  StageExecutor(StagePlan stage, const Schema& table_schema, std::vector<StageInput> inputs,
                std::vector<StageUnit> units, RunSink add_run, size_t memory_limit_bytes);

  std::unique_ptr<Worker> create_worker() override;
  size_t count_unclaimed_tasks() const override;

  const StagePlan& get_stage() const { return stage_; }
  /// Returns the merged state of StagePlan::plan, without the rows that add_run has received.
  /// Requires that the work is complete.
  ScanExecutor& get_merged_state() { return *merged_state_; }

 private:
  class StageWorker;

  struct StartedUnit {
    const StageUnit& source;
    /// One per join.
    std::vector<std::shared_ptr<JoinTable>> tables;
    size_t next_morsel_index = 0;  ///< Guarded by mutex_.
  };

  PartitionData find_build_data(size_t join_index, uint32_t partition) const;
  /// Returns a unit whose tables are yet to be built, or null if all have been claimed.
  std::shared_ptr<StartedUnit> claim_unit();
  void share_morsels(const std::shared_ptr<StartedUnit>& unit);
  /// These two return null if no morsel is left.
  const StageMorsel* claim_morsel(StartedUnit& unit);
  std::shared_ptr<StartedUnit> find_shared_unit();
  Result<void> merge_state(ScanExecutor state);

  const StagePlan stage_;
  const std::vector<StageInput> inputs_;
  const std::vector<StageUnit> units_;
  const RunSink add_run_;
  const size_t memory_limit_bytes_;
  /// The columns of the source, and those that the joins return.
  Schema schema_;
  std::shared_ptr<const CompiledPlan> plan_;
  std::shared_ptr<const CompiledPlan> aggregation_;
  std::deque<CompiledJoin> joins_;
  /// One per join, and null for a partitioned one.
  std::vector<std::shared_ptr<JoinTable>> common_tables_;
  std::atomic<bool> has_common_tables_ = false;

  std::atomic<size_t> next_unit_index_ = 0;
  std::atomic<size_t> shared_morsel_count_ = 0;
  std::mutex mutex_;
  /// Those with unclaimed morsels. This and merged_state_ are guarded by mutex_.
  std::vector<std::shared_ptr<StartedUnit>> shared_units_;
  std::optional<ScanExecutor> merged_state_;
};

}  // namespace nyala::exec
