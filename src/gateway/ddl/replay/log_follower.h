// The catalog worker's side of the DDL log: it applies the entries, acknowledges them, and keeps
// the gateway registered with the masters. Requires C++ mode, outside a transaction.
#pragma once

#include <chrono>
#include <set>

#include "common/ids.h"
#include "common/result.h"
#include "gateway/ddl/replay/ddl_replay.h"

namespace nyala {

namespace pb {
class ReadDdlLogResponse;
}

struct LogProgress {
  /// No more entries exist.
  bool is_current = false;
  bool has_changed_definitions = false;
  bool has_restored_entries = false;
  /// A native client has dropped or renamed a table or column, which changes dependent objects.
  bool has_native_drop_or_rename = false;
  /// Those whose definitions the applied entries have changed, dropped ones included.
  std::set<TableId> changed_tables;
};

/// Keeps the masters waiting, so that a long replay does not get this gateway evicted.
void report_replay_progress();

class LogFollower {
 public:
  /// Resumes the registration from before a crash, if the local catalog has lost nothing.
  LogFollower();

  /// Acknowledges the applied entries, and applies those that arrive within `wait_time`, up to one
  /// that is blocked.
  Result<LogProgress> follow_log(std::chrono::milliseconds wait_time);
  /// Calls report_replay_progress if the masters have not heard from the worker for a second.
  void report_progress();
  /// Stops serving, and tells the masters that DDL need not wait for this gateway.
  static void leave_cluster();

 private:
  /// Lets statements use the response's generation, if the local catalog is complete enough.
  static void publish_generation(const pb::ReadDdlLogResponse& response);

  uint64_t received_generation_ = 0;
  ReplayOutcome last_outcome_ = ReplayOutcome::kApplied;
  std::chrono::steady_clock::time_point report_time_;
};

}  // namespace nyala
