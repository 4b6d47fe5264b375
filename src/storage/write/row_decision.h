// Decides the outcome of one operation, for the real write and for the dry run.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "storage/history/deleted_rows.h"
#include "storage/index/key_lookup.h"
#include "storage/write/stored_cells.h"
#include "storage/write/write_plan.h"

namespace nyala::storage {

struct RowOperation {
  const WritePlan* plan = nullptr;
  HashedKey key;
  /// One per assignment and parameter.
  const ValueView* values = nullptr;
  /// The row with the key, deleted or not. An insert sets it.
  RowLocation location;
  /// Null, or some cells of that row.
  const StoredCells* stored_cells = nullptr;
  /// Has the saved writes to that row from load_row_pages on, if they matter.
  SavedRow* saved_row = nullptr;
  /// See OperationReader.
  uint32_t negative_zero_mask = 0;
  /// One of its values, or a result of its program, may count toward the size of the row.
  bool may_grow_row = false;
};

/// The outcome of one operation and the values that it stores. Reuse one object for many rows.
class RowDecision {
 public:
  /// For a row that is absent or deleted. `last_write` must outlive the use of the result.
  RowOutcome decide_absent_row(const ColumnLayout& layout, const RowOperation& operation,
                               const ValueView& last_write, const DeletedRows& deleted_rows);
  /// `read_cell(const ColumnInfo&)` returns the stored value of one of the plan's input_columns.
  template <class ReadCell>
  [[gnu::always_inline]] RowOutcome decide_live_row(const ColumnLayout& layout,
                                                    const RowOperation& operation,
                                                    ReadCell read_cell);

  /// Sets the inserted values to the key of `operation`, `last_write` and NULLs.
  void make_key_row(const ColumnLayout& layout, const RowOperation& operation,
                    const ValueView& last_write);

  /// After kInserted: the value of each column of the layout.
  std::span<const ValueView* const> get_inserted_values() const { return inserted_values_; }
  /// After kUpdated: the value of the plan's update number `index`.
  const ValueView& get_updated_value(const RowOperation& operation, size_t index) const {
    const WritePlan::Action& update = operation.plan->updates[index];
    return update.is_computed ? computed_values_[index] : operation.values[update.value_index];
  }

 private:
  using CellReader = absl::FunctionRef<ValueView(const ColumnInfo&)>;

  void decode_inserted_key(const ColumnLayout& layout, const RowOperation& operation);
  bool is_updated_row_too_large(const RowOperation& operation, CellReader read_cell) const;
  /// True if the update or deletion would lower `stored_version`.
  bool is_outdated(const RowOperation& operation, const ValueView& stored_version) const;

  /// By update.
  std::vector<ValueView> computed_values_;
  std::vector<const ValueView*> inserted_values_;
  std::array<ValueView, kMaxKeyColumnCount> key_values_;
  std::array<std::string, kMaxKeyColumnCount> key_bytes_;
};

template <class ReadCell>
inline RowOutcome RowDecision::decide_live_row(const ColumnLayout& layout,
                                               const RowOperation& operation, ReadCell read_cell) {
  const WritePlan& plan = *operation.plan;
  if (plan.spec.kind == OperationKind::kInsert) return RowOutcome::kDuplicateKey;
  const auto is_later = [&](const ColumnInfo& column, Timestamp timestamp) {
    return timestamp && convert_to_timestamp(read_cell(column)) > timestamp;
  };
  if (!plan.may_insert() && is_later(layout.get_insertion_column(), plan.spec.inserted_by)) {
    return RowOutcome::kNotFound;
  }
  if (is_later(layout.get_last_write_column(), plan.spec.unchanged_since) ||
      (plan.spec.checks_locks &&
       is_later(layout.get_last_lock_column(), plan.spec.unchanged_since))) {
    return RowOutcome::kConflict;
  }
  for (const WritePlan::Action& guard : plan.guards) {
    if (!is_guard_satisfied(guard.guard, operation.values[guard.value_index],
                            read_cell(*guard.column))) {
      return guard.guard == VersionGuard::kUnchanged ? RowOutcome::kConflict : RowOutcome::kSkipped;
    }
  }
  if (computed_values_.size() < plan.updates.size()) computed_values_.resize(plan.updates.size());
  const auto read_stored = [&](size_t index) { return read_cell(*plan.program_columns[index]); };
  if (plan.program != nullptr) {
    const RowOutcome outcome =
        plan.program->compute_row({operation.values, read_stored}, computed_values_.data());
    if (outcome != RowOutcome::kUpdated) return outcome;
  }
  for (size_t index = 0; index < plan.updates.size(); ++index) {
    const WritePlan::Action& update = plan.updates[index];
    const ColumnInfo& column = *update.column;
    if (update.update_action == UpdateAction::kIncrement) {
      const std::optional<ValueView> sum =
          add_values(column.type, read_cell(column), operation.values[update.value_index]);
      if (!sum) return RowOutcome::kOverflow;
      computed_values_[index] = *sum;
    }
    if (is_null(get_updated_value(operation, index)) && !column.is_nullable) {
      return RowOutcome::kNullViolation;
    }
  }
  if (plan.version_column != nullptr && is_outdated(operation, read_cell(*plan.version_column)))
    return RowOutcome::kSkipped;
  if (plan.spec.kind == OperationKind::kDelete) return RowOutcome::kDeleted;
  if (plan.updates.empty() && !plan.spec.is_rewrite) return RowOutcome::kSkipped;
  if (plan.has_checks) {
    const RowOutcome outcome = plan.program->check_row({operation.values, read_stored});
    if (outcome != RowOutcome::kUpdated) return outcome;
  }
  return plan.checks_row_size && is_updated_row_too_large(operation, read_cell)
             ? RowOutcome::kRowTooLarge
             : RowOutcome::kUpdated;
}

}  // namespace nyala::storage
