// The unit in which the operators of a query store and exchange rows.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/data/column_batch.h"
#include "common/result.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/rows/column_array.h"

namespace nyala {

inline constexpr uint32_t kRunPartitionCount = 256;
inline constexpr size_t kMaxRunRows = 64 << 10;

/// Immutable rows in column order, clustered by partition. A run is closed at about 4 MiB.
class RowRun {
 public:
  /// Element i is the first row of partition i, and the last one is the row count.
  using PartitionOffsets = std::array<uint32_t, kRunPartitionCount + 1>;

  /// `strings` owns the bytes of the strings that the columns do not.
  RowRun(const PartitionOffsets& offsets, std::vector<exec::ColumnArray> columns,
         exec::ScratchArena strings);

  uint32_t get_first_row(uint32_t partition) const { return offsets_[partition]; }
  size_t get_row_count(uint32_t first_partition = 0,
                       uint32_t end_partition = kRunPartitionCount) const {
    return offsets_[end_partition] - offsets_[first_partition];
  }
  const std::vector<exec::ColumnArray>& get_columns() const { return columns_; }
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  PartitionOffsets offsets_;
  std::vector<exec::ColumnArray> columns_;
  exec::ScratchArena strings_;
  size_t size_bytes_;
};

using RunPointer = std::shared_ptr<const RowRun>;

/// Requires first_partition <= end_partition <= kRunPartitionCount.
struct RunSlice {
  RunPointer run;
  uint32_t first_partition = 0;
  uint32_t end_partition = kRunPartitionCount;

  size_t get_first_row() const { return run->get_first_row(first_partition); }
  size_t get_row_count() const { return run->get_row_count(first_partition, end_partition); }
};

size_t count_rows(std::span<const RunSlice> slices);

/// The rows keep their partitions. docs/internals/formats/queries.md specifies the format.
std::string encode_run(const RunSlice& slice);
/// Accepts untrusted bytes. Malformed ones are a kCorruption error.
Result<RunPointer> decode_run(std::string_view encoded);

/// Returns the rows of `batch`, in order if there are no partition keys.
std::vector<RunPointer> make_runs(const ColumnBatch& batch,
                                  std::span<const uint32_t> partition_key_indexes = {});
ColumnBatch make_batch(const RunSlice& slice);

}  // namespace nyala
