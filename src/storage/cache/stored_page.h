// Where the pages of a block are saved, and the encoding of that in its page list.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "storage/format/column_layout.h"
#include "storage/format/extent_buffer.h"
#include "storage/format/value_bounds.h"

namespace nyala::storage {

/// By file number.
using FileMap = std::map<uint64_t, std::shared_ptr<const DataFile>>;

/// One column of a block: a full page and at most one delta. Without a base, every row has the
/// column's default value.
struct StoredPage {
  bool has_base() const { return base || !inline_base.empty(); }
  size_t get_base_size() const { return base.size + inline_base.size(); }
  /// As ExtentBuffer::read_contents. The result may refer to this object too.
  Result<std::string_view> read_base(const ExtentBuffer& buffer, std::string& scratch) const {
    return base ? buffer.read_contents(base, scratch) : std::string_view(inline_base);
  }

  Extent base;
  /// A small base is saved in the page list instead, and so costs no read of its own.
  std::string inline_base;
  /// The latest value of at least the rows that differ from the base. Their last-write column is
  /// above base_timestamp.
  Extent delta;
  Timestamp base_timestamp;
  /// No cell was overwritten after this.
  Timestamp updated_at;
  uint32_t base_row_count = 0;
  /// The total size of the deltas that were written over this base.
  uint32_t delta_bytes_written = 0;
  ValueBounds bounds;
};

/// Slot::bounds and Slot::updated_at of one page, or of several together.
struct PageSummary {
  void add_summary(const PageSummary& other) {
    bounds.add_bounds(other.bounds);
    updated_at = std::max(updated_at, other.updated_at);
  }

  ValueBounds bounds;
  Timestamp updated_at;
};

struct FileShare {
  std::shared_ptr<const DataFile> file;
  uint64_t size_bytes = 0;
};

/// Gets the slot and the summary of each page that is being decoded.
using SummaryVisitor = absl::FunctionRef<void(size_t, const PageSummary&)>;

/// The pages of a block, by slot. They stay encoded as in the file, which takes less than half the
/// memory and spares a load their decoding. Immutable.
class StoredPageList {
 public:
  StoredPageList() = default;
  explicit StoredPageList(std::span<const StoredPage> pages);

  /// Requires that `layout` has every column with a page.
  std::string encode_list(const ColumnLayout& layout) const;
  /// Rejects a column that `layout` lacks, a key column without a page, and an extent outside the
  /// files of `file_shares`. Errors: kCorruption.
  static Result<StoredPageList> decode_list(
      std::string_view encoded, const ColumnLayout& layout, std::vector<FileShare> file_shares,
      SummaryVisitor visit_summary = [](size_t, const PageSummary&) {});

  size_t get_slot_count() const { return entry_ends_.size(); }
  // These take any `slot`: the ones that the list lacks have no base.
  bool has_page(size_t slot) const { return !get_entry(slot).empty(); }
  StoredPage get_page(size_t slot) const;
  PageSummary get_summary(size_t slot, ValueBounds default_bounds) const;
  /// Prefetches what get_page reads after this object. Call it with `depth` 0 and later with 1.
  [[gnu::always_inline]] void prefetch_page(size_t slot, size_t depth) const {
    if (slot >= entry_ends_.size()) return;
    if (depth != 0) return __builtin_prefetch(&entries_[slot == 0 ? 0 : entry_ends_[slot - 1]]);
    __builtin_prefetch(&entry_ends_[slot]);
    __builtin_prefetch(file_shares_.data());
  }
  bool has_key_pages(const ColumnLayout& layout) const;

  /// Returns how much of each file the bases and deltas take.
  const std::vector<FileShare>& get_file_shares() const { return file_shares_; }
  size_t get_size_bytes() const;

 private:
  /// Empty for a page without a base.
  std::string_view get_entry(size_t slot) const;
  void add_extent(const Extent& extent);

  std::string entries_;
  std::vector<uint32_t> entry_ends_;
  std::vector<FileShare> file_shares_;
};

// The readers mark `reader` failed on malformed input, and for an extent outside `files`.
void write_extent(ByteWriter& writer, const Extent& extent);
Extent read_extent(ByteReader& reader, const FileMap& files);
void write_file_share(ByteWriter& writer, const FileShare& share);
FileShare read_file_share(ByteReader& reader, const FileMap& files);
void write_bounds(ByteWriter& writer, const ValueBounds& bounds);
ValueBounds read_bounds(ByteReader& reader);
/// The code of a column is short for hidden columns too.
void write_column_code(ByteWriter& writer, ColumnId id);
ColumnId read_column_code(ByteReader& reader);
StoredPage read_page_entry(ByteReader& reader, const FileMap& files);

inline Timestamp read_timestamp(ByteReader& reader) { return {reader.read_varint()}; }
inline uint32_t read_uint32(ByteReader& reader) {
  return static_cast<uint32_t>(reader.read_varint());
}
inline bool read_flag(ByteReader& reader) { return reader.read_fixed<uint8_t>() != 0; }

}  // namespace nyala::storage
