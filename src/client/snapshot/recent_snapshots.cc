#include "client/snapshot/recent_snapshots.h"

#include <algorithm>

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// Between the entries, apart from the last two.
constexpr Duration kMinEntryInterval = 10ms;
/// After this time, the replicas have usually applied the writes that precede a snapshot.
constexpr Duration kReplicationTime = 100ms;
/// A scan of the tablets reverts the writes since its snapshot, which then costs more than a fetch.
constexpr Duration kMaxScannedAge = 2s;
constexpr Duration kMaxRefreshInterval = 250ms;
constexpr int kRefreshesPerBound = 4;
constexpr size_t kMaxRefreshFetchCount = 16;

}  // namespace

RecentSnapshots::RecentSnapshots(Scheduler& scheduler, Fetcher start_fetch)
    : scheduler_(scheduler), start_fetch_(std::move(start_fetch)), refresh_timer_(scheduler) {}

void RecentSnapshots::add_snapshot(MonotonicTime fetch_time, const IssuedTimestamp& snapshot) {
  if (!last_use_time_) return;
  const MonotonicTime now = get_time();
  while (!entries_.empty() && now - entries_.front().fetch_time > kMaxAge) entries_.pop_front();
  if (now - *last_use_time_ > kMaxAge) return;
  if (!entries_.empty() && entries_.back().snapshot.tablet_id != snapshot.tablet_id)
    clear_snapshots();
  if (!entries_.empty() && (fetch_time < entries_.back().fetch_time ||
                            snapshot.timestamp < entries_.back().snapshot.timestamp)) {
    return;
  }
  if (entries_.size() >= 2 &&
      entries_.back().fetch_time - entries_[entries_.size() - 2].fetch_time < kMinEntryInterval) {
    entries_.pop_back();
  }
  entries_.push_back({fetch_time, snapshot});
}

void RecentSnapshots::record_read(Timestamp snapshot) {
  if (tracks_own_operations_) last_read_timestamp_ = std::max(last_read_timestamp_, snapshot);
}

void RecentSnapshots::record_write() {
  // A fetch that began at the same reading of the clock may have preceded it.
  if (tracks_own_operations_) last_write_time_ = get_time() + Duration(1);
}

std::optional<StalenessBound> RecentSnapshots::make_bound(Duration max_staleness,
                                                          Timestamp min_timestamp) const {
  if (max_staleness <= Duration()) return std::nullopt;
  return StalenessBound{std::max(get_time() - std::min(max_staleness, kMaxAge), last_write_time_),
                        std::max(min_timestamp, last_read_timestamp_)};
}

std::optional<Timestamp> RecentSnapshots::find_min_timestamp(const StalenessBound& bound) {
  last_use_time_ = get_time();
  const auto entry =
      std::ranges::lower_bound(entries_, bound.min_fetch_time, {}, &Entry::fetch_time);
  if (entry == entries_.end()) return std::nullopt;
  return std::max(entry->snapshot.timestamp, bound.min_timestamp);
}

std::optional<IssuedTimestamp> RecentSnapshots::choose_snapshot(const StalenessBound& bound) {
  const MonotonicTime now = get_time();
  last_use_time_ = now;
  refresh_end_time_ = now + kMaxAge;
  refresh_interval_ = std::clamp((now - bound.min_fetch_time) / kRefreshesPerBound,
                                 2 * kMinEntryInterval, kMaxRefreshInterval);
  if (!refresh_timer_.is_pending())
    refresh_timer_.start_timer(refresh_interval_, [this] { refresh_snapshots(); });

  const auto first = std::ranges::partition_point(entries_, [&](const Entry& entry) {
    return entry.fetch_time < std::max(bound.min_fetch_time, now - kMaxScannedAge) ||
           entry.snapshot.timestamp < bound.min_timestamp;
  });
  if (first == entries_.end()) return std::nullopt;
  const auto end = std::ranges::upper_bound(first, entries_.end(), now - kReplicationTime, {},
                                            &Entry::fetch_time);
  return (end == first ? first : std::prev(end))->snapshot;
}

void RecentSnapshots::refresh_snapshots() {
  if (get_time() > refresh_end_time_) return refresh_fetches_.clear();
  if (refresh_fetches_.size() == kMaxRefreshFetchCount) refresh_fetches_.pop_front();
  if (entries_.empty() || get_time() - entries_.back().fetch_time > refresh_interval_ / 2)
    refresh_fetches_.push_back(start_fetch_());
  refresh_timer_.start_timer(refresh_interval_, [this] { refresh_snapshots(); });
}

}  // namespace nyala::client_internal
