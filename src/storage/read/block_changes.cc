#include "storage/read/block_changes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "storage/cache/page_loader.h"

namespace nyala::storage {
namespace {

/// Limits the time under the mutex. Reading a whole block costs less than this many records.
constexpr uint64_t kMaxBlockCost = 2 * kMaxBlockRows;
/// Copying this many bytes of strings counts as one record.
constexpr size_t kStringBytesPerCost = 256;

/// The first is the deletion flag, and the others are RowChanges::columns.
using ColumnList = absl::InlinedVector<const ColumnInfo*, 8>;

/// The versions of a block's changed rows at two timestamps. It refers to the block's memory, so it
/// must be used within one hold of the store's mutex.
class RowVersions {
 public:
  RowVersions(const Block& block, const ColumnList& columns, Timestamp earlier, Timestamp later)
      : block_(block), columns_(columns), timestamps_{earlier, later} {}

  /// Finds the rows that were written between the timestamps. Returns false if the block has more
  /// than max_record_count records to read.
  bool find_rows(size_t max_record_count) {
    records_.reserve(kInitialRecordCapacity);
    if (!block_.undo.collect_records(timestamps_[0], max_record_count, records_)) return false;
    undo_record_count_ = records_.size();
    if (block_.deferred != nullptr &&
        !block_.deferred->collect_records(max_record_count, records_)) {
      return false;
    }
    for (size_t version = 0; version < 2; ++version) {
      const bool exists = block_.summary.created_at <= timestamps_[version];
      row_counts_[version] = exists ? block_.summary.row_count : 0;
    }
    rows_.reserve(records_.size());
    for (const UndoRecord& record : records_) {
      if (is_append(record)) {
        for (size_t version = 0; version < 2; ++version) {
          if (record.timestamp <= timestamps_[version]) continue;
          row_counts_[version] = std::min<size_t>(row_counts_[version], record.row);
        }
      } else if (record.timestamp > timestamps_[0] && record.timestamp <= timestamps_[1]) {
        rows_.push_back(record.row);
      }
    }
    for (size_t row = row_counts_[0]; row < row_counts_[1]; ++row) rows_.push_back(row);
    std::ranges::sort(rows_);
    rows_.erase(std::ranges::unique(rows_).begin(), rows_.end());
    return true;
  }

  size_t get_cost() const { return std::max(records_.size(), rows_.size()); }
  std::span<const uint16_t> get_rows() const { return rows_; }

  /// Requires the pages of the columns.
  void read_values() {
    for (const ColumnInfo* column : columns_) {
      for (const uint16_t row : rows_) block_.slots[column->slot].page.prefetch_row(row);
    }
    values_.resize(2 * rows_.size() * columns_.size());
    for (size_t index = 0; index < rows_.size(); ++index) {
      for (size_t column = 0; column < columns_.size(); ++column) {
        get_values(index, 0)[column] = get_values(index, 1)[column] =
            block_.slots[columns_[column]->slot].page.get_value(rows_[index]);
      }
    }
    // The undo record that counts is the first after a timestamp, and the deferred record is the
    // last up to it. Both lists are newest first.
    for (const UndoRecord& record : std::span(records_).first(undo_record_count_)) {
      if (!is_append(record)) apply_record(record, true, record.timestamp > timestamps_[1]);
    }
    for (const UndoRecord& record :
         std::views::reverse(std::span(records_).subspan(undo_record_count_))) {
      if (record.timestamp > timestamps_[1]) break;
      apply_record(record, record.timestamp <= timestamps_[0], true);
    }
  }

  /// `index` refers to get_rows, and `version` is 0 for the earlier timestamp. Returns nothing if
  /// the row does not exist there, and otherwise the values after the deletion flag.
  std::optional<std::span<const ValueView>> find_version(size_t index, size_t version) {
    const std::span<const ValueView> values = get_values(index, version);
    if (rows_[index] >= row_counts_[version] || !is_null(values[0])) return std::nullopt;
    return values.subspan(1);
  }

 private:
  static constexpr size_t kInitialRecordCapacity = 16;

  /// An append is a record of its own, and its column code is 0.
  static bool is_append(const UndoRecord& record) { return record.cells.starts_with('\0'); }

  std::span<ValueView> get_values(size_t index, size_t version) {
    return {&values_[(2 * index + version) * columns_.size()], columns_.size()};
  }

  void apply_record(const UndoRecord& record, bool sets_earlier, bool sets_later) {
    const auto row = std::ranges::lower_bound(rows_, record.row);
    if (row == rows_.end() || *row != record.row) return;
    const size_t index = row - rows_.begin();
    visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      const size_t column = std::ranges::find(columns_, id, &ColumnInfo::id) - columns_.begin();
      if (column == columns_.size()) return;
      if (sets_earlier) get_values(index, 0)[column] = value;
      if (sets_later) get_values(index, 1)[column] = value;
    });
  }

  const Block& block_;
  const ColumnList& columns_;
  const std::array<Timestamp, 2> timestamps_;
  std::array<size_t, 2> row_counts_{};
  /// The undo after the earlier timestamp, and then all deferred writes.
  std::vector<UndoRecord> records_;
  size_t undo_record_count_ = 0;
  /// Ascending.
  std::vector<uint16_t> rows_;
  /// By row, version and column.
  std::vector<ValueView> values_;
};

/// Returns true if the block's undo log has every record after `timestamp`.
bool has_undo_in_memory(const StoreState& state, const Block& block, Timestamp timestamp)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (timestamp >= state.flush_time) return true;
  // A flush discards records before its horizon without saving them.
  if (timestamp < state.timestamps.map_timestamp(state.servable.horizon)) return false;
  return block.stored == nullptr || block.stored->undo_segments.empty() ||
         block.stored->undo_segments.back().last_timestamp <= timestamp;
}

// At -O1, GCC rejects a call of an always_inline function through a pointer.
bool has_same_values(std::span<const ValueView> left_row, std::span<const ValueView> right_row) {
  return std::ranges::equal(left_row, right_row, [](const ValueView& left, const ValueView& right) {
    return is_same_value(left, right);
  });
}

/// Returns the bytes of the row's strings.
size_t append_row(std::span<const ValueView> values, ColumnBatch& batch) {
  size_t string_bytes = 0;
  for (size_t column = 0; column < values.size(); ++column) {
    batch.columns[column].append_value(values[column]);
    string_bytes += get_string_size(values[column]);
  }
  ++batch.row_count;
  return string_bytes;
}

}  // namespace

Result<bool> read_block_changes(const Snapshot& snapshot, Rowset& rowset, uint32_t block_index,
                                Timestamp origin, RowChanges& changes) {
  ColumnList columns{&snapshot.layout->get_deleted_column()};
  for (const ColumnId id : changes.columns) {
    if (columns.emplace_back(snapshot.layout->find_column(id)) == nullptr) return false;
  }
  const auto [earlier, later] = std::minmax(origin, snapshot.timestamp);
  StoreState& state = *snapshot.state;
  StoreLock lock(state.mutex);
  RowsetPins pins;
  RETURN_IF_ERROR(load_rowset(state, lock, rowset, pins));
  Block& block = *rowset.blocks[block_index];
  if (!has_undo_in_memory(state, block, earlier)) return false;
  RETURN_IF_ERROR(load_pages(state, lock, block, columns));
  // A flush may have ended while the pages were loaded.
  if (!has_undo_in_memory(state, block, earlier) ||
      std::ranges::any_of(columns, [&](const ColumnInfo* column) {
        lock.assert_held(state.mutex);
        return state.is_column_released(*column);
      })) {
    return false;
  }
  if (rowset.is_inherited && block.contained_rows == nullptr) return false;

  const uint64_t max_cost = std::min(changes.max_cost, changes.cost + kMaxBlockCost);
  RowVersions versions(block, columns, earlier, later);
  if (changes.cost > max_cost || !versions.find_rows(max_cost - changes.cost)) return false;
  changes.cost += versions.get_cost();
  if (changes.cost > max_cost) return false;
  versions.read_values();
  const size_t origin_version = origin == earlier ? 0 : 1;
  for (size_t index = 0; index < versions.get_rows().size(); ++index) {
    if (rowset.is_inherited &&
        !is_bit_set(block.contained_rows->data(), versions.get_rows()[index])) {
      continue;
    }
    const auto removed = versions.find_version(index, origin_version);
    const auto added = versions.find_version(index, 1 - origin_version);
    if (removed && added && has_same_values(*removed, *added)) continue;
    if (removed) changes.cost += append_row(*removed, changes.removed_rows) / kStringBytesPerCost;
    if (added) changes.cost += append_row(*added, changes.added_rows) / kStringBytesPerCost;
    if (changes.cost > max_cost) return false;
  }
  return true;
}

}  // namespace nyala::storage
