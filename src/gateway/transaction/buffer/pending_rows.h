// Rows as the current transaction sees them: the stored row with the buffered operations applied.
// Requires C++ mode.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "client/scan.h"
#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// Applies one row of `batch` to `row` as a tablet would, without regard to unchanged_since.
/// `cause` receives the error of a failed program.
RowOutcome apply_operation(const Schema& schema, const WriteBatch& batch, size_t batch_row,
                           PendingRow& pending, std::optional<Error>* cause = nullptr);

/// True if the table has a version column, and skips a write that gives `pending` this `version`.
bool is_outdated_version(const Schema& schema, const PendingRow& pending, const ValueView& version);

/// Returns the stored columns on which the outcome of an operation can depend.
std::vector<ColumnId> list_input_columns(const WriteSpec& spec);

struct RowRequest {
  /// Encoded, in any order and with any duplicates.
  std::vector<std::string> keys;
  /// The columns to read besides the key.
  std::vector<ColumnId> columns;
  /// The number of buffered operations that are visible.
  OperationIndex operation_limit = 0;
  /// The latest snapshot if absent.
  std::optional<Snapshot> snapshot;
  /// A hint that the keys are new.
  bool expects_absence = false;
  /// A row with many operations may be as an earlier call saw it. Then its operations are not
  /// repeated, even if other transactions keep changing it.
  bool accepts_stale_rows = false;
  /// The subtransaction whose rollback drops the caller's checks of the result.
  SubTransactionId check_subtransaction_id = InvalidSubTransactionId;
  /// False if the client learns only whether the rows exist.
  bool reveals_values = true;
  /// For ON CONFLICT DO NOTHING, whose outcome no update of the row changes.
  bool skips_existing_rows = false;
  /// Must be kDelete if the statement may delete one of the rows.
  MarkIntent intent = MarkIntent::kNone;
  /// If set, it receives ScanResult::announced_key_bits.
  uint64_t* announced_key_bits = nullptr;
  /// If set, the stored rows are passed to StatementMarks::defer_marks.
  MarkAction deferred_mark = MarkAction::kNone;
};

/// Returns the rows by encoded key. A key with no stored row and no buffered operation is left out.
/// `read_timestamp` receives the timestamp of the stored rows, or kMaxTimestamp if none was read.
absl::flat_hash_map<std::string, PendingRow> read_pending_rows(Relation relation,
                                                               RowRequest request,
                                                               Timestamp* read_timestamp = nullptr);

/// The same for a statement that writes the rows, which also marks them. See StatementMarks.
absl::flat_hash_map<std::string, PendingRow> read_rows_for_write(Relation relation,
                                                                 RowRequest request,
                                                                 Timestamp& read_timestamp);

}  // namespace nyala
