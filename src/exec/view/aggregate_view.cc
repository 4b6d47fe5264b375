#include "exec/view/aggregate_view.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "exec/aggregate/top_groups.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

/// A bound may pass one row per this many covered ones, within multiples of margin_row_count.
constexpr uint64_t kRowsPerMarginRow = 16;
constexpr uint64_t kMinMarginFactor = 4;
constexpr uint64_t kMaxMarginFactor = 32;
/// What a margin's limit assumes for each of its values.
constexpr size_t kMarginBytesPerValue = 64;
/// A view needs a refresh once its empty groups outnumber the others by this many.
constexpr size_t kMaxExcessEmptyGroupCount = 4096;

}  // namespace

AggregateView::AggregateView(const ViewPlan& plan, const ViewOptions& options)
    : options_(options),
      aggregation_(plan.make_state_plan(), plan.get_bounds().size(), options.memory_limit_bytes),
      column_ids_(std::from_range,
                  plan.list_columns() | std::views::transform(&Expression::column)),
      slice_index_(plan.get_scan_plan().projections.size(), plan.get_slice_filters().size()) {
  for (const MovingBound& bound : plan.get_bounds()) {
    bounds_.push_back({bound.is_lower,
                       BoundMargin(*bound.column, plan.list_columns()),
                       bound.position,
                       {bound.position, bound.position}});
    accepted_values_.push_back(bound.get_accepted_values());
  }
}

ScanPlan AggregateView::start_build() {
  covered_row_count_ = 0;
  ScanPlan plan = aggregation_.get_plan().source;
  plan.projections.resize(plan.projections.size() - bounds_.size());
  for (size_t index = 0; index < bounds_.size(); ++index) {
    bounds_[index].margin.clear_rows();
    restrict_to_values(plan, bounds_[index].margin.get_column(), accepted_values_[index]);
  }
  return plan;
}

Result<void> AggregateView::add_build_result(std::string_view result, bool is_reversed) {
  ByteReader reader(result);
  covered_row_count_ += reader.read_varint();
  std::array states{reader.read_string(), reader.read_string()};
  if (!reader.is_at_end()) reader.mark_failed();
  RETURN_IF_ERROR(check_reader(reader));
  if (is_reversed) std::swap(states[0], states[1]);
  for (const RowSign sign : {1, -1}) {
    ByteReader state(states[sign > 0 ? 0 : 1]);
    if (!state.is_at_end()) RETURN_IF_ERROR(aggregation_.merge_state(state, sign));
  }
  return {};
}

int64_t AggregateView::get_position(size_t index) const {
  return bounds_[index].is_lower ? accepted_values_[index].min : accepted_values_[index].max + 1;
}

Result<void> AggregateView::apply_block(const RowBlock& block, RowSign sign) {
  RowBlock::Bitmap rows;
  block.find_effective_rows(column_ids_, rows);
  RowBlockCursor cursor(block, &rows);
  return aggregation_.apply_block(cursor, block.get_rows().row_count, sign, accepted_values_);
}

Result<void> AggregateView::apply_steps(std::span<const ChangeStep* const> steps) {
  for (const ChangeStep* step : steps) {
    for (const RowSign sign : {1, -1}) {
      for (const RowBlock& block : step->get_blocks(sign))
        RETURN_IF_ERROR(apply_block(block, sign));
    }
    for (Bound& bound : bounds_) bound.margin.apply_step(*step, get_margin_limits());
  }
  return finish_update();
}

Result<ViewAnswer> AggregateView::answer_scan(const ViewPlan& plan) {
  for (size_t index = 0; index < bounds_.size(); ++index) {
    ASSIGN_OR_RETURN(const MoveResult result,
                     move_bound(index, plan.get_bounds()[index].position, /*is_scan=*/true));
    if (result == MoveResult::kMoved) continue;
    return ViewAnswer{.needs_margin = result == MoveResult::kNeedsMargin,
                      .is_too_far = result == MoveResult::kTooFar};
  }
  // A scan of the servers gives the same error, if it is the plan's.
  Result<ColumnBatch> rows = compute_result(plan);
  return rows ? ViewAnswer{*std::move(rows)} : ViewAnswer{};
}

Result<void> AggregateView::advance_bounds(std::span<const int64_t> positions) {
  for (size_t index = 0; index < bounds_.size(); ++index) {
    const int64_t position = std::max(positions[index], kMinInt64 + 1);
    RETURN_IF_ERROR(move_bound(index, position, /*is_scan=*/false).transform([](MoveResult) {}));
  }
  return {};
}

Result<AggregateView::MoveResult> AggregateView::move_bound(size_t index, int64_t target,
                                                            bool is_scan) {
  Bound& bound = bounds_[index];
  const int64_t position = get_position(index);
  if (target == position) {
    if (is_scan) bound.scan_position = target;
    return MoveResult::kMoved;
  }
  const Bounds passed_values{std::min(position, target), std::max(position, target) - 1};
  BoundMargin::Move move{passed_values, target > position, passed_values};
  // The expected scan may not come, and the next one then returns to the last one's position.
  if (!is_scan) move.retained_values.include_bounds({bound.scan_position, bound.scan_position});
  const BoundMargin::Limits limits = get_margin_limits();
  const bool has_rows = bound.margin.contains_values(passed_values);
  if ((!has_rows || !is_scan) && !bound.margin.can_hold_values(move.retained_values, limits)) {
    return MoveResult::kTooFar;
  }
  bound.margin.trim_rows(move, limits);
  // A bound that only oscillates needs no load ahead of it.
  if (!has_rows || !is_scan || !bound.scan_positions.contains_bounds({target, target})) {
    if (auto request = bound.margin.plan_load(move, limits)) {
      margin_requests_.push_back(*std::move(request));
    }
  }
  if (!has_rows) return MoveResult::kNeedsMargin;
  const RowSign direction = move.is_rising == bound.is_lower ? -1 : 1;
  RETURN_IF_ERROR(bound.margin.visit_blocks(
      passed_values, [&](const RowBlock& block, RowSign sign, Bounds values) {
        accepted_values_[index] = values;
        return apply_block(block, sign * direction);
      }));
  accepted_values_[index] =
      MovingBound{.is_lower = bound.is_lower, .position = target}.get_accepted_values();
  if (is_scan) {
    bound.scan_position = target;
    bound.scan_positions.include_bounds({target, target});
  }
  RETURN_IF_ERROR(finish_update());
  return MoveResult::kMoved;
}

void AggregateView::start_margin_load(uint64_t load_id, const MarginRequest& request) {
  for (size_t index = 0; index < bounds_.size(); ++index) {
    bounds_[index].margin.start_load(load_id, request, get_position(index), get_margin_limits());
  }
}

void AggregateView::finish_margin_load(uint64_t load_id,
                                       const std::shared_ptr<const MarginRows>& rows) {
  for (Bound& bound : bounds_) bound.margin.finish_load(load_id, rows);
}

bool AggregateView::needs_refresh() const {
  return aggregation_.needs_refresh() ||
         2 * aggregation_.get_empty_group_count() >
             aggregation_.get_group_count() + kMaxExcessEmptyGroupCount;
}

Result<void> AggregateView::finish_update() {
  RETURN_IF_ERROR(aggregation_.finish_update());
  const size_t group_count = aggregation_.get_group_count();
  // A new build would not have the empty groups, so they do not count against the plan.
  const ErrorCode code = 2 * aggregation_.get_empty_group_count() > group_count
                             ? ErrorCode::kUnavailable
                             : ErrorCode::kLimitExceeded;
  if (const size_t size_bytes = get_size_bytes(); size_bytes > options_.memory_limit_bytes) {
    return make_error(code, "a view is too large: group_count={} size_bytes={}", group_count,
                      size_bytes);
  }
  return {};
}

BoundMargin::Limits AggregateView::get_margin_limits() const {
  const uint64_t max_row_count = std::min<uint64_t>(
      std::clamp(covered_row_count_ / kRowsPerMarginRow,
                 kMinMarginFactor * options_.margin_row_count,
                 kMaxMarginFactor * options_.margin_row_count),
      options_.memory_limit_bytes / kMarginBytesPerValue / (column_ids_.size() + 1) + 1);
  return {std::min(options_.margin_row_count, max_row_count / kMinMarginFactor), max_row_count};
}

Result<ColumnBatch> AggregateView::compute_result(const ViewPlan& plan) {
  const ScanPlan& scan_plan = plan.get_scan_plan();
  const std::span<const GroupKeyFilter> filters = plan.get_slice_filters();
  std::vector<uint32_t> groups = slice_index_.find_groups(aggregation_.get_grouping(), filters);
  aggregation_.remove_empty_groups(groups);
  const bool has_whole_groups = std::ranges::all_of(
      filters, [](const GroupKeyFilter& filter) { return filter.accepted_values.size() == 1; });
  if (has_whole_groups && is_prunable_plan(scan_plan) &&
      groups.size() <= scan_plan.max_group_count.value_or(SIZE_MAX)) {
    aggregation_.keep_top_groups(scan_plan, groups);
  }
  AggregationState state(scan_plan, options_.memory_limit_bytes);
  RETURN_IF_ERROR(state.merge_filtered_result(aggregation_.encode_groups(groups), filters));
  return state.take_result();
}

size_t AggregateView::get_size_bytes() const {
  size_t size_bytes = aggregation_.get_size_bytes() + slice_index_.get_size_bytes();
  for (const Bound& bound : bounds_) size_bytes += bound.margin.get_size_bytes();
  return size_bytes;
}

}  // namespace nyala::exec
