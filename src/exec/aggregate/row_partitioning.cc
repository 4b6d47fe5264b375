#include "exec/aggregate/row_partitioning.h"

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

bool has_few_combinations(std::span<Operand> keys, const RowSet& rows, size_t max_count) {
  UInt128 combination_count = 1;
  // Dictionaries come first, since their size is known without a pass over the rows.
  for (const Layout layout : {Layout::kDictionary, Layout::kIntegers}) {
    for (Operand& key : keys) {
      if (key.layout != Layout::kDictionary && key.layout != Layout::kIntegers) return false;
      if (key.layout != layout) continue;
      if (layout == Layout::kIntegers && estimate_bounds(key).get_span() > 1) {
        const Bounds bounds = find_bounds(key, find_valid_rows(key, rows));
        if (!bounds.is_empty()) key.known_bounds = bounds;
      }
      combination_count *=
          UInt128{estimate_bounds(key).get_span()} + (key.null_bitmap != nullptr ? 2 : 1);
      if (combination_count > max_count) return false;
    }
  }
  return true;
}

/// Appends the parts of `parent`. That may be an element of `partitions`, which must not
/// reallocate.
void split_partition(const Operand& key, Bounds bounds, const RowPartition& parent,
                     std::vector<RowPartition>& partitions) {
  const auto add_partition = [&](const RowSet& rows, auto restrict_rows) {
    RowPartition& partition = partitions.emplace_back(rows);
    restrict_rows(partition.rows);
    partition.row_count = partition.rows.count_rows();
    if (partition.row_count == 0) partitions.pop_back();
  };
  if (key.null_bitmap != nullptr) {
    add_partition(parent.rows, [&](RowSet& rows) { rows.keep_rows(key.null_bitmap); });
  }
  const RowSet valid_rows = find_valid_rows(key, parent.rows);
  for (uint64_t offset = 0; offset <= bounds.get_span(); ++offset) {
    const int64_t value = bounds.min + static_cast<int64_t>(offset);
    add_partition(valid_rows, [&](RowSet& rows) { keep_within_bounds(key, {value, value}, rows); });
  }
}

}  // namespace

void partition_rows(std::span<Operand> keys, const RowSet& rows, size_t max_count,
                    std::vector<RowPartition>& partitions, ScratchArena& arena) {
  partitions.clear();
  if (!has_few_combinations(keys, rows, max_count)) return;
  partitions.reserve(2 * max_count + 1);
  partitions.emplace_back(rows, rows.count_rows());
  for (Operand key : keys) {
    const Bounds bounds = estimate_bounds(key);
    if (key.width > 1 && bounds.get_span() > 1) {
      const PackedOutput narrow = allocate_packed(bounds, 1, rows.get_batch_size(), arena);
      convert_integers(key, rows.get_batch_size(), narrow);
      key = {.width = narrow.width,
             .base = narrow.base,
             .data = narrow.data,
             .null_bitmap = key.null_bitmap};
    }
    const size_t parent_count = partitions.size();
    for (size_t index = 0; index < parent_count; ++index) {
      split_partition(key, bounds, partitions[index], partitions);
    }
    partitions.erase(partitions.begin(), partitions.begin() + static_cast<ptrdiff_t>(parent_count));
  }
}

}  // namespace nyala::exec
