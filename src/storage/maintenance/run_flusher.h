// Saves the deferred writes of a rowset as a write run, until folding them into the pages pays.
// See journal/design/write-runs.md.
#pragma once

#include <optional>
#include <vector>

#include "storage/history/undo_flusher.h"
#include "storage/store_state.h"

namespace nyala::storage {

struct FlushedRowset;

/// Reads neither a rowset's directory nor its pages. Requires being the maintenance operation.
class RunFlusher {
 public:
  RunFlusher(StoreState& state, const FlushTarget& target);

  // These two require the store's mutex.
  /// Returns true if the rowset needs a flush because of its deferred writes or its runs.
  bool has_work(const Rowset& rowset) const;
  /// Returns false if the flush should fold the rowset: apply all its deferred writes, saved or
  /// not, to its pages. Otherwise those writes are all that has changed up to the flush's
  /// timestamp, and write_run must follow.
  bool capture_writes(Rowset& rowset);

  /// Adds the runs of `previous` and the captured writes to the summary in `flushed.entry`. Sets
  /// FlushedRowset::runs and FlushedIndex::changed_blocks.
  Result<void> write_run(const StoredRowset& previous, FlushedRowset& flushed);
  /// Returns true if a rowset with costly reads has exceeded this flush's memory for folds.
  bool has_postponed_fold() const { return has_postponed_fold_; }

 private:
  struct CapturedBlock {
    uint32_t index = 0;
    std::vector<UndoChunk> chunks;
  };
  /// The contents of a section that is being built.
  struct PendingSection {
    RunSection section;
    std::string records;
  };

  /// Returns true if a few deleted rows could be worth a merge, which only a fold finds out.
  bool may_have_deleted_long_rows(Rowset& rowset) const;
  /// `unsaved_count` includes the records after the flush's timestamp.
  bool is_fold_due(const Rowset& rowset, size_t unsaved_count);
  /// Returns how many leading `runs` stay, while the others are merged with the new records.
  size_t choose_kept_count(std::span<const WriteRun> runs, size_t new_record_count) const;
  /// These two append to the elements of `sections`, which are by block.
  Result<void> add_saved_records(std::span<const WriteRun> runs,
                                 std::vector<PendingSection>& sections);
  /// Returns the summaries of the new cells, by slot.
  std::vector<PageSummary> add_captured_records(FlushedRowset& flushed,
                                                std::vector<PendingSection>& sections) const;

  StoreState& state_;
  const FlushTarget& target_;
  std::vector<CapturedBlock> captured_;
  /// What is left for the folds that could wait.
  int64_t remaining_memory_bytes_;
  uint64_t remaining_disk_bytes_ = UINT64_MAX;
  bool has_postponed_fold_ = false;
};

}  // namespace nyala::storage
