#include "exec/exchange/partition_cursors.h"

#include "exec/aggregate/grouping.h"
#include "exec/exchange/row_table.h"
#include "exec/expression/operand_operations.h"
#include "exec/expression_builder.h"
#include "exec/result/row_sorting.h"
#include "exec/value_cursor.h"

namespace nyala::exec {
namespace {

size_t find_column_index(std::span<const ColumnId> columns, ColumnId column) {
  return std::ranges::find(columns, column) - columns.begin();
}

/// A guess that saves the first steps of a hash table's growth.
size_t estimate_group_count(const PartitionData& data) {
  constexpr size_t kBytesPerGroup = 16;
  constexpr size_t kMaxGroupCount = 16 << 10;
  size_t size_bytes = 0;
  for (const std::string_view part : data.chunk_lists) size_bytes += part.size();
  for (const std::string_view part : data.partial_results) size_bytes += part.size();
  return std::min(size_bytes / kBytesPerGroup, kMaxGroupCount);
}

/// Presents some rows of a RowTable as a block.
class RowTableCursor : public PartitionCursor {
 public:
  RowTableCursor(std::span<const Type> types, std::vector<ColumnId> columns,
                 std::vector<std::string_view> chunk_lists)
      : reader_(std::move(chunk_lists)), table_(types), columns_(std::move(columns)) {}

  Result<Vector> read_column(ColumnId column, std::span<const uint16_t>) override {
    return table_.gather_vector(find_column_index(columns_, column), block_rows_, arena_);
  }
  size_t get_size_bytes() const override { return table_.get_size_bytes(); }

 protected:
  /// Appends the next block of the input to table_, and makes it the current one.
  Result<size_t> decode_block() {
    const size_t first_row = table_.get_row_count();
    ASSIGN_OR_RETURN(const size_t row_count, reader_.read_block(table_));
    arena_.release_arrays();
    block_rows_ = list_consecutive_rows(first_row, row_count, arena_);
    return row_count;
  }

  ChunkReader reader_;
  RowTable table_;
  ScratchArena arena_;
  std::span<const uint32_t> block_rows_;

 private:
  const std::vector<ColumnId> columns_;
};

class RowCursor final : public RowTableCursor {
 public:
  using RowTableCursor::RowTableCursor;

  Result<bool> run_preparation_step(size_t) override { return true; }
  Result<size_t> advance_block() override {
    table_.clear_rows();
    return decode_block();
  }
};

std::vector<Expression> make_key_columns(const PartitionSource& source) {
  std::vector<Expression> keys;
  for (const Type type : std::span(source.row_types).first(source.first_rows->key_count)) {
    keys.push_back(make_column_reference({.type = type}));
  }
  return keys;
}

class FirstRowCursor final : public RowTableCursor {
 public:
  FirstRowCursor(const PartitionSource& source, PartitionData data, size_t memory_limit_bytes)
      : RowTableCursor(source.row_types, source.columns, data.chunk_lists),
        sort_keys_(source.first_rows->sort_keys),
        grouping_(make_key_columns(source), memory_limit_bytes),
        sort_columns_(make_empty_batch(source.row_types)) {
    grouping_.expect_sparse_keys(estimate_group_count(data));
  }

  Result<bool> run_preparation_step(size_t max_block_count) override {
    for (size_t count = 0; count < max_block_count; ++count) {
      ASSIGN_OR_RETURN(const size_t row_count, decode_block());
      if (row_count == 0) return true;
      append_sort_columns();
      update_first_rows();
    }
    return false;
  }

  Result<size_t> advance_block() override {
    arena_.release_arrays();
    const size_t row_count = std::min(kMaxBlockRows, first_rows_.size() - returned_count_);
    block_rows_ = std::span(first_rows_).subspan(returned_count_, row_count);
    returned_count_ += row_count;
    return row_count;
  }

  size_t get_size_bytes() const override {
    return table_.get_size_bytes() + grouping_.get_size_bytes() +
           nyala::get_size_bytes(sort_columns_);
  }

 private:
  void append_sort_columns() {
    for (const SortKey& key : sort_keys_) {
      Column& column = sort_columns_.columns[key.output_index];
      if (column.get_row_count() == table_.get_row_count()) continue;
      append_operand(table_.gather_operand(key.output_index, block_rows_, arena_),
                     block_rows_.size(), column);
    }
  }

  void update_first_rows() {
    constexpr uint32_t kNoRow = UINT32_MAX;
    std::vector<Operand> keys(grouping_.get_key_count());
    for (size_t index = 0; index < keys.size(); ++index) {
      keys[index] = table_.gather_operand(index, block_rows_, arena_);
    }
    const RowSet rows = RowSet::make_full(block_rows_.size());
    grouping_.assign_rows(keys, rows, /*max_partition_count=*/0, arena_);
    const uint32_t* groups = grouping_.find_row_groups();
    first_rows_.resize(grouping_.get_group_count(), kNoRow);
    for (const uint32_t row : block_rows_) {
      uint32_t& first_row = first_rows_[*groups++ - 1];
      if (first_row == kNoRow || is_row_before(sort_columns_, sort_keys_, row, first_row)) {
        first_row = row;
      }
    }
  }

  const std::span<const SortKey> sort_keys_;
  Grouping grouping_;
  /// Has the rows of table_ in the columns of sort_keys_, and no others.
  ColumnBatch sort_columns_;
  /// By group, from 0.
  std::vector<uint32_t> first_rows_;
  size_t returned_count_ = 0;
};

class GroupCursor final : public PartitionCursor {
 public:
  GroupCursor(std::span<const ColumnId> columns, PartitionAggregator aggregator)
      : columns_(columns), aggregator_(std::move(aggregator)) {}

  Result<bool> run_preparation_step(size_t max_block_count) override {
    if (!aggregator_) return true;
    ASSIGN_OR_RETURN(const bool is_complete, aggregator_->run_step(max_block_count));
    if (!is_complete) return false;
    ASSIGN_OR_RETURN(groups_, aggregator_->get_executor().take_result());
    aggregator_.reset();
    values_.emplace(
        groups_.row_count, [this](ColumnId column) { return get_column(column).get_type(); },
        [this](ColumnId column, size_t row) { return get_column(column).get_value(row); });
    return true;
  }

  Result<size_t> advance_block() override { return values_->advance_block(); }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    return values_->read_column(column, selected_rows);
  }
  size_t get_size_bytes() const override {
    return aggregator_ ? aggregator_->get_size_bytes() : nyala::get_size_bytes(groups_);
  }

 private:
  const Column& get_column(ColumnId column) const {
    return groups_.columns[find_column_index(columns_, column)];
  }

  const std::span<const ColumnId> columns_;
  std::optional<PartitionAggregator> aggregator_;
  ColumnBatch groups_;
  std::optional<ValueCursor> values_;
};

}  // namespace

PartitionAggregator::PartitionAggregator(std::shared_ptr<const CompiledPlan> aggregation,
                                         std::span<const Type> row_types, PartitionData data,
                                         size_t memory_limit_bytes)
    : executor_(aggregation, memory_limit_bytes), partial_results_(data.partial_results) {
  // The partitions of distinct values each have all groups.
  if (!std::ranges::contains(get_scan_plan(*aggregation).aggregates, AggregateKind::kCountDistinct,
                             &Aggregate::kind)) {
    executor_.expect_sparse_keys(estimate_group_count(data));
  }
  std::vector<ColumnId> columns;
  for (uint32_t id = 1; id <= row_types.size(); ++id) columns.push_back({id});
  rows_ = std::make_unique<RowCursor>(row_types, std::move(columns), std::move(data.chunk_lists));
}

Result<bool> PartitionAggregator::run_step(size_t max_block_count) {
  constexpr size_t kMergedBytesPerBlock = kMaxBlockRows * sizeof(int64_t);
  for (size_t merged_bytes = 0; !partial_results_.empty(); partial_results_.pop_back()) {
    if (merged_bytes >= max_block_count * kMergedBytesPerBlock) return false;
    merged_bytes += partial_results_.back().size();
    RETURN_IF_ERROR(executor_.merge_partial_result(partial_results_.back()));
  }
  ASSIGN_OR_RETURN(const ScanProgress progress, executor_.consume_blocks(*rows_, max_block_count));
  return progress != ScanProgress::kPaused;
}

std::unique_ptr<PartitionCursor> open_partition(const PartitionSource& source,
                                                std::shared_ptr<const CompiledPlan> aggregation,
                                                PartitionData data, size_t memory_limit_bytes) {
  if (aggregation != nullptr) {
    return std::make_unique<GroupCursor>(
        source.columns, PartitionAggregator(std::move(aggregation), source.row_types,
                                            std::move(data), memory_limit_bytes));
  }
  if (source.first_rows) {
    return std::make_unique<FirstRowCursor>(source, std::move(data), memory_limit_bytes);
  }
  return std::make_unique<RowCursor>(source.row_types, source.columns, std::move(data.chunk_lists));
}

}  // namespace nyala::exec
