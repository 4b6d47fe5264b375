// Sets the budgets of all heavy work of a process from the delays of its light work. See
// journal/design/heavy-work-governor.md.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "common/process/metrics.h"
#include "io/governor/adaptive_budget.h"
#include "io/governor/delay_monitor.h"
#include "io/transfer_window.h"

namespace nyala {

/// What a commit or a light read waits for.
enum class DelaySignal : uint8_t {
  /// Of a Raft frame. It includes the waits for both event loops.
  kRoundTrip,
  /// It includes the wake-ups of the WAL's thread and of the event loop.
  kWalWrite,
  /// Of a light read, for a thread and for memory.
  kQueueWait,
  /// Of small writes that the event loop cannot apply itself. It includes their file reads.
  kApply,
};

/// While light requests are frequent, heavy work has two budgets: the threads that run its steps,
/// which also bound its file reads and writes in flight, and the bytes in flight on all links. They
/// shrink while a delay exceeds its baseline, whatever resource causes that, and each has a floor.
/// Thread ownership: the event loop.
class HeavyWorkGovernor {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(50);
  static constexpr size_t kMinWindowBytes = 2 * TransferWindow::kPartBytes;
  /// Of the process's threads.
  static constexpr double kMinThreadShare = 0.0625;

  HeavyWorkGovernor(EventLoop& loop, size_t thread_count);
  HeavyWorkGovernor(const HeavyWorkGovernor&) = delete;

  void export_metrics(MetricRegistry& registry);

  /// Call it for each small read or write.
  void record_light_request();
  void record_delay(DelaySignal signal, Duration delay);
  /// Adds to the time for which heavy steps have occupied threads.
  void record_step_time(Duration time) { step_time_ += time; }

  /// False while light requests are as rare as those of an analyst's own statements. The budgets
  /// are then unlimited.
  bool is_active() const { return is_active_; }
  /// The mean number of heavy steps that may run at a time.
  double get_thread_budget() const;
  TransferWindow& get_send_window() { return send_window_; }
  TransferWindow& get_receive_window() { return receive_window_; }

 private:
  static constexpr size_t kSignalCount = 4;
  enum Resource : uint8_t { kThreads, kNetwork, kResourceCount };

  struct SignalMetrics {
    prometheus::Counter* delay_seconds = nullptr;
    prometheus::Counter* excess_seconds = nullptr;
  };
  struct Metrics {
    std::array<SignalMetrics, kSignalCount> signals;
    prometheus::Counter* active_seconds = nullptr;
    prometheus::Counter* loop_lag_seconds = nullptr;
    prometheus::Counter* step_seconds = nullptr;
    prometheus::Gauge* thread_budget = nullptr;
    prometheus::Gauge* window_bytes = nullptr;
  };

  /// Repeats while the governor is active.
  void finish_interval();
  void update_budgets(Duration elapsed_time);
  void update_min_window(double seconds);
  void apply_budgets();

  EventLoop& loop_;
  const double thread_count_;
  TransferWindow send_window_;
  TransferWindow receive_window_;
  std::array<DelayMonitor, kSignalCount> monitors_;
  std::array<AdaptiveBudget, kResourceCount> budgets_;
  /// Of the last few light requests.
  std::deque<MonotonicTime> request_times_;
  /// The last time at which they were frequent.
  MonotonicTime frequent_time_;
  bool is_active_ = false;
  MonotonicTime interval_start_time_;
  Duration step_time_{};
  /// By signal: the intervals for which its last verdict, if that was kExcessive, still holds.
  std::array<size_t, kSignalCount> excess_interval_counts_{};
  /// The consecutive intervals in which no budget was reducible.
  size_t minimal_interval_count_ = 0;
  /// The consecutive intervals with hardly any background transfer.
  size_t idle_link_interval_count_ = 0;
  /// The baseline of the round trips, as of such a period.
  Duration unloaded_round_trip_{};
  /// A decaying maximum of the rate of background transfers.
  double peak_bytes_per_second_ = 0;
  std::optional<Metrics> metrics_;
};

}  // namespace nyala
