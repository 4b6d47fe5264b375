// The mapping from PostgreSQL relations to Nyala tables. Requires C++ mode unless stated.
//
// Invariant: a column's ColumnId equals its attribute number, on every gateway. The IDs of a hidden
// key correspond to negative numbers.
#pragma once

#include <exception>
#include <memory>
#include <vector>

#include "client/table.h"
#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

constexpr ColumnId get_column_id(AttrNumber attribute) {
  return {static_cast<uint32_t>(attribute) & INT32_MAX};
}
constexpr AttrNumber get_attribute_number(ColumnId id) { return static_cast<AttrNumber>(id.value); }

/// Raises no error.
bool is_nyala_relation(Relation relation);
/// Requires PostgreSQL mode. False if there is no such relation.
bool is_nyala_relation(Oid relation_id);
/// Requires PostgreSQL mode. Returns the Nyala relations of one schema, or of all for InvalidOid.
List* list_nyala_relations(Oid namespace_id);

/// What the local catalog says about a Nyala relation, as the current transaction sees it.
struct RelationTable {
  /// None while the transaction that creates the table is in progress.
  TableId table_id;
  /// The relation's columns and key, without a version. Only columns that ALTER TABLE added have a
  /// default: the value of the older rows.
  Schema schema;
};

/// A hash lookup, except after the relation has changed. Uses no network. Throws if a column has an
/// unsupported type.
std::shared_ptr<const RelationTable> get_relation_table(Relation relation);
/// Returns the n of a column of type char(n), and otherwise nothing.
std::optional<int> find_padded_length(Relation relation, ColumnId id);
/// The hook step for an invalidation. InvalidOid stands for all relations. Raises no error.
void invalidate_relation_table(Oid relation_id);

/// Read and write the table ID in the local catalog.
TableId get_table_id(Oid relation_id);
void set_table_id(Oid relation_id, TableId table_id);

/// Returns the table that holds the relation's committed rows, or nullptr if this transaction
/// created or truncated it. It lacks the columns that this transaction added. Uses the network only
/// if the gateway has not cached the table.
TableHandle open_table_for_scan(Relation relation);

/// The same for a statement that writes. Throws SQLSTATE 0A000 if this transaction's DDL of the
/// table cannot be atomic with the write.
TableHandle open_table_for_write(Relation relation);

/// Returns the masters' estimate, some seconds old, or 0 if it is unknown. Uses no network.
double get_row_count_estimate(Relation relation);

/// Returns every table of the cluster that is in the local catalog, or would be after the rollback
/// of a savepoint.
std::vector<TableHandle> open_all_tables();
/// Returns null if the Nyala relation has no table in the cluster yet, or no longer.
TableHandle open_stored_table(Oid relation_id);

/// Holds a relation open. The lock is kept until the transaction ends.
class OpenRelation {
 public:
  OpenRelation(Oid relation_id, LOCKMODE lock_mode);
  /// After an error, the resource owner may have changed, and the abort closes the relation.
  ~OpenRelation() {
    if (std::uncaught_exceptions() == 0) RelationClose(relation_);
  }
  OpenRelation(const OpenRelation&) = delete;
  OpenRelation& operator=(const OpenRelation&) = delete;

  Relation get_relation() const { return relation_; }

 private:
  Relation relation_;
};

}  // namespace nyala
