#include "gateway/read/planner/partial_aggregation.h"

extern "C" {
#include <parser/parse_oper.h>
}

namespace nyala {

List* make_target_list(List* expressions) {
  List* entries = NIL;
  foreach_ptr(Expr, expression, expressions) {
    const auto number = static_cast<AttrNumber>(list_length(entries) + 1);
    entries = lappend(entries, makeTargetEntry(static_cast<Expr*>(copyObjectImpl(expression)),
                                               number, psprintf("column%d", number), false));
  }
  return entries;
}

void set_column_names(RangeTblEntry* entry) {
  List* names = NIL;
  foreach_node(TargetEntry, output, entry->subquery->targetList) {
    names = lappend(names, makeString(output->resname));
  }
  entry->eref = makeAlias(entry->eref->aliasname, names);
  entry->alias = nullptr;
}

Query* make_grouped_query(RangeTblEntry* input, Node* condition, List* outputs) {
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = kInputIndex;
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->rtable = lappend(NIL, input);
  query->jointree =
      makeFromExpr(lappend(NIL, reference), static_cast<Node*>(copyObjectImpl(condition)));
  query->targetList = make_target_list(outputs);
  foreach_node(TargetEntry, key, query->targetList) {
    query->hasAggs |= IsA(key->expr, Aggref);
    if (IsA(key->expr, Aggref)) continue;
    SortGroupClause* clause = makeNode(SortGroupClause);
    clause->tleSortGroupRef = key->ressortgroupref = key->resno;
    get_sort_group_operators(exprType(reinterpret_cast<Node*>(key->expr)), false, true, false,
                             &clause->sortop, &clause->eqop, nullptr, &clause->hashable);
    query->groupClause = lappend(query->groupClause, clause);
  }
  return query;
}

}  // namespace nyala
