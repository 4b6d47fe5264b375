// The nyala-tserver executable.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <mutex>

#include "common/process/heap_prefaulter.h"
#include "common/process/machine_resources.h"
#include "io/runtime/descriptor_budget.h"
#include "server/process/path_option.h"
#include "server/process/server_program.h"
#include "tserver/flow/memory_budget.h"
#include "tserver/tablet_server.h"

#ifdef NYALA_MIMALLOC
#include <mimalloc.h>

#include "use_mimalloc.h"
#endif

namespace {

/// A thread of each pool needs about this much for its buffers and its allocator heap.
constexpr size_t kBytesPerThread = size_t{32} << 20;
/// Below this limit, the allocator's overhead would take much of the cache of a server whose data
/// exceeds its memory. See journal/design/cold-at-full-size.md.
[[maybe_unused]] constexpr size_t kMediumLimitBytes = size_t{4} << 30;
/// Memory that was returned to the kernel costs a page fault when it is used again, so free memory
/// stays resident for this long, unless the process nears its limit.
[[maybe_unused]] constexpr std::chrono::milliseconds kPurgeDelay = std::chrono::minutes(10);

/// The allocator keeps 2 to 5 MB for each thread of each pool.
size_t get_max_thread_count(size_t limit_bytes) {
  constexpr size_t kBaseThreadCount = 8;
  constexpr size_t kSharesPerFurtherThread = 3;
  const size_t share_count = std::max<size_t>(2, limit_bytes / kBytesPerThread);
  if (share_count <= kBaseThreadCount) return share_count;
  return kBaseThreadCount + (share_count - kBaseThreadCount) / kSharesPerFurtherThread;
}

#ifdef NYALA_MIMALLOC
/// Trades the allocator's speed for less memory per thread. Thread-safe.
void reduce_allocator_overhead() {
  mi_option_set(mi_option_minimal_purge_size, /*value=*/64);
  nyala::share_large_object_heap(8 << 10);
}
#endif

/// journal/design/memory-limit.md has what each setting saves.
void fit_process_to_limit(nyala::RealEnvironmentOptions& environment, size_t limit_bytes) {
  size_t& thread_count = environment.executor_thread_count;
  if (thread_count == 0) thread_count = nyala::get_available_cpu_count();
  thread_count = std::min(thread_count, get_max_thread_count(limit_bytes));
  const bool is_limit_small = limit_bytes < nyala::kSmallLimitBytes;
  if (is_limit_small) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
#ifdef NYALA_MIMALLOC
  nyala::use_one_malloc_arena();
  if (is_limit_small) {
    mi_option_set_default(mi_option_purge_delay, 0);
    reduce_allocator_overhead();
  } else {
    mi_option_set_default(mi_option_purge_delay, kPurgeDelay.count());
    static const nyala::HeapPrefaulter kPrefaulter(
        nyala::get_shortage_threshold_bytes(limit_bytes));
  }
#endif
}

}  // namespace

int main(int argc, char** argv) {
  nyala::TabletServerOptions options{
      .memory_limit_bytes = nyala::get_available_memory_bytes() / 4 * 3,
      .reports_activity = true,
      .read_resident_bytes = nyala::read_resident_bytes};
#ifdef NYALA_MIMALLOC
  options.storage.read_heap_bytes = nyala::read_heap_bytes;
  options.release_free_memory = [&options] {
    static std::once_flag flag;
    if (options.memory_limit_bytes < kMediumLimitBytes)
      std::call_once(flag, reduce_allocator_overhead);
    nyala::release_free_memory();
  };
  // The pages of fixed-size values are smaller, and so stay on huge pages.
  options.on_memory_shortage = [] { nyala::share_large_object_heap(64 << 10); };
#endif
  nyala::ReplicaHostOptions replication;
  std::vector<std::string> replica_directories;
  const auto add_flags = [&](CLI::App& app) {
    nyala::add_path_option(app, "--replica-directories", replica_directories,
                           "Existing directories for the tables' files, one per disk (default: "
                           "--data-directory, which always has the WAL)")
        ->delimiter(',');
    app.add_option("--memory-limit", options.memory_limit_bytes,
                   "Limit on the server's memory, such as 8GiB (default: 75% of the machine's)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
    app.add_option("--scan-cache-size", options.scan_cache_bytes,
                   "Memory for cached partial aggregates; 0 turns the cache off (default: 1/32 of "
                   "the memory limit)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
    app.add_option_function<uint32_t>(
        "--slow-request-ms",
        [&](uint32_t count) { options.slow_request_threshold = std::chrono::milliseconds(count); },
        "Log the stages of reads and writes that take this long (default: 250)");
    app.add_option("--min-copy-rate", replication.min_copy_bytes_per_second,
                   "Bytes per second that replica copies may always use (default: 8MiB)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
    app.add_option("--max-copy-rate", replication.max_copy_bytes_per_second,
                   "Bytes per second that replica copies never exceed (default: 1GiB)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
    app.add_option("--maintenance-rate-limit", options.maintenance.max_bytes_per_second,
                   "Bytes per second that flushes and merges may write, such as 50MiB (default: "
                   "no limit)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
  };
  const auto prepare_process = [&](nyala::RealEnvironmentOptions& environment) {
    fit_process_to_limit(environment, options.memory_limit_bytes);
  };
  const auto start_server = [&](nyala::Environment& environment,
                                nyala::ServerOptions server_options) {
    server_options.replication = replication;
    server_options.replica_directories = replica_directories;
    options.storage.max_open_file_count =
        std::min(options.storage.max_open_file_count,
                 nyala::DescriptorBudget::read_budget().max_cached_file_count);
    return nyala::start_tablet_server(environment, server_options, options);
  };
  return nyala::run_server_main(argc, argv,
                                {.name = "nyala-tserver",
                                 .description = "Stores, replicates and scans tablets",
                                 .add_flags = add_flags,
                                 .prepare_process = prepare_process,
                                 .start_server = start_server});
}
