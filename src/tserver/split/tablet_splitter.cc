#include "tserver/split/tablet_splitter.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "server/heartbeat/membership_conversion.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
/// Above the longest interval at which the masters repeat a command.
constexpr Duration kPreparationLifetime = 3s;
constexpr Duration kRetryDelay = 200ms;

bool is_busy(const Tablet& tablet) {
  // staged_bytes includes executed chunks until the next flush.
  const StateSummary& summary = tablet.get_summary();
  return (summary.staged_bytes != 0 && summary.has_open_transactions) || tablet.has_long_work() ||
         tablet.get_store()->get_status().has_inherited_rows;
}

}  // namespace

TabletSplitter::TabletSplitter(EventLoop& loop, ReplicaHost& host, TabletRegistry& registry,
                               ServerId server_id, std::function<void(TabletId)> report_tablet)
    : loop_(loop),
      host_(host),
      registry_(registry),
      server_id_(server_id),
      report_tablet_(std::move(report_tablet)) {}

void TabletSplitter::execute_command(TabletId tablet_id, const pb::SplitTablet& command) {
  Tablet* tablet = registry_.find_tablet(tablet_id);
  if (tablet != nullptr && !command.recovered_successors().empty())
    return create_recovered_successors(*tablet, command);
  if (tablet == nullptr || tablet->get_summary().close_time != kMaxTimestamp || is_busy(*tablet))
    return;
  const ReplicaStatus status = tablet->get_replica().get_status();
  if (status.has_pending_configuration ||
      status.configuration.index != LogIndex{command.expected_index()})
    return;
  WatchedTablet& watched = watch_tablet(*tablet);
  if (!watched.expiry_time) {
    watched.min_flushed_index = tablet->get_summary().applied_index;
    tablet->set_split_expected(true);
    tablet->get_replica().set_urgent(true);
  }
  watched.expiry_time = loop_.get_monotonic_time() + kPreparationLifetime;
  if (command.first_successor_id() != 0) {
    if (!evict_excess_marks(*tablet)) return advance_tablet(tablet_id);
    // After an error, the masters repeat the command.
    std::ignore = tablet->propose_command(
        encode_command(SplitCommand{{command.first_successor_id()}, status.configuration}),
        [](const CommandResult&) {});
  }
  advance_tablet(tablet_id);
}

bool TabletSplitter::evict_excess_marks(Tablet& tablet) {
  const size_t max_bytes = registry_.get_inherited_mark_bytes();
  return tablet.get_summary().mark_bytes <= max_bytes ||
         tablet.propose_command(encode_command(EvictMarksCommand{max_bytes}),
                                [](const CommandResult&) {});
}

void TabletSplitter::handle_split(TabletId tablet_id) {
  const Tablet* tablet = registry_.find_tablet(tablet_id);
  if (tablet == nullptr || watch_tablet(*tablet).is_split) return;
  loop_.defer_task([this, tablet_id] { advance_tablet(tablet_id); });
}

pb::SplitState TabletSplitter::report_split_state(TabletId tablet_id) {
  const Tablet* tablet = registry_.find_tablet(tablet_id);
  // A replica that has just failed is reported again.
  if (tablet == nullptr) return pb::SPLIT_STATE_BUSY;
  if (tablet->get_summary().split && !watched_tablets_.contains(tablet_id))
    return pb::SPLIT_STATE_SPLIT;
  if (!watched_tablets_.contains(tablet_id) && !is_busy(*tablet)) return pb::SPLIT_STATE_IDLE;
  WatchedTablet& watched = watch_tablet(*tablet);
  return watched.reported_state = get_split_state(*tablet, watched);
}

TabletSplitter::WatchedTablet& TabletSplitter::watch_tablet(const Tablet& tablet) {
  if (!std::exchange(is_timer_running_, true))
    loop_.start_timer(kPollInterval, [this] { poll_tablets(); });
  WatchedTablet& watched = watched_tablets_[tablet.get_tablet_id()];
  if (watched.store.lock() != tablet.get_store()) {
    watched = {.store = tablet.get_store(),
               .reported_state = watched.reported_state,
               .running_operation_count = watched.running_operation_count};
  }
  return watched;
}

pb::SplitState TabletSplitter::get_split_state(const Tablet& tablet,
                                               const WatchedTablet& watched) const {
  if (tablet.get_summary().split) return pb::SPLIT_STATE_SPLIT;
  if (is_busy(tablet)) return pb::SPLIT_STATE_BUSY;
  const bool is_prepared =
      watched.expiry_time && tablet.get_flushed_index() >= watched.min_flushed_index;
  return is_prepared ? pb::SPLIT_STATE_PREPARED : pb::SPLIT_STATE_IDLE;
}

void TabletSplitter::poll_tablets() {
  for (const TabletId tablet_id :
       std::vector(std::from_range, watched_tablets_ | std::views::keys)) {
    advance_tablet(tablet_id);
  }
  is_timer_running_ = !watched_tablets_.empty();
  if (is_timer_running_) loop_.start_timer(kPollInterval, [this] { poll_tablets(); });
}

void TabletSplitter::advance_tablet(TabletId tablet_id) {
  const auto entry = watched_tablets_.find(tablet_id);
  if (entry == watched_tablets_.end() || entry->second.running_operation_count != 0) return;
  Tablet* tablet = registry_.find_tablet(tablet_id);
  if (tablet == nullptr || !continue_split(*tablet, watch_tablet(*tablet)))
    watched_tablets_.erase(entry);
}

bool TabletSplitter::continue_split(Tablet& tablet, WatchedTablet& watched) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const StateSummary& summary = tablet.get_summary();
  watched.is_split = summary.split != nullptr;
  if (watched.expiry_time && now >= *watched.expiry_time) {
    watched.expiry_time.reset();
    tablet.set_split_expected(false);
    tablet.get_replica().set_urgent(false);
  }
  const pb::SplitState state = get_split_state(tablet, watched);
  if (std::exchange(watched.reported_state, state) != state) report_tablet_(tablet.get_tablet_id());
  if (!watched.is_split && !watched.expiry_time) return state != pb::SPLIT_STATE_IDLE;
  if (now < watched.retry_time) return true;
  if (watched.is_split && !tablet.has_flushed_split()) {
    if (!tablet.is_in_maintenance())
      tablet.start_flush(TaskPriority::kWrite, start_operation(tablet.get_tablet_id(), watched));
    return true;
  }
  if (watched.is_split) return create_successors(tablet, watched) || watched.expiry_time;
  if (state == pb::SPLIT_STATE_IDLE && !tablet.is_in_maintenance()) {
    tablet.start_flush(TaskPriority::kWrite, start_operation(tablet.get_tablet_id(), watched));
  }
  return true;
}

bool TabletSplitter::create_successors(const Tablet& tablet, WatchedTablet& watched) {
  const SplitCommand& split = *tablet.get_summary().split;
  if (!split.first_successor_id || !split.configuration.has_voter(server_id_)) return false;
  for (const uint32_t half_index : {0U, 1U})
    create_successor(tablet, half_index, split.first_successor_id + half_index,
                     split.configuration);
  return watched.running_operation_count != 0;
}

void TabletSplitter::create_recovered_successors(const Tablet& tablet,
                                                 const pb::SplitTablet& command) {
  // The masters repeat the command.
  if (!tablet.has_flushed_split()) return;
  for (const pb::SplitTablet::Successor& successor : command.recovered_successors()) {
    const Configuration configuration = convert_from_message(successor.membership());
    if (successor.half_index() <= 1 && validate_configuration(configuration))
      create_successor(tablet, successor.half_index(), {successor.tablet_id()}, configuration);
  }
}

void TabletSplitter::create_successor(const Tablet& tablet, uint32_t half_index,
                                      TabletId successor_id, const Configuration& configuration) {
  if (host_.has_had_replica(successor_id)) return;
  host_.create_replica(successor_id, configuration, encode_successor_metadata(tablet, half_index),
                       start_operation(tablet.get_tablet_id(), watch_tablet(tablet)));
}

CompletionCallback TabletSplitter::start_operation(TabletId tablet_id, WatchedTablet& watched) {
  ++watched.running_operation_count;
  return [this, tablet_id, store = watched.store](const Result<void>& result) {
    WatchedTablet& current = watched_tablets_.at(tablet_id);
    --current.running_operation_count;
    Tablet* tablet = registry_.find_tablet(tablet_id);
    if (!result && tablet != nullptr && tablet->get_store() == store.lock()) {
      spdlog::info("tablet {}: a step of the split will be repeated: {}", tablet_id,
                   result.error());
      current.retry_time = loop_.get_monotonic_time() + kRetryDelay;
      // The scheduler's flush reports a full disk or lasting I/O errors, and replaces a damaged
      // manifest.
      tablet->request_flush();
    }
    loop_.defer_task([this, tablet_id] { advance_tablet(tablet_id); });
  };
}

}  // namespace nyala
