#include "io/slow_event_log.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace nyala {

bool SlowEventLog::admit_event(Duration total_time, MonotonicTime now) {
  if (total_time < threshold_) return false;
  if (now < next_line_time_) {
    ++omitted_count_;
    return false;
  }
  next_line_time_ = now + 4 * threshold_;
  return true;
}

void SlowEventLog::log_event(Duration total_time, std::initializer_list<Stage> stages,
                             const ProcessDelays* delays, std::string_view fields) {
  std::string line;
  const auto append_stages = [&line](std::initializer_list<Stage> appended_stages) {
    for (const auto& [name, time] : appended_stages) {
      line += fmt::format(" {}_ms={:.1f}", name, convert_to_milliseconds(time));
    }
  };
  append_stages({{"total", total_time}});
  append_stages(stages);
  if (delays != nullptr) {
    append_stages({{"loop_lag", delays->loop_lag},
                   {"sync", delays->sync_time},
                   {"cpu_wait", delays->cpu_wait},
                   {"stolen_cpu", delays->stolen_cpu}});
  }
  if (!fields.empty()) line += fmt::format(" {}", fields);
  spdlog::info("slow {}:{} omitted={}", kind_, line, std::exchange(omitted_count_, 0));
}

}  // namespace nyala
