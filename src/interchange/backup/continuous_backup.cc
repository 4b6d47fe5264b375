#include "interchange/backup/continuous_backup.h"

#include <thread>

#include "interchange/backup/backup_maintenance.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Clock::duration kPollInterval = 50ms;
/// An expiry lists every directory that has a needed object, so it runs only this often within
/// ContinuousOptions::kept_duration.
constexpr int kExpiryCount = 20;

/// The lag must grow even while the writer waits.
std::jthread start_lag_updates(const BackupWriter& writer, MetricRegistry& metrics) {
  prometheus::Gauge& lag = get_gauge(
      metrics, "nyala_backup_lag_seconds",
      "The age of the backup's last point, or of this process if the backup has no point");
  return std::jthread([&](const std::stop_token& stop_token) {
    const auto start_time = std::chrono::system_clock::now();
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      const Timestamp snapshot = writer.get_last_snapshot();
      const std::chrono::duration<double> age =
          std::chrono::system_clock::now().time_since_epoch() -
          (snapshot ? get_physical_time(snapshot) : start_time.time_since_epoch());
      lag.Set(std::max(age.count(), 0.0));
    }
  });
}

bool is_usage_error(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kInvalidArgument, ErrorCode::kAlreadyExists,
                                 ErrorCode::kPermissionDenied, ErrorCode::kUnsupported};
  return std::ranges::contains(kCodes, error.code);
}

}  // namespace

Result<void> run_continuous_backup(BackupWriter& writer, const BackupStore& store,
                                   const ContinuousOptions& options, MetricRegistry& metrics,
                                   const ProgressObserver& observer) {
  prometheus::Counter& point_count =
      get_counter(metrics, "nyala_backup_points_total", "The points that were added");
  prometheus::Counter& added_bytes = get_counter(metrics, "nyala_backup_bytes_total",
                                                 "The bytes of rows that those points have added");
  prometheus::Counter& failure_count = get_counter(metrics, "nyala_backup_failures_total",
                                                   "The failed attempts to add or expire points");
  const std::jthread lag_updates = start_lag_updates(writer, metrics);
  Clock::time_point next_expiry_time;
  const auto run_round = [&] -> Result<void> {
    ASSIGN_OR_RETURN(const BackupSummary summary, writer.add_point());
    point_count.Increment();
    added_bytes.Increment(static_cast<double>(summary.added_bytes));
    options.report_point(summary);
    if (!options.kept_duration || Clock::now() < next_expiry_time) return {};
    next_expiry_time = Clock::now() + *options.kept_duration / kExpiryCount;
    RETURN_IF_ERROR(expire_points(
        store, add_duration(summary.snapshot_timestamp, -*options.kept_duration), observer));
    return {};
  };
  for (bool is_first = true;; is_first = false) {
    const Clock::time_point end_time = Clock::now() + options.interval;
    if (const Result<void> result = run_round(); !result) {
      if (result.error().code == ErrorCode::kCancelled) return {};
      if (is_first && is_usage_error(result.error())) return result;
      failure_count.Increment();
      observer.report_notice(fmt::format("retrying after {}", result.error()));
    }
    do {
      if (!observer.report_progress("Waiting", 1)) return {};
      std::this_thread::sleep_for(std::min(kPollInterval, end_time - Clock::now()));
    } while (Clock::now() < end_time);
  }
}

}  // namespace nyala
