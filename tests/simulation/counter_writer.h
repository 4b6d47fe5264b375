// Increments a few rows concurrently, near the limits of a smallint.
//
// A transfer moves an amount between two balances, and a deposit adds one to a row's balance and to
// its total. So the balances and the totals have equal sums in every snapshot, unless an increment
// overflows after its vote. Each write also adds 1 to a ticket, which shows a lost or doubled one.
#pragma once

#include "simulation/workload.h"

namespace nyala::simulation {

CreateTable make_counter_table(const Scenario& scenario);

class CounterWriter {
 public:
  /// `check_commit_error` judges the error of a transaction.
  CounterWriter(ClientProcess& process, std::function<void(const Error&)> check_commit_error);

 private:
  void schedule_step();
  int64_t draw_amount();
  /// Counts the write as started.
  WriteBatch make_increment(int64_t key, int64_t balance_amount, int64_t total_amount);
  void commit_increments(std::vector<int64_t> keys, CommitOptions options);
  void transfer_amount(int64_t source_key);
  void deposit_natively(int64_t key);
  void check_ticket(int64_t key, int64_t ticket, int64_t acknowledged_count);
  void read_rows();

  ClientProcess& process_;
  CounterTable& state_;
  const std::function<void(const Error&)> check_commit_error_;
  const std::unique_ptr<WriteSession> session_;
  const std::unique_ptr<Transaction> transaction_;
};

}  // namespace nyala::simulation
