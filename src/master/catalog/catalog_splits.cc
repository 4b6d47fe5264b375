// The catalog's record of each split. docs/internals/splits.md describes the protocol.
#include <algorithm>

#include "common/limits.h"
#include "master/catalog/catalog.h"

namespace nyala {
namespace {

void mark_split(pb::TabletRecord& parent) {
  parent.set_is_split(true);
  parent.set_is_dropped(true);
  parent.set_is_fenced(true);
}

}  // namespace

void Catalog::update_splits(const pb::CatalogEntry::UpdateCluster& entry) {
  const auto find_listed_tablet = [this](uint64_t tablet_id) -> pb::TabletRecord* {
    const auto tablet = tablets_.find({tablet_id});
    return tablet == tablets_.end() || tablet->second.is_dropped() ? nullptr : &tablet->second;
  };
  for (const pb::CatalogEntry::ExpandTable& expansion : entry.expansions()) {
    const auto table = tables_.find({expansion.table_id()});
    if (table == tables_.end() || !table->second.definition().is_small()) continue;
    table->second.mutable_definition()->clear_is_small();
    table->second.mutable_definition()->set_min_tablet_count(expansion.tablet_count());
  }
  for (const uint64_t tablet_id : entry.retired_skipped_ids()) skipped_ids_.remove_id(tablet_id);
  for (const pb::CatalogEntry::AdoptSplit& adoption : entry.adopted_splits()) {
    if (pb::TabletRecord* parent = find_listed_tablet(adoption.parent_id()))
      adopt_split(*parent, adoption);
  }
  for (const uint64_t tablet_id : entry.completed_split_ids()) {
    pb::TabletRecord* parent = find_listed_tablet(tablet_id);
    if (parent != nullptr && parent->first_successor_id() != 0) complete_split(*parent);
  }
  for (const uint64_t tablet_id : entry.cancelled_split_ids()) {
    pb::TabletRecord* parent = find_listed_tablet(tablet_id);
    // A later plan has the recorded membership, under which it can still take effect.
    if (parent == nullptr || parent->split_membership_index() == parent->membership().index())
      continue;
    for (const TabletId successor_id : list_successor_ids(*parent)) erase_tablet(successor_id);
    parent->clear_first_successor_id();
    parent->clear_split_membership_index();
  }
  for (const uint64_t tablet_id : entry.planned_split_ids()) {
    pb::TabletRecord* parent = find_listed_tablet(tablet_id);
    if (parent != nullptr && parent->first_successor_id() == 0 &&
        tablets_.size() + 2 <= kMaxTabletsPerCluster) {
      plan_split(*parent);
    }
  }
  // The splits wait for this epoch, with which the timestamp tablet logs the masters' positions. So
  // images from before the plans are detected, and do not allocate the successors' IDs again.
  if (!entry.planned_split_ids().empty()) extend_fence({});
}

void Catalog::plan_split(pb::TabletRecord& parent) {
  parent.set_first_successor_id(next_id_);
  parent.set_split_membership_index(parent.membership().index());
  next_id_ += 2;
  for (const TabletId successor_id : list_successor_ids(parent)) {
    pb::TabletRecord& successor = tablets_[successor_id];
    successor.set_tablet_id(successor_id.value);
    successor.set_table_id(parent.table_id());
    successor.set_parent_id(parent.tablet_id());
    *successor.mutable_membership() = parent.membership();
    successor.mutable_membership()->clear_index();
  }
}

void Catalog::complete_split(pb::TabletRecord& parent) {
  for (pb::RangeRecord& range : *tables_.at({parent.table_id()}).mutable_ranges()) {
    if (!replace_split_tablet(range, {parent.tablet_id()}, {parent.first_successor_id()})) continue;
    parent.set_range_id(range.first_tablet_id());
    break;
  }
  for (const TabletId successor_id : list_successor_ids(parent))
    tablets_.at(successor_id).clear_parent_id();
  mark_split(parent);
  dropped_tablet_ids_.insert({parent.tablet_id()});
}

void Catalog::adopt_split(pb::TabletRecord& parent, const pb::CatalogEntry::AdoptSplit& adoption) {
  const auto is_adoptable = [&](const pb::CatalogEntry::AdoptSplit::Successor& successor) {
    return skipped_ids_.contains_id(successor.tablet_id()) ||
           std::ranges::contains(list_successor_ids(parent), TabletId{successor.tablet_id()});
  };
  if (!std::ranges::all_of(adoption.successors(), is_adoptable)) return;
  for (pb::RangeRecord& range : *tables_.at({parent.table_id()}).mutable_ranges()) {
    if (!replace_adopted_tablet(range, adoption)) continue;
    parent.set_range_id(range.first_tablet_id());
    break;
  }
  // A planned successor that is not adopted has been split too, or its plan was cancelled.
  for (const TabletId successor_id : list_successor_ids(parent)) erase_tablet(successor_id);
  parent.clear_first_successor_id();
  for (const auto& successor : adoption.successors()) {
    skipped_ids_.remove_id(successor.tablet_id());
    pb::TabletRecord& tablet = tablets_[{successor.tablet_id()}];
    tablet.set_tablet_id(successor.tablet_id());
    tablet.set_table_id(parent.table_id());
    *tablet.mutable_membership() = successor.membership();
    tablet.set_recovery_epoch(successor.recovery_epoch());
  }
  mark_split(parent);
  dropped_tablet_ids_.insert({parent.tablet_id()});
}

}  // namespace nyala
