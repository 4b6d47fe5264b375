// The rows that MERGE inserts, and those that an update has given another key. They are buffered
// after the statement's deletions, so whether a key is a duplicate does not depend on scan order.
#pragma once

#include <optional>

#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {

/// Requires C++ mode. Create it in the executor's per-query memory context.
class DeferredInserts {
 public:
  DeferredInserts(StatementWrites& writes, EState* executor);

  /// `row` is a tuple of the table that satisfies its constraints.
  void add_row(TupleTableSlot* row);
  /// Buffers the rows as a plain INSERT does.
  void flush_rows();
  bool has_buffered_rows() const { return has_buffered_rows_; }

 private:
  /// Sets values_ to the next row, or returns false at the end. Requires PostgreSQL mode.
  bool read_row();

  StatementWrites& writes_;
  BatchBuilder builder_;
  /// Set for a table without a primary key.
  std::optional<HiddenKeyGenerator> key_generator_;
  /// The column of each of values_.
  std::vector<const ColumnSchema*> columns_;
  std::vector<ValueView> values_;
  Tuplestorestate* rows_ = nullptr;
  TupleTableSlot* row_ = nullptr;
  /// Not the executor's, in which the function that causes a flush may be running.
  ExprContext* context_ = nullptr;
  bool has_buffered_rows_ = false;
};

}  // namespace nyala
