// One replica's Raft state machine. It has no clock, timer, thread or I/O of its own.
//
// It differs from textbook Raft in that nothing is periodic. The driver detects failures per server
// and reports them with handle_peer_down and handle_peer_up, and guarantees that both sides get a
// handle_peer_up after any message between them was lost. Section numbers refer to Ongaro's
// dissertation, "Consensus: Bridging Theory and Practice".
#pragma once

#include <functional>
#include <optional>
#include <variant>
#include <vector>

#include "raft/raft_log.h"
#include "raft/raft_message.h"
#include "raft/replica_check.h"

namespace nyala {

struct HardState {
  Term term;
  ServerId voted_for;
  /// The end of a log that this replica has discarded. It may have acknowledged those entries, so
  /// it votes only for logs that reach them, and does not campaign until its own log does.
  EntryId min_candidate_entry_id;
  /// This state and the log may be older than the replica's votes and acknowledgements. The replica
  /// takes no part in its group until the other voters have bounded those.
  bool is_unverified = false;
  /// They are known to be older. Implies is_unverified.
  bool has_lost_writes = false;
  /// The configuration at this index is committed. A restart forgets the commit index itself.
  LogIndex committed_configuration_index;
};

enum class ElectionTrigger : uint8_t {
  kLeaderLost,     ///< Campaign in the order of succession.
  kVoteGranted,    ///< Another replica is campaigning: give it time.
  kDeposed,        ///< A later term has ended this leadership: give its candidate a moment.
  kSplitVote,      ///< This replica and a worse candidate share a term: campaign again now.
  kCandidateStale  ///< A candidate with a shorter log cannot win: campaign now.
};

/// The actions that a RaftGroup requires. They are calls rather than returned lists so that an
/// entry is encoded straight into its WAL batch and frame. None may call back into the group,
/// except for its const methods.
class RaftDriver {
 public:
  /// Unless is_sent_before_sync(message.kind), the message must wait until the hard state is
  /// durable. A single voter sends its kVoteGrant to itself.
  virtual void send_message(ServerId target, const RaftMessage& message) = 0;
  /// Makes the hard state and the log's base durable, in order with persist_entry.
  virtual void persist_state() = 0;
  /// Replaces the entries from entry.index on. The driver later calls set_durable_index.
  virtual void persist_entry(const LogEntry& entry) = 0;
  /// Asks for entries that are not cached. The driver later calls send_fetched_entries.
  virtual void fetch_entries(ServerId target, LogIndex first_index) = 0;
  /// Returns a timestamp above that of every entry and of every message received.
  virtual Timestamp issue_timestamp() = 0;
  /// Makes the clock, which every later message carries, reach `timestamp`.
  virtual void advance_clock(Timestamp timestamp) = 0;
  /// Returns a timestamp that the clock reaches at any restart after the next message that waits
  /// for the hard state has been sent.
  virtual Timestamp get_clock_upper_bound() = 0;
  virtual bool is_peer_up(ServerId server_id) const = 0;
  /// If false, the driver calls flush_messages again when it may have become true.
  virtual bool can_send_entries(ServerId server_id) = 0;
  /// Asks for start_campaign to be called, repeatedly, while no leader is known.
  virtual void schedule_election(ElectionTrigger trigger) = 0;
  /// Entries above the commit index at this moment may never commit.
  virtual void handle_leadership_loss() = 0;

 protected:
  ~RaftDriver() = default;
};

/// True for the messages that promise nothing about the sender's durable state.
bool is_sent_before_sync(MessageKind kind);

/// What a leader knows of one member, itself included.
struct Progress {
  enum class Mode : uint8_t {
    kProbing,      ///< An empty append before next_index is in flight.
    kReplicating,  ///< Entries are pipelined.
    kCopying,      ///< The member has no data or is behind the log's base.
  };

  ServerId server_id;
  bool is_voter = false;
  Mode mode = Mode::kProbing;
  bool is_fetching = false;
  /// A majority forms without this member, so it gets entries in batches and no confirmation
  /// rounds.
  bool is_deferred = false;
  LogIndex match_index;
  LogIndex next_index;
  LogIndex sent_commit_index;
  uint64_t sent_round = 0;
  uint64_t acknowledged_round = 0;
  /// The greatest timestamp of its kHeartbeatAck messages in this term.
  Timestamp promised_time;
  /// An upper bound on the bytes in flight, of which `marked_bytes` are at or before
  /// `marked_index`.
  size_t unacknowledged_bytes = 0;
  size_t marked_bytes = 0;
  LogIndex marked_index;
};

/// A member that has more entries than this left to receive is not caught up.
inline constexpr uint64_t kMaxCaughtUpLagEntries = 1000;

struct RaftOptions {
  size_t max_append_bytes = 1 << 20;
  /// Per follower.
  size_t max_unacknowledged_bytes = 8 << 20;
  /// Deferred followers get their entries once this much has accumulated.
  size_t max_deferred_bytes = 32 << 10;
  /// Random, so that no kStateResponse to an earlier process counts.
  uint64_t state_request_nonce = 0;
};

/// Invariant: log.base.index <= commit_index <= log.last_index, and durable_index <=
/// log.last_index.
class RaftGroup {
 public:
  /// All of `log` is durable. A replica without data (`has_data` false) votes and confirms
  /// leadership, but accepts no entries and never campaigns.
  RaftGroup(RaftDriver& driver, ServerId server_id, HardState hard_state, RaftLog log,
            bool has_data, RaftOptions options = {});

  const HardState& get_hard_state() const { return hard_state_; }
  Term get_term() const { return hard_state_.term; }
  const RaftLog& get_log() const { return log_; }
  const Configuration& get_configuration() const { return log_.get_latest_configuration(); }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  bool has_data() const { return has_data_; }
  bool is_leader() const { return std::holds_alternative<Leader>(role_); }
  /// Zero if unknown.
  ServerId get_leader_id() const { return leader_id_; }
  /// Increases whenever the leader or the connection to it changes.
  uint64_t get_leader_epoch() const { return leader_epoch_; }

  // Inputs. They may queue messages, so flush_messages must follow a batch of them.

  /// kCopyOffer, kRetainLog and the kClose kinds only update term and leader here.
  void handle_message(ServerId sender, const RaftMessage& message);
  void handle_peer_down(ServerId server_id);
  void handle_peer_up(ServerId server_id);
  void set_durable_index(LogIndex index);
  /// Records that the entries through `index` are committed, since the state machine has them.
  void restore_commit_index(LogIndex index);
  /// Sends new entries, acknowledgements and requested confirmation rounds.
  void flush_messages();

  /// Starts a pre-vote (section 9.6) unless a leader is known or this replica may not lead.
  void start_campaign();
  /// Starts an election at once, even against a known leader. Requires can_lead().
  void start_election();
  bool can_lead() const;
  /// Returns the entry that a candidate's log must reach for this replica's vote.
  EntryId get_voting_position() const;
  /// While false, the replica does not campaign, even on a transfer.
  void set_may_campaign(bool may_campaign) { may_campaign_ = may_campaign; }
  /// Asks the leader for a transfer to this replica. See MessageKind::kTransferQuery.
  void request_leadership(uint64_t load_permille = 0);

  /// Sets HardState::is_unverified without persisting it, unless the group has no other member and
  /// `has_lost_writes` is false. Requires that no message has been handled.
  void begin_verification(bool has_lost_writes);
  /// The driver calls it periodically while unverified. Voters that have responded are asked again
  /// less often, in case the configuration has changed.
  void repeat_state_requests(bool includes_responders);
  bool is_unverified() const { return hard_state_.is_unverified; }
  /// True if the replica is an unverified member, or knows no leader and lacks the entries up to
  /// its minimum candidate entry ID.
  bool is_waiting() const;
  /// True if the replica is waiting, and a member whose state or log it may need is down.
  bool awaits_down_member() const;
  /// Returns the configurations of the state responses so far. The driver must connect to their
  /// members, which may know as little of this replica as it knew of them.
  std::vector<const Configuration*> list_reported_configurations() const {
    return check_.list_reported_configurations();
  }
  /// Stops waiting for the voters that are down. Entries that only they have can be lost.
  void trust_state();

  /// Appends a configuration whose only member is this replica, at `address`, and elects it.
  /// Entries that only other members have are lost. Requires has_data(). Returns the
  /// configuration's index.
  LogIndex force_single_voter(std::string address, uint64_t min_recovery_epoch);

  /// Requires `index` <= commit_index.
  void discard_through(LogIndex index);
  /// Evicts durable entries from the cache.
  void evict_through(LogIndex index) { log_.evict_through(std::min(index, durable_index_)); }
  /// Marks the state machine as lost. The log is kept, but no longer grows.
  void abandon_data();
  /// Lets a replica without data campaign and lead, so that it can replicate its log.
  void begin_log_transfer() { is_handing_over_log_ = true; }
  /// Reverts begin_log_transfer, and ends its campaign or leadership.
  void end_log_transfer();
  /// Reverts abandon_data. The leader learns of it from the answer to its next copy offer.
  void restore_data() { has_data_ = true; }
  /// Replaces the log with an empty one, for a copied checkpoint or a tombstone.
  void replace_log(RaftLog log, bool has_data);
  /// True if the entries after `id` are all that this replica needs to catch up.
  bool can_continue_from(EntryId id) const;

  // The rest requires is_leader().

  bool has_committed_in_term() const { return commit_index_ >= get_leader().first_index; }
  /// The index of the entry that started this term.
  LogIndex get_term_start_index() const { return get_leader().first_index; }
  std::span<const Progress> get_progress() const { return get_leader().progress; }
  bool is_caught_up(const Progress& progress) const;
  /// Zero unless a transfer is in progress, during which nothing may be appended.
  ServerId get_transfer_target() const { return get_leader().transfer_target; }

  LogPosition append_command(SharedBytes payload);
  void append_no_op() { append_own_entry(EntryKind::kNoOp, {}); }
  /// Returns the index of the new configuration. The errors are those of
  /// Replica::change_configuration.
  Result<LogIndex> change_configuration(const ConfigurationChange& change);
  /// Section 3.10. Picks a caught-up voter if `target` is zero. Error: kReplicaLagging.
  Result<void> start_transfer(ServerId target);
  void abort_transfer() { get_leader().transfer_target = {}; }
  /// If a majority of the voters stays down, the driver calls step_down (section 6.2).
  bool has_quorum() const { return is_majority_up(get_configuration()); }
  void step_down() { become_follower(); }
  /// Picks the followers that form a majority with this leader, by descending `get_priority`, and
  /// defers the traffic of the others. Defers none while a chosen follower is behind another one.
  /// This affects only latency: every acknowledgement counts. Each call first sends what was
  /// deferred, so the driver repeats it periodically.
  void choose_quorum(const std::function<uint64_t(ServerId)>& get_priority);
  /// True if a follower is deferred while an entry or a round awaits a majority. The driver then
  /// calls hedge_majority after a delay.
  bool awaits_chosen_followers() const;
  /// Sends what was deferred, and defers no more, if a majority has not acknowledged what it
  /// awaited at the last call.
  void hedge_majority();
  /// Sends the commit index to the followers that have not got it with an append.
  void send_commit_index();
  /// Sends `target` any deferred entries and then the commit index.
  void send_commit_index(ServerId target);
  /// Repeats kCopyOffer and kRetainLog while a member needs a copy.
  void send_copy_offers();
  /// Completes RaftDriver::fetch_entries for a request made in the current term.
  void send_fetched_entries(ServerId target, std::span<const LogEntry> entries);

  /// Returns the number of a confirmation round that starts at the next flush_messages.
  uint64_t request_round();
  /// Returns the highest round that a majority has acknowledged in this term, or zero until an
  /// entry of this term has committed.
  uint64_t get_confirmed_round() const;
  /// Starts a round in which the voters promise `timestamp`, which may be ahead of their clocks.
  void request_closed_timestamp_limit(Timestamp timestamp);
  Timestamp get_requested_closed_timestamp_limit() const {
    return get_leader().requested_closed_timestamp_limit;
  }
  /// Every later leader stamps above the result, or above this server's clock if that is lower.
  /// Zero until an entry of this term has committed.
  Timestamp get_promised_time() const;
  /// Returns an index after which every entry is above `timestamp`, at least the commit index.
  /// Requires that the driver's clock has reached `timestamp`.
  LogIndex find_closing_index(Timestamp timestamp) const;

 private:
  struct Follower {};
  /// A replica can count votes for its term and pre-votes for the next at once, so that a retry
  /// does not void an election that is only slow.
  struct Candidate {
    std::vector<ServerId> pre_votes;
    std::vector<ServerId> votes;
    /// The last entries of the other voters in `votes`.
    std::vector<std::pair<ServerId, EntryId>> last_ids;
  };
  struct Leader {
    std::vector<Progress> progress;
    LogIndex first_index;
    Timestamp last_timestamp;
    uint64_t round = 0;
    bool is_round_requested = false;
    Timestamp requested_closed_timestamp_limit;
    /// The size of the entries that were appended since send_deferred_messages.
    size_t deferred_bytes = 0;
    /// The last index and the round at the last call of hedge_majority.
    LogIndex awaited_index;
    uint64_t awaited_round = 0;
    ServerId transfer_target;
    bool has_sent_campaign_now = false;
  };

  Leader& get_leader() { return std::get<Leader>(role_); }
  const Leader& get_leader() const { return std::get<Leader>(role_); }
  /// Sends `message` with the current term.
  void send_in_term(ServerId target, RaftMessage message);
  void set_leader(ServerId leader_id);
  void become_follower();
  void advance_term(Term term);
  /// Updates HardState::committed_configuration_index, and returns true if it has changed.
  bool record_committed_configuration();

  // raft_group.cc
  void handle_leader_message(ServerId sender, const RaftMessage& message);
  void acknowledge_round(const RaftMessage& heartbeat);
  void handle_append(const RaftMessage& message);
  void follow_commit_index(LogIndex leader_commit_index);
  void acknowledge_entries();

  // raft_election.cc
  bool has_majority(const std::vector<ServerId>& server_ids) const;
  void request_votes(MessageKind kind, Term term);
  void handle_pre_vote_request(ServerId sender, const RaftMessage& message);
  void handle_vote_request(ServerId sender, const RaftMessage& message);
  void count_pre_vote(ServerId voter);
  void count_vote(ServerId voter, EntryId last_id);

  // raft_verification.cc
  void handle_verification_message(ServerId sender, const RaftMessage& message);
  void send_state_request(ServerId target);
  void send_state_response(ServerId target, uint64_t nonce);
  MemberState get_own_state() const;
  void advance_verification();
  void finish_verification();

  // raft_leader.cc
  void become_leader();
  Progress* find_progress(ServerId server_id);
  void update_members();
  void clear_deferrals();
  LogPosition append_own_entry(EntryKind kind, SharedBytes payload);
  void handle_follower_message(Progress& progress, const RaftMessage& message);
  void handle_append_ack(Progress& progress, LogIndex index);
  void handle_append_reject(Progress& progress, const RaftMessage& message);
  void probe_member(Progress& progress, LogIndex previous_index);
  void resynchronize_member(Progress& progress);
  void send_entries(Progress& progress, std::span<const LogEntry> entries);
  void replicate_entries(Progress& progress);
  void send_heartbeat(Progress& progress, uint64_t round);
  void send_pending_messages(Progress& progress);
  void send_deferred_messages();
  void flush_leader_messages();
  void advance_commit_index();
  bool is_majority_up(const Configuration& configuration) const;

  RaftDriver& driver_;
  const ServerId server_id_;
  const RaftOptions options_;
  HardState hard_state_;
  RaftLog log_;
  bool has_data_;
  bool may_campaign_ = true;
  bool is_handing_over_log_ = false;
  LogIndex commit_index_;
  LogIndex durable_index_;
  std::variant<Follower, Candidate, Leader> role_;
  ServerId leader_id_;
  uint64_t leader_epoch_ = 0;
  /// The sender and the request of a pre-vote that was rejected since the leader's last message.
  /// The followers notice an unresponsive leader at different ticks, and the last one answers it
  /// then.
  std::optional<std::pair<ServerId, RaftMessage>> rejected_pre_vote_;

  /// A follower's log is known to match that of the current term's leader through this index.
  LogIndex matched_index_;
  LogIndex acknowledged_index_;
  bool is_ack_requested_ = false;
  /// The greatest promise that this replica has given or requested. It is at most the clock upper
  /// bound if it was given, so it need not be durable.
  Timestamp greatest_closed_timestamp_limit_;

  /// In its initial state unless is_unverified().
  ReplicaCheck check_{server_id_, [this](ServerId id) { return driver_.is_peer_up(id); }};
};

}  // namespace nyala
