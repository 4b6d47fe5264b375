// The planner's question whether an expression can be pushed down. Requires PostgreSQL mode.
//
// The answers assume ordinary parameter values. An execution translates again with the actual ones.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

struct PushdownScope {
  /// The range table index of the Nyala relation.
  int relation_index = 0;
  /// That relation and the inputs joined to it. A Var of any other is a runtime value.
  const Bitmapset* relations = nullptr;
  /// The Vars of joined inputs that the tablet servers can look up.
  List* joined_columns = NIL;

  bool can_push_expression(void* expression) const;
  bool can_push_sort_key(void* expression) const;
  bool can_push_group_key(void* expression, bool is_regrouped = false) const;
  bool can_push_aggregate(Aggref* call) const;
  /// Requires keys and Aggrefs that can be pushed.
  bool can_push_group_filter(List* keys, List* aggregates, List* conditions) const;
};

/// True if the order of a sort clause on `expression` is the order of the tablet servers, or its
/// reverse, which is then reported in `is_descending`.
bool has_native_order(const SortGroupClause& clause, const Node* expression, bool& is_descending);

/// True if the operator and collation compare for equality as the tablet servers do.
bool has_native_equality(Oid operator_id, Oid collation);

}  // namespace nyala
