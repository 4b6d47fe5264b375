// The building blocks of partial results. docs/internals/formats/scans.md specifies the format.
#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "common/bytes.h"
#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

inline constexpr uint8_t kPartialFormatVersion = 2;

/// Writes a width, a base and the narrowest elements, without a count.
void write_integers(ByteWriter& writer, std::span<const int64_t> values);
void write_integers(ByteWriter& writer, std::span<const uint8_t> values);
void write_constant_integers(ByteWriter& writer, int64_t value);
/// Writes `int64_t get_value(uint32_t group)` for each of `groups`.
template <class GetValue>
void write_group_integers(ByteWriter& writer, std::span<const uint32_t> groups,
                          GetValue get_value) {
  const auto values = std::make_unique_for_overwrite<int64_t[]>(groups.size());
  std::ranges::transform(groups, values.get(), get_value);
  write_integers(writer, std::span<const int64_t>(values.get(), groups.size()));
}

/// Returns kIntegers that refer to the input, which has neither padding nor alignment: pass them to
/// a kernel only through a Slice. After a failure, they are a constant.
Operand read_integers(ByteReader& reader, size_t count);

/// A batch of consecutive elements of arrays of any length.
struct Slice {
  size_t first_index;
  const RowSet& rows;  ///< All rows of the batch.
  ScratchArena& arena;

  Operand copy_integers(const Operand& integers) const;
};

/// Calls `visit(const Slice&)` for the batches that cover element_count elements.
template <class Visit>
void for_each_slice(size_t element_count, Visit visit) {
  ScratchArena arena;
  for (size_t first = 0; first < element_count; first += kMaxBlockRows) {
    arena.release_arrays();
    visit(Slice{first, RowSet::make_full(std::min(kMaxBlockRows, element_count - first)), arena});
  }
}

/// Returns the row count of an untrusted partial result without aggregation.
inline uint64_t count_partial_rows(std::string_view partial_result) {
  ByteReader reader(partial_result);
  reader.read_fixed<uint8_t>();
  return reader.read_varint();
}

/// Returns kCorruption if `reader` has failed.
Result<void> check_reader(const ByteReader& reader);

}  // namespace nyala::exec
