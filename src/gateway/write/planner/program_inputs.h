// Separates an expression into the part that a tablet evaluates and its inputs, which the gateway
// evaluates for each source row. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Input n appears as attribute kFirstInputAttribute + n of the target.
inline constexpr AttrNumber kFirstInputAttribute = MaxHeapAttributeNumber + 1;

/// Trivially destructible.
class InputExtractor {
 public:
  explicit InputExtractor(Relation relation) : relation_(relation) {}

  /// Returns a copy of `node` in which inputs replace the largest parts that do not use the target.
  /// If `node` is the new value of a text column, `text_type` is that column's type. Values that
  /// `node` merely selects then have that type, even those of a type that is_stored_as_text.
  Node* extract_inputs(Node* node, std::optional<Type> text_type = std::nullopt);

  /// In the format of WritePlan::program_inputs.
  List* get_inputs() const { return inputs_; }
  /// True if a numeric input has lost its display scale, on which a quotient depends.
  bool has_rescaled_input() const { return has_rescaled_input_; }

 private:
  Node* extract_from_choice(Node* node, Type text_type);
  Node* add_input(Node* expression, Type type);
  /// Returns null unless `test` compares two whole rows of the table.
  Node* expand_row_test(const DistinctExpr* test) const;

  Relation relation_;
  List* inputs_ = NIL;
  bool has_rescaled_input_ = false;
};

}  // namespace nyala
