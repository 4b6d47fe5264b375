#include "gateway/monitoring/statement_counters.h"

#include <chrono>

#include "gateway/context/backend_context.h"
#include "gateway/shared_state.h"

namespace nyala {

void start_statement_timer() {
  auto& start_time = get_session_context().statement_start_time;
  if (!start_time) start_time = std::chrono::steady_clock::now();
}

void stop_statement_timer() {
  const auto start_time = std::exchange(get_session_context().statement_start_time, std::nullopt);
  if (!start_time) return;
  get_shared_state().statement_counters.latencies.record_latency(std::chrono::steady_clock::now() -
                                                                 *start_time);
}

void count_statement_error() { ++get_shared_state().statement_counters.error_count; }

}  // namespace nyala
