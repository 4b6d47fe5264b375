#include "gateway/background_worker.h"

#include "gateway/data_directory.h"
#include "gateway/postgres.h"

extern "C" {
#include <postmaster/bgworker.h>
}

namespace nyala {

void register_background_worker(const char* name, const char* function_name,
                                int restart_delay_seconds) {
  BackgroundWorker worker{.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                          .bgw_start_time = BgWorkerStart_RecoveryFinished,
                          .bgw_restart_time = restart_delay_seconds};
  strlcpy(worker.bgw_name, name, BGW_MAXLEN);
  strlcpy(worker.bgw_type, name, BGW_MAXLEN);
  strlcpy(worker.bgw_function_name, function_name, BGW_MAXLEN);
  snprintf(worker.bgw_library_name, MAXPGPATH, "%s/%s", DataDir, gateway_files::kExtension);
  RegisterBackgroundWorker(&worker);
}

}  // namespace nyala
