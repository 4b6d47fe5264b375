// ORDER BY with LIMIT over decoded rows.
#pragma once

#include <span>
#include <vector>

#include "common/column_batch.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Ties are broken by index.
bool is_row_before(const ColumnBatch& batch, std::span<const SortKey> sort_keys, uint32_t left,
                   uint32_t right);

/// Returns the indexes of the first `limit` rows, in order. Only the columns of `sort_keys` need to
/// have rows. Ties are broken by index.
std::vector<uint32_t> find_first_rows(const ColumnBatch& batch, std::span<const SortKey> sort_keys,
                                      uint64_t limit);

/// Returns the first `limit` rows and those that tie with the last, ascending by index. Requires
/// 0 < limit <= batch.row_count.
std::vector<uint32_t> find_first_rows_with_ties(const ColumnBatch& batch, const SortKey& sort_key,
                                                uint64_t limit);

ColumnBatch make_empty_batch(std::span<const Type> types);

/// Appends the given rows of `source`, which has the same column types.
void append_rows(const ColumnBatch& source, std::span<const uint32_t> rows, ColumnBatch& target);

}  // namespace nyala::exec
