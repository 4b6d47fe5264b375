// Finds the rows whose keys lie in the range partitions of a table.
#pragma once

#include <algorithm>
#include <ranges>
#include <span>
#include <vector>

#include "client/table.h"
#include "common/data/column_batch.h"
#include "common/data/key_encoding.h"

namespace nyala {

/// Returns the rows whose value in column `key_index` lies in one of the ascending `ranges`.
std::vector<uint32_t> find_rows_in_ranges(const auto& ranges, uint32_t key_index,
                                          const ColumnBatch& rows) {
  const Column& column = rows.columns[key_index];
  std::vector<uint32_t> found_rows;
  std::string value;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    value.clear();
    append_key_column(value, column.get_value(row));
    const auto next = std::ranges::upper_bound(ranges, value, {}, &KeyRange::lower);
    if (next != ranges.begin() && next[-1].contains_key(value)) found_rows.push_back(row);
  }
  return found_rows;
}

/// Returns the ascending ranges of `table`. Some are repeated if their tablets were split.
inline auto view_ranges(const Table& table) {
  const auto end = std::ranges::partition_point(
      table.tablets, [](const TabletRoute& tablet) { return tablet.partition.bucket == 0; });
  return std::span(table.tablets.begin(), end) |
         std::views::transform(
             [](const TabletRoute& tablet) -> auto& { return tablet.partition.range; });
}

}  // namespace nyala
