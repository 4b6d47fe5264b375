// The server's side of a scan: evaluates a plan over blocks and produces a partial result.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <string>

#include "common/data/column_batch.h"
#include "common/data/schema.h"
#include "common/result.h"
#include "exec/aggregate/group_pruning.h"
#include "exec/block_cursor.h"
#include "exec/scan_plan.h"

namespace nyala {

namespace exec {
class AggregationState;
}  // namespace exec

/// Immutable, and shared by the executors of one request.
struct CompiledPlan;

/// Validates an untrusted plan against `schema` and compiles it. The result also serves tablets
/// with another schema version, provided that they have the referenced columns.
Result<std::shared_ptr<const CompiledPlan>> compile_scan_plan(ScanPlan plan, const Schema& schema);

const ScanPlan& get_scan_plan(const CompiledPlan& compiled_plan);

/// True if the plan looks for the greatest values. Times and counters grow with insertion, so it
/// then skips more blocks if the cursors start with the newest rows.
bool prefers_descending_order(const ScanPlan& plan);

enum class ScanProgress : uint8_t {
  kPaused,        ///< max_block_count was reached. Call again with the same cursor.
  kCursorEnded,   ///< Continue with the next cursor.
  kLimitReached,  ///< No further row of any cursor can change the result.
};

struct ScanCounters {
  uint64_t scanned_block_count = 0;
  uint64_t pruned_block_count = 0;
  uint64_t scanned_row_count = 0;  ///< In blocks that were not pruned.
  uint64_t matched_row_count = 0;
  uint64_t cached_row_count = 0;     ///< In blocks that cache entries replaced.
  uint64_t corrected_row_count = 0;  ///< Row versions that were added to views or retracted.
};

/// Accumulates the result of any number of cursors. One thread uses it at a time, and that thread
/// may change between calls. It keeps no reference to a cursor, a block or a dictionary.
///
/// After an error the state includes an unknown part of the cursor's rows: discard the executor.
/// Errors are the cursor's, kNumericOverflow, kDivisionByZero, kDatetimeOverflow, and
/// kLimitExceeded if the state outgrows memory_limit_bytes.
class ScanExecutor {
 public:
  static constexpr size_t kUnlimited = std::numeric_limits<size_t>::max();

  explicit ScanExecutor(std::shared_ptr<const CompiledPlan> plan,
                        size_t memory_limit_bytes = kUnlimited);
  ScanExecutor(ScanExecutor&&) noexcept;
  ScanExecutor& operator=(ScanExecutor&&) noexcept;
  ~ScanExecutor();

  /// Advances `cursor` by at most max_block_count blocks. A pruned block counts as 1/16.
  Result<ScanProgress> consume_blocks(BlockCursor& cursor, size_t max_block_count = kUnlimited);

  /// Requires sort keys without an aggregation. False if no row whose first sort key has these
  /// `statistics` can change the result any more.
  bool can_change_result(const BlockStatistics& statistics) const;

  /// Adds the state and the counters of `other`, which must have the same compiled plan.
  Result<void> merge_executor(ScanExecutor other);

  /// If the plan has allows_group_pruning, may drop groups that are unlikely to be in the result.
  void prune_groups(exec::PruningMode mode);
  /// Drops the groups that the plan's group filter and limit exclude. Requires that
  /// can_select_groups_by_tablet, and that the state has whole tablets and was not pruned.
  Result<void> keep_result_groups();

  /// Returns the input of ScanMerger::add_partial_result, for a plan of any kind, and empties the
  /// state. Rows already returned still count toward the limit of a streaming plan.
  std::string take_partial_result();

  /// The same as decoded rows. Requires is_streaming_plan.
  ColumnBatch take_rows();

  /// Returns the final rows, as ScanMerger::take_result would. Call it once, at the end.
  Result<ColumnBatch> take_result();
  /// Requires an aggregation.
  size_t get_group_count() const;

  /// Requires an aggregation.
  exec::AggregationState& get_aggregation();

  /// The memory that the state occupies. For a streaming plan, about the size of the result.
  size_t get_size_bytes() const;
  /// The memory that is kept for the intermediate values of a block.
  size_t get_scratch_bytes() const;
  const ScanCounters& get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nyala
