// Searches PostgreSQL's text of arrays.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string_view>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Computes kHasArrayElement. Immutable. It refers to `elements`.
class ArraySearch {
 public:
  explicit ArraySearch(std::span<const Value> elements);

  /// Returns a boolean for each of `rows`, which have no NULL.
  Operand search_rows(const Operand& arrays, const RowSet& rows, ScratchArena& arena) const;

 private:
  bool has_element(std::string_view array) const;

  absl::flat_hash_set<std::string_view> elements_;
};

}  // namespace nyala::exec
