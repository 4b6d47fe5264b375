// Attached rowsets resemble the outputs of a merge: their pages are in a file, and the next flush
// saves their page lists and directories. So their metadata can get this store's file number and
// the timestamp of the write, and no reader has to tell them from other rowsets.
#include "storage/load/load_file_applier.h"

#include <ranges>

#include "io/file/file_copy.h"
#include "storage/format/page_codec.h"
#include "storage/index/key_lookup.h"
#include "storage/read/block_reader.h"
#include "storage/write/operation_applier.h"
#include "storage/write/row_mutator.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

/// The lookups between two releases of the store's mutex.
constexpr size_t kKeysPerLock = 32;

/// What some rowsets have of some keys. A greater value takes precedence.
enum class KeyUse : uint8_t {
  kNone,
  /// A deleted row or an expired tombstone, which another replica may have purged.
  kDeletedRow,
  kRowOrTombstone,
};

bool overlaps_rowset(const StoreState& state, const RowsetVersion& version,
                     const BlockSummary& block) {
  const StoreLock lock(state.mutex);
  return std::ranges::any_of(version.get_rowsets(), [&](const auto& rowset) {
    return rowset->min_key <= block.max_key && block.min_key <= rowset->max_key;
  });
}

Result<KeyUse> find_key_use(StoreState& state, RowsetVersion& version, const ColumnLayout& layout,
                            std::span<const std::string> keys, Timestamp timestamp) {
  KeyUse use = KeyUse::kNone;
  std::vector<KeySegment> segments;
  RowsetPins pins;
  // The deletion flags of the last block that had a key.
  const Block* flag_block = nullptr;
  Page flags;
  StoreLock lock(state.mutex);
  for (const std::string& key : keys) {
    segments.clear();
    RETURN_IF_ERROR(
        collect_segments(state, lock, version, key, segments, pins, LoadMode::kMayBlock));
    ASSIGN_OR_RETURN(const RowLocation location,
                     find_row(state, lock, layout, segments, HashedKey(key), LoadMode::kMayBlock));
    if (!location) continue;
    if (std::exchange(flag_block, location.block) != location.block) {
      BlockReader reader(state, layout, kMaxTimestamp);
      RETURN_IF_ERROR(reader.open_block(lock, *location.block));
      ASSIGN_OR_RETURN(
          flags, run_unlocked(lock, [&] { return reader.read_page(layout.get_deleted_column()); }));
    }
    const ValueView flag = flags.get_value(location.row);
    if (is_null(flag) || is_tombstone(flag, state.get_tombstone_time(timestamp)))
      return KeyUse::kRowOrTombstone;
    use = KeyUse::kDeletedRow;
  }
  return use;
}

Result<KeyUse> find_key_use(StoreState& state, RowsetVersion& version, const LoadFileReader& reader,
                            Timestamp timestamp) {
  KeyUse use = KeyUse::kNone;
  for (const LoadFileReader::RowsetImage& rowset : reader.get_rowsets()) {
    for (const BlockImage& image : rowset.blocks) {
      if (!overlaps_rowset(state, version, image.block->summary)) continue;
      ASSIGN_OR_RETURN(const std::vector<std::string> keys, reader.read_keys(image));
      for (const auto chunk : keys | std::views::chunk(kKeysPerLock)) {
        ASSIGN_OR_RETURN(const KeyUse chunk_use,
                         find_key_use(state, version, reader.get_layout(), chunk, timestamp));
        if (chunk_use == KeyUse::kRowOrTombstone) return chunk_use;
        use = std::max(use, chunk_use);
      }
    }
  }
  return use;
}

/// Converts the metadata of a load file into that of a write to the store.
class RowsetConverter {
 public:
  RowsetConverter(StoreState& state, std::shared_ptr<const DataFile> file, WriteTime time)
      : state_(state), layout_(*state.get_writer_layout()), file_(std::move(file)), time_(time) {}

  std::shared_ptr<Rowset> convert_rowset(const LoadFileReader::RowsetImage& image) {
    auto rowset = std::make_shared<Rowset>(state_.accounts, layout_, /*is_new=*/false);
    rowset->created_at = time_.store_timestamp;
    rowset->is_clustered = true;
    for (const BlockImage& block : image.blocks)
      rowset->add_block(state_.create_block(convert_block(block), layout_));
    for (StoredIndex stored : image.indexes) {
      convert_extent(stored.base.chunk_table);
      convert_extent(stored.delta.chunk_table);
      if (RowsetIndex* index = rowset->indexes.find_index(stored.column))
        index->complete_flush(stored);
    }
    return rowset;
  }

 private:
  void convert_extent(Extent& extent) const {
    if (extent) extent.file = file_;
  }

  BlockImage convert_block(const BlockImage& image) {
    StoredBlock block{.summary = image.block->summary,
                      .layout = state_.get_writer_layout(),
                      .bloom_filter = image.block->bloom_filter};
    block.summary.created_at = block.summary.appended_at = time_.store_timestamp;
    convert_extent(block.bloom_filter);
    std::vector<StoredPage> pages(layout_.get_slot_count());
    for (const ColumnInfo& column : layout_.get_columns()) {
      const bool is_timestamp = column.id == kLastWriteColumnId || column.id == kInsertionColumnId;
      StoredPage& page = pages[column.slot] = is_timestamp
                                                  ? get_timestamp_page(block.summary.row_count)
                                                  : image.pages->get_page(column.slot);
      convert_extent(page.base);
      page.base_timestamp = time_.timestamp;
    }
    auto page_list = std::make_shared<const StoredPageList>(pages);
    block.page_shares = page_list->get_file_shares();
    return {std::make_shared<const StoredBlock>(std::move(block)), std::move(page_list)};
  }

  const StoredPage& get_timestamp_page(uint32_t row_count) {
    if (timestamp_page_.base_row_count == row_count) return timestamp_page_;
    const std::vector<ValueView> values(row_count, static_cast<int64_t>(time_.timestamp.value));
    const Page page = layout_.get_last_write_column().create_page(values);
    timestamp_page_ = {.base_row_count = row_count, .bounds = compute_bounds(page, row_count)};
    encode_page(timestamp_page_.inline_base, page, row_count);
    return timestamp_page_;
  }

  StoreState& state_;
  const ColumnLayout& layout_;
  const std::shared_ptr<const DataFile> file_;
  const WriteTime time_;
  /// The last result of get_timestamp_page.
  StoredPage timestamp_page_;
};

/// Gives the store a durable name for `source`.
Result<std::shared_ptr<DataFile>> link_file(StoreState& state, const DataFile& source) {
  FileSystem& file_system = state.context.environment.get_file_system();
  std::shared_ptr<DataFile> file = state.create_file(FileKind::kMerge);
  file->size_bytes = source.size_bytes;
  RETURN_IF_ERROR(file_system.create_directories(state.directory));
  // Only open_store removes the links from before a restart, and it needs a flush.
  RETURN_IF_ERROR(file_system.remove_path(file->path));
  {
    const StoreLock lock(state.mutex);
    state.unreferenced_files.emplace(file->number, file);
  }
  RETURN_IF_ERROR(link_or_copy_file(file_system, source.path, file->path));
  RETURN_IF_ERROR(file_system.sync_directory(state.directory));
  return file;
}

Result<void> attach_rowsets(StoreState& state, const LoadFileReader& reader, Timestamp timestamp)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.writer_mutex) {
  ASSIGN_OR_RETURN(const std::shared_ptr<DataFile> file, link_file(state, reader.get_file()));
  StoreLock lock(state.mutex);
  NYALA_CHECK(timestamp >= state.timestamps.get_log_time() && timestamp <= kMaxTimestamp,
              "timestamp={} log_time={}", timestamp, state.timestamps.get_log_time());
  const WriteTime time{timestamp, std::max(timestamp, state.log_time + 1)};
  RowsetList rowsets = state.live->get_rowsets();
  const size_t earlier_count = rowsets.size();
  run_unlocked(lock, [&] {
    RowsetConverter converter(state, file, time);
    for (const auto& image : reader.get_rowsets())
      rowsets.push_back(converter.convert_rowset(image));
  });
  for (const auto& rowset : std::span(rowsets).subspan(earlier_count))
    state.has_unsaved_index_change |= !rowset->indexes.is_complete();
  state.live = std::make_shared<RowsetVersion>(std::move(rowsets), state.live->get_tail());
  state.has_unsaved_merge = true;
  state.log_time = state.last_write_time = time.store_timestamp;
  state.timestamps.add_write(timestamp, time.store_timestamp);
  state.context.metrics.attached_bytes.Increment(static_cast<double>(file->size_bytes));
  return {};
}

}  // namespace

RowsetList LoadFileApplier::list_unchecked_rowsets(const std::string& path) const {
  RowsetList rowsets = state_.live->get_rowsets();
  if (path != checked_path_) return rowsets;
  const std::span<const uint64_t> ids = disjoint_rowset_ids_;
  std::erase_if(rowsets,
                [ids](const auto& rowset) { return std::ranges::contains(ids, rowset->id); });
  return rowsets;
}

Result<bool> LoadFileApplier::check_file(const std::string& path) {
  StoreLock lock(state_.mutex);
  RowsetList rowsets = list_unchecked_rowsets(path);
  // Only the tail gains keys.
  std::erase_if(rowsets, [tail = state_.live->get_tail()](const auto& rowset) {
    return rowset.get() == tail;
  });
  if (rowsets.empty()) return true;
  RowsetVersion version(std::move(rowsets), nullptr);
  const std::shared_ptr<const ColumnLayout> layout = state_.layout;
  const Timestamp timestamp = state_.timestamps.get_log_time();
  ASSIGN_OR_RETURN(const KeyUse use, run_unlocked(lock, [&]() -> Result<KeyUse> {
                     ASSIGN_OR_RETURN(const LoadFileReader reader,
                                      LoadFileReader::open_reader(state_.context, layout, path));
                     return find_key_use(state_, version, reader, timestamp);
                   }));
  if (use != KeyUse::kNone) return use != KeyUse::kRowOrTombstone;
  if (std::exchange(checked_path_, path) != path) disjoint_rowset_ids_.clear();
  for (const auto& rowset : version.get_rowsets()) disjoint_rowset_ids_.push_back(rowset->id);
  return true;
}

Result<LoadFileOutcome> LoadFileApplier::apply_file(Timestamp timestamp, const std::string& path,
                                                    bool is_continued) {
  ASSIGN_OR_RETURN(const LoadFileReader reader,
                   LoadFileReader::open_reader(state_.context, state_.get_writer_layout(), path));
  if (!is_continued) {
    ASSIGN_OR_RETURN(const auto outcome, try_attach_file(timestamp, reader));
    if (outcome) return *outcome;
    position_ = {};
  }
  ASSIGN_OR_RETURN(const bool is_done, insert_rows(timestamp, reader));
  return is_done ? LoadFileOutcome::kApplied : LoadFileOutcome::kPartlyApplied;
}

Result<std::optional<LoadFileOutcome>> LoadFileApplier::try_attach_file(
    Timestamp timestamp, const LoadFileReader& reader) {
  const StoreLock writer_lock(state_.writer_mutex);
  StoreLock lock(state_.mutex);
  if (state_.failure != nullptr) return std::unexpected(*state_.failure);
  RowsetVersion version(list_unchecked_rowsets(reader.get_file().path), state_.live->get_tail());
  lock.unlock();
  ASSIGN_OR_RETURN(const KeyUse use, find_key_use(state_, version, reader, timestamp));
  if (use == KeyUse::kRowOrTombstone) return LoadFileOutcome::kRejected;
  // A key must be in one live rowset only, so an insert has to reuse the deleted row.
  if (use == KeyUse::kDeletedRow ||
      state_.context.environment.should_inject_fault("storage.insert_loaded_rows"))
    return std::nullopt;
  RETURN_IF_ERROR(attach_rowsets(state_, reader, timestamp));
  return LoadFileOutcome::kApplied;
}

// After a restart this begins at the first row again. The rows that a flush has saved then give
// kDuplicateKey, and stay as they are.
Result<bool> LoadFileApplier::insert_rows(Timestamp timestamp, const LoadFileReader& reader) {
  auto& [rowset_index, block_index, row] = position_;
  std::vector<RowOutcome> outcomes;
  for (; rowset_index < reader.get_rowsets().size(); ++rowset_index, block_index = 0) {
    const std::vector<BlockImage>& blocks = reader.get_rowsets()[rowset_index].blocks;
    for (; block_index < blocks.size(); ++block_index, row = 0) {
      ASSIGN_OR_RETURN(const std::string operations, reader.read_inserts(blocks[block_index]));
      outcomes.clear();
      ASSIGN_OR_RETURN(const bool is_done, apply_operations(state_, timestamp, operations,
                                                            LoadMode::kMayBlock, outcomes, row));
      row += outcomes.size();
      if (!is_done) return false;
    }
  }
  return true;
}

}  // namespace nyala::storage
