// Notices within a few round trips that a server with pending calls has stopped.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <map>

#include "client/scheduler.h"
#include "io/lifetime.h"
#include "io/rpc.h"

namespace nyala::client_internal {

/// A server is pinged once it has sent nothing for as long as nine in ten calls of a pending method
/// take, and is *silent* if it sends nothing for the longest usual round trip. Both times follow
/// the recent calls to all servers, so they rise with general overload. A verdict waits until the
/// loop has handled its input, so a late client suspects nobody. A wrong one costs only messages.
///
/// Servers are named by RemoteServer::index. Thread ownership: the event loop.
class SilenceDetector {
 public:
  /// `send_ping` must lead to a call of track_call with kPingMethod, unless one is pending.
  /// `on_silence` is repeated at growing intervals while the server stays silent.
  SilenceDetector(Scheduler& scheduler, std::function<void(size_t)> send_ping,
                  std::function<void(size_t)> on_silence);

  /// A call is pending until this is destroyed. A failed call can outlive the detector, in the
  /// loop's queue.
  class TrackedCall {
   public:
    TrackedCall(SilenceDetector& detector, size_t server_index, RpcMethod method);
    TrackedCall(const TrackedCall&) = delete;
    ~TrackedCall();

    void record_response() const;

   private:
    SilenceDetector& detector_;
    const std::weak_ptr<void> detector_token_;
    const size_t server_index_;
    const RpcMethod method_;
    const MonotonicTime start_time_;
  };

  bool is_silent(size_t server_index) const {
    return server_index < servers_.size() && servers_[server_index].is_silent;
  }

 private:
  /// The last calls of one method.
  class LatencyWindow {
   public:
    void record_latency(Duration latency, MonotonicTime now);
    /// Returns the 90th percentile.
    Duration get_percentile() const { return percentile_; }
    /// Returns a latency that hardly any call exceeds, even if the distribution is skewed.
    Duration estimate_upper_bound() const;
    MonotonicTime get_sample_time() const { return sample_time_; }

   private:
    std::array<Duration, 128> samples_{};
    uint64_t sample_count_ = 0;
    Duration median_{};
    Duration percentile_{};
    MonotonicTime sample_time_;
  };

  struct PendingCalls {
    RpcMethod method;
    size_t count = 0;
    /// Since then, `count` has not been zero.
    MonotonicTime start_time;
  };

  struct ServerState {
    absl::InlinedVector<PendingCalls, 4> pending_calls;
    MonotonicTime response_time;
    /// The same without the responses to pings.
    MonotonicTime progress_time;
    MonotonicTime report_time;
    bool is_silent = false;
  };

  Duration get_ping_delay(RpcMethod method) const;
  Duration get_ping_timeout() const;
  /// Returns when the server must be pinged or reported, or MonotonicTime::max().
  MonotonicTime find_deadline(const ServerState& server) const;
  void schedule_check(MonotonicTime deadline);
  /// `due_time` is the deadline of the timer.
  void check_servers(MonotonicTime due_time);

  Scheduler& scheduler_;
  const std::function<void(size_t)> send_ping_;
  const std::function<void(size_t)> on_silence_;
  std::map<RpcMethod, LatencyWindow> latencies_;
  /// Of the last response from any server.
  MonotonicTime response_time_;
  std::deque<ServerState> servers_;
  size_t pending_call_count_ = 0;
  /// How late the recent checks were. Responses have waited as long for this client's own loop.
  Duration loop_delay_{};
  MonotonicTime check_time_;
  /// The timer has expired, and the check waits for Scheduler::run_after_input.
  bool is_check_due_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
