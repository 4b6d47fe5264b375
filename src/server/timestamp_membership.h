// What the fetch of timestamps needs of a tablet server's membership in the cluster.
#pragma once

#include "common/ids.h"
#include "common/result.h"
#include "protocol/timestamp.pb.h"

namespace nyala {

/// With more live tablet servers than this, the masters name kTimestampProxyCount of them in
/// pb::TimestampRoute::proxy_addresses.
inline constexpr size_t kMaxDirectFetcherCount = 64;
inline constexpr size_t kTimestampProxyCount = 25;

/// Thread ownership: the event loop. The const methods run for each request, so they must be cheap.
class TimestampMembership {
 public:
  /// Returns the latest route from the masters or from observe_timestamp_voters, also after a
  /// restart without masters. Its pair of tablet_id and configuration_index never decreases.
  virtual const pb::TimestampRoute& get_timestamp_route() const = 0;
  /// Adopts the first three fields of `route` if that pair is greater, and saves them in the
  /// background.
  virtual void observe_timestamp_voters(const pb::TimestampRoute& route) = 0;
  /// Bounds this server's commits that the route's tablet has not issued, including those that
  /// peers have sent since. That tablet starts above it, unless a server counted as lost at the
  /// time.
  virtual Timestamp get_adoption_timestamp() const = 0;
  /// True if a lost server may have returned with commits of the table that were acknowledged
  /// before `snapshot` was issued, and have greater timestamps. See pb::FenceRecord::Table.
  virtual bool may_lack_earlier_commits(TableId table_id, Timestamp snapshot) const = 0;
  /// Records that a process of `server_id` runs, so that the masters let no copy take its place.
  virtual void observe_fetcher(ServerId server_id) = 0;
  /// Returns the latest known disk generation of `server_id`, which may be this server, or 0.
  virtual uint64_t get_disk_generation(ServerId server_id) const = 0;

  /// Returns the last record in the log of this server's replica of `tablet_id`, committed or not.
  /// Null if that is unknown, and the voter then abstains.
  virtual const pb::LoggedFence* find_logged_fence(TabletId tablet_id) const = 0;
  /// Returns the record by which check_fence decides. Its epoch is 0 if there is none.
  virtual const pb::LoggedFence& get_adopted_fence() const = 0;
  /// Requires a greater epoch than that of get_adopted_fence. Takes effect inside this call.
  virtual void adopt_fence(const pb::LoggedFence& fence) = 0;
  /// Returns kUnavailable if the adopted record fences this server.
  virtual Result<void> check_fence() const = 0;

 protected:
  ~TimestampMembership() = default;
};

}  // namespace nyala
