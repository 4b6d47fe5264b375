// Computes a function of strings once per dictionary entry instead of once per row.
#pragma once

#include <span>
#include <vector>

#include "exec/kernels/kernels.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Holds the results of one function for the most recent dictionary.
template <class T>
class DictionaryCache {
 public:
  /// Returns `T compute(std::string_view)` of each entry, followed by padding. Returns nullptr if
  /// `strings` has no dictionary, or as long as its entries outnumber the rows seen with it.
  template <class Compute>
  const T* find_table(const Operand& strings, Compute compute, size_t row_count) {
    if (strings.layout != Layout::kDictionary) return nullptr;
    const Dictionary& dictionary = strings.dictionary;
    if (dictionary.id != dictionary_id_ || dictionary.id == 0) {
      dictionary_id_ = dictionary.id;
      entry_count_ = 0;
      is_consecutive_ = true;
      seen_row_count_ = 0;
    }
    seen_row_count_ += row_count;
    if (dictionary.entries.size() > entry_count_ + seen_row_count_) return nullptr;
    if (dictionary.entries.size() > entry_count_) {
      table_.resize(std::max({table_.size(), dictionary.entries.size(), kMinFlagCount}));
      for (; entry_count_ < dictionary.entries.size(); ++entry_count_) {
        table_[entry_count_] = compute(dictionary.entries[entry_count_]);
        is_consecutive_ &= table_[entry_count_] == table_[0] + entry_count_;
      }
      seen_row_count_ = 0;
    }
    return table_.data();
  }

  /// True if element i of the last table is its first element plus i.
  bool is_consecutive() const { return is_consecutive_; }
  size_t get_size_bytes() const { return table_.capacity() * sizeof(T); }

 private:
  uint64_t dictionary_id_ = 0;
  size_t entry_count_ = 0;
  size_t seen_row_count_ = 0;
  bool is_consecutive_ = true;
  std::vector<T> table_;
};

/// Keeps the rows for which `bool is_match(std::string_view)` is true. `rows` has no NULL.
template <class Predicate>
void keep_matching_strings(const Operand& strings, Predicate is_match,
                           DictionaryCache<uint8_t>& cache, RowSet& rows) {
  if (const uint8_t* flags = cache.find_table(strings, is_match, rows.count_rows())) {
    keep_flagged_codes(strings, flags, rows);
  } else {
    rows.keep_rows_if([&](size_t row) { return is_match(strings.get_string(row)); });
  }
}

/// Returns `uint32_t compute(std::string_view)` of every row of the batch, or nullptr if it is
/// cheaper that the caller computes it for each row of `rows`.
template <class Compute>
uint32_t* map_dictionary_codes(const Operand& strings, Compute compute,
                               DictionaryCache<uint32_t>& cache, const RowSet& rows,
                               ScratchArena& arena) {
  const uint32_t* table = cache.find_table(strings, compute, rows.count_rows());
  if (table == nullptr) return nullptr;
  auto* results = arena.allocate_array<uint32_t>(rows.get_batch_size());
  look_up_indexes(strings, {table, strings.dictionary.entries.size()}, rows.get_batch_size(),
                  results);
  return results;
}

}  // namespace nyala::exec
