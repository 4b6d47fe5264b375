#include "gateway/ddl/table/partition_restore.h"

#include <algorithm>
#include <set>

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
}

namespace nyala {
namespace {

/// The results of get_name_sql for the session's statements. A dump qualifies every name.
struct RestoredNames {
  std::set<std::string> created_tables;
  std::set<std::string> dropped_views;
};

RestoredNames& get_restored_names() {
  static RestoredNames names;
  return names;
}

// The remaining functions of this namespace require C++ mode.

void record_names(Node* statement) {
  RestoredNames& names = get_restored_names();
  if (IsA(statement, CreateStmt))
    names.created_tables.insert(get_name_sql(castNode(CreateStmt, statement)->relation));
  if (!IsA(statement, DropStmt) || castNode(DropStmt, statement)->removeType != OBJECT_VIEW) return;
  foreach_node(List, name, castNode(DropStmt, statement)->objects) {
    names.dropped_views.insert(
        get_name_sql(pg_call([&] { return makeRangeVarFromNameList(name); })));
  }
}

bool has_range(Oid view_id, Oid table_id) {
  const KeyRange bounds = read_partition_range(
      view_id, get_partition_column(OpenRelation(table_id, AccessShareLock).get_relation()));
  return std::ranges::any_of(fetch_ranges(table_id), [&](const KeyRange& range) {
    return range.contains_key(bounds.lower) || bounds.contains_key(range.lower);
  });
}

void check_created_view(const ViewStmt* statement) {
  const Oid table_id = find_named_partition_parent(statement->view);
  if (!OidIsValid(table_id)) return;
  const RestoredNames& names = get_restored_names();
  const std::string table_name =
      get_name_sql(linitial_node(RangeVar, castNode(SelectStmt, statement->query)->fromClause));
  const Oid view_id = pg_call([&] { return RangeVarGetRelid(statement->view, NoLock, false); });
  if (names.created_tables.contains(table_name) ||
      (!names.dropped_views.contains(get_name_sql(statement->view)) &&
       has_range(view_id, table_id))) {
    return;
  }
  throw_unsupported(
      fmt::format("a dump has the rows of partition \"{}\" only as data of table {}",
                  statement->view->relname, table_name),
      "Restore that table. To name the partition's present rows again, run this statement in "
      "another session.");
}

}  // namespace

void run_restored_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  Node* statement = call.get_statement();
  cpp_call([&] { record_names(statement); });
  run_next(call);
  if (IsA(statement, ViewStmt))
    cpp_call([&] { check_created_view(castNode(ViewStmt, statement)); });
}

}  // namespace nyala
