// The description of a block as the last flush or merge wrote it.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "storage/cache/stored_page.h"

namespace nyala::storage {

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
  size_t get_size_bytes() const {
    return sizeof(StoredBlock) + pages.get_size_bytes() +
           undo_segments.size() * sizeof(UndoSegment) + summary.min_key.size() +
           summary.max_key.size();
  }

  BlockSummary summary;
  StoredPageList pages;
  /// Absent in a block that could still grow.
  Extent bloom_filter;
  /// In timestamp order.
  std::vector<UndoSegment> undo_segments;
};

}  // namespace nyala::storage
