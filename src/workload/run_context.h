// What the threads of one run share.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <optional>

#include "cli/connection_options.h"
#include "client/blocking_client.h"
#include "workload/shipments.h"

namespace nyala::workload {

using Clock = std::chrono::steady_clock;

inline double get_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline Duration make_duration(double seconds) {
  return Duration(static_cast<int64_t>(seconds * 1e9));
}

struct TimeRange {
  Clock::time_point start;
  Clock::time_point end;
};

/// Returns the Unix time of `time` in seconds.
double convert_to_unix_seconds(Clock::time_point time);

/// One request of an open-loop schedule.
struct LatencySample {
  Clock::time_point due_time;
  Duration latency;
};

/// Makes SIGINT and SIGTERM stop every RunContext, so that the caller can clean up.
void install_interrupt_handler();

/// Thread-safe.
class RunContext {
 public:
  RunContext(Dataset dataset, const ClusterEndpoint& endpoint, std::string dsn,
             std::string table_name = "shipments");

  const Dataset dataset;
  const std::string dsn;
  const std::string table_name;

  /// One past the greatest shipment ID that a writer has submitted.
  std::atomic<uint64_t> next_shipment_id;
  /// The number of acknowledged batches, and their greatest commit timestamp.
  std::atomic<uint32_t> acknowledged_batch_count = 0;
  std::atomic<uint64_t> max_commit_timestamp = 0;
  std::atomic<uint64_t> acknowledged_row_count = 0;
  /// The uncompressed size of the keys and values that the client library's writers have sent.
  std::atomic<uint64_t> submitted_bytes = 0;

  struct Connection {
    std::unique_ptr<BlockingClient> client;
    TableHandle table;
  };
  /// Returns a client for the calling thread, and the table.
  Result<Connection> connect_client() const;
  const ConnectOptions& get_connect_options() const { return connect_options_; }

  /// Runs `function(index)` on `thread_count` threads, and returns when all have. An error stops
  /// the run.
  void run_threads(size_t thread_count, const std::function<Result<void>(size_t)>& function);
  void stop_run(Error error);
  bool is_stopped() const;
  /// Returns the first error, or kCancelled after a signal.
  Result<void> get_status() const;
  /// Returns false if the run stops first.
  bool sleep_until(Clock::time_point time) const;

 private:
  ConnectOptions connect_options_;
  std::atomic<bool> has_failed_ = false;
  mutable std::mutex mutex_;
  std::optional<Error> error_;  ///< Guarded by mutex_.
};

template <class T>
void raise_atomic(std::atomic<T>& target, T value) {
  for (T current = target; current < value && !target.compare_exchange_weak(current, value);) {
  }
}

/// The number of threads that generate rows for an unlimited rate.
size_t get_generator_thread_count();

/// Runs `function(index)` for every index below `count`, on all CPUs.
void run_in_parallel(size_t count, const std::function<void(size_t)>& function);

}  // namespace nyala::workload
