#include "storage/write/row_decision.h"

#include "common/data/key_encoding.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {

[[gnu::always_inline]] inline void RowDecision::decode_inserted_key(const ColumnLayout& layout,
                                                                    const RowOperation& operation) {
  std::string_view key = operation.key.key;
  const ColumnSpan key_columns = layout.get_key_columns();
  for (size_t index = 0; index < key_columns.size(); ++index) {
    const PhysicalType type = key_columns[index]->physical_type;
    key_values_[index] = decode_key_column(split_key_column(key, type), type, key_bytes_[index]);
    if ((operation.negative_zero_mask >> index & 1) != 0 && key_values_[index] == ValueView(0.0)) {
      key_values_[index] = -0.0;
    }
    inserted_values_[layout.get_index(*key_columns[index])] = &key_values_[index];
  }
}

void RowDecision::make_key_row(const ColumnLayout& layout, const RowOperation& operation,
                               const ValueView& last_write) {
  static constexpr ValueView kNull;
  inserted_values_.assign(layout.get_columns().size(), &kNull);
  inserted_values_[ColumnLayout::kLastWriteSlot] = &last_write;
  decode_inserted_key(layout, operation);
}

RowOutcome RowDecision::decide_absent_row(const ColumnLayout& layout, const RowOperation& operation,
                                          const ValueView& last_write,
                                          const DeletedRows& deleted_rows) {
  const WritePlan& plan = *operation.plan;
  if (!plan.may_insert()) {
    const Timestamp timestamp = plan.spec.unchanged_since;
    const bool is_conflict =
        plan.spec.checks_locks && timestamp &&
        (deleted_rows.was_inserted_after(operation.key.hash, timestamp) ||
         (plan.spec.checks_purged_keys && deleted_rows.has_purged_key(timestamp)));
    return is_conflict ? RowOutcome::kConflict : RowOutcome::kNotFound;
  }
  inserted_values_.resize(plan.insert_sources.size());
  const ValueView** const values = inserted_values_.data();
  const ValueView** output = values;
  for (const WritePlan::InsertSource& source : plan.insert_sources) {
    *output++ =
        source.value_index < 0 ? &source.default_value : &operation.values[source.value_index];
  }
  values[ColumnLayout::kLastWriteSlot] = values[ColumnLayout::kInsertionSlot] = &last_write;
  decode_inserted_key(layout, operation);
  const auto is_missing = [=](uint32_t index) { return is_null(*values[index]); };
  if (std::ranges::any_of(plan.required_columns, is_missing)) return RowOutcome::kNullViolation;
  // Validation has limited the operation's values, but not the defaults.
  size_t row_bytes = 0;
  for (const ColumnInfo* column : plan.sized_columns) {
    row_bytes += get_counted_bytes(*values[layout.get_index(*column)]);
  }
  return row_bytes > kMaxRowBytes ? RowOutcome::kRowTooLarge : RowOutcome::kInserted;
}

bool RowDecision::is_outdated(const RowOperation& operation,
                              const ValueView& stored_version) const {
  const WritePlan& plan = *operation.plan;
  const size_t index =
      std::ranges::find(plan.updates, plan.version_column, &WritePlan::Action::column) -
      plan.updates.begin();
  const ValueView version = index < plan.updates.size() ? get_updated_value(operation, index)
                            : plan.may_insert()         ? ValueView()
                                                        : get_proposed_version(operation);
  return is_guard_satisfied(VersionGuard::kGreater, stored_version, version);
}

bool RowDecision::is_updated_row_too_large(const RowOperation& operation,
                                           CellReader read_cell) const {
  const WritePlan& plan = *operation.plan;
  size_t old_bytes = 0;
  size_t new_bytes = 0;
  for (const ColumnInfo* column : plan.sized_columns) {
    const size_t stored_bytes = get_counted_bytes(read_cell(*column));
    const size_t index =
        std::ranges::find(plan.updates, column, &WritePlan::Action::column) - plan.updates.begin();
    old_bytes += stored_bytes;
    new_bytes += index < plan.updates.size()
                     ? get_counted_bytes(get_updated_value(operation, index))
                     : stored_bytes;
  }
  // A row that is already too large may change if it does not grow.
  return new_bytes > std::max(kMaxRowBytes, old_bytes);
}

}  // namespace nyala::storage
