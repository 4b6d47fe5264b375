// CREATE INDEX and DROP INDEX. PostgreSQL keeps an empty index, which only describes the one that
// the tablets have for each of its key columns.
#include <algorithm>
#include <array>
#include <string_view>

#include "gateway/ddl/catalog_worker.h"
#include "gateway/ddl/table_statements.h"
#include "gateway/error_bridge.h"
#include "gateway/relation_table.h"

extern "C" {
#include <catalog/index.h>
#include <catalog/namespace.h>
#include <commands/tablecmds.h>
}

namespace nyala {
namespace {

void check_index_statement(const IndexStmt* statement) {
  if (statement->unique) {
    throw_unsupported("a UNIQUE index is not supported by Nyala",
                      "Only the primary key is unique. Omit UNIQUE to speed up lookups.");
  }
  constexpr std::array<std::string_view, 2> kAccessMethods = {"btree", "hash"};
  if (!std::ranges::contains(kAccessMethods, statement->accessMethod)) {
    throw_unsupported(
        fmt::format("index access method \"{}\" is not supported by Nyala",
                    statement->accessMethod),
        "Use btree or hash. Every column has minimum and maximum statistics without an index.");
  }
  bool has_only_columns = statement->whereClause == nullptr && statement->tableSpace == nullptr;
  foreach_node(IndexElem, element, statement->indexParams) {
    has_only_columns &= element->name != nullptr;
  }
  if (!has_only_columns) {
    throw_unsupported("an index with an expression, WHERE or TABLESPACE is not supported by Nyala",
                      "Index plain columns.");
  }
}

}  // namespace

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

void create_index(IndexStmt* statement, const RunStatement& run_statement) {
  const Oid relation_id = pg_call([&] {
    return RangeVarGetRelidExtended(statement->relation, ShareLock, 0, RangeVarCallbackOwnsRelation,
                                    nullptr);
  });
  if (!pg_call([&] { return is_nyala_relation(relation_id); })) {
    if (relation_id < FirstNormalObjectId) throw_unsupported("a system catalog cannot be indexed");
    return run_statement();
  }
  check_index_statement(statement);
  record_table_differences(pg_call([&] { return lappend_oid(NIL, relation_id); }), run_statement);
}

void drop_objects(DropStmt* statement, const RunStatement& run_statement) {
  List* relation_ids = NIL;
  pg_call([&] {
    foreach_node(List, name, statement->removeType == OBJECT_INDEX ? statement->objects : NIL) {
      const Oid index_id = RangeVarGetRelid(makeRangeVarFromNameList(name), NoLock, true);
      const Oid table_id = OidIsValid(index_id) ? IndexGetRelation(index_id, true) : InvalidOid;
      if (is_nyala_relation(table_id))
        relation_ids = list_append_unique_oid(relation_ids, table_id);
    }
  });
  record_table_differences(relation_ids, run_statement);
}

}  // namespace nyala
