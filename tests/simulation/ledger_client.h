// A session that commits random transactions on the ledger tables and reads them.
#pragma once

#include <memory>

#include "simulation/counter_writer.h"
#include "simulation/workload.h"

namespace nyala::simulation {

/// Runs one operation at a time. With faults, it also cancels commits and abandons them, as a
/// coordinator that dies does, at a random step.
class LedgerClient {
 public:
  LedgerClient(ClientProcess& process, ClientOptions options);

 private:
  /// The writes of one transaction.
  struct Batch {
    TableHandle table;
    WriteBatch rows;
    OutcomeSet allowed_outcomes = kSuccessfulOutcomes;
  };

  void schedule_operation();
  void run_operation();
  void check_error(std::string_view operation, const Error& error);
  LedgerKey draw_key();
  void read_rows(LedgerRead read, std::move_only_function<void(const LedgerRead&)> on_rows);
  void read_randomly();
  void mark_and_read();
  void announce_and_commit(LedgerTransaction& record);
  void compare_and_set(LedgerKey key, int remaining_retry_count);

  LedgerTransaction& begin_transaction();
  void add_write(LedgerTransaction& record, const LedgerWrite& write);
  void add_random_writes(LedgerTransaction& record, size_t count);
  /// The marker is in the tablet of the first write, so that some transactions have only one.
  void add_marker(LedgerTransaction& record);
  void write_natively(WriteSession& session, LedgerKey key, Task on_done);
  void follow_commit(LedgerKey read_key, LedgerKey written_key);
  void commit_with_catalog_change();
  void change_scratch_table();
  /// `on_rejected` replaces the next operation if a row is rejected.
  void commit_batches(LedgerTransaction& record, CommitOptions options, Task on_rejected = nullptr);
  void start_commit(LedgerTransaction& record, CommitOptions options, Task on_rejected);
  void disturb_commit(OperationId operation);

  ClientProcess& process_;
  Workload& workload_;
  Ledger& ledger_;
  Random& random_;
  Client client_;
  Client follow_up_client_;
  const std::unique_ptr<WriteSession> follow_up_session_;
  std::unique_ptr<WriteSession> session_;
  std::unique_ptr<Transaction> transaction_;
  std::deque<Batch> batches_;
  std::optional<CounterWriter> counter_writer_;
  /// Counts the commits, so that a delayed disturbance does not hit a later one.
  uint64_t finished_commit_count_ = 0;
};

}  // namespace nyala::simulation
