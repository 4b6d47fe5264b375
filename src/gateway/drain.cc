#include "gateway/drain.h"

#include <csignal>
#include <fstream>
#include <string>

#include "gateway/shared_state.h"

extern "C" {
#include <utils/pidfile.h>
#include <utils/timestamp.h>
}

namespace nyala {

bool update_drain_state() {
  std::atomic<TimestampTz>& start_time = get_shared_state().drain_start_time;
  if (start_time != 0) return true;
  std::ifstream file("postmaster.pid");
  std::string line;
  for (int number = 1; number <= LOCK_FILE_LINE_PM_STATUS; ++number) std::getline(file, line);
  if (line != PM_STATUS_STOPPING) return false;
  start_time = GetCurrentTimestamp();
  return true;
}

void reject_work_during_drain() {
  const TimestampTz start_time = get_shared_state().drain_start_time;
  if (start_time == 0 || MyProcPort == nullptr ||
      GetCurrentTransactionStartTimestamp() <= start_time)
    return;
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN), errmsg("the gateway is shutting down"),
          errhint("The statement has not started. Repeat it on another gateway."));
}

void stop_postmaster() { kill(PostmasterPid, SIGINT); }

}  // namespace nyala
