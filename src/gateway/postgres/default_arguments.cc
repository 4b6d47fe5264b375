#include "gateway/postgres/default_arguments.h"

extern "C" {
#include <catalog/pg_proc.h>
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

bool has_volatile_default(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), has_volatile_default, nullptr, 0);
  }
  return may_call_volatile_function(find_default_arguments(node)) ||
         expression_tree_walker(node, has_volatile_default, nullptr);
}

}  // namespace

Node* find_default_arguments(Node* node) {
  if (!IsA(node, FuncExpr)) return nullptr;
  const FuncExpr* call = castNode(FuncExpr, node);
  if (call->funcid < FirstNormalObjectId) return nullptr;
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(call->funcid));
  if (!HeapTupleIsValid(tuple)) return nullptr;
  void* defaults = nullptr;
  if (list_length(call->args) < static_cast<Form_pg_proc>(GETSTRUCT(tuple))->pronargs) {
    defaults = stringToNode(
        TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_proargdefaults)));
  }
  ReleaseSysCache(tuple);
  return static_cast<Node*>(defaults);
}

bool may_call_volatile_function(void* node) {
  return contain_volatile_functions(static_cast<Node*>(node)) ||
         has_volatile_default(static_cast<Node*>(node), nullptr);
}

}  // namespace nyala
