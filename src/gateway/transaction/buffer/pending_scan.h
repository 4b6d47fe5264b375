// Scans a table that the current transaction has changed, so that it reads its own writes.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include <deque>

#include "client/scan.h"
#include "exec/plan/key_selection.h"
#include "exec/scan_executor.h"
#include "exec/scan_merger.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/transaction/row_checks.h"

namespace nyala {

/// True if the tablet servers alone cannot answer a scan of `relation` by `command_id`.
bool has_pending_changes(Relation relation, CommandId command_id);

/// Streams the stored rows that pass the filter, replaces those with buffered operations, and
/// evaluates the plan in this process with the tablet servers' executor. The commit checks
/// the values that it returns of written rows. Requires C++ mode.
class PendingScan {
 public:
  /// Without a `snapshot`, it calls `take_snapshot` for the latest, unless this transaction created
  /// or truncated the table.
  PendingScan(Relation relation, CommandId command_id, const ScanPlan& plan,
              std::optional<Snapshot> snapshot, absl::FunctionRef<Snapshot()> take_snapshot);

  /// As Scanner::read_batch.
  Result<std::optional<ColumnBatch>> read_batch();
  /// True if the plan lists its keys, and the transaction has written all of them.
  bool reads_only_written_rows() const;

 private:
  Result<std::optional<ColumnBatch>> compute_batch();
  /// Returns the subtransaction of the last operation that the scan sees.
  SubTransactionId get_last_subtransaction_id() const;
  /// True if the scan can continue after a rollback of operations that it sees.
  bool can_outlive_operations() const;
  /// Sets stored_columns_.
  ScanPlan make_stored_plan(const TableHandle& table, const ScanPlan& plan);
  /// Each returns false at the end of its rows.
  Result<bool> consume_stored_rows();
  Result<bool> consume_written_rows();
  /// Returns the next keys that have operations and can match the plan, each key once.
  std::optional<std::vector<std::string>> list_written_keys();
  std::optional<OperationIndex> find_last_operation(std::string_view key) const;
  /// Returns true if the transaction has not yet shown these stored values of the row.
  bool check_row(const std::string& key, const PendingRow& pending);
  bool uses_marks() const;
  /// True if `key` has few operations, none of which replaces its stored row.
  bool has_only_updates(std::string_view key) const;
  /// Marks the written keys of the plan. The snapshot that follows includes the commits that the
  /// marks have waited for, which mark_rows would report as conflicts.
  void mark_before_snapshot();
  /// Marks `keys`, and throws a conflict unless their `rows` are still the latest.
  void mark_rows(std::vector<std::string> keys,
                 const absl::flat_hash_map<std::string, PendingRow>& rows);

  Relation relation_;
  const std::shared_ptr<const RelationTable> local_table_;
  const OperationIndex operation_limit_;
  std::optional<Snapshot> snapshot_;
  const bool is_streaming_;
  ScanExecutor executor_;
  ScanMerger merger_;
  const KeySelection key_selection_;

  std::unique_ptr<Scanner> stored_scanner_;
  std::vector<ColumnId> stored_columns_;
  std::optional<RowChecks> checks_;
  /// Those of mark_before_snapshot.
  absl::flat_hash_set<std::string> marked_keys_;
  OperationIndex next_operation_ = 0;
  bool has_ended_ = false;
  /// The rest of the result, if it was computed ahead.
  std::deque<ColumnBatch> computed_batches_;
};

}  // namespace nyala
