#include "exec/expression/vector_comparison.h"

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

/// Requires that `comparison` accepts exactly one ordering.
void keep_ordering(Comparison comparison, Operand left, Operand right, RowSet& rows,
                   ScratchArena& arena) {
  if (right.is_constant()) {
    const int64_t value = right.base;
    if (comparison.accepts_equal) return keep_within_bounds(left, {value, value}, rows);
    if (value == (comparison.accepts_less ? kMinInt64 : kMaxInt64)) return rows.clear_rows();
    return keep_within_bounds(
        left, comparison.accepts_less ? Bounds{kMinInt64, value - 1} : Bounds{value + 1, kMaxInt64},
        rows);
  }
  if (comparison.accepts_greater) std::swap(left, right);
  Bounds bounds = estimate_bounds(left);
  bounds.include_bounds(estimate_bounds(right));
  const uint8_t width = choose_width(bounds, std::max(left.width, right.width));
  // Moves bounds.min to the least signed integer of `width`.
  const uint64_t shift = (uint64_t{1} << (8 * width - 1)) - static_cast<uint64_t>(bounds.min);
  // The kernel doubles the width by itself.
  const uint8_t element_width =
      std::max({left.width, right.width, static_cast<uint8_t>((width + 1) / 2)});
  for (Operand* operand : {&left, &right}) {
    *operand = resize_elements(*operand, element_width, rows.get_batch_size(), arena);
    operand->base = static_cast<int64_t>(static_cast<uint64_t>(operand->base) + shift);
  }
  keep_compared(left, right, width, comparison.accepts_equal, rows);
}

void keep_satisfying_integers(Comparison comparison, const Operand& left, const Operand& right,
                              RowSet& rows, ScratchArena& arena) {
  if (comparison.accepts_less + comparison.accepts_equal + comparison.accepts_greater == 1) {
    return keep_ordering(comparison, left, right, rows, arena);
  }
  RowSet rejected_rows = rows;
  keep_ordering(comparison.negate_result(), left, right, rejected_rows, arena);
  rows.remove_rows(rejected_rows);
}

}  // namespace

void keep_satisfying_rows(Comparison comparison, const Operand& left, const Operand& right,
                          RowSet& rows, ScratchArena& arena) {
  if (left.has_strings()) {
    rows.keep_rows_if([&](size_t row) {
      return is_satisfied(comparison, left.get_string(row), right.get_string(row));
    });
  } else if (!left.is_packed() || !right.is_packed()) {
    rows.keep_rows_if([&](size_t row) {
      return comparison.is_satisfied(left.get_wide_integer(row) <=> right.get_wide_integer(row));
    });
  } else if (left.is_constant() && !right.is_constant()) {
    keep_satisfying_rows(comparison.swap_operands(), right, left, rows, arena);
  } else {
    const size_t batch_size = rows.get_batch_size();
    keep_satisfying_integers(comparison, make_comparable(left, true, batch_size, arena),
                             make_comparable(right, true, batch_size, arena), rows, arena);
  }
}

}  // namespace nyala::exec
