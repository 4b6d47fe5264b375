#include "master/catalog/range_layout.h"

#include <algorithm>

namespace nyala {
namespace {

pb::RangeTablet make_half(pb::RangeTablet tablet, uint32_t half_index) {
  tablet.set_subbucket(Subbucket{tablet.subbucket()}.get_half(half_index).node);
  return tablet;
}

void add_divided_tablets(pb::RangeRecord& range, const pb::RangeTablet& tablet,
                         uint32_t bucket_count, uint32_t tablet_count) {
  if (!is_divided_in_layout(tablet, bucket_count, tablet_count)) {
    *range.add_tablets() = tablet;
    return;
  }
  add_divided_tablets(range, make_half(tablet, 0), bucket_count, tablet_count);
  add_divided_tablets(range, make_half(tablet, 1), bucket_count, tablet_count);
}

}  // namespace

size_t count_tablets(const pb::TableRecord& table) {
  size_t tablet_count = 0;
  for (const pb::RangeRecord& range : table.ranges()) tablet_count += range.tablets_size();
  return tablet_count;
}

pb::RangeRecord& find_or_insert_range(pb::TableRecord& table, const pb::RangeBounds& bounds) {
  auto& ranges = *table.mutable_ranges();
  const auto get_lower = [](const pb::RangeRecord& range) {
    return std::string_view(range.bounds().lower());
  };
  const auto index = static_cast<int>(
      std::ranges::lower_bound(ranges, bounds.lower(), {}, get_lower) - ranges.begin());
  if (index == ranges.size() || get_lower(ranges[index]) != bounds.lower()) {
    *ranges.Add()->mutable_bounds() = bounds;
    std::rotate(ranges.pointer_begin() + index, ranges.pointer_end() - 1, ranges.pointer_end());
  }
  return ranges[index];
}

bool is_divided_in_layout(const pb::RangeTablet& tablet, uint32_t bucket_count,
                          uint32_t tablet_count) {
  const Subbucket subbucket{tablet.subbucket()};
  const uint64_t width_count = uint64_t{1} << subbucket.get_depth();
  const uint64_t index_in_depth =
      tablet.bucket() * width_count + (subbucket.node + 1 - width_count);
  // Each split adds one tablet, and those of the lower depths and indexes come first.
  return bucket_count * width_count + index_in_depth < tablet_count;
}

void add_range_tablets(pb::RangeRecord& range, uint32_t bucket_count, uint32_t tablet_count) {
  for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
    pb::RangeTablet tablet;
    tablet.set_bucket(bucket);
    add_divided_tablets(range, tablet, bucket_count, tablet_count);
  }
  uint64_t next_id = range.first_tablet_id();
  renumber_tablets(range, next_id);
}

void renumber_tablets(pb::RangeRecord& range, uint64_t& next_id) {
  range.set_first_tablet_id(next_id);
  for (pb::RangeTablet& tablet : *range.mutable_tablets()) {
    tablet.set_tablet_id(next_id);
    tablet.set_origin_id(next_id++);
  }
}

bool replace_split_tablet(pb::RangeRecord& range, TabletId parent_id, TabletId first_successor_id) {
  auto& tablets = *range.mutable_tablets();
  const auto parent = std::ranges::find(tablets, parent_id.value, &pb::RangeTablet::tablet_id);
  if (parent == tablets.end()) return false;
  const auto index = static_cast<int>(parent - tablets.begin());
  tablets.Add(make_half(tablets[index], 1));
  std::rotate(tablets.pointer_begin() + index + 1, tablets.pointer_end() - 1,
              tablets.pointer_end());
  tablets[index] = make_half(tablets[index], 0);
  tablets[index].set_tablet_id(first_successor_id.value);
  tablets[index + 1].set_tablet_id(first_successor_id.value + 1);
  return true;
}

bool replace_adopted_tablet(pb::RangeRecord& range, const pb::CatalogEntry::AdoptSplit& adoption) {
  if (!std::ranges::contains(range.tablets(), adoption.parent_id(), &pb::RangeTablet::tablet_id))
    return false;
  for (pb::RangeTablet& listed : std::exchange(*range.mutable_tablets(), {})) {
    if (listed.tablet_id() != adoption.parent_id()) {
      *range.add_tablets() = listed;
      continue;
    }
    for (const auto& successor : adoption.successors()) {
      listed.set_tablet_id(successor.tablet_id());
      listed.set_subbucket(successor.subbucket());
      *range.add_tablets() = listed;
    }
  }
  return true;
}

}  // namespace nyala
