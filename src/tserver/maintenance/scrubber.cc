#include "tserver/maintenance/scrubber.h"

#include "io/resource_errors.h"

namespace nyala {
namespace {

/// Together 4 MiB/s, which covers 350 GB a day.
constexpr size_t kStepBytes = 1 << 20;
constexpr Duration kStepInterval = std::chrono::milliseconds(250);
/// A range that stays unreadable for a minute counts as damaged.
constexpr Duration kRetryDelay = std::chrono::seconds(10);
constexpr size_t kMaxIoErrorCount = 6;

Result<bool> scrub_files(TabletStore& store, ProducerFiles& producer_files) {
  ASSIGN_OR_RETURN(const bool has_finished_producers, producer_files.scrub_files(kStepBytes));
  if (!has_finished_producers) return false;
  ASSIGN_OR_RETURN(const bool is_finished, store.scrub_files(kStepBytes));
  if (is_finished) producer_files.restart_scrub();
  return is_finished;
}

}  // namespace

Scrubber::Scrubber(Environment& environment, TabletRegistry& registry, TabletServerMetrics& metrics,
                   Duration interval)
    : environment_(environment), registry_(registry), metrics_(metrics), interval_(interval) {
  // From half of that tenth on, so that a pass does not compete with the server's recovery.
  const double fraction = (1 + environment.get_random().draw_fraction()) / 20;
  next_pass_time_ = environment.get_loop().get_monotonic_time() +
                    std::chrono::duration_cast<Duration>(interval * fraction);
  schedule_step({});
}

void Scrubber::prioritize_tablet(TabletId tablet_id) {
  if (!prioritized_ids_.insert(tablet_id).second || !timer_) return;
  environment_.get_loop().cancel_timer(timer_);
  schedule_step({});
}

void Scrubber::schedule_step(Duration delay) {
  timer_ = environment_.get_loop().start_timer(delay, [this] { run_step(); });
}

void Scrubber::run_step() {
  timer_ = {};
  const auto& tablets = registry_.get_tablets();
  std::erase_if(prioritized_ids_, [&](TabletId id) { return !tablets.contains(id); });
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  if (prioritized_ids_.empty() && now < next_pass_time_)
    return schedule_step(next_pass_time_ - now);
  const auto entry =
      tablets.lower_bound(prioritized_ids_.empty() ? next_tablet_id_ : *prioritized_ids_.begin());
  if (entry == tablets.end()) {
    next_tablet_id_ = {};
    next_pass_time_ = now + interval_;
    metrics_.scrub_passes.Increment();
    return schedule_step(interval_);
  }
  environment_.get_executor().submit_task(
      TaskPriority::kMaintenance,
      [this, tablet_id = entry->first, store = entry->second->get_store(),
       producer_files = entry->second->get_producer_files()] {
        environment_.get_loop().post_task(
            [this, tablet_id, store, is_finished = scrub_files(*store, *producer_files)] {
              finish_step(tablet_id, *store, is_finished);
            });
      });
}

void Scrubber::finish_step(TabletId tablet_id, const TabletStore& store,
                           const Result<bool>& is_finished) {
  if (!is_finished && is_resource_error(is_finished.error())) {
    io_error_count_ += is_finished.error().code == ErrorCode::kIoError ? 1 : 0;
    if (io_error_count_ <= kMaxIoErrorCount) return schedule_step(kRetryDelay);
  }
  io_error_count_ = 0;
  // The files of a replica that has stopped meanwhile may have been removed.
  if (Tablet* tablet = registry_.find_tablet(tablet_id);
      !is_finished && tablet != nullptr && tablet->get_store().get() == &store) {
    tablet->report_failure({ErrorCode::kCorruption, is_finished.error().message});
  }
  if (!prioritized_ids_.contains(tablet_id)) {
    next_tablet_id_ = is_finished.value_or(true) ? tablet_id + 1 : tablet_id;
  } else if (is_finished.value_or(true)) {
    prioritized_ids_.erase(tablet_id);
  }
  schedule_step(kStepInterval);
}

}  // namespace nyala
