#include "common/data/row_size_limit.h"

#include <algorithm>

#include "common/data/row_program.h"

namespace nyala {

size_t get_max_counted_bytes(Type type) {
  constexpr size_t kMaxCharacterBytes = 4;
  if (get_physical_type(type) != PhysicalType::kBytes || type.kind == TypeKind::kUuid) return 0;
  if (type.max_length == 0) return kMaxCellBytes;
  return get_counted_bytes(std::min(kMaxCellBytes, kMaxCharacterBytes * type.max_length));
}

RowSizeBound::RowSizeBound(const Schema& schema, const WriteSpec& spec,
                           const DecodedProgram* program) {
  if (spec.allows_oversized_row || spec.kind == OperationKind::kDelete) return;
  const bool may_insert = spec.kind != OperationKind::kUpdate;
  const bool may_update = spec.kind != OperationKind::kInsert;
  size_t max_row_bytes = 0;
  for (const ColumnSchema& column : schema.columns) {
    const size_t max_bytes = get_max_counted_bytes(column.type);
    if (max_bytes == 0 || schema.is_key_column(column.id)) continue;
    max_row_bytes += max_bytes;
    if (may_insert) inserted_.fixed_bytes += get_counted_bytes(view_value(column.default_value));
  }
  if (max_row_bytes <= kMaxRowBytes) return;
  if (may_update) updated_.fixed_bytes = max_row_bytes;
  for (uint32_t index = 0; index < spec.assignments.size(); ++index) {
    const Assignment& assignment = spec.assignments[index];
    const ColumnSchema& column = *schema.find_column(assignment.column);
    const size_t max_bytes = get_max_counted_bytes(column.type);
    if (max_bytes == 0) continue;
    if (may_insert && assignment.sets_on_insert) {
      inserted_.fixed_bytes -= get_counted_bytes(view_value(column.default_value));
      inserted_.value_indexes.push_back(index);
    }
    if (may_update && assignment.update_action == UpdateAction::kSet) {
      updated_.fixed_bytes -= max_bytes;
      updated_.value_indexes.push_back(index);
    }
  }
  const bool grows_without_large_value =
      inserted_.fixed_bytes > kMaxRowBytes || (program != nullptr && program->can_grow_row);
  max_unchecked_row_size_ = grows_without_large_value ? 0 : kMaxUncountedCellBytes;
}

bool RowSizeBound::has_excess_bytes(std::span<const ValueView> values) const {
  const auto is_large = [](const ValueView& value) { return get_counted_bytes(value) != 0; };
  if (max_unchecked_row_size_ != 0 && std::ranges::none_of(values, is_large)) return false;
  const auto exceeds_limit = [&](const SizeTerms& terms) {
    size_t size_bytes = terms.fixed_bytes;
    for (const uint32_t index : terms.value_indexes) size_bytes += get_counted_bytes(values[index]);
    return size_bytes > kMaxRowBytes;
  };
  return exceeds_limit(inserted_) || exceeds_limit(updated_);
}

}  // namespace nyala
