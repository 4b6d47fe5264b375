// Writes to a block that have not been applied to its pages. See journal/design/deferred-writes.md.
#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <vector>

#include "storage/history/undo_log.h"

namespace nyala::storage {

/// The new values of cells that no flush has saved, as records in the format of undo. Appending one
/// reads no page, and pins no page or metadata. Not thread-safe.
///
/// Invariants of the block that owns it: its SavedWrites precede these records, its pages have the
/// values before the first record of both, and its undo is older than that record.
class DeferredWrites {
 public:
  /// The records refer to the columns of `layout`.
  DeferredWrites(MemoryAccount& account, std::shared_ptr<const ColumnLayout> layout)
      : log_(account), layout_(std::move(layout)), own_charge_(account) {
    own_charge_.set_bytes(get_allocation_size(sizeof(DeferredWrites)));
  }

  /// Takes the cells of `builder`.
  void append_record(UndoRecordBuilder& builder, Timestamp timestamp, size_t row);
  /// See discard_writes_through.
  void discard_through(Timestamp timestamp);

  /// Makes the next write apply the records instead of adding one.
  void mark_full() { is_full_ = true; }
  bool is_full() const { return is_full_ || get_size_bytes() >= kMaxSizeBytes; }
  size_t get_size_bytes() const { return log_.get_size_bytes(); }

  /// Returns the latest value that a record gives the cell. It is valid until discard_through.
  std::optional<ValueView> find_value(ColumnId column, size_t row) const;
  /// Returns every record. The result stays valid whatever happens to this object.
  std::vector<UndoChunk> collect_chunks() const;
  /// Appends every record, as UndoLog::collect_records does.
  bool collect_records(size_t max_count, std::vector<UndoRecord>& records) const {
    return log_.collect_records({}, max_count, records);
  }

  /// Calls `visit(column, value, timestamp)` for each cell, oldest first.
  void visit_all_cells(
      absl::FunctionRef<void(const ColumnInfo&, const ValueView&, Timestamp)> visit) const;

  const std::shared_ptr<const ColumnLayout>& get_layout() const { return layout_; }
  size_t get_record_count() const { return record_count_; }
  /// These two require a record.
  Timestamp get_first_timestamp() const { return first_timestamp_; }
  Timestamp get_last_timestamp() const { return log_.get_last_timestamp(); }

 private:
  static constexpr size_t kRowFilterBits = 1024;
  /// A flush, a scan or a write applies all records at once, to a private copy of the pages.
  static constexpr size_t kMaxSizeBytes = 2 << 20;

  void count_record(Timestamp timestamp, size_t row);

  UndoLog log_;
  std::shared_ptr<const ColumnLayout> layout_;
  size_t record_count_ = 0;
  bool is_full_ = false;
  Timestamp first_timestamp_;
  /// The rows of the records, modulo its size.
  std::bitset<kRowFilterBits> row_filter_;
  /// With scattered writes, this object is larger than its records.
  MemoryCharge own_charge_;
};

/// Discards the records of `writes` at or before `timestamp`, and makes it null if none remains.
void discard_writes_through(std::unique_ptr<DeferredWrites>& writes, Timestamp timestamp);

/// Returns the records of `chunks` in (after, through], oldest first. They refer to `chunks`, which
/// must be well-formed.
std::vector<UndoRecord> split_chunks(std::span<const UndoChunk> chunks, Timestamp after,
                                     Timestamp through);

}  // namespace nyala::storage
