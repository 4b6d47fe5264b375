// Turns values of any type into integers, so that grouping deals with integers only.
#pragma once

#include <vector>

#include "common/data/column_batch.h"
#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/kernels/string_pool.h"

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
  /// Requires a code of a string.
  std::string_view get_string(int64_t code) const { return pool_.get_string(code); }
  /// Forgets all values but those of `codes`, which it replaces by their new codes. 0 stays 0.
  void keep_codes(std::span<int64_t> codes);

  size_t get_interned_count() const { return pool_.get_string_count(); }
  void write_interned(ByteWriter& writer) const;
  Translation read_interned(ByteReader& reader);
  /// Marks `reader` failed if a code of `valid_rows` is not in `translation`.
  static Operand translate_codes(const Operand& codes, const Translation& translation,
                                 const RowSet& valid_rows, ByteReader& reader, ScratchArena& arena);

  size_t get_size_bytes() const { return pool_.get_size_bytes() + cache_.get_size_bytes(); }

 private:
  bool is_interning() const { return physical_type_ >= PhysicalType::kInt128; }

  PhysicalType physical_type_;
  StringPool pool_;
  DictionaryCache<uint32_t> cache_;
};

}  // namespace nyala::exec
