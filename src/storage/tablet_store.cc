#include "storage/tablet_store.h"

#include "storage/cache/metadata_prefetch.h"
#include "storage/history/change_snapshot.h"
#include "storage/load/load_file_applier.h"
#include "storage/maintenance/flush.h"
#include "storage/maintenance/merge.h"
#include "storage/maintenance/recovery.h"
#include "storage/maintenance/scrub.h"
#include "storage/read/block_changes.h"
#include "storage/read/snapshot.h"
#include "storage/write/operation_applier.h"
#include "storage/write/operation_evaluator.h"

namespace nyala {
namespace storage {
namespace {

/// A flush is not due only to free less than this.
constexpr double kMinCleanupBytes = 4 << 10;
/// While writes continue, it is also not due only to free less than this, or than this share
/// of the store. A flush of scattered writes costs almost the same however few they are.
constexpr double kMinBusyCleanupBytes = 32 << 20;
constexpr double kMinBusyCleanupShare = 0.125;

double get_cleanup_score(const StoreState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (state.has_unsaved_merge || state.has_unsaved_index_change || state.is_fold_due) return 1;
  uint64_t freed_bytes = 0;
  for (const auto& [number, file] : state.unreferenced_files) {
    if (file.use_count() == 1) freed_bytes += file->size_bytes;
  }
  if (freed_bytes != 0 && state.last_write_time <= state.durable.log_time) return 1;
  const TimestampMap& timestamps = state.timestamps;
  const Timestamp horizon =
      timestamps.map_timestamp(add_duration(timestamps.get_log_time(), -state.policy.window));
  const FileUsage& usage = state.durable.file_usage;
  const bool is_idle = state.last_write_time <= horizon;
  freed_bytes += usage.get_expired_bytes(horizon) + usage.get_reclaimable_bytes();
  if (is_idle) freed_bytes += state.accounts.undo.get_bytes();
  for (const Timestamp timestamp : state.durable.retained_timestamps) {
    bool is_used = std::ranges::contains(state.open_snapshot_timestamps, timestamp);
    for (const Timestamp leased : state.policy.leased_timestamps) {
      is_used = is_used || timestamps.map_timestamp(leased) == timestamp;
    }
    if (is_used) continue;
    freed_bytes += usage.get_leased_bytes();
    break;
  }
  const double min_busy_bytes = std::max(
      kMinBusyCleanupBytes, kMinBusyCleanupShare * static_cast<double>(usage.get_disk_bytes()));
  return static_cast<double>(freed_bytes) / (is_idle ? kMinCleanupBytes : min_busy_bytes);
}

std::shared_ptr<RowsetVersion> get_version_at(const StoreState& state, Timestamp timestamp)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (timestamp >= state.last_merge_time) return state.live;
  RowsetList rowsets = state.get_all_rowsets();
  std::erase_if(rowsets, [=](const auto& rowset) { return !rowset->is_visible_at(timestamp); });
  Rowset* tail = state.live->get_tail();
  return std::make_shared<RowsetVersion>(
      std::move(rowsets), tail != nullptr && tail->is_visible_at(timestamp) ? tail : nullptr);
}

Result<void> check_snapshot(const StoreState& state, Timestamp timestamp)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (state.failure != nullptr) return std::unexpected(*state.failure);
  const Timestamp log_time = state.timestamps.get_log_time();
  if (state.servable.is_kept(timestamp, state.policy, log_time)) return {};
  return make_error(ErrorCode::kSnapshotTooOld,
                    "open_snapshot: timestamp={} is not leased and is below horizon={}", timestamp,
                    state.servable.apply_policy(state.policy, log_time).horizon);
}

Result<void> check_schema_version(const Schema& schema, uint32_t expected_version) {
  if (schema.version == expected_version) return {};
  return make_error(ErrorCode::kSchemaMismatch, "the store has schema version {}, expected {}",
                    schema.version, expected_version);
}

class Store final : public TabletStore {
 public:
  explicit Store(std::shared_ptr<StoreState> state) : state_(std::move(state)) {
    const StoreLock lock(state_->mutex);
    state_->last_deletion_time = state_->log_time;
  }

  Result<void> apply_operations(Timestamp timestamp, std::string_view operations,
                                std::vector<RowOutcome>& outcomes) override {
    RETURN_IF_ERROR(
        storage::apply_operations(*state_, timestamp, operations, LoadMode::kMayBlock, outcomes));
    return {};
  }

  Result<bool> try_apply_operations(Timestamp timestamp, std::string_view operations,
                                    std::vector<RowOutcome>& outcomes) override {
    return storage::apply_operations(*state_, timestamp, operations, LoadMode::kCachedOnly,
                                     outcomes);
  }

  void start_slice() override { state_->slice = Slice(state_->accounts); }
  void observe_slice_time() override {
    state_->observe_slice_time();
    if (state_->context.environment.should_inject_fault("storage.expire_slice")) {
      state_->slice.mark_ended();
    }
  }
  bool has_slice_ended() const override { return state_->slice.has_ended(); }
  Timestamp get_last_row_growth_time() const override { return state_->last_row_growth_time; }

  Result<bool> apply_slice(Timestamp timestamp, std::string_view operations, size_t first_row_index,
                           bool may_block, std::vector<RowOutcome>& outcomes) override {
    return storage::apply_operations(*state_, timestamp, operations,
                                     may_block ? LoadMode::kMayBlock : LoadMode::kCachedOnly,
                                     outcomes, first_row_index);
  }

  std::unique_ptr<OperationEvaluator> create_evaluator(Timestamp timestamp) override {
    return storage::create_evaluator(state_, timestamp);
  }

  Result<LoadFileOutcome> apply_load_file(Timestamp timestamp, const std::string& path,
                                          bool is_continued) override {
    return load_file_applier_.apply_file(timestamp, path, is_continued);
  }

  Result<bool> check_load_file(const std::string& path) override {
    return load_file_applier_.check_file(path);
  }

  void alter_schema(Schema schema) override { state_->alter_schema(std::move(schema)); }

  void set_history_policy(HistoryPolicy policy) override {
    NYALA_CHECK(policy.window >= Duration::zero());
    const StoreLock lock(state_->mutex);
    state_->policy = std::move(policy);
  }

  void set_key_filter(std::function<bool(std::string_view)> contains_key) override {
    state_->contains_key = std::move(contains_key);
  }

  void advance_log_time(Timestamp timestamp) override {
    const StoreLock lock(state_->mutex);
    state_->log_time = std::max(state_->log_time, timestamp);
    state_->timestamps.advance_log_time(timestamp);
  }

  void set_decision_time(Timestamp timestamp) override { state_->decision_time = timestamp; }

  void set_tombstone_horizon(Timestamp timestamp) override {
    const StoreLock lock(state_->mutex);
    // Snapshots from the log time on read the outputs of a merge.
    state_->tombstone_horizon =
        state_->get_tombstone_time(std::min(timestamp, state_->timestamps.get_log_time()));
  }

  void set_tombstone_clock(const TombstoneClock& clock) override {
    const StoreLock lock(state_->mutex);
    state_->tombstone_clock = clock;
  }

  void set_caller_buffer_bytes(size_t size_bytes) override { caller_charge_.set_bytes(size_bytes); }

  std::unique_ptr<FlushJob> begin_flush(FlushMark mark, CallerStateEncoder finish_state) override {
    return storage::begin_flush(state_, std::move(mark), std::move(finish_state));
  }

  Result<void> run_compaction() override { return run_merge(state_); }

  Result<bool> scrub_files(size_t target_bytes) override {
    return scrub_blocks(*state_, target_bytes, scrub_position_);
  }

  Result<std::shared_ptr<const TabletSnapshot>> open_snapshot(Timestamp timestamp) override {
    const StoreState& state = *state_;
    const StoreLock lock(state.mutex);
    RETURN_IF_ERROR(check_snapshot(state, timestamp));
    const Timestamp store_timestamp = state.timestamps.map_timestamp(timestamp);
    return std::make_shared<Snapshot>(state_, get_version_at(state, store_timestamp),
                                      store_timestamp);
  }

  uint64_t get_instance_id() const override { return instance_id_; }

  Result<void> read_changes(uint32_t schema_version, Timestamp origin, Timestamp target,
                            RowChanges& changes) override {
    StoreState& state = *state_;
    StoreLock lock(state.mutex);
    RETURN_IF_ERROR(check_schema_version(state.layout->get_schema(), schema_version));
    RETURN_IF_ERROR(check_snapshot(state, target));
    return read_row_changes(state, lock, origin, target, changes);
  }

  Result<std::unique_ptr<BlockDirectory>> open_directory(uint32_t schema_version,
                                                         Timestamp timestamp) override {
    ASSIGN_OR_RETURN(const auto snapshot, open_snapshot(timestamp));
    RETURN_IF_ERROR(check_schema_version(snapshot->get_schema(), schema_version));
    return snapshot->open_directory({});
  }

  Result<std::shared_ptr<const TabletSnapshot>> open_changes(const ChangeSelection& selection,
                                                             Timestamp timestamp) override {
    NYALA_CHECK(selection.since <= timestamp, "since={} timestamp={}", selection.since, timestamp);
    std::shared_ptr<const TabletSnapshot> earlier;
    if (selection.since) {
      ASSIGN_OR_RETURN(earlier, open_snapshot(selection.since));
    }
    ASSIGN_OR_RETURN(const std::shared_ptr<const TabletSnapshot> later, open_snapshot(timestamp));
    return create_change_snapshot(selection, timestamp, static_cast<const Snapshot*>(earlier.get()),
                                  static_cast<const Snapshot&>(*later));
  }

  void prefetch_metadata(size_t depth, std::span<const ColumnId> columns) const override {
    prefetch_store_metadata(*state_, depth, columns);
  }

  std::shared_ptr<const Schema> get_schema() const override {
    const StoreLock lock(state_->mutex);
    return {state_->layout, &state_->layout->get_schema()};
  }

  Result<StoreCheckpoint> get_checkpoint() const override {
    StoreLock lock(state_->mutex);
    const DurableState& durable = state_->durable;
    if (durable.manifest_file_number == 0) {
      return make_error(ErrorCode::kNotFound,
                        "get_checkpoint: no flush has completed: directory={}", state_->directory);
    }
    const auto files = std::make_shared<const FileMap>(durable.file_usage.get_files());
    const uint64_t manifest_file_number = durable.manifest_file_number;
    lock.unlock();
    ASSIGN_OR_RETURN(Manifest manifest, read_manifest(state_->context.open_files, state_->directory,
                                                      manifest_file_number));
    StoreCheckpoint checkpoint{.mark = std::move(manifest.mark),
                               .manifest = get_file_name(manifest_file_number, FileKind::kFlush),
                               .file_pin = files};
    for (const auto& [number, file] : *files) {
      checkpoint.files.push_back({get_file_name(number, file->kind), file->size_bytes});
    }
    return checkpoint;
  }

  size_t estimate_block_bytes() const override {
    const StoreState& state = *state_;
    const StoreLock lock(state.mutex);
    const size_t row_count = std::min(state.live->get_row_count(), kMaxBlockRows);
    return state.accounts.max_block_string_bytes +
           row_count * state.layout->get_columns().size() * sizeof(int64_t);
  }

  bool needs_split() const override { return state_->needs_split; }

  StoreStatus get_status() const override {
    const StoreState& state = *state_;
    const StoreLock lock(state.mutex);
    const FileUsage& usage = state.durable.file_usage;
    return {.buffer_bytes = state.accounts.get_buffer_bytes(),
            .metadata_bytes = state.accounts.metadata.get_bytes(),
            .disk_bytes = usage.get_disk_bytes(),
            .history_bytes = usage.get_history_bytes() + state.accounts.undo.get_bytes(),
            .row_bytes = usage.get_row_bytes(),
            .own_bytes = usage.get_own_bytes(),
            .row_count_bound = state.live->get_row_count(),
            .rowset_count = state.live->get_rowsets().size(),
            .file_count = usage.get_file_count(),
            .compaction_score = get_merge_score(state),
            .merge_backlog = state.merge_backlog,
            .has_inherited_rows = state.live->has_inherited_rowset(),
            .needs_split = state.needs_split,
            .cleanup_score = get_cleanup_score(state)};
  }

 private:
  const std::shared_ptr<StoreState> state_;
  const uint64_t instance_id_ = allocate_unique_id();
  ScrubPosition scrub_position_;
  LoadFileApplier load_file_applier_{*state_};
  MemoryCharge caller_charge_{state_->accounts.caller_buffers};
};

SharedContext& get_shared_context(StorageContext& context) {
  return static_cast<SharedContext&>(context);
}

}  // namespace
}  // namespace storage

std::unique_ptr<TabletStore> TabletStore::create_store(StorageContext& context,
                                                       std::string directory, Schema schema) {
  storage::SharedContext& shared = storage::get_shared_context(context);
  return std::make_unique<storage::Store>(std::make_shared<storage::StoreState>(
      shared, std::move(directory), shared.layouts.get_layout(std::move(schema), nullptr)));
}

Result<std::unique_ptr<TabletStore>> TabletStore::open_store(StorageContext& context,
                                                             std::string directory) {
  ASSIGN_OR_RETURN(auto state, storage::recover_state(storage::get_shared_context(context),
                                                      std::move(directory)));
  return std::make_unique<storage::Store>(std::move(state));
}

Result<void> TabletStore::clone_store(
    StorageContext& context, const std::string& source_directory, const std::string& directory,
    const std::function<Result<FlushMark>(const FlushMark&)>& convert_mark) {
  return storage::clone_files(storage::get_shared_context(context), source_directory, directory,
                              convert_mark);
}

Result<std::unique_ptr<TabletStore>> TabletStore::install_checkpoint(StorageContext& context,
                                                                     std::string directory,
                                                                     std::string_view manifest) {
  ASSIGN_OR_RETURN(auto state, storage::recover_state(storage::get_shared_context(context),
                                                      std::move(directory)));
  const std::string newest_name = storage::get_file_name(
      state->get_durable_state().manifest_file_number, storage::FileKind::kFlush);
  if (newest_name != manifest) {
    return make_error(ErrorCode::kCorruption,
                      "install_checkpoint: wrong manifest: directory={} expected={} actual={}",
                      state->directory, manifest, newest_name);
  }
  auto store = std::make_unique<storage::Store>(std::move(state));
  RETURN_IF_ERROR(store->scrub_files(SIZE_MAX));
  return store;
}

}  // namespace nyala
