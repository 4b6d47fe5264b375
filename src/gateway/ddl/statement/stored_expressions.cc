#include "gateway/ddl/statement/stored_expressions.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_attrdef_d.h>
#include <catalog/pg_constraint_d.h>
#include <catalog/pg_index_d.h>
#include <catalog/pg_policy_d.h>
#include <catalog/pg_proc_d.h>
#include <catalog/pg_rewrite_d.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// The catalog and the number of each column of type pg_node_tree that DDL can write.
constexpr std::pair<Oid, int> kExpressionColumns[] = {
    {AttrDefaultRelationId, Anum_pg_attrdef_adbin},
    {ConstraintRelationId, Anum_pg_constraint_conbin},
    {IndexRelationId, Anum_pg_index_indexprs},
    {IndexRelationId, Anum_pg_index_indpred},
    {PolicyRelationId, Anum_pg_policy_polqual},
    {PolicyRelationId, Anum_pg_policy_polwithcheck},
    {ProcedureRelationId, Anum_pg_proc_proargdefaults},
    {ProcedureRelationId, Anum_pg_proc_prosqlbody},
    {RewriteRelationId, Anum_pg_rewrite_ev_action},
    {TypeRelationId, Anum_pg_type_typdefaultbin}};

/// Returns nullptr for NULL. Requires PostgreSQL mode, and a lock on the catalog.
char* read_text_column(Oid catalog_id, HeapTuple tuple, int column_number) {
  const Relation catalog = table_open(catalog_id, NoLock);
  bool is_null = false;
  const Datum value = heap_getattr(tuple, column_number, RelationGetDescr(catalog), &is_null);
  table_close(catalog, NoLock);
  return is_null ? nullptr : TextDatumGetCString(value);
}

}  // namespace

std::vector<std::string> list_stored_constants(CommandId first_command_id) {
  pg_call([] {
    CommandCounterIncrement();
    InvalidateCatalogSnapshot();
  });
  List* trees = NIL;
  for (const auto& [catalog_id, column_number] : kExpressionColumns) {
    scan_catalog(catalog_id, [&](HeapTuple tuple) {
      if (!is_written_since(tuple, first_command_id)) return;
      if (char* tree = read_text_column(catalog_id, tuple, column_number))
        trees = lappend(trees, tree);
    });
  }
  std::vector<std::string> constants;
  foreach_ptr(char, tree, trees) {
    // A Const node contains no other node, and no text.
    for (const std::string_view node : absl::StrSplit(tree, absl::ByAnyChar("{}"))) {
      if (node.starts_with("CONST :consttype ")) constants.emplace_back(node);
    }
  }
  std::ranges::sort(constants);
  return constants;
}

}  // namespace nyala
