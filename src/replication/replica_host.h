// The multi-Raft driver: all replicas of one server, on one WAL and one connection per peer.
// docs/internals/replication.md describes the protocols.
//
// Thread ownership: everything here belongs to the event loop. A callback runs exactly once, unless
// the host is destroyed first, and never inside the call that it was passed to.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/rpc.h"
#include "raft/configuration.h"
#include "replication/lifecycle/retired_tablets.h"
#include "replication/state_machine.h"
#include "wal/wal_position.h"

namespace nyala {

using CompletionCallback = std::move_only_function<void(Result<void>)>;

/// Zero and empty if no leader is known.
struct LeaderHint {
  ServerId server_id;
  Address address;
  Term term;
};

enum class ReplicaState : uint8_t {
  kOpening = 1,  ///< Being created, or its state machine is being opened.
  kRunning,
  kCopying,
  kFailed,     ///< Waits for a leader to start a copy, or to open its files again.
  kTombstone,  ///< Removed from its group. Keeps its term, vote and last log position.
  kDropped,    ///< Its group no longer exists.
};

/// What a leader knows of one member, itself included.
struct MemberProgress {
  ServerId server_id;
  LogIndex match_index;
  /// The member is reachable, has data, and is close to the end of the leader's log.
  bool is_caught_up = false;
};

struct ReplicaStatus {
  TabletId tablet_id;
  ReplicaState state = ReplicaState::kOpening;
  Term term;
  bool is_leader = false;
  ServerId leader_id;
  /// The newest configuration that this replica knows to be committed. Has no members if the
  /// replica has no data.
  Configuration configuration;
  /// The log holds a later configuration.
  bool has_pending_configuration = false;
  LogIndex last_index;
  Term last_term;
  LogIndex commit_index;
  LogIndex applied_index;
  /// Empty unless is_leader.
  std::vector<MemberProgress> progress;
  /// See RaftGroup for these two.
  bool is_waiting = false;
  bool awaits_down_member = false;
  /// It has missed committed entries, and is receiving them or a copy.
  bool is_catching_up = false;
};

enum class ProposalClass : uint8_t {
  kNormal,
  /// A small entry that is not rejected for lack of memory, so the proposer must bound their
  /// number. On full disks it may use half of ReplicaHostOptions::wal_reserve_bytes.
  kIgnoresBacklog,
  /// The same with three quarters, because reads wait for it.
  kSchemaChange,
  /// A small entry that reads or other entries wait for. It is never rejected for lack of memory or
  /// disk space, so the proposer must bound the number of these.
  kReserved,
};

/// One running replica. A pointer to it is valid until its state machine's stop_replica is called.
class Replica {
 public:
  virtual TabletId get_tablet_id() const = 0;
  virtual StateMachine& get_state_machine() = 0;
  virtual Term get_term() const = 0;
  virtual LogIndex get_commit_index() const = 0;
  /// True if this replica believes that it leads. Reads need ReplicaHost's confirmation.
  virtual bool is_leader() const = 0;
  /// True for a few round trips at most, while a takeover or a transfer to this replica runs. Its
  /// requests should wait instead of being rejected.
  virtual bool is_about_to_lead() const = 0;
  /// Names the target while leadership is being transferred.
  virtual LeaderHint get_leader_hint() const = 0;
  virtual ReplicaStatus get_status() const = 0;
  /// False if so many voters have reported less free disk space that the others are no majority.
  virtual bool has_free_disk_space(uint64_t size_bytes) const = 0;
  /// False while a copy or a move that may replace its directory is in progress. Any later one
  /// starts from a checkpoint that is created after this call.
  virtual bool has_stable_directory() const = 0;

  /// Stamps `payload` and appends it as a kCommand entry. The entry that apply_entries later
  /// delivers is this one if and only if term and index equal the returned position.
  ///
  /// An error means "not applied", and `on_done` is dropped: kNotLeader, kResourceExhausted (too
  /// many unapplied bytes, or the WAL is full), kDiskFull, kLimitExceeded.
  /// Otherwise `on_done`, which may be null, gets success after report_applied covers the entry,
  /// which is then durable on a majority, or kOutcomeUnknown if this replica stops leading before
  /// the entry commits, or is stopped. That takes about a second at most without a majority.
  virtual Result<LogPosition> propose_entry(
      SharedBytes payload, CompletionCallback on_done,
      ProposalClass proposal_class = ProposalClass::kNormal) = 0;

  /// Makes this leader stamp its later entries above `timestamp`, without an effect on other
  /// replicas.
  virtual void raise_entry_timestamp(Timestamp timestamp) = 0;
  /// Returns a timestamp that no entry exceeds which this replica has stamped.
  virtual Timestamp get_entry_timestamp() const = 0;

  /// Reports that the entries through `index` are applied and visible to reads.
  virtual void report_applied(LogIndex index) = 0;
  /// While set, a leader sends each new commit index to all followers at once, and a follower
  /// applies at once. It costs a message per follower and commit.
  virtual void set_urgent(bool is_urgent) = 0;
  /// For a state machine that will apply nothing for long, and has dropped the entries after
  /// `last_kept_index`. Until resume_delivery, which delivers them again, the replica refuses
  /// kNormal proposals and uses none of ReplicaHostOptions::max_unapplied_bytes.
  virtual void suspend_delivery(LogIndex last_kept_index, Timestamp last_kept_timestamp) = 0;
  virtual void resume_delivery() = 0;
  /// Reads up to a few megabytes of committed entries from `first_index` on, which must not be
  /// applied yet. Returns false if none is durable here. Otherwise `on_done` runs later, even if
  /// the replica has stopped.
  virtual bool fetch_committed_entries(
      LogIndex first_index,
      std::move_only_function<void(Result<std::vector<LogEntry>>)> on_done) = 0;
  /// Reports that the state machine cannot continue. The replica stops after the current task.
  /// After a resource error its files are opened again. After any other it is rebuilt by copy, or
  /// opened again if no copy is offered. Its files are kept until a copy is complete.
  virtual void report_failure(const Error& reason) = 0;

  /// Succeeds when the change has committed. Errors that mean "not applied": kNotLeader, kConflict,
  /// kInvalidArgument, kUnavailable (another change is pending, the leader has not committed in its
  /// term, or the new voters have no reachable majority) and kReplicaLagging (the learner is not
  /// caught up). A leader that is asked to remove itself starts a transfer and answers kNotLeader.
  /// Otherwise kOutcomeUnknown.
  virtual void change_configuration(const ConfigurationChange& change,
                                    CompletionCallback on_done) = 0;
  /// Starts a transfer to `target`, or to the best voter if it is zero. Leadership returns to the
  /// preferred leader later. Errors: kNotLeader, kReplicaLagging.
  virtual Result<void> transfer_leadership(ServerId target) = 0;

 protected:
  ~Replica() = default;
};

struct TabletRejection {
  TabletId tablet_id;
  /// kNotFound: no running replica here. kNotLeader. kReplicaLagging: use another replica.
  /// kTimedOut.
  ErrorCode code = ErrorCode::kNotFound;
  LeaderHint leader_hint;
};

/// The outcome of a request on several tablets. It succeeded on those that are not rejected. It
/// holds for the state machines that run during the callback, and not for ones that later replace
/// them.
struct ReadGrant {
  Timestamp timestamp;
  std::vector<TabletRejection> rejections;
};

/// The only error is kInvalidArgument, for a timestamp that is too far in the future.
using ReadCallback = std::move_only_function<void(Result<ReadGrant>)>;

struct PeerStatus {
  ServerId server_id;
  Address address;
  bool is_alive = false;
  bool shares_group = false;
  /// The highest durable position that the peer has reported since this process started. Every
  /// acknowledgement and vote that was received from the peer is covered by it.
  WalPosition wal_position;
  /// The direct link is broken, and a third server relays the frames.
  bool is_relayed = false;
  bool is_disk_full = false;
};

/// See common/disk_generation.h.
enum class DiskGenerationCheckResult : uint8_t {
  kStale,
  /// Accepted, but a restart of this server would accept the previous disk generation again.
  kNotDurable,
  kDurable,
};

/// A replica that leads, or is about to campaign.
struct LeadershipClaim {
  TabletId tablet_id;
  size_t voter_count = 0;
  Term term;
  /// Of its last entry.
  Term last_term;
};

/// Tells which timestamp tablets may have issued the commits that a server sends to its peers.
struct TimestampOrigin {
  TabletId tablet_id;
  /// Bounds the commits of the tablets that it has replaced, or is zero if there are none.
  Timestamp max_replaced_timestamp;
};

/// One of ReplicaHostOptions::disk_directories.
struct DiskStatus {
  /// The parent of that directory.
  std::string path;
  /// Zero after a failure.
  uint64_t free_bytes = 0;
  size_t replica_count = 0;
  std::optional<Error> failure;
};

struct DiskReport {
  /// Empty if all replicas are in ReplicaHostOptions::directory.
  std::vector<DiskStatus> disks;
  /// None of them had space for a recent copy.
  bool has_rejected_copy = false;
};

struct ReplicaHostOptions {
  ServerId server_id;
  /// The address of the RpcServer, as peers reach it.
  Address address;
  /// Belongs to the host alone, and is created if absent.
  std::string directory;
  /// Unless this is empty, the replicas of tables are kept in these directories, one per disk. It
  /// may include `directory`. The disk of one whose parent is absent counts as failed.
  std::vector<std::string> disk_directories;
  /// Runs when the state, role, term, leader or configuration of a replica has changed, or a
  /// learner has caught up. May be null.
  std::function<void(TabletId)> on_status_change;
  /// Runs when a copy of a replica of this server has failed verification. May be null.
  std::function<void(TabletId)> on_damaged_copy;
  /// Returns true while the server loads the pages that its replicas would need as leaders. May be
  /// null.
  std::function<bool()> is_warming_cache;
  /// Gets each new durable position, before any message depends on it. May be null.
  std::function<void(WalPosition)> on_wal_write;
  /// The same for each clock upper bound that is written outside the WAL. May be null.
  std::function<void(Timestamp)> on_clock_upper_bound_write;
  /// Gets the payload of each command that is appended to the WAL or recovered from it, committed
  /// or not, before any message depends on it.
  std::function<void(std::string_view payload)> on_logged_command = [](std::string_view) {};
  /// A replica for which this is false does not campaign, and steps down at its next tick.
  std::function<bool(const LeadershipClaim&)> may_lead = [](const LeadershipClaim&) {
    return true;
  };
  /// Returns this server's disk generation, which must not change once replication has started.
  std::function<uint64_t()> get_disk_generation = [] { return 0; };
  /// Returns the Member::disk_generation that a promotion logs for a server, which may be this one.
  std::function<uint64_t(ServerId)> get_member_disk_generation = [](ServerId) { return 0; };
  /// Judges the disk generation in a peer's frame or in a configuration. `address` is empty unless
  /// the frame has it.
  std::function<DiskGenerationCheckResult(ServerId, uint64_t disk_generation,
                                          std::string_view address)>
      admit_disk_generation =
          [](ServerId, uint64_t, std::string_view) { return DiskGenerationCheckResult::kDurable; };
  /// Returns the value for this server's frames.
  std::function<TimestampOrigin()> get_timestamp_origin = [] { return TimestampOrigin{}; };
  /// Receives the value in a peer's frame. The peer counts as down while this returns false.
  std::function<bool(TimestampOrigin)> admit_timestamp_origin = [](TimestampOrigin) {
    return true;
  };

  /// An unresponsive leader is replaced within this time, or twice that if it was overloaded just
  /// before. Pings are sent at a quarter of it.
  Duration failure_timeout = std::chrono::milliseconds(1000);
  /// A server gives up its leaderships when one WAL write has taken this long.
  Duration disk_hang_timeout = std::chrono::seconds(5);
  /// A leader sends at once only to the followers that a majority needs, and to the others if those
  /// take this long. Zero sends to all at once. See journal/design/deferred-follower.md.
  Duration hedge_delay = std::chrono::milliseconds(10);
  /// A replica starts this many takeovers in quick succession, and then one per failure_timeout.
  /// With zero, it starts none.
  uint32_t max_takeover_burst = 4;
  /// The longest that an idle WAL waits for more records, while they usually come.
  Duration max_commit_delay = std::chrono::microseconds(500);
  /// A client's timestamp is rejected if it is this far ahead of the local clock.
  Duration max_client_clock_lead = std::chrono::milliseconds(500);
  /// After the first entry of its term, a leader stamps just above its previous entry and the
  /// timestamps that the host has observed or closed, unless that is more than this behind the
  /// clock.
  Duration max_entry_timestamp_lag{};

  /// Segments start small and grow to this size.
  uint64_t max_segment_bytes = 64 << 20;
  /// Preallocated for the starts, elections, leases and deletions on a full disk.
  uint64_t wal_reserve_bytes = 256 << 10;
  /// Above this size, flushes are requested and the oldest segments are freed.
  uint64_t wal_target_bytes = 1 << 30;
  /// Bounds the payloads that are cached for lagging followers after they were applied.
  size_t log_cache_bytes = 64 << 20;
  /// Bounds the proposed entries that are not yet applied, for all replicas together. One replica
  /// may use a quarter.
  size_t max_unapplied_bytes = 256 << 20;
  /// Bounds what is queued for one peer, and so the time for which a frame delays the next. The
  /// sizes of appends, of reads from the WAL and of the WAL's batches and queue are proportional to
  /// it.
  size_t max_peer_queue_bytes = 4 << 20;
  /// The range of the adaptive limit on copy traffic, for each direction.
  uint64_t min_copy_bytes_per_second = 8 << 20;
  uint64_t max_copy_bytes_per_second = 1 << 30;
};

class ReplicaHost {
 public:
  /// Recovers the WAL, blocking the calling thread. The host is passive until start_replication: it
  /// neither sends, receives nor writes, and only get_wal_position, get_peers and
  /// get_replica_statuses may be used. `rpc_server` and `factory` must outlive it.
  /// Errors: kCorruption if and only if synced WAL data is damaged or missing, which makes the disk
  /// an old disk; kUnsupported for a newer format; resource errors.
  static Result<std::unique_ptr<ReplicaHost>> open_host(Environment& environment,
                                                        RpcServer& rpc_server,
                                                        StateMachineFactory& factory,
                                                        ReplicaHostOptions options);
  virtual ~ReplicaHost() = default;

  /// Registers the RPC handlers, opens the state machines and joins the groups.
  /// `on_joined`, which may be null, runs after the wait for the clock upper bound.
  virtual void start_replication(Task on_joined = nullptr) = 0;
  /// Makes every replica unverified (see HardState), because the disk may be an old image. Call it
  /// just before start_replication. `on_durable` runs when the WAL has recorded that.
  virtual void begin_verification(bool has_lost_writes, Task on_durable) = 0;
  /// A replica that is new to the host starts unverified if its ID is below `horizon`, since a
  /// newer state of the disk may have had it, and refuted too below `lost_write_horizon`, which
  /// must not be higher. The defaults are zero.
  virtual void set_verification_horizon(TabletId horizon, TabletId lost_write_horizon) = 0;
  /// Lets the waiting replicas vote without proof, which can lose acknowledged writes.
  virtual void trust_replicas() = 0;
  /// Stops campaigning and transfers every leadership, for a graceful shutdown. `on_done` runs when
  /// no leadership that could be transferred is left, or after `timeout`.
  virtual void resign_leaderships(Duration timeout, Task on_done) = 0;

  /// Creates a member of a new group. Every initial member must get the same `configuration` and
  /// `metadata`. Succeeds once the replica is durable, or at once and without effect if this server
  /// has or had a replica of the group. Members that are added later need no call: they copy.
  virtual void create_replica(TabletId tablet_id, Configuration configuration, std::string metadata,
                              CompletionCallback on_done) = 0;
  /// Until its restart, this server votes for a candidate of `tablet_id` whose log is empty, even
  /// if it has no replica. The leader then sends it a copy.
  virtual void add_vacant_replica(TabletId tablet_id) = 0;
  /// True if create_replica would have no effect.
  virtual bool has_had_replica(TabletId tablet_id) const = 0;
  /// Deletes the data and leaves a tombstone, because the committed configuration at
  /// `configuration_index` does not include this server. kConflict if it has been added again
  /// since.
  virtual void remove_replica(TabletId tablet_id, LogIndex configuration_index,
                              CompletionCallback on_done) = 0;
  /// Like remove_replica, for a replica whose group was restarted by force_single_voter elsewhere,
  /// so that its configuration indexes are not comparable with the group's.
  virtual void discard_replica(TabletId tablet_id, CompletionCallback on_done) = 0;
  /// Deletes the data because the whole group is deleted. The replica is never created again.
  virtual void drop_replica(TabletId tablet_id, CompletionCallback on_done) = 0;

  /// Declares that these groups are deleted or will never exist, so that the host need not keep a
  /// record per tombstone and dropped replica. A replica that has data stays until drop_replica.
  virtual void retire_tablets(std::span<const TabletIdRange> ranges) = 0;
  /// True if retire_tablets has named `tablet_id`. A restart on a full disk can forget that.
  virtual bool is_tablet_retired(TabletId tablet_id) const = 0;
  /// For the permanent loss of a majority: makes this replica the only member and the leader.
  /// Writes that it lacks are lost, and the other members must never run with their old data again.
  /// Its term enters the next recovery epoch, or `min_recovery_epoch` if that is later.
  /// Errors: kNotFound unless it is running; kConflict unless `expected_index` is that of
  /// ReplicaStatus::configuration and it knows no leader; kOutcomeUnknown.
  virtual void force_single_voter(TabletId tablet_id, LogIndex expected_index,
                                  uint64_t min_recovery_epoch, CompletionCallback on_done) = 0;

  /// Returns null unless the replica is kRunning.
  virtual Replica* find_replica(TabletId tablet_id) = 0;
  /// Ordered by tablet ID. Includes tombstones, but no kDropped replica.
  virtual std::vector<ReplicaStatus> get_replica_statuses() const = 0;
  virtual std::optional<ReplicaStatus> get_replica_status(TabletId tablet_id) const = 0;
  /// Returns the kDropped replicas whose IDs are not retired yet, in ascending order.
  virtual std::vector<TabletId> list_dropped_tablets() const = 0;

  /// For each tablet that is not rejected, a
  /// majority has confirmed after this call that the replica leads, and the granted timestamp is at
  /// or above every write that was acknowledged before this call.
  virtual void confirm_leadership(std::span<const TabletId> tablet_ids, Duration timeout,
                                  ReadCallback on_done) = 0;
  /// Waits until each replica, leader or follower, has applied every entry that will ever commit at
  /// or below `timestamp`. Grants `timestamp`.
  virtual void wait_until_safe(std::span<const TabletId> tablet_ids, Timestamp timestamp,
                               Duration timeout, ReadCallback on_done) = 0;
  /// Starts the round, if any, that wait_until_safe would need for a timestamp that is fetched now.
  /// Returns a rejection for each tablet that this server does not lead.
  virtual std::vector<TabletRejection> renew_closed_timestamp_limits(
      std::span<const TabletId> tablet_ids) = 0;
  /// Returns the last configuration in the replica's log, committed or not. Null unless this server
  /// is one of its voters and can have forgotten no entry. Valid during the current task.
  virtual const Configuration* find_voter_configuration(TabletId tablet_id) const = 0;

  /// Returns the hybrid clock without advancing it. It is not confirmed, so it is no latest
  /// snapshot. Zero until the server leads or has a peer's time, since its wall clock may be wrong.
  virtual Timestamp read_clock() = 0;
  /// Returns the highest timestamp that was issued or observed. Unlike read_clock, it does not
  /// follow the wall clock of a server that has no peers to bound it.
  virtual Timestamp get_last_timestamp() const = 0;
  /// Returns the greatest timestamp that this process has given to an entry.
  virtual Timestamp get_max_entry_timestamp() const = 0;
  /// A single voter that has no peer's time calls `request_time` instead of campaigning. If that
  /// returns false, it takes the wall clock's, and otherwise it waits for synchronize_clock.
  virtual void set_time_source(std::function<bool(TabletId)> request_time) = 0;
  /// Adopts the current time of another server, unless read_clock is nonzero.
  virtual void synchronize_clock(Timestamp cluster_time) = 0;
  /// Advances the clock to a timestamp from another server, such as a master. Every later entry of
  /// this server is stamped above it.
  virtual void observe_server_timestamp(Timestamp timestamp) = 0;
  /// Returns kInvalidArgument for a timestamp beyond max_client_clock_lead, or kReplicaLagging if
  /// read_clock is still zero.
  virtual Result<void> check_client_timestamp(Timestamp timestamp) const = 0;
  /// Both of the above.
  Result<void> observe_client_timestamp(Timestamp timestamp) {
    return check_client_timestamp(timestamp).transform(
        [&] { observe_server_timestamp(timestamp); });
  }
  /// Advances the clock without an effect on the timestamps of entries. `on_durable` runs, perhaps
  /// inside this call, once every restart resumes at or above `timestamp`.
  virtual void advance_clock_durably(Timestamp timestamp, Task on_durable) = 0;

  /// True while one WAL write has taken longer than disk_hang_timeout.
  virtual bool is_disk_hung() const = 0;
  /// True while this server is lastingly slower than its peers, which then take its leaderships.
  virtual bool is_slow() const = 0;
  /// Returns kUnavailable while the WAL cannot be written or a replica has failed. The message has
  /// no path and no data, so anyone may see it.
  virtual Result<void> check_health() const = 0;
  /// Reports that the leading master has answered a heartbeat. A host that lacks such answers for
  /// seconds while its peers have them gives up its leaderships, because it gets no commands.
  virtual void record_master_contact() = 0;
  /// Reports whether the state machines lack the space to flush.
  virtual void set_storage_full(bool is_full) = 0;
  /// True while the WAL or the state machines lack space. The host then rejects proposals, gives up
  /// its leaderships and gets only the entries that no majority can commit without it.
  virtual bool is_disk_full() const = 0;
  virtual DiskReport get_disk_report() const = 0;
  /// Returns the durable position.
  virtual WalPosition get_wal_position() const = 0;
  /// Returns the servers that share a group with this one or have contacted it, ordered by ID.
  virtual std::vector<PeerStatus> get_peers() const = 0;
  /// Names servers that may relay traffic to a peer, in addition to the other peers.
  virtual void set_relay_addresses(std::vector<Address> addresses) = 0;
  /// Returns those, and the peers that this server reaches directly.
  virtual std::vector<Address> list_relay_addresses() const = 0;
  /// Returns the memory that log entries use, for the server's memory limit.
  virtual size_t get_log_memory_bytes() const = 0;

  /// Sets the write pressure that this server's frames report, so that leaders can slow down.
  virtual void set_write_pressure(uint8_t percent) = 0;
  /// Returns the highest that a live peer in one of this server's groups has reported, except for
  /// one slow peer that is left behind.
  virtual uint8_t get_peer_write_pressure() const = 0;
  /// Returns the bytes of the WAL since the oldest entry that a healthy follower lacks, as a
  /// fraction of wal_target_bytes. From 1 on, that follower needs a copy if its leader changes.
  virtual double get_follower_lag() const = 0;
};

}  // namespace nyala
