#include "master/membership/table_adoption.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "protocol/master_conversion.h"
#include "protocol/sql_rules_message.h"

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

const pb::SqlRules::Check* find_type_rule(const pb::SqlRules& rules, uint32_t column_id) {
  const auto rule = std::ranges::find_if(rules.checks(), [&](const pb::SqlRules::Check& check) {
    return !check.column_type().empty() && std::ranges::contains(check.column_ids(), column_id);
  });
  return rule != rules.checks().end() ? &*rule : nullptr;
}

/// True if each stored value of `column` has the same meaning under both rules.
bool has_same_sql_type(const ColumnSchema& column, const pb::SqlRules& left,
                       const pb::SqlRules& right) {
  const auto encode_rule = [&](const pb::SqlRules& rules) {
    const pb::SqlRules::Check* found = find_type_rule(rules, column.id.value);
    pb::SqlRules::Check rule = found != nullptr ? *found : pb::SqlRules::Check();
    // It has the name of the column.
    rule.clear_name();
    return rule.SerializeAsString();
  };
  return get_type_sql(column, left) == get_type_sql(column, right) &&
         encode_rule(left) == encode_rule(right);
}

/// Replaces the user-defined types that the catalog lacks by their base types, and such an enum
/// type by text. An enum type with a renamed value stays, because only its rule has that label.
pb::SqlRules remove_missing_types(const Catalog& catalog, const pb::SqlRules& stored) {
  pb::SqlRules rules = select_column_types(stored);
  const auto is_known = [&](const std::string& signature) {
    return std::ranges::binary_search(catalog.get_sql_objects().type_signatures(), signature);
  };
  const auto is_renamed = [](const pb::SqlRules::EnumValue& value) {
    return value.label() != value.stored_text();
  };
  rules.clear_details();
  for (const pb::SqlRules::Details::UserType& type : stored.details().user_types()) {
    const pb::SqlRules::Check* rule = find_type_rule(rules, type.column_id());
    if (std::ranges::all_of(type.signatures(), is_known) ||
        (rule != nullptr && std::ranges::any_of(rule->enum_values(), is_renamed))) {
      *rules.mutable_details()->add_user_types() = type;
    } else if (rule != nullptr && rule->column_type().starts_with("enum")) {
      auto& checks = *rules.mutable_checks();
      checks.erase(std::ranges::find(checks, rule, [](const auto& check) { return &check; }));
    }
  }
  return rules;
}

}  // namespace

pb::CatalogEntry::ChangeTables make_recovered_table(const Catalog& catalog,
                                                    const pb::TableRecord& table,
                                                    const pb::TableDefinition& stored,
                                                    TabletId first_id) {
  pb::CatalogEntry::ChangeTables creation;
  const std::string name = fmt::format("recovered_{}", first_id);
  creation.mutable_request()->set_request_id(hash_bytes(name) | 1);
  pb::TableChange& change = *creation.mutable_request()->add_changes();
  change.set_table_name(name);
  pb::CreateTable& request = *change.mutable_create_table();
  request.set_schema(stored.schema());
  *request.mutable_partition_schema() = stored.partition_schema();
  *request.mutable_sql_rules() = remove_missing_types(catalog, stored.sql_rules());
  request.set_max_column_id(stored.max_column_id());
  request.set_history_window_ms(table.definition().history_window_ms());
  request.set_replication_factor(table.definition().replication_factor());
  if (!stored.partition_schema().has_range_key_index()) return creation;
  for (const pb::RangeRecord& range : table.ranges()) *request.add_ranges() = range.bounds();
  return creation;
}

bool is_range_unlisted(const pb::TableRecord& table, const pb::RangeBounds& bounds) {
  return std::ranges::all_of(table.ranges(), [&](const pb::RangeRecord& range) {
    return is_range_below(range.bounds(), bounds) || is_range_below(bounds, range.bounds());
  });
}

pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id) {
  pb::TabletRecord record;
  record.set_tablet_id(tablet_id.value);
  *record.mutable_membership() = view.get_tablet(tablet_id).newest_membership;
  record.set_recovery_epoch(view.get_tablet(tablet_id).recovery_epoch);
  return record;
}

std::optional<pb::CatalogEntry::AdoptTable> plan_table_adoption(
    const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table,
    const std::vector<bool>& is_range_removed, std::span<const TabletId> tablet_ids,
    bool needs_new_table) {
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

  // Only the ranges that can be adopted.
  TableTablets tablets;
  for (const auto& [range, is_removed] : std::views::zip(table.ranges(), is_range_removed)) {
    if (is_removed) tablets[{range.bounds().lower(), range.bounds().upper()}];
  }
  pb::TableRecord extended = table;
  for (const TabletId tablet_id : open_ids) {
    const pb::TabletDescription& description = *view.get_tablet(tablet_id).description;
    const pb::Partition& partition = description.partition();
    if (description.table().table_id() != stored->table_id()) continue;
    if (is_range_unlisted(extended, partition.range())) {
      find_or_insert_range(extended, partition.range());
      tablets[{partition.range().lower(), partition.range().upper()}];
    }
    const auto range = tablets.find({partition.range().lower(), partition.range().upper()});
    if (range == tablets.end()) continue;
    // Two open tablets with the same rows are of a truncation that was only staged.
    if (!range->second.try_emplace({partition.bucket(), partition.subbucket()}, tablet_id).second)
      return std::nullopt;
  }

  pb::CatalogEntry::AdoptTable adoption;
  adoption.set_table_id(table.definition().table_id());
  adoption.set_expected_version(get_schema_version(table.definition()));
  adoption.set_bucket_count(stored->partition_schema().bucket_count());
  const bool is_rewrite = stored->table_id() != table.definition().table_id();
  for (const auto& [bounds, range_tablets] : tablets) {
    pb::RangeRecord range;
    *range.mutable_bounds() = convert_to_message(KeyRange{bounds.first, bounds.second});
    const auto add_bucket = [&](uint32_t bucket) {
      return add_covering_tablets(view, range_tablets, bucket, {}, range);
    };
    if (!std::ranges::all_of(std::views::iota(0U, adoption.bucket_count()), add_bucket) ||
        std::cmp_not_equal(range.tablets_size(), range_tablets.size())) {
      continue;
    }
    for (const TabletId tablet_id : list_tablet_ids(range))
      *adoption.add_tablets() = make_reported_record(view, tablet_id);
    *adoption.add_ranges() = std::move(range);
  }
  const bool is_partial = adoption.ranges_size() < extended.ranges_size();
  if (adoption.tablets().empty() || (is_rewrite && is_partial)) return std::nullopt;

  const Result<Schema> stored_schema = decode_schema(stored->schema());
  const Result<Schema> previous_schema = decode_schema(table.definition().schema());
  if (!stored_schema || !previous_schema) return std::nullopt;
  pb::PartitionSchema partition_schema = table.definition().partition_schema();
  partition_schema.set_bucket_count(adoption.bucket_count());
  std::optional<Schema> schema = revert_schema(*stored_schema, *previous_schema);
  const auto keeps_sql_type = [&](const ColumnSchema& column) {
    return has_same_sql_type(column, table.definition().sql_rules(), stored->sql_rules());
  };
  if (needs_new_table || !schema ||
      (is_rewrite && !std::ranges::all_of(schema->columns, keeps_sql_type)) ||
      partition_schema.SerializeAsString() != stored->partition_schema().SerializeAsString()) {
    if (is_partial) return std::nullopt;
    schema = *stored_schema;
    *adoption.mutable_creation() =
        make_recovered_table(catalog, extended, *stored, {adoption.tablets(0).tablet_id()});
  } else if (is_partial) {
    // The other ranges have the table's defaults and bucket count.
    if (adoption.bucket_count() != table.definition().partition_schema().bucket_count())
      return std::nullopt;
    schema = *previous_schema;
  }
  schema->version = std::max(stored_schema->version, previous_schema->version) + 1;
  adoption.set_schema(encode_schema(*schema));
  return adoption;
}

}  // namespace nyala
