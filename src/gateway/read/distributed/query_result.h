// Turns the result of a distributed query into SQL rows.
#pragma once

#include <vector>

#include "gateway/read/distributed/query_builder.h"

namespace nyala {

class QueryResultRows {
 public:
  /// Compiles the expressions of `query` in the current memory context, for `node`. The rows go to
  /// `destination`, which must be virtual. Requires C++ mode.
  QueryResultRows(const BuiltQuery& query, std::vector<ColumnBatch> batches, PlanState& node,
                  TupleTableSlot* destination);

  /// Returns `destination`, which is empty after the last row. Requires PostgreSQL mode.
  TupleTableSlot* fetch_row();
  void rewind_rows() { batch_index_ = next_row_ = 0; }

 private:
  struct Variable {
    OutputColumn layout;
    /// Set if the value is the stored text of its type.
    std::optional<StoredTextParser> parser;
  };

  void store_variables(const ColumnBatch& batch, size_t row);

  std::vector<Variable> variables_;
  std::vector<ColumnBatch> batches_;
  size_t batch_index_ = 0;
  size_t next_row_ = 0;
  TupleTableSlot* destination_;
  /// Its scan tuple has the variables.
  ExprContext* context_ = nullptr;
  ExprState* conditions_ = nullptr;
  ProjectionInfo* projection_ = nullptr;
};

}  // namespace nyala
