// The snapshots that a scan with ScanOptions::max_staleness may read without a fetch of its own.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "client/scheduler.h"
#include "protocol/tserver_protocol.h"

namespace nyala::client_internal {

/// What a stale snapshot must cover.
struct StalenessBound {
  /// Every write that was acknowledged before this time of the event loop.
  MonotonicTime min_fetch_time;
  Timestamp min_timestamp;
};

/// A fetch returns a timestamp above every write that was acknowledged before it began, and so does
/// any greater snapshot. The age of a snapshot is therefore the local monotonic time since the
/// start of a fetch whose result is not greater. Thread ownership: the event loop.
class RecentSnapshots {
 public:
  /// No snapshot is kept for longer.
  static constexpr Duration kMaxAge = std::chrono::seconds(30);
  /// Starts a fetch that ends in add_snapshot. Destroying the result cancels it.
  using Fetcher = std::function<std::shared_ptr<void>()>;

  RecentSnapshots(Scheduler& scheduler, Fetcher start_fetch);

  /// Keeps nothing unless a stale scan has recently asked for a snapshot.
  void add_snapshot(MonotonicTime fetch_time, const IssuedTimestamp& snapshot);
  void clear_snapshots() { entries_.clear(); }

  /// Later bounds cover the snapshot that the caller has got.
  void record_read(Timestamp snapshot);
  /// Later bounds cover whatever a write that has just ended has done or observed.
  void record_write();
  /// For a client that runs the scans of other clients, which pass their own bounds.
  void ignore_own_operations() { tracks_own_operations_ = false; }

  /// Returns nothing unless `max_staleness` is positive.
  std::optional<StalenessBound> make_bound(Duration max_staleness, Timestamp min_timestamp) const;
  /// Returns the least timestamp that is known to satisfy `bound`. So does any greater snapshot.
  std::optional<Timestamp> find_min_timestamp(const StalenessBound& bound);
  /// Returns a snapshot within `bound` that replicas have probably applied, and that is cheap to
  /// read. It then keeps fetching for a while, so that the next scans find one.
  std::optional<IssuedTimestamp> choose_snapshot(const StalenessBound& bound);

 private:
  struct Entry {
    MonotonicTime fetch_time;
    IssuedTimestamp snapshot;
  };

  /// Unlike that of the scheduler, it advances between the calls of a blocking client.
  MonotonicTime get_time() const { return scheduler_.get_loop().get_monotonic_time(); }
  void refresh_snapshots();

  Scheduler& scheduler_;
  const Fetcher start_fetch_;
  /// Ascending in both members.
  std::deque<Entry> entries_;
  std::optional<MonotonicTime> last_use_time_;
  bool tracks_own_operations_ = true;
  MonotonicTime last_write_time_;
  Timestamp last_read_timestamp_;

  MonotonicTime refresh_end_time_;
  Duration refresh_interval_{};
  Timer refresh_timer_;
  std::deque<std::shared_ptr<void>> refresh_fetches_;
};

}  // namespace nyala::client_internal
