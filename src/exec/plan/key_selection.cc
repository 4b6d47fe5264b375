#include "exec/plan/key_selection.h"

#include <algorithm>
#include <ranges>

#include "exec/plan/key_constraints.h"

namespace nyala {
namespace {

using exec::ColumnInterval;
using exec::IntervalList;
using exec::KeyConjunction;

/// Bounds the cross products of a plan. Beyond it, shorter key prefixes are selected.
constexpr size_t kMaxCombinationCount = 1 << 16;
constexpr size_t kMaxCombinationBytes = 8 << 20;

size_t get_max_combination_count(const KeyConjunction& conjunction) {
  size_t key_bytes = 1;
  for (const IntervalList& list : conjunction) {
    size_t column_bytes = 0;
    for (const ColumnInterval& interval : list) {
      column_bytes = std::max(column_bytes, interval.range.lower.size());
    }
    key_bytes += column_bytes;
  }
  return std::min(kMaxCombinationCount, kMaxCombinationBytes / key_bytes);
}

bool is_product_allowed(size_t left_count, size_t right_count, size_t max_count) {
  return left_count == 1 || right_count == 1 || left_count * right_count <= max_count;
}

/// The encodings of the leading columns that a conjunction limits to single values.
struct Prefixes {
  std::vector<std::string> encodings{""};
  size_t column_count = 0;
};

Prefixes enumerate_prefixes(const KeyConjunction& conjunction, size_t max_column_count,
                            size_t max_count) {
  Prefixes prefixes;
  for (; prefixes.column_count < max_column_count; ++prefixes.column_count) {
    const IntervalList& points = conjunction[prefixes.column_count];
    if (!std::ranges::all_of(points, &ColumnInterval::is_point) ||
        !is_product_allowed(prefixes.encodings.size(), points.size(), max_count)) {
      break;
    }
    std::vector<std::string> extended;
    for (const std::string& prefix : prefixes.encodings) {
      for (const ColumnInterval& point : points) extended.push_back(prefix + point.range.lower);
    }
    prefixes.encodings = std::move(extended);
  }
  return prefixes;
}

/// Returns the ranges of `list`, or one that covers them if they are too many to combine.
std::vector<KeyRange> list_ranges(const IntervalList& list, size_t prefix_count, size_t max_count) {
  if (!is_product_allowed(prefix_count, list.size(), max_count)) {
    return {{list.front().range.lower, list.back().range.upper}};
  }
  std::vector<KeyRange> ranges;
  for (const ColumnInterval& interval : list) ranges.push_back(interval.range);
  return ranges;
}

template <class T>
void sort_and_deduplicate(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

std::vector<KeyRange> merge_ranges(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::lower);
  std::vector<KeyRange> merged;
  for (KeyRange& range : ranges) {
    if (merged.empty() || (!merged.back().upper.empty() && merged.back().upper < range.lower)) {
      merged.push_back(std::move(range));
    } else if (range.upper.empty() || !merged.back().contains_key(range.upper)) {
      merged.back().upper = std::move(range.upper);
    }
  }
  return merged;
}

}  // namespace

KeySelection derive_key_selection(const ScanPlan& plan, const Schema& schema) {
  if (plan.keys) return {.keys = plan.keys};
  const std::vector<KeyConjunction> conjunctions =
      exec::derive_key_conjunctions(plan.filter, schema);
  std::vector<std::string> keys;
  std::vector<KeyRange> ranges;
  for (const KeyConjunction& conjunction : conjunctions) {
    const size_t max_count = get_max_combination_count(conjunction) / conjunctions.size();
    Prefixes prefixes = enumerate_prefixes(conjunction, conjunction.size(), max_count);
    if (prefixes.column_count == conjunction.size()) {
      std::ranges::move(prefixes.encodings, std::back_inserter(keys));
      continue;
    }
    for (const KeyRange& range :
         list_ranges(conjunction[prefixes.column_count], prefixes.encodings.size(), max_count)) {
      for (const std::string& prefix : prefixes.encodings) {
        ranges.push_back({prefix + range.lower, range.upper.empty() ? get_prefix_successor(prefix)
                                                                    : prefix + range.upper});
      }
    }
  }
  if (ranges.empty()) {
    sort_and_deduplicate(keys);
    return {.keys = std::move(keys)};
  }
  for (const std::string& key : keys) ranges.push_back({key, get_prefix_successor(key)});
  return {.ranges = merge_ranges(std::move(ranges))};
}

PartitionPruner::PartitionPruner(const ScanPlan& plan, const Schema& schema,
                                 const PartitionSchema& partition_schema) {
  const std::vector<Type> key_types = schema.get_key_types();
  std::vector<KeyConjunction> conjunctions;
  if (plan.keys) {
    for (const std::string& key : *plan.keys) {
      const auto [hash, value] = get_partition_key(partition_schema, key_types, key);
      hashed_ranges_.push_back({hash, {std::string(value), get_prefix_successor(value)}});
    }
  } else {
    conjunctions = exec::derive_key_conjunctions(plan.filter, schema);
  }
  const IntervalList unconstrained(1);
  for (const KeyConjunction& conjunction : conjunctions) {
    const size_t max_count = get_max_combination_count(conjunction) / conjunctions.size();
    const Prefixes prefixes =
        enumerate_prefixes(conjunction, partition_schema.hash_column_count, max_count);
    std::vector<HashPosition> hashes;
    if (prefixes.column_count == partition_schema.hash_column_count) {
      for (const std::string& prefix : prefixes.encodings) {
        hashes.push_back(find_hash_position(partition_schema, key_types, prefix).value());
      }
      sort_and_deduplicate(hashes);
    }
    const std::optional<uint32_t> range_index = partition_schema.range_key_index;
    for (const KeyRange& range : list_ranges(
             range_index ? conjunction[*range_index] : unconstrained, hashes.size(), max_count)) {
      if (hashes.empty()) ranges_of_every_bucket_.push_back(range);
      for (const HashPosition hash : hashes) hashed_ranges_.push_back({hash, range});
    }
  }
  std::ranges::sort(hashed_ranges_, {}, &HashedRange::hash);
  ranges_of_every_bucket_ = merge_ranges(std::move(ranges_of_every_bucket_));
}

bool PartitionPruner::can_match_partition(const Partition& partition) const {
  const auto is_overlapping = [&](const KeyRange& range) {
    return exec::intersect_ranges(range, partition.range).has_value();
  };
  const HashPosition first{partition.bucket, partition.subbucket.get_first_offset()};
  const HashPosition last{partition.bucket, partition.subbucket.get_last_offset()};
  return std::ranges::any_of(ranges_of_every_bucket_, is_overlapping) ||
         std::ranges::any_of(
             std::ranges::lower_bound(hashed_ranges_, first, {}, &HashedRange::hash),
             std::ranges::upper_bound(hashed_ranges_, last, {}, &HashedRange::hash), is_overlapping,
             &HashedRange::range);
}

std::optional<std::vector<HashPosition>> PartitionPruner::find_hash_positions() const {
  if (!ranges_of_every_bucket_.empty()) return std::nullopt;
  std::vector hashes(std::from_range, hashed_ranges_ | std::views::transform(&HashedRange::hash));
  sort_and_deduplicate(hashes);
  return hashes;
}

}  // namespace nyala
