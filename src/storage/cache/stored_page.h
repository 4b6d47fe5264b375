// Where the pages of a block are saved, and the encoding of that in a rowset directory.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "storage/format/data_file.h"
#include "storage/format/value_bounds.h"

namespace nyala::storage {

/// By file number.
using FileMap = std::map<uint64_t, std::shared_ptr<const DataFile>>;

/// One column of a block: a full page and at most one delta. Without a base, every row has the
/// column's default value.
struct StoredPage {
  Extent base;
  /// The latest value of every row whose last-write column is above base_timestamp.
  Extent delta;
  Timestamp base_timestamp;
  /// No cell was overwritten after this.
  Timestamp updated_at;
  uint32_t base_row_count = 0;
  /// The total size of the deltas that were written over this base.
  uint32_t delta_bytes_written = 0;
  ValueBounds bounds;
};

/// The pages of a block, by slot. They stay encoded as in the directory, which takes less than half
/// the memory, and is what bounds the data per byte of memory. Immutable.
class StoredPageList {
 public:
  struct FileShare {
    std::shared_ptr<const DataFile> file;
    uint64_t size_bytes = 0;
  };

  StoredPageList() = default;
  explicit StoredPageList(std::span<const StoredPage> pages);

  size_t get_slot_count() const { return entry_ends_.size(); }
  // These take any `slot`: the ones that the list lacks have no base.
  bool has_page(size_t slot) const { return get_entry(slot) != kAbsentEntry; }
  StoredPage get_page(size_t slot) const;
  std::string_view get_entry(size_t slot) const;

  /// Returns how much of each file the bases and deltas take.
  std::span<const FileShare> get_file_shares() const { return file_shares_; }
  /// Excludes the object itself.
  size_t get_size_bytes() const;

 private:
  static constexpr std::string_view kAbsentEntry{"\0", 1};

  void add_extent(const Extent& extent);

  std::string entries_;
  std::vector<uint32_t> entry_ends_;
  std::vector<FileShare> file_shares_;
};

// The readers mark `reader` failed on malformed input, and for an extent outside `files`.
void write_extent(ByteWriter& writer, const Extent& extent);
Extent read_extent(ByteReader& reader, const FileMap& files);
StoredPage read_page_entry(ByteReader& reader, const FileMap& files);

inline Timestamp read_timestamp(ByteReader& reader) { return {reader.read_varint()}; }
inline uint32_t read_uint32(ByteReader& reader) {
  return static_cast<uint32_t>(reader.read_varint());
}
inline bool read_flag(ByteReader& reader) { return reader.read_fixed<uint8_t>() != 0; }

}  // namespace nyala::storage
