// The client for programs without an event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/client.h"

namespace nyala {

struct WorkAccount;

struct ConnectOptions {
  ClientOptions client;
  /// See RealEnvironmentOptions::credentials_directory.
  std::string credentials_directory;
  /// Polled at least every 10 ms while a call waits, or 110 ms with a shared client, and must not
  /// throw. If it returns true, the call cancels its operation and returns kCancelled.
  std::function<bool()> is_interrupted;
};

/// Returns the master addresses and administrator credentials of the local cluster in `directory`.
Result<ConnectOptions> read_cluster_directory(const std::string& directory);

/// Runs a Client's event loop on the calling thread, during calls only. The methods are those of
/// Client. Not thread-safe: use one per thread, and create it after fork().
///
/// Snapshot leases must be renewed while the caller is elsewhere, as with an idle SQL cursor. So
/// the first explicit lease, or the first scanner that returns before its scan has finished, starts
/// one background thread with its own connections. It blocks all signals and runs no caller code.
class BlockingClient {
 public:
  /// Opens no connection, so it succeeds while the masters are down.
  static Result<std::unique_ptr<BlockingClient>> create_client(ConnectOptions options);
  ~BlockingClient();

  Result<TableHandle> open_table(std::string name);
  Result<TableHandle> open_table(TableId id);
  Result<std::vector<TableSummary>> list_tables();
  Result<TableHandle> create_table(CreateTable request);
  Result<void> drop_table(std::string name);
  Result<void> set_tablet_count(std::string name, uint32_t tablet_count);

  std::unique_ptr<WriteSession> create_session(ClientId client_id = {});
  /// Waits for write capacity, submits and returns. `on_result` runs inside a later call.
  Result<OperationId> submit_write(WriteSession& session, const TableHandle& table,
                                   std::span<const WriteBatch> batches, const WriteOptions& options,
                                   WriteCallback on_result);
  /// Waits until every submission of `session` has reported its result. If it is interrupted, the
  /// submissions are cancelled and still report.
  void flush_session(WriteSession& session);
  /// Submits and waits. An error means that nothing was sent; see also WriteResult::error.
  /// Unlike submit_write, it also follows dropped ranges to one that merges them, and a producer
  /// follows them to any other bounds.
  Result<WriteResult> write_rows(WriteSession& session, const TableHandle& table,
                                 std::span<const WriteBatch> batches,
                                 const WriteOptions& options = {});

  std::unique_ptr<Transaction> create_transaction();
  /// Transaction::add_writes, followed by stage_writes if that is due.
  Result<void> add_writes(Transaction& transaction, const TableHandle& table,
                          const WriteBatch& batch,
                          OutcomeSet allowed_outcomes = kSuccessfulOutcomes);
  Result<void> stage_writes(Transaction& transaction);
  Result<CommitResult> commit_writes(Transaction& transaction, CommitOptions options = {});
  /// True until the tablets know of each commit that has returned early. See OutcomeDetail.
  bool has_undelivered_commits() const;
  /// Waits for that, for at most `timeout`. Call it before the thread does anything else for long:
  /// only a call repeats a message that a new leader lacks, and its reads otherwise wait a second.
  void deliver_commits(Duration timeout = std::chrono::seconds(1));

  Result<Snapshot> get_latest_snapshot(std::span<const SnapshotTarget> targets);
  std::unique_ptr<Scanner> open_scanner(TableHandle table, ScanPlan plan, ScanOptions options = {});
  Result<std::optional<ColumnBatch>> read_batch(Scanner& scanner);
  Result<ScanResult> collect_rows(TableHandle table, ScanPlan plan, ScanOptions options = {});
  Result<ScanResult> get_rows(TableHandle table, const ColumnBatch& keys,
                              std::span<const ColumnId> columns, ScanOptions options = {});
  Result<QueryResult> run_query(std::vector<TableHandle> tables, QueryPlan plan,
                                QueryOptions options);
  Result<std::unique_ptr<SnapshotLease>> acquire_lease(std::vector<TableHandle> tables,
                                                       Timestamp timestamp);
  std::unique_ptr<SnapshotLease> schedule_lease(std::vector<TableHandle> tables,
                                                Timestamp timestamp);

  Result<void> create_consumer(TableHandle table, std::string name,
                               std::chrono::milliseconds retention = kDefaultConsumerRetention);
  Result<void> drop_consumer(TableHandle table, std::string name,
                             std::vector<TableHandle> related_tables = {});
  Result<std::vector<ChangeConsumer>> list_consumers(TableHandle table);
  Result<ChangeBatch> open_change_batch(TableHandle table, std::string name,
                                        std::vector<TableHandle> related_tables = {});
  /// Opens a batch that ends at `until`, which the caller has leased, so that the batches of
  /// several tables can share a snapshot. It replaces an open batch with another end, of which the
  /// caller must have applied nothing, and sets the retention. kSnapshotTooOld unless `until`
  /// follows the position.
  Result<ChangeBatch> open_change_batch_at(TableHandle table, std::string name, Timestamp until,
                                           std::chrono::milliseconds retention);
  Result<void> acknowledge_change_batch(TableHandle table, std::string name, Timestamp until,
                                        std::vector<TableHandle> related_tables = {});

  const ConnectOptions& get_options() const;
  /// See work_account.h.
  WorkAccount& get_work_account();
  /// For asynchronous calls, which make progress during any blocking call.
  Client& get_async_client();
  /// Runs the loop until `is_done`, and returns false if it was interrupted first.
  bool wait_until(const std::function<bool()>& is_done);

 private:
  class Impl;
  explicit BlockingClient(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace nyala
