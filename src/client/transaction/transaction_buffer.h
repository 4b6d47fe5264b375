// The rows of one transaction, encoded for each of its tablets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "client/transaction.h"
#include "client/write/submission.h"
#include "protocol/read_write_set.h"
#include "protocol/transaction_protocol.h"

namespace nyala::client_internal {

struct Context;

struct BufferedTablet {
  RemoteTablet* tablet = nullptr;
  /// The lowest under which its rows were checked.
  uint32_t schema_version = 0;
  /// OperationGroups that are not staged yet.
  std::deque<std::string> chunks;
  uint32_t staged_chunk_count = 0;
  StagedSummary staged_summary;
  bool has_checked_rows = false;
  bool is_removed = false;
  /// It takes part even without rows.
  bool is_listed = false;
  /// The transaction has DDL.
  bool is_locked = false;
  Timestamp unchanged_since = kMaxTimestamp;
  /// The transaction's row numbers, while there are at most kMaxReportedRowCount.
  std::vector<uint32_t> row_indexes;

  /// True if the tablet's vote locks all of its keys, or an interval of them.
  bool locks_all_keys() const {
    return is_locked || is_removed || (has_checked_rows && staged_chunk_count != 0);
  }
  /// Requires at most one chunk.
  SharedBytes get_last_chunk() const;
  /// Returns the ReadWriteSet to reserve for another attempt, which with `keeps_rows` has the same
  /// rows. Requires at most one chunk.
  std::string encode_read_write_set(bool reserves_all_keys, bool keeps_rows,
                                    bool shares_keys) const;
};

class TransactionBuffer {
 public:
  explicit TransactionBuffer(Context& context) : context_(context) {}

  /// See Transaction.
  Result<void> add_writes(const TableHandle& table, const WriteBatch& batch,
                          OutcomeSet allowed_outcomes);
  void remove_tablets(const TableHandle& table);
  void lock_tablets(const TableHandle& table, Timestamp unchanged_since);
  void clear_rows();

  std::vector<TableHandle> list_tables() const;
  /// Checks the rows against the newest known SQL rules of their tables, and moves those of a
  /// truncated table or a replaced range to its new tablets. Returns false if that changes nothing.
  Result<bool> adopt_newest_routes();

  /// Divides the rows of each tablet that has several successors among those. Returns false if
  /// there is none. Requires that no attempt is undecided.
  bool divide_tablets();
  /// True if divide_tablets would return true.
  bool has_divisible_tablet() const;
  /// Makes the increments lock their keys, so that their votes are exact.
  void disable_commutation();
  /// See CommitOptions::returned_columns.
  Result<void> set_returned_columns(std::span<const ColumnId> columns);
  /// Records that the first chunk of a tablet has been staged.
  void mark_chunk_staged(BufferedTablet& tablet);
  std::vector<BufferedTablet>& get_tablets() { return tablets_; }
  TabletSet make_tablet_set() const;
  TabletSet make_tablet_set(std::span<const uint32_t> positions) const;
  /// Returns the ParticipantList of the first `count` tablets.
  SharedBytes encode_participants(size_t count) const;

  size_t get_tablet_count() const { return tablets_.size(); }
  uint64_t get_row_count() const { return row_count_; }
  size_t get_buffered_bytes() const { return buffered_bytes_; }
  bool has_mark_request() const { return has_mark_request_; }
  /// True if a row that is not applied can be part of a commit.
  bool may_skip_rows() const { return may_skip_rows_; }
  bool has_commuting_rows() const { return has_commuting_rows_; }
  bool has_staged_chunks() const { return total_bytes_ != buffered_bytes_; }
  /// True if the buffered rows do not fit the prepare entries, or should not be sent repeatedly.
  bool has_chunks_to_stage() const;

 private:
  BufferedTablet& find_or_add_tablet(const RoutesHandle& routes, RemoteTablet& tablet);
  TabletId get_position_key(const RemoteTablet& tablet) const;
  /// Returns the tablet whose successors should get the rows of `buffered`, or null.
  const RemoteTablet* find_divided_tablet(const BufferedTablet& buffered) const;
  /// Appends `buffered`, or the parts into which it is divided, to tablets_.
  void add_divided_tablets(BufferedTablet buffered);
  /// Routes the unstaged rows of each table with a dropped range again. Returns false if there is
  /// no such table. An error changes nothing.
  Result<bool> replace_dropped_ranges();
  /// Requires that the newest routes cover the rows of `buffered`, which is not in tablets_.
  void route_rows_again(const BufferedTablet& buffered);
  /// The caller appends the group's rows to BufferedTablet::row_indexes.
  void add_group(BufferedTablet& tablet, const OperationGroup& group);
  /// Calls `update_group` for each group that is not staged, and encodes the result.
  void update_groups(const std::function<void(OperationGroup&)>& update_group);
  /// Calls `update_tablet` for each tablet that `table` lists, after adding it if necessary.
  void update_tablets(const TableHandle& table,
                      const std::function<void(BufferedTablet&)>& update_tablet);

  Context& context_;
  SubmissionEncoder encoder_;
  std::vector<RoutesHandle> owners_;
  std::vector<BufferedTablet> tablets_;
  absl::flat_hash_map<TabletId, uint32_t> positions_;
  /// The distinct specs of each table. Empty with ClientOptions::ignores_sql_rules.
  std::map<TableId, std::vector<WriteSpec>> checked_specs_;
  std::map<TableId, std::vector<WrittenDefinition>> definitions_;
  uint32_t batch_count_ = 0;
  bool has_mark_request_ = false;
  bool may_skip_rows_ = false;
  bool has_commuting_rows_ = false;
  /// The Router::get_division_count at the last divide_tablets.
  uint64_t division_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t total_bytes_ = 0;
  size_t buffered_bytes_ = 0;
};

}  // namespace nyala::client_internal
