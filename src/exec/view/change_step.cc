#include "exec/view/change_step.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "common/data/value_identity.h"
#include "exec/result/partial_format.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

/// A chunk with more distinct strings, or with a longer one, has no dictionary.
constexpr size_t kMaxEntryCount = 16;
constexpr size_t kMaxEntryBytes = 64;

using StringList = absl::InlinedVector<std::string_view, kMaxEntryCount>;

/// Returns the distinct strings, and stores each row's index in them. Returns none if they are
/// many.
StringList make_dictionary(const Column& column, std::span<const uint32_t> rows,
                           std::span<int64_t> codes) {
  StringList entries;
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view value = column.get_bytes(rows[index]);
    codes[index] = std::ranges::find(entries, value) - entries.begin();
    if (codes[index] != std::ssize(entries)) continue;
    if (entries.size() == std::min(kMaxEntryCount, rows.size() * 3 / 4) ||
        value.size() > kMaxEntryBytes)
      return {};
    entries.push_back(value);
  }
  return entries;
}

void write_chunk(ByteWriter& writer, const Column& column, std::span<const uint32_t> rows) {
  absl::InlinedVector<int64_t, 128> integers(rows.size());
  const auto write_each = [&](auto get_integer) {
    std::ranges::transform(rows, integers.begin(), get_integer);
    write_integers(writer, std::span<const int64_t>(integers));
  };
  if (column.has_nulls()) {
    write_each([&](size_t row) { return column.is_null(row); });
  } else {
    write_constant_integers(writer, 0);
  }
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64: {
      // The zero of a NULL would widen the other values.
      const auto valid_row =
          std::ranges::find_if(rows, [&](size_t row) { return !column.is_null(row); });
      const int64_t filler = valid_row != rows.end() ? column.get_int64(*valid_row) : 0;
      return write_each(
          [&](size_t row) { return column.is_null(row) ? filler : column.get_int64(row); });
    }
    case PhysicalType::kDouble:
      for (const uint32_t row : rows) writer.write_fixed(column.get_double(row));
      return;
    case PhysicalType::kInt128:
      write_each([&](size_t row) { return static_cast<int64_t>(column.get_int128(row)); });
      return write_each(
          [&](size_t row) { return static_cast<int64_t>(column.get_int128(row) >> 64); });
    case PhysicalType::kBytes:
      break;
  }
  const StringList entries = make_dictionary(column, rows, integers);
  writer.write_varint(entries.size());
  for (const std::string_view entry : entries) writer.write_string(entry);
  if (!entries.empty()) return write_integers(writer, std::span<const int64_t>(integers));
  write_each([&](size_t row) { return std::ssize(column.get_bytes(row)); });
  for (const uint32_t row : rows) writer.write_raw(column.get_bytes(row));
}

void read_strings(ByteReader& reader, size_t row_count, Column& column) {
  StringList entries;
  const uint64_t entry_count = reader.read_varint();
  if (entry_count > kMaxEntryCount) reader.mark_failed();
  while (entries.size() < entry_count && !reader.has_failed()) {
    entries.push_back(reader.read_string());
    if (entries.back().size() > kMaxEntryBytes) reader.mark_failed();
  }
  const Operand integers = read_integers(reader, row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const auto integer = static_cast<size_t>(integers.get_integer(row));
    if (!entries.empty() && integer >= entries.size()) reader.mark_failed();
    column.append_bytes(entries.empty() || reader.has_failed() ? reader.read_raw(integer)
                                                               : entries[integer]);
  }
}

void read_chunk(ByteReader& reader, size_t row_count, Column& column) {
  const size_t first_row = column.get_row_count();
  const Operand null_flags = read_integers(reader, row_count);
  const bool has_nulls = !null_flags.is_constant() || null_flags.base != 0;
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      visit_packed(read_integers(reader, row_count), [&](auto get_value) {
        const std::span values = column.extend_int64(row_count);
        for (size_t row = 0; row < row_count; ++row) values[row] = get_value(row);
        for (size_t row = 0; has_nulls && row < row_count; ++row) {
          if (null_flags.get_integer(row) != 0) values[row] = 0;
        }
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
    case PhysicalType::kBytes:
      read_strings(reader, row_count, column);
  }
  for (size_t row = 0; has_nulls && row < row_count; ++row) {
    if (null_flags.get_integer(row) != 0) column.set_null(first_row + row);
  }
}

void write_batches(ByteWriter& writer, const ColumnBatch& source, std::span<const uint32_t> rows) {
  for (const std::span<const uint32_t> batch : rows | std::views::chunk(kMaxBlockRows)) {
    writer.write_varint(batch.size());
    for (const Column& column : source.columns) write_chunk(writer, column, batch);
  }
  writer.write_varint(0);
}

/// Writes the new values, and then those of the old ones that differ.
void write_updates(ByteWriter& writer, const Column& new_values, const Column& old_values,
                   std::span<const RowChanges::Update> updates) {
  absl::InlinedVector<uint32_t, 128> new_rows;
  absl::InlinedVector<uint32_t, 128> old_rows;
  std::string bitmap((updates.size() + 7) / 8, '\0');
  for (const auto& [new_row, old_row] : updates) {
    if (!is_same_value(new_values.get_value(new_row), old_values.get_value(old_row))) {
      old_rows.push_back(old_row);
      char& byte = bitmap[new_rows.size() / 8];
      byte = static_cast<char>(byte | 1 << new_rows.size() % 8);
    }
    new_rows.push_back(new_row);
  }
  write_chunk(writer, new_values, new_rows);
  writer.write_varint(old_rows.size());
  if (old_rows.empty()) return;
  writer.write_raw(bitmap);
  write_chunk(writer, old_values, old_rows);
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

  /// Returns the index of the first row. The caller then appends to each column.
  size_t add_rows(size_t row_count) {
    if (rows_.row_count + row_count > kMaxBlockRows) finish_block();
    return std::exchange(rows_.row_count, rows_.row_count + row_count);
  }
  /// The same for versions of updated rows.
  size_t add_updates(size_t row_count) {
    const size_t first_row = add_rows(row_count);
    updates_.differences.resize(types_.size());
    for (size_t row = 0; row < row_count; ++row) set_bit(updates_.rows.data(), first_row + row);
    return first_row;
  }
  Column& get_column(size_t index) { return rows_.columns[index]; }
  void mark_difference(size_t column, size_t row) {
    set_bit(updates_.differences[column].data(), row);
  }

  void read_batches(ByteReader& reader) {
    while (const uint64_t row_count = reader.read_varint()) {
      if (row_count > kMaxBlockRows) return reader.mark_failed();
      add_rows(row_count);
      for (Column& column : rows_.columns) read_chunk(reader, row_count, column);
    }
  }

  std::vector<RowBlock> take_blocks() {
    if (rows_.row_count != 0) finish_block();
    return std::move(blocks_);
  }

 private:
  void finish_block() {
    blocks_.emplace_back(column_ids_, std::exchange(rows_, make_empty_batch(types_)),
                         std::exchange(updates_, {}));
  }

  std::vector<ColumnId> column_ids_;
  std::vector<Type> types_;
  ColumnBatch rows_;
  RowBlock::Updates updates_;
  std::vector<RowBlock> blocks_;
};

void read_updates(ByteReader& reader, size_t column_count, BlockListBuilder& added_rows,
                  BlockListBuilder& removed_rows) {
  while (const uint64_t row_count = reader.read_varint()) {
    if (row_count > kMaxBlockRows) return reader.mark_failed();
    const size_t first_added_row = added_rows.add_updates(row_count);
    const size_t first_removed_row = removed_rows.add_updates(row_count);
    for (size_t index = 0; index < column_count; ++index) {
      Column& new_values = added_rows.get_column(index);
      Column& old_values = removed_rows.get_column(index);
      ByteReader new_chunk = reader;
      read_chunk(reader, row_count, new_values);
      const uint64_t different_count = reader.read_varint();
      if (different_count == 0) {
        read_chunk(new_chunk, row_count, old_values);
        continue;
      }
      const std::string_view bitmap = reader.read_raw((row_count + 7) / 8);
      if (different_count > row_count || reader.has_failed()) return reader.mark_failed();
      Column different_values(new_values.get_type());
      read_chunk(reader, different_count, different_values);
      for (size_t row = 0, next_index = 0; row < row_count; ++row) {
        if ((bitmap[row / 8] >> row % 8 & 1) == 0) {
          old_values.append_value(new_values.get_value(first_added_row + row));
          continue;
        }
        if (next_index == different_count) return reader.mark_failed();
        old_values.append_value(different_values.get_value(next_index++));
        added_rows.mark_difference(index, first_added_row + row);
        removed_rows.mark_difference(index, first_removed_row + row);
      }
    }
  }
}

/// Returns the rows below row_count that are not in the ascending `excluded_rows`.
std::vector<uint32_t> list_other_rows(size_t row_count, auto excluded_rows) {
  std::vector<uint32_t> rows;
  auto next = excluded_rows.begin();
  for (uint32_t row = 0; row < row_count; ++row) {
    next != excluded_rows.end() && *next == row ? static_cast<void>(++next) : rows.push_back(row);
  }
  return rows;
}

}  // namespace

void write_changed_rows(ByteWriter& writer, const RowChanges& changes) {
  using Update = RowChanges::Update;
  const ColumnBatch& added = changes.added_rows;
  const ColumnBatch& removed = changes.removed_rows;
  const std::span<const Update> updates = changes.updates;
  for (const std::span<const Update> batch : updates | std::views::chunk(kMaxBlockRows)) {
    writer.write_varint(batch.size());
    for (size_t index = 0; index < added.columns.size(); ++index) {
      write_updates(writer, added.columns[index], removed.columns[index], batch);
    }
  }
  writer.write_varint(0);
  write_batches(
      writer, added,
      list_other_rows(added.row_count, updates | std::views::transform(&Update::added_row)));
  write_batches(
      writer, removed,
      list_other_rows(removed.row_count, updates | std::views::transform(&Update::removed_row)));
}

Result<ChangeStep> decode_change_step(std::span<const SharedBytes> parts,
                                      std::span<const Expression> columns) {
  BlockListBuilder added_rows(columns);
  BlockListBuilder removed_rows(columns);
  for (const SharedBytes& part : parts) {
    ByteReader reader(part.get_view());
    read_updates(reader, columns.size(), added_rows, removed_rows);
    RETURN_IF_ERROR(check_reader(reader));
    added_rows.read_batches(reader);
    removed_rows.read_batches(reader);
    if (!reader.is_at_end()) reader.mark_failed();
    RETURN_IF_ERROR(check_reader(reader));
  }
  return ChangeStep{added_rows.take_blocks(), removed_rows.take_blocks()};
}

}  // namespace nyala::exec
