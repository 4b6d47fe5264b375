// A subset of the rows of one batch, as a bitmap.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "exec/block_cursor.h"

namespace nyala::exec {

inline constexpr size_t kWordBits = 64;

constexpr size_t count_words(size_t bit_count) { return (bit_count + kWordBits - 1) / kWordBits; }

inline bool is_bit_set(const uint64_t* words, size_t index) {
  return ((words[index / kWordBits] >> (index % kWordBits)) & 1) != 0;
}

inline void set_bit(uint64_t* words, size_t index) {
  words[index / kWordBits] |= uint64_t{1} << (index % kWordBits);
}

/// Calls `visit(size_t index)` for each set bit, in ascending order. `visit` may clear that bit.
template <class Visit>
void for_each_set_bit(const uint64_t* words, size_t word_count, Visit visit) {
  for (size_t index = 0; index < word_count; ++index) {
    for (uint64_t word = words[index]; word != 0; word &= word - 1) {
      visit(index * kWordBits + std::countr_zero(word));
    }
  }
}

/// Uses the processor's population count, where it has one.
size_t count_set_bits(const uint64_t* words, size_t word_count);

/// Invariant: in the last word, the bits past the batch size are clear. Later words are never
/// touched, so the cost of every operation is proportional to the batch size.
class RowSet {
 public:
  RowSet() {}  // User-provided, so that value initialization does not clear the words.
  RowSet(const RowSet& other) { *this = other; }
  RowSet& operator=(const RowSet& other) {
    batch_size_ = other.batch_size_;
    std::copy_n(other.words_, get_word_count(), words_);
    return *this;
  }

  static RowSet make_empty(size_t batch_size) {
    RowSet rows;
    rows.batch_size_ = batch_size;
    std::fill_n(rows.words_, rows.get_word_count(), 0);
    return rows;
  }
  static RowSet make_full(size_t batch_size) {
    RowSet rows;
    rows.batch_size_ = batch_size;
    std::fill_n(rows.words_, batch_size / kWordBits, ~uint64_t{0});
    rows.words_[batch_size / kWordBits] = (uint64_t{1} << (batch_size % kWordBits)) - 1;
    return rows;
  }

  size_t get_batch_size() const { return batch_size_; }
  /// The caller must then set all words.
  void set_batch_size(size_t batch_size) { batch_size_ = batch_size; }
  size_t get_word_count() const { return count_words(batch_size_); }
  const uint64_t* get_words() const { return words_; }
  uint64_t* get_words() { return words_; }

  size_t count_rows() const { return count_set_bits(words_, get_word_count()); }
  bool is_empty() const { return find_first_row() == batch_size_; }
  bool has_any_row(const uint64_t* bitmap) const {
    for (size_t index = 0; index < get_word_count(); ++index) {
      if ((words_[index] & bitmap[index]) != 0) return true;
    }
    return false;
  }
  /// Returns the batch size if the set is empty.
  size_t find_first_row() const {
    for (size_t index = 0; index < get_word_count(); ++index) {
      if (words_[index] != 0) return index * kWordBits + std::countr_zero(words_[index]);
    }
    return batch_size_;
  }

  void clear_rows() { std::fill_n(words_, get_word_count(), 0); }
  void add_row(size_t row) { set_bit(words_, row); }
  void add_rows(const RowSet& other) {
    combine_words(other.words_, [](uint64_t own, uint64_t bits) { return own | bits; });
  }
  void keep_rows(const uint64_t* bitmap) {
    combine_words(bitmap, [](uint64_t own, uint64_t bits) { return own & bits; });
  }
  void keep_rows(const RowSet& other) { keep_rows(other.words_); }
  /// A null `bitmap` removes nothing.
  void remove_rows(const uint64_t* bitmap) {
    if (bitmap == nullptr) return;
    combine_words(bitmap, [](uint64_t own, uint64_t bits) { return own & ~bits; });
  }
  void remove_rows(const RowSet& other) { remove_rows(other.words_); }

  /// Calls `visit(size_t row)` in ascending order.
  template <class Visit>
  void for_each_row(Visit visit) const {
    for_each_set_bit(words_, get_word_count(), visit);
  }
  /// Keeps the rows for which `is_kept(size_t row)` is true, calling it in ascending order.
  template <class Predicate>
  void keep_rows_if(Predicate is_kept) {
    for (size_t index = 0; index < get_word_count(); ++index) {
      uint64_t kept = 0;
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        const int bit = std::countr_zero(word);
        kept |= uint64_t{is_kept(index * kWordBits + bit)} << bit;
      }
      words_[index] = kept;
    }
  }

 private:
  template <class Combine>
  void combine_words(const uint64_t* bitmap, Combine combine) {
    const size_t word_count = get_word_count();
    size_t index = 0;
    // Compilers turn a fixed number of words into vector instructions.
    for (constexpr size_t kStep = 8; index + kStep <= word_count; index += kStep) {
      uint64_t others[kStep];
      std::memcpy(others, bitmap + index, sizeof others);
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kStep; ++offset) {
        words_[index + offset] = combine(words_[index + offset], others[offset]);
      }
    }
    for (; index < word_count; ++index) words_[index] = combine(words_[index], bitmap[index]);
  }

  size_t batch_size_ = 0;
  /// The extra word lets the kernels load 8 bytes at any byte offset.
  uint64_t words_[kMaxBlockRows / kWordBits + 1];
};

/// The rows of a batch that have one combination of keys.
struct RowPartition {
  RowPartition() {}  // User-provided, so that value initialization does not clear the words.
  RowPartition(const RowSet& rows, size_t row_count) : rows(rows), row_count(row_count) {}

  RowSet rows;
  size_t row_count = 0;
  uint32_t group = 0;
};

inline RowSet subtract_rows(RowSet rows, const RowSet& removed) {
  rows.remove_rows(removed);
  return rows;
}

}  // namespace nyala::exec
