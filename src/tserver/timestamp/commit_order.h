// Orders the writes of independent clients across servers. docs/internals/replication.md has the
// argument.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "io/rpc.h"
#include "protocol/master.pb.h"
#include "server/cluster_member.h"
#include "tserver/tablet_registry.h"
#include "tserver/timestamp/commit_order.pb.h"
#include "tserver/timestamp/witness_group.h"

namespace nyala {

/// Every tablet server stamps its writes above a *floor*, which follows the fastest clock of all
/// servers. A write is acknowledged only once every other server is known to stamp above it: by its
/// floor, extrapolated with the monotonic clock, or else by its answer to a call. A server admits
/// writes only under a lease (witness_group.h), so nobody waits for one whose lease has expired.
///
/// Thread ownership: the event loop.
class CommitOrder {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(500);
  static constexpr Duration kFloorDuration = 8 * kTickInterval;

  /// Registers its handler with `rpc_server`. The file `list_path` keeps the list of servers, for a
  /// start without masters.
  CommitOrder(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
              const TabletRegistry& registry, const ClusterMember& member, Address local_address,
              std::string list_path);

  /// Takes the masters' lists. A tablet server that they lack is added by its first call.
  void set_server_lists(const pb::HeartbeatResponse& response);
  bool is_peer(const Address& address) const { return peers_.contains(address); }
  /// Calls all servers without waiting for a tick, the first time that this one has a clock.
  void announce_first_floor();
  /// Moves the clock above every write that any server has acknowledged. kReplicaLagging without
  /// a lease, and after a gap in the lease until each other server has answered or is excused.
  Result<void> admit_write();
  /// Runs `on_passed`, perhaps inside this call, once no later write can be stamped at or below
  /// `timestamp`, and this server has a lease. Zero needs none.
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
    size_t unresponsive_tick_count = 0;
    /// The witnesses report it as unresponsive. Valid until CommitOrder::lease_expiry_.
    bool is_excused = false;
    /// It was not excused when the last list arrived, so the masters may have given it replicas.
    bool may_get_replicas = false;
    bool has_pending_call = false;
    /// The connection of the last call ended for another reason than a rejection.
    bool has_lost_connection = false;
    /// Its machine has rejected the last call. This excuses nobody, since a firewall can do that
    /// too.
    bool appears_stopped = false;
    /// Since the last tick.
    size_t failure_count = 0;
    /// The peer has heard this server at or after this time, and has reported its clock since.
    MonotonicTime confirmed_time = MonotonicTime::min();
  };

  void handle_call(const SharedBytes& bytes, const RpcResponder& responder);
  void handle_probe(const SharedBytes& bytes, const RpcResponder& responder);
  pb::ClockReport make_report();
  void observe_report(Peer& peer, const pb::ClockReport& report);
  std::optional<Duration> find_own_offset() const;
  /// Returns zero if no server has a time.
  Timestamp get_floor() const;
  void raise_floor(const Peer& peer);
  void send_report(const Address& address, Peer& peer);
  pb::ContactRequest make_contact_request() const;
  bool is_clock_step(Timestamp timestamp) const;
  /// True while acknowledgements wait for reachable masters to save the last step of the clock.
  bool is_recording_step(MonotonicTime now) const;
  void call_master(const Address& address);
  std::vector<Address> find_relays(const Address& target);
  void add_listed_peers();
  void load_server_list();
  void save_server_list();
  void handle_tick();
  /// A server that leads nothing gives up its lease while it cannot reach a peer that the witnesses
  /// hear. That peer then need not wait for it.
  bool should_release_lease() const;
  /// Returns until when those that may get replicas and are unreachable are fewer than half.
  MonotonicTime get_reach_expiry() const;
  /// Returns until when half of former_witness_addresses_ have grants or appear stopped.
  MonotonicTime get_former_witness_expiry() const;
  /// Returns the greatest timestamp that a peer learns from a witness that reports this server as
  /// silent.
  Timestamp get_witnessed_timestamp(bool are_all_peers_awaited) const;
  void observe_unresponsive_timestamp(const pb::ContactResponse& response);
  MonotonicTime get_lease_expiry(MonotonicTime start_time) const;
  /// Computes Peer::is_excused, lease_expiry_ and admission_expiry_.
  void update_lease();
  void release_waiters();

  Environment& environment_;
  const std::string list_path_;
  std::string saved_list_;
  std::vector<Address> listed_addresses_;
  /// The masters list this many witnesses, before the other servers.
  size_t listed_witness_count_ = 0;
  /// See pb::HeartbeatResponse.
  std::vector<Address> former_witness_addresses_;
  bool is_saving_list_ = false;
  EventLoop& loop_;
  ReplicaHost& host_;
  const TabletRegistry& registry_;
  const ClusterMember& member_;
  const ServerId own_id_;
  const Address local_address_;
  const uint64_t process_id_;
  RpcClient rpc_client_;
  std::map<Address, Peer> peers_;
  bool has_server_list_ = false;
  size_t tick_count_ = 0;
  std::vector<Address> master_addresses_;
  /// The masters with a pending call.
  std::set<Address> called_master_addresses_;
  /// The masters whose last call has failed.
  std::set<Address> failed_master_addresses_;

  bool has_announced_floor_ = false;
  std::optional<Duration> floor_offset_;
  /// The values of floor_offset_ at the ticks of the last kFloorDuration.
  std::deque<std::optional<Duration>> earlier_floor_offsets_;

  ContactLog contact_log_;
  WitnessGroup server_witnesses_{/*includes_self=*/true};
  WitnessGroup master_witnesses_{/*includes_self=*/false};
  /// When WitnessGroup::record_grant last returned true.
  MonotonicTime grant_change_time_;
  bool is_releasing_lease_ = false;
  /// A witness knows a later incarnation of this server, and no list has arrived since.
  bool is_superseded_ = false;
  /// At the last attempt to call a master.
  Timestamp announced_timestamp_;
  MonotonicTime step_wait_deadline_ = MonotonicTime::min();
  /// Of the grants of a majority of the tablet servers.
  MonotonicTime server_majority_expiry_ = MonotonicTime::min();
  MonotonicTime lease_expiry_ = MonotonicTime::min();
  /// No other server can excuse this one before then.
  MonotonicTime admission_expiry_ = MonotonicTime::min();
  /// Grants without a gap since then extend admission_expiry_, whichever peers have confirmed.
  MonotonicTime min_confirmed_time_ = MonotonicTime::min();

  std::multimap<Timestamp, Task> waiters_;
  TimerId release_timer_;
};

}  // namespace nyala
