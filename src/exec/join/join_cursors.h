// The operators that probe a join table and return its unpaired rows.
#pragma once

#include <memory>

#include "exec/join/join_state.h"

namespace nyala::exec {

/// Replaces `stream`, the probe side, by the join's rows. Requires that `state` is built.
void add_join_probe(Stream& stream, std::shared_ptr<JoinState> state, TaskContext& context);

}  // namespace nyala::exec
