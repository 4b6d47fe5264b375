// The previous values of a block's cells, in timestamp order.
//
// A record is a sequence of cells, each a column code and a value, followed by a fixed trailer.
// The trailer lets a reader walk back from the newest record, which is all that a fresh scan needs.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/value_codec.h"
#include "common/ids.h"
#include "storage/cache/memory_account.h"
#include "storage/format/bitmap.h"
#include "storage/format/column_layout.h"

namespace nyala::storage {

/// The column of a record that says that the record's row, and those after it, did not exist.
inline constexpr ColumnId kAppendColumnId{0xfffffffd};

/// Builds one record at a time.
class UndoRecordBuilder {
 public:
  [[gnu::always_inline]] void add_cell(ColumnId column, const ValueView& previous_value) {
    const auto* bytes = std::get_if<std::string_view>(&previous_value);
    char* output = reserve_bytes(kMaxCellOverheadBytes + (bytes != nullptr ? bytes->size() : 0));
    uint32_t code = column.value - kAppendColumnId.value;
    for (; code >= 0x80; code >>= 7) *output++ = static_cast<char>(code | 0x80);
    *output++ = static_cast<char>(code);
    output = std::visit([=](auto value) { return value_codec::encode_value(output, value); },
                        previous_value);
    size_ = output - buffer_.data();
  }
  bool has_cells() const { return size_ != 0; }
  /// Returns the cells without a trailer. They are valid until the next call.
  std::string_view take_cells() { return {buffer_.data(), std::exchange(size_, 0)}; }
  /// Returns the record, which is valid until the next call.
  std::string_view finish_record(Timestamp timestamp, size_t row);
  /// Frees the memory that a record with long strings has left. Requires !has_cells().
  void release_large_buffer() {
    if (buffer_.size() > kMaxSpareBytes) std::string().swap(buffer_);
  }

 private:
  static constexpr size_t kMaxSpareBytes = 256 << 10;
  static constexpr size_t kMaxCellOverheadBytes = 5 + value_codec::kMaxFixedBytes;

  char* reserve_bytes(size_t size) {
    if (size_ + size > buffer_.size()) {
      buffer_.resize(size_ + size + std::min(size_ + size, kMaxSpareBytes));
    }
    return buffer_.data() + size_;
  }

  std::string buffer_;
  size_t size_ = 0;
};

/// Calls `visit(ColumnId, const ValueView&)` for each of a record's `cells`. Returns false if they
/// are malformed.
template <class Visit>
[[gnu::always_inline]] inline bool visit_cells(std::string_view cells, Visit visit) {
  ByteReader reader(cells);
  ValueView value;
  while (!reader.is_at_end()) {
    const ColumnId id = kAppendColumnId + static_cast<uint32_t>(reader.read_varint());
    value_codec::decode_value(reader, value);
    visit(id, value);
  }
  return !reader.has_failed();
}

/// Whole records. The bytes never change.
struct UndoChunk {
  SharedBytes records;
  Timestamp first_timestamp;
};

struct UndoRecord {
  Timestamp timestamp;
  uint16_t row = 0;
  std::string_view cells;
};

/// The records of one block that no flush has saved yet. Not thread-safe.
class UndoLog {
 public:
  explicit UndoLog(MemoryAccount& account) : charge_(account) {}

  void append_record(std::string_view record, Timestamp timestamp);
  [[gnu::always_inline]] void prefetch_end() const { __builtin_prefetch(end_); }
  [[gnu::always_inline]] void prefetch_last_record() const {
    if (end_ != nullptr) __builtin_prefetch(end_ - 1);
    __builtin_prefetch(buffers_.data() + buffers_.size());
  }
  /// Appends to `chunks` those that hold a record above `timestamp`, oldest first.
  void collect_chunks(Timestamp timestamp, std::vector<UndoChunk>& chunks) const;
  /// Discards the records at or before `timestamp`.
  void discard_through(Timestamp timestamp);

  /// Calls `visit(cells)` for the records of `row`, newest first, until it returns true.
  void visit_row_backward(size_t row, absl::FunctionRef<bool(std::string_view)> visit) const;
  /// Appends the records above `timestamp` to `records`, newest first. They are valid until
  /// discard_through. Returns false, and stops, if `records` would exceed max_count elements.
  bool collect_records(Timestamp timestamp, size_t max_count,
                       std::vector<UndoRecord>& records) const;

  size_t get_size_bytes() const { return charge_.get_bytes(); }
  bool is_empty() const { return buffers_.empty(); }
  /// That of the last record that was appended, even if it has been discarded.
  Timestamp get_last_timestamp() const { return last_timestamp_; }
  /// Changes with each call of append_record or discard_through.
  uint64_t get_version() const { return version_; }

 private:
  struct Buffer {
    std::shared_ptr<char[]> allocation;
    size_t capacity = 0;
    const char* begin = nullptr;
    Timestamp first_timestamp;
    // For the last buffer, end_ and last_timestamp_ replace these.
    const char* end = nullptr;
    Timestamp last_timestamp;
  };

  void add_buffer(size_t min_capacity, Timestamp first_timestamp);
  void update_last_buffer();

  char* end_ = nullptr;
  size_t free_size_ = 0;
  Timestamp last_timestamp_;
  uint64_t version_ = 0;
  std::vector<Buffer> buffers_;
  MemoryCharge charge_;
};

/// Replaces `output` with the records above `timestamp`, oldest first, and returns the size of the
/// records before them. Errors: kCorruption.
Result<size_t> split_records(std::string_view records, Timestamp timestamp,
                             std::vector<UndoRecord>& output);

/// Returns a result of split_records with its trailer.
std::string_view get_encoded_record(const UndoRecord& record);

/// Requires well-formed, non-empty `records`.
Timestamp get_last_timestamp(std::string_view records);

/// For each cell that a sequence of records changes, its value before the first change.
class RevertSet {
 public:
  struct Cell {
    ValueView value;
    uint16_t row = 0;
  };

  /// `layout` must outlive the set. Cells of other columns are ignored.
  explicit RevertSet(const ColumnLayout& layout) : layout_(layout) {}

  /// Requires timestamp order, but records may be repeated. If `first_changes` is not null, the
  /// cells that the set did not have yet are added to it too. Errors: kCorruption.
  Result<void> add_record(const UndoRecord& record, UndoRecordBuilder* first_changes = nullptr);
  /// Also selects every column.
  void clear_cells();
  /// Makes add_record ignore the other columns, which is several times faster.
  void select_columns(std::span<const ColumnInfo* const> columns);
  bool is_selected(const ColumnInfo& column) const { return find_column(column.id) != nullptr; }

  std::span<const Cell> get_cells(const ColumnInfo& column) const;
  /// Returns the rows that have a cell, ascending.
  std::vector<uint16_t> get_rows() const;
  /// Returns the row count before the first append, or kMaxBlockRows if there was none.
  size_t get_row_limit() const { return row_limit_; }

 private:
  struct ColumnCells {
    RowBitmap has_row{};
    std::vector<Cell> cells;
  };

  bool add_cell(const ColumnInfo& column, uint16_t row, ValueView value);
  /// Returns nullptr unless the column is selected.
  const ColumnInfo* find_column(ColumnId id) const;
  /// Returns true if there is a selection, and `row` has a cell in each of its columns.
  bool is_row_complete(size_t row);

  const ColumnLayout& layout_;
  std::optional<absl::InlinedVector<const ColumnInfo*, 8>> selection_;
  /// With a selection: some of the rows that is_row_complete is true for. Allocated on first use.
  std::unique_ptr<RowBitmap> complete_rows_;
  size_t row_limit_ = kMaxBlockRows;
  /// By slot. Allocated on first use.
  std::vector<std::unique_ptr<ColumnCells>> columns_;
  std::vector<ColumnCells*> used_columns_;
  StringArena strings_;
};

}  // namespace nyala::storage
