// Divides aggregate calls between the two levels of regrouping.h. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/pushdown_scope.h"

namespace nyala {

struct AggregateRewrite {
  const PushdownScope* scope = nullptr;
  /// The Aggrefs that the tablet servers compute.
  List* pushed_calls = NIL;
  /// The arguments and filters that the second level evaluates.
  List* local_arguments = NIL;
  /// Those among them by which its input must be sorted.
  List* sorted_arguments = NIL;
  int second_level_call_count = 0;
  bool has_failed = false;
};

/// Returns a call of an aggregate whose state and result are not polymorphic. A null `argument` is
/// *.
Node* make_aggregate_call(Oid function, Node* argument, Expr* filter = nullptr);

/// Returns `expression` with each Aggref replaced by its computation from pushed calls.
Node* rewrite_aggregates(Node* expression, AggregateRewrite* rewrite);

}  // namespace nyala
