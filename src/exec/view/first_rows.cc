#include "exec/view/first_rows.h"

#include <algorithm>
#include <numeric>

#include "common/data/value_identity.h"
#include "exec/expression/scalar_operations.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

std::weak_ordering compare_keys(const SortKey& key, const ValueView& left, const ValueView& right) {
  if (is_null(left) || is_null(right)) {
    return key.has_nulls_first ? is_null(right) <=> is_null(left)
                               : is_null(left) <=> is_null(right);
  }
  return key.is_descending ? compare_values(right, left) : compare_values(left, right);
}

/// Compares a row with the one that has `ValueView get_value(size_t key_index)`.
template <class GetValue>
std::weak_ordering compare_row(const ColumnBatch& batch, uint32_t row,
                               std::span<const SortKey> sort_keys, GetValue get_value) {
  for (size_t index = 0; index < sort_keys.size(); ++index) {
    const SortKey& key = sort_keys[index];
    const std::weak_ordering order =
        compare_keys(key, batch.columns[key.output_index].get_value(row), get_value(index));
    if (order != 0) return order;
  }
  return std::weak_ordering::equivalent;
}

}  // namespace

FirstRows::FirstRows(ColumnBatch sorted_rows, bool is_complete, std::span<const SortKey> sort_keys)
    : rows_(std::move(sorted_rows)), order_(rows_.row_count) {
  std::ranges::iota(order_, 0);
  if (!is_complete) lower_threshold(order_.size() - 1, sort_keys);
}

bool FirstRows::precedes_threshold(const ColumnBatch& source, uint32_t row,
                                   std::span<const SortKey> sort_keys) const {
  return is_complete() || compare_row(source, row, sort_keys, [&](size_t index) {
                            return view_value(threshold_[index]);
                          }) < 0;
}

std::vector<uint32_t>::iterator FirstRows::find_position(const ColumnBatch& source, uint32_t row,
                                                         std::span<const SortKey> sort_keys) {
  return std::ranges::partition_point(order_, [&](uint32_t held_row) {
    return compare_row(rows_, held_row, sort_keys, [&](size_t index) {
             return source.columns[sort_keys[index].output_index].get_value(row);
           }) < 0;
  });
}

void FirstRows::lower_threshold(size_t position, std::span<const SortKey> sort_keys) {
  const uint32_t row = order_[position];
  threshold_.clear();
  for (const SortKey& key : sort_keys) {
    threshold_.push_back(copy_value(rows_.columns[key.output_index].get_value(row)));
  }
  order_.erase(find_position(rows_, row, sort_keys), order_.end());
}

void FirstRows::add_row(const ColumnBatch& source, uint32_t row, std::span<const SortKey> sort_keys,
                        size_t max_row_count) {
  if (!precedes_threshold(source, row, sort_keys)) return;
  order_.insert(find_position(source, row, sort_keys), static_cast<uint32_t>(rows_.row_count));
  append_rows(source, {&row, 1}, rows_);
  if (order_.size() > max_row_count) lower_threshold(max_row_count / 2, sort_keys);
  if (rows_.row_count > 2 * order_.size()) discard_removed_rows();
}

Result<void> FirstRows::remove_row(const ColumnBatch& source, uint32_t row,
                                   std::span<const SortKey> sort_keys) {
  if (!precedes_threshold(source, row, sort_keys)) return {};
  const auto found =
      std::find_if(find_position(source, row, sort_keys), order_.end(), [&](uint32_t held_row) {
        return std::ranges::equal(
            rows_.columns, source.columns, [&](const Column& held, const Column& removed) {
              return is_same_value(held.get_value(held_row), removed.get_value(row));
            });
      });
  if (found == order_.end()) {
    return make_error(ErrorCode::kUnavailable, "a view lacks a row that was removed");
  }
  order_.erase(found);
  return {};
}

void FirstRows::discard_removed_rows() {
  ColumnBatch rows;
  for (const Column& column : rows_.columns) rows.columns.emplace_back(column.get_type());
  append_rows(rows_, order_, rows);
  rows_ = std::move(rows);
  std::ranges::iota(order_, 0);
}

size_t FirstRows::get_size_bytes() const {
  // The arrays of a batch grow by doubling.
  return 2 * nyala::get_size_bytes(rows_) + rows_.columns.size() * sizeof(Column) +
         order_.capacity() * sizeof(uint32_t) + threshold_.capacity() * sizeof(Value);
}

}  // namespace nyala::exec
