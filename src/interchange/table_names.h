// The names by which users refer to tables.
#pragma once

#include <absl/strings/strip.h>

#include <algorithm>
#include <ranges>
#include <string>
#include <string_view>

#include "client/blocking_client.h"

namespace nyala {

/// Returns `name` without the schema `public`, which the masters' names omit.
inline std::string remove_public_schema(std::string_view name) {
  return std::string(absl::StripPrefix(name, "public."));
}

/// Returns the masters' name of a relation.
inline std::string join_table_name(const std::string& schema_name,
                                   const std::string& relation_name) {
  return schema_name == "public" ? relation_name : schema_name + '.' + relation_name;
}

/// True if `table_name` can be that of `relation_name` in some schema.
inline bool has_relation_name(std::string_view table_name, const std::string& relation_name) {
  return table_name == relation_name || table_name.ends_with('.' + relation_name);
}

/// Returns the masters' name of the table that `name` refers to. Earlier versions could create a
/// table whose own name starts with "public.", and that one takes precedence.
std::string resolve_table_name(std::string_view name, const auto& existing_names) {
  return std::ranges::contains(existing_names, name) ? std::string(name)
                                                     : remove_public_schema(name);
}

/// As above, for the tables of the cluster.
inline Result<std::string> fetch_table_name(BlockingClient& client, const std::string& name) {
  if (remove_public_schema(name) == name) return name;
  ASSIGN_OR_RETURN(const auto tables, client.list_tables());
  return resolve_table_name(name, std::views::transform(tables, &TableSummary::name));
}

}  // namespace nyala
