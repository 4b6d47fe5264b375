// What Schema::version_column means for a key without a live row. A *tombstone* is a deleted row
// whose deletion flag holds the timestamp at which it expires.
//
// A *provisional* tombstone (WriteSpec::uses_provisional_tombstones) has its deletion as the row's
// last write, and expires one timestamp early. No other expires before its last write's retention.
#pragma once

#include "storage/write/row_decision.h"

namespace nyala::storage {

/// Returns the deletion flag of a row that is deleted at `timestamp`.
inline ValueView make_deletion_flag(const Schema& schema, Timestamp timestamp) {
  if (!schema.version_column) return int64_t{0};
  return static_cast<int64_t>(
      std::min(add_duration(timestamp, schema.tombstone_retention), kMaxTimestamp).value);
}

/// The same for the deletion `plan`.
inline ValueView make_deletion_flag(const Schema& schema, Timestamp timestamp,
                                    const WritePlan& plan) {
  return std::get<int64_t>(make_deletion_flag(schema, timestamp)) -
         (plan.is_provisional_deletion() ? 1 : 0);
}

inline bool is_provisional(const Schema& schema, const ValueView& deletion_flag,
                           const ValueView& last_write) {
  return convert_to_timestamp(deletion_flag) <
         convert_to_timestamp(make_deletion_flag(schema, convert_to_timestamp(last_write)));
}

inline bool is_tombstone(const ValueView& deletion_flag, Timestamp time) {
  return convert_to_timestamp(deletion_flag) > time;
}

/// Returns the version that `operation` would insert or that its deletion carries, or NULL.
inline ValueView get_proposed_version(const RowOperation& operation) {
  const WritePlan::InsertSource& source = operation.plan->proposed_version;
  return source.value_index < 0 ? source.default_value : operation.values[source.value_index];
}

/// Returns kSkipped if a tombstone outranks `operation`, kConflict for a tie that its client must
/// decide, kDeleted if it writes a tombstone, and otherwise nothing. `read_cell(const ColumnInfo&)`
/// is called only if `has_deleted_row`.
std::optional<RowOutcome> decide_by_tombstone(const ColumnLayout& layout,
                                              const RowOperation& operation,
                                              Timestamp decision_time, bool has_deleted_row,
                                              const auto& read_cell) {
  const WritePlan& plan = *operation.plan;
  const ValueView version = get_proposed_version(operation);
  if (is_null(version)) return std::nullopt;
  const ValueView flag = has_deleted_row ? read_cell(layout.get_deleted_column()) : ValueView();
  if (has_deleted_row && is_tombstone(flag, decision_time)) {
    const ValueView stored_version = read_cell(*plan.version_column);
    if (!is_guard_satisfied(VersionGuard::kGreaterOrEqual, version, stored_version))
      return RowOutcome::kSkipped;
    const bool is_tie = !is_guard_satisfied(VersionGuard::kGreater, version, stored_version);
    if (is_tie && plan.reads_provisional_tombstones()) {
      if (!is_provisional(layout.get_schema(), flag, read_cell(layout.get_last_write_column())))
        return RowOutcome::kSkipped;
      if (plan.may_insert() && !plan.spec.replaces_equal_tombstone) return RowOutcome::kConflict;
    } else if (is_tie && !plan.spec.replaces_equal_tombstone) {
      return RowOutcome::kSkipped;
    }
  }
  if (plan.spec.kind == OperationKind::kDelete) return RowOutcome::kDeleted;
  return std::nullopt;
}

}  // namespace nyala::storage
