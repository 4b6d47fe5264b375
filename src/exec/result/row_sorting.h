// ORDER BY with LIMIT over decoded rows.
#pragma once

#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Returns the indexes of the first `limit` rows, in order. Only the columns of `sort_keys` need to
/// have rows. Ties are broken by index.
std::vector<uint32_t> find_first_rows(const ColumnBatch& batch, std::span<const SortKey> sort_keys,
                                      uint64_t limit);

ColumnBatch make_empty_batch(std::span<const Type> types);

/// Appends the given rows of `source`, which has the same column types.
void append_rows(const ColumnBatch& source, std::span<const uint32_t> rows, ColumnBatch& target);

}  // namespace nyala::exec
