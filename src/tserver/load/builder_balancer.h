// Moves the builds of whole tablets to members that will run them sooner.
#pragma once

#include <map>
#include <optional>

#include "tserver/tablet_registry.h"

namespace nyala {

namespace pb {
class OfferBuildsRequest;
}

/// Every loader has rows for every tablet, so one slow builder would fill the memory of all of
/// them. A server's *drain time* is its backlog over the rate at which it has built recently. One
/// with a long drain time offers tablets to their other members, and redirects the clients of those
/// that accept. Thread ownership: the event loop.
class BuilderBalancer {
 public:
  /// Registers its handler with `rpc_server`. `backlog_bytes` is the size of the writes that are
  /// not built yet, and must outlive this object.
  BuilderBalancer(Environment& environment, RpcServer& rpc_server, ServerId server_id,
                  const size_t& backlog_bytes);

  /// Call it periodically while jobs with `running_bytes` of the backlog are writing their files.
  void record_busy_time(Duration duration, size_t running_bytes);
  void record_built_bytes(size_t size_bytes) { built_bytes_ += static_cast<double>(size_bytes); }

  /// False while an offer is pending, or the rate is unknown.
  bool can_offer() const { return !is_offering_ && get_rate() != 0; }
  /// Of the backlog, `waiting_bytes` wait for a job, and `size_bytes` would move. `on_accepted`
  /// runs once find_builder has a result.
  void offer_tablet(const Tablet& tablet, size_t size_bytes, size_t waiting_bytes,
                    Task on_accepted);
  /// Returns the member that has recently accepted the tablet, if there is one.
  std::optional<Address> find_builder(const Tablet& tablet) const;

 private:
  struct Redirect {
    ServerId server_id;
    MonotonicTime expiry_time;
  };

  /// In bytes per second. 0 is unknown.
  double get_rate() const;
  Result<void> accept_offer(const pb::OfferBuildsRequest& offer);

  Environment& environment_;
  const ServerId server_id_;
  const size_t& backlog_bytes_;
  prometheus::Counter& moved_tablets_;
  /// These two decay with the busy time.
  double busy_seconds_ = 0;
  double built_bytes_ = 0;
  size_t running_bytes_ = 0;
  bool is_offering_ = false;
  MonotonicTime next_acceptance_time_;
  std::map<TabletId, Redirect> redirects_;
  RpcClient rpc_client_;
};

}  // namespace nyala
