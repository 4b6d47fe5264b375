// The operations on numerics, intervals and enum values that are stored as text.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "common/data/expression.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// A sort key or kNumericArithmetic. Immutable. It refers to the values of its expression.
class TypedTextFunction {
 public:
  explicit TypedTextFunction(const Expression& expression);

  /// Returns nothing where the operation fails with get_error.
  std::optional<std::string_view> compute_text(std::string_view left, std::string_view right,
                                               ScratchArena& arena) const;
  Error get_error() const;

 private:
  /// Returns the end of the key, or nullptr for an invalid `text`.
  char* write_sort_key(std::string_view text, char* output) const;

  ExpressionKind kind_;
  /// Expression::values[0].
  int64_t parameter_;
  absl::flat_hash_map<std::string_view, uint32_t> label_indexes_;
};

/// These compute kParseNumeric and kFormatNumber for `rows`, which have no NULL.
Result<Operand> parse_numerics(Type result_type, const Operand& texts, const RowSet& rows,
                               ScratchArena& arena);
/// `max_scales` is null without a second argument.
Operand format_numbers(Type argument_type, const Operand& numbers, const Operand* max_scales,
                       const RowSet& rows, ScratchArena& arena);

}  // namespace nyala::exec
