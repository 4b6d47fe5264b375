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
/// reallocate. `key` has width 1, unless it is constant or `bounds` are one value.
void split_partition(const Operand& key, Bounds bounds, const RowPartition& parent,
                     std::vector<RowPartition>& partitions) {
  const size_t first_index = partitions.size();
  RowPartition valid = parent;
  if (key.null_bitmap != nullptr) {
    valid.rows.remove_rows(key.null_bitmap);
    valid.row_count = valid.rows.count_rows();
    partitions.emplace_back(subtract_rows(parent.rows, valid.rows),
                            parent.row_count - valid.row_count);
  }
  if (key.is_constant() || bounds.get_span() == 0) {
    partitions.push_back(valid);
  } else {
    const size_t value_count = bounds.get_span() + 1;
    partitions.resize(partitions.size() + value_count);
    split_rows(key, bounds.min, valid.rows, std::span(partitions).last(value_count));
  }
  // The order does not matter, and a move copies a whole bitmap.
  for (size_t index = partitions.size(); index-- > first_index;) {
    if (partitions[index].row_count != 0) continue;
    if (index + 1 != partitions.size()) partitions[index] = partitions.back();
    partitions.pop_back();
  }
}

}  // namespace

void partition_rows(std::span<Operand> keys, const RowSet& rows, size_t max_count,
                    std::vector<RowPartition>& partitions, ScratchArena& arena) {
  partitions.clear();
  if (!has_few_combinations(keys, rows, max_count)) return;
  partitions.reserve(2 * max_count + 1);
  const RowPartition whole(rows, rows.count_rows());
  if (keys.empty()) partitions.push_back(whole);
  for (Operand key : keys) {
    const Bounds bounds = estimate_bounds(key);
    if (key.width > 1 && bounds.get_span() != 0) {
      const PackedOutput narrow{arena.allocate_bytes(rows.get_batch_size()), 1, bounds.min};
      convert_integers(key, rows.get_batch_size(), narrow);
      key = {.width = 1, .base = narrow.base, .data = narrow.data, .null_bitmap = key.null_bitmap};
    }
    const size_t parent_count = partitions.size();
    if (parent_count == 0) split_partition(key, bounds, whole, partitions);
    for (size_t index = 0; index < parent_count; ++index) {
      split_partition(key, bounds, partitions[index], partitions);
    }
    partitions.erase(partitions.begin(), partitions.begin() + static_cast<ptrdiff_t>(parent_count));
  }
}

bool PartitionGroupCache::try_find_groups(std::span<const Operand> keys,
                                          std::span<RowPartition> partitions) {
  domains_.resize(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand& key = keys[index];
    const bool has_dictionary = key.layout == Layout::kDictionary;
    const Bounds bounds = estimate_bounds(key);
    const KeyDomain domain{has_dictionary ? key.dictionary.id : 0, bounds.min, bounds.get_span(),
                           key.null_bitmap != nullptr};
    if (std::exchange(domains_[index], domain) != domain ||
        (has_dictionary && key.dictionary.id == 0)) {
      clear_groups();
    }
  }
  bool are_all_known = true;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const size_t row = partitions[index].rows.find_first_row();
    uint64_t combination = 0;
    for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
      const Operand& key = keys[key_index];
      const KeyDomain& domain = domains_[key_index];
      const uint64_t digit = key.is_null(row) ? domain.span + 1 : key.get_integer(row) - domain.min;
      combination = combination * (domain.span + (domain.has_nulls ? 2 : 1)) + digit;
    }
    combinations_[index] = static_cast<uint8_t>(combination);
    partitions[index].group = groups_[combination];
    are_all_known &= partitions[index].group != 0;
  }
  return are_all_known;
}

void PartitionGroupCache::add_groups(std::span<const RowPartition> partitions) {
  for (size_t index = 0; index < partitions.size(); ++index) {
    groups_[combinations_[index]] = partitions[index].group;
  }
}

}  // namespace nyala::exec
