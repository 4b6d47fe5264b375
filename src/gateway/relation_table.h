// The mapping from PostgreSQL relations to Nyala tables.
//
// Invariant: a column's ColumnId equals its attribute number, on every gateway.
#pragma once

#include <memory>
#include <vector>

#include "client/table.h"
#include "common/schema.h"
#include "gateway/postgres.h"

namespace nyala {

constexpr ColumnId get_column_id(AttrNumber attribute) {
  return {static_cast<uint32_t>(attribute)};
}
constexpr AttrNumber get_attribute_number(ColumnId id) { return static_cast<AttrNumber>(id.value); }

/// Raises no error.
bool is_nyala_relation(Relation relation);
/// Requires PostgreSQL mode. False if there is no such relation.
bool is_nyala_relation(Oid relation_id);

/// What the local catalog says about a Nyala relation, as the current transaction sees it.
struct RelationTable {
  /// None while the transaction that creates the table is in progress.
  TableId table_id;
  /// The relation's columns and key, without defaults or a version.
  Schema schema;
};

/// A hash lookup, except after the relation has changed. Uses no network. Requires C++ mode.
std::shared_ptr<const RelationTable> get_relation_table(Relation relation);

/// Returns the table for a scan that starts now, or nullptr if the relation is empty because this
/// transaction created or truncated it. Throws if the scan would miss this transaction's own
/// changes. Uses the network only if no backend has opened the table. Requires C++ mode.
TableHandle open_table_for_scan(Relation relation);

/// Returns the masters' estimate, some seconds old, or 0 if it is unknown. Uses no network.
/// Requires C++ mode.
double get_row_count_estimate(Relation relation);

/// Returns every table of the local catalog that exists in the cluster. Requires C++ mode.
std::vector<TableHandle> open_all_tables();

}  // namespace nyala
