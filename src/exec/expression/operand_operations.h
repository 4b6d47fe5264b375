// Conversions of operands: between layouts, to fewer rows, and to and from other representations.
// Results refer to their input and to `arena`.
#pragma once

#include <span>

#include "common/data/column_batch.h"
#include "exec/expression/operand.h"
#include "exec/kernels/kernels.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

Operand make_constant_operand(Type type, const ValueView& value, ScratchArena& arena);
inline Operand make_integer_constant(int64_t value) { return {.base = value}; }

/// Establishes the invariants of Layout for a column of storage. Of a kScaled vector it returns the
/// bare elements, so that only the rows that are kept need expand_elements.
Operand import_vector(const Vector& vector, Type type, size_t row_count, ScratchArena& arena);
/// Returns the values of `elements`, which are some rows of the kScaled `vector`.
Operand expand_elements(Operand elements, const Vector& vector, Type type, size_t row_count,
                        ScratchArena& arena);

/// Returns kIntegers if the values of `valid_rows` fit, or else `wide`.
Operand narrow_wide_integers(const Operand& wide, const RowSet& valid_rows, ScratchArena& arena);

/// Allocates the narrowest array, of at least min_width, for results within `bounds`.
PackedOutput allocate_packed(Bounds bounds, uint8_t min_width, size_t row_count,
                             ScratchArena& arena);

/// Returns the same integers with elements of `width`. If that is too narrow, they are only
/// congruent, which suffices as input of the wrapping kernels.
Operand resize_elements(const Operand& values, uint8_t width, size_t row_count,
                        ScratchArena& arena);

const double* get_double_array(const Operand& values, size_t row_count, ScratchArena& arena);

/// Applies order_doubles to kDoubles, and returns other layouts unchanged.
Operand make_comparable(const Operand& values, bool merges_zeros, size_t row_count,
                        ScratchArena& arena);

/// Return the given rows as a batch of their own.
Operand gather_rows(const Operand& values, std::span<const uint16_t> rows, ScratchArena& arena);
Operand compress_rows(const Operand& values, const RowSet& rows, size_t row_count,
                      ScratchArena& arena);

/// Returns the bitmap in which `rows` except `valid_rows` are NULL, or nullptr if none is.
const uint64_t* make_null_bitmap(const RowSet& rows, const RowSet& valid_rows, ScratchArena& arena);

void append_operand(const Operand& values, size_t row_count, Column& column);

}  // namespace nyala::exec
