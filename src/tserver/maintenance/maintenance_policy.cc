#include "tserver/maintenance/maintenance_policy.h"

#include <algorithm>

#include "tserver/flow/memory_budget.h"

namespace nyala {
namespace {

constexpr double kUrgentFlushScore = 2;
/// As a multiple of MaintenanceOptions::max_unflushed_bytes.
constexpr double kUrgentBacklog = 1.5;

}  // namespace

double discount_running_flushes(double write_pressure, double flushing_share) {
  // Every slot must be in use before writers are slowed.
  constexpr double kMaxDiscount = (kThrottlePressure - kFlushPressure) / 2;
  return write_pressure - std::min(kMaxDiscount, write_pressure * flushing_share);
}

double get_flush_score(const MaintenanceCandidate& candidate, const MaintenanceOptions& options) {
  // Not the buffer's size: pages that are updated continuously are dirty again after a flush.
  const double size_score = static_cast<double>(candidate.unflushed_bytes) /
                            static_cast<double>(options.flush_threshold_bytes) /
                            candidate.jitter_factor;
  const bool is_old =
      candidate.unflushed_age >= options.max_unflushed_age * candidate.jitter_factor;
  // Only the size can make a flush urgent, so the other reasons stay below kUrgentFlushScore.
  if (candidate.is_flush_requested) return std::max(size_score, 1.9);
  if (candidate.store.cleanup_score >= 1) {
    return std::max(size_score, 1.5 - 0.5 / candidate.store.cleanup_score);
  }
  return std::max(size_score, is_old ? 1.0 : 0.0);
}

std::optional<FlushChoice> choose_flush(std::span<const MaintenanceCandidate> candidates,
                                        double write_pressure, const MaintenanceOptions& options,
                                        uint64_t other_unflushed_bytes) {
  if (candidates.empty()) return std::nullopt;
  if (write_pressure >= kFlushPressure) {
    const auto largest = std::ranges::max_element(
        candidates, {}, [](const auto& candidate) { return candidate.store.buffer_bytes; });
    if (largest->store.buffer_bytes != 0) {
      return FlushChoice{static_cast<size_t>(largest - candidates.begin()), true};
    }
  }
  double backlog =
      static_cast<double>(other_unflushed_bytes) / static_cast<double>(options.max_unflushed_bytes);
  for (const MaintenanceCandidate& candidate : candidates) {
    backlog += static_cast<double>(candidate.unflushed_bytes) /
               static_cast<double>(options.max_unflushed_bytes);
  }
  const auto get_score = [&](const auto& candidate) { return get_flush_score(candidate, options); };
  const auto best = std::ranges::max_element(candidates, {}, get_score);
  const double score = get_score(*best);
  if (backlog >= kUrgentBacklog || (backlog >= 1 && score < 1)) {
    const auto largest =
        std::ranges::max_element(candidates, {}, &MaintenanceCandidate::unflushed_bytes);
    return FlushChoice{static_cast<size_t>(largest - candidates.begin()),
                       backlog >= kUrgentBacklog};
  }
  if (score < 1) return std::nullopt;
  return FlushChoice{static_cast<size_t>(best - candidates.begin()), score >= kUrgentFlushScore};
}

std::optional<size_t> choose_compaction(std::span<const MaintenanceCandidate> candidates) {
  const auto best = std::ranges::max_element(
      candidates, {}, [](const auto& candidate) { return candidate.store.compaction_score; });
  if (best == candidates.end() || best->store.compaction_score < 1) return std::nullopt;
  return best - candidates.begin();
}

Timestamp get_time_advance_deadline(const StateSummary& summary, uint64_t history_bytes,
                                    Duration history_window) {
  Timestamp deadline = summary.next_lease_expiry;
  if (history_bytes != 0) {
    const Duration interval = std::max<Duration>(history_window / 2, std::chrono::seconds(1));
    deadline = std::min(deadline, add_duration(summary.log_time, interval));
  }
  if (summary.has_expiring_retry_records) {
    deadline = std::min(deadline, add_duration(summary.log_time, kRetryWindow / 2));
  }
  return deadline;
}

}  // namespace nyala
