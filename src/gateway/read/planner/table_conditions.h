// Divides the conditions on a table between the tablet servers and the gateway.
//
// Row security policies and the conditions of a security-barrier view come first. If the gateway
// must evaluate one, no later condition is pushed, because row counts, fallbacks and errors would
// reveal whether it holds for hidden rows. The exception is PostgreSQL's own for index scans: a
// leakproof condition on the primary key. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/translation/pushdown_scope.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

struct DividedConditions {
  /// RestrictInfos, with the security conditions first.
  List* pushed = NIL;
  List* local = NIL;
  /// Some of the conditions may be security conditions.
  bool has_security_order = false;
  /// No element of `pushed` after this many is one.
  int pushed_security_count = 0;
  /// Some of `local` may be, so the servers return hidden rows.
  bool has_local_security_condition = false;
};

/// Returns the RestrictInfos of one plan node in the order in which PostgreSQL evaluates them.
List* sort_conditions(PlannerInfo* root, List* conditions);

/// `conditions` are in the order of evaluation.
DividedConditions divide_conditions(PlannerInfo* root, const RelOptInfo* table,
                                    const PushdownScope& scope, List* conditions);

}  // namespace nyala
