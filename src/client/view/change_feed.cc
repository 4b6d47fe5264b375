#include "client/view/change_feed.h"

#include <algorithm>

#include "client/context.h"
#include "client/view/replica_warming.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// A round that takes longer is abandoned. A feed ends after a longer outage.
constexpr Duration kRoundTimeout = 10s;
constexpr Duration kMaxOutage = 5min;
/// A step may have ViewCacheOptions::max_step_row_count, and as much again for each of these in its
/// interval. A server may have twice its share of that, and at least that of kMaxShareCount
/// servers.
constexpr Duration kStepLimitInterval = 128ms;
constexpr uint64_t kMaxShareCount = 32;
constexpr size_t kMaxRunningRoundCount = 16;
/// While scans wait for a round, the next starts after this time plus that per responding server.
/// It bounds the share of a thread that a feed takes to about a third.
constexpr Duration kMinRoundInterval = 1ms;
constexpr Duration kRoundIntervalPerServer = 140us;
/// Without scans, rounds follow the write rate, so that a step has about this many rows.
constexpr double kIdleStepRowCount = 8192;
constexpr Duration kMinIdleInterval = 10ms;
constexpr Duration kMaxIdleInterval = 500ms;
constexpr Duration kWarmingInterval = 1s;

ViewCounter classify_feed_end(const Error& cause) {
  switch (cause.code) {
    case ErrorCode::kSchemaMismatch:
    case ErrorCode::kNotFound:
      return ViewCounter::kTableFeedEnds;
    case ErrorCode::kSnapshotTooOld:
      return ViewCounter::kHistoryFeedEnds;
    default:
      return ViewCounter::kOutageFeedEnds;
  }
}

Duration measure_interval(const IssuedTimestamp& origin, const IssuedTimestamp& target) {
  return abs(get_physical_time(target.timestamp) - get_physical_time(origin.timestamp));
}

/// Removes `tablet`, or those into which it has been split, from the start of `tablets`. Returns
/// false if that has others.
bool skip_tablet(const RemoteTablet& tablet, std::span<RemoteTablet* const>& tablets) {
  if (!tablets.empty() && tablets.front() == &tablet) {
    tablets = tablets.subspan(1);
    return true;
  }
  return tablet.is_split() && std::ranges::all_of(tablet.successors, [&](const auto& successor) {
           return skip_tablet(*successor, tablets);
         });
}

Result<void> add_step_part(FeedStep& step, const SharedBytes& result) {
  ByteReader reader(result.get_view());
  step.recovery_epoch_sum += reader.read_varint();
  step.cost += reader.read_varint();
  step.row_count += reader.read_varint();
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "the changes are truncated");
  step.is_gap |= reader.is_at_end();
  step.size_bytes += result.get_size();
  // A slice would keep a whole receive buffer in memory for as long as a view needs the step.
  step.parts.emplace_back(std::string(reader.get_remaining()));
  return {};
}

}  // namespace

const Result<exec::ChangeStep>& FeedStep::get_changes() {
  std::call_once(decoding_flag_, [this] {
    changes_ = exec::decode_change_step(std::exchange(parts, {}), columns);
  });
  return changes_;
}

ChangeFeed::ChangeFeed(Context& context, TabletSet tablets)
    : context_(context), tablets_(std::move(tablets)), timer_(context.scheduler) {}

bool ChangeFeed::adopt_routes(const RoutesHandle& routes, const TabletList& tablets) {
  if (has_failed_ || routes->table->schema.version != tablets_.owners[0]->table->schema.version) {
    return false;
  }
  if (tablets != adopted_list_) {
    std::span<RemoteTablet* const> rest = tablets;
    const auto is_covered = [&](const RemoteTablet* tablet) { return skip_tablet(*tablet, rest); };
    if (!std::ranges::all_of(tablets_.tablets, is_covered) || !rest.empty()) return false;
    tablets_.tablets.assign_range(tablets);
  }
  adopted_list_ = tablets;
  tablets_.owners[0] = routes;
  return true;
}

Duration ChangeFeed::get_retry_timeout() const {
  return std::min(kRoundTimeout, context_.options.default_timeout);
}

ReadSettings ChangeFeed::make_read_settings(const ScanPlan& plan, const IssuedTimestamp& snapshot,
                                            ScanMetadata* metadata) const {
  return {.plan = std::make_shared<const BoundPlan>(tablets_.owners[0], plan),
          .timestamp = snapshot.timestamp,
          .retry_timeout = get_retry_timeout(),
          .issued = snapshot,
          .metadata = metadata};
}

std::unique_ptr<PartialResultRead> ChangeFeed::make_step_read(const IssuedTimestamp& origin,
                                                              FeedStep& step,
                                                              bool limits_rows) const {
  const uint64_t max_row_count = context_.options.views.max_step_row_count *
                                 (1 + measure_interval(origin, step.snapshot) / kStepLimitInterval);
  const bool is_reversed = step.snapshot.timestamp < origin.timestamp;
  ReadChangesRequest request{
      .earlier_timestamp = std::min(origin.timestamp, step.snapshot.timestamp),
      .is_reversed = is_reversed};
  for (const Expression& column : step.columns) request.columns.push_back(column.column);
  return std::make_unique<PartialResultRead>(
      context_, tablets_.tablets,
      make_read_settings({}, is_reversed ? origin : step.snapshot, &step.metadata),
      std::bind_front(add_step_part, std::ref(step)), kReadChangesMethod,
      [request, limits_rows, max_row_count,
       tablet_count = tablets_.tablets.size()](ScanRequest scan) mutable {
        if (limits_rows) {
          request.max_row_count = 2 * std::max(max_row_count / kMaxShareCount,
                                               max_row_count * scan.tablets.size() / tablet_count);
        }
        request.scan = std::move(scan);
        return encode_message(request);
      });
}

void ChangeFeed::add_subscriber(std::weak_ptr<FeedSubscriber> subscriber) {
  subscriptions_.push_back({std::move(subscriber)});
  idle_interval_ = {};
  schedule_fetch();
}

void ChangeFeed::wait_for_latest(Waiter waiter) {
  if (has_failed_) return;
  waiters_.emplace_back(std::move(waiter), context_.scheduler.get_time());
  if (waiters_.size() == 1) schedule_fetch();
}

void ChangeFeed::run_with_next_round(Task task) {
  if (fetches_.empty() && waiters_.empty()) return task();
  round_tasks_.push_back(std::move(task));
}

void ChangeFeed::limit_idle_interval(Duration interval) {
  interval = std::max(interval, kMinIdleInterval);
  if (interval >= idle_interval_) return;
  idle_interval_ = interval;
  schedule_fetch();
}

void ChangeFeed::schedule_fetch() {
  const size_t round_count = fetches_.size() + rounds_.size();
  if (has_failed_ || pacer_waiter_ || round_count >= kMaxRunningRoundCount)
    return timer_.cancel_timer();
  const MonotonicTime now = context_.scheduler.get_time();
  // The rounds behind a stalled one become rarer, so that they cover a longer stall.
  const auto delay_factor = static_cast<int>(1 + round_count / 4);
  MonotonicTime time = last_fetch_time_ + std::max(idle_interval_, min_interval_) * delay_factor;
  if (!waiters_.empty()) {
    time =
        awaited_round_count_ == 0 ? now : last_awaited_fetch_time_ + min_interval_ * delay_factor;
  }
  timer_.start_timer(std::max(time - now, Duration()),
                     [this] { waiters_.empty() ? start_fetch({}) : join_shared_round(); });
}

void ChangeFeed::join_shared_round() {
  pacer_waiter_ = context_.rounds.join_next_round([this](RoundPacer::RoundHandle shared_round) {
    pacer_waiter_.reset();
    start_fetch(std::move(shared_round));
  });
}

void ChangeFeed::start_fetch(RoundPacer::RoundHandle shared_round) {
  last_fetch_time_ = context_.scheduler.get_time();
  if (!waiters_.empty()) {
    last_awaited_fetch_time_ = last_fetch_time_;
    ++awaited_round_count_;
  }
  idle_interval_ = std::max(idle_interval_, kMinIdleInterval);
  const auto fetch = fetches_.emplace(fetches_.end());
  fetch->waiters = std::exchange(waiters_, {});
  fetch->shared_round = std::move(shared_round);
  fetch->choice.emplace(context_, TabletSet{tablets_.owners, {tablets_.tablets.front()}},
                        get_retry_timeout(), SnapshotChecks::kNone,
                        [this, fetch, start_time = last_fetch_time_](const Result<void>& result) {
                          if (!result) return handle_failure(Error(result.error()));
                          const IssuedTimestamp snapshot = fetch->choice->get_issued_timestamp();
                          std::vector<TimedWaiter> waiters = std::move(fetch->waiters);
                          RoundPacer::RoundHandle handle = std::move(fetch->shared_round);
                          fetches_.erase(fetch);
                          start_round(snapshot, std::move(waiters),
                                      context_.scheduler.get_time() - start_time,
                                      std::move(handle));
                        });
  schedule_fetch();
}

void ChangeFeed::start_round(const IssuedTimestamp& snapshot, std::vector<TimedWaiter> waiters,
                             Duration fetch_time, RoundPacer::RoundHandle shared_round) {
  const IssuedTimestamp origin = snapshot_.timestamp ? snapshot_ : snapshot;
  if (origin.tablet_id != snapshot.tablet_id) {
    return fail_feed({ErrorCode::kSnapshotTooOld,
                      fmt::format("the timestamp tablet was replaced: origin={} target={}",
                                  origin.timestamp, snapshot.timestamp)});
  }
  snapshot_ = snapshot;
  Round& round = rounds_.emplace_back(++last_round_number_, std::make_shared<FeedStep>(),
                                      std::move(waiters), measure_interval(origin, snapshot));
  round.shared_round = std::move(shared_round);
  FeedStep& step = *round.step;
  step.snapshot = snapshot;
  step.columns = prepare_subscribers(snapshot);
  round.read = make_step_read(origin, step, /*limits_rows=*/true);
  round.read->start_calls([this, &round, fetch_time](const Result<void>& result) {
    if (!result) return handle_failure(Error(result.error()));
    round.step->timing = round.read->get_timing();
    round.step->timing.snapshot_choice = fetch_time;
    round.is_complete = true;
    round.shared_round.reset();
    finish_rounds();
  });
  for (Task& task : std::exchange(round_tasks_, {})) task();
}

std::vector<Expression> ChangeFeed::prepare_subscribers(const IssuedTimestamp& snapshot) {
  std::erase_if(subscriptions_, [](const auto& entry) { return entry.subscriber.expired(); });
  std::vector<Expression> columns;
  for (Subscription& subscription : subscriptions_) {
    const std::shared_ptr<FeedSubscriber> subscriber = subscription.subscriber.lock();
    if (subscription.round_number == 0) {
      subscription.round_number = last_round_number_;
      subscriber->start_subscription(snapshot);
      continue;
    }
    for (const Expression& column : subscriber->get_columns()) {
      if (!std::ranges::contains(columns, column.column, &Expression::column)) {
        columns.push_back(column);
      }
    }
  }
  return columns;
}

void ChangeFeed::finish_rounds() {
  while (!rounds_.empty() && rounds_.front().is_complete) {
    Round round = std::move(rounds_.front());
    rounds_.pop_front();
    FeedStep& step = *round.step;
    if (recovery_epoch_sum_.value_or(step.recovery_epoch_sum) != step.recovery_epoch_sum) {
      return fail_feed({ErrorCode::kSnapshotTooOld, "a tablet has been recovered"});
    }
    recovery_epoch_sum_ = step.recovery_epoch_sum;
    finished_round_number_ = round.number;
    finished_snapshot_ = step.snapshot;
    finish_time_ = context_.scheduler.get_time();
    ViewMetrics& metrics = context_.views.get_metrics();
    metrics.add_count(ViewCounter::kRounds);
    metrics.add_count(ViewCounter::kGaps, step.is_gap ? 1 : 0);
    metrics.add_count(ViewCounter::kChangedRows, step.row_count);
    metrics.add_count(ViewCounter::kChangeBytes, step.size_bytes);
    if (step.row_count != 0 && finish_time_ >= warming_time_ + kWarmingInterval) {
      warming_time_ = finish_time_;
      warm_servers_without_leaders(context_, *this, step);
    }
    min_interval_ = kMinRoundInterval + kRoundIntervalPerServer * std::ssize(step.parts);
    // A short round may miss the writes by chance, so the interval grows gradually.
    const auto ideal_interval =
        round.interval *
        (kIdleStepRowCount / static_cast<double>(std::max<uint64_t>(step.row_count, 1)));
    const Duration max_interval = std::min(idle_interval_ / 4 * 5, kMaxIdleInterval);
    idle_interval_ = std::max(kMinIdleInterval, step.row_count != 0 && ideal_interval < max_interval
                                                    ? duration_cast<Duration>(ideal_interval)
                                                    : max_interval);
    for (const Subscription& subscription : subscriptions_) {
      if (subscription.round_number == 0 || subscription.round_number >= round.number) continue;
      if (const auto subscriber = subscription.subscriber.lock()) subscriber->add_step(round.step);
    }
    awaited_round_count_ -= round.waiters.empty() ? 0 : 1;
    for (TimedWaiter& waiter : round.waiters) waiter.callback(&step);
  }
  schedule_fetch();
}

void ChangeFeed::handle_failure(const Error& cause) {
  if (cause.code != ErrorCode::kTimedOut || finished_round_number_ == 0 ||
      context_.scheduler.get_time() - finish_time_ > kMaxOutage) {
    return fail_feed(cause);
  }
  context_.views.get_metrics().add_count(ViewCounter::kFailedRounds);
  for (Round& round : rounds_) retry_waiters(round.waiters, cause);
  for (Fetch& fetch : fetches_) retry_waiters(fetch.waiters, cause);
  fetches_.clear();
  rounds_.clear();
  awaited_round_count_ = 0;
  snapshot_ = finished_snapshot_;
  // No step will lead from the first snapshot of these.
  std::erase_if(subscriptions_, [&](const Subscription& subscription) {
    if (subscription.round_number <= finished_round_number_) return false;
    if (const auto subscriber = subscription.subscriber.lock()) subscriber->end_subscription(cause);
    return true;
  });
  for (Task& task : std::exchange(round_tasks_, {})) task();
  schedule_fetch();
}

void ChangeFeed::retry_waiters(std::vector<TimedWaiter>& waiters, const Error& cause) {
  // The next round could fail only after another of its timeouts.
  const MonotonicTime min_start_time =
      context_.scheduler.get_time() + get_retry_timeout() / 2 - context_.options.default_timeout;
  for (TimedWaiter& waiter : waiters) {
    if (waiter.start_time < min_start_time) {
      waiter.callback(std::unexpected(cause));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

void ChangeFeed::fail_feed(const Error& cause) {
  context_.views.get_metrics().add_count(classify_feed_end(cause));
  has_failed_ = true;
  timer_.cancel_timer();
  pacer_waiter_.reset();
  round_tasks_.clear();
  waiters_.clear();
  fetches_.clear();
  rounds_.clear();
  for (const Subscription& subscription : std::exchange(subscriptions_, {})) {
    if (const auto subscriber = subscription.subscriber.lock()) subscriber->end_subscription(cause);
  }
}

}  // namespace nyala::client_internal
