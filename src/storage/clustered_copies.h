// Copies of columns in the order of a secondary index. See docs/internals/storage.md.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/plan/range_pruning.h"
#include "exec/scan_executor.h"
#include "storage/tablet_store.h"

namespace nyala {

struct ClusteredCopyOptions {
  /// No block is added while all copies together have this size. It is part of the block cache.
  size_t limit_bytes = 0;
  /// A copy starts with a scan for which the index selects this many blocks.
  size_t min_block_count = 8;
  /// The blocks of the rows that an index locates count only in a scan with more rows than this.
  size_t max_located_row_count = 1024;
  /// A block is added once the index has selected it this often. That costs about as much.
  uint32_t min_miss_count = 32;
  /// With fewer distinct values in a block, a scan of it needs too many of its rows to gain.
  size_t min_distinct_count = 32;
  /// One in this many scans finds the blocks that are still in use.
  uint64_t expiry_check_interval = 64;
};

/// The copies of one server, each of the columns that a kind of scan reads from all tablets of a
/// table. Thread-safe.
class ClusteredCopies {
 public:
  static std::unique_ptr<ClusteredCopies> create_copies(StorageContext& context,
                                                        const ClusteredCopyOptions& options);
  virtual ~ClusteredCopies() = default;

  struct Substitution {
    /// A directory was appended. It has no versions, so the scan must not use a scan cache.
    bool uses_copy = false;
    size_t removed_block_count = 0;
    /// If set, it is select_blocks of the plan and the resulting directories.
    std::optional<exec::BlockSelection> selection;
  };

  /// Removes the blocks that a copy has from `directories`, and appends one directory with a
  /// superset of their rows that pass the filter of `plan`. The filter must imply the selections of
  /// the directories, which may be null. Blocks, to bring the copy up to date and to extend it.
  virtual Substitution substitute_blocks(
      TableId table_id, const CompiledPlan& plan,
      std::vector<std::unique_ptr<BlockDirectory>>& directories) = 0;
  virtual size_t get_size_bytes() const = 0;
};

}  // namespace nyala
