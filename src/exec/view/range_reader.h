// Iterates over the blocks of several tablets that statistics do not exclude.
#pragma once

#include <memory>
#include <vector>

#include "exec/cache/cache_matching.h"
#include "exec/view/change_feed.h"

namespace nyala::exec {

/// Keeps the snapshots of its tablets open. Not thread-safe.
class RangeReader {
 public:
  /// Selects the blocks that may pass the filter of `plan`.
  static Result<RangeReader> open_reader(const TabletSetSnapshot& snapshot,
                                         const CompiledPlan& plan);

  /// Of the selected blocks, with deleted rows.
  uint64_t get_row_count() const { return row_count_; }
  bool is_at_end() const { return ranges_.empty(); }
  /// Returns a cursor over the next blocks, roughly from the newest, or null at the end. It must
  /// not outlive this object.
  std::unique_ptr<BlockCursor> open_next_cursor();

 private:
  DirectoryList directories_;
  /// Those that have no cursor yet.
  std::vector<SelectedRange> ranges_;
  uint64_t row_count_ = 0;
};

}  // namespace nyala::exec
