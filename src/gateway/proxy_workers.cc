#include "io/rpc_proxy.h"

#include "gateway/proxy_workers.h"

#include <unistd.h>

#include <algorithm>

#include "common/machine_resources.h"
#include "gateway/backend_client.h"
#include "gateway/background_worker.h"
#include "gateway/data_directory.h"
#include "gateway/table_cache.h"

extern "C" {
#include <postmaster/bgworker.h>
#include <storage/ipc.h>
#include <storage/pmsignal.h>
#include <tcop/tcopprot.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxProxyCount = 16;
constexpr Duration kInterruptInterval = 100ms;
/// The proxy connects to new and restarted servers after this many intervals.
constexpr int kIntervalsPerRefresh = 10;

int proxy_count = 0;

std::string get_proxy_path(int index) {
  return fmt::format("{}{}", gateway_files::kProxySocketPrefix, index);
}

void run_proxy_worker(int index) {
  retain_freed_memory();
  const auto environment = get_or_throw(create_real_environment(
      {.executor_thread_count = 1, .credentials_directory = find_credentials_directory()}));
  RpcProxy proxy(*environment);
  get_or_throw(proxy.start_listening(get_proxy_path(index)));
  const auto is_stopping = [] { return ProcDiePending != 0; };
  for (uint64_t count = 0; !is_stopping() && PostmasterIsAliveInternal(); ++count) {
    if (count % kIntervalsPerRefresh == 0) {
      for (const Address& address : list_cached_server_addresses())
        proxy.prepare_connection(address);
    }
    environment->get_loop().run_until(is_stopping, kInterruptInterval);
  }
  environment->stop_tasks();
}

}  // namespace

void register_proxy_workers() {
  const int default_count =
      static_cast<int>(std::clamp<size_t>(get_available_cpu_count() / 2, 1, 4));
  DefineCustomIntVariable("nyala.proxy_count",
                          "The processes whose connections to tablet servers all sessions share.",
                          "With 0, each session opens its own.", &proxy_count, default_count, 0,
                          kMaxProxyCount, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  for (int index = 0; index < proxy_count; ++index) {
    register_background_worker("nyala proxy worker", "nyala_run_proxy_worker", 1, index);
  }
}

std::string choose_proxy_path() {
  return proxy_count > 0 && MyProcNumber >= 0 ? get_proxy_path(MyProcNumber % proxy_count) : "";
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_proxy_worker(Datum index) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  nyala::cpp_call([index] { nyala::run_proxy_worker(DatumGetInt32(index)); });
  // The postmaster restarts a worker only after a nonzero status.
  proc_exit(1);
}
