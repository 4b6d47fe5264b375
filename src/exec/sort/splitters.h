// Assigns the rows of a table to ranges of the sorted order.
#pragma once

#include <span>

#include "exec/sort/row_order.h"

namespace nyala::exec {

/// The first splitter_count > 0 rows of the order's table are ascending, and separate
/// splitter_count + 1 buckets. Returns the bucket of each of `rows`. Those that equal a splitter
/// are spread over the buckets beside it, so that a frequent key does not make one large bucket.
uint32_t* find_buckets(const RowOrder& order, size_t splitter_count, std::span<const uint32_t> rows,
                       ScratchArena& arena);

}  // namespace nyala::exec
