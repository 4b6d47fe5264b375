// Orders the writes of independent clients across servers. docs/replication.md has the argument.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "io/rpc.h"
#include "tserver/commit_order.pb.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Every tablet server stamps its writes above a *floor*, which follows the fastest clock of all
/// servers. A write is acknowledged only once every reachable server is known to stamp above it:
/// by its floor, extrapolated with the monotonic clock, or else by its answer to a call.
///
/// Thread ownership: the event loop.
class CommitOrder {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(500);
  static constexpr Duration kFloorDuration = 8 * kTickInterval;

  /// Registers its handler with `rpc_server`. The file `list_path` keeps the list of servers, for a
  /// start without masters.
  CommitOrder(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
              const TabletRegistry& registry, Address own_address, std::string list_path);

  /// Takes the masters' list of tablet servers. A server that it lacks is added by its first call.
  void set_server_addresses(const std::vector<Address>& addresses);
  /// Calls all servers without waiting for a tick, the first time that this one has a clock.
  void announce_first_floor();
  /// Moves the clock above every write that any server has acknowledged. kReplicaLagging after a
  /// start or a pause, until the other servers have answered or timed out.
  Result<void> admit_write();
  /// Runs `on_passed`, perhaps inside this call, once no later write can be stamped at or below
  /// `timestamp`.
  void wait_until_passed(Timestamp timestamp, Task on_passed);

 private:
  struct Peer {
    /// Returns a lower bound on the peer's monotonic time.
    Duration get_monotonic_time(MonotonicTime now) const;
    /// Returns a timestamp above which the peer stamps every write that arrives from `now` on.
    Timestamp get_passed_timestamp(MonotonicTime now) const;

    /// The latest that the peer has made.
    pb::ClockReport report;
    /// The peer's monotonic time was at least `anchor_peer_time` at `anchor_time`.
    Duration anchor_peer_time{};
    MonotonicTime anchor_time;
    size_t silent_tick_count = 0;
    bool is_reachable = true;
    bool has_pending_call = false;
    /// Since the last tick.
    size_t failure_count = 0;
    /// The value of CommitOrder::epoch_ at the start of the last call that it answered.
    uint64_t answered_epoch = 0;
  };

  void handle_call(const SharedBytes& bytes, const RpcResponder& responder);
  pb::ClockReport make_report();
  void observe_report(Peer& peer, const pb::ClockReport& report);
  std::optional<Duration> find_own_offset() const;
  /// Returns nothing while admit_write would fail, and zero if no server has a time.
  std::optional<Timestamp> find_floor();
  void raise_floor(const Peer& peer);
  void send_report(const Address& address, Peer& peer);
  void save_server_list(std::string list);
  void handle_tick();
  bool has_paused() const;
  /// True once every server has answered or timed out in this epoch.
  bool check_answers();
  void release_waiters();

  Environment& environment_;
  const std::string list_path_;
  std::string saved_list_;
  bool is_saving_list_ = false;
  EventLoop& loop_;
  ReplicaHost& host_;
  const TabletRegistry& registry_;
  const Address own_address_;
  const uint64_t process_id_;
  RpcClient rpc_client_;
  std::map<Address, Peer> peers_;
  bool has_server_list_ = false;

  bool has_announced_floor_ = false;
  std::optional<Duration> floor_offset_;
  /// The values of floor_offset_ at the ticks of the last kFloorDuration.
  std::deque<std::optional<Duration>> earlier_floor_offsets_;

  /// Increases at the start and after each pause, when the others may have stopped waiting for this
  /// server.
  uint64_t epoch_ = 1;
  size_t epoch_tick_count_ = 0;
  uint64_t admitted_epoch_ = 0;
  MonotonicTime last_tick_time_;

  std::multimap<Timestamp, Task> waiters_;
  TimerId release_timer_;
};

}  // namespace nyala
