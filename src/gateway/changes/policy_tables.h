// Finds the tables that a table's row security policies read. Requires C++ mode.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

struct PolicyTables {
  /// Through subqueries, views, functions and other policies. A function body that is a string
  /// counts as using every relation and function whose name is one of its words.
  std::vector<TableHandle> tables;
  /// Of the same tables.
  std::vector<Oid> relation_ids;
  /// A function may compute its statements, and so read any other table.
  bool has_dynamic_sql = false;
  /// The words of the function bodies that are strings, whose names are resolved only when they
  /// run.
  absl::flat_hash_set<std::string> body_words;
  /// All relations and functions that the search has reached, also views and built-in ones.
  std::vector<Oid> reached_relation_ids;
  std::vector<Oid> reached_function_ids;
  /// The result may depend on the time of the transaction.
  bool uses_clock = false;
};

/// Covers the SELECT policies of all roles, so a query may read fewer tables.
PolicyTables find_policy_tables(Relation relation);
/// The same for the functions that `view` calls, without the tables that it names itself.
PolicyTables find_view_function_tables(Relation view);

/// True if a policy of a table, for any command, or a view's query has a call of a function that
/// can run queries.
bool calls_user_code(Relation relation);

}  // namespace nyala
