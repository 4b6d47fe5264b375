// Submits random writes in one session, several at a time, and records their outcomes.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "simulation/workload.h"

namespace nyala::simulation {

struct RecordedSubmission {
  std::vector<WriteBatch> batches;
  /// The first of its consecutive records in History::writes.
  size_t first_record = 0;
  /// Per row: an earlier attempt by a crashed process may have applied.
  std::vector<bool> has_uncertain_attempt;
  bool has_reported = false;
};

/// The durable state of a producer, which resends its last submissions after a restart.
struct ProducerLog {
  ClientId client_id;
  /// Submission N has sequence number N + 1.
  std::deque<RecordedSubmission> submissions;
};

class Writer {
 public:
  /// With `producer_log`, the session is restartable.
  Writer(ClientProcess& process, ProducerLog* producer_log);

 private:
  void resend_submissions();
  void run_step();
  std::vector<RowKey> draw_keys(const ReadRecord* source_read);
  const ReadRecord* draw_read();
  WriteSpec draw_spec();
  void add_batch(RecordedSubmission& submission);
  void submit_batches(RecordedSubmission& submission, std::optional<uint64_t> sequence,
                      std::shared_ptr<RecordedSubmission> owner);
  void record_result(RecordedSubmission& submission, const WriteResult& result);

  ClientProcess& process_;
  Workload& workload_;
  Random& random_;
  ProducerLog* producer_log_;
  std::unique_ptr<WriteSession> session_;
  size_t max_unfinished_count_;
};

/// Adds 1 to the counter of every key that the table covers, and fails unless all rows apply.
void increment_all_rows(ClientProcess& process, Callback<void> on_done);
/// Like increment_all_rows, for `keys` only.
void increment_rows(ClientProcess& process, const std::vector<RowKey>& keys,
                    Callback<void> on_done);

}  // namespace nyala::simulation
