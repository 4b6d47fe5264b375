// Reads every tablet's files in the background, so that damage is found while other replicas exist.
#pragma once

#include <set>

#include "tserver/tablet_registry.h"

namespace nyala {

/// Verifies one tablet after another at a few MB/s, and fails a replica whose files are damaged.
/// Thread ownership: the event loop.
class Scrubber {
 public:
  /// A pass starts `interval` after the last one ended, and the first within a tenth of that.
  Scrubber(Environment& environment, TabletRegistry& registry, TabletServerMetrics& metrics,
           Duration interval);

  /// Verifies the tablet next, also between two passes.
  void prioritize_tablet(TabletId tablet_id);

 private:
  void schedule_step(Duration delay);
  void run_step();
  void finish_step(TabletId tablet_id, const TabletStore& store, const Result<bool>& is_finished);

  Environment& environment_;
  TabletRegistry& registry_;
  TabletServerMetrics& metrics_;
  const Duration interval_;
  /// This pass has finished the tablets with lower IDs.
  TabletId next_tablet_id_;
  std::set<TabletId> prioritized_ids_;
  MonotonicTime next_pass_time_;
  /// Absent while a step runs.
  TimerId timer_;
  /// The attempts at the current step that have ended with kIoError.
  size_t io_error_count_ = 0;
};

}  // namespace nyala
