// Groups the scans that can share requests into rounds, each of which fetches one snapshot.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/routing/server_pool.h"
#include "client/scheduler.h"

namespace nyala::client_internal {

/// The next round starts once the last one has ended, or else after an interval that grows with
/// the number of servers and of running rounds. So a lone scan does not wait, a slow round delays
/// no later one for longer than that, and a slow client or cluster gets fewer and larger rounds.
/// The scans of a round begin in one iteration of the loop, in which they share a fetch, and thus a
/// snapshot and a ScanBatch.
class RoundPacer {
 public:
  /// A round ends with the last copy of its handle.
  using RoundHandle = std::shared_ptr<void>;
  using StartCallback = std::move_only_function<void(RoundHandle)>;

  RoundPacer(Scheduler& scheduler, const ServerPool& servers)
      : scheduler_(scheduler), servers_(servers), timer_(scheduler) {}

  /// `on_start` never runs inside this call. Destroying the result drops it.
  [[nodiscard]] std::shared_ptr<StartCallback> join_next_round(StartCallback on_start);

 private:
  void schedule_round();
  void start_round();

  Scheduler& scheduler_;
  const ServerPool& servers_;
  std::vector<std::weak_ptr<StartCallback>> waiters_;
  std::weak_ptr<void> last_round_;
  size_t running_count_ = 0;
  MonotonicTime last_start_time_;
  bool is_start_deferred_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
