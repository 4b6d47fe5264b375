#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/bitmap_kernels.cc"
#include "exec/kernels/bitmap_kernels.h"

#include <hwy/foreach_target.h>

#include <atomic>

#include "exec/kernels/kernel_support-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

void keep_set_bits(const uint32_t* indexes, const uint32_t* words, RowSet& rows) {
  constexpr size_t kSparseRatio = 4;
  const size_t batch_size = rows.get_batch_size();
  if (rows.count_rows() * kSparseRatio < batch_size) {
    return rows.keep_rows_if([&](size_t row) HWY_ATTR {
      return ((words[indexes[row] / kBitmapWordBits] >> (indexes[row] % kBitmapWordBits)) & 1) != 0;
    });
  }
  HWY_ALIGN_MAX uint32_t row_words[kMaxBlockRows];
#pragma GCC unroll 8
  for (size_t row = 0; row < batch_size; ++row) {
    row_words[row] = words[indexes[row] / kBitmapWordBits];
  }
  const Tag<uint32_t> tag;
  keep_masked_rows(tag, rows, [&](size_t row) HWY_ATTR {
    const auto shifts = hn::And(hn::LoadU(tag, indexes + row), hn::Set(tag, kBitmapWordBits - 1));
    return hn::TestBit(hn::Shr(hn::Load(tag, row_words + row), shifts), hn::Set(tag, 1));
  });
}

uint32_t compute_word_ranks(std::span<const uint32_t> words, uint32_t* ranks) {
  uint32_t rank = 0;
  for (const uint32_t word : words) {
    *ranks++ = rank;
    rank += hwy::PopCount(word);
  }
  return rank;
}

void convert_to_ranks(std::span<uint32_t> indexes, const uint32_t* words, const uint32_t* ranks) {
  for (uint32_t& index : indexes) {
    const uint32_t lower_bits = (uint32_t{1} << (index % kBitmapWordBits)) - 1;
    index =
        ranks[index / kBitmapWordBits] + hwy::PopCount(words[index / kBitmapWordBits] & lower_bits);
  }
}

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::exec {

void keep_set_bits(const uint32_t* indexes, const uint32_t* words, RowSet& rows) {
  NYALA_DISPATCH(keep_set_bits, indexes, words, rows);
}

uint32_t compute_word_ranks(std::span<const uint32_t> words, uint32_t* ranks) {
  NYALA_DISPATCH(compute_word_ranks, words, ranks);
}

void convert_to_ranks(std::span<uint32_t> indexes, const uint32_t* words, const uint32_t* ranks) {
  NYALA_DISPATCH(convert_to_ranks, indexes, words, ranks);
}

void set_bits_atomically(std::span<const uint32_t> indexes, uint32_t* words) {
  // Clustered indexes share one atomic operation, and repeated ones need none.
  for (size_t position = 0; position < indexes.size();) {
    const uint32_t word_index = indexes[position] / kBitmapWordBits;
    uint32_t bits = 0;
    do bits |= uint32_t{1} << (indexes[position] % kBitmapWordBits);
    while (++position < indexes.size() && indexes[position] / kBitmapWordBits == word_index);
    const std::atomic_ref word(words[word_index]);
    if ((word.load(std::memory_order_relaxed) & bits) != bits) {
      word.fetch_or(bits, std::memory_order_relaxed);
    }
  }
}

}  // namespace nyala::exec
#endif
