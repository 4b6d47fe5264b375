// Write requests between their admission and their log entries.
#pragma once

#include <deque>
#include <functional>

#include "tserver/flow/memory_budget.h"
#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"
#include "tserver/write/received_write.h"

namespace nyala {

/// Holds each request until its admission time, and until a timestamp has been fetched for it.
/// Meanwhile the executor validates and compresses its large writes. A *bulk* request first waits
/// for room in the send window of the HeavyWorkGovernor, which bounds what later requests find
/// before them in the executor, the WAL and the streams to the peers.
///
/// Requests leave in arrival order, except that others pass a bulk request unless they have its
/// connection and one of its tablets. Thread ownership: the event loop.
class WriteQueue {
 public:
  WriteQueue(Environment& environment, TabletRegistry& registry, const MemoryBudget& budget,
             TimestampSource& timestamps, std::function<void(ReceivedWrite)> on_ready);

  /// May call `on_ready` at once.
  void add_write(ReceivedWrite write);
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct QueuedWrite {
    ReceivedWrite write;
    uint64_t sequence = 0;
    /// Set while it waits for the window.
    TimerId window_timer;
  };
  struct Lane {
    /// Executor tasks and fetches refer to the elements, which do not move.
    std::deque<QueuedWrite> writes;
    bool is_timer_running = false;
  };

  void wait_for_window(QueuedWrite& queued);
  void end_window_wait(QueuedWrite& queued);
  bool has_spare_capacity() const;
  void prepare_large_payloads(ReceivedWrite& write);
  void fetch_timestamp(ReceivedWrite& write);
  /// True if `predicate` holds for the replica of one of the write's tablets.
  bool has_replica(const ReceivedWrite& write, bool (Replica::*predicate)() const) const;
  void release_ready_writes();
  /// Returns false if the first write of `lane` is not ready.
  bool release_first_write(Lane& lane);

  Environment& environment_;
  TabletRegistry& registry_;
  const MemoryBudget& budget_;
  TimestampSource& timestamps_;
  const std::function<void(ReceivedWrite)> on_ready_;
  Lane normal_lane_;
  /// Also has the other writes that must not pass one of it.
  Lane bulk_lane_;
  uint64_t last_sequence_ = 0;
  size_t queued_bytes_ = 0;
};

}  // namespace nyala
