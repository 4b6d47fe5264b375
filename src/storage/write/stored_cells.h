// The cells that decide a write, where their pages are not worth caching.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "storage/index/key_lookup.h"
#include "storage/write/write_plan.h"

namespace nyala::storage {

/// Some cells of one row, as the files have them. Every method requires the store's mutex.
class StoredCells {
 public:
  /// Replaces the cells by the deletion flag and the input columns of `plan`, as far as neither a
  /// page nor an unsaved write has them. If a page's bounds decide the operation with `values`, it
  /// takes an equivalent cell instead of reading the page. May release `lock` meanwhile. Errors:
  /// kCorruption, kIoError.
  Result<void> read_cells(StoreState& state, StoreLock& lock, RowLocation location,
                          const WritePlan& plan, const ValueView* values,
                          const ExtentBuffer& buffer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);
  /// Returns the value that an absent page of `block` has, or null if that is unknown.
  const Value* find_value(const Block& block, const ColumnInfo& column) const;

 private:
  /// Block::stored when the cells were read. A flush that replaces it makes them stale.
  std::weak_ptr<const StoredBlock> source_;
  std::vector<std::pair<ColumnId, Value>> cells_;
};

}  // namespace nyala::storage
