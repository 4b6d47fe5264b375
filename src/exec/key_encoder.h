// Turns values of any type into integers, so that grouping deals with integers only.
#pragma once

#include <string>
#include <vector>

#include "common/column_batch.h"
#include "exec/dictionary_cache.h"
#include "exec/hash_table.h"
#include "exec/operand.h"
#include "exec/scratch_arena.h"

namespace nyala::exec {

/// Two values have the same code if they are equal in SQL. An integer is its own code, a double has
/// its ordered integer, and strings and Int128 values are interned and numbered from 1.
class KeyEncoder {
 public:
  /// The local code of each code of another encoder. Empty for a type that is not interned.
  using Translation = std::vector<uint32_t>;

  explicit KeyEncoder(Type type) : physical_type_(get_physical_type(type)) {}

  /// Returns kIntegers with the same NULLs.
  Operand encode_values(const Operand& values, const RowSet& rows, ScratchArena& arena);
  void append_decoded(int64_t code, Column& column) const;

  void write_interned(ByteWriter& writer) const;
  Translation read_interned(ByteReader& reader);
  /// Marks `reader` failed if a code of `valid_rows` is not in `translation`.
  static Operand translate_codes(const Operand& codes, const Translation& translation,
                                 const RowSet& valid_rows, ByteReader& reader, ScratchArena& arena);

  size_t get_size_bytes() const;

 private:
  bool is_interning() const { return physical_type_ >= PhysicalType::kInt128; }
  size_t get_interned_count() const { return end_offsets_.size() - 1; }
  std::string_view get_interned(size_t code) const {
    return {bytes_.data() + end_offsets_[code - 1], end_offsets_[code] - end_offsets_[code - 1]};
  }
  uint32_t intern_string(std::string_view string, uint32_t hash);
  /// Interns `std::string_view get_string(size_t row)` for each row of `rows`.
  template <class GetString>
  void intern_rows(const RowSet& rows, GetString get_string, uint32_t* codes);

  PhysicalType physical_type_;
  std::string bytes_;
  std::vector<size_t> end_offsets_{0};  ///< Indexed by code.
  HashTable table_;
  DictionaryCache<uint32_t> cache_;
};

}  // namespace nyala::exec
