#include "ingest/postgres/schema_changes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

std::optional<std::string> find_unsupported_feature(const SourceTable& table) {
  if (table.is_partitioned) {
    return "with publish_via_partition_root, the source does not publish the truncation or the "
           "removal of a partition. Set that option to false";
  }
  if (table.columns.empty()) return "it has no column";
  for (const SourceColumn& column : table.columns) {
    if (!column.target_type.empty()) continue;
    return fmt::format("column \"{}\" has a composite type. Omit it from the publication",
                       column.name);
  }
  for (const std::string& name : table.key_names) {
    if (!std::ranges::contains(table.columns, name, &SourceColumn::name))
      return fmt::format("the publication omits its key column \"{}\"", name);
  }
  return std::nullopt;
}

/// The stream applies no wrong row after such a change: see ChangeApplier.
std::optional<std::string> find_deferred_change(const SourceTable& before,
                                                const SourceTable& after) {
  for (const SourceColumn& column : before.columns) {
    const SourceColumn* current = after.find_column(column.number);
    if (current == nullptr)
      return fmt::format("column \"{}\" was dropped or is no longer published", column.name);
    if (current->name != column.name)
      return fmt::format(R"(column "{}" was renamed to "{}")", column.name, current->name);
    if (current->type_oid != column.type_oid || current->type_modifier != column.type_modifier)
      return fmt::format("the type of column \"{}\" has changed", column.name);
  }
  if (after.get_sql_name() != before.get_sql_name())
    return fmt::format("it was renamed to {}", after.get_sql_name());
  return std::nullopt;
}

/// A relation message need not show such a change.
std::optional<std::string> find_hidden_change(const SourceTable& before, const SourceTable& after) {
  std::vector<std::string> expected_key_names = before.key_names;
  for (const SourceColumn& column : before.columns) {
    const auto named = std::ranges::find(after.columns, column.name, &SourceColumn::name);
    if (named != after.columns.end() && named->number != column.number)
      return fmt::format("column \"{}\" was replaced by another of that name", column.name);
    const SourceColumn* current = after.find_column(column.number);
    if (current == nullptr) continue;
    std::ranges::replace(expected_key_names, column.name, current->name);
    for (const SourceEnumValue& value : column.enum_values) {
      const auto match = std::ranges::find(current->enum_values, value.oid, &SourceEnumValue::oid);
      if (match != current->enum_values.end() && match->label != value.label)
        return fmt::format("an enum value of column \"{}\" was renamed", column.name);
    }
  }
  if (after.key_names == expected_key_names) return std::nullopt;
  return fmt::format("its key has changed from ({}) to ({})", fmt::join(before.key_names, ", "),
                     fmt::join(after.key_names, ", "));
}

/// The catalog does not tell ALTER COLUMN ... USING from, say, SET DEFAULT and VACUUM FULL.
bool may_have_unpublished_changes(const SourceTable& before, const SourceTable& after) {
  const auto is_altered = [&](const SourceColumn& column) {
    const SourceColumn* current = after.find_column(column.number);
    return current != nullptr && current->catalog_version != column.catalog_version &&
           current->type_oid == column.type_oid && current->type_modifier == column.type_modifier;
  };
  // SET UNLOGGED suspends the publication, and SET LOGGED leaves no other trace of that.
  const bool has_unexplained_rewrite =
      after.can_be_unlogged &&
      (after.toast_oid != before.toast_oid ||
       (after.toast_oid == 0 && after.file_node != before.file_node)) &&
      !find_deferred_change(before, after);
  // As after DROP EXPRESSION. ChangeApplier requires that the known columns are the first ones.
  const auto precedes_known_column = [&](const SourceColumn& column) {
    return column.number < before.columns.back().number &&
           before.find_column(column.number) == nullptr;
  };
  return has_unexplained_rewrite || after.publication_version != before.publication_version ||
         std::ranges::any_of(after.columns, precedes_known_column) ||
         (after.file_node != before.file_node && (after.filter_version != before.filter_version ||
                                                  std::ranges::any_of(before.columns, is_altered)));
}

/// Returns the columns and labels of the enum values that may have had another label since
/// `before`.
std::vector<std::pair<std::string, std::string>> list_new_labels(const SourceTable& before,
                                                                 const SourceTable& after) {
  std::vector<std::pair<std::string, std::string>> labels;
  for (const SourceColumn& column : after.columns) {
    const SourceColumn* previous = before.find_column(column.number);
    if (previous == nullptr || previous->type_oid != column.type_oid) continue;
    for (const SourceEnumValue& value : column.enum_values) {
      if (!std::ranges::contains(previous->enum_values, value))
        labels.emplace_back(column.name, value.label);
    }
  }
  return labels;
}

}  // namespace

std::optional<std::string> find_stale_condition(const SourceTable& before,
                                                const SourceTable& after) {
  if (may_have_unpublished_changes(before, after) || after.key_names.empty()) return std::nullopt;
  std::vector<std::string> conditions;
  for (const auto& [name, label] : list_new_labels(before, after)) {
    if (std::ranges::contains(after.key_names, name)) return std::nullopt;
    // The text of an array or a range adds quotes and backslashes to a label.
    conditions.push_back(
        fmt::format("concat({0}) = {1} OR left(concat({0}), 1) IN ('{{', '[', '(') AND "
                    "strpos(translate(concat({0}), {2}, ''), translate({1}, {2}, '')) > 0",
                    quote_identifier(name), quote_literal(label), quote_literal("\"\\")));
  }
  return fmt::to_string(fmt::join(conditions, " OR "));
}

bool is_published_identically(std::span<const SourceTable> earlier_tables,
                              const SourceTable& table) {
  const auto earlier = std::ranges::find(earlier_tables, table.oid, &SourceTable::oid);
  const auto list_enum_values = [](const SourceTable& definition) {
    return definition.columns | std::views::transform(&SourceColumn::enum_values) |
           std::views::join;
  };
  return earlier != earlier_tables.end() &&
         earlier->publication_version == table.publication_version &&
         std::ranges::equal(list_enum_values(*earlier), list_enum_values(table));
}

std::vector<SourceTable> SchemaChanges::list_copied_tables() const {
  std::vector<SourceTable> tables;
  for (const auto* list : {&new_tables, &extended_tables, &stale_tables})
    tables.insert(tables.end(), list->begin(), list->end());
  return tables;
}

Result<SchemaChanges> find_schema_changes(const ReplicatedTables& replicated_tables,
                                          std::span<const SourceTable> published_tables) {
  for (const auto& [oid, table] : replicated_tables) {
    if (std::ranges::binary_search(published_tables, oid, {}, &SourceTable::oid)) continue;
    return std::unexpected(
        make_schema_error(table.source, "it was dropped or is no longer published"));
  }
  SchemaChanges changes;
  for (const SourceTable& table : published_tables) {
    if (const auto feature = find_unsupported_feature(table)) {
      return make_error(ErrorCode::kUnsupported, "cannot replicate source table {}: {}",
                        table.get_sql_name(), *feature);
    }
    const auto replicated = replicated_tables.find(table.oid);
    if (replicated == replicated_tables.end()) {
      changes.new_tables.push_back(table);
      continue;
    }
    const SourceTable& before = replicated->second.source;
    if (table == before) continue;
    if (const auto change = find_hidden_change(before, table))
      return std::unexpected(make_schema_error(before, *change));
    if (const auto change = find_deferred_change(before, table))
      changes.deferred_error = make_schema_error(before, *change);
    const bool has_new_columns = table.columns.size() > before.columns.size();
    if (may_have_unpublished_changes(before, table) || !list_new_labels(before, table).empty() ||
        (has_new_columns && table.key_names.empty())) {
      changes.stale_tables.push_back(table);
    } else {
      (has_new_columns ? changes.extended_tables : changes.compatible_tables).push_back(table);
    }
  }
  if (changes.deferred_error && !changes.stale_tables.empty())
    return std::unexpected(*changes.deferred_error);
  return changes;
}

Error make_schema_error(const SourceTable& table, std::string_view change) {
  return {
      ErrorCode::kUnsupported,
      fmt::format("unsupported change of source table {}: {}. To continue, drop or rename its "
                  "table in Nyala and repeat the command, which copies it again if it is published",
                  table.get_sql_name(), change)};
}

}  // namespace nyala
