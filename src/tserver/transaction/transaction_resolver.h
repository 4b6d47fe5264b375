// Ends the transactions whose coordinator has failed, and those of tablets that are being deleted.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <set>

#include "client/transaction/transaction_recovery.h"
#include "tserver/write/command_batch.h"

namespace nyala {

/// Timeouts decide only when it acts: every step that it takes is safe at any time. It has no timer
/// while no tablet has an open transaction. Thread ownership: the event loop.
class TransactionResolver {
 public:
  TransactionResolver(Environment& environment, const CommandTarget& target,
                      TabletServerMetrics& metrics, Address local_address,
                      std::vector<Address> master_addresses, const RpcServer& rpc_server);

  /// See TabletOwner::handle_unresolved_state.
  void watch_tablet(const Tablet& tablet);
  void record_ping(const TransactionHeader& header);
  /// Call it about once a second. Lets the records of old commits expire.
  void poll_commits();
  /// Closes the tablet if this server leads it. Calls `on_drained` once a log entry has closed it
  /// and its transactions have resolved, unless that takes seconds.
  void drain_tablet(TabletId tablet_id, Task on_drained);

 private:
  using Kind = UnresolvedTransaction::Kind;
  /// The last element is true for the release of keys or chunks, which can wait behind a dry run.
  using Key = std::tuple<TabletId, ClientId, bool>;

  /// The tablet's log position at a time when this server led it.
  struct Sample {
    MonotonicTime time;
    LogIndex applied_index;
    Timestamp log_time;
  };

  struct Ping {
    MonotonicTime time;
    /// Of the same commit.
    uint64_t earlier_attempt_count = 0;
  };

  struct WatchedTablet {
    /// In ascending order. The first one that includes a step tells since when its coordinator has
    /// been idle.
    std::vector<Sample> samples;
    /// The first one during the dry run of the entry after its applied_index.
    std::optional<Sample> dry_run_start;
    MonotonicTime next_poll_time;
    Task on_drained;
    MonotonicTime drain_deadline;
  };

  WatchedTablet& start_polling(TabletId tablet_id);
  void poll_tablets();
  /// Returns false if the tablet need not be watched any more.
  bool poll_tablet(TabletId tablet_id, WatchedTablet& watched, MonotonicTime now,
                   bool must_inspect);
  void inspect_tablet(Tablet& tablet, Timestamp commit_bound);
  void handle_unresolved(TabletId tablet_id,
                         const std::vector<UnresolvedTransaction>& transactions);
  bool is_due(const Tablet& tablet, const UnresolvedTransaction& transaction,
              MonotonicTime last_time) const;
  void start_recovery(Tablet& tablet, const UnresolvedTransaction& transaction);

  Environment& environment_;
  const CommandTarget target_;
  TabletServerMetrics& metrics_;
  const Address local_address_;
  const std::vector<Address> master_addresses_;
  const RpcServer& rpc_server_;

  std::map<TabletId, WatchedTablet> watched_tablets_;
  /// Its keys, for the lookup after each apply.
  absl::flat_hash_set<TabletId> watched_ids_;
  bool is_timer_running_ = false;
  std::map<TransactionId, Ping> pings_;
  MonotonicTime next_commit_poll_time_;
  /// The running recoveries, and how many of them only forget a commit.
  std::set<Key> recoveries_;
  size_t forgetting_count_ = 0;
  /// Created when it is first needed.
  std::unique_ptr<TransactionRecovery> recovery_;
};

}  // namespace nyala
