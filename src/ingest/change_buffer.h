// The changes of one commit, as few write batches as the order of each key's changes allows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "ingest/row_builder.h"
#include "interchange/arrow/write_splitting.h"

namespace nyala {

/// `rows` must begin with the primary key of `table`.
std::string encode_key(const ColumnBatch& rows, const Table& table, size_t row);

struct ChangeGroup {
  /// Returns nothing unless the changes have the table's version column.
  std::optional<int64_t> find_version(size_t row) const;

  TableHandle table;
  WriteBatch batch;
  bool requires_existing_rows = false;
  /// For each row, the argument of add_row.
  std::vector<uint32_t> source_indexes;
  /// For each column of the batch, its index in RowBuilder::get_schema.
  std::vector<size_t> column_indexes;
};

/// The changes of one key apply in the order of the add_row calls, whatever their kinds and
/// columns. Not thread-safe.
class ChangeBuffer {
 public:
  /// Copies the current row of `row`. An error leaves the buffer unchanged, and means that the
  /// table cannot take the row.
  Result<void> add_row(RowBuilder& row, uint32_t source_index = 0);
  /// The rows of `later_changes` apply after the present ones.
  void append_changes(ChangeBuffer later_changes);
  void clear_rows() { *this = {}; }

  /// In the order in which they apply.
  std::span<const ChangeGroup> get_groups() const { return groups_; }
  size_t get_row_count() const { return row_count_; }
  /// An estimate.
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  std::vector<ChangeGroup> groups_;
  /// For each version of a table and each RowBuilder::shape_.
  absl::flat_hash_map<const Table*, absl::flat_hash_map<std::string, RowGrouper::GroupList>>
      groups_by_shape_;
  RowGrouper grouper_;
  /// The indexes of grouper_ start after these groups, which take no further rows.
  size_t closed_group_count_ = 0;
  size_t row_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace nyala
