#include "gateway/read/planner/aggregate_rewrite.h"

#include <algorithm>
#include <array>

#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <catalog/pg_aggregate.h>
#include <parser/parse_coerce.h>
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

Node* make_call(Oid function, Node* left, Node* right) {
  return reinterpret_cast<Node*>(makeFuncExpr(function, get_func_rettype(function),
                                              lappend(lappend(NIL, left), right), InvalidOid,
                                              InvalidOid, COERCE_EXPLICIT_CALL));
}

Node* make_cast(Node* argument, Oid type) {
  return coerce_to_target_type(nullptr, argument, exprType(argument), type, -1, COERCION_EXPLICIT,
                               COERCE_EXPLICIT_CAST, -1);
}

Oid get_sum_function(const Node* argument) {
  return std::ranges::find(kSumFunctions, exprType(argument), &SumFunction::argument_type)
      ->function;
}

/// `total` is a sum of counts, and NULL if there are none.
Node* convert_to_count(Node* total) {
  CoalesceExpr* count = makeNode(CoalesceExpr);
  count->coalescetype = INT8OID;
  count->args =
      lappend(lappend(NIL, make_cast(total, INT8OID)),
              makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(0), false, true));
  count->location = -1;
  return reinterpret_cast<Node*>(count);
}

/// The executor indexes the calls of an Agg node by these numbers.
Node* number_call(Node* node, AggregateRewrite& rewrite) {
  Aggref* call = castNode(Aggref, node);
  call->aggno = call->aggtransno = rewrite.second_level_call_count++;
  return node;
}

void add_local_argument(void* expression, AggregateRewrite& rewrite) {
  rewrite.local_arguments = list_append_unique(rewrite.local_arguments, expression);
}

/// Divides one call between the levels.
class CallRewrite {
 public:
  /// If the argument is not pushed, it is computed once per group and weighted by the group's rows.
  CallRewrite(const Aggref& call, bool is_argument_pushed, AggregateRewrite& rewrite)
      : rewrite_(rewrite), is_argument_pushed_(is_argument_pushed) {
    if (!call.aggstar)
      argument_ = reinterpret_cast<Node*>(linitial_node(TargetEntry, call.args)->expr);
    if (!is_argument_pushed) add_local_argument(argument_, rewrite);
    if (call.aggfilter == nullptr) return;
    if (is_argument_pushed && rewrite.scope->can_push_expression(call.aggfilter)) {
      pushed_filter_ = call.aggfilter;
    } else {
      local_filter_ = call.aggfilter;
      add_local_argument(local_filter_, rewrite);
    }
  }

  Node* make_count() { return convert_to_count(count_values()); }

  /// The result's type may be wider than that of the original call.
  Node* make_sum() {
    if (is_argument_pushed_) return add_values(push_call(get_sum_function(argument_), argument_));
    const bool is_double = exprType(argument_) == FLOAT8OID;
    const Oid type = is_double ? FLOAT8OID : NUMERICOID;
    return add_values(make_call(is_double ? F_FLOAT8MUL : F_NUMERIC_MUL, make_cast(argument_, type),
                                make_cast(push_call(F_COUNT_, nullptr), type)));
  }

  Node* make_average(Oid type) {
    if (exprType(argument_) == FLOAT4OID) argument_ = make_cast(argument_, FLOAT8OID);
    Node* sum = make_sum();
    if (type == NUMERICOID) return make_call(F_NUMERIC_DIV, sum, count_values());
    if (type == FLOAT8OID) {
      // PostgreSQL starts this sum at 0, so it is never -0.
      sum = make_call(F_FLOAT8PL, sum,
                      reinterpret_cast<Node*>(makeConst(FLOAT8OID, -1, InvalidOid, sizeof(double),
                                                        Float8GetDatum(0), false, true)));
    }
    return make_call(type == INTERVALOID ? F_INTERVAL_DIV : F_FLOAT8DIV, sum,
                     make_cast(count_values(), FLOAT8OID));
  }

  /// Requires a pushed argument.
  Node* make_extremum(Oid function) {
    return make_second_level_call(function, push_call(function, argument_), local_filter_);
  }

 private:
  Node* push_call(Oid function, Node* argument) {
    Node* call = make_aggregate_call(function, argument, pushed_filter_);
    rewrite_.pushed_calls = list_append_unique(rewrite_.pushed_calls, call);
    return call;
  }

  Node* make_second_level_call(Oid function, Node* argument, Expr* filter) {
    return number_call(make_aggregate_call(function, argument, filter), rewrite_);
  }

  Node* add_values(Node* value) {
    return make_second_level_call(get_sum_function(value), value, local_filter_);
  }

  /// Returns a numeric, which is NULL if there are no groups.
  Node* count_values() {
    if (is_argument_pushed_) {
      return add_values(push_call(argument_ != nullptr ? F_COUNT_ANY : F_COUNT_, argument_));
    }
    NullTest* is_counted = makeNode(NullTest);
    is_counted->arg = reinterpret_cast<Expr*>(argument_);
    is_counted->nulltesttype = IS_NOT_NULL;
    is_counted->location = -1;
    auto* filter = reinterpret_cast<Node*>(is_counted);
    if (local_filter_ != nullptr) {
      // AND would evaluate the argument after a filter that is NULL.
      BooleanTest* is_selected = makeNode(BooleanTest);
      is_selected->arg = local_filter_;
      is_selected->booltesttype = IS_TRUE;
      is_selected->location = -1;
      filter = make_and_qual(reinterpret_cast<Node*>(is_selected), filter);
    }
    return make_second_level_call(F_SUM_INT8, push_call(F_COUNT_, nullptr),
                                  reinterpret_cast<Expr*>(filter));
  }

  AggregateRewrite& rewrite_;
  const bool is_argument_pushed_;
  /// Null for count(*).
  Node* argument_ = nullptr;
  Expr* pushed_filter_ = nullptr;
  Expr* local_filter_ = nullptr;
};

/// For a call that ignores duplicates.
Node* keep_call(const Aggref& call, AggregateRewrite& rewrite) {
  foreach_node(TargetEntry, argument, call.args) {
    add_local_argument(argument->expr, rewrite);
    if (call.aggpresorted)
      rewrite.sorted_arguments = lappend(rewrite.sorted_arguments, argument->expr);
  }
  if (call.aggfilter != nullptr) add_local_argument(call.aggfilter, rewrite);
  return number_call(static_cast<Node*>(copyObjectImpl(&call)), rewrite);
}

/// True if a row count can stand for repeated values, with at most the rounding of a double.
bool can_weight_argument(AggregateFunction function, const Aggref& call) {
  const Oid type = linitial_oid(call.aggargtypes);
  if (function == AggregateFunction::kCount) return !type_is_rowtype(type);
  return type == INT2OID || type == INT4OID || type == INT8OID || type == NUMERICOID ||
         type == FLOAT8OID;
}

Node* rewrite_call(const Aggref& call, AggregateRewrite& rewrite) {
  using enum AggregateFunction;
  if (call.aggdistinct != NIL) return keep_call(call, rewrite);
  const AggregateFunction function = classify_aggregate(call);
  if (function == kVariance || function == kPercentile) {
    rewrite.has_failed = true;
    return keep_call(call, rewrite);
  }
  Aggref unfiltered_call = call;
  unfiltered_call.aggfilter = nullptr;
  const bool is_pushed = rewrite.scope->can_push_aggregate(&unfiltered_call);
  const bool is_extremum = function == kMin || function == kMax;
  if (!is_pushed && (function == kOther || is_extremum || call.aggorder != NIL ||
                     !can_weight_argument(function, call))) {
    rewrite.has_failed |= !is_extremum;
    return keep_call(call, rewrite);
  }
  CallRewrite divided_call(call, is_pushed, rewrite);
  if (is_extremum) return divided_call.make_extremum(call.aggfnoid);
  if (function == kCount) return divided_call.make_count();
  if (function == kAverage) return divided_call.make_average(call.aggtype);
  return make_cast(divided_call.make_sum(), call.aggtype);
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
  if (call->aggtype == ANYENUMOID) call->aggtype = call->aggtranstype = exprType(argument);
  call->aggstar = argument == nullptr;
  if (argument != nullptr) {
    call->aggargtypes = lappend_oid(NIL, exprType(argument));
    call->args =
        lappend(NIL, makeTargetEntry(reinterpret_cast<Expr*>(argument), 1, nullptr, false));
  }
  call->aggfilter = filter;
  call->aggkind = AGGKIND_NORMAL;
  call->aggsplit = AGGSPLIT_SIMPLE;
  call->location = -1;
  return reinterpret_cast<Node*>(call);
}

Node* combine_partial_aggregates(const Aggref& call,
                                 absl::FunctionRef<Node*(Node*)> add_partial_call) {
  using enum AggregateFunction;
  if (call.aggdistinct != NIL || call.aggorder != NIL || call.agglevelsup > 0) return nullptr;
  const auto add_partial_results = [&](Node* partial_call) {
    return make_aggregate_call(get_sum_function(partial_call), add_partial_call(partial_call));
  };
  auto* const same_call = static_cast<Node*>(copyObjectImpl(&call));
  const AggregateFunction function = classify_aggregate(call);
  if (function == kCount) return convert_to_count(add_partial_results(same_call));
  if (function == kMin || function == kMax) {
    Aggref* extremum = castNode(Aggref, copyObjectImpl(&call));
    linitial_node(TargetEntry, extremum->args)->expr =
        reinterpret_cast<Expr*>(add_partial_call(same_call));
    extremum->aggargtypes = lappend_oid(NIL, call.aggtype);
    extremum->aggfilter = nullptr;
    return reinterpret_cast<Node*>(extremum);
  }
  if (!std::ranges::contains(kSumFunctions, call.aggtype, &SumFunction::argument_type)) {
    return nullptr;
  }
  if (function == kSum) return make_cast(add_partial_results(same_call), call.aggtype);
  if (function != kAverage || call.aggtype != NUMERICOID) return nullptr;
  auto* argument = reinterpret_cast<Node*>(linitial_node(TargetEntry, call.args)->expr);
  Node* sum = make_aggregate_call(get_sum_function(argument), argument, call.aggfilter);
  Node* count = make_aggregate_call(F_COUNT_ANY, argument, call.aggfilter);
  return make_call(F_NUMERIC_DIV, add_partial_results(sum), add_partial_results(count));
}

Node* rewrite_aggregates(Node* expression, AggregateRewrite* rewrite) {
  if (expression == nullptr) return nullptr;
  if (IsA(expression, Aggref)) return rewrite_call(*castNode(Aggref, expression), *rewrite);
  const int call_count = rewrite->second_level_call_count;
  Node* result = expression_tree_mutator(expression, rewrite_aggregates, rewrite);
  // The planner keeps one alternative, and the executor crashes on a gap in the call numbers.
  rewrite->has_failed |=
      IsA(expression, AlternativeSubPlan) && rewrite->second_level_call_count != call_count;
  return result;
}

}  // namespace nyala
