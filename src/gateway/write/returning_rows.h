// The result of RETURNING. Requires PostgreSQL mode.
#pragma once

#include <vector>

#include "gateway/write/statement_writes.h"

namespace nyala {

/// Holds back each result until its row is known to have been applied.
class ReturningRows {
 public:
  /// Results have the descriptor of `result_slot`, which is virtual, and end up in `output`.
  void initialize_projection(List* returning, Relation relation, EState* executor,
                             TupleTableSlot* result_slot, Tuplestorestate* output);

  /// Evaluates the result for the current source row. A row that does not exist is null. Does
  /// nothing for a statement without RETURNING.
  void add_row(RowNumber row_number, TupleTableSlot* old_row, TupleTableSlot* new_row);
  /// Outputs the results of the applied rows, and forgets the others.
  void output_applied_rows(const StatementWrites& writes);

 private:
  ProjectionInfo* projection_ = nullptr;
  TupleTableSlot* null_row_ = nullptr;
  TupleTableSlot* stored_result_ = nullptr;
  Tuplestorestate* results_ = nullptr;
  Tuplestorestate* output_ = nullptr;
  std::vector<RowNumber> row_numbers_;
};

}  // namespace nyala
