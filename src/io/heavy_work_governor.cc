#include "io/heavy_work_governor.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Light requests are frequent if this many have arrived within that interval.
constexpr size_t kFrequentRequestCount = 8;
constexpr Duration kFrequentRequestInterval = 1s;
/// Heavy work that has stopped the light requests must not end the control.
constexpr Duration kDeactivationDelay = 2s;
constexpr size_t kInitialWindowBytes = 4 * TransferWindow::kPartBytes;
constexpr size_t kMaxWindowBytes = 32 << 20;
/// Each delay may exceed its baseline by this fraction of the sum of all baselines, which is about
/// what a request takes, or by the constant.
constexpr double kToleratedFraction = 0.5;
constexpr Duration kMinTolerance = 500us;
/// A signal without further samples must not stop the growth of the budgets for longer.
constexpr size_t kMaxVerdictIntervalCount = 8;
/// The queues that heavy work has built can outlast it.
constexpr size_t kDrainIntervalCount = 2;
/// The window's floor is what the link has recently carried in this many unloaded round trips. A
/// longer delay has another cause, such as a machine that loses its CPUs to other tenants.
constexpr double kMinWindowRoundTripCount = 2;
constexpr double kPeakRateDecayFactor = 0.995;
/// After these, the baseline no longer includes the delay that a window at its floor adds.
constexpr size_t kUnloadedIntervalCount = 64;

double convert_to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

HeavyWorkGovernor::HeavyWorkGovernor(EventLoop& loop, size_t thread_count)
    : loop_(loop),
      thread_count_(static_cast<double>(thread_count)),
      send_window_(loop),
      receive_window_(loop),
      monitors_{DelayMonitor(DelayMonitor::Statistic::kUpperQuartile),
                DelayMonitor(DelayMonitor::Statistic::kMean),
                DelayMonitor(DelayMonitor::Statistic::kMean),
                DelayMonitor(DelayMonitor::Statistic::kMean)},
      budgets_{AdaptiveBudget({kMinThreadShare * thread_count_, thread_count_ / 2, thread_count_}),
               AdaptiveBudget({kMinWindowBytes, kInitialWindowBytes, kMaxWindowBytes})} {}

void HeavyWorkGovernor::export_metrics(MetricRegistry& registry) {
  const auto get_signal_metrics = [&](const std::string& name, const std::string& description) {
    const std::string prefix = "nyala_governor_" + name;
    return SignalMetrics{
        &get_counter(registry, prefix + "_integral_total",
                     "The integral over the active time of the delay of " + description),
        &get_counter(registry, prefix + "_excess_seconds_total",
                     "Time with an excessive delay of " + description)};
  };
  metrics_ = {
      .signals = {get_signal_metrics("round_trip", "Raft round trips"),
                  get_signal_metrics("wal_write", "WAL writes"),
                  get_signal_metrics("queue_wait", "light reads that wait for a thread"),
                  get_signal_metrics("apply", "applies of small writes on the executor")},
      .active_seconds = &get_counter(registry, "nyala_governor_active_seconds_total",
                                     "Time in which heavy work had budgets"),
      .loop_lag_seconds =
          &get_counter(registry, "nyala_governor_loop_lag_seconds_total",
                       "The part of that time by which the event loop has run a 50 ms timer late"),
      .step_seconds = &get_counter(registry, "nyala_governor_step_seconds_total",
                                   "Time for which heavy steps have occupied threads meanwhile"),
      .thread_budget = &get_gauge(registry, "nyala_governor_threads",
                                  "Heavy steps that may run at a time, or 0 without a limit"),
      .window_bytes = &get_gauge(registry, "nyala_governor_window_bytes",
                                 "Background bytes that may be in flight, or 0 without a limit")};
}

void HeavyWorkGovernor::record_light_request() {
  const MonotonicTime now = loop_.get_monotonic_time();
  request_times_.push_back(now);
  if (request_times_.size() < kFrequentRequestCount) return;
  const bool is_frequent = now - request_times_.front() < kFrequentRequestInterval;
  request_times_.pop_front();
  if (!is_frequent) return;
  frequent_time_ = now;
  if (std::exchange(is_active_, true)) return;
  interval_start_time_ = now;
  step_time_ = {};
  apply_budgets();
  loop_.start_timer(kInterval, [this] { finish_interval(); });
}

void HeavyWorkGovernor::record_delay(DelaySignal signal, Duration delay) {
  if (is_active_) monitors_[std::to_underlying(signal)].record_delay(delay);
}

double HeavyWorkGovernor::get_thread_budget() const {
  return is_active_ ? budgets_[kThreads].get_value() : thread_count_;
}

void HeavyWorkGovernor::finish_interval() {
  const MonotonicTime now = loop_.get_monotonic_time();
  update_budgets(now - std::exchange(interval_start_time_, now));
  is_active_ = now - frequent_time_ < kDeactivationDelay;
  apply_budgets();
  if (is_active_) loop_.start_timer(kInterval, [this] { finish_interval(); });
}

void HeavyWorkGovernor::update_budgets(Duration elapsed_time) {
  const double seconds = convert_to_seconds(std::max(elapsed_time, kInterval));
  const double step_seconds = convert_to_seconds(std::exchange(step_time_, {}));
  const std::array<double, kResourceCount> usage{
      step_seconds / seconds, static_cast<double>(std::max(send_window_.take_peak_bytes(),
                                                           receive_window_.take_peak_bytes()))};
  update_min_window(seconds);
  const auto is_reducible = [&](size_t resource) {
    return budgets_[resource].is_reducible(usage[resource]);
  };
  const bool is_minimal = !is_reducible(kThreads) && !is_reducible(kNetwork);
  minimal_interval_count_ = is_minimal ? minimal_interval_count_ + 1 : 0;

  Duration request_time{};
  for (const DelayMonitor& monitor : monitors_) request_time += monitor.get_baseline();
  const Duration tolerance = std::max(
      kMinTolerance, std::chrono::duration_cast<Duration>(request_time * kToleratedFraction));
  bool is_normal = true;
  std::array<bool, kResourceCount> must_decrease{};
  for (size_t signal = 0; signal < kSignalCount; ++signal) {
    using enum DelayMonitor::Verdict;
    const DelayMonitor::Verdict verdict =
        monitors_[signal].finish_interval(tolerance, minimal_interval_count_ > kDrainIntervalCount);
    size_t& excess_count = excess_interval_counts_[signal];
    if (verdict == kExcessive) {
      // The usual cause yields first, and all resources if that does not help.
      const size_t suspect = DelaySignal(signal) == DelaySignal::kRoundTrip ? kNetwork : kThreads;
      must_decrease[suspect] = true;
      if (excess_count != 0 || !is_reducible(suspect)) must_decrease.fill(true);
    }
    if (verdict != kUnknown) {
      excess_count = verdict == kExcessive ? kMaxVerdictIntervalCount : 0;
    } else if (excess_count != 0) {
      --excess_count;
    }
    const bool has_excess = verdict == kRaised || excess_count != 0;
    is_normal = is_normal && !has_excess;
    if (!metrics_) continue;
    const SignalMetrics& metrics = metrics_->signals[signal];
    metrics.delay_seconds->Increment(seconds * convert_to_seconds(monitors_[signal].get_delay()));
    if (has_excess) metrics.excess_seconds->Increment(seconds);
  }
  for (size_t resource = 0; resource < kResourceCount; ++resource) {
    if (is_normal) {
      budgets_[resource].raise_value(usage[resource]);
    } else if (must_decrease[resource] && is_reducible(resource)) {
      budgets_[resource].decrease_value(usage[resource]);
    }
  }
  if (!metrics_) return;
  metrics_->active_seconds->Increment(seconds);
  metrics_->loop_lag_seconds->Increment(seconds - convert_to_seconds(kInterval));
  metrics_->step_seconds->Increment(step_seconds);
}

void HeavyWorkGovernor::update_min_window(double seconds) {
  const size_t started_bytes =
      std::max(send_window_.take_started_bytes(), receive_window_.take_started_bytes());
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_ * kPeakRateDecayFactor,
                                    static_cast<double>(started_bytes) / seconds);
  idle_link_interval_count_ = started_bytes <= kMinWindowBytes ? idle_link_interval_count_ + 1 : 0;
  const Duration baseline = monitors_[std::to_underlying(DelaySignal::kRoundTrip)].get_baseline();
  if (idle_link_interval_count_ >= kUnloadedIntervalCount || baseline < unloaded_round_trip_ ||
      unloaded_round_trip_ == Duration()) {
    unloaded_round_trip_ = baseline;
  }
  budgets_[kNetwork].set_min_value(
      std::max<double>(kMinWindowBytes, kMinWindowRoundTripCount * peak_bytes_per_second_ *
                                            convert_to_seconds(unloaded_round_trip_)));
}

void HeavyWorkGovernor::apply_budgets() {
  const auto window_bytes = static_cast<size_t>(budgets_[kNetwork].get_value());
  send_window_.set_size_bytes(is_active_ ? window_bytes : SIZE_MAX);
  receive_window_.set_size_bytes(is_active_ ? window_bytes : SIZE_MAX);
  if (!metrics_) return;
  metrics_->thread_budget->Set(is_active_ ? budgets_[kThreads].get_value() : 0);
  metrics_->window_bytes->Set(is_active_ ? static_cast<double>(window_bytes) : 0);
}

}  // namespace nyala
