// Decodes the source rows of a WritePlan.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/data/hidden_key.h"
#include "common/data/schema.h"
#include "gateway/write/executor/row_constraints.h"
#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Converts a Datum of another type than its column's, such as a bigint for an integer column.
/// Returns nothing if the column cannot hold the value. Requires PostgreSQL mode.
std::optional<ValueView> convert_operand(Type column_type, Oid operand_type, Datum datum);

/// Returns the value of `column` in `row`, a virtual tuple of the table. Requires PostgreSQL mode.
ValueView get_slot_value(const TupleTableSlot* row, const ColumnSchema& column);

/// Returns a virtual tuple of the table whose attributes are all NULL. Requires PostgreSQL mode.
TupleTableSlot* create_row_slot(Relation relation, EState* executor);

/// Returns a generator with a new writer ID. Requires C++ mode.
HiddenKeyGenerator create_key_generator();

/// Allocates in the per-tuple memory of `context` while it exists, and then frees that memory.
class RowMemoryScope {
 public:
  explicit RowMemoryScope(ExprContext* context)
      : row_memory_(context->ecxt_per_tuple_memory),
        caller_memory_(MemoryContextSwitchTo(row_memory_)) {}
  ~RowMemoryScope() {
    MemoryContextSwitchTo(caller_memory_);
    MemoryContextReset(row_memory_);
  }
  RowMemoryScope(const RowMemoryScope&) = delete;
  RowMemoryScope& operator=(const RowMemoryScope&) = delete;

 private:
  MemoryContext row_memory_;
  MemoryContext caller_memory_;
};

/// The current source row. The constructor requires C++ mode, and the methods PostgreSQL mode.
class SourceRow {
 public:
  SourceRow(const WritePlan& plan, Relation relation, const Schema& schema, EState* executor);

  /// Makes `slot` the current row, also in the executor's expression context. Returns false if no
  /// row can have its key. Values refer to `slot` and to per-tuple memory.
  bool load_row(TupleTableSlot* slot);
  /// For an insertion, raises an error if the proposed row is invalid.
  void enforce_constraints() const;

  /// The row that an insertion proposes.
  TupleTableSlot* get_proposed_row() const { return proposed_row_; }
  std::span<const ValueView> get_key_values() const { return key_values_; }
  /// The index in list_clauses.
  int get_clause_index() const { return clause_index_; }
  /// Valid until the next call. Empty for a row that MERGE inserts.
  const std::string& encode_key();

 private:
  const WritePlan& plan_;
  ExprContext* context_;
  std::vector<const ColumnSchema*> key_columns_;
  std::vector<std::optional<int>> padded_key_lengths_;
  TupleTableSlot* proposed_row_ = nullptr;
  std::optional<RowConstraints> constraints_;
  /// Set for an insertion into a table without a primary key.
  std::optional<HiddenKeyGenerator> key_generator_;
  std::vector<ValueView> key_values_;
  std::string key_;
  int clause_index_ = 0;
  bool has_key_ = true;
};

}  // namespace nyala
