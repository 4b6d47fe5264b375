// Brings cache entries from their timestamps to a scan's snapshot.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "exec/cache/cache_matching.h"
#include "exec/cache/entry_plan.h"

namespace nyala::exec {

/// Makes one entry of one or more hits. It retracts the old versions of their changed rows and adds
/// the new ones. It reads the blocks again only for groups that a retraction leaves undetermined.
/// Not thread-safe.
class EntryCorrector {
 public:
  /// The arguments must outlive this object.
  EntryCorrector(const EntryPlan& plan, const DirectoryList& directories,
                 std::span<const CacheHit> hits, size_t memory_limit_bytes);

  /// Works until get_cost has grown by about max_cost. Returns true once get_entry has the result.
  /// An error is not the scan's: it means that reading the blocks is necessary or cheaper.
  Result<bool> run_step(uint64_t max_cost);
  /// It is the entry of the only hit if none of its rows differs.
  const std::shared_ptr<const CacheEntry>& get_entry() const { return entry_; }
  /// True if the snapshot precedes the timestamp of a changed block's segment.
  bool reverts_entries() const { return reverts_entries_; }

  /// In the time to scan one row, without the merges.
  uint64_t get_cost() const;
  uint64_t get_corrected_row_count() const { return corrected_row_count_; }
  uint64_t get_scanned_row_count() const;
  size_t get_size_bytes() const;

 private:
  enum class Phase : uint8_t { kReadChanges, kReadGroups, kFinished };

  Result<void> read_next_block();
  /// Moves the rows of `batch` to `executor`.
  Result<void> consume_rows(ColumnBatch& batch, std::optional<ScanExecutor>& executor);
  Result<void> consume_changes();
  /// Ends Phase::kReadChanges.
  Result<void> apply_changes();
  Result<void> read_invalid_groups(uint64_t max_cost);
  void finish_entry();

  const EntryPlan& plan_;
  const DirectoryList& directories_;
  const std::span<const CacheHit> hits_;
  const size_t memory_limit_bytes_;
  uint64_t row_count_ = 0;
  uint64_t group_count_ = 0;
  size_t changed_block_count_ = 0;
  bool reverts_entries_ = false;

  Phase phase_ = Phase::kReadChanges;
  /// The position of the phase: a hit, and one of its changed blocks or ranges.
  size_t hit_index_ = 0;
  size_t element_index_ = 0;

  RowChanges changes_;
  size_t read_block_count_ = 0;
  uint64_t corrected_row_count_ = 0;
  std::optional<ScanExecutor> added_rows_;
  std::optional<ScanExecutor> removed_rows_;

  std::optional<AggregationState> state_;
  /// Aggregates the invalid groups again.
  std::optional<ScanExecutor> group_builder_;
  std::unique_ptr<BlockCursor> cursor_;
  std::shared_ptr<const CacheEntry> entry_;
};

}  // namespace nyala::exec
