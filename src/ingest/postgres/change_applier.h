// Converts source transactions to the staged changes of one commit.
#pragma once

#include <map>
#include <set>

#include "ingest/postgres/moved_rows.h"
#include "ingest/postgres/replication_stream.h"
#include "ingest/postgres/row_filter_check.h"

namespace nyala {

/// For one ReplicationStream. It skips the tables and columns that it was not given, since a later
/// copy supplies them, and fails at a change of a table whose known columns or key are different.
class ChangeApplier {
 public:
  /// If a message does not tell which values are a table's columns, or `source` finds that its
  /// filter excludes a row, the table's OID is added to `stale_oids`, and the call gives
  /// kUnavailable. The references must outlive the object.
  ChangeApplier(ChangeSink& sink, std::vector<TargetTable> targets, PostgresConnection& source,
                const RowFilters& filters, std::set<uint32_t>& stale_oids);

  /// Returns the number of changes. Requires that the target tables have the preceding
  /// transactions, and that the sink has no staged changes of them. With `skips_truncations`, the
  /// caller must empty the truncated tables. After a failure, the next call may start at the same
  /// transaction.
  Result<uint64_t> stage_transactions(std::span<const SourceTransaction> transactions,
                                      bool skips_truncations = false);
  Result<std::vector<const TargetTable*>> list_truncated_tables(
      std::span<const SourceTransaction> transactions);
  /// Returns the tables of the last stage_transactions.
  std::vector<TableHandle> list_written_tables() const;
  /// Must follow each commit.
  void finish_commit();

 private:
  /// From a relation message.
  struct TupleLayout {
    /// The known columns are the first of these, whatever names they had at that time.
    size_t value_count = 0;
  };

  struct TableState {
    TargetTable target;
    std::optional<RowFilterCheck> filter_check;
    TupleLayout committed_layout;
  };

  /// The state of a table within one commit.
  struct PendingTable {
    TableState* table = nullptr;
    TupleLayout layout;
    /// The number of the last message that truncates the table, from 1.
    size_t truncation_number = 0;
    MovedRows moved_rows;
  };

  /// Returns null for a table that is skipped.
  PendingTable* find_table(uint32_t oid);
  /// Calls `handle(message, number)` for each message other than those of relations.
  Result<void> visit_messages(std::span<const SourceTransaction> transactions, const auto& handle);
  Result<void> update_layout(std::string_view message);
  /// Sets row_, with only the known columns, and returns its table or null.
  Result<PendingTable*> decode_row(std::string_view message);
  /// The first pass, which finds the truncations and the moved rows.
  Result<void> inspect_message(std::string_view message, size_t number);
  Result<void> apply_message(std::string_view message, size_t number);
  Result<void> apply_row(PgoutputMessageKind kind, PendingTable& pending);
  Result<void> check_filter(TableState& table);
  Result<void> stage_buffer();

  ChangeSink& sink_;
  std::set<uint32_t>& stale_oids_;
  std::map<uint32_t, TableState> tables_;
  absl::node_hash_map<uint32_t, PendingTable> pending_tables_;
  RowMessage row_;
  ChangeBuffer changes_;
  uint64_t change_count_ = 0;
};

}  // namespace nyala
