// Divides the rows of a stage among partitions.
#pragma once

#include <vector>

#include "exec/exchange/partitioned_run.h"
#include "exec/exchange/row_table.h"
#include "exec/exchange/stage_plan.h"
#include "exec/result/row_sink.h"

namespace nyala::exec {

/// Buffers rows, sorts them by partition and encodes them as one run. One thread uses it at a time.
class RowPartitioner final : public RowSink {
 public:
  /// It borrows `output` and `add_run`. Its buffer exceeds max_buffer_bytes by at most one batch.
  RowPartitioner(std::span<const Type> types, const StageOutput& output, const RunSink& add_run,
                 size_t max_buffer_bytes)
      : output_(output), add_run_(add_run), max_buffer_bytes_(max_buffer_bytes), table_(types) {}

  /// Declares the bucket of the following rows.
  Result<void> set_bucket(uint32_t bucket);
  Result<void> add_batch(std::span<const Operand> columns, size_t row_count,
                         ScratchArena& arena) override;
  Result<void> flush_rows();

  size_t get_size_bytes() const { return table_.get_size_bytes(); }

 private:
  const StageOutput& output_;
  const RunSink& add_run_;
  const size_t max_buffer_bytes_;
  uint32_t first_partition_ = 0;
  size_t output_bytes_ = 0;
  RowTable table_;
  /// By row of table_, counted from first_partition_.
  std::vector<uint16_t> partitions_;
  /// These two keep their capacity between flushes.
  std::vector<uint32_t> sorted_rows_;
  std::string encoded_rows_;
};

}  // namespace nyala::exec
