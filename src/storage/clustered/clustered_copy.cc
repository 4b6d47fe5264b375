#include "storage/clustered/clustered_copy.h"

#include <hwy/contrib/sort/vqsort.h>

#include <ranges>
#include <set>

namespace nyala::storage {
namespace {

/// A scan may add one in this many of the blocks that it has to read, within the two bounds. A
/// block takes about 1 ms.
constexpr size_t kMissesPerAddedBlock = 8;
constexpr size_t kMinAddedBlockLimit = 8;
constexpr size_t kMaxAddedBlockLimit = 48;
/// Beyond the lower bound, those blocks have at most this share of
/// ClusteredCopyOptions::limit_bytes.
constexpr size_t kAdditionsPerLimit = 32;
/// Reading the changes of a block may take this share of it, or kMinChangeLimitBytes.
constexpr size_t kChangesPerLimit = 8;
constexpr size_t kMinChangeLimitBytes = 4 << 20;
/// The rows that are inserted in one hold of the mutex.
constexpr size_t kInsertedRowsPerLock = 256;
/// Each failure of a block quadruples the misses that it needs, this many times at most.
constexpr uint32_t kMaxFailureCount = 3;
/// A block with a longer value is not copied.
constexpr int64_t kMaxStringBytes = 1024;
/// A unit of RowChanges::cost takes about half as long as a read of a block. So a
/// block may have one unit per scan, and this many in advance.
constexpr uint64_t kMaxAdvanceCost = 512;
/// Bounds the time under the mutex after a large write.
constexpr uint64_t kMaxChangeCostPerScan = 16 << 10;
/// The expiry checks after which a rowset that no scan has, or a block that none needs, is removed.
constexpr uint64_t kMaxAbsentCheckCount = 4;
constexpr uint64_t kMaxUnusedCheckCount = 128;
constexpr size_t kCollectedChunksPerScan = 2;

template <class Visit>
void visit_blocks(const BlockSet& blocks, Visit visit) {
  for (size_t index = blocks._Find_first(); index < blocks.size();
       index = blocks._Find_next(index)) {
    visit(static_cast<uint32_t>(index));
  }
}

bool has_long_string(const ColumnBatch& batch) {
  return std::ranges::any_of(batch.columns, [&](const Column& column) {
    if (get_physical_type(column.get_type()) != PhysicalType::kBytes) return false;
    return std::ranges::any_of(std::views::iota(size_t{0}, batch.row_count), [&](size_t row) {
      return get_string_size(column.get_value(row)) > kMaxStringBytes;
    });
  });
}

void clear_rows(ColumnBatch& batch, std::vector<uint16_t>& indexes) {
  if (std::exchange(batch.row_count, 0) == 0) return;
  const bool is_large = get_size_bytes(batch) > kMaxBlockRows * kMaxStringBytes / 16;
  for (Column& column : batch.columns) {
    if (is_large) column = Column(column.get_type());
    column.clear_rows();
  }
  indexes.clear();
}

}  // namespace

ClusteredCopy::ClusteredCopy(const ClusteredCopyOptions& options, size_t rows_per_chunk,
                             std::shared_ptr<MemoryAccount> account,
                             std::shared_ptr<const ColumnLayout> layout,
                             std::vector<const ColumnInfo*> columns, size_t clustering_index)
    : options_(options),
      account_(std::move(account)),
      layout_(std::move(layout)),
      columns_(std::move(columns)),
      column_ids_(std::ranges::to<std::vector>(std::views::transform(columns_, &ColumnInfo::id))),
      clustering_index_(clustering_index),
      rows_per_block_(rows_per_chunk),
      charge_(*account_),
      rows_(columns_, clustering_index, rows_per_chunk),
      changes_{
          .columns = column_ids_,
          .lists_row_indexes = true,
          .max_bytes = std::max(options.limit_bytes / kChangesPerLimit, kMinChangeLimitBytes)} {
  for (const ColumnInfo* column : columns_) {
    changes_.added_rows.columns.emplace_back(column->type);
    changes_.removed_rows.columns.emplace_back(column->type);
  }
}

ClusteredCopy::RowsetKey ClusteredCopy::get_rowset_key(const BlockDirectory& directory,
                                                       uint32_t rowset_index) {
  const RowsetId id = directory.get_rowset_id(rowset_index);
  return {id.rowset, id.layout};
}

std::optional<ChunkSelection> ClusteredCopy::select_rows(Directories directories,
                                                         std::span<const uint32_t> hashes) {
  ChunkSelection selection{layout_, columns_};
  SourceSet& excluded = selection.excluded_sources;
  const StoreLock lock(mutex_);
  ++scan_number_;
  changes_.cost = 0;
  size_t block_count = 0;
  for (SnapshotDirectory* directory : directories) {
    if (directory != nullptr) block_count += substitute_blocks(*directory, excluded);
  }
  collect_garbage();
  update_charge();
  if (block_count == 0) return std::nullopt;
  for (const RowsetState& rowset : std::views::values(rowsets_)) {
    if (rowset.last_scan_number == scan_number_) continue;
    visit_blocks(rowset.copied_blocks,
                 [&](uint32_t index) { excluded.add_source(rowset.blocks[index].source); });
  }
  for (const SourceId source : reserved_sources_) excluded.add_source(source);
  for (const SourceId source : removed_sources_) excluded.add_source(source);
  for (const SourceId source : collected_sources_) excluded.add_source(source);
  selection.chunks = rows_.find_chunks(hashes);
  return selection;
}

size_t ClusteredCopy::substitute_blocks(SnapshotDirectory& directory, SourceSet& excluded) {
  size_t block_count = 0;
  for (uint32_t index = 0; index < directory.get_rowset_count(); ++index) {
    const auto found = rowsets_.find(get_rowset_key(directory, index));
    if (found == rowsets_.end()) continue;
    RowsetState& rowset = found->second;
    // A request may name a tablet twice.
    if (std::exchange(rowset.last_scan_number, scan_number_) == scan_number_) continue;
    if (rowset.copied_blocks.none()) continue;
    const BlockSet used = directory.remove_blocks(index, update_rowset(directory, index, rowset));
    block_count += used.count();
    visit_blocks(rowset.copied_blocks & ~used,
                 [&](uint32_t block) { excluded.add_source(rowset.blocks[block].source); });
  }
  return block_count;
}

BlockSet ClusteredCopy::update_rowset(const SnapshotDirectory& directory, uint32_t rowset_index,
                                      RowsetState& rowset) {
  const Timestamp timestamp = directory.get_timestamp();
  if (std::min(timestamp, directory.get_last_write_time()) > rowset.valid_until) {
    const BlockRange range{rowset_index, static_cast<uint32_t>(rowset.copied_blocks._Find_first()),
                           static_cast<uint32_t>(rowset.blocks.size())};
    std::array<BlockVersion, BlockSet().size()> versions;
    directory.read_versions(
        range, column_ids_,
        std::span(versions).subspan(range.first_block, range.get_block_count()));
    for (uint32_t index = range.first_block; index < range.end_block; ++index) {
      const Timestamp changed_at = std::min(versions[index].changed_at, timestamp);
      if (changed_at <= rowset.valid_until || !rowset.copied_blocks[index]) continue;
      BlockState& block = rowset.blocks[index];
      if (changed_at <= block.valid_from) continue;
      const Timestamp origin = std::max(block.valid_from, rowset.valid_until);
      if (correct_block({&directory, rowset_index, index}, origin, block)) {
        block.valid_from = changed_at;
        rowset.max_valid_from = std::max(rowset.max_valid_from, changed_at);
      } else {
        remove_block(rowset, index);
      }
    }
  }
  rowset.valid_until = std::max(rowset.valid_until, timestamp);
  BlockSet blocks = rowset.copied_blocks;
  if (timestamp < rowset.max_valid_from) {
    visit_blocks(rowset.copied_blocks, [&](uint32_t index) {
      blocks[index] = rowset.blocks[index].valid_from <= timestamp;
    });
  }
  return blocks;
}

bool ClusteredCopy::correct_block(BlockReference block, Timestamp origin, BlockState& state) {
  state.paid_scan_number = std::max(state.paid_scan_number, scan_number_);
  const uint64_t allowed_cost = scan_number_ + kMaxAdvanceCost - state.paid_scan_number;
  const uint64_t previous_cost = changes_.cost;
  changes_.max_cost = std::min(previous_cost + allowed_cost, kMaxChangeCostPerScan);
  changes_.size_bytes = 0;
  // After an error, the scan reads the block and reports it.
  const bool is_complete =
      block.directory->read_changes(block.rowset_index, block.block_index, origin, changes_) &&
      !has_long_string(changes_.added_rows);
  if (is_complete) {
    state.paid_scan_number += changes_.cost - previous_cost;
    apply_changes(state.source);
  }
  clear_rows(changes_.added_rows, changes_.added_indexes);
  clear_rows(changes_.removed_rows, changes_.removed_indexes);
  return is_complete;
}

void ClusteredCopy::apply_changes(SourceId source) {
  const auto list_keys = [&](const ColumnBatch& batch, std::span<const uint16_t> indexes) {
    absl::InlinedVector<std::optional<uint64_t>, 16> keys;
    for (size_t index = 0; index < indexes.size(); ++index) {
      keys.push_back(ClusteredRows::make_key(batch.columns[clustering_index_].get_value(index),
                                             make_row_position(source, indexes[index])));
    }
    return keys;
  };
  const auto removed_keys = list_keys(changes_.removed_rows, changes_.removed_indexes);
  const auto added_keys = list_keys(changes_.added_rows, changes_.added_indexes);
  const std::vector<uint16_t>& added_indexes = changes_.added_indexes;
  absl::InlinedVector<bool, 16> keeps_key(added_keys.size());
  for (const auto& [key, row] : std::views::zip(removed_keys, changes_.removed_indexes)) {
    if (!key) continue;
    const auto index =
        static_cast<size_t>(std::ranges::lower_bound(added_indexes, row) - added_indexes.begin());
    if (index < added_keys.size() && added_keys[index] == key) {
      keeps_key[index] = true;
    } else {
      rows_.remove_row(*key);
    }
  }
  absl::InlinedVector<ValueView, 8> values(columns_.size());
  for (size_t index = 0; index < added_keys.size(); ++index) {
    const std::optional<uint64_t>& key = added_keys[index];
    if (!key) continue;
    for (size_t column = 0; column < values.size(); ++column) {
      values[column] = changes_.added_rows.columns[column].get_value(index);
    }
    keeps_key[index] ? rows_.update_row(*key, values) : rows_.insert_row(*key, values);
  }
}

ClusteredCopy::RowsetState& ClusteredCopy::get_rowset(BlockReference block) {
  const auto [position, is_new] =
      rowsets_.try_emplace(get_rowset_key(*block.directory, block.rowset_index));
  RowsetState& rowset = position->second;
  if (is_new) rowset.last_scan_number = scan_number_;
  if (rowset.blocks.size() <= block.block_index) {
    block_state_count_ += block.block_index + 1 - rowset.blocks.size();
    rowset.blocks.resize(block.block_index + 1);
  }
  return rowset;
}

std::vector<ClusteredCopy::BlockReference> ClusteredCopy::count_misses(
    Directories directories, std::span<const exec::SelectedRange> ranges) {
  size_t missed_count = 0;
  for (const exec::SelectedRange& range : ranges) missed_count += range.blocks.get_block_count();
  std::vector<BlockReference> due_blocks;
  const StoreLock lock(mutex_);
  const size_t max_due_count = is_adding_blocks_
                                   ? 0
                                   : std::clamp(missed_count / kMissesPerAddedBlock,
                                                kMinAddedBlockLimit, kMaxAddedBlockLimit);
  for (const auto& [directory_index, range, conjuncts] : ranges) {
    if (directories[directory_index] == nullptr) continue;
    BlockReference block{directories[directory_index], range.rowset_index, range.end_block - 1};
    RowsetState& rowset = get_rowset(block);
    for (block.block_index = range.first_block; block.block_index < range.end_block;
         ++block.block_index) {
      BlockState& state = rowset.blocks[block.block_index];
      if (state.source != 0 ||
          ++state.miss_count < options_.min_miss_count << (2 * state.failure_count) ||
          due_blocks.size() == max_due_count) {
        continue;
      }
      state.miss_count = 0;
      due_blocks.push_back(block);
    }
  }
  is_adding_blocks_ |= !due_blocks.empty();
  return due_blocks;
}

void ClusteredCopy::add_missed_blocks(Directories directories,
                                      std::span<const exec::SelectedRange> ranges) {
  if (ranges.empty() || account_->get_bytes() >= options_.limit_bytes) return;
  const std::vector<BlockReference> due_blocks = count_misses(directories, ranges);
  if (due_blocks.empty()) return;
  // Covers the source blocks and their copies, so the scans that add blocks share one limit.
  MemoryCharge reservation(*account_);
  std::vector<BlockReference> blocks;
  std::vector<SourceBlock> sources;
  std::vector<SourceId> source_ids;
  std::set<std::pair<RowsetKey, uint32_t>> read_blocks;
  size_t size_bytes = 0;
  for (const BlockReference& block : due_blocks) {
    if (blocks.size() >= kMinAddedBlockLimit &&
        size_bytes > options_.limit_bytes / kAdditionsPerLimit)
      break;
    // A request may name a tablet twice.
    if (!read_blocks
             .emplace(get_rowset_key(*block.directory, block.rowset_index), block.block_index)
             .second)
      continue;
    const size_t previous_bytes = reservation.get_bytes();
    if (!try_reserve_bytes(reservation, estimate_source_bytes(*block.directory))) break;
    Result<SourceBlock> source = SourceBlock::read_block(
        *block.directory, {block.rowset_index, block.block_index, block.block_index + 1}, columns_,
        clustering_index_);
    const SourceBlock::CopySize copy_size =
        source ? source->measure_copy() : SourceBlock::CopySize();
    const bool is_suitable =
        source && copy_size.max_string_bytes <= kMaxStringBytes &&
        source->estimate_distinct_count() >=
            std::min(options_.min_distinct_count, source->get_keys().size() / 2 + 1) &&
        try_reserve_bytes(reservation, copy_size.size_bytes);
    const SourceId source_id = reserve_source(block, is_suitable);
    if (source_id == 0) {
      reservation.set_bytes(previous_bytes);
      continue;
    }
    size_bytes += copy_size.size_bytes;
    blocks.push_back(block);
    sources.push_back(*std::move(source));
    source_ids.push_back(source_id);
  }
  std::ranges::sort(source_ids);
  insert_rows(sources, source_ids);

  const StoreLock lock(mutex_);
  for (const auto& [block, source_id] : std::views::zip(blocks, source_ids)) {
    register_block(block, source_id);
  }
  reserved_sources_.clear();
  is_adding_blocks_ = false;
  update_charge();
}

size_t ClusteredCopy::estimate_source_bytes(const SnapshotDirectory& directory) const {
  const bool has_strings =
      std::ranges::contains(columns_, PhysicalType::kBytes, &ColumnInfo::physical_type);
  return rows_per_block_ * columns_.size() * sizeof(int64_t) +
         (has_strings ? directory.get_block_string_bytes() : 0);
}

bool ClusteredCopy::try_reserve_bytes(MemoryCharge& reservation, size_t size_bytes) const {
  reservation.set_bytes(reservation.get_bytes() + size_bytes);
  if (account_->get_bytes() <= options_.limit_bytes) return true;
  reservation.set_bytes(reservation.get_bytes() - size_bytes);
  return false;
}

SourceId ClusteredCopy::reserve_source(BlockReference block, bool is_suitable) {
  const StoreLock lock(mutex_);
  if (!is_suitable || (free_sources_.empty() && last_source_ == kMaxSourceId)) {
    BlockState& state = get_rowset(block).blocks[block.block_index];
    state.failure_count = std::min(state.failure_count + 1, kMaxFailureCount);
    return 0;
  }
  if (free_sources_.empty()) free_sources_.push_back(++last_source_);
  reserved_sources_.push_back(free_sources_.back());
  free_sources_.pop_back();
  return reserved_sources_.back();
}

void ClusteredCopy::insert_rows(std::span<const SourceBlock> sources,
                                std::span<const SourceId> source_ids) {
  // These have an index of `sources` in place of the source ID.
  std::vector<uint64_t> keys;
  for (SourceId index = 0; index < sources.size(); ++index) {
    for (const uint64_t key : sources[index].get_keys()) {
      keys.push_back(key + make_row_position(index, 0));
    }
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  const auto get_source_index = [](uint64_t key) {
    return static_cast<SourceId>(static_cast<RowPosition>(key) / kMaxBlockRows);
  };
  std::vector<ValueView> values(kInsertedRowsPerLock * columns_.size());
  const auto rows = std::views::chunk(std::span(values), columns_.size());
  for (const auto& slice : std::views::chunk(keys, kInsertedRowsPerLock)) {
    for (const uint64_t key : slice)
      sources[get_source_index(key)].prefetch_row(key % kMaxBlockRows);
    for (const auto& [key, row] : std::views::zip(slice, rows)) {
      sources[get_source_index(key)].read_row(key % kMaxBlockRows, row);
    }
    const StoreLock lock(mutex_);
    for (const auto& [key, row] : std::views::zip(slice, rows)) {
      const SourceId index = get_source_index(key);
      rows_.insert_row(key - make_row_position(index, 0) + make_row_position(source_ids[index], 0),
                       row);
    }
    update_charge();
  }
}

void ClusteredCopy::register_block(BlockReference block, SourceId source) {
  RowsetState& rowset = get_rowset(block);
  BlockState& state = rowset.blocks[block.block_index];
  state.source = source;
  state.valid_from = block.directory->get_timestamp();
  state.paid_scan_number = scan_number_;
  state.used_check_number = check_number_;
  rowset.valid_until = rowset.copied_blocks.none() ? state.valid_from
                                                   : std::min(rowset.valid_until, state.valid_from);
  rowset.max_valid_from = std::max(rowset.max_valid_from, state.valid_from);
  rowset.copied_blocks.set(block.block_index);
}

void ClusteredCopy::remove_block(RowsetState& rowset, size_t block_index) {
  BlockState& state = rowset.blocks[block_index];
  removed_sources_.push_back(std::exchange(state.source, 0));
  state.failure_count = std::min(state.failure_count + 1, kMaxFailureCount);
  rowset.copied_blocks.reset(block_index);
}

void ClusteredCopy::expire_blocks(Directories directories,
                                  std::span<const exec::SelectedRange> ranges) {
  const StoreLock lock(mutex_);
  ++check_number_;
  for (const auto& [directory_index, range, conjuncts] : ranges) {
    if (directories[directory_index] == nullptr) continue;
    RowsetState& rowset =
        get_rowset({directories[directory_index], range.rowset_index, range.end_block - 1});
    for (uint32_t index = range.first_block; index < range.end_block; ++index) {
      rowset.blocks[index].used_check_number = check_number_;
    }
  }
  for (auto position = rowsets_.begin(); position != rowsets_.end();) {
    RowsetState& rowset = position->second;
    const bool is_absent = scan_number_ - rowset.last_scan_number >
                           kMaxAbsentCheckCount * options_.expiry_check_interval;
    for (size_t index = 0; index < rowset.blocks.size(); ++index) {
      if (!rowset.copied_blocks[index]) continue;
      if (is_absent ||
          check_number_ - rowset.blocks[index].used_check_number > kMaxUnusedCheckCount) {
        remove_block(rowset, index);
      }
    }
    if (is_absent) block_state_count_ -= rowset.blocks.size();
    position = is_absent ? rowsets_.erase(position) : std::next(position);
  }
}

void ClusteredCopy::collect_garbage() {
  if (collected_sources_.empty()) collected_sources_.swap(removed_sources_);
  if (collected_sources_.empty()) return;
  SourceSet sources;
  for (const SourceId source : collected_sources_) sources.add_source(source);
  for (size_t count = 0; count < kCollectedChunksPerScan; ++count) {
    const std::optional<uint64_t> next_key = rows_.remove_sources(sources, collected_key_);
    collected_key_ = next_key.value_or(0);
    if (!next_key) return free_sources_.append_range(std::exchange(collected_sources_, {}));
  }
}

void ClusteredCopy::update_charge() {
  charge_.set_bytes(rows_.get_size_bytes() + 2 * (rowsets_.size() * sizeof(RowsetState) +
                                                  block_state_count_ * sizeof(BlockState)));
}

}  // namespace nyala::storage
