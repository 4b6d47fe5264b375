// The committed transactions of a replication slot.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "ingest/postgres/message_spool.h"
#include "ingest/postgres/postgres_connection.h"
#include "ingest/postgres/replication_messages.h"

namespace nyala {

struct SourceTransaction {
  /// Without the begin and the commit.
  SpooledMessages messages;
  CommitMessage commit;
  uint32_t id = 0;
};

struct TransactionBatch {
  std::vector<SourceTransaction> transactions;
  /// The stream has delivered every transaction that committed before this position.
  Lsn end_lsn;
};

struct StreamOptions {
  std::string slot_name;
  std::string publication_name;
  /// The stream has the transactions whose commit records start in [start_lsn, end_lsn).
  Lsn start_lsn;
  std::optional<Lsn> end_lsn;
  /// Delivers all transactions as one. Requires `end_lsn`.
  bool merges_transactions = false;
};

/// Receives on its own thread, so the source decodes while the owner commits, and gets status
/// updates while the owner waits for the cluster.
class ReplicationStream {
 public:
  static Result<std::unique_ptr<ReplicationStream>> open_stream(const PostgresEndpoint& source,
                                                                const StreamOptions& options);

  /// Returns the transactions that have arrived, after waiting up to `timeout` for one. The last
  /// batch ends at StreamOptions::end_lsn. An error is final, and follows the earlier transactions.
  Result<TransactionBatch> take_batch(Duration timeout);
  /// True if take_batch would return transactions at once.
  bool has_transactions();
  /// Requires that `lsn` is the durable position: the source discards what precedes it.
  void confirm_position(Lsn lsn) { confirmed_lsn_ = lsn; }

 private:
  ReplicationStream(PostgresConnection connection, const StreamOptions& options);

  // These run on thread_.
  Result<void> receive_messages(const std::stop_token& stop_token);
  Result<void> handle_message(const StreamMessage& message);
  Result<void> send_status_update();
  /// Makes the spooled transaction and the position `lsn` available to take_batch.
  Result<void> advance_position(Lsn lsn);

  const StreamOptions options_;
  std::atomic<Lsn> confirmed_lsn_;

  // Only thread_ uses these.
  PostgresConnection connection_;
  MessageSpool spool_;
  std::optional<CommitMessage> spooled_commit_;
  uint32_t transaction_id_ = 0;
  bool is_in_transaction_ = false;
  /// The source starts to decode before start_lsn.
  Lsn decoded_lsn_;
  /// decoded_lsn_, within the bounds of options_.
  Lsn received_lsn_;
  MonotonicTime next_status_time_;

  std::mutex mutex_;
  std::condition_variable state_changed_;
  TransactionBatch pending_batch_;
  size_t pending_bytes_ = 0;
  std::optional<Error> error_;
  std::jthread thread_;
};

}  // namespace nyala
