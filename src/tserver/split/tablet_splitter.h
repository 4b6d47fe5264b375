// A tablet server's part in splitting tablets. docs/internals/splits.md describes the protocol.
#pragma once

#include <functional>
#include <map>

#include "protocol/heartbeat.pb.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Prepares and logs the splits that the masters ask for. It creates the successors of every split
/// replica without them, so that a split which has begun ends while they are down.
/// Thread ownership: the event loop.
class TabletSplitter {
 public:
  /// `report_tablet` is ClusterMember::report_tablet.
  TabletSplitter(EventLoop& loop, ReplicaHost& host, TabletRegistry& registry, ServerId server_id,
                 std::function<void(TabletId)> report_tablet);

  void execute_command(TabletId tablet_id, const pb::SplitTablet& command);
  /// Call it for a split tablet when it starts, and after each apply.
  void handle_split(TabletId tablet_id);
  /// See TabletService.
  pb::SplitState report_split_state(TabletId tablet_id);

 private:
  struct WatchedTablet {
    /// Tells the replica from one that has replaced it.
    std::weak_ptr<TabletStore> store;
    pb::SplitState reported_state = pb::SPLIT_STATE_IDLE;
    /// Set from a command until its preparation expires.
    std::optional<MonotonicTime> expiry_time;
    /// The applied index at that command.
    LogIndex min_flushed_index;
    bool is_split = false;
    size_t running_operation_count = 0;
    MonotonicTime retry_time;
  };

  WatchedTablet& watch_tablet(const Tablet& tablet);
  pb::SplitState get_split_state(const Tablet& tablet, const WatchedTablet& watched) const;
  /// Returns false if the tablet has too many row marks for a split, and cannot log their eviction.
  bool evict_excess_marks(Tablet& tablet);
  void poll_tablets();
  void advance_tablet(TabletId tablet_id);
  /// Returns false if the tablet need not be watched any more.
  bool continue_split(Tablet& tablet, WatchedTablet& watched);
  /// Returns false if this server has, or has had, every successor that it is a member of.
  bool create_successors(const Tablet& tablet, WatchedTablet& watched);
  void create_recovered_successors(const Tablet& tablet, const pb::SplitTablet& command);
  void create_successor(const Tablet& tablet, uint32_t half_index, TabletId successor_id,
                        const Configuration& configuration);
  CompletionCallback start_operation(TabletId tablet_id, WatchedTablet& watched);

  EventLoop& loop_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  const ServerId server_id_;
  const std::function<void(TabletId)> report_tablet_;
  std::map<TabletId, WatchedTablet> watched_tablets_;
  bool is_timer_running_ = false;
};

}  // namespace nyala
