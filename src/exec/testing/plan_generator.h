// Seeded, valid scan plans over a table of make_random_table.
#pragma once

#include "exec/scan_plan.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {

class PlanGenerator {
 public:
  /// Both arguments must outlive the generator.
  PlanGenerator(const Table& table, Random& random) : table_(table), random_(random) {}

  ScanPlan draw_plan();
  /// Uses an operation on typed text, which the reference evaluator lacks. Its input may be
  /// invalid.
  ScanPlan draw_typed_text_plan();

 private:
  Type draw_type();
  /// Returns a type for which `is_accepted` is true.
  template <class Predicate>
  Type draw_type_if(Predicate is_accepted);
  /// Returns a value of `expression` for some row, so that comparisons with it are selective.
  Value draw_similar_value(const Expression& expression);
  Value draw_constant(Type type);

  Expression draw_expression(Type type, int depth);
  Expression draw_leaf(Type type);
  Expression draw_predicate(int depth);
  Expression draw_choice(Type type, int depth);
  Expression draw_lookup(Type type, int depth);
  /// Returns an operation that may be invalid.
  Expression draw_operation(Type type, int depth);
  Expression draw_text_function(int depth);
  Aggregate draw_aggregate();

  const Table& table_;
  Random& random_;
  std::vector<Expression> earlier_expressions_;
};

}  // namespace nyala::testing
