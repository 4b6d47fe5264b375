#include "gateway/read/memoize_keys.h"

#include "gateway/read/query_rewrites.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

/// Returns the path without Memoize if a column cannot be hashed.
Path* use_columns_as_keys(MemoizePath* cache) {
  List* columns = list_concat_unique(
      NIL, pull_var_clause(reinterpret_cast<Node*>(cache->param_exprs), PVC_INCLUDE_PLACEHOLDERS));
  List* operators = NIL;
  foreach_ptr(Node, column, columns) {
    const TypeCacheEntry* type =
        lookup_type_cache(exprType(column), TYPECACHE_EQ_OPR | TYPECACHE_HASH_PROC);
    if (!OidIsValid(type->eq_opr) || !OidIsValid(type->hash_proc)) return cache->subpath;
    operators = lappend_oid(operators, type->eq_opr);
  }
  cache->param_exprs = columns;
  cache->hash_operators = operators;
  // An expression may tell equal values apart, such as 1.0 and 1.00.
  cache->binary_mode = true;
  return &cache->path;
}

}  // namespace

void replace_failing_memoize_keys(RelOptInfo* join) {
  foreach_ptr(Path, path, join->pathlist) {
    if (!IsA(path, NestPath)) continue;
    Path*& inner = castNode(NestPath, path)->jpath.innerjoinpath;
    if (!IsA(inner, MemoizePath)) continue;
    MemoizePath* cache = castNode(MemoizePath, inner);
    if (IsA(cache->subpath, CustomPath) && can_expression_fail(cache->param_exprs)) {
      inner = use_columns_as_keys(cache);
    }
  }
}

}  // namespace nyala
