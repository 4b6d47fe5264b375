// Reads the CPU time clocks of threads and processes. Internal to src/io.
#pragma once

#include <ctime>

#include "common/ids.h"

namespace nyala {

/// Returns zero if the thread of `clock_id` has ended.
inline Duration read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace nyala
