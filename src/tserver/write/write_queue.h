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
/// Meanwhile the executor validates and compresses its large writes. Requests leave in arrival
/// order. Thread ownership: the event loop.
class WriteQueue {
 public:
  WriteQueue(Environment& environment, TabletRegistry& registry, const MemoryBudget& budget,
             TimestampSource& timestamps, std::function<void(ReceivedWrite)> on_ready);

  /// May call `on_ready` at once.
  void add_write(ReceivedWrite write);
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  void prepare_large_payloads(ReceivedWrite& write);
  void fetch_timestamp(ReceivedWrite& write);
  /// True if `predicate` holds for the replica of one of the write's tablets.
  bool has_replica(const ReceivedWrite& write, bool (Replica::*predicate)() const) const;
  void release_ready_writes();

  Environment& environment_;
  TabletRegistry& registry_;
  const MemoryBudget& budget_;
  TimestampSource& timestamps_;
  const std::function<void(ReceivedWrite)> on_ready_;
  /// Executor tasks and fetches refer to the elements, which do not move.
  std::deque<ReceivedWrite> writes_;
  size_t queued_bytes_ = 0;
  bool is_timer_running_ = false;
};

}  // namespace nyala
