#include "exec/view/aggregate_view.h"

#include <algorithm>

#include "exec/expression_builder.h"

namespace nyala::exec {
namespace {

/// A view that is further behind than one row version per this many covered rows is dropped, since
/// a scan takes about as long as its update. The upper limit keeps that to a few milliseconds.
constexpr uint64_t kRowsPerPendingVersion = 4;
constexpr uint64_t kMinPendingVersionLimit = 32 << 10;
constexpr uint64_t kMaxPendingVersionLimit = 128 << 10;
/// The same for the rows that a bound passes, whose limits are multiples of margin_row_count.
constexpr uint64_t kRowsPerMarginRow = 32;
constexpr uint64_t kMinMarginFactor = 4;
constexpr uint64_t kMaxMarginFactor = 32;
/// The load of a margin may scan twice the covered rows, since a miss would cost more for each
/// scan. The upper limit bounds the wait of the view's other scans.
constexpr uint64_t kMinScanFactor = 2048;
constexpr uint64_t kMaxScannedRowCount = 128 << 20;
/// Each scan examines every group of a sliced view.
constexpr size_t kMaxSlicedGroupCount = 8192;
/// A view is built again once its empty groups outnumber the others by this many.
constexpr size_t kMaxExcessEmptyGroupCount = 4096;

ScanPlan add_bound_columns(const ViewPlan& view_plan) {
  ScanPlan plan = view_plan.get_entry_plan().get_plan();
  for (const MovingBound& bound : view_plan.get_bounds()) plan.projections.push_back(*bound.column);
  return plan;
}

Bounds get_accepted_values(bool is_lower, int64_t position) {
  return is_lower ? Bounds{position, kMaxInt64} : Bounds{kMinInt64, position - 1};
}

bool contains_value(Bounds values, int64_t value) {
  return static_cast<uint64_t>(value) - static_cast<uint64_t>(values.min) <= values.get_span();
}

}  // namespace

AggregateView::AggregateView(const ViewPlan& plan, std::shared_ptr<ChangeFeed> feed,
                             const Options& options)
    : options_(options),
      has_slices_(plan.get_entry_plan().has_slices()),
      feed_(std::move(feed)),
      aggregation_(add_bound_columns(plan), plan.get_bounds().size(), options.memory_limit_bytes) {
  for (const Node& node : aggregation_.get_plan().nodes) {
    if (node.expression->kind == ExpressionKind::kColumn) columns_.push_back(*node.expression);
  }
  for (const MovingBound& bound : plan.get_bounds()) {
    bounds_.push_back({*bound.column, bound.is_lower, BoundMargin(*bound.column, columns_)});
    accepted_values_.push_back(get_accepted_values(bound.is_lower, bound.position));
  }
}

Result<RangeReader> AggregateView::start_build(const TabletSetSnapshot& snapshot) {
  using enum ExpressionKind;
  Expression filter = aggregation_.get_plan().source.filter.value_or(make_predicate(kAnd, {}));
  for (size_t index = 0; index < bounds_.size(); ++index) {
    const Bound& bound = bounds_[index];
    filter.arguments.push_back(
        bound.is_lower ? make_comparison(kGreaterOrEqual, bound.column, accepted_values_[index].min)
                       : make_comparison(kLessOrEqual, bound.column, accepted_values_[index].max));
  }
  ASSIGN_OR_RETURN(RangeReader reader,
                   RangeReader::open_reader(snapshot, CompiledPlan({.filter = std::move(filter)})));
  covered_row_count_ = reader.get_row_count();
  subscription_ =
      feed_->add_subscription(snapshot, columns_,
                              std::clamp(covered_row_count_ / kRowsPerPendingVersion,
                                         kMinPendingVersionLimit, kMaxPendingVersionLimit));
  if (subscription_ != nullptr) return reader;
  return make_error(ErrorCode::kSnapshotTooOld, "snapshot={} is too old for a view",
                    snapshot.timestamp);
}

Result<bool> AggregateView::add_block(BlockCursor& cursor, RetractableAggregation* part) {
  ASSIGN_OR_RETURN(const size_t row_count, cursor.advance_block());
  if (row_count == 0) return false;
  RetractableAggregation& target = part != nullptr ? *part : aggregation_;
  RETURN_IF_ERROR(target.apply_block(cursor, row_count, 1, accepted_values_));
  RETURN_IF_ERROR(part != nullptr ? part->finish_update() : finish_update());
  return true;
}

Result<void> AggregateView::merge_part(const RetractableAggregation& part) {
  RETURN_IF_ERROR(aggregation_.merge_aggregation(part));
  return finish_update();
}

Result<AggregateView::UpdateOutcome> AggregateView::update_state(
    const ViewPlan& plan, const TabletSetSnapshot& snapshot) {
  ASSIGN_OR_RETURN(const auto steps, feed_->read_steps(snapshot, *subscription_));
  if (!steps) return UpdateOutcome::kSnapshotTooOld;
  RETURN_IF_ERROR(apply_steps(*steps));
  bool has_moved = true;
  for (size_t index = 0; index < bounds_.size() && has_moved; ++index) {
    ASSIGN_OR_RETURN(has_moved, move_bound(index, plan.get_bounds()[index].position, snapshot));
  }
  RETURN_IF_ERROR(finish_update());
  return has_moved ? UpdateOutcome::kUpdated : UpdateOutcome::kBoundTooFar;
}

Result<void> AggregateView::apply_steps(const ChangeFeed::StepList& steps) {
  for (const RowSign sign : {1, -1}) {
    for (const auto& step : steps) {
      const LabeledBatch batch = sign > 0 ? step.get_added_rows() : step.get_removed_rows();
      RETURN_IF_ERROR(select_rows(batch, accepted_values_, 0, sign));
    }
    RETURN_IF_ERROR(apply_pending_rows(sign));
  }
  for (Bound& bound : bounds_) {
    for (const auto& step : steps) bound.margin.apply_changes(step, get_max_margin_row_count());
  }
  return {};
}

Result<bool> AggregateView::move_bound(size_t index, int64_t position,
                                       const TabletSetSnapshot& snapshot) {
  Bound& bound = bounds_[index];
  Bounds& accepted_values = accepted_values_[index];
  const int64_t old_position = bound.is_lower ? accepted_values.min : accepted_values.max + 1;
  if (position == old_position) return true;
  const bool is_rising = position > old_position;
  const Bounds passed_values{std::min(position, old_position),
                             std::max(position, old_position) - 1};
  if (!bound.margin.contains_values(passed_values)) {
    const Result<void> loaded = bound.margin.load_rows(
        snapshot, passed_values, is_rising,
        {options_.margin_row_count, get_max_margin_row_count(), options_.memory_limit_bytes,
         std::clamp(2 * covered_row_count_, kMinScanFactor * options_.margin_row_count,
                    kMaxScannedRowCount)});
    if (!loaded && loaded.error().code == ErrorCode::kLimitExceeded) return false;
    RETURN_IF_ERROR(loaded);
  }
  accepted_values = passed_values;
  const RowChanges& rows = bound.margin.get_rows();
  const RowSign added_sign = is_rising == bound.is_lower ? -1 : 1;
  for (const auto& [batch, sign] :
       {std::pair(&rows.added_rows, added_sign), std::pair(&rows.removed_rows, -added_sign)}) {
    RETURN_IF_ERROR(select_rows({rows.columns, batch}, accepted_values_, index, sign));
    RETURN_IF_ERROR(apply_pending_rows(sign));
  }
  accepted_values = get_accepted_values(bound.is_lower, position);
  return true;
}

Result<void> AggregateView::select_rows(const LabeledBatch& batch,
                                        std::span<const Bounds> accepted_values, size_t first_index,
                                        RowSign sign) {
  absl::InlinedVector<const Column*, 4> columns;
  for (const Bound& bound : bounds_) columns.push_back(&batch.get_column(bound.column.column));
  const auto is_accepted = [&](size_t row) {
    for (size_t index = 0; index < columns.size(); ++index) {
      if (!contains_value(accepted_values[index], columns[index]->get_int64(row)) ||
          columns[index]->is_null(row)) {
        return false;
      }
    }
    return true;
  };
  const auto find_candidate = [&](size_t row) -> size_t {
    if (columns.empty()) return row;
    const std::span values = columns[first_index]->get_int64_values();
    const Bounds range = accepted_values[first_index];
    while (row < values.size() && !contains_value(range, values[row])) ++row;
    return row;
  };
  for (size_t row = find_candidate(0); row < batch.rows->row_count; row = find_candidate(row + 1)) {
    if (!is_accepted(row)) continue;
    pending_rows_.add_row(batch, static_cast<uint32_t>(row));
    if (pending_rows_.get_row_count() == kMaxBlockRows) RETURN_IF_ERROR(apply_pending_rows(sign));
  }
  return {};
}

Result<void> AggregateView::apply_pending_rows(RowSign sign) {
  const size_t row_count = pending_rows_.get_row_count();
  if (row_count == 0) return {};
  applied_row_count_ += row_count;
  Result<void> result = aggregation_.apply_block(pending_rows_, row_count, sign, {});
  pending_rows_.clear_rows();
  return result;
}

Result<void> AggregateView::finish_update() {
  RETURN_IF_ERROR(aggregation_.finish_update());
  const size_t group_count = aggregation_.get_group_count();
  if (2 * aggregation_.get_empty_group_count() > group_count + kMaxExcessEmptyGroupCount) {
    return make_error(ErrorCode::kUnavailable, "most of a view's {} groups are empty", group_count);
  }
  if ((has_slices_ && group_count > kMaxSlicedGroupCount) ||
      get_size_bytes() > options_.memory_limit_bytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a view is too large: group_count={} size_bytes={}", group_count,
                      get_size_bytes());
  }
  return {};
}

uint64_t AggregateView::get_max_margin_row_count() const {
  return std::clamp(covered_row_count_ / kRowsPerMarginRow,
                    kMinMarginFactor * options_.margin_row_count,
                    kMaxMarginFactor * options_.margin_row_count);
}

Result<std::string> AggregateView::encode_result(const ViewPlan& plan,
                                                 bool may_prune_groups) const {
  const ScanPlan& scan_plan = plan.get_scan_plan();
  const std::span<const GroupKeyFilter> filters = plan.get_entry_plan().get_slice_filters();
  std::vector<uint32_t> groups = aggregation_.list_groups(filters);
  const bool prunes_groups = scan_plan.allows_group_pruning && may_prune_groups;
  if (filters.empty() && prunes_groups == scan_plan.allows_group_pruning &&
      groups.size() <= scan_plan.max_group_count.value_or(SIZE_MAX)) {
    return aggregation_.encode_groups(std::move(groups), prunes_groups ? &scan_plan : nullptr,
                                      options_.pruning_mode);
  }
  AggregationState state(scan_plan, options_.memory_limit_bytes);
  RETURN_IF_ERROR(state.merge_filtered_result(
      aggregation_.encode_groups(std::move(groups), nullptr, options_.pruning_mode), filters));
  if (prunes_groups) state.prune_groups(options_.pruning_mode);
  return state.take_partial_result();
}

size_t AggregateView::get_size_bytes() const {
  size_t size_bytes = aggregation_.get_size_bytes() + pending_rows_.get_size_bytes();
  if (subscription_ != nullptr) size_bytes += ChangeFeed::get_branch_bytes(*subscription_);
  for (const Bound& bound : bounds_) size_bytes += bound.margin.get_size_bytes();
  return size_bytes;
}

}  // namespace nyala::exec
