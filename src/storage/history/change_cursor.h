// Selects the changed rows of the blocks that may have some.
#pragma once

#include <memory>
#include <vector>

#include "storage/read/snapshot.h"

namespace nyala::storage {

/// A superset of some of the changed rows.
struct ChangeSource {
  enum class Kind : uint8_t {
    kLaterRows,
    /// Rows of the earlier snapshot, in the rowsets that the later one has too.
    kKeptRows,
    /// The other rows of the earlier snapshot, which only a lookup of their keys can follow.
    kMergedRows,
    /// Deleted rows of the later snapshot.
    kTombstones,
  };

  Kind kind = Kind::kLaterRows;
  std::shared_ptr<const Snapshot> rows;
};

struct ChangeSources {
  ChangeSelection selection;
  /// The later snapshot has the tombstones that expire after this.
  Timestamp tombstone_time;
  /// All rows of the later snapshot.
  std::shared_ptr<const Snapshot> later;
  std::vector<ChangeSource> list;
};

/// The other arguments are those of TabletSnapshot::open_cursor.
std::unique_ptr<BlockCursor> open_change_cursor(std::shared_ptr<const ChangeSources> sources,
                                                const RowSelection& selection, size_t part_index,
                                                size_t part_count);

}  // namespace nyala::storage
