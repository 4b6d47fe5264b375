// The mapping from a schema's columns to the pages of a block.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/data/schema.h"
#include "storage/format/page.h"
#include "storage/format/value_bounds.h"
#include "storage/mutex.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

/// A hidden column that is NULL in live rows, so that its null bitmap is the bitmap of live rows.
inline constexpr ColumnId kDeletedColumnId{0xfffffffe};
/// The timestamp of the row's insert. It can be NULL in rows from before version 0.4.0.
inline constexpr ColumnId kInsertionColumnId{0xfffffffc};
/// NULL, or the timestamp of the row's last lock. See WriteSpec::locks_skipped_row.
inline constexpr ColumnId kLastLockColumnId{0xfffffffb};

/// Converts a cell of a hidden column. NULL gives 0.
inline Timestamp convert_to_timestamp(const ValueView& cell) {
  return {is_null(cell) ? 0 : static_cast<uint64_t>(std::get<int64_t>(cell))};
}

inline bool is_long_string(const ValueView& value) {
  const auto* bytes = std::get_if<std::string_view>(&value);
  return bytes != nullptr && bytes->size() > StringDictionary::kMaxEntryBytes;
}

struct ColumnInfo {
  /// Returns a page of `row_count` default values.
  Page create_default_page(size_t row_count) const;
  /// Returns a page of `values`. Those that are one view of a long default share their bytes.
  Page create_page(std::span<const ValueView> values) const;
  /// True if the default is a string that is too long for a dictionary. Rows share its bytes.
  bool has_long_default() const { return is_long_string(default_value); }
  bool is_long_default(const ValueView& value) const {
    return is_long_string(value) && value == default_value;
  }

  ColumnId id;
  /// The index of the column's page in each block. It is not reused while the store is open.
  uint32_t slot = 0;
  PhysicalType physical_type = PhysicalType::kInt64;
  bool is_nullable = true;
  bool is_indexed = false;
  Type type;
  /// Null unless the physical type is kBytes and the column is not the whole key.
  std::shared_ptr<StringDictionary> dictionary;
  /// Refers to the schema of the layout.
  ValueView default_value;
};

/// Immutable.
class ColumnLayout {
 public:
  static constexpr uint32_t kDeletedSlot = 0;
  static constexpr uint32_t kLastWriteSlot = 1;
  static constexpr uint32_t kInsertionSlot = 2;
  static constexpr uint32_t kLastLockSlot = 3;

  /// Columns that are also in `previous`, which may be null, keep their slot and dictionary.
  ColumnLayout(Schema schema, const ColumnLayout* previous, MemoryAccount& account);
  ColumnLayout(const ColumnLayout&) = delete;

  /// Unique in the process.
  uint64_t get_id() const { return id_; }
  const Schema& get_schema() const { return schema_; }
  /// The hidden columns, then the columns of the schema.
  std::span<const ColumnInfo> get_columns() const { return columns_; }
  const ColumnInfo& get_deleted_column() const { return columns_[kDeletedSlot]; }
  const ColumnInfo& get_last_write_column() const { return columns_[kLastWriteSlot]; }
  const ColumnInfo& get_insertion_column() const { return columns_[kInsertionSlot]; }
  const ColumnInfo& get_last_lock_column() const { return columns_[kLastLockSlot]; }
  /// In key order.
  std::span<const ColumnInfo* const> get_key_columns() const { return key_columns_; }
  /// Returns the index of `column` in get_columns().
  size_t get_index(const ColumnInfo& column) const { return &column - columns_.data(); }
  /// The same elements as get_columns.
  std::span<const ColumnInfo* const> get_column_pointers() const { return column_pointers_; }
  /// Includes the slots of dropped columns.
  size_t get_slot_count() const { return columns_by_slot_.size(); }
  bool has_long_default() const { return has_long_default_; }
  /// Returns the bounds of a page of default values, also for the slot of a dropped column.
  ValueBounds get_default_bounds(size_t slot) const { return default_bounds_[slot]; }

  /// Return nullptr if there is no such column.
  const ColumnInfo* find_column(ColumnId id) const {
    if (id.value < columns_by_small_id_.size()) return columns_by_small_id_[id.value];
    const auto entry = columns_by_id_.find(id.value);
    return entry == columns_by_id_.end() ? nullptr : entry->second;
  }
  const ColumnInfo* find_column_in_slot(size_t slot) const {
    return slot < columns_by_slot_.size() ? columns_by_slot_[slot] : nullptr;
  }

 private:
  uint64_t id_;
  Schema schema_;
  bool has_long_default_ = false;
  std::vector<ColumnInfo> columns_;
  std::vector<const ColumnInfo*> column_pointers_;
  std::vector<const ColumnInfo*> key_columns_;
  std::vector<const ColumnInfo*> columns_by_slot_;
  std::vector<ValueBounds> default_bounds_;
  absl::flat_hash_map<uint32_t, const ColumnInfo*> columns_by_id_;
  /// The same for the IDs below its size, without a hash.
  std::vector<const ColumnInfo*> columns_by_small_id_;
};

/// Lets the stores of one table share a layout, and so its dictionaries. Thread-safe.
class LayoutRegistry {
 public:
  explicit LayoutRegistry(MemoryAccount& account) : account_(account) {}

  /// Returns the layout of `schema` that follows `previous`, which is null for a new store.
  std::shared_ptr<const ColumnLayout> get_layout(
      Schema schema, const std::shared_ptr<const ColumnLayout>& previous);

 private:
  struct Entry {
    /// Expired also if there was no previous layout.
    std::weak_ptr<const ColumnLayout> previous;
    std::weak_ptr<const ColumnLayout> layout;
  };

  MemoryAccount& account_;
  Mutex mutex_;
  /// By the hash of the encoded schema and the previous layout, whose address may since have been
  /// reused.
  std::map<std::pair<uint64_t, const ColumnLayout*>, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  /// Expired entries are removed when the registry has this size.
  size_t sweep_size_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace nyala::storage
