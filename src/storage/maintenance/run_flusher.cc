#include "storage/maintenance/run_flusher.h"

#include "common/random.h"
#include "common/version_gate.h"
#include "storage/maintenance/rowset_flusher.h"

namespace nyala::storage {
namespace {

/// A rowset is folded once it has a deferred write for every 10 to 20 rows. The threshold varies by
/// rowset, or evenly scattered writes would make one flush fold all of them.
constexpr double kMinRowsPerWriteAtFold = 10;
/// It must be folded once they have this mean size per block, which bounds the memory for merging
/// its runs and for reading the writes of a block.
constexpr size_t kMaxRecordBytesPerBlock = 64 << 10;
/// A run is merged with the later ones once those have this multiple of its records. A record is so
/// written about three times before its fold, if each flush has one for every block.
constexpr size_t kMergeRatio = 5;
/// Beyond this, the later half of the runs is merged whatever their sizes.
constexpr size_t kMaxRunCount = 20;
/// The strings of a block with long rows have at least this size.
constexpr int64_t kMinLongRowBlockBytes = 1 << 20;
/// A flush holds the directory and the page list of each block that it folds until it ends.
constexpr size_t kFoldBytesPerBlock = 3 << 10;

void add_column_summary(std::vector<StoredRowset::Column>& columns, ColumnId id,
                        const PageSummary& initial, const PageSummary& added) {
  auto column = std::ranges::find(columns, id, &StoredRowset::Column::id);
  if (column == columns.end()) column = columns.insert(column, {id, initial});
  column->summary.add_summary(added);
}

}  // namespace

RunFlusher::RunFlusher(StoreState& state, const FlushTarget& target)
    : state_(state),
      target_(target),
      remaining_memory_bytes_(static_cast<int64_t>(state.context.get_cache_limit_bytes() / 4)) {
  if (!state.context.exceeds_cache()) return;
  // A fold that could wait must not fail a flush, which may be needed to free space.
  FileSystem& file_system = state.context.environment.get_file_system();
  remaining_disk_bytes_ = file_system.get_free_bytes(state.directory).value_or(UINT64_MAX) / 4;
}

bool RunFlusher::has_work(const Rowset& rowset) const {
  if (rowset.has_deferred_write(target_.timestamp)) return true;
  const auto must_move = [&](const WriteRun& run) { return target_.must_move(run.index); };
  return rowset.has_runs() &&
         (rowset.has_costly_reads() || std::ranges::any_of(rowset.get_stored()->runs, must_move));
}

bool RunFlusher::is_fold_due(const Rowset& rowset, size_t unsaved_count) {
  SharedContext& context = state_.context;
  if (context.should_inject_deferral("storage.postpone_fold")) return false;
  // The pages are probably cached, and scans should not pay for the runs.
  if (unsaved_count != 0 && !context.exceeds_cache()) return true;
  size_t record_count = unsaved_count;
  for (const WriteRun& run : rowset.get_stored()->runs) record_count += run.record_count;
  const double rows_per_write =
      kMinRowsPerWriteAtFold * (1 + Random(hash_bytes(rowset.min_key)).draw_fraction());
  const bool has_many_writes =
      static_cast<double>(record_count) * rows_per_write >= static_cast<double>(rowset.row_count);
  if (!has_many_writes && !rowset.has_costly_reads()) return false;
  // At worst, a fold rewrites every page.
  uint64_t disk_bytes = 0;
  for (const StoredRowset::Usage& usage : rowset.get_stored()->usages)
    disk_bytes += usage.size_bytes;
  if (disk_bytes > remaining_disk_bytes_) return false;
  if (remaining_memory_bytes_ < 0) {
    has_postponed_fold_ |= rowset.has_costly_reads();
    return false;
  }
  remaining_disk_bytes_ -= disk_bytes;
  remaining_memory_bytes_ -= static_cast<int64_t>(rowset.get_block_count() * kFoldBytesPerBlock);
  return true;
}

bool RunFlusher::may_have_deleted_long_rows(Rowset& rowset) const {
  if (rowset.get_stored()->shape.max_block_string_bytes < kMinLongRowBlockBytes) return false;
  const BlockRange blocks{.end_block = static_cast<uint32_t>(rowset.get_block_count())};
  const ColumnInfo& flags = target_.layout.get_deleted_column();
  return rowset.statistics.summarize_column(blocks, flags).updated_at >
         rowset.get_stored()->get_column_summary(flags.id, {}).updated_at;
}

bool RunFlusher::capture_writes(Rowset& rowset) {
  captured_.clear();
  const StoredRowset* stored = rowset.get_stored().get();
  if (stored == nullptr || stored->has_open_block || rowset.has_unsaved_blocks() ||
      may_have_deleted_long_rows(rowset)) {
    return false;
  }
  // A process that has just started may not know yet that the feature is enabled.
  if (!rowset.has_runs() &&
      !state_.context.environment.get_version_gate().is_feature_enabled(kWriteRunFeature)) {
    return false;
  }
  size_t unsaved_count = 0;
  size_t record_bytes = 0;
  for (const WriteRun& run : stored->runs) record_bytes += run.record_bytes;
  for (uint32_t index = 0; index < rowset.get_block_count(); ++index) {
    const DeferredWrites* writes = rowset.find_deferred_writes(index);
    if (writes == nullptr || writes->get_first_timestamp() > target_.timestamp) continue;
    if (writes->get_layout().get() != &target_.layout) return false;
    record_bytes += writes->get_size_bytes();
    unsaved_count += writes->get_record_count();
    captured_.push_back({index, writes->collect_chunks()});
  }
  return record_bytes != 0 && record_bytes < kMaxRecordBytesPerBlock * rowset.get_block_count() &&
         !is_fold_due(rowset, unsaved_count);
}

size_t RunFlusher::choose_kept_count(std::span<const WriteRun> runs,
                                     size_t new_record_count) const {
  size_t kept_count = runs.size() < kMaxRunCount ? runs.size() : kMaxRunCount / 2;
  size_t later_count = new_record_count;
  for (size_t index = runs.size(); index-- > 0; later_count += runs[index].record_count) {
    if (later_count >= kMergeRatio * runs[index].record_count ||
        target_.must_move(runs[index].index)) {
      kept_count = std::min(kept_count, index);
    }
  }
  return kept_count;
}

Result<void> RunFlusher::add_saved_records(std::span<const WriteRun> runs,
                                           std::vector<PendingSection>& sections) {
  std::vector<Extent> ranges;
  for (const WriteRun& run : runs) ranges.push_back(run.get_whole_range());
  ExtentBuffer buffer(state_.context.working_memory);
  for (size_t index = 0; index < runs.size(); ++index) {
    if (!buffer.contains_extent(ranges[index])) {
      RETURN_IF_ERROR(buffer.load_extents(
          std::span(ranges).subspan(index),
          std::max<size_t>(ranges[index].size, state_.context.get_read_ahead_bytes())));
    }
    ASSIGN_OR_RETURN(const RunIndex run_index,
                     read_run_index(runs[index], sections.size(), buffer));
    for (const RunSection& saved : run_index) {
      auto& [section, records] = sections[saved.block_index];
      RETURN_IF_ERROR(read_section(saved.location.get_extent(runs[index]), buffer, records));
      section.rows.insert(section.rows.end(), saved.rows.begin(), saved.rows.end());
      section.last_timestamp = saved.last_timestamp;
    }
  }
  return {};
}

std::vector<PageSummary> RunFlusher::add_captured_records(
    FlushedRowset& flushed, std::vector<PendingSection>& sections) const {
  std::vector<PageSummary> summaries(target_.layout.get_slot_count());
  for (const CapturedBlock& block : captured_) {
    auto& [section, records] = sections[block.index];
    for (const UndoRecord& record : split_chunks(block.chunks, {}, target_.timestamp)) {
      records += get_encoded_record(record);
      section.rows.push_back(record.row);
      section.last_timestamp = record.timestamp;
      visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
        if (id == kDeletedColumnId) section.rows.back() |= RunSection::kDeletionBit;
        PageSummary& summary = summaries[target_.layout.find_column(id)->slot];
        summary.bounds.add_value(value);
        summary.updated_at = std::max(summary.updated_at, record.timestamp);
        for (FlushedIndex& changed : flushed.indexes) {
          if (changed.index->get_column() == id) changed.changed_blocks.set(block.index);
        }
      });
    }
  }
  return summaries;
}

Result<void> RunFlusher::write_run(const StoredRowset& previous, FlushedRowset& flushed) {
  size_t new_record_count = 0;
  for (const CapturedBlock& block : captured_)
    new_record_count += split_chunks(block.chunks, {}, target_.timestamp).size();
  const std::span<const WriteRun> runs = previous.runs;
  FlushedRuns& result = flushed.runs.emplace(choose_kept_count(runs, new_record_count));
  const bool has_new_run = new_record_count != 0 || result.kept_count != runs.size();
  if (!has_new_run && flushed.entry.stored.get() == &previous) return {};

  std::vector<PendingSection> sections(previous.shape.block_count);
  RETURN_IF_ERROR(add_saved_records(runs.subspan(result.kept_count), sections));
  const std::vector<PageSummary> summaries = add_captured_records(flushed, sections);
  captured_.clear();
  auto stored = std::make_shared<StoredRowset>(*flushed.entry.stored);
  stored->runs.assign_range(runs.first(result.kept_count));
  stored->run_columns = previous.run_columns;
  for (const ColumnInfo& column : target_.layout.get_columns()) {
    if (summaries[column.slot].updated_at)
      add_column_summary(stored->run_columns, column.id, {}, summaries[column.slot]);
  }
  for (const auto& [id, summary] : stored->run_columns) {
    const uint32_t slot = target_.layout.find_column(id)->slot;
    add_column_summary(stored->columns, id, {target_.layout.get_default_bounds(slot)}, summary);
  }
  if (has_new_run) {
    RunWriter writer(target_.writer);
    for (uint32_t index = 0; index < sections.size(); ++index) {
      auto& [section, records] = sections[index];
      section.block_index = index;
      if (!records.empty()) RETURN_IF_ERROR(writer.add_section(std::move(section), records));
    }
    ASSIGN_OR_RETURN(stored->runs.emplace_back(), writer.finish_run());
    result.added.push_back(writer.take_index());
    state_.context.metrics.run_bytes.Increment(
        static_cast<double>(stored->runs.back().get_size_bytes()));
  }
  flushed.entry.stored = std::move(stored);
  return {};
}

}  // namespace nyala::storage
