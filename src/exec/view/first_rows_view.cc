#include "exec/view/first_rows_view.h"

#include <algorithm>

#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

/// The first load of a slice has this many rows beyond one and a half times the limit. Each load
/// after its rows have run out has twice as many as the last, up to the maximum.
constexpr uint64_t kSpareRowCount = 8;
constexpr uint64_t kMaxDepth = 2048;

/// A load that fails with this says nothing about the other slices.
bool is_overload_error(ErrorCode code) {
  return code == ErrorCode::kResourceExhausted || code == ErrorCode::kTimedOut ||
         code == ErrorCode::kSnapshotTooOld;
}

}  // namespace

FirstRowsView::FirstRowsView(const ViewPlan& plan, const ViewOptions& options)
    : memory_limit_bytes_(options.memory_limit_bytes),
      state_plan_(std::make_shared<const CompiledPlan>(plan.make_state_plan())),
      types_(get_output_types(state_plan_->source)),
      sort_keys_(plan.get_scan_plan().sort_keys),
      limit_(plan.get_scan_plan().limit.value()),
      first_slice_index_(plan.get_scan_plan().projections.size()),
      first_bound_index_(first_slice_index_ + plan.get_slice_filters().size()),
      executor_(state_plan_, memory_limit_bytes_) {}

Result<void> FirstRowsView::apply_steps(std::span<const ChangeStep* const> steps) {
  std::string key;
  for (const ChangeStep* step : steps) {
    for (const RowSign sign : {1, -1}) {
      for (const RowBlock& block : step->get_blocks(sign)) {
        RowBlockCursor cursor(block);
        RETURN_IF_ERROR(executor_.consume_blocks(cursor));
        const ColumnBatch rows = executor_.take_rows();
        for (uint32_t row = 0; row < rows.row_count; ++row) {
          key.clear();
          ByteWriter writer(key);
          for (size_t index = first_slice_index_; index < first_bound_index_; ++index) {
            write_value(writer, rows.columns[index].get_value(row));
          }
          const auto found = slices_by_key_.find(key);
          if (found != slices_by_key_.end()) {
            RETURN_IF_ERROR(apply_row(*found->second, rows, row, sign));
          }
        }
        evict_slices();
      }
    }
  }
  return {};
}

bool FirstRowsView::is_accepted(const ColumnBatch& source, uint32_t row,
                                std::span<const Bounds> accepted_values) const {
  for (size_t index = 0; index < accepted_values.size(); ++index) {
    if (!has_value_in(source.columns[first_bound_index_ + index], row, accepted_values[index])) {
      return false;
    }
  }
  return true;
}

Result<void> FirstRowsView::apply_row(Slice& slice, const ColumnBatch& source, uint32_t row,
                                      RowSign sign) {
  if (!is_accepted(source, row, slice.accepted_values)) return {};
  if (!slice.rows) {
    append_rows(source, {&row, 1}, sign > 0 ? slice.added_rows : slice.removed_rows);
  } else if (sign < 0) {
    return slice.rows->remove_row(source, row, sort_keys_);
  } else {
    const size_t stored_row_count = slice.rows->get_batch().row_count;
    slice.rows->add_row(source, row, sort_keys_, 2 * slice.depth);
    if (slice.rows->get_batch().row_count == stored_row_count) return {};
  }
  account_slice(slice);
  return {};
}

std::string FirstRowsView::encode_slice_key(const ViewPlan& plan) {
  std::string key;
  ByteWriter writer(key);
  for (const GroupKeyFilter& filter : plan.get_slice_filters()) {
    write_value(writer, view_value(filter.accepted_values.front()));
  }
  return key;
}

Result<ViewAnswer> FirstRowsView::answer_scan(const ViewPlan& plan) {
  std::string key = encode_slice_key(plan);
  std::vector<Bounds> accepted_values;
  for (const MovingBound& bound : plan.get_bounds()) {
    accepted_values.push_back(bound.get_accepted_values());
  }
  const auto found = slices_by_key_.find(key);
  const SliceList::iterator slice =
      found != slices_by_key_.end()
          ? found->second
          : slices_.emplace(slices_.end(), Slice{.key = std::move(key),
                                                 .depth = limit_ + limit_ / 2 + kSpareRowCount});
  slices_.splice(slices_.end(), slices_, slice);
  slices_by_key_.try_emplace(slice->key, slice);
  if (slice->rows &&
      std::ranges::equal(slice->accepted_values, accepted_values, &Bounds::contains_bounds)) {
    if (auto rows = read_slice(*slice, accepted_values)) return ViewAnswer{std::move(rows)};
    slice->depth = std::min(2 * slice->depth, kMaxDepth);
  }
  if (slice->load_id == 0) {
    load_slice(*slice, plan, std::move(accepted_values));
    slices_by_load_id_.emplace(slice->load_id, slice);
  }
  return ViewAnswer{.load_id = slice->load_id};
}

std::optional<ColumnBatch> FirstRowsView::read_slice(
    const Slice& slice, std::span<const Bounds> accepted_values) const {
  const ColumnBatch& source = slice.rows->get_batch();
  std::vector<uint32_t> rows;
  for (const uint32_t row : slice.rows->get_order()) {
    if (rows.size() == limit_) break;
    if (is_accepted(source, row, accepted_values)) rows.push_back(row);
  }
  if (rows.size() < limit_ && !slice.rows->is_complete()) return std::nullopt;
  ColumnBatch result = make_empty_batch(types_);
  append_rows(source, rows, result);
  result.columns.erase(result.columns.begin() + static_cast<ptrdiff_t>(first_slice_index_),
                       result.columns.end());
  return result;
}

void FirstRowsView::load_slice(Slice& slice, const ViewPlan& plan,
                               std::vector<Bounds> accepted_values) {
  slice.accepted_values = std::move(accepted_values);
  slice.rows.reset();
  slice.added_rows = slice.removed_rows = make_empty_batch(types_);
  // A value is loaded once, so building a clustered copy would only delay the first loads.
  slice.load_id = request_load({.filter = plan.get_scan_plan().filter,
                                .projections = state_plan_->source.projections,
                                .sort_keys = sort_keys_,
                                .limit = slice.depth,
                                .allows_scan_cache = false});
  account_slice(slice);
}

Result<void> FirstRowsView::finish_load(uint64_t load_id, Result<ColumnBatch> rows) {
  if (!rows && !is_overload_error(rows.error().code)) return std::unexpected(rows.error());
  const auto entry = slices_by_load_id_.extract(load_id);
  if (!entry) return {};
  if (!rows) {
    remove_slice(entry.mapped());
    return {};
  }
  Slice& slice = *entry.mapped();
  slice.load_id = 0;
  const bool is_complete = rows->row_count < slice.depth;
  slice.rows.emplace(rows->row_count == 0 ? make_empty_batch(types_) : *std::move(rows),
                     is_complete, sort_keys_);
  for (const RowSign sign : {1, -1}) {
    const ColumnBatch changes = std::exchange(sign > 0 ? slice.added_rows : slice.removed_rows, {});
    for (uint32_t row = 0; row < changes.row_count; ++row) {
      RETURN_IF_ERROR(apply_row(slice, changes, row, sign));
    }
  }
  account_slice(slice);
  evict_slices();
  return {};
}

void FirstRowsView::account_slice(Slice& slice) {
  const size_t size_bytes =
      sizeof(Slice) + slice.key.size() + (slice.rows ? slice.rows->get_size_bytes() : 0) +
      nyala::get_size_bytes(slice.added_rows) + nyala::get_size_bytes(slice.removed_rows);
  size_bytes_ += size_bytes - std::exchange(slice.size_bytes, size_bytes);
}

void FirstRowsView::remove_slice(SliceList::iterator slice) {
  size_bytes_ -= slice->size_bytes;
  slices_by_key_.erase(slice->key);
  slices_by_load_id_.erase(slice->load_id);
  slices_.erase(slice);
}

void FirstRowsView::evict_slices() {
  while (size_bytes_ > memory_limit_bytes_) remove_slice(slices_.begin());
}

}  // namespace nyala::exec
