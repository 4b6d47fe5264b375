// Checks a history against the promises P1 to P5 of docs/reference/guarantees.md.
//
// For each key, the acknowledged writes and the reads are ordered by timestamp and replayed on the
// row model. A write with an unknown outcome may apply at most once, at any point that its start
// time and its session's order allow, so the replay tracks a set of possible rows. Every outcome
// and every read must agree with one of them. That covers durability, exactly-once writes, exact
// snapshots and resumed scans. The timestamps must also respect real time and session order.
#pragma once

#include "common/result.h"
#include "simulation/history.h"

namespace nyala::simulation {

/// The replay is exponential in the unknown writes of one key, so a workload must stay below this.
inline constexpr size_t kMaxUnknownWritesPerKey = 6;

/// Returns the first violation, with the events that led to it.
Result<void> check_history(const History& history);

}  // namespace nyala::simulation
