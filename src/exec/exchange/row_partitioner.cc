#include "exec/exchange/row_partitioner.h"

#include <numeric>

#include "exec/exchange/key_hashing.h"
#include "exec/expression/operand_operations.h"
#include "exec/kernels/hash_table.h"

namespace nyala::exec {
namespace {

/// A smaller buffer stays in the cache while it is sorted, and a larger one has longer chunks.
constexpr size_t kMinRunRowCount = 32 << 10;
constexpr size_t kRowsPerPartition = 64;
/// Packing texts costs CPU time, which pays only if each thread has much to send.
constexpr size_t kMinPackedOutputBytes = 8 << 20;

}  // namespace

Result<void> RowPartitioner::set_bucket(uint32_t bucket) {
  const uint32_t first_partition = output_.is_by_bucket ? bucket * output_.partition_count : 0;
  if (first_partition != first_partition_) RETURN_IF_ERROR(flush_rows());
  first_partition_ = first_partition;
  return {};
}

Result<void> RowPartitioner::add_batch(std::span<const Operand> columns, size_t row_count,
                                       ScratchArena& arena) {
  std::vector<Operand> operands;
  operands.reserve(columns.size());
  for (const uint32_t index : output_.key_indexes) operands.push_back(columns[index]);
  RowSet rows = RowSet::make_full(row_count);
  const uint64_t* hashes = hash_keys(operands, rows, arena);
  auto* partitions = arena.allocate_array<uint16_t>(row_count);
  const uint64_t partition_count = output_.partition_count;
  for (size_t row = 0; row < row_count; ++row) {
    partitions[row] = (finish_hash(hashes[row]) * partition_count) >> 32;
  }
  if (output_.pass_count > 1) {
    rows.keep_rows_if(
        [&](size_t row) { return partitions[row] % output_.pass_count == output_.pass_index; });
    row_count = 0;
    rows.for_each_row([&](size_t row) { partitions[row_count++] = partitions[row]; });
    if (row_count == 0) return {};
    operands.assign(columns.begin(), columns.end());
    for (Operand& operand : operands) operand = compress_rows(operand, rows, row_count, arena);
    columns = operands;
  }
  partitions_.insert(partitions_.end(), partitions, partitions + row_count);
  table_.append_batch(columns, row_count, arena);
  const bool is_full =
      partitions_.size() >= std::max(kMinRunRowCount, kRowsPerPartition * partition_count) ||
      table_.get_size_bytes() >= max_buffer_bytes_;
  return is_full ? flush_rows() : Result<void>();
}

Result<void> RowPartitioner::flush_rows() {
  if (partitions_.empty()) return {};
  // A counting sort. Each position advances from its partition's start to its end.
  std::vector<uint32_t> positions(output_.partition_count);
  sorted_rows_.resize(partitions_.size());
  if (positions.size() == 1) {
    positions[0] = sorted_rows_.size();
    std::iota(sorted_rows_.begin(), sorted_rows_.end(), 0);
  } else {
    for (const uint16_t partition : partitions_) ++positions[partition];
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
    for (uint32_t row = 0; const uint16_t partition : partitions_) {
      sorted_rows_[positions[partition]++] = row++;
    }
  }
  PartitionedRun run{.first_partition = first_partition_};
  run.end_offsets.reserve(positions.size());
  encoded_rows_.clear();
  ByteWriter writer(encoded_rows_);
  const TextCoding coding =
      output_bytes_ < kMinPackedOutputBytes ? TextCoding::kPlain : TextCoding::kPacked;
  for (size_t position = 0; const size_t end_position : positions) {
    while (position < end_position) {
      const size_t row_count = std::min(kMaxChunkRows, end_position - position);
      table_.write_chunk(std::span(sorted_rows_).subspan(position, row_count), coding, writer);
      position += row_count;
    }
    run.end_offsets.push_back(encoded_rows_.size());
  }
  run.bytes = SharedBytes(encoded_rows_);
  output_bytes_ += encoded_rows_.size();
  table_.clear_rows();
  partitions_.clear();
  return add_run_(std::move(run));
}

}  // namespace nyala::exec
