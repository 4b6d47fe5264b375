// General-purpose compression of byte strings.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace nyala::storage {

/// The values are part of the file format.
enum class Compression : uint8_t { kNone = 1, kLz4, kZstd, kParts };

/// Writes `bytes`, compressed with `compression` if that saves at least a sixteenth.
void write_compressed(ByteWriter& writer, std::string_view bytes, Compression compression);
/// The same with zstd, in parts of which read_compressed_range expands only those that it needs.
void write_seekable(ByteWriter& writer, std::string_view bytes);

/// Returns a view of the input or of `scratch`. Marks `reader` failed on malformed input.
std::string_view read_compressed(ByteReader& reader, std::string& scratch);
void skip_compressed(ByteReader& reader);
/// Returns the size that read_compressed would allocate, and skips the input.
uint64_t read_decompressed_size(ByteReader& reader);

/// The decompressed bytes from `offset` on.
struct ExpandedRange {
  uint64_t offset = 0;
  std::string_view bytes;
};

/// As read_compressed, for the parts that overlap the `size` bytes from `offset` on.
ExpandedRange read_compressed_range(ByteReader& reader, uint64_t offset, uint64_t size,
                                    std::string& scratch);

}  // namespace nyala::storage
