// Sends the writes of all sessions, and retries them in order until each has an outcome.
//
// The unfinished writes of one session to one tablet form a queue. Normally all of them are in
// flight at once, each naming its predecessor. After a failure the queue waits for its attempts to
// end, retries only its first write, and sends the rest once that has finished. A write that only
// has another leader follows it without that wait.
//
// A restartable session first binds each submission's sequence number to a fingerprint of its rows,
// through a session of its own, and holds the rows until then.
//
// When a tablet gets several successors, its queue is divided among them from the front. The
// session's new submissions are held until that queue is empty, so that they cannot overtake it.
// The same applies to a dropped range, unless the session is restartable.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/snapshot/cluster_clock.h"
#include "client/snapshot/timestamp_client.h"
#include "client/write/commit_issuer.h"
#include "client/write/submission.h"

namespace nyala::client_internal {

struct Context;
struct DividedOperations;

struct WriteQueue {
  PendingWrite* first = nullptr;
  PendingWrite* last = nullptr;
  /// The writes that are not kWaiting.
  uint32_t active_count = 0;
  /// The failed rounds since a write last applied.
  uint32_t failure_count = 0;
  /// New writes wait.
  bool is_recovering = false;
  /// An attempt of the current round has failed.
  bool has_failed = false;
  bool is_retry_scheduled = false;
  /// A server has named the leader, so the next round need not test it with the first write alone.
  bool is_leader_known = false;
  MonotonicTime first_failure_time;
  MonotonicTime retry_time;
};

/// Writes, and the submissions that keep them alive even after they have finished.
struct WriteList {
  void add_write(PendingWrite& write);

  std::vector<PendingWrite*> writes;
  std::vector<std::shared_ptr<Submission>> owners;
};

/// What the masters know of a producer's writes to the removed tablets of one table.
struct RemovedWrites {
  uint64_t highest_sequence = 0;
  /// The value covers the predecessors of the tablets through this one.
  TabletId last_tablet_id;
  /// Not empty while the masters are being asked.
  WriteList waiting;
};

struct SessionState {
  /// Requires a submission or a reserved sequence number.
  uint64_t get_lowest_unfinished_sequence() const {
    return std::min(submissions.empty() ? UINT64_MAX : submissions.begin()->first,
                    reserved_sequences.empty() ? UINT64_MAX : *reserved_sequences.begin());
  }

  ClientId client_id;
  bool is_restartable = false;
  bool is_binding = false;
  /// Set if is_restartable and not is_binding.
  std::shared_ptr<SessionState> binding_session;
  /// The submissions with is_held, by first sequence number.
  absl::btree_map<uint64_t, Submission*> blocked_submissions;
  /// The lowest sequence number that the next submission may have on the wire.
  uint64_t next_sequence = 1;
  /// The lowest that has ended with an error. A producer may continue from there.
  uint64_t lowest_failed_sequence = UINT64_MAX;
  std::map<TableId, RemovedWrites> removed_writes;
  /// The submissions with unfinished writes, by first sequence number.
  absl::btree_map<uint64_t, Submission*> submissions;
  /// See WritePipeline::reserve_sequence.
  absl::btree_set<uint64_t> reserved_sequences;
  size_t unreported_count = 0;
  /// The Router::get_replacement_count at which no queue had to be divided.
  std::optional<uint64_t> checked_division_count;
  /// Counts submissions and cancellations.
  uint64_t request_count = 0;
  /// By RemoteTablet::tablet_chain_id, so that writes keep their order across a truncation.
  absl::flat_hash_map<TabletId, WriteQueue> queues;
};

/// Returns null unless a WritePipeline created `session`.
const SessionState* find_session_state(const WriteSession& session);

class WritePipeline {
 public:
  explicit WritePipeline(Context& context);

  std::unique_ptr<WriteSession> create_session(ClientId client_id);
  std::unique_ptr<WriteSession> create_fencing_session(std::string_view name);
  Result<OperationId> submit_write(const std::shared_ptr<SessionState>& session,
                                   const TableHandle& table, std::span<const WriteBatch> batches,
                                   const WriteOptions& options, WriteCallback on_result);
  /// Sends a submission whose rows the caller has checked and encoded, whatever has_capacity says.
  /// Requires a session of this pipeline without a caller-supplied client ID. Its first_sequence is
  /// 0, or a reserved one that is above those of the session's other writes to its tablet.
  OperationId submit_encoded_write(WriteSession& session,
                                   const std::shared_ptr<Submission>& submission,
                                   WriteCallback on_result);
  /// Returns a sequence number of such a session for a write that is sent by other means. It counts
  /// as unfinished until it is released or submitted.
  uint64_t reserve_sequence(WriteSession& session);
  void release_sequence(WriteSession& session, uint64_t sequence);
  /// Does nothing unless `id` is an unfinished submission.
  void cancel_submission(OperationId id);
  void cancel_session(SessionState& session);
  bool has_capacity() const;
  size_t get_submission_count() const {
    return submissions_.size() + issuer_.get_submission_count();
  }

 private:
  struct Outbox {
    RemoteServer* server = nullptr;
    WriteList healthy;
    /// To tablets that were slow recently. A request ends with its slowest write.
    WriteList isolated;
    /// Observes only this server.
    std::unique_ptr<ClusterClock> clock;
  };

  /// The contents of an Outbox at a flush.
  struct Batch {
    RemoteServer* server = nullptr;
    WriteList healthy;
    WriteList isolated;
  };

  struct Call {
    RemoteServer* server = nullptr;
    MonotonicTime start_time;
    bool is_isolated = false;
    /// The call only fetches the server's clock, which its writes need before their first attempt.
    bool is_clock_request = false;
    bool defers_issue = false;
    WriteList list;
  };

  Result<uint64_t> choose_sequence(const SessionState& session, const WriteOptions& options) const;
  OperationId start_submission(const std::shared_ptr<SessionState>& session,
                               const std::shared_ptr<Submission>& submission,
                               std::optional<Duration> timeout, WriteCallback on_result);
  /// Takes over an encoded submission, whose writes the caller then enqueues.
  void add_submission(const std::shared_ptr<SessionState>& session,
                      const std::shared_ptr<Submission>& submission, WriteCallback on_result);
  void start_binding(Submission& submission);
  void send_binding(Submission& submission, RoutesHandle routes);
  void finish_binding(OperationId id, const WriteResult& result);
  void release_submissions(SessionState& session);
  void abandon_blocked_submission(Submission& submission, const Error& cause);
  /// True if the successors of its tablet can take `write`, which is in no queue, without an answer
  /// of that tablet and without overtaking an earlier write.
  bool can_skip_tablet(const PendingWrite& write) const;
  void enqueue_write(PendingWrite& write, MonotonicTime now);
  void dispatch_write(PendingWrite& write, WriteQueue& queue, MonotonicTime now);
  /// Dispatches the RemovedWrites::waiting of the write's table once the masters have answered.
  void fetch_removed_writes(const PendingWrite& first_write);
  /// Requires that `write` counts as active.
  void look_up_removed_write(PendingWrite& write);
  void dispatch_again(PendingWrite& write);
  /// Requires that the write's tablet was split, or is deleted and has applied no attempt.
  void move_to_successors(PendingWrite& write);
  /// Follows a dropped range to those that now have its keys. Returns false if `write` must fail.
  bool move_to_new_ranges(PendingWrite& write);
  /// Enqueues the rows of `write` at the successors of its tablet. The caller then finishes it.
  void divide_write(const PendingWrite& write);
  void enqueue_part(const PendingWrite& write, RemoteTablet& tablet, DividedOperations part);
  bool has_undivided_queue(SessionState& session) const;
  void hold_submission(Submission& submission);
  void schedule_flush(MonotonicTime now);
  void flush_outboxes();
  void send_batches(const std::vector<Batch>& batches, const IssuedTimestamp& issued,
                    bool defers_issue);
  /// Returns the first_attempt for `list`, or nothing if the clock of `server` must be fetched.
  std::optional<Timestamp> find_attempt_time(const RemoteServer& server,
                                             const WriteList& list) const;
  void send_writes(RemoteServer& server, const WriteList& list, bool is_isolated);
  void start_call(Call call, const std::string& request);

  void finish_call(uint64_t call_id, const Result<SharedBytes>& bytes);
  void finish_clock_request(uint64_t call_id, const Call& call, const Result<SharedBytes>& bytes);
  void handle_result(PendingWrite& write, RemoteServer& server, const TabletWriteResult& result);
  void handle_failure(PendingWrite& write, RemoteServer& server, const TabletError& failure);
  void check_calls();

  /// Sends an active write to its tablet's new leader at once, unless that would reorder its queue.
  /// It returns false then, and for a second redirection, because stale hints can form a cycle.
  bool redirect_write(PendingWrite& write);
  void retry_write(PendingWrite& write, Duration min_delay);
  void advance_queue(const std::shared_ptr<SessionState>& session, TabletId tablet_chain_id);
  void run_retries();
  void abandon_write(PendingWrite& write, const Error& cause);
  void fail_write(PendingWrite& write, RowOutcome outcome, const Error& cause);
  void abandon_submission(Submission& submission, const Error& cause);
  void finish_write(PendingWrite& write);
  void finish_submission(Submission& submission);
  void schedule_report(std::shared_ptr<Submission> submission);
  void report_results();

  Context& context_;
  SubmissionEncoder encoder_;
  absl::flat_hash_map<OperationId, std::shared_ptr<Submission>> submissions_;
  size_t buffered_bytes_ = 0;

  /// Indexed by RemoteServer::index.
  std::vector<Outbox> outboxes_;
  std::vector<size_t> used_outboxes_;
  Timer flush_timer_;
  /// Set while a flush waits for its timestamp. The next flush must not overtake it.
  TimestampClient::PendingFetch fetch_;
  MonotonicTime last_flush_time_;
  /// A moving average over the calls to healthy tablets.
  Duration call_latency_{};
  WriteRequest request_;
  /// Not zero if the current flush uses kDeferredIssueWriteMethod.
  Timestamp min_commit_timestamp_;
  CommitIssuer issuer_;
  std::map<uint64_t, Call> calls_;
  uint64_t last_call_id_ = 0;
  std::optional<Ticker> ticker_;

  std::multimap<MonotonicTime, std::pair<std::shared_ptr<SessionState>, TabletId>> retries_;
  Timer retry_timer_;
  std::vector<std::shared_ptr<Submission>> finished_submissions_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
