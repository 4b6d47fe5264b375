// Which tablet to flush or compact next. Pure functions of the tablets' states.
#pragma once

#include <optional>
#include <span>

#include "storage/tablet_store.h"
#include "tablet/tablet_state.h"

namespace nyala {

struct MaintenanceOptions {
  /// A tablet flushes when its unflushed writes have about this size.
  size_t flush_threshold_bytes = size_t{64} << 20;
  /// Above this sum over all tablets, the one with the most unflushed bytes flushes. The WAL's
  /// target size is twice this, so flushes are evenly spaced and precede the WAL's requests. It
  /// bounds the replay after a restart.
  size_t max_unflushed_bytes = size_t{256} << 20;
  /// A tablet flushes about this long after its first unflushed write.
  Duration max_unflushed_age = std::chrono::minutes(2);
  /// How often a busy server examines its tablets. Memory pressure and completions do not wait.
  Duration poll_interval = std::chrono::milliseconds(250);
  /// The pause between two passes that verify the checksums of all files.
  Duration scrub_interval = std::chrono::hours(24);
  /// The bytes per second that flushes and merges may write together, or 0 for no limit. A limit
  /// leaves disk bandwidth to others, but lowers the sustainable write rate, so set it only on a
  /// shared disk. See journal/design/backpressure.md.
  uint64_t max_bytes_per_second = 0;
};

/// A tablet without a maintenance operation in progress.
struct MaintenanceCandidate {
  StoreStatus store;
  uint64_t unflushed_bytes = 0;
  Duration unflushed_age{};
  /// The tablet keeps the log from being trimmed.
  bool is_flush_requested = false;
  /// Scales both flush thresholds. It is redrawn after each flush, so that neither the tablets of
  /// a server nor the replicas of a tablet flush together.
  double jitter_factor = 1;
};

struct FlushChoice {
  size_t candidate_index = 0;
  /// Memory is short or flushes are falling behind, so several may run at once, before scans.
  bool is_urgent = false;
};

/// Returns the part of `write_pressure` that calls for another flush, while `flushing_share` of the
/// buffers are being flushed. Flushes that start together are all smaller than staggered ones.
double discount_running_flushes(double write_pressure, double flushing_share);

/// A flush is due from a score of 1.
double get_flush_score(const MaintenanceCandidate& candidate, const MaintenanceOptions& options);

/// `other_unflushed_bytes` are those of idle tablets that are not among the candidates.
/// Priorities: the largest buffer under memory pressure, then a backlog of unflushed writes, then
/// log trimming, then the tablet that is furthest beyond a threshold.
std::optional<FlushChoice> choose_flush(std::span<const MaintenanceCandidate> candidates,
                                        double write_pressure, const MaintenanceOptions& options,
                                        uint64_t other_unflushed_bytes = 0);

/// Returns the index of the candidate with the highest compaction score, if that is at least 1.
std::optional<size_t> choose_compaction(std::span<const MaintenanceCandidate> candidates);

/// Returns the time at which the leader of an idle tablet should append an AdvanceTimeCommand, or
/// kMaxTimestamp if nothing is waiting to expire.
Timestamp get_time_advance_deadline(const StateSummary& summary, uint64_t history_bytes,
                                    Duration history_window);

}  // namespace nyala
