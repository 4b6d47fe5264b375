// Batches the Raft messages of all groups into one frame per peer, and detects failed peers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "common/feature.h"
#include "io/rpc.h"
#include "raft/raft_message.h"
#include "replication/clock/peer_clock.h"
#include "replication/clock/server_clock.h"
#include "replication/disk/replica_disks.h"
#include "replication/peer/slow_server_detector.h"
#include "replication/peer/worker_probe.h"
#include "replication/replica_host.h"

namespace nyala {

/// The host's periodic work runs this many times per ReplicaHostOptions::failure_timeout. Timeouts
/// count ticks, not time, so a server that was itself paused or starved suspects nobody.
inline constexpr size_t kTicksPerFailureTimeout = 8;
/// A link that is probed carries at least this many frames per tick.
inline constexpr size_t kProbesPerTick = 8;

inline constexpr Feature kSharedPeerConnectionFeature{.version = 7,
                                                      .name = "one connection between peers"};

/// How the number of a server's leaderships compares with its capacity. See LeaderBalancer.
enum class LeaderLoad : uint8_t { kNormal, kFull, kExcessive };

/// What a server says about itself in every frame.
struct ServerHealth {
  bool is_disk_hung = false;
  bool is_disk_full = false;
  /// Its WAL queue is long, so peers send no more entries.
  bool is_congested = false;
  /// The argument of ReplicaHost::set_write_pressure.
  uint8_t write_pressure_percent = 0;
  /// The rest of its WAL is needed for elections and deletions.
  bool is_wal_reserve_low = false;
  /// See ReplicaHost::record_master_contact.
  bool has_master_contact = false;
  LeaderLoad leader_load = LeaderLoad::kNormal;

  bool operator==(const ServerHealth&) const = default;
};

/// A peer is up while frames flow in both directions and neither disk is hung. Messages to and from
/// a peer that is down are dropped. Whenever a message between two servers is lost, both get
/// handle_peer_down (unless the peer already is down) and later handle_peer_up, and receive in
/// order everything that is sent from then on.
///
/// While two peers are up, the one with the greater ID sends on the other's connection, so that
/// TCP's acknowledgements need no packets of their own. It changes the connection only with its
/// session.
///
/// Thread ownership: the event loop.
class PeerTransport {
 public:
  class Handler {
   public:
    virtual void handle_message(ServerId sender, TabletId tablet_id,
                                const RaftMessage& message) = 0;
    virtual void handle_peer_down(ServerId server_id) = 0;
    /// Also called when the disk of a peer that is up becomes or ceases to be full.
    virtual void handle_peer_up(ServerId server_id) = 0;
    /// Asks for a call of send_frames at the end of the loop iteration.
    virtual void schedule_flush() = 0;

   protected:
    ~Handler() = default;
  };

  PeerTransport(Environment& environment, const ReplicaHostOptions& options, ServerClock& clock,
                const WriteAheadLog& wal, const ReplicaDisks& disks, Handler& handler);

  /// No frame is sent or received before this call.
  void start_transport(RpcServer& rpc_server);
  /// True for one failure timeout after the start, while a peer may yet synchronize the clock.
  bool awaits_peer_clock() const;
  bool is_started() const { return is_started_; }
  /// Sets the servers to monitor: the other members of all groups, with repetitions.
  void set_group_members(std::span<const Member* const> members);
  void set_health(ServerHealth health);

  /// Queues `message` for the next frame.
  void send_message(ServerId target, TabletId tablet_id, const RaftMessage& message);
  void send_frames();
  /// Sends pings and detects silence. While `is_copying`, every link is probed.
  void handle_tick(bool is_copying);
  /// Returns the lower quartile of the links' mean round trips in the last tick, or zero. A queue
  /// on this server's own link raises them all.
  Duration get_own_round_trip() const;

  /// These three require a known peer. The round trip is zero without a recent sample.
  Duration get_typical_round_trip(ServerId server_id) const {
    return find_peer(server_id)->timing.link.reference.typical;
  }
  MonotonicTime get_receive_time(ServerId server_id) const {
    return find_peer(server_id)->receive_time;
  }
  LeaderLoad get_leader_load(ServerId server_id) const {
    return find_peer(server_id)->health.leader_load;
  }
  /// Returns the typical round trip of a link that is slow, and otherwise zero.
  Duration get_slow_round_trip(ServerId server_id) const;
  /// True if most links were slow in one tick of the last failure timeout. That precedes a verdict.
  bool has_recent_delay() const { return undelayed_tick_count_ < kTicksPerFailureTimeout; }
  /// See LoopLoad::is_saturated.
  bool is_saturated() const { return is_saturated_; }

  bool is_peer_up(ServerId server_id) const;
  /// False while the peer is congested or has not received enough of what was sent.
  bool has_send_capacity(ServerId server_id);
  bool has_full_peer() const { return full_peer_count_ > 0; }
  /// These two count only peers that are up.
  bool has_master_contact(ServerId server_id) const;
  bool has_peer_with_master_contact() const;
  bool is_peer_disk_full(ServerId server_id) const;
  /// These two also accept this server's own ID. The free space is UINT64_MAX if it is unknown.
  bool is_wal_reserve_low(ServerId server_id) const;
  uint64_t get_free_disk_bytes(ServerId server_id);
  void record_wal_write(Duration write_time) { slow_detector_.record_wal_write(write_time); }
  /// Returns the server's own verdict. `server_id` may be this server.
  ServerCondition get_condition(ServerId server_id) const;
  ServerCondition get_own_condition() const { return slow_detector_.get_condition(); }
  /// True for the only slow peer, while it reports write pressure and all other peers are up. That
  /// pressure does not slow this server's writers, so the peer must not get all their entries.
  bool is_peer_left_behind(ServerId server_id) const { return server_id == left_behind_id_; }
  /// Implements ReplicaHost::get_peer_write_pressure.
  uint8_t get_peer_write_pressure() const;
  /// Returns the ticks since the peer was last up, which is zero if it is up.
  size_t get_down_tick_count(ServerId server_id) const;
  /// True for as long after an outage as that had lasted, up to 5 minutes. The peer may still be
  /// catching up.
  bool is_peer_returning(ServerId server_id) const;
  /// Returns the empty string for an unknown server.
  Address get_peer_address(ServerId server_id) const;
  std::vector<PeerStatus> get_peers() const;
  std::vector<Address> list_relay_addresses() const;
  void set_relay_addresses(std::vector<Address> addresses) {
    relay_addresses_ = std::move(addresses);
  }
  /// Returns the servers that may relay a connection to a peer.

 private:
  struct FrameHeader;

  struct Peer {
    /// A broken link stays monitored after its repair, so that the masters keep avoiding it.
    bool is_monitored() const { return shares_group || is_relayed; }
    /// Includes omitted_payloads.
    size_t get_frame_bytes() const;
    void extend_failure_timeout(size_t tick_count);

    ServerId server_id;
    Address address;
    /// The peer has told its address, which then outranks those in configurations.
    bool has_told_address = false;
    bool shares_group = false;
    bool is_up = false;
    bool is_relayed = false;
    /// A frame has arrived within the failure timeout, and no connection has been reset since.
    bool is_inbound_alive = false;
    size_t unresponsive_tick_count = 0;
    size_t down_tick_count = 0;
    /// The remaining ticks of is_peer_returning.
    size_t return_tick_count = 0;
    /// The connection of the peer's latest frame, if that has offered it for frames in return.
    std::optional<RpcResponder> offered_connection;
    /// If set, it replaces this server's own connection. Only while the peer is up.
    std::optional<RpcResponder> reverse_connection;
    /// The silence that its recent silences and round trips make plausible. `overload_tick_count`
    /// counts down to when it is forgotten.
    size_t extended_failure_tick_count = 0;
    size_t overload_tick_count = 0;
    /// The ticks for which a long round trip still makes this server probe its links.
    size_t suspect_tick_count = 0;
    /// Of the frames from the peer, and their result at the last tick.
    TickDelayRecorder round_trips;
    TickDelay round_trip;
    /// The same, or the result of an earlier tick that no frame has reported yet.
    TickDelay outgoing_round_trip;
    LinkHistory round_trip_history;
    MonotonicTime send_time;
    /// Of the last frame or part, plus the time that a slow link needs for another as large.
    MonotonicTime receive_time;
    /// The longest interval between two frames to the peer, in this tick and in the previous one.
    std::array<Duration, 2> send_intervals{};

    // From the peer's latest frame.
    bool is_outbound_alive = false;
    bool wants_pings = false;
    ServerHealth health;
    /// The peer's `round_trip` for this server. Only the receiver of a frame
    /// notices that it has waited, so the longer of the two counts.
    TickDelay reported_round_trip;
    /// Its `link` is set at each tick.
    PeerTiming timing;
    uint64_t boot_id = 0;
    uint32_t incoming_session = 0;
    WalPosition wal_position;
    PeerClock clock;

    /// Increases each time the peer comes up, to tell it that messages may have been lost.
    uint32_t outgoing_session = 0;
    /// Empty, or space for a header and then the queued messages.
    std::string frame;
    /// The rest of `frame`, which all followers share.
    std::vector<OmittedPayload> omitted_payloads;
    /// The parts so far of a frame from the peer.
    std::string received_body;
    size_t ticks_since_send = 0;
    uint64_t free_disk_bytes = UINT64_MAX;
    /// That of its last frame, if ReplicaHostOptions::admit_disk_generation has found it durable.
    std::optional<uint64_t> durable_disk_generation;
    /// An upper bound on the bytes that its connection has queued.
    size_t queued_bytes = 0;
  };

  Peer* find_peer(ServerId server_id) const;
  Peer& get_or_add_peer(ServerId server_id);
  /// Makes send_frames send a frame to `peer`, even if it has no messages.
  void open_frame(Peer& peer);
  void send_frame(Peer& peer);
  void send_part(Peer& peer, std::string_view prefix, const SharedBytes& suffix = {});
  /// `responder` is null for a frame on this server's own connection.
  void handle_frame(const SharedBytes& frame, const RpcResponder* responder);
  /// `reader` has the body of `frame`.
  void handle_messages(Peer& peer, const SharedBytes& frame, ByteReader reader);
  bool admit_disk_generation(Peer& peer, uint64_t disk_generation, std::string_view address);
  /// Returns false for a frame of an earlier session.
  bool accept_header(Peer& peer, const FrameHeader& header, const RpcResponder* responder);
  void observe_clock_sample(Peer& peer, const FrameHeader& header, const ClockReading& now);
  void handle_disconnect(const Address& address);
  void update_peer_state(Peer& peer);
  void update_clock_reference();
  void reconnect_peer(const Peer& peer);
  void compare_response_times(const WorkerSample& workers);
  /// Pings the links of slow servers, or all. They may carry too few frames to show packet loss or
  /// a growing queue. A link that is typically slow needs no such samples.
  void probe_links(size_t remaining_count, bool probes_all_links);

  Environment& environment_;
  const ReplicaHostOptions& options_;
  ServerClock& clock_;
  const WriteAheadLog& wal_;
  const ReplicaDisks& disks_;
  Handler& handler_;
  RpcClient rpc_client_;
  uint64_t free_disk_bytes_ = UINT64_MAX;
  /// The WAL's position when free_disk_bytes_ was measured. Each tick resets it.
  std::optional<WalPosition> measured_position_;
  const uint64_t boot_id_;
  bool is_started_ = false;
  MonotonicTime start_time_;
  MonotonicTime last_tick_time_;
  ServerHealth health_;
  bool is_saturated_ = false;
  size_t undelayed_tick_count_ = kTicksPerFailureTimeout;
  size_t full_peer_count_ = 0;
  WorkerProbe worker_probe_;
  SlowServerDetector slow_detector_;
  ServerId left_behind_id_;
  std::map<ServerId, Peer> peers_;
  std::vector<Address> relay_addresses_;
  absl::flat_hash_map<ServerId, Peer*> peer_index_;
  std::vector<Peer*> peers_with_frames_;
  std::vector<LogEntry> received_entries_;
  prometheus::Counter& sent_frames_;
  prometheus::Counter& sent_pings_;
  prometheus::Counter& peer_failures_;
  prometheus::Gauge& slow_gauge_;
  prometheus::Gauge& round_trip_gauge_;
};

}  // namespace nyala
