#include "exec/row_gatherer.h"

#include <algorithm>

#include "common/check.h"
#include "common/data/column_batch.h"
#include "exec/kernels/row_set.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {
namespace {

/// Presents a batch of at most kMaxBlockRows rows as one block, without statistics.
class GatheredCursor final : public BlockCursor {
 public:
  GatheredCursor(std::span<const ColumnId> columns, ColumnBatch batch)
      : columns_(columns), batch_(std::move(batch)) {
    NYALA_CHECK(batch_.row_count <= kMaxBlockRows, "row_count={}", batch_.row_count);
  }

  Result<size_t> advance_block() override {
    return std::exchange(has_started_, true) ? 0 : batch_.row_count;
  }
  BlockStatistics get_statistics(ColumnId) override { return {}; }
  Result<const uint64_t*> read_visible_rows() override { return nullptr; }
  Result<Vector> read_column(ColumnId column_id, std::span<const uint16_t>) override {
    const Column& column =
        batch_.columns[std::ranges::find(columns_, column_id) - columns_.begin()];
    Vector vector{.encoding = VectorEncoding::kPlain};
    switch (get_physical_type(column.get_type())) {
      case PhysicalType::kInt64:
        vector = {.width = sizeof(int64_t), .data = copy_values<&Column::get_int64>(column)};
        break;
      case PhysicalType::kDouble:
        vector.data = copy_values<&Column::get_double>(column);
        break;
      case PhysicalType::kInt128:
        vector.data = copy_values<&Column::get_int128>(column);
        break;
      case PhysicalType::kBytes:
        vector.data = copy_values<&Column::get_bytes>(column);
        break;
    }
    if (!column.has_nulls()) return vector;
    auto* null_bitmap = arena_.allocate_array<uint64_t>(count_words(batch_.row_count));
    std::fill_n(null_bitmap, count_words(batch_.row_count), 0);
    for (size_t row = 0; row < batch_.row_count; ++row) {
      if (column.is_null(row)) set_bit(null_bitmap, row);
    }
    vector.null_bitmap = null_bitmap;
    return vector;
  }

 private:
  /// The copy has the padding that a Vector needs.
  template <auto kGetValue>
  const void* copy_values(const Column& column) {
    auto* values = arena_.allocate_array<decltype((column.*kGetValue)(0))>(batch_.row_count);
    for (size_t row = 0; row < batch_.row_count; ++row) values[row] = (column.*kGetValue)(row);
    return values;
  }

  const std::span<const ColumnId> columns_;
  const ColumnBatch batch_;
  bool has_started_ = false;
  ScratchArena arena_;
};

/// A top N reads groups of twice its limit, and at least this many rows.
constexpr size_t kMinRankedRowCount = 32;

}  // namespace

RowGatherer::RowGatherer(const CompiledPlan& plan,
                         std::span<const std::unique_ptr<BlockDirectory>> directories,
                         const BlockSelection& selection)
    : plan_(plan),
      directories_(directories),
      rows_(selection.rows),
      directory_indexes_(selection.row_directory_indexes) {
  for (const Node& node : plan.nodes) {
    if (node.expression->kind != ExpressionKind::kColumn) continue;
    columns_.push_back(node.expression->column);
    types_.push_back(node.expression->type);
  }
}

size_t RowGatherer::find_block_end(size_t row_index) const {
  while (row_index < rows_.size() &&
         directory_indexes_[row_index] == directory_indexes_[row_index - 1] &&
         rows_[row_index].is_in_block_of(rows_[row_index - 1])) {
    ++row_index;
  }
  return std::min(row_index, rows_.size());
}

std::vector<RowGatherer::RowGroup> RowGatherer::divide_rows(size_t row_count) {
  if (SortKeyRange::is_supported_plan(plan_.source)) {
    const size_t limit = std::min<uint64_t>(plan_.source.limit.value(), row_count);
    const size_t ranked_count = std::min(row_count, std::max(kMinRankedRowCount, 2 * limit));
    if (rows_.size() > ranked_count) return rank_rows(ranked_count);
  }
  std::vector<RowGroup> groups;
  for (size_t row = 0; row < rows_.size(); row += groups.back().row_count) {
    groups.emplace_back(row, find_block_end(row + row_count) - row);
  }
  return groups;
}

std::vector<RowGatherer::RowGroup> RowGatherer::rank_rows(size_t row_count) {
  std::vector<RowGroup> blocks;
  std::vector<std::pair<double, uint32_t>> ranks;
  blocks.reserve(rows_.size());
  ranks.reserve(rows_.size());
  for (size_t row = 0; row < rows_.size(); row += blocks.back().row_count) {
    const SortKeyRange range(plan_, *directories_[directory_indexes_[row]],
                             get_block_range(rows_[row]));
    ranks.emplace_back(range.get_rank(), blocks.size());
    blocks.emplace_back(row, find_block_end(row + 1) - row, range);
  }
  std::ranges::sort(ranks);
  const std::vector<IndexedRow> rows = std::exchange(rows_, {});
  const std::vector<uint32_t> directory_indexes = std::exchange(directory_indexes_, {});
  rows_.reserve(rows.size());
  directory_indexes_.reserve(rows.size());
  std::vector<RowGroup> groups;
  for (auto begin = ranks.begin(), end = begin; begin != ranks.end(); begin = end) {
    RowGroup& group = groups.emplace_back(rows_.size(), 0, blocks[begin->second].sort_key_range);
    for (; end != ranks.end() && group.row_count < row_count; ++end)
      group.row_count += blocks[end->second].row_count;
    // A directory takes its rows in their first order.
    std::ranges::sort(begin, end, {}, &std::pair<double, uint32_t>::second);
    for (const auto& [rank, index] : std::span(begin, end)) {
      const RowGroup& block = blocks[index];
      group.sort_key_range->include_range(*block.sort_key_range);
      for (size_t row = block.first_row; row < block.first_row + block.row_count; ++row) {
        rows_.push_back(rows[row]);
        directory_indexes_.push_back(directory_indexes[row]);
      }
    }
  }
  return groups;
}

std::unique_ptr<BlockCursor> RowGatherer::gather_rows(
    size_t first_row, size_t row_count, std::vector<SelectedRange>& skipped_ranges) const {
  const auto visit_directories = [&](auto visit) {
    for (size_t begin = first_row, end = begin; begin < first_row + row_count; begin = end) {
      const uint32_t index = directory_indexes_[begin];
      while (end < first_row + row_count && directory_indexes_[end] == index) ++end;
      visit(index, std::span(rows_).subspan(begin, end - begin));
    }
  };
  for (size_t depth = 0; depth < BlockDirectory::kRowDepthCount; ++depth) {
    visit_directories([&](uint32_t index, std::span<const IndexedRow> rows) {
      directories_[index]->prefetch_rows(depth, rows, columns_);
    });
  }
  ColumnBatch batch;
  batch.columns.reserve(types_.size());
  for (const Type type : types_) batch.columns.emplace_back(type).reserve_rows(row_count);
  std::vector<BlockRange> skipped_blocks;
  visit_directories([&](uint32_t index, std::span<const IndexedRow> rows) {
    directories_[index]->copy_rows(rows, columns_, batch, skipped_blocks);
    for (const BlockRange block : skipped_blocks) skipped_ranges.push_back({index, block});
    skipped_blocks.clear();
  });
  return std::make_unique<GatheredCursor>(columns_, std::move(batch));
}

}  // namespace nyala::exec
