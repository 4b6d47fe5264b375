// The columns that every insert must set.
#pragma once

#include <algorithm>

#include "common/data/row_operation.h"

namespace nyala {

/// Returns a NOT NULL column that an insert with `spec` leaves without a value, or nullptr.
inline const ColumnSchema* find_omitted_required_column(const Schema& schema,
                                                        const WriteSpec& spec) {
  const auto omitted = std::ranges::find_if(schema.columns, [&](const ColumnSchema& column) {
    const auto is_source = [&](const Assignment& assignment) {
      return assignment.column == column.id && assignment.sets_on_insert;
    };
    return !column.is_nullable && is_null(column.default_value) &&
           !schema.is_key_column(column.id) && std::ranges::none_of(spec.assignments, is_source);
  });
  return omitted == schema.columns.end() ? nullptr : &*omitted;
}

}  // namespace nyala
