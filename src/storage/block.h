// Up to kMaxBlockRows rows: their latest values, their undo log and where they are saved.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/cache/memory_account.h"
#include "storage/cache/metadata_pin.h"
#include "storage/cache/stored_block.h"
#include "storage/cache/usage_counter.h"
#include "storage/format/bitmap.h"
#include "storage/format/column_layout.h"
#include "storage/format/page.h"
#include "storage/format/value_bounds.h"
#include "storage/history/undo_log.h"
#include "storage/index/key_index.h"
#include "storage/index/rowset_index.h"
#include "storage/write/deferred_writes.h"
#include "storage/write/saved_writes.h"

namespace nyala::storage {

/// A block takes no further row once its strings have this size.
inline constexpr int64_t kMaxBlockStringBytes = 4 << 20;

/// Returns what `value` adds to BlockSummary::string_bytes.
inline int64_t get_string_size(const ValueView& value) {
  const auto* bytes = std::get_if<std::string_view>(&value);
  return bytes != nullptr ? static_cast<int64_t>(bytes->size()) : 0;
}

/// Returns what replacing `previous` by `value` adds to BlockSummary::string_bytes. A long default
/// is not subtracted, because the rows that precede its column share it and have not counted it.
inline int64_t get_size_change(const ColumnInfo& column, const ValueView& previous,
                               const ValueView& value) {
  return get_string_size(value) -
         (column.is_long_default(previous) ? 0 : get_string_size(previous));
}

/// The evictable key lookup structures of a block or of a whole rowset.
struct KeyCache {
  explicit KeyCache(MemoryAccount& account) : charge(account) {}

  /// Call after changing `index` or `bloom_filter`.
  void update_charge() { charge.set_bytes(index.get_size_bytes() + bloom_filter.size()); }
  /// Adds a new row to the index, if that is present. A full index is dropped.
  void add_key(uint64_t hash, size_t position) {
    if (index.get_free_key_count() > 0) {
      index.add_key(hash, position);
    } else if (index) {
      clear_cache();
    }
  }
  void clear_cache();
  /// One step of the eviction policy.
  void age_cache();

  KeyIndex index;
  std::string bloom_filter;
  /// What the absent index would have saved: probes of blocks for a rowset, and recent searches
  /// of the key page for a block.
  size_t excess_probe_count = 0;
  /// Nothing is evicted while this is positive.
  uint32_t pin_count = 0;
  UsageCounter usage;
  /// For a rowset: rises with each lookup in a block without an index that finds no row, and falls
  /// with each that does.
  uint8_t absent_key_score = 0;
  MemoryCharge charge;
};

/// One column of a block, in one cache line.
struct alignas(64) Slot {
  /// The latest values apart from deferred writes, or absent if they must be loaded.
  Page page;
  /// Covers every value that the page has had since the last flush.
  [[no_unique_address]] ValueBounds bounds;
  UsageCounter usage;
  /// The page differs from the stored one, so it cannot be evicted.
  bool is_dirty = false;
  /// False if the block's deferred writes have no cell of this column.
  bool has_deferred_cells = false;
  /// The page's charge in its memory account, in units of kChargeUnitBytes.
  uint32_t charged_units = 0;
  /// No cell was overwritten after this.
  Timestamp updated_at;
};

static_assert(sizeof(Slot) == 64);

/// Returns the slots of a block that has `pages` and no later change.
std::vector<Slot> create_slots(const ColumnLayout& layout, const StoredPageList& pages);

/// The part of a block at an old snapshot that a reader has rebuilt from many undo records.
struct OldVersion {
  Timestamp timestamp;
  size_t row_count = 0;
  /// By slot. Any page may be absent.
  std::vector<Page> pages;
  bool is_leased = false;
};

/// Lets the chunks of a long scan, and repeated scans of one snapshot, revert a block only once.
class OldVersionCache {
 public:
  explicit OldVersionCache(MemoryAccount& account) : charge_(account) {}

  const OldVersion* find_version(Timestamp timestamp);
  /// Adds the version if it is absent, and `page` to it if that is present.
  void add_page(Timestamp timestamp, size_t row_count, size_t slot_index, const Page& page);
  /// Makes the versions at the ascending `leases` the last to be replaced or evicted.
  void mark_leased_versions(std::span<const Timestamp> leases);
  /// The same, and removes the other versions.
  void retain_leased_versions(std::span<const Timestamp> leases);
  /// One version is left to the snapshots without a lease.
  bool can_add_leased_version() const {
    return std::ranges::count_if(versions_, &OldVersion::is_leased) + 1 < kMaxVersionCount;
  }
  /// One step of the eviction policy.
  void age_versions() {
    if (!versions_.empty() && usage_.advance_age()) retain_leased_versions({});
  }

  /// Of cache_leased_version. It outlives an eviction, so that flushes do not repeat that work.
  Timestamp last_prepared_timestamp;

 private:
  static constexpr ptrdiff_t kMaxVersionCount = 4;

  void update_charge();

  /// In the order of their addition.
  std::vector<OldVersion> versions_;
  UsageCounter usage_;
  MemoryCharge charge_;
};

/// What the blocks of a rowset report to it, and learn from it.
struct BlockGroup {
  /// Applying deferred writes slows a scan by up to a half, so a rowset that is scanned this often
  /// is folded early.
  static constexpr size_t kScansPerFold = 4;

  explicit BlockGroup(MemoryAccounts& accounts) : charge(accounts) {}
  bool has_costly_reads() const { return deferred_read_count >= kScansPerFold * block_count; }

  /// Of the Block objects. It is unsaved while the slots of one are.
  PageableCharge charge;
  /// These two are as of the last flush.
  uint32_t block_count = 0;
  bool has_runs = false;
  /// How often readers have applied the deferred writes of a block since the last fold.
  uint64_t deferred_read_count = 0;
};

/// A row never moves within its block. Guarded by the mutex of the store that the block is in.
///
/// The object exists while its rowset is loaded. Its slots and page list can be evicted before
/// that, if they follow from `stored`, `saved_writes` and `deferred`.
class Block {
 public:
  /// A block without rows and slots.
  Block(MemoryAccounts& accounts, uint64_t id);
  Block(const Block&) = delete;
  ~Block();

  /// Makes this block number `block_index` of a rowset. It adds the values that it gets to
  /// `indexes`.
  void join_rowset(BlockGroup& group, RowsetIndexes& indexes, size_t block_index);
  /// These two require join_rowset.
  BlockGroup& get_group() const { return *group_; }
  size_t get_index() const { return block_index_; }
  bool has_slots() const { return !slots.empty(); }
  bool has_page(size_t slot_index) const { return has_slots() && slots[slot_index].page; }
  BlockImage get_image() const { return {stored, stored_pages}; }
  /// Adds the missing slots of `layout`, whose pages are absent and have default values. Requires
  /// a new block or has_slots().
  void add_slots(const ColumnLayout& layout);
  /// Takes the summary of a new block from `image`, and the bounds if that has a page list.
  void restore_from(BlockImage image, const ColumnLayout& layout);
  /// Requires !has_slots(), the page list of `stored`, and create_slots of it.
  void restore_slots(std::shared_ptr<const StoredPageList> pages, std::vector<Slot> stored_slots);
  /// Has no effect if a page is present, or the slots are pinned or unsaved. A page list with a
  /// recent use stays. It takes less than half of the memory, and restores the slots without a
  /// read.
  void try_evict_slots();
  /// Records that `image` has the contents at `flush_timestamp`, which releases the pages, undo and
  /// deferred writes that it covers, and the columns that `layout` has dropped. Its page list may
  /// be null if that is unchanged.
  void complete_flush(const BlockImage& image, const ColumnLayout& layout,
                      Timestamp flush_timestamp);
  /// The same for a flush that has saved the deferred writes as a run, and left the contents of the
  /// pages as they were. `writes` has the rowset's runs afterwards.
  void complete_run_flush(const BlockImage& image, const std::shared_ptr<const SavedWrites>& writes,
                          Timestamp flush_timestamp);
  /// Returns true if the block has a change that no flush has saved.
  bool is_unsaved() const { return has_unsaved_slots() || deferred != nullptr; }
  /// Recomputes the charges for this object and its slots.
  void update_metadata_charge();
  /// The next change of the rows or their bounds appends the block's index to
  /// `stale_block_indexes`.
  void report_next_change(std::vector<uint32_t>& stale_block_indexes) {
    is_change_reported = false;
    stale_block_indexes_ = &stale_block_indexes;
  }

  /// Requires an absent page, and that `page` has the stored values.
  void cache_page(size_t slot_index, Page page);
  /// Requires an absent page. Takes the bounds from `page`.
  void add_dirty_page(size_t slot_index, Page page);
  /// One step of the eviction policy for each clean page, and for the slots.
  void age_pages();
  /// Evicts them all, unless the block is pinned.
  void evict_clean_pages();
  /// Makes the page absent, even if it is dirty.
  void release_page(Slot& slot);

  /// Prefetches the members that a key lookup and an update read, so that their misses overlap.
  [[gnu::always_inline]] void prefetch_write_state() const {
    __builtin_prefetch(this);
    __builtin_prefetch(&deferred);
    __builtin_prefetch(&undo);
    __builtin_prefetch(&keys);
    __builtin_prefetch(&keys.usage);
  }

  // These require that the page is present, and write no undo.
  [[gnu::always_inline]] void set_cell(const ColumnInfo& column, size_t row, const ValueView& value,
                                       Timestamp timestamp) {
    Slot& slot = slots[column.slot];
    if (column.physical_type == PhysicalType::kBytes) {
      summary.string_bytes += get_size_change(column, slot.page.get_value(row), value);
    } else if (column.slot == ColumnLayout::kDeletedSlot) {
      summary.deleted_row_count += int{slot.page.is_null(row)} - int{is_null(value)};
    }
    slot.updated_at = timestamp;
    add_to_index(column, value);
    record_write(slot, value, slot.page.set_value(row, value));
  }
  [[gnu::always_inline]] void append_cell(const ColumnInfo& column, const ValueView& value) {
    Slot& slot = slots[column.slot];
    summary.string_bytes += get_string_size(value);
    add_to_index(column, value);
    record_write(slot, value, slot.page.append_value(value));
  }
  /// Call it for each value that is being added to `deferred`, too.
  [[gnu::always_inline]] void add_to_index(const ColumnInfo& column, const ValueView& value) {
    if (column.is_indexed) [[unlikely]] {
      indexes_->add_value(column.id, value, block_index_);
    }
  }
  /// Accounts for a cell that is being added to `deferred`.
  void record_deferred_cell(const ColumnInfo& column, const ValueView& value, Timestamp timestamp) {
    Slot& slot = slots[column.slot];
    slot.bounds.add_value(value);
    slot.updated_at = timestamp;
    slot.has_deferred_cells = true;
    report_change();
  }
  /// Returns the value that an unsaved deferred write gives the cell, if one does.
  std::optional<ValueView> find_unsaved_value(const ColumnInfo& column, size_t row) const {
    if (!slots[column.slot].has_deferred_cells || deferred == nullptr) return std::nullopt;
    return deferred->find_value(column.id, row);
  }
  bool has_deferred_writes() const { return deferred != nullptr || saved_writes != nullptr; }
  /// Returns true if a write at or before `timestamp` is deferred. Requires that `timestamp` does
  /// not precede the last flush.
  bool has_deferred_write(Timestamp timestamp) const {
    return saved_writes != nullptr ||
           (deferred != nullptr && deferred->get_first_timestamp() <= timestamp);
  }
  SavedBlockWrites get_saved_writes() const {
    return {saved_writes, block_index_, summary.row_count};
  }
  bool has_saved_write(size_t row) const {
    return saved_writes != nullptr && saved_writes->has_row(block_index_, row);
  }
  /// Returns 0 if there is none.
  Timestamp get_last_saved_write_time() const {
    return saved_writes != nullptr ? saved_writes->get_last_timestamp(block_index_) : Timestamp();
  }
  /// Returns BlockSummary::string_bytes plus the most that `deferred` adds to it.
  int64_t get_max_string_bytes() const {
    return summary.string_bytes + (deferred ? static_cast<int64_t>(deferred->get_size_bytes()) : 0);
  }
  /// Returns true if a split is possible, and the strings may exceed `limit_bytes`.
  bool is_oversized(size_t limit_bytes) const {
    return std::cmp_greater(get_max_string_bytes(), limit_bytes) && summary.row_count > 1;
  }
  /// Ignores deferred writes.
  bool is_deleted(size_t row) const {
    return summary.deleted_row_count != 0 && !slots[ColumnLayout::kDeletedSlot].page.is_null(row);
  }

  /// By slot. Empty while they are evicted.
  std::vector<Slot> slots;
  /// Nothing is evicted while this is positive, except by a flush that folds saved writes.
  uint32_t pin_count = 0;
  /// The slots, but not their pages, stay while this is positive.
  PinCount slot_pin_count = 0;
  UsageCounter slot_usage;
  UsageCounter page_list_usage;
  /// A full cache has been asked to admit its pages since the last sweep. See ReadAhead.
  bool has_recent_miss = false;
  /// Some page is dirty.
  bool has_dirty_page = false;
  /// Every page is dirty, and so present.
  bool has_only_dirty_pages = false;
  /// False from report_next_change to the next change.
  bool is_change_reported = true;
  /// Ignores deferred writes.
  BlockSummary summary;
  /// Null unless there is an unsaved deferred write.
  std::unique_ptr<DeferredWrites> deferred;
  /// Null unless the rowset's runs have writes to this block that its pages lack. No page is dirty
  /// meanwhile.
  std::shared_ptr<const SavedWrites> saved_writes;
  UndoLog undo;
  KeyCache keys;
  OldVersionCache old_versions;
  /// Null until the first flush. Only the maintenance operation replaces it.
  std::shared_ptr<const StoredBlock> stored;
  /// The page list of `stored`. Null without that, and once it is evicted, after the slots.
  std::shared_ptr<const StoredPageList> stored_pages;
  /// In an inherited rowset: the rows that pass the key filter, once a scan has needed them.
  std::unique_ptr<const RowBitmap> contained_rows;
  /// Unique in the process.
  const uint64_t id;

 private:
  static constexpr size_t kChargeUnitBytes = 64;

  [[gnu::always_inline]] void record_write(Slot& slot, const ValueView& value, bool is_resized) {
    slot.bounds.add_value(value);
    report_change();
    if (is_resized || !slot.is_dirty) update_charge(slot, true);
  }
  [[gnu::always_inline]] void report_change() {
    if (!is_change_reported) [[unlikely]] {
      mark_stale();
    }
  }
  void mark_stale();
  /// Sets slot.is_dirty, and charges the page's present size to the matching account.
  void update_charge(Slot& slot, bool is_dirty);
  /// Applies the deferred writes that `stored` has to the pages that are present, or evicts those,
  /// and drops the writes.
  void discard_deferred_writes(Timestamp flush_timestamp);
  bool has_unsaved_slots() const {
    return has_dirty_page || !undo.is_empty() || stored == nullptr || !stored->page_list;
  }
  void set_rowset_share(size_t size_bytes, bool is_unsaved);

  MemoryAccounts& accounts_;
  /// The charge of the clean pages, so that eviction can pass a block without any.
  int64_t cached_units_ = 0;
  PageableCharge slot_charge_;
  /// An argument of join_rowset, and what has been added to it.
  BlockGroup* group_ = nullptr;
  uint32_t charged_bytes_ : 31 = 0;
  bool is_counted_unsaved_ : 1 = false;
  /// The other two.
  uint32_t block_index_ = 0;
  RowsetIndexes* indexes_ = nullptr;
  /// The argument of report_next_change.
  std::vector<uint32_t>* stale_block_indexes_ = nullptr;
};

}  // namespace nyala::storage
