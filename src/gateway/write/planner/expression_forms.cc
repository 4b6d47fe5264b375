#include "gateway/write/planner/expression_forms.h"

#include "gateway/postgres/column_types.h"
#include "gateway/write/planner/write_plan.h"

extern "C" {
#include <access/stratnum.h>
#include <utils/fmgroids.h>
#include <utils/typcache.h>
}

namespace nyala {

bool is_integer_type(Oid type_oid) {
  return type_oid == INT2OID || type_oid == INT4OID || type_oid == INT8OID;
}

AttrNumber get_column_attribute(Node* node, int varno) {
  if (IsA(node, RelabelType)) {
    auto* argument = reinterpret_cast<Node*>(castNode(RelabelType, node)->arg);
    if (exprType(node) == TEXTOID || exprType(node) == get_base_type(exprType(argument)))
      node = argument;
  }
  if (!IsA(node, Var)) return InvalidAttrNumber;
  const Var* variable = castNode(Var, node);
  return variable->varno == varno && variable->varlevelsup == 0 && variable->varattno > 0
             ? variable->varattno
             : InvalidAttrNumber;
}

int get_comparison_strategy(Oid operator_id, Oid collation_id) {
  if (operator_id >= FirstNormalObjectId ||
      (OidIsValid(collation_id) && !get_collation_isdeterministic(collation_id))) {
    return InvalidStrategy;
  }
  Oid left_type = InvalidOid;
  Oid right_type = InvalidOid;
  op_input_types(operator_id, &left_type, &right_type);
  if (left_type != right_type && !(is_integer_type(left_type) && is_integer_type(right_type))) {
    return InvalidStrategy;
  }
  return get_op_opfamily_strategy(
      operator_id, lookup_type_cache(left_type, TYPECACHE_BTREE_OPFAMILY)->btree_opf);
}

std::optional<ColumnComparison> match_comparison(Node* node, int varno, Relation relation) {
  if (!IsA(node, OpExpr) || list_length(castNode(OpExpr, node)->args) != 2) return std::nullopt;
  const OpExpr* operation = castNode(OpExpr, node);
  const int strategy = get_comparison_strategy(operation->opno, operation->inputcollid);
  for (int side = 0; side < 2 && strategy != InvalidStrategy; ++side) {
    const AttrNumber attribute =
        get_column_attribute(static_cast<Node*>(list_nth(operation->args, side)), varno);
    auto* value = static_cast<Node*>(list_nth(operation->args, 1 - side));
    if (attribute != InvalidAttrNumber && find_used_attributes(value, varno, relation) == nullptr) {
      return ColumnComparison{attribute, side == 0 ? strategy : BTMaxStrategyNumber + 1 - strategy,
                              reinterpret_cast<Expr*>(value)};
    }
  }
  return std::nullopt;
}

Node* make_unnest_call(Node* array) {
  FuncExpr* call =
      makeFuncExpr(F_UNNEST_ANYARRAY, get_element_type(exprType(array)), lappend(NIL, array),
                   exprCollation(array), exprCollation(array), COERCE_EXPLICIT_CALL);
  call->funcretset = true;
  return reinterpret_cast<Node*>(call);
}

List* flatten_boolean(Node* node, BoolExprType type) {
  if (node == nullptr) return NIL;
  if (!IsA(node, BoolExpr) || castNode(BoolExpr, node)->boolop != type) return lappend(NIL, node);
  check_stack_depth();
  List* arguments = NIL;
  foreach_ptr(Node, argument, castNode(BoolExpr, node)->args) {
    List* nested = flatten_boolean(argument, type);
    arguments = arguments == NIL ? nested : list_concat(arguments, nested);
  }
  return arguments;
}

}  // namespace nyala
