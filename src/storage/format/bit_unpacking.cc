#include "storage/format/bit_unpacking.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/format/bit_unpacking.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nyala::storage::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Eight elements take a whole number of bytes, so their two halves always have the same shuffles.
template <class Output>
size_t unpack_groups(const PackedBits& input, std::span<Output> output) {
  constexpr size_t kMaxBitCount = 25;
  constexpr size_t kLaneCount = 4;
  const size_t bit_count = input.bit_count;
  const size_t second_offset = kLaneCount * bit_count / 8;
  if (bit_count == 0 || bit_count > kMaxBitCount || input.bytes.size() < second_offset + 16)
    return 0;
  const hn::Full128<uint32_t> tag;
  const hn::Full128<uint8_t> byte_tag;
  const hn::Rebind<Output, decltype(tag)> output_tag;
  const auto get_bit_offsets = [&](size_t first_bit) HWY_ATTR {
    return hn::MulAdd(hn::Iota(tag, 0), hn::Set(tag, bit_count), hn::Set(tag, first_bit));
  };
  const auto get_shuffle = [&](auto bit_offsets) HWY_ATTR {
    return hn::MulAdd(hn::ShiftRight<3>(bit_offsets), hn::Set(tag, 0x01010101),
                      hn::Set(tag, 0x03020100));
  };
  const auto first_bits = get_bit_offsets(0);
  const auto second_bits = get_bit_offsets(kLaneCount * bit_count % 8);
  const auto first_shuffle = get_shuffle(first_bits);
  const auto second_shuffle = get_shuffle(second_bits);
  const auto first_shifts = hn::And(first_bits, hn::Set(tag, 7));
  const auto second_shifts = hn::And(second_bits, hn::Set(tag, 7));
  const auto mask = hn::Set(tag, (uint32_t{1} << bit_count) - 1);
  const auto offset = hn::Set(tag, input.offset);
  const auto step = hn::Set(tag, input.step);
  const auto unpack_half = [&](const uint8_t* source, auto shuffle, auto shifts,
                               Output* target) HWY_ATTR {
    const auto words = hn::TableLookupBytes(hn::LoadU(byte_tag, source), shuffle);
    const auto values = hn::MulAdd(hn::And(hn::Shr(words, shifts), mask), step, offset);
    if constexpr (sizeof(Output) == sizeof(uint32_t)) {
      hn::StoreU(values, output_tag, target);
    } else {
      hn::StoreU(hn::TruncateTo(output_tag, values), output_tag, target);
    }
  };
  const size_t group_count =
      std::min(output.size() / 8, (input.bytes.size() - second_offset - 16) / bit_count + 1);
  const auto* source = reinterpret_cast<const uint8_t*>(input.bytes.data());
  Output* target = output.data();
  for (size_t group = 0; group < group_count; ++group, source += bit_count, target += 8) {
    unpack_half(source, first_shuffle, first_shifts, target);
    unpack_half(source + second_offset, second_shuffle, second_shifts, target + kLaneCount);
  }
  return 8 * group_count;
}

void translate_bytes(std::span<uint8_t> indexes, const ByteTable& table) {
  const hn::Full128<uint8_t> tag;
  const auto entries = hn::LoadU(tag, table.data());
  const auto last = hn::Set(tag, table.size() - 1);
  size_t position = 0;
  for (; position + table.size() <= indexes.size(); position += table.size()) {
    const auto clamped = hn::Min(hn::LoadU(tag, &indexes[position]), last);
    hn::StoreU(hn::TableLookupBytes(entries, clamped), tag, &indexes[position]);
  }
  for (uint8_t& index : indexes.subspan(position)) {
    index = table[std::min<size_t>(index, table.size() - 1)];
  }
}

}  // namespace nyala::storage::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::storage {
namespace {

template <class Output>
size_t dispatch_unpacking(const PackedBits& input, std::span<Output> output) {
  HWY_EXPORT_T(Versions, unpack_groups<Output>);
  return HWY_DYNAMIC_DISPATCH_T(Versions)(input, output);
}

}  // namespace

size_t unpack_bits(const PackedBits& input, std::span<uint8_t> output) {
  return dispatch_unpacking(input, output);
}

size_t unpack_bits(const PackedBits& input, std::span<uint16_t> output) {
  return dispatch_unpacking(input, output);
}

size_t unpack_bits(const PackedBits& input, std::span<uint32_t> output) {
  return dispatch_unpacking(input, output);
}

void translate_bytes(std::span<uint8_t> indexes, const ByteTable& table) {
  HWY_EXPORT_T(Versions, translate_bytes);
  HWY_DYNAMIC_DISPATCH_T(Versions)(indexes, table);
}

}  // namespace nyala::storage
#endif
