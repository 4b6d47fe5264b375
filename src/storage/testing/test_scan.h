// Reads snapshots through the BlockCursor contract, and checks that contract.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "exec/plan/index_filter.h"
#include "storage/format/bitmap.h"
#include "storage/testing/test_model.h"

namespace nyala::storage::testing {

/// By encoded key: the serialized columns of the schema, and the last-write timestamp. Serialized
/// values compare by their bits.
using TableContents = std::map<std::string, std::string>;

inline std::vector<ColumnSchema> get_readable_columns(const Schema& schema) {
  std::vector<ColumnSchema> columns = schema.columns;
  columns.push_back({.id = kLastWriteColumnId});
  return columns;
}

inline ValueView read_vector_value(const Vector& vector, PhysicalType type, size_t row) {
  if (vector.null_bitmap != nullptr && is_bit_set(vector.null_bitmap, row)) return {};
  if (vector.encoding == VectorEncoding::kPlain) {
    if (type == PhysicalType::kDouble) return static_cast<const double*>(vector.data)[row];
    if (type == PhysicalType::kInt128) return static_cast<const Int128*>(vector.data)[row];
    return static_cast<const std::string_view*>(vector.data)[row];
  }
  uint64_t element = 0;
  std::memcpy(&element, static_cast<const char*>(vector.data) + row * vector.width, vector.width);
  if (vector.encoding != VectorEncoding::kDictionary) {
    const auto integer =
        static_cast<int64_t>(static_cast<uint64_t>(vector.base) + vector.multiplier * element);
    if (type == PhysicalType::kDouble) return static_cast<double>(integer) / vector.divisor;
    return integer;
  }
  NYALA_CHECK(element < vector.dictionary.entries.size());
  return vector.dictionary.entries[element];
}

inline bool is_within_statistics(const BlockStatistics& statistics, const ValueView& value) {
  if (is_null(value)) return statistics.may_have_nulls;
  const auto is_ordered = [](const ValueView& low, const ValueView& high) {
    return is_null(low) || is_null(high) ||
           TableModel::compare_values(copy_value(low), copy_value(high)) <= 0;
  };
  return statistics.may_have_values && is_ordered(statistics.min, value) &&
         is_ordered(value, statistics.max);
}

/// Adds the rows of `cursor` to `contents`. `between_calls` runs before each call of the cursor.
inline Result<void> read_cursor(
    BlockCursor& cursor, const Schema& schema, TableContents& contents,
    const std::function<void()>& between_calls = [] {}, bool has_change_labels = false) {
  const std::vector<ColumnSchema> columns = get_readable_columns(schema);
  while (true) {
    between_calls();
    ASSIGN_OR_RETURN(const size_t row_count, cursor.advance_block());
    if (row_count == 0) return {};
    between_calls();
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, cursor.read_visible_rows());
    std::map<ColumnId, std::pair<BlockStatistics, Vector>> vectors;
    for (const ColumnSchema& column : columns) {
      between_calls();
      vectors[column.id].first = cursor.get_statistics(column.id);
      ASSIGN_OR_RETURN(vectors[column.id].second, cursor.read_column(column.id, {}));
    }
    Vector labels;
    if (has_change_labels) {
      ASSIGN_OR_RETURN(labels, cursor.read_column(kChangeColumnId, {}));
    }
    between_calls();
    for (size_t row = 0; row < row_count; ++row) {
      if (visible_rows != nullptr && !is_bit_set(visible_rows, row)) continue;
      const auto read_value = [&](const ColumnSchema& column) {
        const auto& [statistics, vector] = vectors[column.id];
        const ValueView value = read_vector_value(vector, get_physical_type(column.type), row);
        EXPECT_TRUE(is_within_statistics(statistics, value)) << "column_id=" << column.id.value;
        return value;
      };
      std::string key;
      for (const ColumnId id : schema.key_columns) {
        append_key_column(key, read_value(*schema.find_column(id)));
      }
      if (has_change_labels)
        key += std::get<std::string_view>(read_vector_value(labels, PhysicalType::kBytes, row));
      std::string serialized;
      ByteWriter writer(serialized);
      for (const ColumnSchema& column : columns) write_value(writer, read_value(column));
      EXPECT_TRUE(contents.emplace(std::move(key), std::move(serialized)).second)
          << "duplicate row";
    }
  }
}

/// Checks that the index of `column` returns `block` for each value that a visible row has there.
inline Result<void> check_index_entries(const BlockDirectory& directory, BlockRange block,
                                        const ColumnSchema& column,
                                        const std::function<void()>& between_calls) {
  const auto cursor = directory.open_cursor(block, /*reads_all_keys=*/true);
  ASSIGN_OR_RETURN(const size_t row_count, cursor->advance_block());
  if (row_count == 0) return {};
  ASSIGN_OR_RETURN(const uint64_t* visible_rows, cursor->read_visible_rows());
  ASSIGN_OR_RETURN(const Vector vector, cursor->read_column(column.id, {}));
  between_calls();
  for (size_t row = 0; row < row_count; ++row) {
    const ValueView value = read_vector_value(vector, get_physical_type(column.type), row);
    if (is_null(value) || (visible_rows != nullptr && !is_bit_set(visible_rows, row))) continue;
    const std::array hashes{exec::hash_indexed_value(value)};
    EXPECT_TRUE(
        directory.find_indexed_blocks(block.rowset_index, column.id, hashes)[block.first_block])
        << "column_id=" << column.id.value << " block=" << block.first_block << " row=" << row;
  }
  return {};
}

inline Result<void> check_indexes(const TabletSnapshot& snapshot,
                                  const std::function<void()>& between_calls) {
  for (const ColumnSchema& column : snapshot.get_schema().columns) {
    if (!column.is_indexed) continue;
    const auto directory = snapshot.open_directory({});
    for (const auto [rowset_index, first_block, end_block] : directory->get_ranges()) {
      for (uint32_t block = first_block; block < end_block; ++block) {
        RETURN_IF_ERROR(check_index_entries(*directory, {rowset_index, block, block + 1}, column,
                                            between_calls));
      }
    }
  }
  return {};
}

/// Without a selection, it checks the indexes too.
inline Result<TableContents> read_snapshot(
    const TabletSnapshot& snapshot, RowSelection selection = {}, size_t part_count = 1,
    const std::function<void()>& between_calls = [] {}) {
  TableContents contents;
  selection.is_descending = part_count % 2 == 0;
  for (size_t part = 0; part < part_count; ++part) {
    RETURN_IF_ERROR(read_cursor(*snapshot.open_cursor(selection, part, part_count),
                                snapshot.get_schema(), contents, between_calls));
  }
  if (selection.keys.empty() && selection.key_ranges.empty())
    RETURN_IF_ERROR(check_indexes(snapshot, between_calls));
  return contents;
}

inline TableContents read_model(const TableModel& model, const Schema& schema, Timestamp timestamp,
                                const RowSelection& selection = {}) {
  const std::vector<ColumnSchema> columns = get_readable_columns(schema);
  TableContents contents;
  for (const auto& [key, versions] : model.versions) {
    const auto contains_key = [&](const KeyRange& range) { return range.contains_key(key); };
    if ((!selection.keys.empty() && !std::ranges::binary_search(selection.keys, key)) ||
        (!selection.key_ranges.empty() &&
         std::ranges::none_of(selection.key_ranges, contains_key))) {
      continue;
    }
    if (const ModelRow* row = model.find_row(key, timestamp)) {
      ByteWriter writer(contents[key]);
      for (const ColumnSchema& column : columns) {
        write_value(writer, view_value(TableModel::get_cell(*row, column)));
      }
    }
  }
  return contents;
}

/// Reports only the first difference, because tables are large.
inline ::testing::AssertionResult are_contents_equal(const TableContents& expected,
                                                     const TableContents& actual) {
  const auto [left, right] = std::ranges::mismatch(expected, actual);
  if (left == expected.end() && right == actual.end()) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure()
         << "expected " << expected.size() << " rows, actual " << actual.size() << "; expected "
         << (left == expected.end() ? "end" : ::testing::PrintToString(*left)) << ", actual "
         << (right == actual.end() ? "end" : ::testing::PrintToString(*right));
}

}  // namespace nyala::storage::testing
