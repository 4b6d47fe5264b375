// Kernels that look up a batch of integers in a large bitmap, with the conventions of kernels.h.
#pragma once

#include <cstdint>
#include <span>

#include "exec/kernels/row_set.h"

namespace nyala::exec {

inline constexpr uint32_t kBitmapWordBits = 32;

/// Keeps the rows for which bit indexes[row] of `words` is set. Requires a valid index in every
/// row.
void keep_set_bits(const uint32_t* indexes, const uint32_t* words, RowSet& rows);

/// Stores in ranks[i] the number of set bits before word i, and returns that of all words.
uint32_t compute_word_ranks(std::span<const uint32_t> words, uint32_t* ranks);

/// Replaces each of `indexes` by the number of set bits before it.
void convert_to_ranks(std::span<uint32_t> indexes, const uint32_t* words, const uint32_t* ranks);

/// Sets the bits of `indexes`. Several threads may call it for the same words.
void set_bits_atomically(std::span<const uint32_t> indexes, uint32_t* words);

}  // namespace nyala::exec
