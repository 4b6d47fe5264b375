// Checks that timestamps agree with real time across all keys, tables and clients.
#pragma once

#include "common/result.h"
#include "simulation/history.h"
#include "simulation/ledger_history.h"

namespace nyala::simulation {

/// Returns the first violation of these rules:
/// 1. A write commits above every write, snapshot and read that ended before it began.
/// 2. A latest snapshot is at or above each of those that ended before it was requested. That
///    includes the snapshot that a read chooses itself, whichever tablets it reads.
/// 3. A snapshot is rejected only if it precedes a truncation, or if it has no lease and the next
///    latest snapshot is more than a history window above it. No clock is consulted.
Result<void> check_real_time_order(const History& history, const LedgerHistory& ledger);

}  // namespace nyala::simulation
