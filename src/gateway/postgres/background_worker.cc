#include "gateway/postgres/background_worker.h"

#include <span>

#include "gateway/data_directory.h"
#include "gateway/postgres.h"

extern "C" {
#include <postmaster/bgworker.h>
#include <utils/guc_tables.h>
}

namespace nyala {

namespace {

void register_worker(const char* name, const char* function_name, BackgroundWorker worker) {
  strlcpy(worker.bgw_name, name, BGW_MAXLEN);
  strlcpy(worker.bgw_type, name, BGW_MAXLEN);
  strlcpy(worker.bgw_function_name, function_name, BGW_MAXLEN);
  snprintf(worker.bgw_library_name, MAXPGPATH, "%s/%s", DataDir, gateway_files::kExtension);
  RegisterBackgroundWorker(&worker);
}

}  // namespace

void register_background_worker(const char* name, const char* function_name,
                                int restart_delay_seconds) {
  register_worker(name, function_name,
                  {.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                   .bgw_start_time = BgWorkerStart_RecoveryFinished,
                   .bgw_restart_time = restart_delay_seconds});
}

void register_early_worker(const char* name, const char* function_name) {
  register_worker(name, function_name,
                  {.bgw_flags = BGWORKER_SHMEM_ACCESS,
                   .bgw_start_time = BgWorkerStart_PostmasterStart,
                   .bgw_restart_time = 0});
}

void connect_background_worker(Oid database_id) {
  BackgroundWorkerInitializeConnectionByOid(database_id, InvalidOid, 0);
  int setting_count = 0;
  config_generic** settings = get_guc_variables(&setting_count);
  for (config_generic* setting : std::span(settings, setting_count)) {
    if (setting->source < PGC_S_GLOBAL || setting->source > PGC_S_DATABASE_USER) continue;
    setting->source = setting->reset_source = PGC_S_DEFAULT;
    SetConfigOption(setting->name, nullptr, PGC_SUSET, PGC_S_DEFAULT);
  }
}

}  // namespace nyala
