#include "client/routing/silence_detector.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "replication/server_condition.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// A shorter stall ends before a takeover would.
constexpr Duration kMinPingDelay = 4ms;
constexpr Duration kMinPingTimeout = 3ms;
/// Stands for the latency of a method that has had no response yet.
constexpr Duration kInitialLatency = 25ms;
constexpr Duration kMaxReportInterval = 1s;
/// Servers whose deadlines are closer share a check.
constexpr Duration kMinCheckInterval = 500us;
constexpr Duration kLoopDelayHalfLife = 100ms;
constexpr uint64_t kSamplesPerUpdate = 8;
/// The multiple of the distance between the median and the 90th percentile that a ping may exceed
/// the latter by. See journal/design/silent-servers.md.
constexpr int kSpreadFactor = 2;
/// A method that has had no response for this long, while others had, tells nothing of the present.
constexpr Duration kMaxWindowAge = 1s;

auto find_method(auto& pending_calls, RpcMethod method) {
  return std::ranges::find_if(pending_calls,
                              [&](const auto& calls) { return calls.method == method; });
}

}  // namespace

void SilenceDetector::LatencyWindow::record_latency(Duration latency, MonotonicTime now) {
  sample_time_ = now;
  samples_[sample_count_++ % samples_.size()] = latency;
  if (sample_count_ > kSamplesPerUpdate && sample_count_ % kSamplesPerUpdate != 0) return;
  auto sorted = samples_;
  const std::span valid = std::span(sorted).first(std::min<size_t>(sample_count_, sorted.size()));
  const auto percentile = valid.begin() + (std::ssize(valid) - 1) * 9 / 10;
  std::ranges::nth_element(valid, percentile);
  percentile_ = *percentile;
  const auto median = valid.begin() + (std::ssize(valid) - 1) / 2;
  std::ranges::nth_element(valid.begin(), median, percentile);
  median_ = *median;
}

Duration SilenceDetector::LatencyWindow::estimate_upper_bound() const {
  return percentile_ + std::max(percentile_ / 4, kSpreadFactor * (percentile_ - median_));
}

SilenceDetector::SilenceDetector(Scheduler& scheduler, std::function<void(size_t)> send_ping,
                                 std::function<void(size_t)> on_silence)
    : scheduler_(scheduler),
      send_ping_(std::move(send_ping)),
      on_silence_(std::move(on_silence)),
      timer_(scheduler) {}

SilenceDetector::TrackedCall::TrackedCall(SilenceDetector& detector, size_t server_index,
                                          RpcMethod method)
    : detector_(detector),
      detector_token_(detector.lifetime_.get_token()),
      server_index_(server_index),
      method_(method),
      start_time_(detector.scheduler_.get_time()) {
  if (detector.servers_.size() <= server_index) detector.servers_.resize(server_index + 1);
  ServerState& server = detector.servers_[server_index];
  ++detector.pending_call_count_;
  if (const auto calls = find_method(server.pending_calls, method);
      calls != server.pending_calls.end()) {
    ++calls->count;
    return;
  }
  server.pending_calls.push_back({method, 1, start_time_});
  detector.schedule_check(detector.find_deadline(server));
}

SilenceDetector::TrackedCall::~TrackedCall() {
  if (detector_token_.expired()) return;
  ServerState& server = detector_.servers_[server_index_];
  const auto calls = find_method(server.pending_calls, method_);
  if (--calls->count == 0) server.pending_calls.erase(calls);
  if (method_ == kPingMethod) {
    // A ping that has failed must not be repeated at once.
    server.response_time = detector_.scheduler_.get_time();
    server.is_silent = false;
    detector_.schedule_check(detector_.find_deadline(server));
  }
  // One of thousands of idle clients on a machine must not wake.
  if (--detector_.pending_call_count_ == 0 && detector_.scheduler_.has_adaptive_ticks()) {
    detector_.timer_.cancel_timer();
  }
}

void SilenceDetector::TrackedCall::record_response() const {
  ServerState& server = detector_.servers_[server_index_];
  server.response_time = detector_.scheduler_.get_time();
  if (method_ != kPingMethod) server.progress_time = server.response_time;
  server.is_silent = false;
  detector_.latencies_[method_].record_latency(server.response_time - start_time_,
                                               server.response_time);
  detector_.response_time_ = server.response_time;
}

Duration SilenceDetector::get_ping_delay(RpcMethod method) const {
  const auto window = latencies_.find(method);
  return window == latencies_.end() ? kInitialLatency
                                    : std::max(window->second.get_percentile(), kMinPingDelay);
}

// Every call takes a round trip, and the pings alone are a poor sample: many go to stalled servers.
Duration SilenceDetector::get_ping_timeout() const {
  Duration round_trip = latencies_.empty() ? kInitialLatency : Duration::max();
  for (const LatencyWindow& window : latencies_ | std::views::values) {
    if (response_time_ - window.get_sample_time() <= kMaxWindowAge)
      round_trip = std::min(round_trip, window.estimate_upper_bound());
  }
  return std::max(round_trip, kMinPingTimeout) + 2 * loop_delay_;
}

MonotonicTime SilenceDetector::find_deadline(const ServerState& server) const {
  if (const auto ping = find_method(server.pending_calls, kPingMethod);
      ping != server.pending_calls.end()) {
    const MonotonicTime start_time = std::max(ping->start_time, server.response_time);
    if (!server.is_silent) return start_time + get_ping_timeout();
    return server.report_time + std::min((server.report_time - start_time) / 2, kMaxReportInterval);
  }
  MonotonicTime deadline = MonotonicTime::max();
  for (const PendingCalls& calls : server.pending_calls) {
    const MonotonicTime start_time = std::max(calls.start_time, server.progress_time);
    const MonotonicTime alive_time = std::max(start_time, server.response_time);
    // A long call costs a number of pings that is logarithmic in its duration.
    deadline = std::min(deadline, alive_time + std::max(get_ping_delay(calls.method),
                                                        (alive_time - start_time) / 2));
  }
  return deadline;
}

void SilenceDetector::schedule_check(MonotonicTime deadline) {
  if (deadline == MonotonicTime::max() || is_check_due_ ||
      (timer_.is_pending() && timer_.get_deadline() <= deadline + kMinCheckInterval)) {
    return;
  }
  timer_.start_timer(std::max(deadline - scheduler_.get_time(), kMinCheckInterval), [this] {
    is_check_due_ = true;
    scheduler_.run_after_input(
        lifetime_.guard_callback([this] { check_servers(timer_.get_deadline()); }));
  });
}

void SilenceDetector::check_servers(MonotonicTime due_time) {
  is_check_due_ = false;
  const MonotonicTime now = scheduler_.get_time();
  // Otherwise a busy client would find all servers silent, and its reports would keep it busy.
  const double decay =
      std::exp2(-(now - std::exchange(check_time_, now)) / (1.0 * kLoopDelayHalfLife));
  loop_delay_ = std::max(now - due_time, duration_cast<Duration>(loop_delay_ * decay));
  for (size_t index = 0; index < servers_.size(); ++index) {
    ServerState& server = servers_[index];
    if (find_deadline(server) <= scheduler_.get_input_time()) {
      if (find_method(server.pending_calls, kPingMethod) == server.pending_calls.end()) {
        send_ping_(index);
      } else {
        server.is_silent = true;
        server.report_time = now;
        on_silence_(index);
      }
    }
    schedule_check(find_deadline(server));
  }
}

}  // namespace nyala::client_internal
