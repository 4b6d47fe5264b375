#include "storage/maintenance/rowset_flusher.h"

#include <deque>

#include "common/random.h"
#include "storage/allocation_scope.h"
#include "storage/index/key_lookup.h"
#include "storage/maintenance/merge.h"

namespace nyala::storage {
namespace {

/// A group of blocks ends once its private pages have the size of this many batches of reads, which
/// suffices for 10 columns of a rowset, but not before they have kMinGroupPageBytes.
constexpr size_t kBatchesPerGroup = 5;
constexpr size_t kMinGroupPageBytes = 4 << 20;
/// It also ends once its strings have this size.
constexpr int64_t kMaxGroupStringBytes = 16 << 20;

/// Returns true once the deltas have cost about as much as new bases do. The threshold varies with
/// `seed`, or the groups that were loaded together would all be rewritten by one flush.
bool should_rewrite_bases(const DeltaCost& cost, uint64_t seed) {
  return static_cast<double>(cost.delta_bytes) >
         (0.5 + Random(seed).draw_fraction()) * static_cast<double>(cost.base_bytes);
}

}  // namespace

RowsetFlusher::RowsetFlusher(StoreState& state, const FlushTarget& target,
                             std::shared_ptr<const ColumnLayout> layout, MemoryCharge& charge)
    : state_(state),
      flush_target_(target),
      layout_(std::move(layout)),
      charge_(charge),
      undo_flusher_(target),
      run_flusher_(state, target),
      buffer_(state.context.working_memory),
      saved_write_reader_(state.context) {}

bool RowsetFlusher::has_dropped_column(const Rowset& rowset) const {
  const ColumnLayout* previous = rowset.get_stored_layout().get();
  return previous != nullptr && previous != layout_.get() &&
         std::ranges::any_of(previous->get_columns(), [&](const ColumnInfo& column) {
           return layout_->find_column_in_slot(column.slot) == nullptr;
         });
}

bool RowsetFlusher::must_examine(const StoredRowset& stored, bool is_tail) const {
  return (stored.has_open_block && !is_tail) ||
         stored.first_undo_expiry <= target_->retained.horizon ||
         std::ranges::any_of(stored.usages, [&](const StoredRowset::Usage& usage) {
           return target_->must_empty(*usage.file);
         });
}

void RowsetFlusher::set_writers(DataFileWriter& writer, DataFileWriter& survivor_writer) {
  const FlushTarget& base = flush_target_;
  target_.emplace(base.layout, base.timestamp, base.timestamps, base.retained, base.emptied_files,
                  writer, survivor_writer);
}

void RowsetFlusher::choose_target(const FlushedRowset& flushed) {
  const FlushTarget& base = flush_target_;
  const StoredRowset* previous = flushed.entry.stored.get();
  SharedContext& context = state_.context;
  // Each flush of the tail has left a few of its blocks in another file, and a cold scan would need
  // a request for each of those and each column. So they are copied once the rowset is complete.
  if (previous != nullptr && previous->has_open_block && !flushed.entry.is_tail &&
      !is_unordered(flushed.entry.is_clustered, previous->shape) &&
      flushed.entry.retired_at > kMaxTimestamp &&
      (context.exceeds_cache() || context.environment.should_inject_fault("storage.defragment"))) {
    set_writers(base.survivor_writer, base.survivor_writer);
    for (const StoredRowset::Usage& usage : previous->usages)
      target_->emptied_files.insert(usage.file->number);
    has_defragmented_rowset_ = true;
  } else if (has_defragmented_rowset_ && flushed.entry.is_tail) {
    // These pages will be copied too, and would leave unreferenced bytes in a long-lived file.
    set_writers(base.writer, base.writer);
  } else {
    set_writers(base.writer, base.survivor_writer);
  }
}

std::vector<RowsetFlusher::ChangedBlock> RowsetFlusher::find_changed_blocks(
    FlushedRowset& flushed) const {
  const bool drops_pages = has_dropped_column(*flushed.rowset);
  const auto must_empty = [&](const FileShare& share) { return target_->must_empty(*share.file); };
  std::vector<ChangedBlock> changed_blocks;
  for (size_t index = 0; index < flushed.block_count; ++index) {
    StoreLock lock(state_.mutex);
    Block& block = *flushed.rowset->blocks[index];
    const StoredBlock* stored = flushed.blocks.emplace_back(block.get_image()).block.get();
    const bool has_writes =
        page_changes_ != PageChanges::kNone && (block.has_dirty_page || !block.undo.is_empty() ||
                                                block.has_deferred_write(target_->timestamp));
    lock.unlock();
    const bool may_grow = flushed.entry.is_tail && index + 1 == flushed.block_count;
    const bool needs_page_list = has_writes || drops_pages || stored == nullptr ||
                                 !stored->page_list || target_->must_move(stored->page_list) ||
                                 std::ranges::any_of(stored->page_shares, must_empty);
    if (needs_page_list || (!may_grow && !stored->bloom_filter) ||
        target_->must_move(stored->bloom_filter) ||
        undo_flusher_.must_rewrite(stored->undo_segments)) {
      changed_blocks.push_back({index, &block, may_grow, needs_page_list,
                                std::make_shared<StoredBlock>(stored ? *stored : StoredBlock())});
    }
  }
  return changed_blocks;
}

Result<void> RowsetFlusher::flush_rowset(FlushedRowset& flushed) {
  Rowset& rowset = *flushed.rowset;
  const std::shared_ptr<const StoredRowset> previous = flushed.entry.stored = rowset.get_stored();
  if (previous != nullptr) flushed.entry.directory = previous->directory;
  flushed.blocks.clear();
  choose_target(flushed);
  const bool drops_pages = has_dropped_column(rowset);
  const bool is_stale =
      previous == nullptr || must_examine(*previous, flushed.entry.is_tail) || drops_pages;
  StoreLock lock(state_.mutex);
  if (!is_stale && !rowset.has_unsaved_blocks() && !run_flusher_.has_work(rowset)) return {};
  const bool saves_run =
      !drops_pages && !flushed.entry.is_tail && run_flusher_.capture_writes(rowset);
  page_changes_ = saves_run           ? PageChanges::kNone
                  : rowset.has_runs() ? PageChanges::kUnsavedAndRuns
                                      : PageChanges::kUnsaved;
  const bool writes_blocks = is_stale || !saves_run;
  if (writes_blocks) RETURN_IF_ERROR(load_rowset(state_, lock, rowset, flushed.pins));
  rowset_hash_ = hash_bytes(rowset.min_key);
  lock.unlock();
  if (writes_blocks) RETURN_IF_ERROR(write_blocks(flushed));
  return saves_run ? run_flusher_.write_run(*previous, flushed) : Result<void>();
}

Result<void> RowsetFlusher::write_blocks(FlushedRowset& flushed) {
  const std::shared_ptr<const StoredRowset> previous = flushed.entry.stored;
  std::vector<ChangedBlock> changed_blocks = find_changed_blocks(flushed);
  if (changed_blocks.empty() && !target_->must_move(flushed.entry.directory) &&
      page_changes_ != PageChanges::kUnsavedAndRuns) {
    return {};
  }
  // The deltas and page lists stay until the next fold, and so outlive the runs in this flush's
  // file.
  if (page_changes_ != PageChanges::kUnsaved &&
      std::ranges::any_of(changed_blocks, &ChangedBlock::needs_page_list)) {
    set_writers(flush_target_.survivor_writer, flush_target_.survivor_writer);
  }

  std::vector<ChangedBlock*> paged_blocks;
  for (ChangedBlock& changed : changed_blocks) {
    if (changed.needs_page_list) {
      paged_blocks.push_back(&changed);
    } else {
      const AllocationScope allocation_scope(state_.context);
      RETURN_IF_ERROR(write_filter_and_undo(changed, {}));
    }
  }
  for (std::span<ChangedBlock* const> rest = paged_blocks; !rest.empty();) {
    ASSIGN_OR_RETURN(const size_t count, write_group(rest, flushed.indexes));
    rest = rest.subspan(count);
  }
  // The page lists are together, so that a scan reads them with one request.
  size_t size_bytes = 0;
  for (ChangedBlock& changed : changed_blocks) {
    BlockImage& image = flushed.blocks[changed.index];
    if (changed.needs_page_list) {
      ASSIGN_OR_RETURN(changed.stored->page_list,
                       target_->writer.append_extent(changed.pages->encode_list(*layout_)));
      changed.stored->layout = layout_;
      size_bytes += changed.pages->get_size_bytes();
      image.pages = std::move(changed.pages);
    }
    size_bytes += changed.stored->get_size_bytes();
    image.block = std::move(changed.stored);
  }
  ASSIGN_OR_RETURN(flushed.entry.directory,
                   target_->writer.append_extent(encode_directory(flushed.blocks)));
  flushed.entry.stored = std::make_shared<const StoredRowset>(
      summarize_blocks(*layout_, flushed.entry.directory, flushed.blocks, previous.get(),
                       target_->retained.horizon));
  // The unchanged page lists were needed only for the summary.
  for (BlockImage& image : flushed.blocks) {
    if (image.block->page_list.file != target_->writer.get_file()) image.pages.reset();
  }
  state_.context.charge_working_memory(charge_, charge_.get_bytes() + size_bytes);
  return {};
}

Result<size_t> RowsetFlusher::write_group(std::span<ChangedBlock* const> blocks,
                                          std::span<FlushedIndex> indexes) {
  const AllocationScope allocation_scope(state_.context);
  std::vector<MetadataPin> slot_pins;
  std::vector<Block*> loaded_blocks;
  {
    StoreLock lock(state_.mutex);
    int64_t string_bytes = 0;
    for (size_t index = 0; index < blocks.size() && string_bytes < kMaxGroupStringBytes; ++index) {
      Block& block = *loaded_blocks.emplace_back(blocks[index]->block);
      slot_pins.emplace_back(block.slot_pin_count);
      string_bytes += block.get_max_string_bytes();
    }
    RETURN_IF_ERROR(try_load_slots(state_, lock, loaded_blocks));
  }
  std::deque<BlockFlusher> flushers;
  std::vector<Extent> extents;
  size_t page_bytes = 0;
  const size_t limit_bytes = kBatchesPerGroup * state_.context.get_read_ahead_bytes();
  while (flushers.size() < loaded_blocks.size() &&
         page_bytes < std::max(kMinGroupPageBytes, limit_bytes)) {
    Block& block = *loaded_blocks[flushers.size()];
    BlockFlusher& flusher = flushers.emplace_back(state_, *target_, buffer_, page_changes_);
    RETURN_IF_ERROR(flusher.open_block(block, saved_write_reader_));
    flusher.collect_deferred_extents(extents);
    page_bytes += flusher.estimate_page_bytes();
  }
  MemoryCharge page_charge(state_.context.working_memory);
  state_.context.charge_working_memory(page_charge, page_bytes);
  RETURN_IF_ERROR(buffer_.load_extents(extents, limit_bytes));
  for (BlockFlusher& flusher : flushers) RETURN_IF_ERROR(flusher.apply_deferred_writes());
  for (const ColumnInfo& column : layout_->get_columns()) {
    extents.clear();
    DeltaCost cost;
    for (const BlockFlusher& flusher : flushers) {
      flusher.collect_moved_extents(column, extents);
      flusher.add_delta_cost(column, cost);
    }
    RETURN_IF_ERROR(buffer_.load_extents(extents, limit_bytes));
    const bool rewrites_group = should_rewrite_bases(cost, rowset_hash_ + column.id.value);
    for (BlockFlusher& flusher : flushers)
      RETURN_IF_ERROR(flusher.flush_column(column, rewrites_group));
  }
  for (size_t index = 0; index < flushers.size(); ++index) {
    ChangedBlock& changed = *blocks[index];
    for (FlushedIndex& flushed : indexes) {
      flushed.changed_blocks[changed.index] =
          flushers[index].is_column_changed(*layout_->find_column(flushed.index->get_column()));
    }
    RETURN_IF_ERROR(flushers[index].weigh_deleted_rows());
    changed.pages = flushers[index].finish_pages(*changed.stored);
    RETURN_IF_ERROR(write_filter_and_undo(changed, flushers[index].get_undo_chunks()));
  }
  return flushers.size();
}

Result<void> RowsetFlusher::write_filter_and_undo(ChangedBlock& changed,
                                                  std::span<const UndoChunk> chunks) {
  StoredBlock& stored = *changed.stored;
  RETURN_IF_ERROR(move_extent(*target_, buffer_, target_->survivor_writer, stored.bloom_filter));
  if (!changed.may_grow && !stored.bloom_filter) {
    ASSIGN_OR_RETURN(stored.bloom_filter, write_bloom_filter(*changed.block));
  }
  ASSIGN_OR_RETURN(stored.undo_segments, undo_flusher_.flush_undo(stored.undo_segments, chunks));
  return {};
}

Result<Extent> RowsetFlusher::write_bloom_filter(Block& block) {
  StoreLock lock(state_.mutex);
  ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state_, lock, *layout_, block));
  lock.unlock();
  std::vector<uint64_t> hashes(keys.get_row_count());
  for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = hash_bytes(keys.read_key(row));
  return target_->writer.append_extent(build_bloom_filter(hashes));
}

}  // namespace nyala::storage
