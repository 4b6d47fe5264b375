// Numbers distinct strings in order of appearance.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "exec/kernels/hash_table.h"
#include "exec/kernels/row_set.h"

namespace nyala::exec {

/// Codes start at 1. A short string is held, hashed and compared as two words.
class StringPool {
 public:
  uint32_t intern_string(std::string_view string);

  /// Stores the code of strings[row] in codes[row], for each row of `rows`. For a large pool it is
  /// much faster than intern_string, because its cache misses overlap.
  void intern_rows(const std::string_view* strings, const RowSet& rows, uint32_t* codes);

  size_t get_string_count() const { return records_.size() - 1; }
  /// Valid until the next insertion.
  std::string_view get_string(size_t code) const {
    const Record& record = records_[code];
    return {record.is_inline() ? reinterpret_cast<const char*>(record.words)
                               : long_strings_.data() + record.words[1],
            record.size};
  }

  size_t get_size_bytes() const {
    return records_.capacity() * sizeof(Record) + long_strings_.capacity() +
           table_.get_size_bytes();
  }

 private:
  struct Record {
    /// Inline: the bytes, padded with zeros. Otherwise 8 of them, and an offset in long_strings_.
    uint64_t words[2];
    uint32_t size;
    uint32_t hash;

    bool is_inline() const { return size <= sizeof words; }
  };

  struct BatchKeys;

  static Record make_record(std::string_view string);
  bool is_match(const Record& record, std::string_view string, uint32_t code) const;
  uint32_t intern_record(const Record& record, std::string_view string);

  std::vector<Record> records_{Record{}};  ///< Indexed by code.
  std::string long_strings_;
  HashTable table_;
};

}  // namespace nyala::exec
