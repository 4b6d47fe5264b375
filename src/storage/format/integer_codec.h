// The on-disk encoding of integer arrays, to which every other type reduces.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "storage/format/bit_unpacking.h"

namespace nyala::storage {

/// Writes `values`, without their count, in one of three encodings: bit packing in a
/// scaled frame of reference, the same of the differences, and run lengths.
void write_integers(ByteWriter& writer, std::span<const int64_t> values);

// These read one result of write_integers with `count` values, without decoding all of them. On
// malformed input they mark `reader` failed.
void skip_integers(ByteReader& reader, size_t count);
int64_t read_integer_at(ByteReader& reader, size_t count, size_t index);
/// Calls `visit(index)` for the elements that equal `value`, in order, until it returns true.
void visit_equal_integers(ByteReader& reader, size_t count, int64_t value,
                          absl::FunctionRef<bool(size_t)> visit);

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
  /// Writes offset + step * element, truncated to the unsigned T, for each element.
  template <class T>
  void unpack_scaled(T* output, uint64_t offset, uint64_t step) const;
  /// Writes `convert(value)` for each value.
  template <class T, class Convert>
  void unpack_values(T* output, Convert convert) const {
    unpack_elements(output, [=, min = min_, divisor = divisor_](uint64_t element) {
      return convert(static_cast<int64_t>(min + divisor * element));
    });
  }
  std::vector<int64_t> get_values() const;
  int64_t get_value(size_t index) const {
    return static_cast<int64_t>(min_ + divisor_ * get_element(index));
  }

 private:
  friend class IntegerParts;
  struct FrameOnly {};

  PackedIntegers() = default;
  PackedIntegers(FrameOnly, ByteReader& reader, size_t count);
  uint64_t get_element(size_t index) const;
  void read_frame(ByteReader& reader);
  /// Takes values that another encoding has been decoded to, which lie within `extremes`.
  void adopt_values(std::vector<int64_t> values, std::pair<int64_t, int64_t> extremes);
  /// Unpacks the groups of kGroupSize elements that one whole 8-byte load covers, and returns the
  /// number of elements.
  template <size_t kGroupSize, class T, class Convert>
  size_t unpack_groups(T* output, Convert convert) const;

  size_t count_ = 0;
  uint64_t min_ = 0;
  uint64_t divisor_ = 1;
  uint64_t max_element_ = 0;
  size_t bit_count_ = 0;
  std::string_view bytes_;
  /// If not empty, it replaces bytes_.
  std::vector<int64_t> adopted_values_;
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
  if (!adopted_values_.empty()) {
    std::ranges::transform(adopted_values_, output, [=, min = min_](int64_t value) {
      return convert(static_cast<uint64_t>(value) - min);
    });
    return;
  }
  if (bit_count_ == 0) return std::fill(output, output + count_, convert(0));
  size_t index = bit_count_ <= 8    ? unpack_groups<8>(output, convert)
                 : bit_count_ <= 15 ? unpack_groups<4>(output, convert)
                 : bit_count_ <= 29 ? unpack_groups<2>(output, convert)
                                    : unpack_groups<1>(output, convert);
  for (; index < count_; ++index) output[index] = convert(get_element(index));
}

template <class T>
void PackedIntegers::unpack_scaled(T* output, uint64_t offset, uint64_t step) const {
  const auto convert = [=](uint64_t element) { return static_cast<T>(offset + step * element); };
  size_t index = 0;
  if constexpr (sizeof(T) <= sizeof(uint32_t)) {
    index = unpack_bits(
        {bytes_, bit_count_, static_cast<uint32_t>(offset), static_cast<uint32_t>(step)},
        std::span(output, count_));
  }
  if (index == 0) return unpack_elements(output, convert);
  for (; index < count_; ++index) output[index] = convert(get_element(index));
}

inline uint64_t PackedIntegers::get_element(size_t index) const {
  if (!adopted_values_.empty()) return static_cast<uint64_t>(adopted_values_[index]) - min_;
  if (bit_count_ == 0) return 0;
  uint64_t word = 0;
  const size_t byte_offset = index * bit_count_ / 8;
  if (byte_offset + sizeof word <= bytes_.size()) {
    word = load_unaligned<uint64_t>(bytes_.data() + byte_offset);
  } else {
    bytes_.copy(reinterpret_cast<char*>(&word), sizeof word, byte_offset);
  }
  return (word >> (index * bit_count_ % 8)) & (~uint64_t{0} >> (64 - bit_count_));
}

}  // namespace nyala::storage
