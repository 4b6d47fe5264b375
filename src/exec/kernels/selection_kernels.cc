// The kernels of kernels.h that produce or apply row sets.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/selection_kernels.cc"
#include <hwy/foreach_target.h>

#include <array>

#include "exec/kernels/kernel_support-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

size_t count_set_bits(const uint64_t* words, size_t word_count) {
  size_t count = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < word_count; ++index) count += hwy::PopCount(words[index]);
  return count;
}

/// Requires a width above 0, and non-empty bounds within those of the encoding.
void keep_within_bounds(const Operand& values, Bounds bounds, RowSet& rows) {
  visit_width(values.width, [&]<class Element>(Element) HWY_ATTR {
    // value - min <= span as unsigned integers, with the sign bits flipped for a signed comparison.
    using Lane = hwy::MakeSigned<Element>;
    constexpr uint64_t kSignBit = hwy::SignMask<Element>();
    const Tag<Lane> tag;
    const auto* elements = static_cast<const Lane*>(values.data);
    const uint64_t first = static_cast<uint64_t>(bounds.min) - static_cast<uint64_t>(values.base);
    if (bounds.min == bounds.max) {
      const auto expected = broadcast_integer(tag, first);
      return keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
        return hn::Eq(hn::LoadU(tag, elements + row), expected);
      });
    }
    const auto offset = broadcast_integer(tag, first ^ kSignBit);
    const auto limit = broadcast_integer(tag, (bounds.get_span() + 1) ^ kSignBit);
    keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
      return hn::Lt(hn::Sub(hn::LoadU(tag, elements + row), offset), limit);
    });
  });
}

/// One pass of split_rows. It reads whole words of elements, which the padding allows.
template <size_t kCount>
void split_elements(const uint8_t* elements, uint8_t first_element, const RowSet& rows,
                    RowPartition* partitions) {
  const Tag<uint8_t> tag;
  size_t counts[kCount] = {};
  const size_t word_count = rows.get_word_count();
  for (size_t word = 0; word < word_count; ++word, elements += kWordBits) {
    uint64_t bits[kCount] = {};
#pragma GCC unroll 4
    for (size_t bit = 0; bit < kWordBits; bit += kLaneCount<Tag<uint8_t>>) {
      const auto loaded = hn::LoadU(tag, elements + bit);
#pragma GCC unroll 4
      for (size_t index = 0; index < kCount; ++index) {
        const auto is_equal = hn::Eq(loaded, broadcast_integer(tag, first_element + index));
        bits[index] |= hn::BitsFromMask(tag, is_equal) << bit;
      }
    }
    const uint64_t selected = rows.get_words()[word];
#pragma GCC unroll 4
    for (size_t index = 0; index < kCount; ++index) {
      partitions[index].rows.get_words()[word] = bits[index] & selected;
      counts[index] += hwy::PopCount(bits[index] & selected);
    }
  }
  for (size_t index = 0; index < kCount; ++index) {
    partitions[index].rows.set_batch_size(rows.get_batch_size());
    partitions[index].row_count = counts[index];
  }
}

void split_rows(const Operand& values, int64_t first_value, const RowSet& rows,
                std::span<RowPartition> partitions) {
  const auto* elements = static_cast<const uint8_t*>(values.data);
  const uint64_t first = static_cast<uint64_t>(first_value) - static_cast<uint64_t>(values.base);
  size_t index = 0;
  for (; index + kUnrollCount <= partitions.size(); index += kUnrollCount) {
    PrefetchQueue::get_instance().run_step();
    split_elements<kUnrollCount>(elements, first + index, rows, &partitions[index]);
  }
  for (; index < partitions.size(); ++index) {
    split_elements<1>(elements, first + index, rows, &partitions[index]);
  }
}

template <class Element, class Lane>
void keep_compared_lanes(const Operand& left, const Operand& right, bool is_equality,
                         RowSet& rows) {
  const Tag<hwy::MakeSigned<Lane>> tag;
  const auto make_loader = [&](const Operand& operand) HWY_ATTR {
    return [tag, elements = static_cast<const Element*>(operand.data),
            base = broadcast_integer(tag, operand.base)](size_t row) HWY_ATTR {
      const auto loaded = hn::LoadU(hn::Rebind<Element, Tag<Lane>>(), elements + row);
      return hn::Add(hn::BitCast(tag, resize_lanes(Tag<Lane>(), loaded)), base);
    };
  };
  const auto load_left = make_loader(left);
  const auto load_right = make_loader(right);
  if (is_equality) {
    keep_masked_rows(tag, rows,
                     [&](size_t row) HWY_ATTR { return hn::Eq(load_left(row), load_right(row)); });
  } else {
    keep_masked_rows(tag, rows,
                     [&](size_t row) HWY_ATTR { return hn::Lt(load_left(row), load_right(row)); });
  }
}

void keep_compared(const Operand& left, const Operand& right, size_t lane_width, bool is_equality,
                   RowSet& rows) {
  visit_width(left.width, [&]<class Element>(Element) HWY_ATTR {
    if constexpr (sizeof(Element) < 8) {
      if (lane_width != sizeof(Element)) {
        return keep_compared_lanes<Element, hwy::MakeWide<Element>>(left, right, is_equality, rows);
      }
    }
    keep_compared_lanes<Element, Element>(left, right, is_equality, rows);
  });
}

void keep_flagged_bytes(const uint8_t* codes, const uint8_t* flags, RowSet& rows) {
  const Tag<uint8_t> tag;
  uint8_t flag_bits[kMinFlagCount / 8 + sizeof(uint64_t)];
  for_each_vector(tag, kMinFlagCount, [&](size_t code) HWY_ATTR {
    hn::StoreMaskBits(tag, hn::Ne(hn::LoadU(tag, flags + code), hn::Zero(tag)),
                      flag_bits + code / 8);
  });
  // A byte shuffle indexes 16 bytes, so the 256 bits take two of them.
  const auto low_table = hn::LoadDup128(tag, flag_bits);
  const auto high_table = hn::LoadDup128(tag, flag_bits + 16);
  const auto bit_table =
      hn::Dup128VecFromValues(tag, 1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0);
  keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
    const auto code = hn::LoadU(tag, codes + row);
    const auto byte_index = hn::And(hn::ShiftRight<3>(code), hn::Set(tag, 15));
    const auto byte = hn::IfThenElse(hn::TestBit(code, hn::Set(tag, 128)),
                                     hn::TableLookupBytes(high_table, byte_index),
                                     hn::TableLookupBytes(low_table, byte_index));
    return hn::TestBit(byte, hn::TableLookupBytes(bit_table, hn::And(code, hn::Set(tag, 7))));
  });
}

void keep_flagged_codes(const Operand& codes, const uint8_t* flags, RowSet& rows) {
  constexpr size_t kShuffleBytes = 16;
  if (codes.width == 1 && codes.dictionary.entries.size() <= kShuffleBytes) {
    const Tag<uint8_t> tag;
    const auto* elements = static_cast<const uint8_t*>(codes.data);
    const auto table = hn::LoadDup128(tag, flags);
    return keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
      // The lanes of the padding are arbitrary.
      const auto code = hn::And(hn::LoadU(tag, elements + row), hn::Set(tag, kShuffleBytes - 1));
      return hn::Ne(hn::TableLookupBytes(table, code), hn::Zero(tag));
    });
  }
  if (codes.width == 1) {
    return keep_flagged_bytes(static_cast<const uint8_t*>(codes.data), flags, rows);
  }
  HWY_ALIGN_MAX uint8_t row_flags[kMaxBlockRows];
  const size_t batch_size = rows.get_batch_size();
  visit_packed(codes, [&](auto get_code) HWY_ATTR {
#pragma GCC unroll 8
    for (size_t row = 0; row < batch_size; ++row) row_flags[row] = flags[get_code(row)];
  });
  const Tag<uint8_t> tag;
  keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
    return hn::Ne(hn::Load(tag, row_flags + row), hn::Zero(tag));
  });
}

/// For each byte, the indexes of its set bits.
constexpr auto kSetBitIndexes = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bits = byte, count = 0; bits != 0; bits &= bits - 1) {
      table[byte][count++] = std::countr_zero(bits);
    }
  }
  return table;
}();

/// Compresses 8 elements of 1 or 2 bytes with each byte shuffle. Highway's emulation of Compress
/// for such elements passes through memory, and is several times slower.
template <class Element>
void shuffle_narrow_elements(const Element* elements, const RowSet& rows, Element* next) {
  const hn::FixedTag<Element, 8> tag;
  const auto* row_bytes = reinterpret_cast<const uint8_t*>(rows.get_words());
  for_each_vector(tag, rows.get_batch_size(), [&](size_t row) HWY_ATTR {
    const uint8_t bits = row_bytes[row / 8];
    auto indexes = resize_lanes(tag, hn::LoadU(hn::Full64<uint8_t>(), kSetBitIndexes[bits].data()));
    if constexpr (sizeof(Element) == 2) {
      indexes = hn::MulAdd(indexes, hn::Set(tag, 0x0202), hn::Set(tag, 0x0100));
    }
    hn::StoreU(hn::TableLookupBytes(hn::LoadU(tag, elements + row), indexes), tag, next);
    next += hwy::PopCount(bits);
  });
}

void compress_elements(const Operand& values, const RowSet& rows, void* output) {
  visit_width(values.width, [&]<class Element>(Element) HWY_ATTR {
    const auto* elements = static_cast<const Element*>(values.data);
    auto* next = static_cast<Element*>(output);
    if constexpr (sizeof(Element) < 4 && !(HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL)) {
      shuffle_narrow_elements(elements, rows, next);
    } else {
      const Tag<Element> tag;
      for_each_masked_vector(tag, rows, [&](size_t row, auto mask, size_t) HWY_ATTR {
        hn::StoreU(hn::Compress(hn::LoadU(tag, elements + row), mask), tag, next);
        next += hn::CountTrue(tag, mask);
      });
    }
  });
}

uint64_t extract_bits(uint64_t bits, uint64_t mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pext_u64(bits, mask);
#else
  uint64_t extracted = 0;
  for (bits &= mask; bits != 0; bits &= bits - 1) {
    extracted |= uint64_t{1} << hwy::PopCount(mask & (bits - 1) & ~bits);
  }
  return extracted;
#endif
}

void compress_bits(const uint64_t* bits, const RowSet& rows, uint64_t* output) {
  uint64_t pending = 0;
  size_t bit_count = 0;
  for (size_t index = 0; index < rows.get_word_count(); ++index) {
    const uint64_t mask = rows.get_words()[index];
    const size_t shift = bit_count % kWordBits;
    const size_t added_count = hwy::PopCount(mask);
    const UInt128 merged = (UInt128{extract_bits(bits[index], mask)} << shift) | pending;
    output[bit_count / kWordBits] = static_cast<uint64_t>(merged);
    pending =
        static_cast<uint64_t>(shift + added_count >= kWordBits ? merged >> kWordBits : merged);
    bit_count += added_count;
  }
  output[bit_count / kWordBits] = pending;
}

void keep_substring_candidates(const std::string_view* strings, std::string_view literal,
                               RowSet& rows) {
  // The test needs masked byte loads, which only AVX-512 has.
  if (HWY_MAX_BYTES < 64) return;
  const Tag<uint8_t> tag;
  const size_t last_offset = literal.size() - 1;
  const auto first = hn::Set(tag, literal.front());
  const auto last = hn::Set(tag, literal.back());
  rows.keep_rows_if([&](size_t row) HWY_ATTR {
    const auto* bytes = reinterpret_cast<const uint8_t*>(strings[row].data());
    const size_t size = strings[row].size();
    prefetch_later_string(strings, row, rows.get_batch_size());
    auto candidates = hn::MaskFalse(tag);
    for (size_t offset = 0; offset + last_offset < size; offset += hn::Lanes(tag)) {
      const auto starts = hn::FirstN(tag, std::min(hn::Lanes(tag), size - last_offset - offset));
      const auto has_first =
          hn::MaskedEq(starts, hn::MaskedLoad(starts, tag, bytes + offset), first);
      candidates = hn::Or(
          candidates,
          hn::MaskedEq(has_first, hn::MaskedLoad(starts, tag, bytes + offset + last_offset), last));
    }
    return !hn::AllFalse(tag, candidates);
  });
}

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::exec {

size_t count_set_bits(const uint64_t* words, size_t word_count) {
  NYALA_DISPATCH(count_set_bits, words, word_count);
}

void keep_within_bounds(const Operand& values, Bounds bounds, RowSet& rows) {
  const Bounds possible = get_encoding_bounds(values);
  if (bounds.contains_bounds(possible)) return;
  bounds = bounds.intersect_bounds(possible);
  if (bounds.is_empty()) return rows.clear_rows();
  NYALA_DISPATCH(keep_within_bounds, values, bounds, rows);
}

void keep_compared(const Operand& left, const Operand& right, size_t lane_width, bool is_equality,
                   RowSet& rows) {
  NYALA_DISPATCH(keep_compared, left, right, lane_width, is_equality, rows);
}

void split_rows(const Operand& values, int64_t first_value, const RowSet& rows,
                std::span<RowPartition> partitions) {
  NYALA_DISPATCH(split_rows, values, first_value, rows, partitions);
}

void keep_flagged_codes(const Operand& codes, const uint8_t* flags, RowSet& rows) {
  NYALA_DISPATCH(keep_flagged_codes, codes, flags, rows);
}

void compress_elements(const Operand& values, const RowSet& rows, void* output) {
  NYALA_DISPATCH(compress_elements, values, rows, output);
}

void compress_bits(const uint64_t* bits, const RowSet& rows, uint64_t* output) {
  NYALA_DISPATCH(compress_bits, bits, rows, output);
}

void keep_substring_candidates(const std::string_view* strings, std::string_view literal,
                               RowSet& rows) {
  NYALA_DISPATCH(keep_substring_candidates, strings, literal, rows);
}

}  // namespace nyala::exec
#endif
