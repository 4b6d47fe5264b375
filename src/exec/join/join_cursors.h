// The operators that probe a join table and return its unpaired rows.
#pragma once

#include <memory>

#include "exec/join/join_state.h"

namespace nyala::exec {

/// Replaces `stream`, the probe side, by the join's rows. `state` must be built before they are
/// read.
void add_join_probe(Stream& stream, std::shared_ptr<JoinState> state, size_t build_row_count,
                    TaskContext& context);

}  // namespace nyala::exec
