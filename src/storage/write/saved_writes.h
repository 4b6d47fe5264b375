// Finds and reads the deferred writes that a rowset's write runs have.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/cache/stored_rowset.h"
#include "storage/history/undo_log.h"
#include "storage/unique_id.h"

namespace nyala::storage {

class SharedContext;

/// The indexes of all runs of a rowset, by block. It is cached with the rowset's directory.
/// Immutable.
class SavedWrites {
 public:
  /// The first `kept_count` runs of `rowset` are those of `previous`, which may be null if that is
  /// 0. `added` are the indexes of the others. `layout` has every column of the records.
  SavedWrites(MemoryAccount& account, std::shared_ptr<const StoredRowset> rowset,
              std::shared_ptr<const ColumnLayout> layout, const SavedWrites* previous,
              size_t kept_count, std::span<const RunIndex> added);

  /// Returns null if `rowset` has no run. Blocks. Errors: kCorruption, kIoError.
  static Result<std::shared_ptr<const SavedWrites>> read_indexes(
      SharedContext& context, MemoryAccount& account, std::shared_ptr<const StoredRowset> rowset,
      std::shared_ptr<const ColumnLayout> layout);

  size_t get_block_count() const { return blocks_.size() - 1; }
  size_t get_record_count(size_t block_index) const { return get_rows(block_index).size(); }
  /// Returns 0 if the block has no record.
  Timestamp get_last_timestamp(size_t block_index) const {
    return blocks_[block_index].last_timestamp;
  }
  bool has_row(size_t block_index, size_t row) const;
  /// Returns true if a record sets the row's deletion flag.
  bool has_deletion_flag(size_t block_index, size_t row) const;
  /// Returns the columns that the records of any block set.
  std::span<const StoredRowset::Column> get_columns() const { return rowset_->run_columns; }
  const ColumnLayout& get_layout() const { return *layout_; }
  /// Appends the sections of a block, oldest first. With `row`, only those that have it.
  void collect_sections(size_t block_index, std::optional<size_t> row,
                        std::vector<Extent>& extents) const;

  const uint64_t id = allocate_unique_id();

 private:
  struct BlockEntry {
    /// Into sections_ and rows_.
    uint32_t first_section = 0;
    uint32_t first_row = 0;
    Timestamp last_timestamp;
  };
  struct Section {
    SectionLocation location;
    uint32_t run_index : 8 = 0;
    uint32_t record_count : 24 = 0;
  };

  std::span<const Section> get_sections(size_t block_index) const {
    return {sections_.data() + blocks_[block_index].first_section,
            sections_.data() + blocks_[block_index + 1].first_section};
  }
  std::span<const uint16_t> get_rows(size_t block_index) const {
    return {rows_.data() + blocks_[block_index].first_row,
            rows_.data() + blocks_[block_index + 1].first_row};
  }
  void add_section(size_t run_index, SectionLocation location, std::span<const uint16_t> rows);

  const std::shared_ptr<const StoredRowset> rowset_;
  const std::shared_ptr<const ColumnLayout> layout_;
  /// By block, and one element more.
  std::vector<BlockEntry> blocks_;
  /// These two are sorted by block, and then by time.
  std::vector<Section> sections_;
  std::vector<uint16_t> rows_;
  MemoryCharge charge_;
};

/// The saved records of one block, as of one hold of the store's mutex.
struct SavedBlockWrites {
  explicit operator bool() const { return writes != nullptr; }

  std::shared_ptr<const SavedWrites> writes;
  uint32_t block_index = 0;
  uint32_t row_count = 0;
};

/// From the second whole block of a rowset on, it reads ahead. Not thread-safe.
class SavedWriteReader {
 public:
  explicit SavedWriteReader(SharedContext& context);

  /// Reads the leading `sections` in one batch, for the next calls. Blocks. Errors: those of
  /// Extent.
  Result<void> load_sections(std::span<const Extent> sections);
  /// Returns the block's records, which are well-formed and refer only to its rows and to the
  /// layout of the runs. With `row`, it may omit those of other rows. Requires at least one such
  /// record. Blocks. Errors: kCorruption, kIoError.
  Result<UndoChunk> read_records(const SavedBlockWrites& block, std::optional<size_t> row = {});

 private:
  SharedContext& context_;
  ExtentBuffer buffer_;
  /// SavedWrites::id and the block of the last call.
  uint64_t last_id_ = 0;
  size_t last_block_index_ = 0;
};

/// The saved cells of the row that a write is about to change.
class SavedRow {
 public:
  bool is_row_of(const SavedWrites& writes, size_t block_index, size_t row) const {
    return id_ == writes.id && block_index_ == block_index && row_ == row;
  }
  /// Requires SavedWrites::has_row. Blocks. Errors: kCorruption, kIoError.
  Result<void> read_row(SavedWriteReader& reader, const SavedBlockWrites& block, size_t row);
  void clear_row() {
    if (std::exchange(id_, 0) != 0) std::string().swap(cells_);
  }
  /// Returns the latest saved value, which is valid until the next read_row.
  std::optional<ValueView> find_value(ColumnId column) const;

 private:
  uint64_t id_ = 0;
  size_t block_index_ = 0;
  size_t row_ = 0;
  /// Of all its records, oldest first.
  std::string cells_;
};

}  // namespace nyala::storage
