#include "storage/read/block_changes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "storage/cache/page_loader.h"
#include "storage/index/key_lookup.h"
#include "storage/read/block_reader.h"

namespace nyala::storage {
namespace {

/// Limits the time under the mutex. Reading a whole block costs less than this many records.
constexpr size_t kMaxBlockRecordCount = 2 * kMaxBlockRows;
/// Each of these counts as one unit of RowChanges::cost.
constexpr size_t kStringBytesPerCost = 256;
constexpr size_t kRecordsPerCost = 16;
/// To read a page from its file and decode it.
constexpr uint64_t kCostPerAbsentPage = 64;
/// The same on a server whose data exceeds its cache, where each such read waits for the disk.
constexpr uint64_t kCostPerColdPage = 1024;
/// The mutex is released after about this many units.
constexpr uint64_t kCostPerLock = 256;

/// The first is the deletion flag, and the others are RowChanges::columns.
using ColumnList = absl::InlinedVector<const ColumnInfo*, 16>;

/// The versions of a block's changed rows at two timestamps. They refer to the block's memory, so
/// they must be used within one hold of the store's mutex.
class RowVersions {
 public:
  explicit RowVersions(const ColumnList& columns) : columns_(columns) {}

  /// Finds the rows that were written between the timestamps. Returns false if the block has more
  /// than kMaxBlockRecordCount records to read.
  bool find_rows(const Block& block, std::array<Timestamp, 2> timestamps) {
    timestamps_ = timestamps;
    rows_.clear();
    records_.clear();
    records_.reserve(kInitialRecordCapacity);
    if (!block.undo.collect_records(timestamps_[0], kMaxBlockRecordCount, records_)) return false;
    undo_record_count_ = records_.size();
    if (block.deferred != nullptr &&
        !block.deferred->collect_records(kMaxBlockRecordCount, records_)) {
      return false;
    }
    for (size_t version = 0; version < 2; ++version) {
      const bool exists = block.summary.created_at <= timestamps_[version];
      row_counts_[version] = exists ? block.summary.row_count : 0;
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

  size_t get_cost() const { return rows_.size() + records_.size() / kRecordsPerCost; }
  std::span<const uint16_t> get_rows() const { return rows_; }

  /// Requires the pages of the columns.
  void read_values(const Block& block) {
    for (const ColumnInfo* column : columns_) {
      for (const uint16_t row : rows_) block.slots[column->slot].page.prefetch_row(row);
    }
    values_.resize(2 * rows_.size() * columns_.size());
    for (size_t index = 0; index < rows_.size(); ++index) {
      for (size_t column = 0; column < columns_.size(); ++column) {
        get_values(index, 0)[column] = get_values(index, 1)[column] =
            block.slots[columns_[column]->slot].page.get_value(rows_[index]);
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

  const ColumnList& columns_;
  std::array<Timestamp, 2> timestamps_;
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
  return block.stored == nullptr || block.stored->undo_segments.empty() ||
         block.stored->undo_segments.back().last_timestamp <= timestamp;
}

// At -O1, GCC rejects a call of an always_inline function through a pointer.
bool has_same_values(std::span<const ValueView> left_row, std::span<const ValueView> right_row) {
  return std::ranges::equal(left_row, right_row, [](const ValueView& left, const ValueView& right) {
    return is_same_value(left, right);
  });
}

size_t count_string_bytes(std::span<const ValueView> values) {
  size_t string_bytes = 0;
  for (const ValueView& value : values) string_bytes += get_string_size(value);
  return string_bytes;
}

void append_row(std::span<const ValueView> values, ColumnBatch& batch) {
  for (size_t column = 0; column < values.size(); ++column) {
    batch.columns[column].append_value(values[column]);
  }
  ++batch.row_count;
}

/// Reads the changes of one store, under its mutex.
class ChangeReader {
 public:
  /// The timestamps are store timestamps.
  ChangeReader(StoreState& state, StoreLock& lock, Timestamp origin, Timestamp target,
               RowChanges& changes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex)
      : state_(state),
        lock_(lock),
        layout_(state.layout),
        timestamps_{std::min(origin, target), std::max(origin, target)},
        is_forward_(origin < target),
        changes_(changes),
        unlock_cost_(changes.cost + kCostPerLock) {
    columns_.push_back(&layout_->get_deleted_column());
    for (const ColumnId id : changes.columns) {
      columns_.push_back(layout_->find_column(id));
      NYALA_CHECK(columns_.back() != nullptr, "column_id={}", id);
    }
  }

  /// The inputs of a merge have the changes up to its timestamp, and the outputs have the later
  /// ones.
  Result<void> read_rowset(Rowset& rowset) {
    lock_.assert_held(state_.mutex);
    if (rowset.created_at > timestamps_[1] || rowset.retired_at <= timestamps_[0] ||
        (!rowset.is_loaded() && !may_have_changes(rowset, 0))) {
      return {};
    }
    RowsetPins pins;
    RETURN_IF_ERROR(load_rowset(state_, lock_, rowset, pins));
    const auto block_indexes = rowset.statistics.find_changed_blocks(timestamps_[0]);
    for (const uint32_t index : block_indexes) prefetch_block(*rowset.blocks[index]);
    for (const uint32_t index : block_indexes) {
      RETURN_IF_ERROR(read_block(rowset, index));
      if (changes_.cost < unlock_cost_) continue;
      unlock_cost_ = changes_.cost + kCostPerLock;
      run_unlocked(lock_, [] {});
    }
    return {};
  }

  /// Requires a pinned rowset.
  Result<void> read_block(Rowset& rowset, uint32_t index) {
    lock_.assert_held(state_.mutex);
    if (!may_have_changes(rowset, index)) return {};
    Block& block = *rowset.blocks[index];
    contained_rows_.reset();
    if (rowset.is_inherited) {
      RETURN_IF_ERROR(load_contained_rows(state_, lock_, *layout_, block));
      contained_rows_ = *block.contained_rows;
    }
    ASSIGN_OR_RETURN(const bool is_read, try_read_records(block));
    return is_read ? Result<void>() : compare_pages(block);
  }

 private:
  /// Nothing if the row does not exist.
  using RowVersion = std::optional<std::span<const ValueView>>;

  /// Writes to other columns do not count. A rowset that is not loaded has one version for all
  /// blocks.
  bool may_have_changes(Rowset& rowset, uint32_t block_index) const {
    BlockVersion version;
    rowset.statistics.read_versions({0, block_index, block_index + 1}, columns_, {&version, 1});
    return version.changed_at > timestamps_[0];
  }

  void prefetch_block(const Block& block) const {
    block.undo.prefetch_last_record();
    if (!block.has_slots()) return;
    for (const ColumnInfo* column : columns_) __builtin_prefetch(&block.slots[column->slot]);
  }

  /// Returns false, having added no row, if the records are too many or not all in memory.
  Result<bool> try_read_records(Block& block) {
    lock_.assert_held(state_.mutex);
    const auto is_absent = [&](const ColumnInfo* column) { return !block.has_page(column->slot); };
    const uint64_t page_cost =
        state_.context.exceeds_cache() ? kCostPerColdPage : kCostPerAbsentPage;
    RETURN_IF_ERROR(add_cost(page_cost * std::ranges::count_if(columns_, is_absent)));
    RETURN_IF_ERROR(load_pages(state_, lock_, block, columns_));
    if (!has_undo_in_memory(state_, block, timestamps_[0]) ||
        block.get_last_saved_write_time() > timestamps_[0] ||
        !versions_.find_rows(block, timestamps_) ||
        (block.saved_writes != nullptr &&
         std::ranges::any_of(versions_.get_rows(),
                             [&](size_t row) { return block.has_saved_write(row); }))) {
      return false;
    }
    RETURN_IF_ERROR(count_written_rows(versions_.get_rows().size()));
    RETURN_IF_ERROR(add_cost(versions_.get_cost()));
    RETURN_IF_ERROR(
        check_size(2 * versions_.get_rows().size() * columns_.size() * sizeof(ValueView)));
    versions_.read_values(block);
    for (size_t index = 0; index < versions_.get_rows().size(); ++index) {
      RETURN_IF_ERROR(add_change(versions_.get_rows()[index], versions_.find_version(index, 0),
                                 versions_.find_version(index, 1)));
    }
    return true;
  }

  /// Reads the block at both timestamps, as two scans would.
  Result<void> compare_pages(Block& block) {
    BlockReader history(state_, *layout_, timestamps_[0]);
    std::array<BlockReader, 2> readers{BlockReader(state_, *layout_, timestamps_[0]),
                                       BlockReader(state_, *layout_, timestamps_[1])};
    std::array<size_t, 2> row_counts{};
    RETURN_IF_ERROR(history.open_block(lock_, block));
    for (size_t version = 0; version < 2; ++version) {
      ASSIGN_OR_RETURN(row_counts[version], readers[version].open_block(lock_, block));
    }
    return run_unlocked(lock_, [&]() -> Result<void> {
      ASSIGN_OR_RETURN(const RevertSet* reverts, history.read_changes());
      std::vector<uint16_t> rows = reverts->get_rows();
      std::erase_if(rows, [&](uint16_t row) { return row >= row_counts[0]; });
      for (size_t row = row_counts[0]; row < row_counts[1]; ++row) rows.push_back(row);
      RETURN_IF_ERROR(count_written_rows(rows.size()));
      RETURN_IF_ERROR(add_cost(rows.size() + row_counts[1] / kRecordsPerCost));
      RETURN_IF_ERROR(
          check_size((row_counts[0] + row_counts[1]) * columns_.size() * sizeof(int64_t)));
      std::array<std::vector<Page>, 2> pages;
      for (size_t version = 0; version < 2; ++version) {
        if (row_counts[version] == 0) continue;
        for (const ColumnInfo* column : columns_) {
          ASSIGN_OR_RETURN(pages[version].emplace_back(), readers[version].read_page(*column));
        }
      }
      std::array<std::vector<ValueView>, 2> values;
      const auto read_version = [&](size_t row, size_t version) -> RowVersion {
        if (row >= row_counts[version] || !pages[version][0].is_null(row)) return std::nullopt;
        values[version].clear();
        for (const Page& page : pages[version]) values[version].push_back(page.get_value(row));
        return std::span(values[version]).subspan(1);
      };
      for (const uint16_t row : rows) {
        RETURN_IF_ERROR(add_change(row, read_version(row, 0), read_version(row, 1)));
      }
      return {};
    });
  }

  Result<void> add_change(size_t row, RowVersion earlier, RowVersion later) {
    if (contained_rows_ && !is_bit_set(contained_rows_->data(), row)) return {};
    if (earlier && later && has_same_values(*earlier, *later)) return {};
    const RowVersion removed = is_forward_ ? earlier : later;
    const RowVersion added = is_forward_ ? later : earlier;
    size_t string_bytes = 0;
    for (const RowVersion& version : {removed, added}) {
      if (!version) continue;
      string_bytes += count_string_bytes(*version);
      changes_.size_bytes += version->size() * sizeof(int64_t);
    }
    changes_.size_bytes += string_bytes;
    RETURN_IF_ERROR(check_size(0));
    if (added && removed && !changes_.lists_row_indexes) {
      changes_.updates.emplace_back(changes_.added_rows.row_count, changes_.removed_rows.row_count);
    }
    if (removed) append_row(*removed, changes_.removed_rows);
    if (added) append_row(*added, changes_.added_rows);
    if (changes_.lists_row_indexes) {
      if (removed) changes_.removed_indexes.push_back(row);
      if (added) changes_.added_indexes.push_back(row);
    }
    return add_cost(string_bytes / kStringBytesPerCost);
  }

  /// Checks that the changes and `scratch_bytes` are within RowChanges::max_bytes.
  Result<void> check_size(size_t scratch_bytes) const {
    const size_t size_bytes = changes_.size_bytes + scratch_bytes;
    if (size_bytes <= changes_.max_bytes) return {};
    return make_error(ErrorCode::kLimitExceeded, "read_changes: size_bytes={} exceeds max_bytes={}",
                      size_bytes, changes_.max_bytes);
  }

  Result<void> count_written_rows(size_t row_count) {
    changes_.written_row_count += row_count;
    if (changes_.written_row_count <= changes_.max_row_count) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      "read_changes: written_row_count={} exceeds max_row_count={}",
                      changes_.written_row_count, changes_.max_row_count);
  }

  Result<void> add_cost(uint64_t cost) {
    changes_.cost += cost;
    if (changes_.cost <= changes_.max_cost) return {};
    return make_error(ErrorCode::kLimitExceeded, "read_changes: cost={} exceeds max_cost={}",
                      changes_.cost, changes_.max_cost);
  }

  StoreState& state_;
  StoreLock& lock_;
  const std::shared_ptr<const ColumnLayout> layout_;
  /// The earlier and the later one.
  const std::array<Timestamp, 2> timestamps_;
  const bool is_forward_;
  RowChanges& changes_;
  /// The cost from which the mutex is next released.
  uint64_t unlock_cost_;
  ColumnList columns_;
  RowVersions versions_{columns_};
  /// Of the current block, if it is inherited.
  std::optional<RowBitmap> contained_rows_;
};

Result<void> check_history(const StoreState& state, Timestamp timestamp)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  const Timestamp horizon = std::max(state.servable.horizon, state.last_rowset_discard_time);
  if (timestamp >= horizon) return {};
  return make_error(ErrorCode::kSnapshotTooOld, "read_changes: timestamp={} is below horizon={}",
                    timestamp, horizon);
}

}  // namespace

Result<void> read_row_changes(StoreState& state, StoreLock& lock, Timestamp origin,
                              Timestamp target, RowChanges& changes) {
  const Timestamp first_timestamp = std::min(origin, target);
  if (origin == target || first_timestamp >= state.get_write_time_bound()) return {};
  RETURN_IF_ERROR(check_history(state, first_timestamp));
  const ColumnLayout* const layout = state.layout.get();
  // A merge that ends meanwhile retires its inputs after every write up to `later`.
  const std::shared_ptr<const RowsetVersion> live = state.live;
  const RowsetList retired = first_timestamp < state.last_merge_time ? state.retired : RowsetList();
  ChangeReader reader(state, lock, state.timestamps.map_timestamp(origin),
                      state.timestamps.map_timestamp(target), changes);
  for (const RowsetList* rowsets : {&live->get_rowsets(), &retired}) {
    for (const auto& rowset : *rowsets) RETURN_IF_ERROR(reader.read_rowset(*rowset));
  }
  // A flush that began meanwhile may have discarded undo or a dropped column.
  if (state.layout.get() != layout) {
    return make_error(ErrorCode::kSchemaMismatch, "read_changes: the schema has changed");
  }
  return check_history(state, first_timestamp);
}

Result<void> read_block_changes(const Snapshot& snapshot, Rowset& rowset, size_t block_index,
                                Timestamp origin, RowChanges& changes) {
  StoreState& state = *snapshot.state;
  StoreLock lock(state.mutex);
  const auto check_store = [&]() -> Result<void> {
    lock.assert_held(state.mutex);
    if (state.layout == snapshot.layout &&
        origin >= state.timestamps.map_timestamp(state.servable.horizon)) {
      return {};
    }
    return make_error(ErrorCode::kSnapshotTooOld,
                      "read_block_changes: the schema or the history of origin={} is gone", origin);
  };
  RowsetPins pins;
  RETURN_IF_ERROR(load_rowset(state, lock, rowset, pins));
  RETURN_IF_ERROR(check_store());
  RETURN_IF_ERROR(ChangeReader(state, lock, origin, snapshot.timestamp, changes)
                      .read_block(rowset, block_index));
  // A flush that began meanwhile may have discarded undo or a dropped column.
  return check_store();
}

}  // namespace nyala::storage
