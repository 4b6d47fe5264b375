// The result of RETURNING. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

class ReturningRows {
 public:
  /// Results have the descriptor of the result slot of `node`, and are added to `output`.
  void initialize_projection(List* returning, Relation relation, PlanState* node,
                             Tuplestorestate* output);

  /// Evaluates the result for the current source row. A row that does not exist is null. Does
  /// nothing for a statement without RETURNING.
  void add_row(TupleTableSlot* old_row, TupleTableSlot* new_row);

 private:
  ProjectionInfo* projection_ = nullptr;
  TupleTableSlot* null_row_ = nullptr;
  Tuplestorestate* output_ = nullptr;
};

}  // namespace nyala
