// Lets transactions increment the same rows concurrently while no order of them can overflow.
// See journal/design/hot-counters.md.
//
// A vote that shares keys adds up the magnitudes that all queued work can give each incremented
// cell of those keys. Its dry run then checks that the stored value can move that far in both
// directions. Work that is logged later either votes in the same way, or executes after it.
#pragma once

#include <optional>

#include "tablet/apply/work_queue.h"

namespace nyala {

/// Returns `work` with leading operations that overflow unless the bounds hold, and that leave the
/// outcomes of the others unchanged. Returns nothing if a sum exceeds its type. Only for a dry run.
/// `shared_keys` is the result of WorkQueue::find_shared_keys, and not empty.
std::optional<Work> add_bound_checks(const Schema& schema, const WorkQueue& queue, const Work& work,
                                     const absl::flat_hash_set<uint64_t>& shared_keys);

/// True if such a dry run has rejected a row that might pass without the other work, or after it.
bool depends_on_shared_keys(const RowRejection& rejection);

}  // namespace nyala
