// Sends the writes of all sessions, and retries them in order until each has an outcome.
//
// The unfinished writes of one session to one tablet form a queue. Normally all of them are in
// flight at once, each naming its predecessor. After a failure the queue waits for its attempts to
// end, retries only its first write, and sends the rest once that has finished.
//
// Neighbors in a queue that leave in one request merge into one log entry.
//
// A restartable session first binds each submission's sequence number to a fingerprint of its rows,
// through a session of its own, and holds the rows until then.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/write_call.h"
#include "client/write_session_state.h"

namespace nyala::client_internal {

struct Context;

class WritePipeline {
 public:
  explicit WritePipeline(Context& context);

  std::unique_ptr<WriteSession> create_session(ClientId client_id);
  Result<OperationId> submit_write(const std::shared_ptr<SessionState>& session,
                                   const TableHandle& table, std::span<const WriteBatch> batches,
                                   const WriteOptions& options, WriteCallback on_result);
  /// Does nothing unless `id` is an unfinished submission.
  void cancel_submission(OperationId id);
  bool has_capacity() const;
  size_t get_submission_count() const { return submissions_.size(); }

 private:
  struct Outbox {
    /// Null while the outbox is empty.
    RemoteServer* server = nullptr;
    MonotonicTime first_write_time;
    size_t size_bytes = 0;
    /// The calls in flight that are not isolated.
    size_t healthy_call_count = 0;
    /// The last flush kept the healthy writes because of healthy_call_count.
    bool is_saturated = false;
    WriteList healthy;
    /// To tablets that were slow recently. A request ends with its slowest write.
    WriteList isolated;
  };

  Result<uint64_t> choose_sequence(const SessionState& session, const WriteOptions& options) const;
  /// Takes over an encoded submission, whose writes the caller then enqueues.
  void add_submission(const std::shared_ptr<SessionState>& session,
                      const std::shared_ptr<Submission>& submission, WriteCallback on_result);
  void start_binding(Submission& submission);
  void finish_binding(OperationId id, const WriteResult& result);
  void release_submissions(SessionState& session);
  void abandon_held_submission(Submission& submission, const Error& cause);
  void enqueue_write(PendingWrite& write, MonotonicTime now);
  void dispatch_write(PendingWrite& write, WriteQueue& queue, MonotonicTime now);
  void schedule_flush(MonotonicTime now);
  void flush_outboxes();
  /// True if the submission has a queued write for a server whose outbox is_saturated.
  bool awaits_saturated_server(Submission& submission) const;
  void send_writes(RemoteServer& server, WriteList& list, bool is_isolated);
  void start_call(WriteCall call, const std::string& request);

  void finish_call(uint64_t call_id, const Result<SharedBytes>& bytes);
  void finish_clock_request(const WriteCall& call, const Result<SharedBytes>& bytes);
  void handle_result(PendingWrite& write, RemoteServer& server, const TabletWriteResult& result);
  void handle_failure(PendingWrite& write, RemoteServer& server, const TabletError& failure);
  void check_calls();

  void retry_write(PendingWrite& write, Duration min_delay);
  void advance_queue(const std::shared_ptr<SessionState>& session, TabletId lineage_id);
  void run_retries();
  void abandon_write(PendingWrite& write, const Error& cause);
  void abandon_submission(Submission& submission, const Error& cause);
  void finish_write(PendingWrite& write);
  void finish_submission(Submission& submission);
  void report_results();

  Context& context_;
  SubmissionEncoder encoder_;
  absl::flat_hash_map<OperationId, std::shared_ptr<Submission>> submissions_;
  size_t buffered_bytes_ = 0;

  /// Indexed by RemoteServer::index.
  std::vector<Outbox> outboxes_;
  std::vector<size_t> used_outboxes_;
  uint64_t flush_count_ = 0;
  bool is_flush_scheduled_ = false;
  Timer flush_timer_;
  MonotonicTime last_flush_time_;
  /// A moving average over the calls to healthy tablets.
  Duration call_latency_{};
  WriteRequest request_;
  std::map<uint64_t, WriteCall> calls_;
  uint64_t last_call_id_ = 0;
  std::optional<Ticker> ticker_;

  std::multimap<MonotonicTime, std::pair<std::shared_ptr<SessionState>, TabletId>> retries_;
  Timer retry_timer_;
  std::vector<std::shared_ptr<Submission>> finished_submissions_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
