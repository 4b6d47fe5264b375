#include "tserver/maintenance/maintenance_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/resource_errors.h"

namespace nyala {
namespace {

/// Keeps a tablet whose cleanup score a flush does not lower from occupying the flush slot.
constexpr Duration kMinCleanupInterval = std::chrono::seconds(1);
constexpr Duration kFlushRetryDelay = std::chrono::seconds(1);
constexpr Duration kCompactionRetryDelay = std::chrono::seconds(10);
/// The rate limit saves up at most this much unused time, which covers the time between polls.
constexpr Duration kMaxRateLimitCredit = std::chrono::seconds(1);
/// A tablet may have an unreadable page, which only a copy repairs.
constexpr size_t kMaxIoErrorCount = 8;
/// Enough to fill every slot for flushes and compactions at once.
constexpr size_t kExaminedCountPerOrder = 6;
/// With so few tablets, every choice examines the current state of all.
constexpr size_t kMaxUnrankedTabletCount = 32;

}  // namespace

MaintenanceScheduler::MaintenanceScheduler(Environment& environment, const StorageContext& storage,
                                           TabletRegistry& registry, TabletServerMetrics& metrics,
                                           const MaintenanceOptions& options)
    : environment_(environment),
      storage_(storage),
      registry_(registry),
      metrics_(metrics),
      options_(options),
      max_flush_count_(std::clamp<size_t>(environment.get_executor().get_thread_count() / 2, 1,
                                          options.max_bytes_per_second != 0 ? 1 : 4)),
      max_compaction_count_(
          std::clamp<size_t>(environment.get_executor().get_thread_count() / 8, 1, 2)) {}

double MaintenanceScheduler::draw_jitter_factor() {
  return 0.5 + environment_.get_random().draw_fraction();
}

MaintenanceScheduler::TabletSchedule& MaintenanceScheduler::get_schedule(TabletId tablet_id) {
  const auto [entry, is_new] = schedules_.try_emplace(tablet_id);
  if (is_new) entry->second.jitter_factor = draw_jitter_factor();
  return entry->second;
}

MaintenanceCandidate MaintenanceScheduler::make_candidate(const Tablet& tablet, MonotonicTime now) {
  TabletSchedule& schedule = get_schedule(tablet.get_tablet_id());
  MaintenanceCandidate candidate{.store = tablet.get_store()->get_status(),
                                 .unflushed_bytes = tablet.get_unflushed_bytes(),
                                 .is_flush_requested = tablet.is_flush_requested(),
                                 .jitter_factor = schedule.jitter_factor};
  if (now < schedule.next_cleanup_time) candidate.store.cleanup_score = 0;
  // The successors share the files of a split tablet, so rewriting them would only use more space.
  if (tablet.get_summary().split) candidate.store = {.buffer_bytes = candidate.store.buffer_bytes};
  if (tablet.is_split_expected() && !candidate.store.needs_split)
    candidate.store.compaction_score = 0;
  if (candidate.unflushed_bytes != 0) {
    if (!schedule.first_unflushed_time) schedule.first_unflushed_time = now;
    candidate.unflushed_age = now - *schedule.first_unflushed_time;
    candidate.is_flush_requested |= environment_.should_inject_fault("tserver.flush_early");
  }
  return candidate;
}

Backlog MaintenanceScheduler::poll_tablets(Timestamp now) {
  if (schedules_.size() > registry_.get_tablets().size()) {
    absl::erase_if(schedules_,
                   [&](const auto& entry) { return !registry_.find_tablet(entry.first); });
  }
  Backlog backlog;
  size_t max_merge_backlog = 0;
  for (const auto& [tablet_id, tablet] : registry_.get_tablets()) {
    const StoreStatus status = tablet->get_store()->get_status();
    add_to_backlog(*tablet, status, backlog);
    max_merge_backlog = std::max(max_merge_backlog, status.merge_backlog);
    if (status.needs_split) tablet->resume_apply();
    if (tablet->get_replica().is_leader() && !tablet->get_summary().split)
      advance_idle_time(*tablet, status, now);
  }
  metrics_.merge_backlog.Set(static_cast<double>(max_merge_backlog));
  metrics_.unflushed_bytes.Set(static_cast<double>(backlog.unflushed_bytes));
  backlog.unflushed_bytes += static_cast<uint64_t>(
      get_withheld_share() * static_cast<double>(last_release_.unflushed_bytes));
  expire_ranking();
  start_operations();
  return backlog;
}

void MaintenanceScheduler::add_to_backlog(const Tablet& tablet, const StoreStatus& status,
                                          Backlog& backlog) {
  backlog.unflushed_bytes += tablet.get_unflushed_bytes();
  auto& commit_indexes = get_schedule(tablet.get_tablet_id()).commit_indexes;
  // Fewer writes to other tablets would not end that work sooner.
  if (tablet.has_long_work()) return commit_indexes.fill({});
  if (status.merge_backlog != 0)
    backlog.merge_backlogs[tablet.get_tablet_id()] = status.merge_backlog;
  const LogIndex applied_index = tablet.get_summary().applied_index;
  backlog.overdue_entry_count += std::max(commit_indexes.front(), applied_index) - applied_index;
  std::shift_left(commit_indexes.begin(), commit_indexes.end(), 1);
  commit_indexes.back() = tablet.get_replica().get_commit_index();
}

bool MaintenanceScheduler::is_rate_limited(MonotonicTime now) {
  if (options_.max_bytes_per_second == 0) return false;
  const uint64_t written_bytes = storage_.get_written_bytes();
  const std::chrono::duration<double> write_time(
      static_cast<double>(written_bytes - std::exchange(charged_bytes_, written_bytes)) /
      static_cast<double>(options_.max_bytes_per_second));
  rate_limit_time_ = std::max(rate_limit_time_, now - kMaxRateLimitCredit) +
                     std::chrono::duration_cast<Duration>(write_time);
  return now < rate_limit_time_;
}

double MaintenanceScheduler::get_withheld_share() const {
  if (options_.max_bytes_per_second == 0) return 0;
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  if (now >= rate_limit_time_) return 0;
  return std::chrono::duration<double>(rate_limit_time_ - now) /
         (rate_limit_time_ - last_release_.time);
}

size_t MaintenanceScheduler::get_withheld_buffer_bytes() const {
  return static_cast<size_t>(get_withheld_share() *
                             static_cast<double>(last_release_.buffer_bytes));
}

double MaintenanceScheduler::get_buffer_pressure() const {
  return registry_.get_write_pressure(get_withheld_buffer_bytes());
}

void MaintenanceScheduler::handle_write_pressure() {
  if (running_flush_count_ != max_flush_count_ && !flush_retry_time_) defer_operations();
}

bool MaintenanceScheduler::request_split() {
  if (!may_compact(environment_.get_loop().get_monotonic_time())) return false;
  expire_ranking();
  if (running_compaction_count_ != max_compaction_count_) defer_operations();
  return true;
}

void MaintenanceScheduler::defer_operations() {
  if (std::exchange(is_start_deferred_, true)) return;
  environment_.get_loop().defer_task([this] {
    start_operations();
    is_start_deferred_ = false;
  });
}

void MaintenanceScheduler::rank_tablet(const Tablet* tablet, MonotonicTime now) {
  if (tablet == nullptr) return;
  metrics_.examined_tablets.Increment();
  const MaintenanceCandidate candidate = make_candidate(*tablet, now);
  if (tablet->is_in_maintenance()) return;
  ranking_.set_tablet(tablet->get_tablet_id(), candidate, get_flush_score(candidate, options_));
}

void MaintenanceScheduler::rank_tablets(MonotonicTime now) {
  registry_.count_tablet_state();
  ranking_ = {};
  for (const auto& [tablet_id, tablet] : registry_.get_tablets()) rank_tablet(tablet, now);
  is_ranking_expired_ = false;
}

void MaintenanceScheduler::continue_operations(TabletId tablet_id) {
  rank_tablet(registry_.find_tablet(tablet_id), environment_.get_loop().get_monotonic_time());
  start_operations();
}

void MaintenanceScheduler::start_operations() {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  if (is_ranking_expired_ || registry_.get_tablets().size() <= kMaxUnrankedTabletCount) {
    rank_tablets(now);
  }
  const bool must_pause = is_rate_limited(now);
  registry_.get_long_work().observe_flushes(flush_retry_time_.has_value(),
                                            get_withheld_buffer_bytes());
  registry_.resume_applies();
  if (flush_retry_time_ && now < *flush_retry_time_) return;

  std::vector<Tablet*> tablets;
  std::vector<MaintenanceCandidate> candidates;
  for (const TabletId tablet_id : ranking_.take_first_tablets(kExaminedCountPerOrder)) {
    Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr || tablet->is_in_maintenance()) continue;
    metrics_.examined_tablets.Increment();
    tablets.push_back(tablet);
    candidates.push_back(make_candidate(*tablet, now));
  }
  const uint64_t other_unflushed_bytes = ranking_.get_unflushed_bytes();
  const size_t total_buffer_bytes = storage_.get_memory_usage().buffer_bytes;
  // While the large buffers are in maintenance, flushing the small ones would release little.
  const size_t min_buffer_bytes = total_buffer_bytes / (2 * registry_.get_tablets().size() + 1);
  const std::vector<MaintenanceCandidate> examined = candidates;
  for (MaintenanceCandidate& candidate : candidates) {
    if (candidate.store.buffer_bytes < min_buffer_bytes) candidate.store.buffer_bytes = 0;
  }
  // Compaction chooses first, or a tablet that is always due for a flush would never be compacted.
  const double write_pressure = registry_.get_write_pressure();
  while (may_compact(now) && running_compaction_count_ < max_compaction_count_) {
    const std::optional<size_t> index = choose_compaction(candidates);
    // Reads wait for a split too. Its bytes delay the next flush instead, and so only the writers.
    if (!index || (must_pause && !candidates[*index].store.needs_split)) break;
    start_compaction(*tablets[*index]);
    candidates[*index] = {};
  }
  while (!must_pause && running_flush_count_ < max_flush_count_) {
    const double flushing_share =
        static_cast<double>(flushing_buffer_bytes_) / static_cast<double>(total_buffer_bytes + 1);
    const std::optional<FlushChoice> choice =
        choose_flush(candidates, discount_running_flushes(write_pressure, flushing_share), options_,
                     other_unflushed_bytes);
    if (!choice || (running_flush_count_ != 0 && !choice->is_urgent)) break;
    start_flush(*tablets[choice->candidate_index], choice->is_urgent);
    candidates[choice->candidate_index] = {};
  }
  for (size_t index = 0; index < tablets.size(); ++index) {
    if (tablets[index]->is_in_maintenance()) continue;
    ranking_.set_tablet(tablets[index]->get_tablet_id(), examined[index],
                        get_flush_score(examined[index], options_));
  }
  if (!must_pause && running_flush_count_ == 0) {
    flush_retry_time_.reset();
    is_disk_full_ = false;
  }
}

void MaintenanceScheduler::count_io_errors(TabletId tablet_id, const Result<void>& result,
                                           size_t& error_count) {
  if (result) error_count = 0;
  if (result || result.error().code != ErrorCode::kIoError || ++error_count < kMaxIoErrorCount)
    return;
  error_count = 0;
  if (Tablet* tablet = registry_.find_tablet(tablet_id)) tablet->report_failure(result.error());
}

void MaintenanceScheduler::start_flush(Tablet& tablet, bool is_urgent) {
  ++running_flush_count_;
  const TaskPriority priority = is_urgent ? TaskPriority::kWrite : TaskPriority::kMaintenance;
  const FlushRelease release{tablet.get_store()->get_status().buffer_bytes,
                             tablet.get_unflushed_bytes()};
  flushing_buffer_bytes_ += release.buffer_bytes;
  tablet.start_flush(
      priority, [this, release, tablet_id = tablet.get_tablet_id()](Result<void> flushed) {
        --running_flush_count_;
        flushing_buffer_bytes_ -= release.buffer_bytes;
        count_io_errors(tablet_id, flushed, get_schedule(tablet_id).flush_io_error_count);
        if (flushed) {
          metrics_.flushes.Increment();
          flush_retry_time_.reset();
          is_disk_full_ = false;
          last_release_ = release;
          last_release_.time = environment_.get_loop().get_monotonic_time();
          TabletSchedule& schedule = get_schedule(tablet_id);
          schedule.jitter_factor = draw_jitter_factor();
          schedule.first_unflushed_time.reset();
          schedule.next_cleanup_time =
              environment_.get_loop().get_monotonic_time() + kMinCleanupInterval;
        } else if (is_resource_error(flushed.error())) {
          if (!flush_retry_time_) spdlog::warn("a flush will be repeated: {}", flushed.error());
          is_disk_full_ = flushed.error().code == ErrorCode::kDiskFull;
          flush_retry_time_ = environment_.get_loop().get_monotonic_time() + kFlushRetryDelay;
        }
        continue_operations(tablet_id);
      });
}

void MaintenanceScheduler::start_compaction(Tablet& tablet) {
  ++running_compaction_count_;
  tablet.start_compaction([this, tablet_id = tablet.get_tablet_id()](Result<void> compacted) {
    --running_compaction_count_;
    if (compacted) metrics_.compactions.Increment();
    count_io_errors(tablet_id, compacted, get_schedule(tablet_id).compaction_io_error_count);
    if (!compacted && is_resource_error(compacted.error())) {
      compaction_retry_time_ = environment_.get_loop().get_monotonic_time() + kCompactionRetryDelay;
    }
    continue_operations(tablet_id);
  });
}

void MaintenanceScheduler::advance_idle_time(Tablet& tablet, const StoreStatus& status,
                                             Timestamp now) {
  const Timestamp deadline = get_time_advance_deadline(tablet.get_summary(), status.history_bytes,
                                                       tablet.get_descriptor()->history_window);
  if (now < deadline) return;
  const TabletId tablet_id = tablet.get_tablet_id();
  TabletSchedule& schedule = get_schedule(tablet_id);
  if (schedule.is_advancing_time) return;
  const auto handle_result = [this, tablet_id](const CommandResult&) {
    get_schedule(tablet_id).is_advancing_time = false;
  };
  schedule.is_advancing_time =
      tablet.propose_command(encode_command(AdvanceTimeCommand{}), handle_result).has_value();
}

}  // namespace nyala
