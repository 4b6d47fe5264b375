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
  size_t get_heap_bytes() const {
    const auto get_size = [](const std::string& key) {
      return key.capacity() > std::string().capacity() ? key.capacity() : 0;
    };
    return get_size(min_key) + get_size(max_key);
  }

  uint32_t row_count = 0;
  uint32_t deleted_row_count = 0;
  /// The block has no row at earlier timestamps.
  Timestamp created_at;
  /// The row count has not changed after this.
  Timestamp appended_at;
  /// The approximate total size of the kBytes values.
  int64_t string_bytes = 0;
  /// As of the last flush: how many rows of the mean size the deleted rows equal, or 0 if unknown.
  uint32_t deleted_row_weight = 0;
  /// The rows are in key order.
  bool is_sorted = true;
  /// Inclusive bounds on the encoded keys.
  std::string min_key;
  std::string max_key;
};

/// Immutable once it is shared.
struct StoredBlock {
  size_t get_size_bytes() const {
    return sizeof(StoredBlock) + page_shares.size() * sizeof(FileShare) +
           undo_segments.size() * sizeof(UndoSegment) + summary.get_heap_bytes();
  }

  BlockSummary summary;
  /// The encoded StoredPageList. Absent until a flush has saved it, in a block that a merge wrote
  /// or that comes from a format version below 5.
  Extent page_list;
  /// StoredPageList::get_file_shares.
  std::vector<FileShare> page_shares;
  /// Has every column of the page list, and gives their slots.
  std::shared_ptr<const ColumnLayout> layout;
  /// Absent in a block that could still grow.
  Extent bloom_filter;
  /// In timestamp order.
  std::vector<UndoSegment> undo_segments;
};

struct BlockImage {
  std::shared_ptr<const StoredBlock> block;
  /// Null if it has not been read.
  std::shared_ptr<const StoredPageList> pages;
};

}  // namespace nyala::storage
