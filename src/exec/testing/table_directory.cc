#include "exec/testing/table_directory.h"

#include <algorithm>

#include "common/check.h"
#include "common/data/column_batch.h"
#include "exec/plan/index_filter.h"
#include "exec/testing/random_cursor.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {

TableDirectory::TableDirectory(const Table& table, const BlockLayout& layout, size_t tablet_index,
                               uint64_t seed)
    : table_(table), layout_(layout), seed_(seed) {
  const size_t block_count =
      (table.rows.size() + layout.block_row_count - 1) / layout.block_row_count;
  for (size_t rowset = tablet_index; rowset * layout.rowset_block_count < block_count;
       rowset += layout.tablet_count) {
    const size_t count =
        std::min(layout.rowset_block_count, block_count - rowset * layout.rowset_block_count);
    ranges_.push_back({static_cast<uint32_t>(rowset), 0, static_cast<uint32_t>(count)});
  }
}

std::span<const Row> TableDirectory::get_rows(BlockRange range) const {
  const size_t first_block = range.rowset_index * layout_.rowset_block_count + range.first_block;
  const std::span rows = std::span(table_.rows).subspan(first_block * layout_.block_row_count);
  return rows.first(std::min(rows.size(), range.get_block_count() * layout_.block_row_count));
}

BlockStatistics TableDirectory::get_statistics(BlockRange range, ColumnId column,
                                               StringScratch&) const {
  const Value* min = nullptr;
  const Value* max = nullptr;
  bool has_nulls = false;
  for (const Row& row : get_rows(range)) {
    const Value& value = row[column.value - 1];
    has_nulls |= is_null(value);
    if (is_null(value)) continue;
    if (min == nullptr || compare_reference(value, *min) < 0) min = &value;
    if (max == nullptr || compare_reference(value, *max) > 0) max = &value;
  }
  if (min == nullptr) return {.may_have_values = false};
  return {view_value(*min), view_value(*max), has_nulls};
}

void TableDirectory::read_versions(BlockRange range, std::span<const ColumnId>,
                                   std::span<BlockVersion> versions) const {
  for (uint32_t block = range.first_block; block < range.end_block; ++block) {
    const auto change =
        layout_.change_times.find(range.rowset_index * layout_.rowset_block_count + block);
    versions[block - range.first_block] = {
        change != layout_.change_times.end() ? change->second : Timestamp{},
        static_cast<uint32_t>(get_rows({range.rowset_index, block, block + 1}).size())};
  }
}

bool TableDirectory::search_index(uint32_t rowset_index, ColumnId column,
                                  std::span<const uint32_t> hashes, IndexAccess,
                                  IndexMatches& matches) const {
  matches.assign_blocks({});
  const BlockRange range = *std::ranges::find(ranges_, rowset_index, &BlockRange::rowset_index);
  const std::span<const Row> rows = get_rows(range);
  for (size_t index = 0; index < rows.size(); ++index) {
    const Value& value = rows[index][column.value - 1];
    if (is_null(value) ||
        !std::ranges::contains(hashes, exec::hash_indexed_value(view_value(value))))
      continue;
    const size_t block = index / layout_.block_row_count;
    if ((seed_ + block) % 7 == 0) matches.whole_blocks.set(block);
    matches.rows.emplace_back(rowset_index, block, index % layout_.block_row_count);
  }
  return true;
}

void TableDirectory::copy_rows(std::span<const IndexedRow> rows, std::span<const ColumnId> columns,
                               ColumnBatch& batch, std::vector<BlockRange>& skipped_blocks) const {
  NYALA_CHECK(std::ranges::is_sorted(rows));
  for (size_t index = 0; index < rows.size(); ++index) {
    const IndexedRow& position = rows[index];
    if ((seed_ + position.block_index) % 7 == 1) {
      if (index == 0 || !position.is_in_block_of(rows[index - 1]))
        skipped_blocks.push_back(get_block_range(position));
      continue;
    }
    const Row& row = get_rows(get_block_range(position))[position.row];
    for (size_t column = 0; column < columns.size(); ++column)
      batch.columns[column].append_value(view_value(row[columns[column].value - 1]));
    ++batch.row_count;
  }
}

std::unique_ptr<BlockCursor> TableDirectory::open_cursor(BlockRange range, bool) const {
  return std::make_unique<RandomCursor>(table_.schema, get_rows(range), seed_ + range.first_block,
                                        /*has_statistics=*/true);
}

}  // namespace nyala::testing
