// All functions of this file require PostgreSQL mode.
#include "gateway/ddl/table/range_parameters.h"

extern "C" {
#include <catalog/namespace.h>
#include <parser/parse_coerce.h>
}

namespace nyala {
namespace {

bool assign_parameter_types(Node* node, void* parse_state) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), assign_parameter_types, parse_state, 0);
  if (IsA(node, FuncExpr)) {
    const FuncExpr* call = castNode(FuncExpr, node);
    for (int index = 0; index < list_length(call->args); ++index) {
      auto* argument = static_cast<Node*>(list_nth(call->args, index));
      auto* named = IsA(argument, NamedArgExpr) ? castNode(NamedArgExpr, argument) : nullptr;
      if (named != nullptr) argument = reinterpret_cast<Node*>(named->arg);
      if (!IsA(argument, Param) || exprType(argument) != UNKNOWNOID ||
          get_func_namespace(call->funcid) != get_namespace_oid("nyala", true)) {
        continue;
      }
      // The parser's hook for parameters changes `argument` in place.

      coerce_type(static_cast<ParseState*>(parse_state), argument, UNKNOWNOID, TEXTOID, -1,
                  COERCION_IMPLICIT, COERCE_IMPLICIT_CAST, -1);
    }
  }
  return expression_tree_walker(node, assign_parameter_types, parse_state);
}

}  // namespace

void assign_range_parameter_types(ParseState* parse_state, Query* query) {
  // Only a statement whose parameter types can be inferred has this hook.
  if (parse_state->p_coerce_param_hook != nullptr)
    assign_parameter_types(reinterpret_cast<Node*>(query), parse_state);
}

}  // namespace nyala
