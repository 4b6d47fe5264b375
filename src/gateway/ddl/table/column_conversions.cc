#include "gateway/ddl/table/column_conversions.h"

#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/column_types.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
#include <parser/parse_expr.h>
#include <parser/parse_relation.h>
#include <parser/parse_type.h>
}

namespace nyala {
namespace {

/// Returns nullptr if there is no assignment cast to the new type.
Node* make_conversion(Relation relation, const FormData_pg_attribute& attribute,
                      ColumnDef* definition) {
  ParseState* state = make_parsestate(nullptr);
  addNSItemToQuery(
      state, addRangeTableEntryForRelation(state, relation, AccessShareLock, nullptr, false, true),
      false, true, true);
  Node* source =
      definition->raw_default != nullptr
          ? transformExpr(state, copyObject(definition->raw_default), EXPR_KIND_ALTER_COL_TRANSFORM)
          : reinterpret_cast<Node*>(makeVar(1, attribute.attnum, attribute.atttypid,
                                            attribute.atttypmod, attribute.attcollation, 0));
  PostgresType type;
  typenameTypeIdAndMod(state, definition->typeName, &type.oid, &type.modifier);
  Node* conversion = coerce_to_target_type(state, source, exprType(source), type.oid, type.modifier,
                                           COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
  assign_expr_collations(state, conversion);
  return conversion;
}

}  // namespace

List* list_column_conversions(Relation relation, List* commands) {
  List* conversions = NIL;
  foreach_node(AlterTableCmd, command, commands) {
    if (command->subtype != AT_AlterColumnType) continue;
    const AttrNumber number = get_attnum(RelationGetRelid(relation), command->name);
    if (number <= 0) continue;
    const FormData_pg_attribute attribute = *TupleDescAttr(RelationGetDescr(relation), number - 1);
    if (Node* conversion =
            make_conversion(relation, attribute, castNode(ColumnDef, command->def))) {
      conversions = lappend(conversions, makeTargetEntry(reinterpret_cast<Expr*>(conversion),
                                                         number, nullptr, false));
    }
  }
  return conversions;
}

bool changes_stored_column(const TargetEntry* conversion) {
  // Only the replay of a rewrite omits the expression.
  if (!is_builtin_expression(reinterpret_cast<Node*>(conversion->expr))) return true;
  // The planner replaces a cast that keeps every value with a RelabelType.
  Expr* source = expression_planner(conversion->expr);
  while (IsA(source, RelabelType)) source = castNode(RelabelType, source)->arg;
  if (!IsA(source, Var) || castNode(Var, source)->varattno != conversion->resno) return true;
  const ColumnType old_type = resolve_expression_type(source);
  const ColumnType new_type = resolve_expression_type(conversion->expr);
  // A cidr is a valid inet, but has another text.
  if (new_type.is_stored_as_text() && new_type.base.oid != old_type.base.oid) return true;
  return new_type.stored_type != old_type.stored_type || new_type.text_form != old_type.text_form ||
         new_type.find_padded_length() != old_type.find_padded_length();
}

}  // namespace nyala
