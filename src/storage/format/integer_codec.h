// The on-disk encoding of integer arrays, to which every other type reduces.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"

namespace nyala::storage {

/// Writes `values`, without their count, in one of three encodings: bit packing in a
/// scaled frame of reference, the same of the differences, and run lengths.
void write_integers(ByteWriter& writer, std::span<const int64_t> values);

/// The result of write_integers, parsed but not unpacked, so that a caller can unpack it directly
/// into its final form. Each value is get_min() + get_divisor() * element, wrapping.
class PackedIntegers {
 public:
  /// Refers to the input of `reader`. On malformed input it marks `reader` failed, and every
  /// element is 0.
  PackedIntegers(ByteReader& reader, size_t count);
  PackedIntegers(const PackedIntegers&) = delete;

  uint64_t get_min() const { return min_; }
  uint64_t get_divisor() const { return divisor_; }
  /// An upper bound.
  uint64_t get_max_element() const { return max_element_; }

  /// Writes `convert(element)` for each element.
  template <class T, class Convert>
  void unpack_elements(T* output, Convert convert) const;
  /// Writes `convert(value)` for each value.
  template <class T, class Convert>
  void unpack_values(T* output, Convert convert) const {
    unpack_elements(output, [=, min = min_, divisor = divisor_](uint64_t element) {
      return convert(static_cast<int64_t>(min + divisor * element));
    });
  }
  std::vector<int64_t> get_values() const;

 private:
  struct FrameOnly {};

  PackedIntegers(FrameOnly, ByteReader& reader, size_t count);
  void read_frame(ByteReader& reader);
  /// Takes values that another encoding has been decoded to.
  void adopt_values(std::vector<int64_t> values);
  /// Unpacks the groups of kGroupSize elements that one whole 8-byte load covers, and returns the
  /// number of elements.
  template <size_t kGroupSize, class T, class Convert>
  size_t unpack_groups(T* output, Convert convert) const;

  size_t count_;
  uint64_t min_ = 0;
  uint64_t divisor_ = 1;
  uint64_t max_element_ = 0;
  size_t bit_count_ = 0;
  std::string_view bytes_;
  std::vector<int64_t> adopted_elements_;
};

template <size_t kGroupSize, class T, class Convert>
size_t PackedIntegers::unpack_groups(T* output, Convert convert) const {
  if (bytes_.size() < sizeof(uint64_t)) return 0;
  // Locals, because `output` may alias the members.
  const size_t bit_count = bit_count_;
  const char* const bytes = bytes_.data();
  const uint64_t mask = ~uint64_t{0} >> (64 - bit_count);
  const size_t loadable_count = (bytes_.size() - sizeof(uint64_t)) * 8 / bit_count + 1;
  const size_t end = std::min(count_, loadable_count) / kGroupSize * kGroupSize;
  for (size_t index = 0; index < end; index += kGroupSize) {
    const size_t bit_offset = index * bit_count;
    uint64_t word = load_unaligned<uint64_t>(bytes + bit_offset / 8) >> (bit_offset % 8);
#pragma GCC unroll 8
    for (size_t member = 0; member < kGroupSize; ++member) {
      output[index + member] = convert(word & mask);
      word >>= bit_count % 64;
    }
  }
  return end;
}

template <class T, class Convert>
void PackedIntegers::unpack_elements(T* output, Convert convert) const {
  if (count_ == 0) return;
  if (bit_count_ == 0) return std::fill(output, output + count_, convert(0));
  size_t index = bit_count_ <= 8    ? unpack_groups<8>(output, convert)
                 : bit_count_ <= 15 ? unpack_groups<4>(output, convert)
                 : bit_count_ <= 29 ? unpack_groups<2>(output, convert)
                                    : unpack_groups<1>(output, convert);
  for (; index < count_; ++index) {
    uint64_t word = 0;
    bytes_.copy(reinterpret_cast<char*>(&word), sizeof word, index * bit_count_ / 8);
    output[index] =
        convert((word >> (index * bit_count_ % 8)) & (~uint64_t{0} >> (64 - bit_count_)));
  }
}

}  // namespace nyala::storage
