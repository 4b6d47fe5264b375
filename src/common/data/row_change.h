// What a change scan selects, and how its rows are labeled. See docs/guide/changes.md.
#pragma once

#include <string_view>

#include "common/data/schema.h"

namespace nyala {

/// Replaces the rows of a snapshot by its differences from an earlier one. A key that was absent at
/// both has none.
struct ChangeSelection {
  /// The earlier snapshot. 0 stands for an empty table, and needs no history.
  Timestamp since;
  /// Adds the rows of kReplacedChange. The client sets it for a table without a primary key.
  bool includes_replaced_rows = false;
  /// Selects only the later snapshot's tombstones that were written after `since`, as
  /// kDeleteChange. Only their keys and Schema::version_column are defined.
  bool selects_tombstones = false;
};

/// A row of the later snapshot that was inserted or updated after the earlier one.
inline constexpr std::string_view kUpsertChange = "upsert";
/// A row of the earlier snapshot whose key is absent from the later one.
inline constexpr std::string_view kDeleteChange = "delete";
/// A row of the earlier snapshot whose key has a kUpsertChange.
inline constexpr std::string_view kReplacedChange = "replaced";

/// The text column that holds one of those labels.
inline constexpr ColumnId kChangeColumnId{0x7ffffffc};

/// Appends that column. Its name is "_change", with further leading underscores if that is in use.
inline Schema add_change_column(Schema schema) {
  std::string name = "_change";
  while (schema.find_column(name) != nullptr) name.insert(0, "_");
  schema.columns.push_back({kChangeColumnId, name, {TypeKind::kText}, /*is_nullable=*/false});
  return schema;
}

}  // namespace nyala
