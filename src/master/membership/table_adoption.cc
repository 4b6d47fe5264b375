#include "master/membership/table_adoption.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

/// The tablets of one range, by bucket and Subbucket::node.
using RangeTablets = std::map<std::pair<uint32_t, uint32_t>, TabletId>;
/// By the lower and the upper bound.
using TableTablets = std::map<std::pair<std::string, std::string>, RangeTablets>;

/// Appends the `tablets` that partition `subbucket`. Returns false if a part has none.
bool add_covering_tablets(const ClusterView& view, const RangeTablets& tablets, uint32_t bucket,
                          Subbucket subbucket, pb::RangeRecord& range) {
  const auto tablet = tablets.find({bucket, subbucket.node});
  if (tablet == tablets.end()) {
    return subbucket.get_depth() < Subbucket::kMaxDepth &&
           add_covering_tablets(view, tablets, bucket, subbucket.get_half(0), range) &&
           add_covering_tablets(view, tablets, bucket, subbucket.get_half(1), range);
  }
  const TabletId origin_id = view.get_tablet(tablet->second).origin.value_or({}).tablet_id;
  pb::RangeTablet& listed = *range.add_tablets();
  listed.set_tablet_id(tablet->second.value);
  listed.set_origin_id(origin_id ? origin_id.value : listed.tablet_id());
  listed.set_bucket(bucket);
  listed.set_subbucket(subbucket.node);
  return true;
}

/// Returns `previous` with the defaults of `stored`, unless its columns cannot have those values.
std::optional<Schema> revert_schema(const Schema& stored, Schema previous) {
  if (stored.key_columns != previous.key_columns ||
      stored.version_column != previous.version_column ||
      stored.tombstone_retention != previous.tombstone_retention) {
    return std::nullopt;
  }
  for (ColumnSchema& column : previous.columns) {
    const ColumnSchema* other = stored.find_column(column.id);
    if (other == nullptr || other->type != column.type || other->is_nullable > column.is_nullable)
      return std::nullopt;
    column.default_value = other->default_value;
  }
  return previous;
}

pb::CatalogEntry::ChangeTables make_creation(const pb::TableRecord& table,
                                             const pb::TableDefinition& stored, TabletId first_id,
                                             const TableTablets& tablets) {
  pb::CatalogEntry::ChangeTables creation;
  const std::string name = fmt::format("recovered_{}", first_id);
  creation.mutable_request()->set_request_id(hash_bytes(name) | 1);
  pb::TableChange& change = *creation.mutable_request()->add_changes();
  change.set_table_name(name);
  pb::CreateTable& request = *change.mutable_create_table();
  request.set_schema(stored.schema());
  *request.mutable_partition_schema() = stored.partition_schema();
  request.set_history_window_ms(table.definition().history_window_ms());
  request.set_replication_factor(table.definition().replication_factor());
  if (!stored.partition_schema().has_range_key_index()) return creation;
  for (const auto& [lower, upper] : tablets | std::views::keys)
    *request.add_ranges() = convert_to_message(KeyRange{lower, upper});
  return creation;
}

}  // namespace

pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id) {
  pb::TabletRecord record;
  record.set_tablet_id(tablet_id.value);
  *record.mutable_membership() = view.get_tablet(tablet_id).newest_membership;
  record.set_recovery_epoch(view.get_tablet(tablet_id).recovery_epoch);
  return record;
}

std::optional<pb::CatalogEntry::AdoptTable> plan_table_adoption(
    const ClusterView& view, const pb::TableRecord& table, std::span<const TabletId> tablet_ids) {
  // The commit of a later table would have closed the earlier ones.
  const pb::TableDefinition* stored = nullptr;
  const auto get_order = [](const pb::TableDefinition& definition) {
    return std::pair(definition.table_id(), UINT32_MAX - get_schema_version(definition));
  };
  auto open_ids = tablet_ids | std::views::filter([&](TabletId tablet_id) {
                    return is_tablet_open(view.get_tablet(tablet_id));
                  });
  for (const TabletId tablet_id : open_ids) {
    const pb::TableDefinition& definition = view.get_tablet(tablet_id).description->table();
    if (stored == nullptr || get_order(definition) < get_order(*stored)) stored = &definition;
  }
  if (stored == nullptr) return std::nullopt;

  TableTablets tablets;
  for (const pb::RangeRecord& range : table.ranges())
    tablets[{range.bounds().lower(), range.bounds().upper()}];
  for (const TabletId tablet_id : open_ids) {
    const pb::TabletDescription& description = *view.get_tablet(tablet_id).description;
    const pb::Partition& partition = description.partition();
    const auto range = tablets.find({partition.range().lower(), partition.range().upper()});
    if (description.table().table_id() != stored->table_id() || range == tablets.end()) continue;
    // Two open tablets with the same rows are of a truncation that was only staged.
    if (!range->second.try_emplace({partition.bucket(), partition.subbucket()}, tablet_id).second)
      return std::nullopt;
  }

  pb::CatalogEntry::AdoptTable adoption;
  adoption.set_table_id(table.definition().table_id());
  adoption.set_expected_version(get_schema_version(table.definition()));
  adoption.set_bucket_count(stored->partition_schema().bucket_count());
  for (const RangeTablets& range_tablets : tablets | std::views::values) {
    pb::RangeRecord& range = *adoption.add_ranges();
    for (uint32_t bucket = 0; bucket < adoption.bucket_count(); ++bucket) {
      if (!add_covering_tablets(view, range_tablets, bucket, {}, range)) return std::nullopt;
    }
    if (std::cmp_not_equal(range.tablets_size(), range_tablets.size())) return std::nullopt;
    for (const TabletId tablet_id : list_tablet_ids(range))
      *adoption.add_tablets() = make_reported_record(view, tablet_id);
  }

  const Result<Schema> stored_schema = decode_schema(stored->schema());
  const Result<Schema> previous_schema = decode_schema(table.definition().schema());
  if (!stored_schema || !previous_schema) return std::nullopt;
  pb::PartitionSchema partition_schema = table.definition().partition_schema();
  partition_schema.set_bucket_count(adoption.bucket_count());
  std::optional<Schema> schema = revert_schema(*stored_schema, *previous_schema);
  if (!schema ||
      partition_schema.SerializeAsString() != stored->partition_schema().SerializeAsString()) {
    schema = *stored_schema;
    *adoption.mutable_creation() =
        make_creation(table, *stored, {adoption.tablets(0).tablet_id()}, tablets);
  }
  schema->version = std::max(stored_schema->version, previous_schema->version) + 1;
  adoption.set_schema(encode_schema(*schema));
  return adoption;
}

}  // namespace nyala
