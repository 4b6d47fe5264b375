#include "exec/view/bound_margin.h"

#include <algorithm>

#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

/// A load exceeds the values of the previous one, or of the move, by at most this factor.
constexpr double kMaxGrowthFactor = 8;
/// Segments behind the bound stay while the margin has at most this multiple of its target.
constexpr uint64_t kRetainedRowFactor = 4;
/// A smaller block is rebuilt with further rows, so that each step does not add a block.
constexpr size_t kMaxRebuiltBlockRows = 256;

int64_t add_saturating(int64_t value, Int128 addend) {
  return static_cast<int64_t>(std::clamp<Int128>(value + addend, kMinInt64, kMaxInt64));
}

double count_values(Bounds values) { return static_cast<double>(values.get_span()) + 1; }

}  // namespace

BoundMargin::BoundMargin(const Expression& column, std::span<const Expression> columns,
                         int64_t position)
    : column_id_(column.column), visited_values_{position, position} {
  for (const Expression& element : columns) {
    column_ids_.push_back(element.column);
    types_.push_back(element.type);
  }
}

Bounds BoundMargin::get_values() const {
  return segments_.empty() ? Bounds{}
                           : Bounds{segments_.front().values.min, segments_.back().values.max};
}

uint64_t BoundMargin::count_rows() const {
  uint64_t row_count = loading_segment_ ? loading_segment_->row_count : 0;
  for (const Segment& segment : segments_) row_count += segment.row_count;
  return row_count;
}

bool BoundMargin::can_hold_values(Bounds values, const Limits& limits) const {
  return 2 * count_values(values) * rows_per_value_ <= static_cast<double>(limits.max_row_count);
}

Int128 BoundMargin::choose_lookahead(Bounds passed_values, const Limits& limits) const {
  const double move_size = count_values(passed_values);
  double lookahead = kMaxGrowthFactor * std::max(move_size, loaded_value_count_);
  if (rows_per_value_ != 0) {
    const auto count_values_of = [&](uint64_t row_count) {
      return static_cast<double>(row_count) / rows_per_value_;
    };
    lookahead = std::min({lookahead, count_values_of(limits.max_row_count / 4),
                          std::max(count_values_of(limits.target_row_count), 4 * move_size)});
  }
  return static_cast<Int128>(lookahead);
}

Bounds BoundMargin::start_load(Bounds passed_values, bool is_rising, const Limits& limits) {
  const Int128 lookahead = choose_lookahead(passed_values, limits);
  const Bounds held_values = get_values();
  Bounds values = passed_values;
  if (is_rising) {
    if (!held_values.is_empty()) values.min = held_values.max + 1;
    values.max = add_saturating(std::max(values.max, values.min), lookahead);
  } else {
    if (!held_values.is_empty()) values.max = held_values.min - 1;
    values.min = add_saturating(std::min(values.min, values.max), -lookahead);
  }
  return loading_segment_.emplace(values).values;
}

std::optional<Bounds> BoundMargin::follow_move(Bounds passed_values, bool is_rising,
                                               const Limits& limits) {
  const bool is_advancing = !visited_values_.contains_bounds(passed_values);
  visited_values_.include_bounds(passed_values);
  if (is_loading()) return std::nullopt;
  const Int128 lookahead = choose_lookahead(passed_values, limits);
  while (count_rows() > kRetainedRowFactor * limits.target_row_count) {
    if (segments_.front().values.max + lookahead / 2 < passed_values.min) {
      segments_.pop_front();
    } else if (segments_.back().values.min - 2 * lookahead > passed_values.max && !is_advancing) {
      segments_.pop_back();
    } else {
      break;
    }
  }
  const Bounds held_values = get_values();
  const int64_t edge = is_rising ? held_values.max : held_values.min;
  const Int128 distance =
      is_rising ? Int128{edge} - passed_values.max : Int128{passed_values.min} - edge;
  if (!is_advancing || distance >= lookahead / 2 || edge == kMinInt64 || edge == kMaxInt64) {
    return std::nullopt;
  }
  return start_load(passed_values, is_rising, limits);
}

void BoundMargin::finish_load(const std::optional<ColumnBatch>& rows, const Limits& limits) {
  Segment segment = *std::exchange(loading_segment_, std::nullopt);
  loaded_value_count_ = count_values(segment.values);
  rows_per_value_ = static_cast<double>(rows ? rows->row_count + 1 : 4 * limits.max_row_count) /
                    loaded_value_count_;
  if (std::exchange(is_load_abandoned_, false) || !rows) return;
  // Sorted blocks let a move skip most of them. They precede the block that takes further rows.
  const SortKey key{
      static_cast<uint32_t>(std::ranges::find(column_ids_, column_id_) - column_ids_.begin())};
  std::vector<uint32_t> order = find_first_rows(*rows, {&key, 1}, rows->row_count);
  std::erase_if(order, [&](uint32_t row) {
    return !has_value_in(rows->columns[key.output_index], row, segment.values);
  });
  std::vector<RowBlock>& blocks = segment.rows.added_blocks;
  for (size_t first = 0; first < order.size(); first += kMaxBlockRows) {
    ColumnBatch batch = make_empty_batch(types_);
    append_rows(*rows,
                std::span(order).subspan(first, std::min(kMaxBlockRows, order.size() - first)),
                batch);
    blocks.emplace(blocks.begin(), column_ids_, std::move(batch));
  }
  segment.row_count += order.size();
  const bool is_first = segment.values.max < get_values().min;
  segments_.insert(is_first ? segments_.begin() : segments_.end(), std::move(segment));
}

void BoundMargin::apply_step(const ChangeStep& step, const Limits& limits) {
  for (const RowSign sign : {1, -1}) {
    for (const RowBlock& block : step.get_blocks(sign)) {
      for (Segment& segment : segments_) copy_rows(block, sign, segment);
      if (is_loading() && !is_load_abandoned_) copy_rows(block, sign, *loading_segment_);
    }
  }
  if (count_rows() <= 2 * limits.max_row_count) return;
  segments_.clear();
  rows_per_value_ = loaded_value_count_ = 0;
  is_load_abandoned_ = is_loading();
  if (is_loading()) loading_segment_ = Segment{loading_segment_->values};
}

void BoundMargin::copy_rows(const RowBlock& source, RowSign sign, Segment& segment) const {
  if (source.get_bounds(column_id_).intersect_bounds(segment.values).is_empty()) return;
  const Column& values = source.get_column(column_id_);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < values.get_row_count(); ++row) {
    if (has_value_in(values, row, segment.values)) rows.push_back(row);
  }
  if (rows.empty()) return;
  std::vector<RowBlock>& blocks =
      sign > 0 ? segment.rows.added_blocks : segment.rows.removed_blocks;
  ColumnBatch batch = make_empty_batch(types_);
  if (!blocks.empty() && blocks.back().get_rows().row_count + rows.size() <= kMaxRebuiltBlockRows) {
    batch = blocks.back().get_rows();
    blocks.pop_back();
  }
  for (size_t index = 0; index < column_ids_.size(); ++index) {
    const Column& column = source.get_column(column_ids_[index]);
    for (const uint32_t row : rows) batch.columns[index].append_value(column.get_value(row));
  }
  batch.row_count += rows.size();
  segment.row_count += rows.size();
  blocks.emplace_back(column_ids_, std::move(batch));
}

Result<void> BoundMargin::visit_blocks(
    Bounds values, absl::FunctionRef<Result<void>(const RowBlock&, RowSign)> visit) const {
  for (const Segment& segment : segments_) {
    if (segment.values.intersect_bounds(values).is_empty()) continue;
    for (const RowSign sign : {1, -1}) {
      for (const RowBlock& block : segment.rows.get_blocks(sign)) {
        if (block.get_bounds(column_id_).intersect_bounds(values).is_empty()) continue;
        RETURN_IF_ERROR(visit(block, sign));
      }
    }
  }
  return {};
}

size_t BoundMargin::get_size_bytes() const {
  size_t size_bytes = 0;
  const auto add_segment = [&](const Segment& segment) {
    for (const RowSign sign : {1, -1}) {
      for (const RowBlock& block : segment.rows.get_blocks(sign)) {
        size_bytes += block.get_size_bytes();
      }
    }
  };
  std::ranges::for_each(segments_, add_segment);
  if (loading_segment_) add_segment(*loading_segment_);
  return size_bytes;
}

}  // namespace nyala::exec
