// Turns source rows into operations that need no read.
#pragma once

#include <optional>
#include <vector>

#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {

class BlindWriter {
 public:
  /// Requires plan.is_blind and C++ mode.
  BlindWriter(const WritePlan& plan, StatementWrites& writes, EState* executor);

  /// Evaluates the operation of the current row. Returns false if its effect depends on the stored
  /// row after all: a value does not fit its column exactly, or raises an error or violates a
  /// constraint only if the row exists. Requires PostgreSQL mode.
  bool evaluate_row(const SourceRow& source);

  /// These require C++ mode. append_row adds the operation that was evaluated last.
  void append_row();
  void flush_rows(bool can_defer = false);
  /// Flushes the rows of a plain insert, and throws if one has a duplicate key.
  void check_inserted_keys();

  /// True if an operation can skip an existing row.
  bool has_version_guard() const { return has_version_guard_; }

 private:
  /// How to compute the value of one assignment or parameter.
  struct ValueSource {
    /// Null for a parameter.
    const ColumnSchema* column = nullptr;
    Type type;
    /// Null for the proposed row's value of `column`.
    Expr* expression = nullptr;
    ExprState* state = nullptr;
    bool is_negated = false;
  };

  void add_inserted_columns(const WritePlan& plan, WriteSpec& spec);
  void add_blind_value(const BlindValue& value, WriteSpec& spec);
  bool evaluate_values(const SourceRow& source);
  void add_program(const WritePlan& plan, WriteSpec& spec);
  /// Returns the index of a value that has the result of `expression`, adding a parameter if
  /// needed.
  size_t add_program_input(Expr* expression, Type type, WriteSpec& spec);
  bool evaluate_value(size_t assignment_index, const SourceRow& source, ValueView& value);

  StatementWrites& writes_;
  ExprContext* context_;
  std::vector<ValueSource> sources_;
  bool has_version_guard_ = false;
  /// Set unless the new values of an existing row are those of the proposed row, which is checked.
  std::optional<RowConstraints> update_constraints_;
  TupleTableSlot* updated_row_ = nullptr;
  std::vector<ValueView> values_;
  std::optional<BatchBuilder> builder_;
};

}  // namespace nyala
