#include "gateway/ddl/table/stored_joins.h"

#include <array>

#include "gateway/catalog/user_types.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_policy_d.h>
#include <catalog/pg_proc_d.h>
#include <catalog/pg_rewrite_d.h>
#include <parser/parsetree.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

struct StoredTree {
  Oid catalog_id;
  int tree_attribute;
  /// Has the relation whose cache entry holds the tree, or is InvalidAttrNumber.
  int relation_attribute;
};

constexpr auto kStoredTrees = std::to_array<StoredTree>({
    {RewriteRelationId, Anum_pg_rewrite_ev_action, Anum_pg_rewrite_ev_class},
    {RewriteRelationId, Anum_pg_rewrite_ev_qual, Anum_pg_rewrite_ev_class},
    {PolicyRelationId, Anum_pg_policy_polqual, Anum_pg_policy_polrelid},
    {PolicyRelationId, Anum_pg_policy_polwithcheck, Anum_pg_policy_polrelid},
    {ProcedureRelationId, Anum_pg_proc_prosqlbody, InvalidAttrNumber},
});

struct ColumnRemoval {
  Oid view_id = InvalidOid;
  int kept_count = 0;
  /// For each enclosing query, innermost first: an array with the removed column numbers of each
  /// range table index.
  List* levels = NIL;
  bool has_changed = false;
};

/// Returns the former numbers of the columns that `node` of a FROM clause loses.
Bitmapset* remove_columns(Node* node, Query* query, ColumnRemoval& removal) {
  Bitmapset* removed = nullptr;
  if (IsA(node, RangeTblRef)) {
    const RangeTblEntry* entry = rt_fetch(castNode(RangeTblRef, node)->rtindex, query->rtable);
    if (entry->relid != removal.view_id) return nullptr;
    List*& names = entry->eref->colnames;
    removed = bms_add_range(nullptr, removal.kept_count + 1, list_length(names));
    names = list_truncate(names, removal.kept_count);
    removal.has_changed |= removed != nullptr;
    return removed;
  }
  const JoinExpr* join = castNode(JoinExpr, node);
  RangeTblEntry* entry = rt_fetch(join->rtindex, query->rtable);
  // The columns of USING come first, then the others of the left and of the right input.
  int number = entry->joinmergedcols;
  const auto remove_input_columns = [&](Node* input, List*& input_numbers) {
    const Bitmapset* removed_inputs = remove_columns(input, query, removal);
    foreach_int(input_number, list_copy_tail(input_numbers, entry->joinmergedcols)) {
      ++number;
      if (!bms_is_member(input_number, removed_inputs)) continue;
      const int index = number - 1 - bms_num_members(removed);
      entry->joinaliasvars = list_delete_nth_cell(entry->joinaliasvars, index);
      entry->eref->colnames = list_delete_nth_cell(entry->eref->colnames, index);
      if (entry->alias != nullptr && index < list_length(entry->alias->colnames))
        entry->alias->colnames = list_delete_nth_cell(entry->alias->colnames, index);
      input_numbers = list_delete_int(input_numbers, input_number);
      removed = bms_add_member(removed, number);
    }
  };
  check_stack_depth();
  remove_input_columns(join->larg, entry->joinleftcols);
  remove_input_columns(join->rarg, entry->joinrightcols);
  static_cast<Bitmapset**>(linitial(removal.levels))[join->rtindex] = removed;
  return removed;
}

AttrNumber renumber_column(AttrNumber number, const Bitmapset* removed) {
  AttrNumber result = number;
  for (int member = -1; (member = bms_next_member(removed, member)) >= 0 && member < number;)
    --result;
  return result;
}

bool update_node(Node* node, void* context) {
  if (node == nullptr) return false;
  ColumnRemoval& removal = *static_cast<ColumnRemoval*>(context);
  if (IsA(node, Var)) {
    Var* column = castNode(Var, node);
    const auto level = static_cast<int>(column->varlevelsup);
    // The table of a policy is outside every query.
    if (level >= list_length(removal.levels)) return false;
    auto* const* removed = static_cast<Bitmapset**>(list_nth(removal.levels, level));
    column->varattno = renumber_column(column->varattno, removed[column->varno]);
    column->varattnosyn = renumber_column(column->varattnosyn, removed[column->varnosyn]);
    return false;
  }
  if (!IsA(node, Query)) return expression_tree_walker(node, update_node, context);
  Query* query = castNode(Query, node);
  removal.levels =
      lcons(static_cast<void*>(palloc0_array(Bitmapset*, list_length(query->rtable) + 1)),
            removal.levels);
  foreach_ptr(Node, item, query->jointree != nullptr ? query->jointree->fromlist : NIL)
      remove_columns(item, query, removal);
  query_tree_walker(query, update_node, context, 0);
  removal.levels = list_delete_first(removal.levels);
  return false;
}

void update_stored_tree(const StoredTree& location, Oid object_id, ColumnRemoval removal) {
  const Relation catalog = table_open(location.catalog_id, RowExclusiveLock);
  const TupleDesc descriptor = RelationGetDescr(catalog);
  const HeapTuple tuple =
      get_catalog_object_by_oid(catalog, get_object_attnum_oid(location.catalog_id), object_id);
  int attribute = location.tree_attribute;
  // Another session may have dropped a temporary view.
  bool is_null = tuple == nullptr;
  Datum value = is_null ? 0 : heap_getattr(tuple, attribute, descriptor, &is_null);
  Node* tree = is_null ? nullptr : static_cast<Node*>(stringToNode(TextDatumGetCString(value)));
  update_node(tree, &removal);
  if (removal.has_changed) {
    value = CStringGetTextDatum(nodeToString(tree));
    const HeapTuple changed =
        heap_modify_tuple_by_cols(tuple, descriptor, 1, &attribute, &value, &is_null);
    CatalogTupleUpdate(catalog, &changed->t_self, changed);
    if (location.relation_attribute != InvalidAttrNumber) {
      CacheInvalidateRelcacheByRelid(DatumGetObjectId(
          heap_getattr(changed, location.relation_attribute, descriptor, &is_null)));
    }
    CommandCounterIncrement();
  }
  table_close(catalog, RowExclusiveLock);
}

}  // namespace

void remove_stored_join_columns(Oid view_id, int kept_count) {
  foreach_ptr(FormData_pg_depend, dependency, list_dependents(RelationRelationId, view_id)) {
    for (const StoredTree& location : kStoredTrees) {
      if (location.catalog_id == dependency->classid)
        update_stored_tree(location, dependency->objid, {view_id, kept_count});
    }
  }
}

}  // namespace nyala
