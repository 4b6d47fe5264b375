// Divides aggregate calls between the two levels of regrouping.h. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/read/translation/pushdown_scope.h"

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

/// Returns the computation of `call` from the results of calls over parts of its input, or nullptr
/// if there is none. `add_partial_call` returns the expression that holds such a result.
Node* combine_partial_aggregates(const Aggref& call,
                                 absl::FunctionRef<Node*(Node*)> add_partial_call);

/// Returns `expression` with each Aggref replaced by its computation from pushed calls.
Node* rewrite_aggregates(Node* expression, AggregateRewrite* rewrite);

}  // namespace nyala
