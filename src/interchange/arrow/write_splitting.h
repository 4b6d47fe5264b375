// Divides a batch of upserts into several, without changing the order of the writes to one key.
#pragma once

#include <span>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala {

Column select_rows(const Column& column, std::span<const uint32_t> rows);

/// Returns batches in which each row assigns only the columns that it has. `presence` has one flag
/// per row for each assignment.
std::vector<WriteBatch> split_by_presence(const WriteBatch& batch, size_t key_column_count,
                                          std::span<const std::vector<bool>* const> presence);

/// Returns batches whose rows are within kMaxRowBytes. A larger row is written with empty values,
/// and then with one update per value. Requires distinct keys.
std::vector<WriteBatch> split_oversized_rows(WriteBatch batch, size_t key_column_count);

}  // namespace nyala
