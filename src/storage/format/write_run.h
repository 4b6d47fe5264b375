// Deferred writes that a flush has saved as they are, without applying them to their pages.
// docs/internals/formats/tablet-files.md specifies the format.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/feature.h"
#include "storage/cache/stored_page.h"

namespace nyala::storage {

inline constexpr Feature kWriteRunFeature{.version = 7, .name = "write runs"};

/// Deferred writes to one rowset, sorted by block. Each block with a record has one section. The
/// sections are adjacent, and end where the index begins.
struct WriteRun {
  uint64_t get_size_bytes() const { return uint64_t{section_bytes} + index.size; }
  /// Returns the sections and the index, without a checksum. It is only for reading ahead.
  Extent get_whole_range() const {
    return {index.file, index.offset - section_bytes, section_bytes + index.size};
  }

  Extent index;
  uint32_t section_bytes = 0;
  uint32_t record_count = 0;
  /// Before compression.
  uint32_t record_bytes = 0;
};

struct SectionLocation {
  Extent get_extent(const WriteRun& run) const {
    return {run.index.file, run.index.offset - run.section_bytes + offset, size, checksum};
  }

  /// From the first section.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

struct RunSection {
  /// In `rows`: the record sets the deletion flag.
  static constexpr uint16_t kDeletionBit = 0x8000;

  uint32_t block_index = 0;
  SectionLocation location;
  Timestamp last_timestamp;
  /// Of each record, oldest first.
  absl::InlinedVector<uint16_t, 8> rows;
};

/// Ascending by block.
using RunIndex = std::vector<RunSection>;

/// Writes one run. Nothing else may append to its file meanwhile.
class RunWriter {
 public:
  explicit RunWriter(DataFileWriter& writer) : writer_(writer) {}

  /// Requires ascending blocks, and that `section` describes `records`. Sets its location.
  Result<void> add_section(RunSection section, std::string_view records);
  /// Requires a section.
  Result<WriteRun> finish_run();
  RunIndex take_index() { return std::move(index_); }

 private:
  DataFileWriter& writer_;
  WriteRun run_;
  RunIndex index_;
  std::string encoded_;
};

// These two block. Errors: kCorruption, kIoError.
Result<RunIndex> read_run_index(const WriteRun& run, size_t block_count,
                                const ExtentBuffer& buffer);
/// Appends the records of a section to `records`.
Result<void> read_section(const Extent& section, const ExtentBuffer& buffer, std::string& records);

void write_run_reference(ByteWriter& writer, const WriteRun& run);
/// Marks `reader` failed on malformed input.
WriteRun read_run_reference(ByteReader& reader, const FileMap& files);

}  // namespace nyala::storage
