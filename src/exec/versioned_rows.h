// What storage tells the views of a server about the history of a tablet.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/block_directory.h"

namespace nyala {

/// The rows that differ between two timestamps. An updated row is in both batches.
struct RowChanges {
  /// The indexes of one row's two versions.
  struct Update {
    uint32_t added_row = 0;
    uint32_t removed_row = 0;
  };

  /// Those of each batch.
  std::vector<ColumnId> columns;
  ColumnBatch removed_rows;
  ColumnBatch added_rows;
  /// The work so far, and its limit, in units of about one changed row. A row that has changed and
  /// changed back counts too.
  uint64_t cost = 0;
  uint64_t max_cost = 0;
  /// If set, the next two get the index in its block of each row, which ascends within a block.
  bool lists_row_indexes = false;
  std::vector<uint16_t> removed_indexes;
  std::vector<uint16_t> added_indexes;
  /// The estimated size of the rows so far, and the limit on that plus the memory that reading the
  /// next ones takes.
  size_t size_bytes = 0;
  size_t max_bytes = SIZE_MAX;
  /// The rows that were compared so far, whether or not they differ, and their limit.
  uint64_t written_row_count = 0;
  uint64_t max_row_count = UINT64_MAX;
  /// Ascending. Empty with lists_row_indexes.
  std::vector<Update> updates;
};

/// The rows of one tablet replica at any timestamp up to which its writes have been applied.
/// Thread-safe. The methods may read files. They fail with kSchemaMismatch unless the tablet has
/// `schema_version`, and with kSnapshotTooOld if it has discarded the history.
class VersionedRows {
 public:
  virtual ~VersionedRows() = default;

  /// Unique in the process.
  virtual uint64_t get_instance_id() const = 0;
  /// Appends the rows that turn the snapshot at `origin` into that at `target`, which may be the
  /// earlier one. Fails with kLimitExceeded above a limit of `changes`. An error leaves `changes`
  /// unspecified.
  virtual Result<void> read_changes(uint32_t schema_version, Timestamp origin, Timestamp target,
                                    RowChanges& changes) = 0;
  /// Returns all blocks of a snapshot. The result may outlive this object.
  virtual Result<std::unique_ptr<BlockDirectory>> open_directory(uint32_t schema_version,
                                                                 Timestamp timestamp) = 0;
};

}  // namespace nyala
