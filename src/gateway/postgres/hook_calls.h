// The arguments of the hooks through which a statement passes, as the steps of src/gateway/hooks
// receive them. Every step requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <tcop/utility.h>
}

namespace nyala {

struct PlannerCall {
  Query* query;
  const char* query_string;
  int cursor_options;
  ParamListInfo parameters;
};

struct ExecutorStartCall {
  QueryDesc* query;
  int flags;
};

struct ExecutorRunCall {
  QueryDesc* query;
  ScanDirection direction;
  /// Zero is no limit.
  uint64 row_limit;
};

struct UtilityCall {
  Node* get_statement() const { return planned->utilityStmt; }
  /// Returns the same call for another statement.
  UtilityCall replace_statement(PlannedStmt* replacement) const {
    UtilityCall call = *this;
    call.planned = replacement;
    return call;
  }

  PlannedStmt* planned;
  const char* query_string;
  bool is_read_only_tree;
  ProcessUtilityContext context;
  ParamListInfo parameters;
  QueryEnvironment* environment;
  DestReceiver* destination;
  QueryCompletion* completion;
};

/// Runs the remaining steps of a hook, of which PostgreSQL's implementation is the last. A step may
/// call it any number of times, and with other arguments.
template <class Call, class Return = void>
using NextStep = Return (*)(const Call&);

using NextPlanner = NextStep<PlannerCall, PlannedStmt*>;

}  // namespace nyala
