#include "master/membership/recovered_table.h"

#include <algorithm>

#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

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

std::optional<Schema> fit_stored_schema(const pb::TableDefinition& table,
                                        const pb::TableDefinition& stored, bool replaces_all) {
  const bool is_rewrite = stored.table_id() != table.table_id();
  const Result<Schema> stored_schema = decode_schema(stored.schema());
  const Result<Schema> listed_schema = decode_schema(table.schema());
  pb::PartitionSchema partition_schema = table.partition_schema();
  if (replaces_all) partition_schema.set_bucket_count(stored.partition_schema().bucket_count());
  if (!stored_schema || !listed_schema || (is_rewrite && !replaces_all) ||
      partition_schema.SerializeAsString() != stored.partition_schema().SerializeAsString()) {
    return std::nullopt;
  }
  const std::optional<Schema> schema = revert_schema(*stored_schema, *listed_schema);
  const auto keeps_sql_type = [&](const ColumnSchema& column) {
    return has_same_sql_type(column, table.sql_rules(), stored.sql_rules());
  };
  if (!schema || (is_rewrite && !std::ranges::all_of(schema->columns, keeps_sql_type)))
    return std::nullopt;
  // The other ranges have the table's defaults.
  return replaces_all ? *schema : *listed_schema;
}

}  // namespace nyala
