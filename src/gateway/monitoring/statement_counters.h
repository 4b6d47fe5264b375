// Counts the statements of all sessions. One lasts from its planning to the next ReadyForQuery, so
// a pipeline or a string of several statements counts once. The functions raise no error.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/process/atomic_histogram.h"

namespace nyala {

/// In shared memory. GatewayMetrics resets what it has taken over.
struct StatementCounters {
  AtomicHistogram latencies;
  std::atomic<uint64_t> error_count;
};

/// Does nothing if the timer runs.
void start_statement_timer();
void stop_statement_timer();
void count_statement_error();

}  // namespace nyala
