// Searches, rewrites and builds PostgreSQL expressions. Requires C++ mode.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "gateway/postgres.h"

namespace nyala {

/// Runs in PostgreSQL mode.
using NodePredicate = absl::FunctionRef<bool(const Node*)>;

/// Returns the outermost nodes of `expression` that satisfy `is_match`, from left to right.
std::vector<Node*> find_nodes(const void* expression, NodePredicate is_match);
std::vector<Var*> find_variables(const void* expression);

/// Returns a copy of `expression` in which those nodes are replaced. `make_replacement` runs in C++
/// mode. Throws UnsupportedExpression if the result is too large.
Node* replace_nodes(const void* expression, NodePredicate is_match,
                    absl::FunctionRef<Node*(Node*)> make_replacement);

/// Returns a NULL of the type of `expression`.
Node* make_null_of(const Node* expression);
/// Returns CASE WHEN condition THEN result ELSE otherwise END.
Node* make_conditional(Node* condition, Node* result, Node* otherwise);
/// Returns a call of a boolean operator.
Node* make_operator_call(Oid operator_id, Node* left, Node* right, Oid collation);
/// Compares two expressions of one type with its default equality.
Node* make_equality(Node* left, Node* right);
bool are_nodes_equal(const void* left, const void* right);

}  // namespace nyala
