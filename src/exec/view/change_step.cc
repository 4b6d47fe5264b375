#include "exec/view/change_step.h"

#include <algorithm>

#include "exec/result/partial_format.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

void write_chunk(ByteWriter& writer, const Column& column, size_t first_row, size_t row_count) {
  std::vector<int64_t> integers(row_count);
  const auto write_each = [&](auto get_integer) {
    for (size_t row = 0; row < row_count; ++row) integers[row] = get_integer(first_row + row);
    write_integers(writer, integers);
  };
  if (column.has_nulls()) {
    write_each([&](size_t row) { return column.is_null(row); });
  } else {
    write_constant_integers(writer, 0);
  }
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      return write_integers(writer, column.get_int64_values().subspan(first_row, row_count));
    case PhysicalType::kDouble:
      return writer.write_array(column.get_double_values().subspan(first_row, row_count));
    case PhysicalType::kInt128:
      write_each([&](size_t row) { return static_cast<int64_t>(column.get_int128(row)); });
      return write_each(
          [&](size_t row) { return static_cast<int64_t>(column.get_int128(row) >> 64); });
    case PhysicalType::kBytes:
      write_each([&](size_t row) { return std::ssize(column.get_bytes(row)); });
      for (size_t row = 0; row < row_count; ++row) {
        writer.write_raw(column.get_bytes(first_row + row));
      }
  }
}

void read_chunk(ByteReader& reader, size_t row_count, Column& column) {
  const size_t first_row = column.get_row_count();
  const Operand null_flags = read_integers(reader, row_count);
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      visit_packed(read_integers(reader, row_count), [&](auto get_value) {
        const std::span values = column.extend_int64(row_count);
        for (size_t row = 0; row < row_count; ++row) values[row] = get_value(row);
      });
      break;
    case PhysicalType::kDouble:
      for (double& value : column.extend_double(row_count)) value = reader.read_fixed<double>();
      break;
    case PhysicalType::kInt128: {
      const Operand low_words = read_integers(reader, row_count);
      const Operand high_words = read_integers(reader, row_count);
      for (size_t row = 0; row < row_count; ++row) {
        column.append_int128(Int128{high_words.get_integer(row)} << 64 |
                             static_cast<uint64_t>(low_words.get_integer(row)));
      }
      break;
    }
    case PhysicalType::kBytes: {
      const Operand sizes = read_integers(reader, row_count);
      for (size_t row = 0; row < row_count; ++row) {
        column.append_bytes(reader.read_raw(static_cast<size_t>(sizes.get_integer(row))));
      }
    }
  }
  if (null_flags.is_constant() && null_flags.base == 0) return;
  for (size_t row = 0; row < row_count; ++row) {
    if (null_flags.get_integer(row) != 0) column.set_null(first_row + row);
  }
}

/// Fills blocks with the chunks of several parts.
class BlockListBuilder {
 public:
  explicit BlockListBuilder(std::span<const Expression> columns) {
    for (const Expression& column : columns) {
      column_ids_.push_back(column.column);
      types_.push_back(column.type);
    }
    rows_ = make_empty_batch(types_);
  }

  void read_chunks(ByteReader& reader) {
    while (const uint64_t row_count = reader.read_varint()) {
      if (row_count > kMaxBlockRows) return reader.mark_failed();
      if (rows_.row_count + row_count > kMaxBlockRows) finish_block();
      for (Column& column : rows_.columns) read_chunk(reader, row_count, column);
      rows_.row_count += row_count;
    }
  }

  std::vector<RowBlock> take_blocks() {
    if (rows_.row_count != 0) finish_block();
    return std::move(blocks_);
  }

 private:
  void finish_block() {
    blocks_.emplace_back(column_ids_, std::exchange(rows_, make_empty_batch(types_)));
  }

  std::vector<ColumnId> column_ids_;
  std::vector<Type> types_;
  ColumnBatch rows_;
  std::vector<RowBlock> blocks_;
};

}  // namespace

void write_changed_rows(ByteWriter& writer, const ColumnBatch& added_rows,
                        const ColumnBatch& removed_rows) {
  for (const ColumnBatch* rows : {&added_rows, &removed_rows}) {
    for (size_t first_row = 0; first_row < rows->row_count; first_row += kMaxBlockRows) {
      const size_t row_count = std::min(kMaxBlockRows, rows->row_count - first_row);
      writer.write_varint(row_count);
      for (const Column& column : rows->columns) write_chunk(writer, column, first_row, row_count);
    }
    writer.write_varint(0);
  }
}

Result<ChangeStep> decode_change_step(std::span<const SharedBytes> parts,
                                      std::span<const Expression> columns) {
  BlockListBuilder added_rows(columns);
  BlockListBuilder removed_rows(columns);
  for (const SharedBytes& part : parts) {
    ByteReader reader(part.get_view());
    added_rows.read_chunks(reader);
    removed_rows.read_chunks(reader);
    if (!reader.is_at_end()) reader.mark_failed();
    RETURN_IF_ERROR(check_reader(reader));
  }
  return ChangeStep{added_rows.take_blocks(), removed_rows.take_blocks()};
}

}  // namespace nyala::exec
