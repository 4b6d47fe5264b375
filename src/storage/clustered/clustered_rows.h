// Rows in chunks, which partition them by the hash of one column.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/format/column_layout.h"

namespace nyala::storage {

/// The number that a copy gives to a source block, from 1 up to kMaxSourceId.
using SourceId = uint32_t;
/// A SourceId and a row index. It is 0 in a removed row.
using RowPosition = uint32_t;

inline constexpr SourceId kMaxSourceId = UINT32_MAX / kMaxBlockRows;

constexpr RowPosition make_row_position(SourceId source, size_t row) {
  return static_cast<RowPosition>(source * kMaxBlockRows + row);
}

class SourceSet {
 public:
  void add_source(SourceId source);
  bool has_source(SourceId source) const {
    return source / 64 < words_.size() && is_bit_set(words_.data(), source);
  }
  /// The range is inclusive.
  bool has_source_in_range(SourceId first, SourceId last) const;

 private:
  std::vector<uint64_t> words_;
};

/// Up to a block of rows, in any order. It does not change while a scan refers to it.
struct RowChunk {
  struct ColumnData {
    Page page;
    ValueBounds bounds;
  };

  size_t get_row_count() const { return positions.get_row_count(); }
  /// Returns the rows that are neither removed nor from one of `excluded`, or null for all rows.
  /// The result may refer to `scratch`.
  const uint64_t* find_visible_rows(const SourceSet& excluded, RowBitmap& scratch) const;

  std::vector<ColumnData> columns;
  Page positions;
  /// Null if no row was removed. The bits past the row count are set.
  std::shared_ptr<const RowBitmap> live_rows;
  size_t live_row_count = 0;
  SourceId min_source = kMaxSourceId;
  SourceId max_source = 0;
};

using ChunkList = std::vector<std::shared_ptr<const RowChunk>>;

/// Each chunk has a range of *keys*: the hash of the clustering column above the row's position. So
/// a frequent value fills chunks of its own. Rows with a NULL there are omitted. Not thread-safe.
class ClusteredRows {
 public:
  /// `columns` must outlive this object and its chunks. Rows have one value for each.
  ClusteredRows(std::vector<const ColumnInfo*> columns, size_t clustering_index,
                size_t rows_per_chunk);

  /// Returns nothing for NULL.
  static std::optional<uint64_t> make_key(const ValueView& value, RowPosition position);

  /// Requires that no row has the position of `key`. Ascending keys are fastest.
  void insert_row(uint64_t key, std::span<const ValueView> values);
  /// These two require that the row exists.
  void update_row(uint64_t key, std::span<const ValueView> values);
  void remove_row(uint64_t key);
  /// Removes the rows of `sources` from the chunk that has `key`. Returns the first key of the next
  /// chunk, or nothing after the last.
  std::optional<uint64_t> remove_sources(const SourceSet& sources, uint64_t key);

  /// Returns the chunks that may have a row with one of the sorted `hashes`.
  ChunkList find_chunks(std::span<const uint32_t> hashes) const;
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    std::shared_ptr<RowChunk> chunk;
    size_t size_bytes = 0;
  };
  /// By the first key of the range, which is 0 for the first.
  using ChunkMap = absl::btree_map<uint64_t, Entry>;

  ChunkMap::iterator find_entry(uint64_t key) { return std::prev(chunks_.upper_bound(key)); }
  /// Replaces the chunk by a copy if a scan refers to it.
  static RowChunk& get_exclusive_chunk(Entry& entry);
  void update_size(Entry& entry);
  /// Returns the keys and the indexes of the live rows, in key order.
  std::vector<std::pair<uint64_t, int64_t>> sort_rows(const RowChunk& chunk) const;
  void store_chunk(uint64_t first_key, const RowChunk& source,
                   std::span<const std::pair<uint64_t, int64_t>> rows);
  /// Leaves room for `key` in the chunk that has it.
  void split_chunk(uint64_t key);
  /// Frees the removed rows of a chunk that has many, and merges a small one into its predecessor.
  void shrink_chunk(ChunkMap::iterator position);

  const std::vector<const ColumnInfo*> columns_;
  const size_t clustering_index_;
  const size_t rows_per_chunk_;
  ChunkMap chunks_;
  size_t size_bytes_ = 0;
};

}  // namespace nyala::storage
