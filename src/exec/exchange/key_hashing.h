// Hashes the keys of a batch, with the same result on every server.
#pragma once

#include <span>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Returns one hash per row of the batch, which is arbitrary outside `rows`. Keys of one physical
/// type that are equal in SQL, or both NULL, have equal hashes in any layout.
const uint64_t* hash_keys(std::span<const Operand> keys, const RowSet& rows, ScratchArena& arena);

}  // namespace nyala::exec
