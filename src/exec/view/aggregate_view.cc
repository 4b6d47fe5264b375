#include "exec/view/aggregate_view.h"

#include <algorithm>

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
/// A view is built again once its empty groups outnumber the others by this many.
constexpr size_t kMaxExcessEmptyGroupCount = 4096;

}  // namespace

AggregateView::AggregateView(const ViewPlan& plan, const ViewOptions& options)
    : options_(options),
      columns_(plan.list_columns()),
      aggregation_(plan.make_state_plan(), plan.get_bounds().size(), options.memory_limit_bytes),
      slice_index_(plan.get_scan_plan().projections.size(), plan.get_slice_filters().size()) {
  for (const MovingBound& bound : plan.get_bounds()) {
    bounds_.push_back({*bound.column, BoundMargin(*bound.column, columns_, bound.position)});
    accepted_values_.push_back(bound.get_accepted_values());
  }
}

Result<void> AggregateView::add_build_result(std::string_view result) {
  ByteReader reader(result);
  covered_row_count_ += reader.read_varint();
  return aggregation_.merge_state(reader);
}

Result<void> AggregateView::apply_block(const RowBlock& block, RowSign sign) {
  RowBlockCursor cursor(block);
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
    ASSIGN_OR_RETURN(std::optional<ViewAnswer> answer, move_bound(index, plan.get_bounds()[index]));
    if (answer) return *std::move(answer);
  }
  // A scan of the servers gives the same error, if it is the plan's.
  Result<ColumnBatch> rows = compute_result(plan);
  return rows ? ViewAnswer{*std::move(rows)} : ViewAnswer{};
}

Result<std::optional<ViewAnswer>> AggregateView::move_bound(size_t index,
                                                            const MovingBound& target) {
  Bound& bound = bounds_[index];
  Bounds& accepted_values = accepted_values_[index];
  const int64_t position = target.is_lower ? accepted_values.min : accepted_values.max + 1;
  if (target.position == position) return std::nullopt;
  const bool is_rising = target.position > position;
  const Bounds passed_values{std::min(position, target.position),
                             std::max(position, target.position) - 1};
  const BoundMargin::Limits limits = get_margin_limits();
  if (!bound.margin.contains_values(passed_values)) {
    if (!bound.margin.can_hold_values(passed_values, limits)) return ViewAnswer{.is_too_far = true};
    if (!bound.margin.is_loading()) {
      load_margin(bound, bound.margin.start_load(passed_values, is_rising, limits));
    }
    return ViewAnswer{.load_id = bound.load_id};
  }
  accepted_values = passed_values;
  const RowSign direction = is_rising == target.is_lower ? -1 : 1;
  RETURN_IF_ERROR(bound.margin.visit_blocks(
      passed_values,
      [&](const RowBlock& block, RowSign sign) { return apply_block(block, sign * direction); }));
  accepted_values = target.get_accepted_values();
  if (const auto values = bound.margin.follow_move(passed_values, is_rising, limits)) {
    load_margin(bound, *values);
  }
  RETURN_IF_ERROR(finish_update());
  return std::nullopt;
}

// The margin may lack the rows that the filter excludes, since applying them has no effect.
void AggregateView::load_margin(Bound& bound, Bounds values) {
  ScanPlan plan{.filter = aggregation_.get_plan().source.filter,
                .projections = columns_,
                .limit = get_margin_limits().max_row_count};
  restrict_to_values(plan, bound.column, values);
  bound.load_id = request_load(std::move(plan));
}

Result<void> AggregateView::finish_load(uint64_t load_id, Result<ColumnBatch> rows) {
  if (!rows && rows.error().code != ErrorCode::kLimitExceeded) return std::unexpected(rows.error());
  std::ranges::find(bounds_, load_id, &Bound::load_id)
      ->margin.finish_load(rows ? std::optional(*std::move(rows)) : std::nullopt,
                           get_margin_limits());
  return finish_update();
}

Result<void> AggregateView::finish_update() {
  RETURN_IF_ERROR(aggregation_.finish_update());
  const size_t group_count = aggregation_.get_group_count();
  if (2 * aggregation_.get_empty_group_count() > group_count + kMaxExcessEmptyGroupCount) {
    return make_error(ErrorCode::kUnavailable, "most of a view's {} groups are empty", group_count);
  }
  if (const size_t size_bytes = get_size_bytes(); size_bytes > options_.memory_limit_bytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a view is too large: group_count={} size_bytes={}", group_count, size_bytes);
  }
  return {};
}

BoundMargin::Limits AggregateView::get_margin_limits() const {
  const uint64_t max_row_count = std::min<uint64_t>(
      std::clamp(covered_row_count_ / kRowsPerMarginRow,
                 kMinMarginFactor * options_.margin_row_count,
                 kMaxMarginFactor * options_.margin_row_count),
      options_.memory_limit_bytes / kMarginBytesPerValue / (columns_.size() + 1) + 1);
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
