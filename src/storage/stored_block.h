// The description of a block as the last flush or merge wrote it.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "storage/data_file.h"
#include "storage/value_bounds.h"

namespace nyala::storage {

/// One column of a block: a full page and at most one delta. Without a base, every row has the
/// column's default value.
struct StoredPage {
  Extent base;
  /// The latest value of every row that was written after base_timestamp.
  Extent delta;
  Timestamp base_timestamp;
  /// No cell was overwritten after this.
  Timestamp updated_at;
  uint32_t base_row_count = 0;
  /// The total size of the deltas that were written over this base.
  uint32_t delta_bytes_written = 0;
  ValueBounds bounds;
};

struct UndoSegment {
  Extent extent;
  Timestamp last_timestamp;
  /// 0 if the segment has every record. Otherwise it has only what this many retained timestamps
  /// before last_timestamp need.
  uint32_t retained_timestamp_count = 0;
};

struct BlockSummary {
  uint32_t row_count = 0;
  uint32_t deleted_row_count = 0;
  /// The block has no row at earlier timestamps.
  Timestamp created_at;
  /// The row count has not changed after this.
  Timestamp appended_at;
  /// The approximate total size of the kBytes values.
  int64_t string_bytes = 0;
  /// The rows are in key order.
  bool is_sorted = true;
  /// Inclusive bounds on the encoded keys.
  std::string min_key;
  std::string max_key;
};

/// Immutable once it is shared.
struct StoredBlock {
  /// Returns nullptr if the page has no base.
  const StoredPage* find_page(size_t slot) const {
    return slot < pages.size() && pages[slot].base ? &pages[slot] : nullptr;
  }

  size_t get_size_bytes() const {
    return sizeof(StoredBlock) + pages.size() * sizeof(StoredPage) +
           undo_segments.size() * sizeof(UndoSegment) + summary.min_key.size() +
           summary.max_key.size();
  }

  /// Calls `visit` with each present extent other than undo.
  template <class Visit>
  void visit_data_extents(Visit visit) const {
    for (const StoredPage& page : pages) {
      if (page.base) visit(page.base);
      if (page.delta) visit(page.delta);
    }
    if (bloom_filter) visit(bloom_filter);
  }

  BlockSummary summary;
  /// By slot.
  std::vector<StoredPage> pages;
  /// Absent in a block that could still grow.
  Extent bloom_filter;
  /// In timestamp order.
  std::vector<UndoSegment> undo_segments;
};

}  // namespace nyala::storage
