#include "client/shared_client.h"

#include "gateway/shared_client_worker.h"

#include <pthread.h>
#include <sys/resource.h>

#include <csignal>
#include <list>
#include <thread>

#include "common/process/blocked_signals.h"
#include "common/process/machine_resources.h"
#include "gateway/backend_client.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/data_directory.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/shared_state.h"
#include "gateway/statement_admission.h"
#include "io/unix_address.h"

extern "C" {
#include <postmaster/bgworker.h>
#include <postmaster/interrupt.h>
#include <storage/ipc.h>
#include <storage/latch.h>
#include <storage/pmsignal.h>
#include <utils/wait_event.h>
}

namespace nyala {

struct SharedClientLayout {
  /// The threads are numbered in this order.
  size_t call_thread_count = 0;
  size_t bulk_thread_count = 0;
  size_t scan_thread_count = 0;
};

namespace {

using namespace std::chrono_literals;

/// Fewer threads put more calls into each system call and each fetch.
constexpr size_t kCpusPerCallThread = 8;
constexpr size_t kCpusPerBulkThread = 8;
constexpr size_t kCpusPerScanThread = 4;
/// At a shutdown, the sessions get their signal at the same time, and may have commits to finish.
constexpr Duration kDrainTimeout = 3s;
constexpr long kErrorDelayMicroseconds = 1'000'000;

SharedClientLayout& get_layout() { return get_process_context().shared_client.get_state(); }

Address get_thread_address(size_t index) {
  return fmt::format("{}{}{}", kUnixAddressPrefix, gateway_files::kSharedClientSocketPrefix, index);
}

class SharedClientThread {
 public:
  SharedClientThread(const ConnectOptions& options, const Address& address, const char* name,
                     size_t socket_thread_count)
      : name_(name),
        environment_(get_or_throw(
            create_real_environment({.executor_thread_count = get_available_cpu_count(),
                                     .credentials_directory = options.credentials_directory,
                                     .socket_thread_count = socket_thread_count}))),
        client_(*environment_, options.client, set_slot_lent) {
    get_or_throw(client_.start_listening(address));
  }
  ~SharedClientThread() {
    if (thread_.joinable()) thread_.join();
    environment_->stop_tasks();
  }

  void start_sampler(size_t scan_thread_index) {
    start_scan_thread_sampler(*environment_, client_, get_shared_state().scan_thread_metrics,
                              scan_thread_index);
  }

  /// PostgreSQL requires its signals on its own thread.
  void start_thread() {
    const BlockedSignals blocked_signals;
    thread_ = std::thread([this] { run_loop(); });
  }

  void request_stop(Duration drain_timeout) {
    environment_->get_loop().post_task([this, drain_timeout] { drain_timeout_ = drain_timeout; });
  }

 private:
  void run_loop() {
    pthread_setname_np(pthread_self(), name_);
    EventLoop& loop = environment_->get_loop();
    while (!drain_timeout_) loop.run_until([this] { return drain_timeout_.has_value(); }, 1h);
    loop.run_until([this] { return client_.get_client_count() == 0; }, *drain_timeout_);
  }

  const char* const name_;
  const std::unique_ptr<Environment> environment_;
  SharedClient client_;
  std::optional<Duration> drain_timeout_;
  std::thread thread_;
};

/// Each session takes up to four descriptors, and one in each scan thread.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

/// Returns false if the postmaster has died.
bool wait_for_shutdown() {
  while (!ShutdownRequestPending) {
    const int events =
        WaitLatch(MyLatch, WL_LATCH_SET | WL_POSTMASTER_DEATH, -1, PG_WAIT_EXTENSION);
    if ((events & WL_POSTMASTER_DEATH) != 0) return false;
    ResetLatch(MyLatch);
  }
  return true;
}

void run_shared_client() {
  retain_freed_memory();
  raise_descriptor_limit();
  ConnectOptions options = make_direct_options();
  options.client.avoidance_table = &get_shared_state().avoidance_table;
  ViewMetrics& view_metrics = get_shared_state().view_metrics;
  // A previous worker may have exited without destroying its views.
  view_metrics.view_count = view_metrics.size_bytes = 0;
  options.client.views = {
      .limit_bytes = static_cast<size_t>(get_settings().view_cache_kibibytes) << 10,
      .metrics = &view_metrics,
      .min_row_count = static_cast<uint64_t>(get_settings().view_min_row_count)};
  // It is not destroyed after an error, when the threads still run.
  auto& threads = *new std::list<SharedClientThread>();
  const SharedClientLayout& layout = get_layout();
  const auto add_thread = [&](const char* name, size_t socket_thread_count = 0) -> auto& {
    return threads.emplace_back(options, get_thread_address(threads.size()), name,
                                socket_thread_count);
  };
  for (size_t index = 0; index < layout.call_thread_count; ++index) add_thread("call-loop");
  for (size_t index = 0; index < layout.bulk_thread_count; ++index) add_thread("bulk-loop");
  for (size_t index = 0; index < layout.scan_thread_count; ++index)
    add_thread("scan-loop", get_settings().socket_thread_count).start_sampler(index);
  for (SharedClientThread& thread : threads) thread.start_thread();
  const bool is_orderly = pg_call(wait_for_shutdown);
  for (SharedClientThread& thread : threads) thread.request_stop(is_orderly ? kDrainTimeout : 0s);
  threads.clear();
}

}  // namespace

void register_shared_client_worker() {
  cpp_call([] {
    const size_t cpu_count = get_available_cpu_count();
    get_layout() = {(cpu_count + kCpusPerCallThread - 1) / kCpusPerCallThread,
                    (cpu_count + kCpusPerBulkThread - 1) / kCpusPerBulkThread,
                    (cpu_count + kCpusPerScanThread - 1) / kCpusPerScanThread};
  });
  register_early_worker("nyala shared client", "nyala_run_shared_client");
}

SharedClientAddresses choose_shared_client() {
  const SharedClientLayout& layout = get_layout();
  const auto number = static_cast<size_t>(MyProcNumber);
  SharedClientAddresses addresses{
      get_thread_address(number % layout.call_thread_count),
      get_thread_address(layout.call_thread_count + number % layout.bulk_thread_count)};
  for (size_t index = 0; index < layout.scan_thread_count; ++index) {
    addresses.scan_addresses.push_back(
        get_thread_address(layout.call_thread_count + layout.bulk_thread_count + index));
  }
  return addresses;
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_shared_client(Datum) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  BackgroundWorkerUnblockSignals();
  // The postmaster restarts it at once, so a lasting error would otherwise be a busy loop.
  before_shmem_exit(
      [](int, Datum) {
        if (!ShutdownRequestPending && PostmasterIsAlive())
          pg_usleep(nyala::kErrorDelayMicroseconds);
      },
      0);
  nyala::cpp_call(nyala::run_shared_client);
  // The postmaster restarts a worker only after this exit code.
  proc_exit(1);
}
