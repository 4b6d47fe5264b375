#include "gateway/write/planner/program_inputs.h"

#include "gateway/postgres/column_types.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <utils/fmgroids.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

/// For a numeric without a precision. A row whose value does not fit is not written blindly.
constexpr Type kNumericInputType{TypeKind::kDecimal, 24, 8};
constexpr Type kTextType{TypeKind::kText};

bool is_text_type(Oid type) { return type == TEXTOID || type == VARCHAROID; }

template <class T>
Node* get_node(T* node) {
  return reinterpret_cast<Node*>(node);
}

/// A computed numeric or interval is a number in a row program, although a column stores it as
/// text.
bool has_text_form(const Node* node) {
  const TextForm form = resolve_expression_type(node).text_form;
  return form == TextForm::kNumeric || form == TextForm::kInterval ? IsA(node, Var)
                                                                   : form != TextForm::kNone;
}

/// True if `node` uses the operand of a CASE that encloses it.
bool uses_outer_case_value(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, CaseExpr) && castNode(CaseExpr, node)->arg != nullptr) {
    return uses_outer_case_value(get_node(castNode(CaseExpr, node)->arg), nullptr);
  }
  return IsA(node, CaseTestExpr) || expression_tree_walker(node, uses_outer_case_value, nullptr);
}

}  // namespace

Node* InputExtractor::add_input(Node* expression, Type type) {
  const PostgresType input_type = get_postgres_type(type);
  Var* variable = makeVar(kTargetVarno, 0, input_type.oid, input_type.modifier, InvalidOid, 0);
  int index = contain_volatile_functions(expression) ? list_length(inputs_) : 0;
  for (; index < list_length(inputs_); index += 2) {
    if (equal(list_nth(inputs_, index), expression) &&
        equal(list_nth(inputs_, index + 1), variable))
      break;
  }
  if (index == list_length(inputs_))
    inputs_ = lappend(lappend(inputs_, expression), copyObject(variable));
  variable->varattno =
      static_cast<AttrNumber>(kFirstInputAttribute + std::min(index / 2, int{kMaxColumnCount}));
  return get_node(variable);
}

Node* InputExtractor::expand_row_test(const DistinctExpr* test) const {
  const TupleDesc descriptor = RelationGetDescr(relation_);
  foreach_ptr(Node, argument, test->args) {
    if (!IsA(argument, Var) || castNode(Var, argument)->varattno != 0 ||
        castNode(Var, argument)->varno == OUTER_VAR) {
      return nullptr;
    }
  }
  List* tests = NIL;
  for (int index = 0; index < descriptor->natts; ++index) {
    const Form_pg_attribute attribute = TupleDescAttr(descriptor, index);
    if (attribute->attisdropped) continue;
    if (resolve_column_type(*attribute).is_stored_as_text()) return nullptr;
    DistinctExpr* column_test = copyObject(const_cast<DistinctExpr*>(test));
    column_test->opno = lookup_type_cache(attribute->atttypid, TYPECACHE_EQ_OPR)->eq_opr;
    column_test->opfuncid = get_opcode(column_test->opno);
    column_test->inputcollid = attribute->attcollation;
    column_test->args = NIL;
    foreach_node(Var, row, test->args) {
      column_test->args =
          lappend(column_test->args, makeVar(row->varno, attribute->attnum, attribute->atttypid,
                                             attribute->atttypmod, attribute->attcollation, 0));
    }
    tests = lappend(tests, column_test);
  }
  return get_node(make_orclause(tests));
}

Node* InputExtractor::extract_from_choice(Node* node, Type text_type) {
  const auto extract_result = [&](void* result) {
    return extract_inputs(static_cast<Node*>(result), text_type);
  };
  if (IsA(node, Var) && resolve_expression_type(node).is_stored_as_text()) {
    return get_node(
        makeVar(kTargetVarno, castNode(Var, node)->varattno, TEXTOID, -1, InvalidOid, 0));
  }
  if (IsA(node, RelabelType) && is_text_type(exprType(node)) &&
      is_text_type(exprType(get_node(castNode(RelabelType, node)->arg)))) {
    return extract_result(castNode(RelabelType, node)->arg);
  }
  // The check of the length, which values of text_type pass.
  if (IsA(node, FuncExpr) && castNode(FuncExpr, node)->funcid == F_VARCHAR_VARCHAR_INT4_BOOL &&
      find_type(VARCHAROID, exprTypmod(node)) == text_type) {
    return extract_result(linitial(castNode(FuncExpr, node)->args));
  }
  if (IsA(node, CoalesceExpr)) {
    CoalesceExpr* choice = copyObject(castNode(CoalesceExpr, node));
    foreach_ptr(Node, argument, choice->args) {
      list_nth_cell(choice->args, foreach_current_index(argument))->ptr_value =
          extract_result(argument);
    }
    return get_node(choice);
  }
  if (!IsA(node, CaseExpr)) return nullptr;
  CaseExpr* choice = copyObject(castNode(CaseExpr, node));
  choice->arg = reinterpret_cast<Expr*>(extract_inputs(get_node(choice->arg)));
  foreach_node(CaseWhen, branch, choice->args) {
    branch->expr = reinterpret_cast<Expr*>(extract_inputs(get_node(branch->expr)));
    branch->result = reinterpret_cast<Expr*>(extract_result(branch->result));
  }
  choice->defresult = reinterpret_cast<Expr*>(extract_result(choice->defresult));
  return get_node(choice);
}

Node* InputExtractor::extract_inputs(Node* node, std::optional<Type> text_type) {
  if (node == nullptr) return nullptr;
  check_stack_depth();
  // These parts of SQL/JSON expressions have no type.
  if (IsA(node, JsonFormat) || IsA(node, JsonReturning)) return node;
  const bool is_input = !IsA(node, List) && !IsA(node, CaseWhen) && !IsA(node, JsonBehavior) &&
                        find_used_attributes(node, kTargetVarno, relation_) == nullptr &&
                        !uses_outer_case_value(node, nullptr);
  if (is_input && text_type) return add_input(node, *text_type);
  if (is_input && !IsA(node, Const)) {
    const PostgresType base = resolve_expression_type(node).base;
    if (const auto type = find_type(base.oid, base.modifier)) return add_input(node, *type);
    if (exprType(node) == NUMERICOID) {
      has_rescaled_input_ = true;
      return add_input(node, kNumericInputType);
    }
  }
  if (Node* choice = text_type ? extract_from_choice(node, *text_type) : nullptr) return choice;
  if (IsA(node, NullTest) && has_text_form(get_node(castNode(NullTest, node)->arg))) {
    NullTest* test = copyObject(castNode(NullTest, node));
    test->arg = reinterpret_cast<Expr*>(extract_inputs(get_node(test->arg), kTextType));
    return get_node(test);
  }
  if (Node* tests =
          IsA(node, DistinctExpr) ? expand_row_test(castNode(DistinctExpr, node)) : nullptr) {
    return extract_inputs(tests);
  }
  const auto extract_from_child = [](Node* child, void* extractor) {
    return static_cast<InputExtractor*>(extractor)->extract_inputs(child);
  };
  return expression_tree_mutator(node, +extract_from_child, this);
}

}  // namespace nyala
