// How recovered masters record the tablets that only the lost catalog changes have listed. See
// master/membership/unlisted_tablets.h.
#include <algorithm>

#include "master/catalog/catalog.h"
#include "master/catalog/catalog_features.h"
#include "master/catalog/removed_producers.h"
#include "master/catalog/table_change.h"

namespace nyala {
namespace {

/// Its version only bounds those of the adopted tablets from below.
void add_lowest_initial_table(pb::TableRecord& table) {
  write_schema_version(*(*table.add_initial_tables() = table.definition()).mutable_schema(), 1);
}

/// Returns the key ranges that no range of `table` covers.
std::vector<pb::RangeBounds> list_range_gaps(const pb::TableRecord& table) {
  std::vector<pb::RangeBounds> gaps;
  pb::RangeBounds gap;
  for (const pb::RangeRecord& range : table.ranges()) {
    gap.set_upper(range.bounds().lower());
    if (gap.lower() != gap.upper()) gaps.push_back(gap);
    if (range.bounds().upper().empty()) return gaps;
    gap.set_lower(range.bounds().upper());
  }
  gap.clear_upper();
  gaps.push_back(gap);
  return gaps;
}

}  // namespace

void Catalog::update_adoptions(const pb::CatalogEntry::UpdateCluster& entry) {
  for (const pb::CatalogEntry::AdoptTable& adoption : entry.adopted_tables())
    adopt_table(adoption, entry.timestamp());
  for (const pb::TabletRecord& tablet : entry.adopted_dropped_tablets()) {
    if (!skipped_ids_.contains_id(tablet.tablet_id())) continue;
    adopt_tablet(tablet, {tablet.table_id()}).set_is_dropped(true);
    dropped_tablet_ids_.insert({tablet.tablet_id()});
    ++unfenced_counts_[{tablet.table_id()}];
  }
  if (const auto server = servers_.find({entry.checked_server_id()}); server != servers_.end())
    server->second.set_checked_next_id(entry.checked_next_id());
  if (!entry.has_lost_changes()) return;
  for (pb::TableRecord& table : tables_ | std::views::values) {
    if (table.lost_versions().empty()) continue;
    const Timestamp now{std::max(entry.timestamp(), table.definition().change_timestamp())};
    for (const pb::RangeBounds& gap : list_range_gaps(table))
      add_lost_range(*table.mutable_removed_producers(), gap, {next_id_ - 1}, now);
  }
}

pb::TabletRecord& Catalog::adopt_tablet(const pb::TabletRecord& tablet, TableId table_id) {
  skipped_ids_.remove_id(tablet.tablet_id());
  pb::TabletRecord& record = tablets_[{tablet.tablet_id()}] = tablet;
  record.set_table_id(table_id.value);
  return record;
}

void Catalog::adopt_table(const pb::CatalogEntry::AdoptTable& adoption, uint64_t timestamp) {
  const auto is_skipped = [this](const pb::TabletRecord& tablet) {
    return skipped_ids_.contains_id(tablet.tablet_id());
  };
  TableId table_id{adoption.table_id()};
  // DDL can precede this entry in the log without preceding its plan.
  if ((table_id && !tables_.contains(table_id)) ||
      !std::ranges::all_of(adoption.tablets(), is_skipped)) {
    return;
  }
  if (adoption.has_creation()) {
    if (!change_tables(adoption.creation())) return;
    table_id = table_ids_.at(adoption.creation().request().changes(0).table_name());
  } else if (get_schema_version(tables_.at(table_id).definition()) != adoption.expected_version()) {
    return;
  }
  pb::TableRecord& table = tables_.at(table_id);
  pb::TableDefinition& definition = *table.mutable_definition();
  definition.mutable_partition_schema()->set_bucket_count(adoption.bucket_count());
  add_lowest_initial_table(table);
  definition.set_schema(adoption.schema());
  record_lost_changes(table);
  definition.set_min_write_version(get_schema_version(definition));
  definition.set_change_timestamp(std::max(definition.change_timestamp(), timestamp));
  reject_snapshots_through(definition, timestamp);
  for (const pb::RangeRecord& adopted : adoption.ranges()) {
    pb::RangeRecord& range = find_or_insert_range(table, adopted.bounds());
    clear_adopting_range(table, range);
    *range.mutable_tablets() = adopted.tablets();
    range.set_first_tablet_id(adopted.tablets(0).origin_id());
    // The lost changes have saved the records of the tablets that these have replaced.
    if (!adoption.has_creation()) {
      add_lost_range(*table.mutable_removed_producers(), adopted.bounds(),
                     {range.first_tablet_id() - 1}, {timestamp});
    }
  }
  compact_initial_tables(table);
  for (const pb::TabletRecord& tablet : adoption.tablets()) adopt_tablet(tablet, table_id);
}

void Catalog::clear_adopting_range(pb::TableRecord& table, pb::RangeRecord& range) {
  for (const TabletId tablet_id : list_tablet_ids(range)) {
    for (const TabletId successor_id : list_successor_ids(tablets_.at(tablet_id)))
      erase_tablet(successor_id);
    erase_tablet(tablet_id);
  }
  range.set_initial_table_index(table.initial_tables_size() - 1);
  range.set_is_adopted(true);
}

void Catalog::restore_former_table(const pb::CatalogEntry::AbandonServers::FormerTable& former) {
  const auto is_kept = [this](const pb::TabletRecord& tablet) {
    const auto entry = tablets_.find({tablet.tablet_id()});
    return entry != tablets_.end() && entry->second.first_successor_id() == 0 &&
           std::ranges::contains(entry->second.keeper_ids(),
                                 tablet.membership().members(0).server_id());
  };
  const auto rewritten = tables_.find({former.table_id()});
  if (rewritten == tables_.end() || !rewritten->second.has_before_rewrite() ||
      !std::ranges::all_of(former.tablets(), is_kept) || !change_tables(former.creation())) {
    return;
  }
  const pb::TableRecord source = std::exchange(*rewritten->second.mutable_before_rewrite(), {});
  rewritten->second.clear_before_rewrite();
  const TableId table_id = table_ids_.at(former.creation().request().changes(0).table_name());
  pb::TableRecord& table = tables_.at(table_id);
  add_lowest_initial_table(table);
  pb::TableDefinition& definition = *table.mutable_definition();
  write_schema_version(*definition.mutable_schema(), get_schema_version(source.definition()) + 1);
  definition.set_min_write_version(get_schema_version(definition));
  definition.set_change_timestamp(former.creation().timestamp());
  reject_snapshots_through(definition, former.creation().timestamp());
  for (const pb::TabletRecord& halves : former.tablets()) {
    pb::TabletRecord& parent = tablets_.at({halves.tablet_id()});
    parent.clear_keeper_ids();
    parent.add_keeper_ids(halves.membership().members(0).server_id());
    parent.set_first_successor_id(std::exchange(next_id_, next_id_ + 2));
    for (const TabletId successor_id : list_successor_ids(parent)) {
      pb::TabletRecord& successor = tablets_[successor_id] = halves;
      successor.set_tablet_id(successor_id.value);
      successor.set_table_id(table_id.value);
    }
  }
  for (auto [range, source_range] : std::views::zip(*table.mutable_ranges(), source.ranges())) {
    clear_adopting_range(table, range);
    *range.mutable_tablets() = source_range.tablets();
    for (const TabletId parent_id : list_tablet_ids(source_range))
      replace_split_tablet(range, parent_id, {tablets_.at(parent_id).first_successor_id()});
  }
}

void Catalog::skip_staged_replacements() {
  if (!is_feature_enabled(kTabletAdoptionFeature)) return;
  std::erase_if(staged_table_ids_, [this](TableId table_id) {
    const pb::TableRecord& table = tables_.at(table_id);
    if (table.definition().original_table_id() == 0 && table.truncated_table_id() == 0)
      return false;
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const TabletId tablet_id : list_tablet_ids(range)) {
        erase_tablet(tablet_id);
        skipped_ids_.add_range(tablet_id.value, tablet_id.value + 1);
      }
    }
    tables_.erase(table_id);
    return true;
  });
}

void Catalog::replace_unreported_tablet(TabletId tablet_id) {
  const auto entry = tablets_.find(tablet_id);
  if (entry == tablets_.end() || entry->second.is_dropped() || entry->second.has_membership())
    return;
  pb::TabletRecord tablet = std::move(entry->second);
  erase_tablet(tablet_id);
  tablet.set_tablet_id(next_id_++);
  for (pb::RangeRecord& range : *tables_.at({tablet.table_id()}).mutable_ranges()) {
    for (pb::RangeTablet& listed : *range.mutable_tablets()) {
      if (listed.tablet_id() != tablet_id.value) continue;
      listed.set_tablet_id(tablet.tablet_id());
      listed.set_origin_id(tablet.tablet_id());
    }
  }
  tablets_[{tablet.tablet_id()}] = tablet;
}

}  // namespace nyala
