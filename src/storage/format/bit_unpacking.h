// Vector kernels that decode bit-packed integers. They dispatch at run time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace nyala::storage {

/// Each output is offset + step * element, truncated.
struct PackedBits {
  std::string_view bytes;
  size_t bit_count = 0;
  uint32_t offset = 0;
  uint32_t step = 1;
};

/// These decode a prefix of `output` and return its size, which is 0 above 25 bits. They leave the
/// last elements, whose load would reach past the input.
size_t unpack_bits(const PackedBits& input, std::span<uint8_t> output);
size_t unpack_bits(const PackedBits& input, std::span<uint16_t> output);
size_t unpack_bits(const PackedBits& input, std::span<uint32_t> output);

using ByteTable = std::array<uint8_t, 16>;

/// Replaces each of `indexes` by that element of `table`, or by the last one if it is greater.
void translate_bytes(std::span<uint8_t> indexes, const ByteTable& table);

}  // namespace nyala::storage
