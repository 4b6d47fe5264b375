// Tells whether a commit would be a conflict, without sending its writes. Requires C++ mode.
#pragma once

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// Adds to `checks` those of `buffer` that only a tablet can evaluate. They precede all operations.
void copy_version_checks(WriteBuffer& buffer, WriteBuffer& checks);

/// Evaluates the other checks and the operations of the transaction's `buffer` on the latest rows.
/// Returns true if one no longer has the outcome that the transaction was told.
bool has_changed_outcome(WriteBuffer& buffer);

}  // namespace nyala
