#include "exec/view/bound_margin.h"

#include <algorithm>

#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

/// A load exceeds the values of the previous one, or of the move, by at most this factor. The first
/// knows no density of the rows, and has a lower one.
constexpr double kMaxGrowthFactor = 8;
constexpr double kFirstGrowthFactor = 2;
/// Segments behind the bound stay while the margin has at most this multiple of its target.
constexpr uint64_t kRetainedRowFactor = 4;
/// A smaller block is rebuilt with further rows, so that each step does not add a block.
constexpr size_t kMaxRebuiltBlockRows = 256;

int64_t add_saturating(int64_t value, Int128 addend) {
  return static_cast<int64_t>(std::clamp<Int128>(value + addend, kMinInt64, kMaxInt64));
}

double count_values(Bounds values) { return static_cast<double>(values.get_span()) + 1; }

bool contains_value(Bounds values, int64_t value) { return values.contains_bounds({value, value}); }

}  // namespace

BoundMargin::BoundMargin(Expression column, std::span<const Expression> columns)
    : column_(std::move(column)) {
  for (const Expression& element : columns) {
    column_ids_.push_back(element.column);
    types_.push_back(element.type);
  }
}

Bounds BoundMargin::get_values() const {
  return segments_.empty() ? Bounds{}
                           : Bounds{segments_.front().values.min, segments_.back().values.max};
}

Bounds BoundMargin::get_adjoining_values(int64_t position) const {
  const Bounds values = get_values();
  if (values.is_empty()) return {position - 1, position};
  return {add_saturating(values.min, -1), add_saturating(values.max, 1)};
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
  if (rows_per_value_ == 0) return static_cast<Int128>(kFirstGrowthFactor * move_size);
  const auto count_values_of = [&](uint64_t row_count) {
    return static_cast<double>(row_count) / rows_per_value_;
  };
  return static_cast<Int128>(
      std::min({kMaxGrowthFactor * std::max(move_size, loaded_value_count_),
                count_values_of(limits.max_row_count / 4),
                std::max(count_values_of(limits.target_row_count), 4 * move_size)}));
}

void BoundMargin::trim_rows(const Move& move, const Limits& limits) {
  const Int128 lookahead = choose_lookahead(move.passed_values, limits);
  const Int128 min_value =
      move.retained_values.min - (move.is_rising ? lookahead / 2 : 2 * lookahead);
  const Int128 max_value =
      move.retained_values.max + (move.is_rising ? 2 * lookahead : lookahead / 2);
  // The running load must still adjoin the others at its end.
  const auto adjoins_load = [&](bool is_first) {
    return loading_segment_ && (loading_segment_->values.max < get_values().min) == is_first;
  };
  while (segments_.size() > 1 && count_rows() > kRetainedRowFactor * limits.target_row_count) {
    if (segments_.front().values.max < min_value && !adjoins_load(true)) {
      segments_.pop_front();
    } else if (segments_.back().values.min > max_value && !adjoins_load(false)) {
      segments_.pop_back();
    } else {
      break;
    }
  }
  if (is_full(limits) && !contains_values(move.passed_values)) clear_rows();
}

std::optional<MarginRequest> BoundMargin::plan_load(const Move& move, const Limits& limits) const {
  if (loading_segment_ || is_full(limits)) return std::nullopt;
  const Int128 lookahead = choose_lookahead(move.passed_values, limits);
  const Int128 direction = move.is_rising ? 1 : -1;
  const auto get_front = [&](Bounds values) { return move.is_rising ? values.max : values.min; };
  const Bounds held_values = get_values();
  int64_t last_value = get_front(move.passed_values);
  int64_t first_value = move.is_rising ? move.passed_values.min : move.passed_values.max;
  // Concurrent scans arrive out of order, so the first load also extends behind the bound.
  int64_t rear_value = add_saturating(first_value, -direction * lookahead / 4);
  if (!held_values.is_empty()) {
    const int64_t edge = get_front(held_values);
    const Int128 distance = direction * (Int128{edge} - last_value);
    rear_value = first_value = add_saturating(edge, direction);
    if (distance >= lookahead || first_value == edge) return std::nullopt;
    if (distance >= 0) last_value = first_value;
  }
  last_value = add_saturating(last_value, direction * lookahead);
  return MarginRequest{column_,
                       {std::min(rear_value, last_value), std::max(rear_value, last_value)},
                       first_value,
                       move.is_rising,
                       limits.max_row_count};
}

void BoundMargin::start_load(uint64_t load_id, const MarginRequest& request, int64_t position,
                             const Limits& limits) {
  if (loading_segment_ || request.column.column != column_.column || is_full(limits)) return;
  const Bounds held_values = get_values();
  Bounds values = request.values;
  if (held_values.is_empty()) {
    if (!contains_value(values, request.is_rising ? position : position - 1)) return;
  } else if (request.is_rising) {
    if (values.max <= held_values.max || values.min > held_values.max + 1) return;
    values.min = held_values.max + 1;
  } else {
    if (values.min >= held_values.min || values.max < held_values.min - 1) return;
    values.max = held_values.min - 1;
  }
  loading_segment_.emplace(values);
  load_id_ = load_id;
}

void BoundMargin::finish_load(uint64_t load_id, std::shared_ptr<const MarginRows> rows) {
  if (!loading_segment_ || load_id != load_id_) return;
  Segment segment = *std::exchange(loading_segment_, std::nullopt);
  if (rows == nullptr) return;
  loaded_value_count_ = count_values(rows->values);
  rows_per_value_ = static_cast<double>(rows->row_count + 1) / loaded_value_count_;
  if (!rows->is_complete) return;
  segment.row_count += static_cast<uint64_t>(rows_per_value_ * count_values(segment.values));
  segment.loaded_rows = std::move(rows);
  const bool is_first = segment.values.max < get_values().min;
  segments_.insert(is_first ? segments_.begin() : segments_.end(), std::move(segment));
}

void BoundMargin::clear_rows() {
  segments_.clear();
  loading_segment_.reset();
}

void BoundMargin::apply_step(const ChangeStep& step, const Limits& limits) {
  Bounds all_values = get_values();
  if (loading_segment_) all_values.include_bounds(loading_segment_->values);
  if (all_values.is_empty()) return;
  std::vector<uint32_t> rows;
  for (const RowSign sign : {1, -1}) {
    for (const RowBlock& block : step.get_blocks(sign)) {
      if (block.get_bounds(column_.column).intersect_bounds(all_values).is_empty()) continue;
      const std::span<const int64_t> values = block.get_column(column_.column).get_int64_values();
      rows.clear();
      for (uint32_t row = 0; row < values.size(); ++row) {
        const uint64_t offset =
            static_cast<uint64_t>(values[row]) - static_cast<uint64_t>(all_values.min);
        if (offset <= all_values.get_span()) rows.push_back(row);
      }
      if (rows.empty()) continue;
      for (Segment& segment : segments_) copy_rows(block, rows, sign, segment);
      if (loading_segment_) copy_rows(block, rows, sign, *loading_segment_);
    }
  }
  if (count_rows() > 3 * limits.max_row_count) clear_rows();
}

void BoundMargin::copy_rows(const RowBlock& source, std::span<const uint32_t> rows, RowSign sign,
                            Segment& segment) const {
  const Column& values = source.get_column(column_.column);
  std::vector<uint32_t> own_rows;
  std::ranges::copy_if(rows, std::back_inserter(own_rows),
                       [&](uint32_t row) { return has_value_in(values, row, segment.values); });
  if (own_rows.empty()) return;
  std::vector<RowBlock>& blocks =
      sign > 0 ? segment.changes.added_blocks : segment.changes.removed_blocks;
  ColumnBatch batch = make_empty_batch(types_);
  if (!blocks.empty() &&
      blocks.back().get_rows().row_count + own_rows.size() <= kMaxRebuiltBlockRows) {
    batch = blocks.back().get_rows();
    segment.change_bytes -= blocks.back().get_size_bytes();
    blocks.pop_back();
  }
  for (size_t index = 0; index < column_ids_.size(); ++index) {
    const Column& column = source.get_column(column_ids_[index]);
    for (const uint32_t row : own_rows) batch.columns[index].append_value(column.get_value(row));
  }
  batch.row_count += own_rows.size();
  segment.row_count += own_rows.size();
  segment.change_bytes += blocks.emplace_back(column_ids_, std::move(batch)).get_size_bytes();
}

Result<void> BoundMargin::visit_blocks(Bounds values, BlockVisitor visit) const {
  for (const Segment& segment : segments_) {
    const Bounds own_values = segment.values.intersect_bounds(values);
    if (own_values.is_empty()) continue;
    const auto visit_list = [&](std::span<const RowBlock> blocks, RowSign sign) -> Result<void> {
      for (const RowBlock& block : blocks) {
        if (block.get_bounds(column_.column).intersect_bounds(own_values).is_empty()) continue;
        RETURN_IF_ERROR(visit(block, sign, own_values));
      }
      return {};
    };
    RETURN_IF_ERROR(visit_list(segment.loaded_rows->blocks, 1));
    for (const RowSign sign : {1, -1}) {
      RETURN_IF_ERROR(visit_list(segment.changes.get_blocks(sign), sign));
    }
  }
  return {};
}

size_t BoundMargin::get_size_bytes() const {
  size_t size_bytes = loading_segment_ ? loading_segment_->change_bytes : 0;
  for (const Segment& segment : segments_) {
    size_bytes +=
        segment.change_bytes + segment.loaded_rows->size_bytes / segment.loaded_rows.use_count();
  }
  return size_bytes;
}

}  // namespace nyala::exec
