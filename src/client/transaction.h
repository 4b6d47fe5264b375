// Atomic writes over any rows, tablets and tables. See client.h for threads and callbacks.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/operation.h"
#include "client/table.h"
#include "common/data/outcome_set.h"
#include "common/data/row_operation.h"
#include "common/transaction_id.h"

namespace nyala {

/// The most rows for CommitOptions::reports_row_outcomes.
inline constexpr uint64_t kMaxReportedRowCount = 10'000'000;

/// Every outcome but those that SQL reports as an error.
inline constexpr OutcomeSet kSuccessfulOutcomes{RowOutcome::kInserted, RowOutcome::kUpdated,
                                                RowOutcome::kDeleted, RowOutcome::kSkipped,
                                                RowOutcome::kNotFound};

/// As `allowed_outcomes`, it makes a missing row or a failed guard reject the whole commit.
inline constexpr OutcomeSet kAppliedOutcomes{RowOutcome::kInserted, RowOutcome::kUpdated,
                                             RowOutcome::kDeleted};

/// Commits a catalog change whose success is the decision of transaction `id`. It is called once
/// per attempt, when every tablet has voted to commit, and `min_timestamp` is the greatest prepare
/// timestamp. Its result is the commit timestamp that the masters recorded, at least that one.
/// kOutcomeUnknown leaves the decision to the tablets, which ask the masters. kTransactionFenced,
/// for an ID that the masters have already aborted, causes another attempt. Any other error must
/// mean that the change will never commit.
using CatalogDecider =
    std::move_only_function<void(TransactionId id, Timestamp min_timestamp, Callback<Timestamp>)>;

/// How much of the rows' outcomes a CommitResult must have. A commit of several tablets that needs
/// no outcome from them returns once its prepares are durable, after 3 round trips instead of 5.
/// The client then tells the tablets, whose reads wait for that. So its loop should keep running:
/// see BlockingClient::deliver_commits.
enum class OutcomeDetail : uint8_t {
  kExact,
  /// Any applied row may be reported as kUpdated.
  kIsApplied,
  /// CommitResult::outcome_counts and CommitResult::outcomes may be empty.
  kNone,
};

struct CommitOptions {
  /// Excludes up to `max_timeout_extension` in which servers check or execute the transaction's
  /// rows.
  std::optional<Duration> timeout;
  Duration max_timeout_extension = Duration::max();
  /// If set, the wait for a table that an open transaction with DDL has locked extends `timeout`
  /// likewise, and ends the call with kTimedOut after this time.
  std::optional<Duration> lock_timeout;
  /// If set, it is called about three times a second during that wait.
  std::function<void()> on_lock_wait;
  /// Fills CommitResult::outcomes, which costs memory for each row.
  bool reports_row_outcomes = false;
  /// Distinct columns for CommitResult::returned_values. Requires a transaction of one row without
  /// a decider, and cluster version 7. Above 16 KiB of values, the row is rejected with
  /// kRowTooLarge.
  std::vector<ColumnId> returned_columns;
  /// If a row is rejected, the tablets reserve the keys of the checked rows for this object's next
  /// commit, for 0.7 s. Other writers of those keys then wait, so that a
  /// read-modify-write of a contended row succeeds at its next attempt.
  bool reserves_rejected_keys = false;
  /// Extends that reservation to all keys of the tablets with checked rows.
  bool reserves_all_keys = false;
  /// Commits nothing, and reserves all keys of the tablets of lock_tablets likewise, as a lock of a
  /// transaction with DDL. The call waits for the earlier work on them, within `lock_timeout`.
  bool only_reserves_tablets = false;
  /// If this is longer, the client renews that reservation for so long while it runs.
  Duration reservation_duration{};
  /// If set, any thread of the client calls it before each renewal, and false ends the renewals.
  std::function<bool()> is_reservation_needed;
  /// For a transaction with DDL. Its votes lock all keys of their tablets.
  CatalogDecider decide_in_catalog;
  /// For a gateway: the last commit with DDL under whose catalog the writes are valid. A tablet
  /// that took part in a later one rejects them with kStaleCatalog, which raises
  /// ClientStatistics::catalog_commit_time.
  std::optional<Timestamp> applied_catalog_time;
  /// For each table whose SQL rules or row sizes the DDL changes, its next schema version. From the
  /// commit on, its participating tablets reject the writes of earlier versions.
  std::map<TableId, uint32_t> min_write_versions;
  /// For locked tables, the snapshot at which the DDL has checked the sizes of their rows. The
  /// commit gives kConflict if a later write may have stored a value that counts toward them.
  std::map<TableId, Timestamp> row_size_check_times;
  OutcomeDetail outcome_detail = OutcomeDetail::kExact;
};

/// A row whose outcome would not have been among the allowed ones.
struct RejectedRow {
  TableId table_id;
  /// Counts the calls of add_writes from 0.
  uint32_t batch_index = 0;
  /// Encoded.
  std::string key;
  RowOutcome outcome{};
  /// The error of a failed expression.
  std::optional<Error> cause;
};

struct CommitResult {
  /// If set, the transaction had no effect and the other fields are empty.
  std::optional<RejectedRow> rejected_row;
  /// Zero if the transaction had no row and no decider.
  Timestamp commit_timestamp;
  /// Without CommitOptions::reports_row_outcomes, it may omit rows that only add or release marks.
  OutcomeCounts outcome_counts;
  /// One per row, in the order of add_writes.
  std::vector<RowOutcome> outcomes;
  /// The row's new values of CommitOptions::returned_columns, if it was inserted or updated.
  std::vector<Value> returned_values;
};

/// Buffers writes, which take effect at one commit timestamp or not at all. Operations on one row
/// apply in the order of add_writes. One call runs at a time. Destroying the object before its
/// commit discards the writes; it must not be destroyed while a call is unfinished.
class Transaction {
 public:
  virtual ~Transaction() = default;

  /// Validates and encodes `batch`. The transaction commits only if every row's outcome at the
  /// commit timestamp is in `allowed_outcomes`. An update without assignments checks a row without
  /// changing it: its outcome is kSkipped, kNotFound or, with `unchanged_since`, kConflict.
  /// Rows that can only have allowed outcomes are never checked, and do not conflict with each
  /// other. Nor do increments, while no order of them can overflow. Errors leave the transaction
  /// unchanged: those of WriteSession::submit_write.
  virtual Result<void> add_writes(const TableHandle& table, const WriteBatch& batch,
                                  OutcomeSet allowed_outcomes = kSuccessfulOutcomes) = 0;
  /// Makes the commit close the tablets that `table` lists, as a truncation does: from the commit
  /// timestamp on, they serve no snapshot and take no write. Requires decide_in_catalog.
  virtual void remove_tablets(const TableHandle& table) = 0;
  /// Makes the tablets that `table` lists vote. The commit fails with kConflict if one of their
  /// rows has changed after `unchanged_since`. Requires decide_in_catalog or only_reserves_tablets.
  virtual void lock_tablets(const TableHandle& table, Timestamp unchanged_since) = 0;

  /// True once so many bytes are buffered that stage_writes should precede the next add_writes.
  virtual bool needs_staging() const = 0;
  /// Moves the buffered writes to their tablets, where they are invisible and delay nobody. After
  /// an error, the transaction can only be cleared.
  virtual OperationId stage_writes(Callback<void> on_result) = 0;

  /// Takes 3 round trips for one tablet and otherwise 3 or 5. Conflicts with other transactions are
  /// retried until the timeout. Every error but kOutcomeUnknown means that the transaction had no
  /// effect, kCancelled and kTimedOut included. Afterwards the object is empty and can be reused.
  virtual OperationId commit_writes(CommitOptions options, Callback<CommitResult> on_result) = 0;
  /// Discards the writes and releases reserved keys.
  virtual void clear_writes() = 0;
};

}  // namespace nyala
