// ORDER BY, OFFSET and LIMIT.
#pragma once

#include "exec/pipeline/stream.h"
#include "exec/query/query_plan.h"

namespace nyala::exec {

/// Up to this many rows are selected by each worker before they are sorted.
inline constexpr uint64_t kMaxTopRowCount = 8 << 10;

/// The offset plus the limit, or kNoRowLimit.
inline uint64_t get_end_position(const SortNode& sort) {
  return sort.offset + std::min(sort.limit.value_or(kNoRowLimit), kNoRowLimit - sort.offset);
}

/// Replaces `stream` by stored rows in order. A sample divides the rows into ranges of keys. They
/// are clustered by range, so that each worker sorts one at a time in its cache, and the others may
/// spill.
Phases sort_stream(Stream& stream, SortNode sort, TaskContext& context);

}  // namespace nyala::exec
