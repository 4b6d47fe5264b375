#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/statement/index_statements.h"

#include <map>
#include <utility>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/index.h>
#include <catalog/namespace.h>
#include <catalog/pg_am_d.h>
#include <commands/tablecmds.h>
#include <parser/parse_utilcmd.h>
}

namespace nyala {
namespace {

// These three require PostgreSQL mode.

bool calls_user_function(const IndexStmt* analyzed) {
  foreach_node(IndexElem, element, analyzed->indexParams) {
    if (!is_builtin_expression(element->expr)) return true;
  }
  return !is_builtin_expression(analyzed->whereClause);
}

/// False if list_indexed_attributes ignores the index.
bool has_indexed_column(const IndexStmt* analyzed) {
  const std::string_view method = analyzed->accessMethod;
  if (method != "btree" && method != "hash") return false;
  foreach_node(IndexElem, element, analyzed->indexParams) {
    if (element->name != nullptr || IsA(element->expr, Var)) return true;
  }
  return false;
}

/// The result may have duplicates.
List* list_indexed_attributes(Relation relation) {
  List* attributes = NIL;
  foreach_oid(index_id, RelationGetIndexList(relation)) {
    const auto* index = static_cast<Form_pg_index>(
        GETSTRUCT(SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_id))));
    const Oid method_id = get_rel_relam(index_id);
    if (index->indisprimary || (method_id != BTREE_AM_OID && method_id != HASH_AM_OID)) continue;
    for (int position = 0; position < index->indnkeyatts; ++position) {
      const AttrNumber attribute = index->indkey.values[position];
      if (attribute > 0) attributes = lappend_int(attributes, attribute);
    }
  }
  return attributes;
}

}  // namespace

std::set<ColumnId> list_indexed_columns(Oid relation_id) {
  const OpenRelation table(relation_id, AccessShareLock);
  std::set<ColumnId> columns;
  const List* attributes = pg_call([&] { return list_indexed_attributes(table.get_relation()); });
  foreach_int(attribute, attributes) {
    columns.insert(get_column_id(static_cast<AttrNumber>(attribute)));
  }
  // Key ranges serve the first key column.
  columns.erase(get_relation_table(table.get_relation())->schema.key_columns.front());
  return columns;
}

void record_indexed_columns(Oid relation_id, const std::string& table_name,
                            const std::set<ColumnId>& columns) {
  pb::TableChange change;
  pb::TableChange::ColumnIdList& list = *change.mutable_set_indexed_columns();
  for (const ColumnId id : columns) list.add_column_ids(id.value);
  record_table_change(relation_id, table_name, std::move(change));
}

void record_index_changes(const std::set<Oid>& relation_ids, const RunStatement& run_statement) {
  std::map<Oid, std::set<ColumnId>> previous_columns;
  for (const Oid id : relation_ids) previous_columns[id] = list_indexed_columns(id);
  run_statement();
  pg_call([] { CommandCounterIncrement(); });
  for (const auto& [id, previous] : previous_columns) {
    const std::set<ColumnId> columns = list_indexed_columns(id);
    if (columns != previous) record_indexed_columns(id, get_table_name(id), columns);
  }
}

void create_index(const IndexStmt* statement, const RunStatement& run_statement) {
  if (is_catalog_worker()) return run_statement();
  const Oid relation_id = pg_call([&] {
    return RangeVarGetRelidExtended(statement->relation, ShareLock, 0, RangeVarCallbackOwnsRelation,
                                    nullptr);
  });
  const bool is_cluster_table = pg_call([&] { return is_nyala_relation(relation_id); });
  is_cluster_table ? record_index_changes({relation_id}, run_statement) : run_statement();
  if (statement->unique) return check_unique_indexes(relation_id);
  const IndexStmt* analyzed = pg_call([&] {
    return transformIndexStmt(relation_id, castNode(IndexStmt, copyObjectImpl(statement)), "");
  });
  // PostgreSQL evaluates the constant parts of an index, and that must not fail in a replay.
  if (pg_call([&] { return calls_user_function(analyzed); })) {
    throw_unsupported("an index of a Nyala table cannot call a user-defined function",
                      "Index plain columns.");
  }
  pg_call([&] {
    if (has_indexed_column(analyzed)) return;
    ereport(NOTICE, errmsg("Nyala keeps the definition of the index, but queries do not use it"),
            errhint("Queries use the plain columns of btree and hash indexes."));
  });
}

void drop_objects(const DropStmt* statement, const RunStatement& run_statement) {
  if (statement->removeType != OBJECT_INDEX || is_catalog_worker()) return run_statement();
  std::set<Oid> relation_ids;
  foreach_node(List, name, statement->objects) {
    const Oid relation_id = pg_call([&] {
      const Oid index_id = RangeVarGetRelid(makeRangeVarFromNameList(name), NoLock, true);
      const Oid table_id = OidIsValid(index_id) ? IndexGetRelation(index_id, true) : InvalidOid;
      return is_nyala_relation(table_id) ? table_id : InvalidOid;
    });
    if (OidIsValid(relation_id)) relation_ids.insert(relation_id);
  }
  record_index_changes(relation_ids, run_statement);
}

void remove_concurrently(Node* statement, bool is_top_level) {
  const bool is_creation = IsA(statement, IndexStmt);
  if (!is_creation && !IsA(statement, DropStmt)) return;
  bool& is_concurrent = is_creation ? castNode(IndexStmt, statement)->concurrent
                                    : castNode(DropStmt, statement)->concurrent;
  if (!std::exchange(is_concurrent, false) || is_catalog_worker()) return;
  pg_call([&] {
    PreventInTransactionBlock(
        is_top_level, is_creation ? "CREATE INDEX CONCURRENTLY" : "DROP INDEX CONCURRENTLY");
  });
}

}  // namespace nyala
