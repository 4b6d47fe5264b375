// The on-disk encoding of integer arrays, to which every other type reduces.
#pragma once

#include <cstdint>
#include <span>

#include "common/bytes.h"

namespace nyala::storage {

/// Writes `values`, without their count, in the smallest of three encodings: bit packing in a
/// scaled frame of reference, the same of the differences, and run lengths.
void write_integers(ByteWriter& writer, std::span<const int64_t> values);

/// Fills `values`. Marks `reader` failed on malformed input.
void read_integers(ByteReader& reader, std::span<int64_t> values);

}  // namespace nyala::storage
