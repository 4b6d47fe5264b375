// General-purpose compression of byte strings.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace nyala::storage {

/// The values are part of the file format.
enum class Compression : uint8_t { kNone = 1, kLz4, kZstd };

/// Writes `bytes`, compressed with `compression` if that saves at least a sixteenth.
void write_compressed(ByteWriter& writer, std::string_view bytes, Compression compression);

/// Returns a view of the input or of `scratch`. Marks `reader` failed on malformed input.
std::string_view read_compressed(ByteReader& reader, std::string& scratch);

}  // namespace nyala::storage
