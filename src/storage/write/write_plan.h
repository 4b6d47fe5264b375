// A WriteSpec resolved against a layout, and the arithmetic of its actions.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/data/row_operation.h"
#include "common/data/row_size_limit.h"
#include "exec/expression/row_evaluator.h"
#include "storage/format/column_layout.h"
#include "storage/format/value_bounds.h"

namespace nyala::storage {

struct WritePlan {
  struct Action {
    const ColumnInfo* column = nullptr;
    /// Among the values of a row.
    uint32_t value_index = 0;
    UpdateAction update_action = UpdateAction::kKeep;
    VersionGuard guard = VersionGuard::kNone;
    /// The new value is a sum or a result of the program.
    bool is_computed = false;
  };

  struct InsertSource {
    /// Among the values of a row, or negative for the default.
    int32_t value_index = -1;
    ValueView default_value;
  };

  /// Requires that `spec` is valid under the schema of `layout`. The plan refers to `layout`,
  /// and only one thread may use it.
  WritePlan(const ColumnLayout& layout, WriteSpec spec, bool checks_row_size);

  bool may_insert() const {
    return spec.kind == OperationKind::kInsert || spec.kind == OperationKind::kUpsert;
  }

  bool is_versioned_deletion() const {
    return spec.kind == OperationKind::kDelete && proposed_version.value_index >= 0;
  }
  bool is_provisional_deletion() const {
    return spec.uses_provisional_tombstones && spec.kind == OperationKind::kDelete &&
           version_column != nullptr && !is_versioned_deletion();
  }
  /// True if the outcome can depend on whether a tombstone is provisional.
  bool reads_provisional_tombstones() const {
    return is_versioned_deletion() || (may_insert() && spec.uses_provisional_tombstones);
  }
  /// Returns a value of the input column `column` that decides an operation with `values` as every
  /// value within `bounds` does, if there is one.
  std::optional<int64_t> find_equivalent_cell(const ColumnInfo& column, const ValueBounds& bounds,
                                              const ValueView* values) const;

  uint64_t layout_id;
  WriteSpec spec;
  /// For the rows for which size_bound.may_exceed_limit is true.
  bool checks_row_size;
  /// The program has checks.
  bool has_checks = false;
  /// Null unless the schema has a version column.
  const ColumnInfo* version_column = nullptr;
  /// Null without a program.
  std::unique_ptr<RowEvaluator> program;
  RowSizeBound size_bound;
  /// Those with kUnchanged come first.
  std::vector<Action> guards;
  /// The program's assignments come first.
  std::vector<Action> updates;
  /// For each of the program's stored_columns.
  std::vector<const ColumnInfo*> program_columns;
  /// With checks_row_size: the columns that count toward the limit.
  std::vector<const ColumnInfo*> sized_columns;
  /// For each column of the layout, the value that an insert stores.
  std::vector<InsertSource> insert_sources;
  /// See get_proposed_version.
  InsertSource proposed_version;
  /// The indexes in insert_sources of the NOT NULL columns.
  std::vector<uint32_t> required_columns;
  /// The pages that the operation uses on a live row.
  std::vector<const ColumnInfo*> live_row_columns;
  /// Those of them whose values decide the result, apart from the deletion flag.
  std::vector<const ColumnInfo*> input_columns;
  /// The slots of live_row_columns and of the key columns.
  std::vector<uint32_t> prefetched_slots;

 private:
  /// The guards of kInt64 columns that are an input for no other reason.
  std::vector<Action> sole_guards_;

  void add_program(const ColumnLayout& layout);
  void add_assignments(const ColumnLayout& layout);
  void add_version_column(const ColumnLayout& layout);
};

/// Returns true if `guard` holds between an assignment's value and the stored one.
bool is_guard_satisfied(VersionGuard guard, const ValueView& value, const ValueView& stored);

/// Returns the sum, or nullopt if it leaves the range of `type`.
std::optional<ValueView> add_values(Type type, const ValueView& left, const ValueView& right);

}  // namespace nyala::storage
