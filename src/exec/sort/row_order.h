// Compares and sorts the rows of a table.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "exec/rows/column_array.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// A row's keys form a sequence of 64-bit words with the same order. Several narrow keys share a
/// word. The sort is vectorized on the first word, and repeats on the next for each set of ties.
///
/// The columns must outlive it.
class RowOrder {
 public:
  /// What sort_rows needs, with its argument.
  static constexpr size_t kSortBytesPerRow = 28;

  RowOrder(std::span<const ColumnArray> columns, std::span<const SortKey> keys);

  /// Makes the words omit the bytes with which all strings of a key start.
  void skip_common_prefixes(size_t row_count);

  std::weak_ordering compare_rows(uint32_t left, uint32_t right) const;
  /// Returns the index of the first key in which the rows differ, or the number of keys.
  size_t find_different_key(uint32_t left, uint32_t right) const;

  /// A row with a lower first word precedes one with a higher one. Requires a key.
  void compute_first_words(std::span<const uint32_t> rows, uint64_t* words) const {
    compute_words(words_[0], 0, rows, words);
  }
  /// The order of equal rows depends only on the input.
  void sort_rows(std::span<uint32_t> rows) const;

 private:
  struct Key {
    const ColumnArray* column;
    bool is_descending;
    bool has_nulls_first;
  };

  enum class FieldKind : uint8_t { kNullFlag, kInteger, kDouble, kHighHalf, kLowHalf, kString };

  struct Field {
    Key key;
    FieldKind kind;
    int bit_count;
    size_t prefix_length = 0;
  };

  /// A kString field has a word of its own, which repeats for every 7 bytes.
  struct Word {
    std::vector<Field> fields;
    int bit_count = 0;
  };

  static std::weak_ordering compare_key(const Key& key, uint32_t left, uint32_t right);
  void add_field(Field field);
  static void compute_words(const Word& word, size_t string_offset, std::span<const uint32_t> rows,
                            uint64_t* words);

  std::vector<Key> keys_;
  std::vector<Word> words_;
};

}  // namespace nyala::exec
