#include "gateway/read/planner/system_columns.h"

#include <utility>

#include "gateway/catalog/partition_views.h"

extern "C" {
#include <access/sysattr.h>
#include <catalog/pg_operator_d.h>
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

bool is_satisfied_by_all_rows(Expr* condition) {
  if (!is_opclause(condition) || list_length(castNode(OpExpr, condition)->args) != 2) return false;
  Oid operator_id = castNode(OpExpr, condition)->opno;
  Node* column = get_leftop(condition);
  Node* bound = get_rightop(condition);
  if (exprType(bound) != TIDOID) return false;
  if (IsA(column, Const)) {
    std::swap(column, bound);
    operator_id = get_commutator(operator_id);
  }
  if (!IsA(column, Var) || castNode(Var, column)->varattno != SelfItemPointerAttributeNumber ||
      !IsA(bound, Const) || castNode(Const, bound)->constisnull) {
    return false;
  }
  const ItemPointer position = DatumGetItemPointer(castNode(Const, bound)->constvalue);
  const BlockNumber page = ItemPointerGetBlockNumberNoCheck(position);
  const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(position);
  switch (operator_id) {
    case TIDGreaterOperator:
      return page == 0 && offset < FirstOffsetNumber;
    case TIDGreaterEqOperator:
      return page == 0 && offset <= FirstOffsetNumber;
    case TIDLessOperator:
    case TIDLessEqOperator:
      return page > MaxBlockNumber;
    default:
      return false;
  }
}

}  // namespace

void reject_system_column() {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a Nyala table has no system column other than tableoid"));
}

void resolve_system_conditions(RelOptInfo* table, Oid relation_id) {
  bool uses_table_oid = table->attr_needed[TableOidAttributeNumber - table->min_attr] != nullptr;
  foreach_node(RestrictInfo, condition, table->baserestrictinfo) {
    if (is_satisfied_by_all_rows(condition->clause)) {
      table->baserestrictinfo = foreach_delete_current(table->baserestrictinfo, condition);
      continue;
    }
    Bitmapset* attributes = nullptr;
    pull_varattnos(reinterpret_cast<Node*>(condition->clause), table->relid, &attributes);
    for (int member = -1; (member = bms_next_member(attributes, member)) >= 0;) {
      const int attribute = member + FirstLowInvalidHeapAttributeNumber;
      if (attribute < 0 && attribute != TableOidAttributeNumber) reject_system_column();
      uses_table_oid |= attribute == TableOidAttributeNumber;
    }
  }
  if (uses_table_oid && list_partitions(relation_id) != NIL) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("tableoid is not supported on a Nyala table that has partitions"));
  }
}

}  // namespace nyala
