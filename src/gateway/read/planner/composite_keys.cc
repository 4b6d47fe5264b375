#include "gateway/read/planner/composite_keys.h"

#include <algorithm>
#include <span>

#include "gateway/read/planner/table_paths.h"

namespace nyala {
namespace {

/// Returns 0 if `set` has no column of `relation`.
AttrNumber find_member_column(const EquivalenceClass& set, const RelOptInfo& relation) {
  foreach_node(EquivalenceMember, member, set.ec_members) {
    if (!IsA(member->em_expr, Var)) continue;
    const Var* column = castNode(Var, member->em_expr);
    if (column->varno == static_cast<int>(relation.relid)) return column->varattno;
  }
  return 0;
}

/// Lists every equality between the two relations.
ForeignKeyOptInfo* make_foreign_key(const PlannerInfo& root, const RelOptInfo& referencing,
                                    const RelOptInfo& referenced) {
  ForeignKeyOptInfo* key = makeNode(ForeignKeyOptInfo);
  key->con_relid = referencing.relid;
  key->ref_relid = referenced.relid;
  foreach_node(EquivalenceClass, set, root.eq_classes) {
    if (set->ec_has_const || key->nkeys == INDEX_MAX_KEYS) continue;
    key->conkey[key->nkeys] = find_member_column(*set, referencing);
    key->confkey[key->nkeys] = find_member_column(*set, referenced);
    if (key->conkey[key->nkeys] != 0 && key->confkey[key->nkeys] != 0) {
      key->eclass[key->nkeys++] = set;
    }
  }
  key->nmatched_ec = key->nkeys;
  return key;
}

bool has_primary_key(const RelOptInfo& table, std::span<const AttrNumber> columns) {
  const IndexOptInfo* key = find_primary_key(&table);
  return key != nullptr &&
         std::ranges::all_of(std::span(key->indexkeys, key->nkeycolumns),
                             [&](int column) { return std::ranges::contains(columns, column); });
}

}  // namespace

void add_implied_foreign_keys(PlannerInfo* root, RelOptInfo* table) {
  const IndexOptInfo* primary_key = find_primary_key(table);
  if (primary_key == nullptr || primary_key->nkeycolumns < 2 || !table->has_eclass_joins) return;
  for (const RelOptInfo* other : std::span(root->simple_rel_array, root->simple_rel_array_size)) {
    if (other == nullptr || other == table || other->reloptkind != RELOPT_BASEREL) continue;
    ForeignKeyOptInfo* key = make_foreign_key(*root, *other, *table);
    const auto column_count = static_cast<size_t>(key->nkeys);
    // If the keys of both tables are equated, the smaller one refers to the larger.
    if (has_primary_key(*table, {key->confkey, column_count}) &&
        !(has_primary_key(*other, {key->conkey, column_count}) && other->tuples > table->tuples)) {
      root->fkey_list = lappend(root->fkey_list, key);
    }
  }
}

}  // namespace nyala
