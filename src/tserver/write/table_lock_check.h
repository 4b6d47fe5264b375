// Keeps writes out of the log of a tablet whose keys a transaction with DDL holds. A logged write
// would wait just as long, but its client could not tell after a timeout whether it has applied.
#pragma once

#include "tablet/tablet.h"
#include "tserver/write/received_write.h"

namespace nyala {

/// Returns a transient error if the command `index` of `write` would wait for such a transaction.
/// No result depends on it: the log holds back a command that passes.
Result<void> check_table_lock(const Tablet& tablet, const ReceivedWrite& write, size_t index);

}  // namespace nyala
