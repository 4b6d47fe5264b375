// Recognizes and builds the expressions that write planning needs. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/postgres.h"

namespace nyala {

bool is_integer_type(Oid type_oid);

/// Returns the attribute if `node` is a column of range table entry `varno`, or else zero.
AttrNumber get_column_attribute(Node* node, int varno);

/// Returns the B-tree strategy of a built-in operator whose operands have the same type or are both
/// integers, or else zero.
int get_comparison_strategy(Oid operator_id, Oid collation_id);

struct ColumnComparison {
  AttrNumber attribute = InvalidAttrNumber;
  /// With the column on the left.
  int strategy = 0;
  /// Does not use the table.
  Expr* value = nullptr;
};

std::optional<ColumnComparison> match_comparison(Node* node, int varno, Relation relation);

Node* make_unnest_call(Node* array);

/// Returns the arguments of nested AND or OR expressions, or `node` alone.
List* flatten_boolean(Node* node, BoolExprType type);

}  // namespace nyala
