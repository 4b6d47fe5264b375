// The subexpressions of a pushed scan that are computed once and sent as constants.
//
// PostgreSQL evaluates them when a row reaches them, and a scan needs them before its first row. So
// an evaluation must leave no trace if no row would have reached it. An error is discarded, and
// leaves the expression to the gateway. A subquery, whose effects and errors cannot be undone,
// runs only once the translator has found a row that reaches it. Requires C++ mode.
#pragma once

#include <optional>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

class RuntimeValues {
 public:
  /// `node` must outlive this object.
  RuntimeValues(PlanState& node, List* expressions);

  /// Makes the next reads evaluate anew.
  void clear_values();
  /// Lets the expressions that have failed be evaluated again, for other parameters.
  void clear_failures();
  /// The result is in the node's per-tuple memory. Throws UnsupportedExpression if the evaluation
  /// fails without having run a subquery.
  NullableDatum read_value(int index);
  /// True if read_value would run a subquery.
  bool has_pending_subquery(int index) const;
  bool has_pending_subquery() const;
  Expr* get_expression(int index) const { return entries_[index].state->expr; }

 private:
  struct Entry {
    ExprState* state = nullptr;
    std::optional<NullableDatum> value;
    /// An error may have left `state` unusable.
    bool has_failed = false;
  };

  PlanState& node_;
  std::vector<Entry> entries_;
};

}  // namespace nyala
