// The operations of ScanPlan that take text apart or build it.
#pragma once

#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "exec/expression/array_search.h"
#include "exec/expression/operand.h"
#include "exec/expression/regular_expression.h"
#include "exec/expression/typed_text_function.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

constexpr bool is_text_function(ExpressionKind kind) {
  using enum ExpressionKind;
  return kind >= kLength && kind <= kReplaceText && kind != kCopyIndex;
}

/// Names the dictionaries that one node derives from those of its argument.
class DerivedDictionaryId {
 public:
  uint64_t derive_id(uint64_t first_id, uint64_t left_id, uint64_t right_id) {
    if (left_id == 0 || right_id == 0) return 0;
    const std::pair source_ids(left_id, right_id);
    if (std::exchange(source_ids_, source_ids) != source_ids) ++generation_;
    return first_id + generation_;
  }

 private:
  std::pair<uint64_t, uint64_t> source_ids_;
  uint32_t generation_ = 0;
};

/// Immutable. It refers to the values of its expression.
class TextFunction {
 public:
  /// Requires is_text_function. Text results may form dictionaries with IDs from the given one on.
  TextFunction(const Expression& expression, uint64_t first_dictionary_id);

  /// What one thread keeps between batches.
  struct State {
    DerivedDictionaryId dictionary_id;
    std::optional<RegularExpression> pattern;
    std::string replaced_text;
  };
  struct Batch {
    const RowSet& rows;  ///< Not empty, and without a NULL.
    State& state;
    ScratchArena& arena;
    /// If `arena` outgrows it, the result is a kLimitExceeded error.
    size_t memory_limit_bytes;
  };
  /// Returns the results without NULLs. A function of one argument ignores `right`.
  Result<Operand> compute_rows(const Operand& left, const Operand& right, Batch batch) const;

 private:
  /// The bytes of a character, as a big-endian number, and its replacement.
  using Replacement = std::pair<uint32_t, std::string_view>;

  std::string_view compute_text(std::string_view left, std::string_view right, Batch batch) const;
  Result<Operand> match_pattern(const Operand& strings, Batch batch) const;
  std::string_view get_text(size_t index) const {
    return std::get<std::string>(expression_.values[index]);
  }
  int64_t get_integer(size_t index) const { return std::get<int64_t>(expression_.values[index]); }
  std::string_view replace_characters(std::string_view text, ScratchArena& arena) const;
  Result<Operand> compute_texts(const Operand& left, const Operand& right, Batch batch) const;

  const Expression& expression_;
  uint64_t first_dictionary_id_;
  std::optional<TypedTextFunction> typed_function_;
  std::optional<ArraySearch> array_search_;
  /// Sorted, and without those that replace one ASCII character by another.
  std::vector<Replacement> replacements_;
  /// The replacement of each byte that is a character, or 0 to search replacements_.
  std::array<char, 256> byte_replacements_{};
};

}  // namespace nyala::exec
