#include "storage/maintenance/flush.h"

#include "storage/history/leased_versions.h"
#include "storage/maintenance/index_flusher.h"
#include "storage/maintenance/merge.h"

namespace nyala::storage {
namespace {

/// Most of a flush's file is obsolete after the next flush, and the rest then has to be moved. So
/// long-lived pages get a separate file, which is worth its syncs from either of these sizes.
constexpr uint64_t kMinSurvivorBytes = 256 << 10;
constexpr uint64_t kMinStoreBytesForSurvivors = 64 << 20;

class Flush final : public FlushJob {
 public:
  Flush(std::shared_ptr<StoreState> state, FlushMark mark, CallerStateEncoder finish_state);

  Result<void> run_flush() override;

 private:
  Result<void> write_files();
  /// Returns the manifest, which is not written yet.
  Result<Manifest> write_rowsets(const FlushTarget& target);
  Result<void> commit_file(DataFileWriter& writer);
  void install_result();
  void cache_leased_versions();
  void remove_obsolete_files();

  const std::shared_ptr<StoreState> state_;
  CallerStateEncoder finish_state_;
  FlushMark mark_;
  std::optional<Error> failure_;
  std::shared_ptr<const ColumnLayout> layout_;
  Timestamp timestamp_;
  TimestampMap timestamps_;
  std::string deleted_rows_;
  TimestampSet servable_;
  /// The store timestamps of servable_ and those of open snapshots.
  TimestampSet retained_;
  /// Those of the leases and the open snapshots before timestamp_, ascending.
  std::vector<Timestamp> leases_;
  std::vector<FlushedRowset> rowsets_;
  /// The blocks that install_result has replaced.
  std::vector<Block*> changed_blocks_;
  /// Destroyed by run_flush, off the writer's thread.
  RowsetList expired_rowsets_;
  DurableState result_;
  bool has_postponed_fold_ = false;
  /// The file's buffer, and the descriptions of blocks that are not installed yet.
  MemoryCharge working_memory_{state_->context.working_memory};
};

Flush::Flush(std::shared_ptr<StoreState> shared_state, FlushMark mark,
             CallerStateEncoder finish_state)
    : state_(std::move(shared_state)),
      finish_state_(std::move(finish_state)),
      mark_(std::move(mark)) {
  StoreState& state = *state_;
  const StoreLock lock(state.mutex);
  if (state.failure != nullptr) failure_ = *state.failure;
  layout_ = state.flush_layout = state.layout;
  timestamp_ = state.flush_time = state.log_time;
  state.undo_cells.clear_cells();
  state.deferred_cells.clear_cells();
  servable_ = state.servable =
      state.servable.apply_policy(state.policy, state.timestamps.get_log_time());
  state.timestamps.discard_shifts(servable_, state.durable.log_time);
  timestamps_ = state.timestamps;
  deleted_rows_ = state.deleted_rows.encode_rows();
  retained_ = timestamps_.map_timestamps(servable_);
  // An open snapshot holds its own references to rowsets, and through them to their files.
  for (std::shared_ptr<Rowset>& rowset : std::exchange(state.retired, {})) {
    const bool is_needed = retained_.overlaps_interval(rowset->created_at, rowset->retired_at);
    if (!is_needed) {
      state.last_rowset_discard_time = std::max(state.last_rowset_discard_time, rowset->retired_at);
    }
    (is_needed ? state.retired : expired_rowsets_).push_back(std::move(rowset));
  }
  for (const Timestamp timestamp : state.open_snapshot_timestamps) {
    retained_.add_timestamp(timestamp);
  }
  leases_ = state.open_snapshot_timestamps;
  for (const Timestamp leased : state.policy.leased_timestamps) {
    if (servable_.contains_timestamp(leased)) leases_.push_back(timestamps_.map_timestamp(leased));
  }
  std::erase_if(leases_, [&](Timestamp leased) { return leased >= timestamp_; });
  std::ranges::sort(leases_);
  for (const std::shared_ptr<Rowset>& rowset : state.get_all_rowsets()) {
    rowsets_.push_back({rowset,
                        rowset->get_block_count(),
                        {.created_at = rowset->created_at,
                         .retired_at = rowset->retired_at,
                         .is_clustered = rowset->is_clustered,
                         .is_tail = rowset.get() == state.live->get_tail(),
                         .is_inherited = rowset->is_inherited}});
    for (const std::shared_ptr<RowsetIndex>& index : rowset->indexes.get_indexes()) {
      index->begin_flush();
      rowsets_.back().indexes.push_back({index});
    }
  }
}

Result<void> Flush::run_flush() {
  if (failure_) return std::unexpected(*failure_);
  expired_rowsets_.clear();
  if (finish_state_) std::exchange(finish_state_, nullptr)(mark_.caller_state);
  SharedContext& context = state_->context;
  FileSystem& file_system = context.environment.get_file_system();
  if (state_->get_durable_state().manifest_file_number == 0) {
    RETURN_IF_ERROR(file_system.create_directories(state_->directory));
  }
  RETURN_IF_ERROR(write_files());
  install_result();
  working_memory_.set_bytes(0);
  cache_leased_versions();
  rowsets_.clear();
  remove_obsolete_files();
  update_merge_score(*state_);
  context.metrics.flushes.Increment();
  context.evict_excess();
  return {};
}

Result<void> Flush::write_files() {
  SharedContext& context = state_->context;
  FileSystem& file_system = context.environment.get_file_system();
  const FileUsage& usage = state_->get_durable_state().file_usage;
  std::set<uint64_t> emptied_files = usage.choose_files_to_empty();
  // It is created first, because the file with the manifest must have the highest number.
  std::optional<DataFileWriter> survivor_writer;
  if (usage.sum_data_bytes(emptied_files) >= kMinSurvivorBytes ||
      usage.get_disk_bytes() >= kMinStoreBytesForSurvivors ||
      (usage.get_file_count() != 0 &&
       context.environment.should_inject_fault("storage.survivor_file"))) {
    survivor_writer.emplace(file_system, state_->create_file(FileKind::kMerge));
  }
  context.charge_working_memory(working_memory_,
                                (survivor_writer ? 2 : 1) * DataFileWriter::kMaxBufferBytes);
  DataFileWriter writer(file_system, state_->create_file(FileKind::kFlush));
  const FlushTarget target{*layout_,
                           timestamp_,
                           timestamps_,
                           retained_,
                           std::move(emptied_files),
                           writer,
                           survivor_writer ? *survivor_writer : writer};
  ASSIGN_OR_RETURN(const Manifest manifest, write_rowsets(target));
  if (survivor_writer && manifest.files.contains(survivor_writer->get_file()->number)) {
    RETURN_IF_ERROR(write_merge_footer(*survivor_writer));
    RETURN_IF_ERROR(commit_file(*survivor_writer));
  }
  RETURN_IF_ERROR(write_manifest(writer, manifest));
  return commit_file(writer);
}

Result<void> Flush::commit_file(DataFileWriter& writer) {
  RETURN_IF_ERROR(state_->commit_file(writer));
  state_->context.metrics.flush_bytes.Increment(static_cast<double>(writer.get_file()->size_bytes));
  return {};
}

Result<Manifest> Flush::write_rowsets(const FlushTarget& target) {
  const DataFileWriter& writer = target.writer;
  RowsetFlusher flusher(*state_, target, layout_, working_memory_);
  IndexFlusher index_flusher(*state_, target);
  Manifest manifest{layout_->get_schema(), std::move(mark_), timestamp_, servable_,
                    timestamps_,           deleted_rows_};
  result_.log_time = timestamp_;
  result_.manifest_file_number = writer.get_file()->number;
  result_.retained_timestamps = retained_.earlier_timestamps;
  result_.file_usage = {};
  result_.file_usage.add_file(writer.get_file());
  for (FlushedRowset& flushed : rowsets_) {
    RETURN_IF_ERROR(flusher.flush_rowset(flushed));
    RETURN_IF_ERROR(index_flusher.flush_indexes(flushed));
    result_.file_usage.add_rowset(flushed.entry, *flushed.entry.stored, retained_);
    manifest.rowsets.push_back(flushed.entry);
  }
  state_->context.metrics.flush_undo_bytes.Increment(static_cast<double>(flusher.get_undo_bytes()));
  has_postponed_fold_ = flusher.has_postponed_fold();
  manifest.files = result_.file_usage.get_files();
  return manifest;
}

void Flush::install_result() {
  StoreState& state = *state_;
  for (FlushedRowset& flushed : rowsets_) {
    const std::vector<BlockImage> images = std::exchange(flushed.blocks, {});
    Rowset& rowset = *flushed.rowset;
    // The summary comes first, because it stands in for the slots that are evicted afterwards.
    if (flushed.entry.stored != rowset.get_stored()) {
      const StoreLock lock(state.mutex);
      if (flushed.runs) {
        rowset.complete_run_flush(flushed.entry.stored, layout_, *flushed.runs, images, timestamp_);
      } else {
        rowset.complete_fold(flushed.entry.stored, layout_);
      }
    }
    for (const FlushedIndex& changed : flushed.indexes) {
      const StoreLock lock(state.mutex);
      changed.index->complete_flush(changed.stored);
    }
    if (flushed.runs) continue;
    for (size_t index = 0; index < images.size(); ++index) {
      BlockImage replaced;  // Destroyed after the lock is released.
      const StoreLock lock(state.mutex);
      Block& block = *rowset.blocks[index];
      replaced = block.get_image();
      if (block.stored == images[index].block) {
        block.update_metadata_charge();
      } else {
        block.complete_flush(images[index], *layout_, timestamp_);
        block.old_versions.retain_leased_versions(leases_);
        changed_blocks_.push_back(&block);
      }
    }
  }
  result_.file_usage.compute_totals();
  const FileMap referenced_files = result_.file_usage.get_files();
  const StoreLock lock(state.mutex);
  state.unreferenced_files.merge(state.durable.file_usage.get_files());
  for (const auto& [number, file] : referenced_files) state.unreferenced_files.erase(number);
  if (state.last_write_time <= state.durable.log_time && !state.has_unsaved_merge &&
      !state.has_unsaved_index_change) {
    result_.file_usage.record_cleanup(state.durable.file_usage);
  }
  state.durable = std::move(result_);
  state.stored_data.set_bytes(state.durable.file_usage.get_row_bytes());
  state.has_unsaved_merge = false;
  state.is_fold_due = has_postponed_fold_;
  // After a schema change during the flush, another one must examine the indexes.
  state.has_unsaved_index_change &=
      state.layout != layout_ ||
      !std::ranges::all_of(state.live->get_rowsets(), &RowsetIndexes::is_complete,
                           &Rowset::indexes);
}

void Flush::cache_leased_versions() {
  if (leases_.empty()) return;
  for (Block* block : changed_blocks_) {
    // The flush has succeeded. A read of the block gets this error too, and reports it.
    if (!cache_leased_version(*state_, *layout_, leases_, *block)) return;
  }
}

void Flush::remove_obsolete_files() {
  FileMap removed_files;  // Closed after the lock is released.
  {
    const StoreLock lock(state_->mutex);
    FileMap& files = state_->unreferenced_files;
    for (auto entry = files.begin(); entry != files.end();) {
      const auto current = entry++;
      if (current->second.use_count() == 1) removed_files.insert(files.extract(current));
    }
  }
  FileSystem& file_system = state_->context.environment.get_file_system();
  // After a crash before the removal is durable, open_store removes the file.
  for (const auto& [number, file] : removed_files) {
    if (file_system.remove_path(file->path)) continue;
    const StoreLock lock(state_->mutex);
    state_->unreferenced_files.emplace(number, file);
  }
}

}  // namespace

std::unique_ptr<FlushJob> begin_flush(std::shared_ptr<StoreState> state, FlushMark mark,
                                      CallerStateEncoder finish_state) {
  return std::make_unique<Flush>(std::move(state), std::move(mark), std::move(finish_state));
}

}  // namespace nyala::storage
