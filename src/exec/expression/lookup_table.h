// The constant tables of kIn, kLookup and kRangeLookup.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "common/result.h"
#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Maps a key to a code and the code to a result. Code 0 is a missing key or a NULL result.
/// Immutable. It refers to the values of its expression.
class LookupTable {
 public:
  /// Text results form a dictionary with the given ID.
  LookupTable(const Expression& expression, uint64_t dictionary_id);

  /// For kIn. In the next three functions, `rows` has no NULL.
  void keep_members(const Operand& keys, DictionaryCache<uint8_t>& cache, RowSet& rows,
                    ScratchArena& arena) const;
  /// For kLookup. Only the rows of `rows` are correct in the result.
  Operand look_up_keys(const Operand& keys, DictionaryCache<uint32_t>& cache, const RowSet& rows,
                       ScratchArena& arena) const;
  /// For kRangeLookup, likewise. Requires at least one row.
  Result<Operand> look_up_ranges(const Operand& keys, const RowSet& rows,
                                 ScratchArena& arena) const;

  /// For kIn: whether the list has a NULL, and whether it has a value in [min, max].
  bool has_null_key() const { return has_null_key_; }
  bool has_key_between(const ValueView& min, const ValueView& max) const;

  /// Returns the size of the array that indexes integer keys, or 0 if they get a hash table.
  static size_t count_dense_codes(Bounds key_bounds, size_t key_count);

 private:
  using StringCodes = absl::flat_hash_map<std::string_view, uint32_t>;

  uint32_t add_result(const Value& result, StringCodes& result_codes);
  void add_key(const Value& key, uint32_t code);
  void index_integer_keys();

  uint32_t find_string_code(std::string_view key) const;
  /// The codes of the rows outside `rows` are 0. Requires keys that are not strings.
  const uint32_t* find_number_codes(const Operand& keys, const RowSet& rows,
                                    ScratchArena& arena) const;
  Operand get_results(const Operand& codes, size_t batch_size, ScratchArena& arena) const;

  Type result_type_;
  uint64_t dictionary_id_;
  bool has_null_key_ = false;
  std::vector<ValueView> sorted_keys_;  ///< kIn only.

  /// In plan order. Doubles are ordered integers; an Int128 key is here if it fits.
  std::vector<int64_t> integer_keys_;
  std::vector<uint32_t> integer_key_codes_;
  Bounds integer_key_bounds_;
  /// Element 1 + key - integer_key_bounds_.min, or empty if the keys are sparse.
  std::vector<uint32_t> dense_codes_;
  absl::flat_hash_map<int64_t, uint32_t> sparse_codes_;
  /// Strings, and the bytes of the other Int128 keys.
  StringCodes string_codes_;

  /// Indexed by code. Only one of them is used.
  std::vector<Int128> number_results_{0};
  std::vector<std::string_view> string_results_{""};
  Bounds result_bounds_;
};

}  // namespace nyala::exec
