// The asynchronous client. blocking_client.h wraps it for programs without an event loop.
//
// Thread ownership: the environment's event loop, for the client and every object it returns.
// A callback runs exactly once, from the loop and never inside the call that received it, unless
// its client is destroyed first. Scanners, sessions and leases must not outlive their client, and a
// callback must not destroy it.
// Transient failures are retried until the timeout, which gives kTimedOut with the last cause.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/catalog.h"
#include "client/change_consumer.h"
#include "client/scan.h"
#include "client/table.h"
#include "client/transaction.h"
#include "client/write.h"
#include "io/environment.h"

namespace nyala {

class AvoidanceTable;
struct ViewMetrics;

/// See shared_client.h.
struct SharedClientAddresses {
  Address call_address;
  /// Row streams pass through this one, so that they delay no other call.
  Address stream_address;
  /// These run the scans that need no row stream. All clients of a machine must have the same list.
  /// If it is empty, the client runs all scans itself.
  std::vector<Address> scan_addresses;
};

/// A client keeps the results of repeated scans current. See docs/internals/views.md.
struct ViewCacheOptions {
  /// 0 turns views off.
  size_t limit_bytes = 256 << 20;
  /// If set, the limit applies to all clients that share these. They must outlive the client.
  ViewMetrics* metrics = nullptr;
  /// The scan of a plan that starts its first view.
  uint32_t first_build_scan = 4;
  /// A scan that costs less than this many rows gets no view. With 0, every scan can.
  uint64_t min_row_count = 64 << 10;
  /// The rows that a view aims to read ahead of a moving bound.
  uint64_t margin_row_count = 32 << 10;
  /// Views catch up with a burst of more written rows, instead of receiving them.
  uint64_t max_step_row_count = 128 << 10;
};

struct ClientOptions {
  /// At least one.
  std::vector<Address> master_addresses;
  /// The timeout of every operation that does not set its own.
  Duration default_timeout = std::chrono::seconds(30);
  /// The encoded bytes of unfinished writes at which has_write_capacity becomes false.
  size_t max_buffered_write_bytes = 64 << 20;
  /// A submission with more bytes than this for one tablet becomes several log entries. A producer
  /// that repeats sequence numbers after a restart must keep the value.
  size_t max_tablet_write_bytes = 1 << 20;
  /// The encoded bytes that a transaction buffers before it stages them on the tablets.
  size_t max_transaction_buffer_bytes = 16 << 20;
  /// The size of a row stream's chunks, and the bytes that one scanner may read ahead.
  size_t scan_chunk_bytes = 1 << 20;
  size_t max_prefetch_bytes = 16 << 20;
  /// An aggregation whose merged state is larger fails with kLimitExceeded.
  size_t max_merge_bytes = 1 << 30;
  ViewCacheOptions views;
  /// The time after its last renewal at which a snapshot lease expires.
  Duration lease_duration = std::chrono::seconds(60);
  /// Allows the writes to which a CHECK constraint or a SQL default applies (Table::sql_rules). It
  /// is off because nothing then evaluates them. Turn it on if the caller does, or if the rows are
  /// known to be valid. See journal/design/sql-rules.md.
  bool ignores_sql_rules = false;
  /// Skips normalize_sql_values, which copies and parses the affected columns. It is off because an
  /// invalid value makes SQL reads fail. Turn it on only for values that come from PostgreSQL or
  /// from a backup. See journal/design/sql-rules.md.
  bool trusts_sql_values = false;
  /// For a SQL gateway: returns the RpcFence::generation of each call to a tablet server.
  std::function<uint64_t()> get_gateway_generation;
  /// If set, the clients of one machine that share this table learn of a slow or failed server from
  /// each other. It must outlive the client.
  AvoidanceTable* avoidance_table = nullptr;
  /// A client talks only to the first cluster that answers it. If this is set, it holds the ID of
  /// that cluster, or 0, for all clients that share it.
  std::shared_ptr<std::atomic<uint64_t>> cluster_pin;
  /// If set, it returns further addresses when no known master answers. Any thread may call it.
  std::function<std::vector<Address>()> find_master_addresses;
  /// If set, the client connects only to these, and needs no credentials.
  std::optional<SharedClientAddresses> shared_client;
};

/// Totals since the client was created.
struct ClientStatistics {
  /// Calls to tablet servers, of any kind.
  uint64_t call_count = 0;
  /// The number, counted like call_count, of the latest read for which the timestamp tablet
  /// confirmed that the generation was not fenced.
  uint64_t last_confirmed_call = 0;
  /// The latest commit timestamp of a transaction with DDL whose rows a read may have returned.
  Timestamp catalog_commit_time;
  /// Writes to one tablet that had to be attempted again.
  uint64_t write_retry_count = 0;
  /// Attempts to commit a transaction that were aborted and repeated.
  uint64_t commit_retry_count = 0;
  /// Commits that have returned before their execution. See OutcomeDetail.
  uint64_t one_round_commit_count = 0;
  /// Tablets that a read reissued because their server was slow or unresponsive.
  uint64_t hedged_tablet_count = 0;
  /// Scans that started again, after waiting for admission by overloaded servers.
  uint64_t delayed_scan_count = 0;
  /// Views that were started, and scans that a view has answered.
  uint64_t view_build_count = 0;
  uint64_t view_hit_count = 0;
};

class MasterClient;
// See query.h.
struct QueryOptions;
struct QueryPlan;
struct QueryResult;
namespace client_internal {
struct Context;
class ScanCoordinator;
}  // namespace client_internal

class Client {
 public:
  /// Opens no connection. `environment` supplies the credentials and must outlive the client.
  Client(Environment& environment, ClientOptions options);
  ~Client();

  /// Completes `operation` with kCancelled, or does nothing if it has completed. A cancelled write
  /// reports kNotApplied or kUnknown for its unfinished rows.
  void cancel_operation(OperationId operation);

  ClientStatistics get_statistics() const;

  // The catalog. These need a majority of the masters.

  OperationId open_table(std::string name, Callback<TableHandle> on_result);
  OperationId open_table(TableId id, Callback<TableHandle> on_result);
  OperationId list_tables(Callback<std::vector<TableSummary>> on_result);
  /// Completes once every tablet has a leader.
  OperationId create_table(CreateTable request, Callback<TableHandle> on_result);
  OperationId drop_table(std::string name, Callback<void> on_result);
  /// Has the masters split the table's tablets, in the background, until each range has that many.
  /// kUnsupported for fewer than it was created with or has been given since.
  OperationId set_tablet_count(std::string name, uint32_t tablet_count, Callback<void> on_result);
  /// For the other requests to the master; see master_call.h.
  MasterClient& get_master_client();

  /// Returns the newest version of `table` that the client knows, with the current replicas and
  /// leaders, for a shared cache.
  TableHandle get_current_routes(const TableHandle& table);
  /// The same without the current replicas, and therefore without a copy.
  TableHandle get_newest_table(const TableHandle& table);

  // Writes.

  /// Creates a session, which costs no message. A random ID is drawn if `client_id` is zero.
  std::unique_ptr<WriteSession> create_session(ClientId client_id = {});
  /// Creates a session that takes over from the earlier sessions of the same `name`, which must all
  /// run in one boot of one machine. Once it has written to a tablet, their delayed writes fail
  /// there with kConflict.
  std::unique_ptr<WriteSession> create_fencing_session(std::string_view name);
  /// False while the unfinished writes of all sessions fill max_buffered_write_bytes.
  bool has_write_capacity() const;
  /// Creates an empty transaction, which costs no message.
  std::unique_ptr<Transaction> create_transaction();

  // Reads.

  /// Returns a snapshot that covers every write to `targets` acknowledged before the call. It does
  /// not confirm a range that the client has yet to learn of; see Snapshot::confirmed_tablets.
  OperationId get_latest_snapshot(std::span<const SnapshotTarget> targets,
                                  Callback<Snapshot> on_result);
  /// Returns a snapshot for several scans as ScanOptions::max_staleness chooses one, if the client
  /// knows any. A scan at it gives kSnapshotTooOld if its table has been truncated since.
  std::optional<Snapshot> find_stale_snapshot(std::span<const TableHandle> tables,
                                              Duration max_staleness, Timestamp min_timestamp = {});
  /// Has the timestamp tablet confirm the gateway's generation. The servers of `table` name its
  /// voters. Errors: kStaleCatalog, kTimedOut.
  OperationId confirm_generation(const TableHandle& table, Callback<void> on_result);
  /// Has the tablet server at `address` confirm the gateway's generation with the timestamp tablet.
  OperationId check_generation(const Address& address, Callback<void> on_result);
  /// Starts a scan. Errors, those of an invalid plan included, come from Scanner::read_batch.
  std::unique_ptr<Scanner> open_scanner(TableHandle table, ScanPlan plan, ScanOptions options = {});
  /// Runs a scan to its end and returns all rows.
  OperationId collect_rows(TableHandle table, ScanPlan plan, ScanOptions options,
                           Callback<ScanResult> on_result);
  /// Returns `columns` of the rows whose primary keys are the rows of `keys`, in any order and
  /// without the absent ones. Keys that one server leads take one round trip.
  OperationId get_rows(TableHandle table, const ColumnBatch& keys,
                       std::span<const ColumnId> columns, ScanOptions options,
                       Callback<ScanResult> on_result);
  /// Computes `plan` on the tablet servers. Its table indexes refer to `tables`. The errors are
  /// those of a scan, and kLimitExceeded if a step of it does not fit into a server.
  OperationId run_query(std::vector<TableHandle> tables, QueryPlan plan, QueryOptions options,
                        Callback<QueryResult> on_result);
  /// Keeps `timestamp` readable on `tables` until the lease is destroyed, renewing it while the
  /// loop runs. Completes once every tablet has committed the lease. kSnapshotTooOld if it is late.
  OperationId acquire_lease(std::vector<TableHandle> tables, Timestamp timestamp,
                            Callback<std::unique_ptr<SnapshotLease>> on_result);
  /// The same without waiting. The lease is taken only once `timestamp` has aged by a quarter of
  /// the history window, so a short transaction costs no message. A failure surfaces as
  /// kSnapshotTooOld in a later scan.
  std::unique_ptr<SnapshotLease> schedule_lease(std::vector<TableHandle> tables,
                                                Timestamp timestamp);

  // Change consumers. These need a majority of the masters. kNotFound if `name` does not exist.
  // A batch also leases its end on `related_tables`. Pass them to release that lease, too.

  /// The consumer's first batch has all rows. kAlreadyExists if the table has one of that name.
  OperationId create_consumer(TableHandle table, std::string name,
                              std::chrono::milliseconds retention, Callback<void> on_result);
  OperationId drop_consumer(TableHandle table, std::string name, Callback<void> on_result,
                            std::vector<TableHandle> related_tables = {});
  OperationId list_consumers(TableHandle table, Callback<std::vector<ChangeConsumer>> on_result);
  /// Returns the consumer's unacknowledged batch, or else opens one that ends at the latest
  /// snapshot. Its scan gives kSnapshotTooOld if the consumer has fallen behind.
  OperationId open_change_batch(TableHandle table, std::string name,
                                Callback<ChangeBatch> on_result,
                                std::vector<TableHandle> related_tables = {});
  /// Moves the consumer to `until`, the end of its open batch, and releases the earlier history. A
  /// repeated call does nothing.
  OperationId acknowledge_change_batch(TableHandle table, std::string name, Timestamp until,
                                       Callback<void> on_result,
                                       std::vector<TableHandle> related_tables = {});

 private:
  friend class BlockingClient;
  friend class client_internal::ScanCoordinator;

  std::unique_ptr<client_internal::Context> context_;
};

}  // namespace nyala
