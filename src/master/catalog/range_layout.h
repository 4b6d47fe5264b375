// How the hash space of a range is divided among its tablets. Pure and deterministic.
#pragma once

#include <ranges>

#include "common/data/partition.h"
#include "common/ids.h"
#include "master/catalog/catalog.pb.h"

namespace nyala {

/// Returns the IDs of the range's tablets, in the order of their hashes.
inline auto list_tablet_ids(const pb::RangeRecord& range) {
  return range.tablets() | std::views::transform([](const pb::RangeTablet& tablet) {
           return TabletId{tablet.tablet_id()};
         });
}

size_t count_tablets(const pb::TableRecord& table);

/// Requires that `bounds` are those of a range of `table`, or overlap none. An inserted range has
/// no tablets.
pb::RangeRecord& find_or_insert_range(pb::TableRecord& table, const pb::RangeBounds& bounds);

/// True if the layout of `tablet_count` tablets divides `tablet`. That layout halves the widest
/// subbuckets, the lowest first, so it is the same for all tables with one `bucket_count`.
bool is_divided_in_layout(const pb::RangeTablet& tablet, uint32_t bucket_count,
                          uint32_t tablet_count);

/// Gives a range without tablets that layout, with the IDs from first_tablet_id on.
void add_range_tablets(pb::RangeRecord& range, uint32_t bucket_count, uint32_t tablet_count);

/// Replaces each tablet by an empty one with the same partition and an ID from `next_id`.
void renumber_tablets(pb::RangeRecord& range, uint64_t& next_id);

/// Replaces the tablet with `parent_id` by its halves. Returns false if the range lacks it.
bool replace_split_tablet(pb::RangeRecord& range, TabletId parent_id, TabletId first_successor_id);

/// Like replace_split_tablet, for the parent and the successors of `adoption`.
bool replace_adopted_tablet(pb::RangeRecord& range, const pb::CatalogEntry::AdoptSplit& adoption);

}  // namespace nyala
