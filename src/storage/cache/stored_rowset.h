// What stays in memory of a saved rowset. Its size does not depend on the number of blocks.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/cache/stored_block.h"
#include "storage/format/write_run.h"
#include "storage/history/history_retention.h"

namespace nyala::storage {

/// The totals of a rowset's BlockSummary objects.
struct RowsetShape {
  static constexpr size_t kMaxSampleKeyCount = 8;

  uint32_t block_count = 0;
  uint32_t row_count = 0;
  /// Counts the deleted rows of a block by their number or their size, whichever is greater.
  uint32_t deleted_row_weight = 0;
  /// The greatest number of blocks whose key bounds include one key.
  uint32_t overlap_depth = 0;
  int64_t string_bytes = 0;
  int64_t max_block_string_bytes = 0;
  /// The same for the blocks with more than one row.
  int64_t max_splittable_string_bytes = 0;
  /// Of the last block.
  Timestamp appended_at;
  std::string min_key;
  std::string max_key;
  /// The least keys of evenly spaced blocks.
  std::vector<std::string> sample_keys;
};

/// Requires at least one block.
RowsetShape compute_shape(std::span<const BlockSummary* const> blocks);

/// Immutable once it is shared.
struct StoredRowset {
  struct Column {
    ColumnId id;
    PageSummary summary;
  };
  struct Usage {
    std::shared_ptr<const DataFile> file;
    uint64_t size_bytes = 0;
    /// For undo, the timestamp of the last record. Otherwise 0.
    Timestamp expires_at;
  };

  /// Returns a summary that covers the column in every block. `default_bounds` is for a column
  /// that was added later.
  PageSummary get_column_summary(ColumnId id, ValueBounds default_bounds) const;
  /// Returns the files that the directory and its blocks refer to.
  FileMap get_files() const;
  size_t get_size_bytes() const;

  Extent directory;
  RowsetShape shape;
  /// They cover the runs too.
  std::vector<Column> columns;
  /// Oldest first. Their writes are later than the pages and the undo of their blocks, and `shape`
  /// ignores them.
  std::vector<WriteRun> runs;
  /// The cells of the runs.
  std::vector<Column> run_columns;
  /// Includes the directory, but no run. Undo that had expired at the time of writing has its own
  /// elements.
  std::vector<Usage> usages;
  /// The size of the directory and the page lists.
  uint64_t metadata_bytes = 0;
  /// The least UndoSegment::last_timestamp.
  Timestamp first_undo_expiry = kMaxTimestamp + 1;
  /// The last block could still grow, so it has no Bloom filter.
  bool has_open_block = false;
  /// The directory has the page lists in it, as before format version 5. Not saved.
  bool has_inline_page_lists = false;
};

/// `previous` covers the pages of the blocks whose page list is null. `horizon` separates the
/// expired undo.
StoredRowset summarize_blocks(const ColumnLayout& layout, const Extent& directory,
                              std::span<const BlockImage> blocks, const StoredRowset* previous,
                              Timestamp horizon);

void write_stored_rowset(ByteWriter& writer, const StoredRowset& rowset);
/// Marks `reader` failed on malformed input.
StoredRowset read_stored_rowset(ByteReader& reader, const Extent& directory, const FileMap& files);
// The same for `runs` and `run_columns`, which those two omit.
void write_stored_runs(ByteWriter& writer, const StoredRowset& rowset);
void read_stored_runs(ByteReader& reader, const FileMap& files, StoredRowset& rowset);

}  // namespace nyala::storage
