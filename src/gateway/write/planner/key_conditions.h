// Finds out whether the WHERE clause of UPDATE or DELETE lists the keys of its rows, in which case
// the table need not be scanned. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/postgres.h"

namespace nyala {

struct KeyConditions {
  /// One expression per key column, in key order, which does not use the table. Set-returning
  /// expressions among them have equal lengths, and so advance together in a target list.
  List* key_values = NIL;
  bool has_set_values = false;
  /// The subqueries that key_values refer to, as entries to append to the query's range table.
  List* new_entries = NIL;
  /// The other conjuncts.
  List* remaining_conjuncts = NIL;
};

/// Matches `key = value`, `key = ANY (array)`, lists of rows and `key IN (subquery)`, in any
/// combination with at most one array or list. `key_attributes` holds integers. Changes nothing.
std::optional<KeyConditions> match_key_conditions(const Query* query, Relation relation,
                                                  List* key_attributes, List* conjuncts);

}  // namespace nyala
