#include "storage/row_decision.h"

#include "common/key_encoding.h"

namespace nyala::storage {

RowOutcome RowDecision::decide_absent_row(const ColumnLayout& layout, const RowOperation& operation,
                                          const ValueView& last_write) {
  const WritePlan& plan = *operation.plan;
  if (!plan.may_insert()) return RowOutcome::kNotFound;
  inserted_values_.resize(plan.insert_sources.size());
  const ValueView** const values = inserted_values_.data();
  const ValueView** output = values;
  for (const WritePlan::InsertSource& source : plan.insert_sources) {
    *output++ =
        source.value_index < 0 ? &source.default_value : &operation.values[source.value_index];
  }
  values[ColumnLayout::kLastWriteSlot] = &last_write;
  std::string_view key = operation.key.key;
  const ColumnSpan key_columns = layout.get_key_columns();
  for (size_t index = 0; index < key_columns.size(); ++index) {
    const PhysicalType type = key_columns[index]->physical_type;
    key_values_[index] = decode_key_column(split_key_column(key, type), type, key_bytes_[index]);
    values[layout.get_index(*key_columns[index])] = &key_values_[index];
  }
  const auto is_missing = [=](uint32_t index) { return is_null(*values[index]); };
  return std::ranges::any_of(plan.required_columns, is_missing) ? RowOutcome::kNullViolation
                                                                : RowOutcome::kInserted;
}

}  // namespace nyala::storage
