#include "gateway/read/aggregate_rewrite.h"

#include <algorithm>
#include <array>

#include "gateway/read/aggregate_translation.h"

extern "C" {
#include <catalog/pg_aggregate.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

struct SumFunction {
  Oid argument_type;
  Oid function;
};

constexpr std::array<SumFunction, 7> kSumFunctions = {{{INT2OID, F_SUM_INT2},
                                                       {INT4OID, F_SUM_INT4},
                                                       {INT8OID, F_SUM_INT8},
                                                       {NUMERICOID, F_SUM_NUMERIC},
                                                       {FLOAT4OID, F_SUM_FLOAT4},
                                                       {FLOAT8OID, F_SUM_FLOAT8},
                                                       {INTERVALOID, F_SUM_INTERVAL}}};

Node* make_call(Oid function, List* arguments, CoercionForm form) {
  return reinterpret_cast<Node*>(
      makeFuncExpr(function, get_func_rettype(function), arguments, InvalidOid, InvalidOid, form));
}

Node* make_cast(Oid function, Node* argument) {
  return make_call(function, lappend(NIL, argument), COERCE_EXPLICIT_CAST);
}

Oid get_sum_function(const Node* argument) {
  return std::ranges::find(kSumFunctions, exprType(argument), &SumFunction::argument_type)
      ->function;
}

/// The executor indexes the calls of an Agg node by these numbers.
Node* number_call(Node* node, AggregateRewrite& rewrite) {
  Aggref* call = castNode(Aggref, node);
  call->aggno = call->aggtransno = rewrite.second_level_call_count++;
  return node;
}

Node* combine_pushed_call(Oid function, Node* pushed_call, AggregateRewrite& rewrite) {
  rewrite.pushed_calls = list_append_unique(rewrite.pushed_calls, pushed_call);
  return number_call(make_aggregate_call(function, pushed_call), rewrite);
}

/// The sum of bigint values is numeric.
Node* add_pushed_values(Node* pushed_call, AggregateRewrite& rewrite) {
  return combine_pushed_call(get_sum_function(pushed_call), pushed_call, rewrite);
}

Node* rewrite_count(Node* call, AggregateRewrite& rewrite) {
  CoalesceExpr* count = makeNode(CoalesceExpr);
  count->coalescetype = INT8OID;
  count->args =
      lappend(lappend(NIL, make_cast(F_INT8_NUMERIC, add_pushed_values(call, rewrite))),
              makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(0), false, true));
  count->location = -1;
  return reinterpret_cast<Node*>(count);
}

Node* rewrite_average(const Aggref& call, AggregateRewrite& rewrite) {
  auto* argument = reinterpret_cast<Node*>(linitial_node(TargetEntry, call.args)->expr);
  if (exprType(argument) == FLOAT4OID) argument = make_cast(F_FLOAT8_FLOAT4, argument);
  Node* sum = add_pushed_values(
      make_aggregate_call(get_sum_function(argument), argument, call.aggfilter), rewrite);
  Node* count =
      add_pushed_values(make_aggregate_call(F_COUNT_ANY, argument, call.aggfilter), rewrite);
  Oid division = F_NUMERIC_DIV;
  if (call.aggtype != NUMERICOID) {
    division = call.aggtype == INTERVALOID ? F_INTERVAL_DIV : F_FLOAT8DIV;
    count = make_cast(F_FLOAT8_NUMERIC, count);
  }
  return make_call(division, lappend(lappend(NIL, sum), count), COERCE_EXPLICIT_CALL);
}

Node* keep_call(Node* node, AggregateRewrite& rewrite) {
  const Aggref* call = castNode(Aggref, node);
  foreach_node(TargetEntry, argument, call->args) {
    rewrite.local_arguments = list_append_unique(rewrite.local_arguments, argument->expr);
  }
  if (call->aggfilter != nullptr) {
    rewrite.local_arguments = list_append_unique(rewrite.local_arguments, call->aggfilter);
  }
  return number_call(static_cast<Node*>(copyObjectImpl(node)), rewrite);
}

}  // namespace

Node* make_aggregate_call(Oid function, Node* argument, Expr* filter) {
  Aggref* call = makeNode(Aggref);
  call->aggfnoid = function;
  call->aggtype = get_func_rettype(function);
  call->inputcollid = exprCollation(argument);
  call->aggcollid = type_is_collatable(call->aggtype) ? call->inputcollid : InvalidOid;
  call->aggtranstype =
      GetSysCacheOid1(AGGFNOID, Anum_pg_aggregate_aggtranstype, ObjectIdGetDatum(function));
  call->aggargtypes = lappend_oid(NIL, exprType(argument));
  call->args = lappend(NIL, makeTargetEntry(reinterpret_cast<Expr*>(argument), 1, nullptr, false));
  call->aggfilter = filter;
  call->aggkind = AGGKIND_NORMAL;
  call->aggsplit = AGGSPLIT_SIMPLE;
  call->location = -1;
  return reinterpret_cast<Node*>(call);
}

Node* rewrite_aggregates(Node* expression, AggregateRewrite* rewrite) {
  if (expression == nullptr) return nullptr;
  if (!IsA(expression, Aggref)) {
    return expression_tree_mutator(expression, rewrite_aggregates, rewrite);
  }
  Aggref* call = castNode(Aggref, expression);
  if (call->aggdistinct != NIL) return keep_call(expression, *rewrite);
  const AggregateFunction function = classify_aggregate(*call);
  const bool is_extremum =
      function == AggregateFunction::kMin || function == AggregateFunction::kMax;
  if (!rewrite->scope->can_push_aggregate(call)) {
    rewrite->has_failed |= !is_extremum;
    return keep_call(expression, *rewrite);
  }
  if (is_extremum) return combine_pushed_call(call->aggfnoid, expression, *rewrite);
  if (function == AggregateFunction::kCount) return rewrite_count(expression, *rewrite);
  if (function == AggregateFunction::kAverage) return rewrite_average(*call, *rewrite);
  Node* sum = add_pushed_values(expression, *rewrite);
  return call->aggtype == INT8OID ? make_cast(F_INT8_NUMERIC, sum) : sum;
}

}  // namespace nyala
