#include "exec/join/key_filter.h"

#include "exec/expression/operand_operations.h"
#include "exec/kernels/bitmap_kernels.h"
#include "exec/pipeline/forwarding_cursor.h"
#include "exec/pipeline/row_table.h"

namespace nyala::exec {
namespace {

/// A larger bitmap misses the cache as often as the join table that it would spare.
constexpr size_t kMaxBitCount = 1 << 28;
constexpr size_t kSmallBitCount = 1 << 23;
constexpr size_t kMaxExactBitsPerRow = 128;
constexpr size_t kMinHashedBitsPerRow = 16;

class FilteringCursor final : public ForwardingCursor {
 public:
  FilteringCursor(CursorPointer input, const ColumnFilters& filters)
      : ForwardingCursor(std::move(input)) {
    for (const ColumnFilter& filter : filters) states_.push_back({&filter});
  }

  Result<size_t> advance_block() override {
    read_columns_.clear();
    arena_.release_arrays();
    ASSIGN_OR_RETURN(row_count_, input_->advance_block());
    return row_count_;
  }

  Result<const uint64_t*> read_visible_rows() override {
    const auto can_match = [&](const FilterState& state) {
      return state.source->filter->can_match(input_->get_statistics(state.source->column));
    };
    if (!std::ranges::all_of(states_, can_match)) {
      rows_ = RowSet::make_empty(row_count_);
      return rows_.get_words();
    }
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, input_->read_visible_rows());
    rows_ = RowSet::make_full(row_count_);
    if (visible_rows != nullptr) rows_.keep_rows(visible_rows);
    for (FilterState& state : states_) {
      if (state.skipped_block_count > 0) {
        --state.skipped_block_count;
      } else if (const size_t input_count = rows_.count_rows(); input_count > 0) {
        RETURN_IF_ERROR(apply_filter(*state.source));
        state.record_block(static_cast<double>(rows_.count_rows()) / input_count);
      }
    }
    // One exchange per block soon puts the most selective filter first.
    const auto misplaced =
        std::ranges::adjacent_find(states_, std::greater(), &FilterState::pass_ratio);
    if (misplaced != states_.end()) std::iter_swap(misplaced, misplaced + 1);
    return rows_.get_words();
  }

  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    const auto found = std::ranges::find(read_columns_, column, &ReadColumn::first);
    return found != read_columns_.end() ? found->second
                                        : input_->read_column(column, selected_rows);
  }

 private:
  using ReadColumn = std::pair<ColumnId, Vector>;

  struct FilterState {
    const ColumnFilter* source;
    double pass_ratio = 0.5;
    size_t skipped_block_count = 0;

    void record_block(double block_ratio) {
      constexpr double kMaxUsefulRatio = 0.8;
      constexpr size_t kSkippedBlockCount = 15;
      pass_ratio = (pass_ratio + block_ratio) / 2;
      if (pass_ratio > kMaxUsefulRatio) skipped_block_count = kSkippedBlockCount;
    }
  };

  Result<void> apply_filter(const ColumnFilter& filter) {
    ASSIGN_OR_RETURN(const Vector vector, read_column(filter.column, {}));
    read_columns_.emplace_back(filter.column, vector);
    Operand keys = import_vector(vector, filter.type, row_count_, arena_);
    if (vector.encoding == VectorEncoding::kScaled) {
      keys = expand_elements(keys, vector, filter.type, row_count_, arena_);
    }
    filter.filter->keep_possible_rows(keys, rows_, arena_);
    return {};
  }

  std::vector<FilterState> states_;
  size_t row_count_ = 0;
  RowSet rows_;
  std::vector<ReadColumn> read_columns_;
  ScratchArena arena_;
};

}  // namespace

Phases KeyFilter::build_filter(const StoredRows& rows, size_t column_index,
                               const TaskContext& context) {
  bounds_ = summarize_column(rows.list_run_slices(), column_index).bounds;
  if (bounds_.is_empty()) co_return;
  const size_t row_count = rows.get_row_count();
  size_t bit_count =
      std::min(std::max(context.scale_threshold(kSmallBitCount), row_count * kMaxExactBitsPerRow),
               kMaxBitCount);
  if (bounds_.get_span() < bit_count) {
    bit_count = bounds_.get_span() + 1;
  } else {
    bit_count = std::bit_ceil(row_count * kMinHashedBitsPerRow);
    if (bit_count > kMaxBitCount) co_return;
    hash_bit_count_ = std::countr_zero(bit_count);
  }
  YIELD_IF_ERROR(charge_.set_bytes(bit_count / 8));
  words_.resize(bit_count / kBitmapWordBits + 1);
  const std::vector<RunBlock> blocks = split_into_blocks(rows.list_run_slices());
  constexpr size_t kBlocksPerStep = 16;
  co_yield make_loop_phase(
      blocks.size(), kBlocksPerStep, [&](size_t index, ScratchArena& arena) -> Result<void> {
        const Operand keys = blocks[index].read_column(column_index, arena);
        const RowSet block_rows = RowSet::make_full(blocks[index].row_count);
        set_bits_atomically({compute_bit_indexes(keys, block_rows, arena), blocks[index].row_count},
                            words_.data());
        return {};
      });
}

uint32_t* KeyFilter::compute_bit_indexes(const Operand& keys, const RowSet& rows,
                                         ScratchArena& arena) const {
  const size_t batch_size = rows.get_batch_size();
  auto* indexes = arena.allocate_array<uint32_t>(batch_size);
  if (hash_bit_count_ == 0) {
    scale_integers(keys, {bounds_.min}, rows, indexes);
    return indexes;
  }
  visit_packed(keys, [&, shift = 64 - hash_bit_count_](auto get_key) {
    for (size_t row = 0; row < batch_size; ++row) {
      indexes[row] = (static_cast<uint64_t>(get_key(row)) * 0x9e37'79b9'7f4a'7c15) >> shift;
    }
  });
  return indexes;
}

bool KeyFilter::can_match(const BlockStatistics& statistics) const {
  Bounds bounds = bounds_;
  if (const auto* min = std::get_if<int64_t>(&statistics.min))
    bounds.min = std::max(bounds.min, *min);
  if (const auto* max = std::get_if<int64_t>(&statistics.max))
    bounds.max = std::min(bounds.max, *max);
  if (bounds.is_empty() || !statistics.may_have_values) return false;
  constexpr size_t kMaxSearchedBitCount = 64 << 10;
  if (words_.empty() || hash_bit_count_ != 0 || bounds.get_span() > kMaxSearchedBitCount)
    return true;
  const auto find_word = [&](int64_t key) {
    return words_.begin() + Bounds{bounds_.min, key}.get_span() / kBitmapWordBits;
  };
  return std::any_of(find_word(bounds.min), find_word(bounds.max) + 1, std::identity());
}

void KeyFilter::keep_possible_rows(const Operand& keys, RowSet& rows, ScratchArena& arena) const {
  rows.remove_rows(keys.null_bitmap);
  keep_within_bounds(keys, bounds_, rows);
  if (words_.empty() || rows.is_empty()) return;
  keep_set_bits(compute_bit_indexes(keys, rows, arena), words_.data(), rows);
}

void add_column_filters(Stream& stream, const ColumnFilters& filters, TaskContext& context) {
  if (filters.empty()) return;
  stream.add_cursor_operator(stream.get_types(), context, [filters](CursorPointer input) {
    return std::make_unique<FilteringCursor>(std::move(input), filters);
  });
}

}  // namespace nyala::exec
