// Collects batches into runs.
#pragma once

#include <span>
#include <vector>

#include "exec/query/row_run.h"
#include "exec/rows/key_hasher.h"

namespace nyala::exec {

inline constexpr size_t kMaxRunBytes = 4 << 20;

/// It buffers the rows in arrival order. Closing a run then clusters and narrows one column at a
/// time, so that the random accesses stay in the cache. One thread uses it at a time.
class RunBuilder {
 public:
  RunBuilder(std::span<const Type> types, std::span<const uint32_t> partition_key_indexes,
             size_t max_row_count = kMaxRunRows, size_t max_bytes = kMaxRunBytes);

  /// Adds a whole batch of at least one row. Requires !is_full(). Without keys, either every
  /// batch or none has `partitions`, which are by row.
  void add_batch(std::span<const Operand> columns, size_t row_count,
                 const uint32_t* partitions = nullptr);

  bool is_empty() const { return row_count_ == 0; }
  bool is_full() const;
  /// Requires rows.
  RunPointer take_run();
  size_t get_size_bytes() const;

 private:
  struct ColumnBuffer {
    Type type;
    /// True if the elements are Int128 or std::string_view, instead of 8 bytes.
    bool is_wide = false;
    bool has_nulls = false;
    Bounds bounds;
    PaddedArray<char> elements;
    PaddedArray<uint8_t> null_flags;
  };

  void reserve_rows(size_t row_count);
  void append_column(ColumnBuffer& buffer, const Operand& values, const RowSet& rows);
  void append_strings(ColumnBuffer& buffer, const Operand& values, const RowSet& valid_rows);
  void widen_integers(ColumnBuffer& buffer) const;
  /// Row i of the result is row order[i] of `buffer`, or row i if `order` is null.
  ColumnArray take_column(ColumnBuffer& buffer, const uint16_t* order) const;

  const std::vector<uint32_t> key_indexes_;
  const size_t max_row_count_;
  const size_t max_bytes_;
  std::vector<ColumnBuffer> buffers_;
  size_t row_count_ = 0;
  size_t capacity_ = 0;
  std::vector<uint8_t> partitions_;
  ScratchArena strings_;
  /// Counts a shared copy once per row, as the wire format does.
  size_t string_bytes_ = 0;
  KeyHasher hasher_;
  ScratchArena arena_;
};

/// Returns the given rows of `columns`, as RunBuilder::add_batch would.
std::vector<RunPointer> gather_runs(std::span<const ColumnArray> columns,
                                    std::span<const Type> types, std::span<const uint32_t> rows,
                                    ScratchArena& arena, const uint32_t* partitions = nullptr);

}  // namespace nyala::exec
