#include "exec/query/row_run.h"

#include <cstring>

#include "common/limits.h"
#include "exec/expression/operand_operations.h"
#include "exec/rows/run_builder.h"

namespace nyala {

using namespace exec;

namespace {

constexpr uint8_t kRunFormatVersion = 1;
constexpr size_t kMaxRunColumnCount = 10 * kMaxColumnCount;

void write_column(ByteWriter& writer, const ColumnArray& column, size_t first_row,
                  size_t row_count) {
  write_type(writer, column.type);
  writer.write_fixed<uint8_t>(static_cast<bool>(column.null_flags));
  if (column.null_flags) writer.write_array<uint8_t>({&column.null_flags[first_row], row_count});
  const Operand values = column.view_elements(first_row);
  if (column.layout == Layout::kStrings) {
    for (size_t row = 0; row < row_count; ++row) writer.write_string(values.get_string(row));
    return;
  }
  writer.write_fixed(column.width);
  writer.write_varint(encode_zigzag(column.base));
  writer.write_raw({static_cast<const char*>(values.data), row_count * column.width});
}

template <class T>
PaddedArray<T> read_array(ByteReader& reader, size_t count) {
  const std::string_view bytes = reader.read_raw(count);
  PaddedArray<T> array(bytes.size());
  bytes.copy(reinterpret_cast<char*>(array.get_data()), bytes.size());
  return array;
}

void read_strings(ByteReader& reader, size_t row_count, ColumnArray& column) {
  const std::string_view input = reader.get_remaining();
  if (input.size() < row_count) return reader.mark_failed();
  column.layout = Layout::kStrings;
  column.width = sizeof(std::string_view);
  column.elements = PaddedArray<char>(row_count * column.width);
  const std::span strings(reinterpret_cast<std::string_view*>(column.elements.get_data()),
                          row_count);
  for (std::string_view& string : strings) string = reader.read_string();
  if (reader.has_failed()) return;
  const size_t size_bytes = input.size() - reader.get_remaining().size();
  column.characters = PaddedArray<char>(size_bytes);
  char* copy = column.characters.get_data();
  input.copy(copy, size_bytes);
  for (std::string_view& string : strings) {
    string = {copy + (string.data() - input.data()), string.size()};
  }
}

bool is_valid_encoding(PhysicalType type, uint8_t width, int64_t base) {
  if (type == PhysicalType::kDouble) return width == sizeof(double) && base == 0;
  if (width == sizeof(Int128)) return type == PhysicalType::kInt128 && base == 0;
  return (width == 0 || (width <= sizeof(int64_t) && std::has_single_bit(width))) &&
         is_valid_base(base, width);
}

ColumnArray read_column(ByteReader& reader, size_t row_count) {
  ColumnArray column{.type = read_type(reader)};
  const PhysicalType physical_type = get_physical_type(column.type);
  if (reader.read_fixed<uint8_t>() != 0) column.null_flags = read_array<uint8_t>(reader, row_count);
  if (physical_type == PhysicalType::kBytes) {
    read_strings(reader, row_count, column);
    return column;
  }
  column.width = reader.read_fixed<uint8_t>();
  column.base = decode_zigzag(reader.read_varint());
  if (!is_valid_encoding(physical_type, column.width, column.base)) reader.mark_failed();
  column.elements = read_array<char>(reader, row_count * column.width);
  if (physical_type == PhysicalType::kDouble) {
    column.layout = Layout::kDoubles;
  } else if (column.width == sizeof(Int128)) {
    column.layout = Layout::kWideIntegers;
  } else if (!reader.has_failed() && row_count > 0) {
    // Arrays are indexed by these bounds, so they are not taken from the input.
    column.bounds = kAllIntegers;
    Bounds bounds;
    for (size_t first_row = 0; first_row < row_count; first_row += kMaxBlockRows) {
      const RowSet rows = RowSet::make_full(std::min(kMaxBlockRows, row_count - first_row));
      bounds.include_bounds(find_bounds(column.view_elements(first_row), rows));
    }
    column.bounds = bounds;
  }
  return column;
}

}  // namespace

RowRun::RowRun(const PartitionOffsets& offsets, std::vector<ColumnArray> columns,
               ScratchArena strings)
    : offsets_(offsets),
      columns_(std::move(columns)),
      strings_(std::move(strings)),
      size_bytes_(sizeof(RowRun) + strings_.get_size_bytes()) {
  for (const ColumnArray& column : columns_) size_bytes_ += sizeof column + column.get_size_bytes();
}

size_t count_rows(std::span<const RunSlice> slices) {
  size_t row_count = 0;
  for (const RunSlice& slice : slices) row_count += slice.get_row_count();
  return row_count;
}

std::string encode_run(const RunSlice& slice) {
  const RowRun& run = *slice.run;
  std::string encoded;
  encoded.reserve(run.get_size_bytes() * slice.get_row_count() / (run.get_row_count() + 1));
  ByteWriter writer(encoded);
  writer.write_fixed(kRunFormatVersion);
  uint32_t end_partition = slice.end_partition;
  while (end_partition > slice.first_partition &&
         run.get_row_count(end_partition - 1, end_partition) == 0) {
    --end_partition;
  }
  writer.write_varint(slice.first_partition);
  writer.write_varint(end_partition - slice.first_partition);
  for (uint32_t partition = slice.first_partition; partition < end_partition; ++partition) {
    writer.write_varint(run.get_row_count(partition, partition + 1));
  }
  writer.write_varint(run.get_columns().size());
  for (const ColumnArray& column : run.get_columns()) {
    write_column(writer, column, slice.get_first_row(), slice.get_row_count());
  }
  return encoded;
}

Result<RunPointer> decode_run(std::string_view encoded) {
  ByteReader reader(encoded);
  if (reader.read_fixed<uint8_t>() != kRunFormatVersion) reader.mark_failed();
  const auto read_at_most = [&](uint64_t max_value) -> uint32_t {
    const uint64_t value = reader.read_varint();
    if (value <= max_value) return value;
    reader.mark_failed();
    return 0;
  };
  const uint32_t first_partition = read_at_most(kRunPartitionCount);
  const uint32_t end_partition =
      first_partition + read_at_most(kRunPartitionCount - first_partition);
  RowRun::PartitionOffsets offsets{};
  for (uint32_t partition = first_partition; partition < kRunPartitionCount; ++partition) {
    offsets[partition + 1] = offsets[partition];
    if (partition >= end_partition) continue;
    offsets[partition + 1] += read_at_most(kMaxRunRows - offsets[partition]);
  }
  const size_t column_count = read_at_most(kMaxRunColumnCount);
  std::vector<ColumnArray> columns;
  while (columns.size() < column_count && !reader.has_failed()) {
    columns.push_back(read_column(reader, offsets.back()));
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption,
                      "decode_run: malformed run: size_bytes={} expected_format_version={}",
                      encoded.size(), kRunFormatVersion);
  }
  return std::make_shared<const RowRun>(offsets, std::move(columns), ScratchArena());
}

std::vector<RunPointer> make_runs(const ColumnBatch& batch,
                                  std::span<const uint32_t> partition_key_indexes) {
  std::vector<Type> types;
  for (const Column& column : batch.columns) types.push_back(column.get_type());
  RunBuilder builder(types, partition_key_indexes);
  std::vector<RunPointer> runs;
  std::vector<Operand> operands(types.size());
  ScratchArena arena;
  for (size_t first_row = 0; first_row < batch.row_count; first_row += kMaxBlockRows) {
    const size_t row_count = std::min(kMaxBlockRows, batch.row_count - first_row);
    arena.release_arrays();
    for (size_t index = 0; index < types.size(); ++index) {
      operands[index] = read_column_rows(batch.columns[index], first_row, row_count, arena);
    }
    builder.add_batch(operands, row_count);
    if (builder.is_full() || first_row + row_count == batch.row_count) {
      runs.push_back(builder.take_run());
    }
  }
  return runs;
}

ColumnBatch make_batch(const RunSlice& slice) {
  ColumnBatch batch{.row_count = slice.get_row_count()};
  ScratchArena arena;
  for (const ColumnArray& source : slice.run->get_columns()) {
    Column& column = batch.columns.emplace_back(source.type);
    column.reserve_rows(batch.row_count);
    for (size_t row = 0; row < batch.row_count; row += kMaxBlockRows) {
      const size_t row_count = std::min(kMaxBlockRows, batch.row_count - row);
      arena.release_arrays();
      append_operand(source.read_rows(slice.get_first_row() + row, row_count, arena), row_count,
                     column);
    }
  }
  return batch;
}

}  // namespace nyala
