// What Schema::version_column means for a key without a live row. A *tombstone* is a deleted row
// whose deletion flag holds the timestamp at which it expires.
#pragma once

#include "storage/write/row_decision.h"

namespace nyala::storage {

/// Returns the deletion flag of a row that is deleted at `timestamp`.
inline ValueView make_deletion_flag(const Schema& schema, Timestamp timestamp) {
  if (!schema.version_column) return int64_t{0};
  return static_cast<int64_t>(
      std::min(add_duration(timestamp, schema.tombstone_retention), kMaxTimestamp).value);
}

inline bool is_tombstone(const ValueView& deletion_flag, Timestamp time) {
  return convert_to_timestamp(deletion_flag) > time;
}

/// Returns the version that `operation` would insert or that its deletion carries, or NULL.
inline ValueView get_proposed_version(const RowOperation& operation) {
  const WritePlan::InsertSource& source = operation.plan->proposed_version;
  return source.value_index < 0 ? source.default_value : operation.values[source.value_index];
}

/// Returns kSkipped if a tombstone outranks `operation`, kDeleted if that writes a tombstone, and
/// otherwise nothing. `read_cell(const ColumnInfo&)` is called only if `has_deleted_row`.
std::optional<RowOutcome> decide_by_tombstone(const ColumnLayout& layout,
                                              const RowOperation& operation,
                                              Timestamp decision_time, bool has_deleted_row,
                                              const auto& read_cell) {
  const WritePlan& plan = *operation.plan;
  const ValueView version = get_proposed_version(operation);
  if (is_null(version)) return std::nullopt;
  const VersionGuard guard = plan.spec.replaces_equal_tombstone && plan.may_insert()
                                 ? VersionGuard::kGreaterOrEqual
                                 : VersionGuard::kGreater;
  if (has_deleted_row && is_tombstone(read_cell(layout.get_deleted_column()), decision_time) &&
      !is_guard_satisfied(guard, version, read_cell(*plan.version_column))) {
    return RowOutcome::kSkipped;
  }
  if (plan.spec.kind == OperationKind::kDelete) return RowOutcome::kDeleted;
  return std::nullopt;
}

}  // namespace nyala::storage
