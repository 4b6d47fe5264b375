// A merge copies its inputs as a snapshot sees them, while the writer continues. It then replays
// the changes since the snapshot onto the outputs, in rounds; the writer waits only for the last
// round. The outputs need no history, because the retired inputs serve every earlier snapshot.
#include "storage/maintenance/merge.h"

#include <cmath>
#include <numeric>

#include "storage/maintenance/merge_policy.h"
#include "storage/maintenance/rowset_builder.h"
#include "storage/read/snapshot_cursor.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

/// An unordered tail is sorted once it has had no insert for this long in log time.
constexpr Duration kTailIdleTime = std::chrono::seconds(10);
/// Above the score of any merge for which no write waits.
constexpr double kUrgentSplitScore = 1e6;
constexpr size_t kMaxConcurrentReplayCount = 4;
/// A round that replays at most this many rows is followed by the last one.
constexpr size_t kFewReplayedRows = 200;

/// Returns the size from which a block is split while the writes continue.
size_t get_split_threshold_bytes(const StorageOptions& options) {
  return std::clamp<size_t>(options.max_block_string_bytes / 2, kMaxBuiltBlockStringBytes,
                            8 * kMaxBlockStringBytes);
}

bool has_oversized_block(const RowsetShape& shape, size_t limit_bytes) {
  return std::cmp_greater(shape.max_splittable_string_bytes, limit_bytes);
}

/// Returns true if so many blocks overlap that pruning is ineffective. The disorder of a parallel
/// load of ascending keys stays below this, because sorting would double the cost of the load.
bool is_tail_due(const StoreState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (!state.has_unordered_tail) return false;
  const Rowset& tail = *state.live->get_tail();
  const Timestamp appended_at = tail.is_loaded() ? tail.blocks.back()->summary.appended_at
                                                 : tail.get_stored()->shape.appended_at;
  return add_duration(appended_at, kTailIdleTime) <= state.log_time;
}

/// Estimates the share of the rowset's deleted rows that a merge would purge. It is 0 for the
/// outputs of a merge until the horizon advances.
double estimate_expired_share(const StoreState& state, Rowset& rowset)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (!state.layout->get_schema().version_column) return 1;
  const BlockRange blocks{.end_block = static_cast<uint32_t>(rowset.get_block_count())};
  const ValueBounds expiries =
      rowset.statistics.summarize_column(blocks, state.layout->get_deleted_column()).bounds;
  const auto horizon = static_cast<int64_t>(state.tombstone_horizon.value);
  if (horizon >= expiries.max) return 1;
  if (horizon < expiries.min) return 0;
  return static_cast<double>(horizon - expiries.min) /
         static_cast<double>(expiries.max - expiries.min);
}

RowsetSummary summarize_rowset(const StoreState& state, Rowset& rowset, const RowsetShape& shape)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  const StorageOptions& options = state.context.options;
  RowsetSummary summary{.fullness = rowset.get_fullness(options),
                        .is_tail = &rowset == state.live->get_tail()};
  summary.needs_rewrite =
      summary.is_tail ? is_tail_due(state) : is_unordered(rowset.is_clustered, shape);
  summary.needs_rewrite |= has_oversized_block(shape, get_split_threshold_bytes(options));
  summary.needs_rewrite |= rowset.is_inherited;
  // A small tail is not worth sealing for a few deleted rows.
  const size_t row_count = std::max(rowset.row_count, summary.is_tail ? options.rows_per_block : 0);
  summary.deleted_share = estimate_expired_share(state, rowset) * shape.deleted_row_weight /
                          static_cast<double>(row_count);
  return summary;
}

struct MergePlan {
  double score = 0;
  size_t backlog = 0;
  RowsetList inputs;
  /// The input has a block above StorageOptions::max_block_string_bytes.
  bool is_split = false;
};

MergePlan plan_merge(StoreState& state) {
  StoreLock lock(state.mutex);
  const RowsetList rowsets = state.live->get_rowsets();
  std::vector<RowsetSummary> summaries;
  std::vector<std::pair<std::string, std::string>> key_bounds;
  std::vector<std::string> sample_keys;
  std::shared_ptr<Rowset> oversized;
  for (const auto& rowset : rowsets) {
    const RowsetShape shape = rowset->get_shape();
    if (has_oversized_block(shape, state.context.options.max_block_string_bytes)) {
      oversized = rowset;
    }
    summaries.push_back(summarize_rowset(state, *rowset, shape));
    key_bounds.emplace_back(rowset->min_key, rowset->max_key);
    if (!is_unordered(rowset->is_clustered, shape)) {
      sample_keys.append_range(shape.sample_keys);
      sample_keys.push_back(rowset->max_key);
    }
    run_unlocked(lock, [] {});
  }
  lock.unlock();
  std::ranges::sort(sample_keys);
  for (size_t index = 0; index < summaries.size(); ++index) {
    // Ranks are doubled, so that a sample and the gaps beside it differ.
    const auto get_rank = [&](const std::string& key) -> size_t {
      const auto equal = std::ranges::equal_range(sample_keys, key);
      return (equal.begin() - sample_keys.begin()) + (equal.end() - sample_keys.begin());
    };
    summaries[index].min_rank = get_rank(key_bounds[index].first);
    summaries[index].max_rank = get_rank(key_bounds[index].second);
  }
  const MergeChoice choice = choose_merge(summaries);
  MergePlan plan{choice.score, choice.score >= 1 ? count_merge_backlog(summaries) : 0};
  if (oversized != nullptr) return {std::max(plan.score, 1.0), plan.backlog, {oversized}, true};
  for (const size_t index : choice.rowset_indexes) plan.inputs.push_back(rowsets[index]);
  return plan;
}

/// Returns an inherited rowset that only leases retain, or null. It has the rows of other tablets
/// too, which each copy of the store would keep until those leases end.
std::shared_ptr<Rowset> find_leased_inherited_rowset(const StoreState& state)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  const auto found =
      std::ranges::find_if(state.retired, [horizon = state.servable.horizon](const auto& rowset) {
        return rowset->is_inherited && rowset->retired_at <= horizon;
      });
  return found != state.retired.end() ? *found : nullptr;
}

class Merge {
 public:
  Merge(const std::shared_ptr<StoreState>& state, RowsetList inputs);
  /// Copies the retired `input` as the snapshot at the store timestamp `timestamp` sees it.
  Merge(const std::shared_ptr<StoreState>& state, std::shared_ptr<Rowset> input,
        Timestamp timestamp);

  Result<void> write_outputs();
  /// Replays the writes up to now and returns the number of changed rows.
  Result<size_t> replay_changes();
  /// Requires writer_mutex, and a replay since it was taken.
  void replace_inputs();
  /// Evicts the pages of the inputs, which few snapshots still read, if they were replaced.
  void release_inputs();
  const RowsetList& get_outputs() const { return outputs_.get_rowsets(); }

 private:
  Result<void> add_range(RowsetBuilder& builder, const KeyRange& range);
  Result<size_t> replay_block(Block& block, Timestamp target_timestamp, RowsetBuilder& reinserted);
  /// Returns where each of `rows` of `block` is in the outputs, if it is.
  Result<std::vector<RowLocation>> locate_rows(Block& block, std::span<const uint16_t> rows);
  void add_outputs(RowsetList rowsets);

  StoreState& state_;
  std::shared_ptr<const Snapshot> snapshot_;
  RowsetPins input_pins_;
  /// Their blocks are unsaved, so they stay loaded.
  RowsetVersion outputs_{{}, nullptr};
  /// The outputs have the inputs' contents at this timestamp.
  Timestamp timestamp_;
  /// The caller's log time at snapshot_.
  Timestamp base_timestamp_;
  Timestamp tombstone_horizon_;
};

Merge::Merge(const std::shared_ptr<StoreState>& state, RowsetList inputs) : state_(*state) {
  const StoreLock writer_lock(state_.writer_mutex);
  const StoreLock lock(state_.mutex);
  const Rowset* tail = state_.live->get_tail();
  const auto is_tail = [&](const auto& input) { return input.get() == tail; };
  if (std::ranges::any_of(inputs, is_tail)) state_.seal_tail();
  timestamp_ = state_.log_time;
  base_timestamp_ = state_.timestamps.get_log_time();
  tombstone_horizon_ = state_.tombstone_horizon;
  snapshot_ = std::make_shared<Snapshot>(
      state, std::make_shared<RowsetVersion>(std::move(inputs), nullptr), timestamp_);
}

Merge::Merge(const std::shared_ptr<StoreState>& state, std::shared_ptr<Rowset> input,
             Timestamp timestamp)
    : state_(*state), timestamp_(timestamp) {
  const StoreLock lock(state_.mutex);
  base_timestamp_ = state_.timestamps.get_log_time();
  snapshot_ = std::make_shared<Snapshot>(
      state, std::make_shared<RowsetVersion>(RowsetList{std::move(input)}, nullptr), timestamp_);
}

Result<void> Merge::write_outputs() {
  SharedContext& context = state_.context;
  double fullness = 0;
  for (const auto& input : snapshot_->version->get_rowsets()) {
    StoreLock lock(state_.mutex);
    RETURN_IF_ERROR(load_rowset(state_, lock, *input, input_pins_));
    fullness += input->get_fullness(context.options);
  }
  const size_t max_batch_row_count =
      snapshot_->get_row_count_bound() / static_cast<size_t>(std::ceil(fullness));
  size_t batch_row_count = max_batch_row_count;

  DataFileWriter writer(context.environment.get_file_system(),
                        state_.create_file(FileKind::kMerge));
  RowsetBuilder builder(state_, snapshot_->layout, timestamp_, &writer, base_timestamp_);
  KeyRange range;
  do {
    range.upper.clear();
    if (batch_row_count < snapshot_->get_row_count_bound()) {
      ASSIGN_OR_RETURN(range.upper, snapshot_->find_chunk_end(range.lower, batch_row_count));
    }
    RETURN_IF_ERROR(add_range(builder, range));
    ASSIGN_OR_RETURN(range.lower, builder.write_batch(range.upper.empty()));
    if (range.lower.empty()) range.lower = range.upper;
    // Where long rows end a batch early, the next one would measure the same rows again.
    batch_row_count = std::min(max_batch_row_count, builder.get_preferred_row_count());
  } while (!range.lower.empty());
  ASSIGN_OR_RETURN(RowsetList outputs, builder.finish_rowsets());
  RETURN_IF_ERROR(write_merge_footer(writer));
  RETURN_IF_ERROR(state_.commit_file(writer));
  context.metrics.merge_bytes.Increment(static_cast<double>(writer.get_file()->size_bytes));
  add_outputs(std::move(outputs));
  return {};
}

Result<void> Merge::add_range(RowsetBuilder& builder, const KeyRange& range) {
  SnapshotCursor cursor(snapshot_, {.key_ranges = {&range, 1}}, 0, 1);
  std::vector<uint16_t> rows;
  while (true) {
    ASSIGN_OR_RETURN(const size_t row_count, cursor.advance_block());
    if (row_count == 0) return {};
    ASSIGN_OR_RETURN(const RowBitmap tombstones, cursor.read_tombstones(tombstone_horizon_));
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, cursor.read_visible_rows());
    const RowLocation first = cursor.get_first_location();
    rows.clear();
    for (size_t row = 0; row < row_count; ++row) {
      if (visible_rows == nullptr || is_bit_set(visible_rows, row) ||
          is_bit_set(tombstones.data(), row)) {
        rows.push_back(static_cast<uint16_t>(first.row + row));
      }
    }
    RETURN_IF_ERROR(builder.add_rows(*first.block, rows));
  }
}

void Merge::add_outputs(RowsetList rowsets) {
  if (rowsets.empty()) return;
  rowsets.insert_range(rowsets.begin(), outputs_.get_rowsets());
  outputs_ = RowsetVersion(std::move(rowsets), nullptr);
}

Result<size_t> Merge::replay_changes() {
  StoreLock lock(state_.mutex);
  if (state_.failure != nullptr) return std::unexpected(*state_.failure);
  const Timestamp target_timestamp = state_.log_time;
  lock.unlock();
  RowsetBuilder reinserted(state_, snapshot_->layout, target_timestamp, nullptr);
  size_t changed_row_count = 0;
  for (const auto& input : snapshot_->version->get_rowsets()) {
    for (const auto& block : input->blocks) {
      ASSIGN_OR_RETURN(const size_t row_count, replay_block(*block, target_timestamp, reinserted));
      changed_row_count += row_count;
    }
  }
  RETURN_IF_ERROR(reinserted.write_batch(true));
  ASSIGN_OR_RETURN(RowsetList outputs, reinserted.finish_rowsets());
  add_outputs(std::move(outputs));
  timestamp_ = target_timestamp;
  return changed_row_count;
}

Result<std::vector<RowLocation>> Merge::locate_rows(Block& block, std::span<const uint16_t> rows) {
  const ColumnLayout& layout = *snapshot_->layout;
  StoreLock lock(state_.mutex);
  ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state_, lock, layout, block));
  lock.unlock();
  std::vector<RowLocation> locations(keys.get_row_count());
  std::vector<KeySegment> segments;
  for (const uint16_t row : rows) {
    const HashedKey key(keys.read_key(row));
    segments.clear();
    for (Rowset* output : outputs_.find_rowsets(key.key))
      output->collect_segments(key.key, segments);
    StoreLock row_lock(state_.mutex);
    ASSIGN_OR_RETURN(locations[row],
                     find_row(state_, row_lock, layout, segments, key, LoadMode::kMayBlock));
  }
  return locations;
}

Result<size_t> Merge::replay_block(Block& block, Timestamp target_timestamp,
                                   RowsetBuilder& reinserted) {
  const ColumnLayout& layout = *snapshot_->layout;
  // No flush has run since the merge began, so every later write is unsaved.
  if (const StoreLock lock(state_.mutex); !block.is_unsaved()) return 0;
  BlockReader previous(state_, layout, timestamp_);
  BlockReader target(state_, layout, target_timestamp);
  {
    StoreLock lock(state_.mutex);
    RETURN_IF_ERROR(previous.open_block(lock, block));
    RETURN_IF_ERROR(target.open_block(lock, block));
  }
  ASSIGN_OR_RETURN(const RevertSet* changes, previous.read_changes());
  std::vector<uint16_t> rows = changes->get_rows();
  const size_t changed_row_count = rows.size();
  if (rows.empty()) return 0;
  ASSIGN_OR_RETURN(const std::vector<RowLocation> locations, locate_rows(block, rows));

  for (const ColumnInfo* const& column : layout.get_column_pointers()) {
    if (changes->get_cells(*column).empty()) continue;
    ASSIGN_OR_RETURN(const Page page, target.read_page(*column));
    StoreLock lock(state_.mutex);
    for (const RevertSet::Cell& cell : changes->get_cells(*column)) {
      const RowLocation location = locations[cell.row];
      if (!location) continue;
      RETURN_IF_ERROR(load_pages(state_, lock, *location.block, {&column, 1}));
      location.block->set_cell(*column, location.row, page.get_value(cell.row), target_timestamp);
    }
  }
  // A row that is not in the outputs was purged when they were built.
  ASSIGN_OR_RETURN(const Page deleted, target.read_page(layout.get_deleted_column()));
  std::erase_if(rows, [&](uint16_t row) {
    return locations[row] ||
           !(deleted.is_null(row) || is_tombstone(deleted.get_value(row), tombstone_horizon_));
  });
  RETURN_IF_ERROR(reinserted.add_rows(block, rows));
  return changed_row_count;
}

void Merge::replace_inputs() {
  const StoreLock lock(state_.mutex);
  // The outputs lack the columns of a newer schema. Their file is removed as unreferenced.
  if (state_.layout != snapshot_->layout) return;
  RowsetList rowsets = state_.live->get_rowsets();
  for (const auto& input : snapshot_->version->get_rowsets()) {
    std::erase(rowsets, input);
    input->retired_at = timestamp_;
    state_.retired.push_back(input);
  }
  for (const auto& output : outputs_.get_rowsets()) {
    output->created_at = timestamp_;
    rowsets.push_back(output);
  }
  state_.live = std::make_shared<RowsetVersion>(std::move(rowsets), state_.live->get_tail());
  state_.last_merge_time = timestamp_;
  state_.has_unsaved_merge = true;
  state_.context.metrics.merges.Increment();
}

void Merge::release_inputs() {
  for (const auto& input : snapshot_->version->get_rowsets()) {
    if (input->retired_at != timestamp_) return;
    for (const auto& block : input->blocks) {
      const StoreLock lock(state_.mutex);
      block->evict_clean_pages();
    }
  }
}

Result<void> merge_rowsets(const std::shared_ptr<StoreState>& state, RowsetList inputs) {
  Merge merge(state, std::move(inputs));
  RETURN_IF_ERROR(merge.write_outputs());
  for (size_t round = 0; round < kMaxConcurrentReplayCount; ++round) {
    ASSIGN_OR_RETURN(const size_t changed_row_count, merge.replay_changes());
    if (changed_row_count <= kFewReplayedRows) break;
  }
  StoreLock writer_lock(state->writer_mutex);
  RETURN_IF_ERROR(merge.replay_changes());
  merge.replace_inputs();
  writer_lock.unlock();
  merge.release_inputs();
  return {};
}

/// Replaces the result of find_leased_inherited_rowset by this store's rows at each lease.
Result<void> rewrite_leased_rowset(const std::shared_ptr<StoreState>& state) {
  StoreLock lock(state->mutex);
  const std::shared_ptr<Rowset> input = find_leased_inherited_rowset(*state);
  if (input == nullptr) return {};
  const std::shared_ptr<const ColumnLayout> layout = state->layout;
  // No other timestamp below the horizon can become servable again.
  std::vector<Timestamp> timestamps =
      state->timestamps.map_timestamps(state->servable).earlier_timestamps;
  std::erase_if(timestamps, [&](Timestamp leased) { return !input->is_visible_at(leased); });
  lock.unlock();
  RowsetList outputs;
  for (const Timestamp timestamp : timestamps) {
    Merge merge(state, input, timestamp);
    RETURN_IF_ERROR(merge.write_outputs());
    const StoreLock output_lock(state->mutex);
    for (const auto& output : merge.get_outputs()) {
      output->created_at = timestamp;
      output->retired_at = timestamp + 1;
      outputs.push_back(output);
    }
  }
  const StoreLock replacement_lock(state->mutex);
  // See Merge::replace_inputs.
  if (state->layout != layout) return {};
  std::erase(state->retired, input);
  state->retired.append_range(outputs);
  state->last_rowset_discard_time = std::max(state->last_rowset_discard_time, input->retired_at);
  state->has_unsaved_merge = true;
  return {};
}

}  // namespace

double get_merge_score(const StoreState& state) {
  if (state.needs_split) return kUrgentSplitScore;
  return std::max(state.merge_score, is_tail_due(state) ? 1.0 : 0.0);
}

void update_merge_score(StoreState& state) {
  {
    const StoreLock lock(state.mutex);
    const Rowset* tail = state.live->get_tail();
    state.has_unordered_tail =
        tail != nullptr && is_unordered(tail->is_clustered, tail->get_shape());
  }
  const MergePlan plan = plan_merge(state);
  const StoreLock lock(state.mutex);
  state.merge_score =
      find_leased_inherited_rowset(state) != nullptr ? std::max(plan.score, 1.0) : plan.score;
  state.merge_backlog = plan.backlog;
  if (!plan.is_split) state.needs_split = false;
}

Result<void> run_merge(const std::shared_ptr<StoreState>& state) {
  // The directory exists only after the first flush.
  if (state->get_durable_state().manifest_file_number == 0) return {};
  if (MergePlan plan = plan_merge(*state); plan.score >= 1) {
    RETURN_IF_ERROR(merge_rowsets(state, std::move(plan.inputs)));
  } else {
    RETURN_IF_ERROR(rewrite_leased_rowset(state));
  }
  update_merge_score(*state);
  state->context.evict_excess();
  return {};
}

}  // namespace nyala::storage
