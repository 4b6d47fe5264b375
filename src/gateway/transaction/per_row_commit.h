// The commit of nyala.atomic_commit = off, which gives each row its own outcome as a native batch
// does. Requires C++ mode.
#pragma once

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// True if `buffer` holds only blind writes, none of which depends on a read.
bool can_commit_per_row(const WriteBuffer& buffer);

/// Returns the number of operations that changed a row. After a failure it sends no more, and
/// throws an error that counts the applied, rejected and unknown rows.
uint64_t commit_per_row(WriteBuffer& buffer);

}  // namespace nyala
