#include "exec/cache/entry_corrector.h"

#include <algorithm>

#include "exec/value_cursor.h"

namespace nyala::exec {
namespace {

/// A unit of RowChanges::cost, and opening a changed block, in the time to scan one row.
constexpr uint64_t kCostPerChange = 128;
constexpr uint64_t kCostPerChangedBlock = 256;
/// To decode a group, to encode it, and to merge it again.
constexpr uint64_t kCostPerGroup = 12;
/// A correction may cost this many scans of its entries, which is less than their rebuild.
constexpr uint64_t kMaxScansPerCorrection = 2;
/// The limits for small entries, whose scans consist of fixed costs.
constexpr uint64_t kMinChangeLimit = 64;
constexpr uint64_t kFreeGroupCount = 1024;
/// Changed rows are aggregated once they fill a block, or have this size.
constexpr size_t kMaxBufferedBytes = 1 << 20;
/// Each invalid group adds a comparison per row and key.
constexpr size_t kMaxInvalidGroupCount = 8;
/// With more than this part of the rows in invalid groups, a plain scan is about as fast.
constexpr uint64_t kMinRowsPerInvalidRow = 4;

std::unexpected<Error> make_cost_error() {
  return std::unexpected(Error{ErrorCode::kUnavailable, "the entry cannot be corrected"});
}

bool has_matched_rows(const std::optional<ScanExecutor>& executor) {
  return executor && executor->get_counters().matched_row_count != 0;
}

/// Sorts `segments`, and joins those that are adjacent and have one timestamp.
void join_segments(std::vector<CachedSegment>& segments) {
  std::ranges::sort(segments, {}, [](const CachedSegment& segment) {
    return std::pair(segment.rowset_id.rowset, segment.first_block);
  });
  std::vector<CachedSegment> joined;
  for (const CachedSegment& segment : segments) {
    CachedSegment* last = joined.empty() ? nullptr : &joined.back();
    if (last != nullptr && last->rowset_id == segment.rowset_id &&
        last->end_block == segment.first_block &&
        last->timestamp_value == segment.timestamp_value) {
      last->end_block = segment.end_block;
    } else {
      joined.push_back(segment);
    }
  }
  segments = std::move(joined);
}

}  // namespace

EntryCorrector::EntryCorrector(const EntryPlan& plan, const DirectoryList& directories,
                               std::span<const CacheHit> hits, size_t memory_limit_bytes)
    : plan_(plan), directories_(directories), hits_(hits), memory_limit_bytes_(memory_limit_bytes) {
  for (const CacheHit& hit : hits) {
    row_count_ += hit.row_count;
    group_count_ += hit.entry->group_count;
    changed_block_count_ += hit.changed_blocks.size();
    for (const ChangedBlock& block : hit.changed_blocks) {
      const BlockDirectory& directory =
          *directories[hit.ranges[block.segment_index].directory_index];
      reverts_entries_ |= block.origin > directory.get_timestamp();
    }
  }
  for (const Node& node : plan.compile_build_plan()->nodes) {
    if (node.expression->kind != ExpressionKind::kColumn) continue;
    changes_.columns.push_back(node.expression->column);
    changes_.added_rows.columns.emplace_back(node.expression->type);
    changes_.removed_rows.columns.emplace_back(node.expression->type);
  }
}

Result<bool> EntryCorrector::run_step(uint64_t max_cost) {
  const uint64_t end_cost = get_cost() + max_cost;
  for (uint64_t cost = get_cost(); phase_ != Phase::kFinished && cost < end_cost;
       cost = get_cost()) {
    if (phase_ == Phase::kReadGroups) {
      RETURN_IF_ERROR(read_invalid_groups(end_cost - cost));
    } else if (read_block_count_ < changed_block_count_) {
      RETURN_IF_ERROR(read_next_block());
    } else {
      RETURN_IF_ERROR(apply_changes());
    }
  }
  return phase_ == Phase::kFinished;
}

Result<void> EntryCorrector::read_next_block() {
  for (; element_index_ == hits_[hit_index_].changed_blocks.size(); element_index_ = 0)
    ++hit_index_;
  const ChangedBlock& block = hits_[hit_index_].changed_blocks[element_index_++];
  const SelectedRange& range = hits_[hit_index_].ranges[block.segment_index];
  const uint64_t budget = kMaxScansPerCorrection * row_count_;
  const uint64_t group_cost =
      kCostPerGroup * (std::max(group_count_, kFreeGroupCount) - kFreeGroupCount);
  if (group_cost > budget) return make_cost_error();
  // The limit grows with the progress, so that a correction that is far too large ends early.
  const uint64_t max_cost = (budget - group_cost) / kCostPerChange;
  const uint64_t prorated_cost =
      max_cost / 4 + max_cost * ++read_block_count_ / changed_block_count_;
  changes_.max_cost = std::max(kMinChangeLimit, std::min(max_cost, prorated_cost));
  ASSIGN_OR_RETURN(const bool is_complete,
                   directories_[range.directory_index]->read_changes(
                       range.blocks.rowset_index, block.block_index, block.origin, changes_));
  if (!is_complete) return make_cost_error();
  const bool may_fail = changes_.removed_rows.row_count != 0 && !plan_.get_retraction_counts();
  const bool is_full =
      changes_.added_rows.row_count >= kMaxBlockRows ||
      nyala::get_size_bytes(changes_.added_rows) + nyala::get_size_bytes(changes_.removed_rows) >=
          kMaxBufferedBytes;
  return is_full || may_fail ? consume_changes() : Result<void>();
}

Result<void> EntryCorrector::consume_rows(ColumnBatch& batch,
                                          std::optional<ScanExecutor>& executor) {
  if (batch.row_count == 0) return {};
  if (!executor) executor.emplace(plan_.compile_build_plan(), memory_limit_bytes_);
  const Column* last_column = nullptr;
  // The cursor asks for the values of a column in a row, and then for its type.
  ColumnId last_id;
  const auto find_column = [&](ColumnId id) -> const Column& {
    if (last_column == nullptr || id != last_id) {
      last_id = id;
      last_column =
          &batch.columns[std::ranges::find(changes_.columns, id) - changes_.columns.begin()];
    }
    return *last_column;
  };
  ValueCursor cursor(
      batch.row_count, [&](ColumnId id) { return find_column(id).get_type(); },
      [&](ColumnId id, size_t row) { return find_column(id).get_value(row); });
  RETURN_IF_ERROR(executor->consume_blocks(cursor));
  corrected_row_count_ += std::exchange(batch.row_count, 0);
  for (Column& column : batch.columns) column.clear_rows();
  return {};
}

Result<void> EntryCorrector::consume_changes() {
  RETURN_IF_ERROR(consume_rows(changes_.removed_rows, removed_rows_));
  if (has_matched_rows(removed_rows_) && !plan_.get_retraction_counts()) return make_cost_error();
  return consume_rows(changes_.added_rows, added_rows_);
}

Result<void> EntryCorrector::apply_changes() {
  RETURN_IF_ERROR(consume_changes());
  const bool has_changes = has_matched_rows(added_rows_) || has_matched_rows(removed_rows_);
  if (!has_changes && hits_.size() == 1) {
    const CacheHit& hit = hits_[0];
    for (const ChangedBlock& block : hit.changed_blocks) {
      hit.entry->segments[block.segment_index].advance_timestamp(
          directories_[hit.ranges[block.segment_index].directory_index]->get_timestamp());
    }
    entry_ = hit.entry;
    phase_ = Phase::kFinished;
    return {};
  }
  state_.emplace(plan_.get_plan(), memory_limit_bytes_);
  for (const CacheHit& hit : hits_) {
    RETURN_IF_ERROR(state_->merge_partial_result(hit.entry->partial_result));
  }
  InvalidGroups invalid;
  if (has_matched_rows(removed_rows_)) {
    if (!added_rows_) added_rows_.emplace(plan_.compile_build_plan(), memory_limit_bytes_);
    ASSIGN_OR_RETURN(invalid, state_->apply_changes(added_rows_->get_aggregation(),
                                                    removed_rows_->get_aggregation(),
                                                    *plan_.get_retraction_counts()));
  } else if (has_changes) {
    RETURN_IF_ERROR(state_->merge_partial_result(added_rows_->take_partial_result()));
  }
  if (invalid.keys.row_count == 0) {
    finish_entry();
    return {};
  }
  if (plan_.get_plan().projections.empty() || invalid.keys.row_count > kMaxInvalidGroupCount ||
      invalid.row_count * kMinRowsPerInvalidRow > row_count_) {
    return make_cost_error();
  }
  group_builder_.emplace(plan_.compile_group_plan(invalid.keys), memory_limit_bytes_);
  phase_ = Phase::kReadGroups;
  hit_index_ = element_index_ = 0;
  return {};
}

Result<void> EntryCorrector::read_invalid_groups(uint64_t max_cost) {
  if (cursor_ == nullptr) {
    if (element_index_ == hits_[hit_index_].ranges.size()) {
      element_index_ = 0;
      if (++hit_index_ == hits_.size()) {
        RETURN_IF_ERROR(state_->merge_partial_result(group_builder_->take_partial_result()));
        finish_entry();
        return {};
      }
    }
    const SelectedRange& range = hits_[hit_index_].ranges[element_index_++];
    cursor_ =
        directories_[range.directory_index]->open_cursor(range.blocks, /*reads_all_keys=*/true);
  }
  ASSIGN_OR_RETURN(const ScanProgress progress,
                   group_builder_->consume_blocks(*cursor_, 1 + max_cost / kMaxBlockRows));
  if (progress != ScanProgress::kPaused) cursor_.reset();
  return {};
}

void EntryCorrector::finish_entry() {
  const auto entry = std::make_shared<CacheEntry>();
  entry->group_count = state_->get_group_count();
  entry->partial_result = state_->take_partial_result();
  entry->partial_result.shrink_to_fit();
  entry->row_count = row_count_;
  for (const CacheHit& hit : hits_) {
    for (size_t index = 0; index < hit.ranges.size(); ++index) {
      const SelectedRange& range = hit.ranges[index];
      entry->segments.push_back({hit.entry->segments[index].rowset_id, range.blocks.first_block,
                                 range.blocks.end_block,
                                 directories_[range.directory_index]->get_timestamp().value});
    }
  }
  if (hits_.size() == 1) {
    entry->hit_count = hits_[0].entry->hit_count.load();
  } else {
    join_segments(entry->segments);
  }
  entry_ = entry;
  phase_ = Phase::kFinished;
}

uint64_t EntryCorrector::get_cost() const {
  const uint64_t block_count =
      group_builder_ ? group_builder_->get_counters().scanned_block_count : 0;
  return changes_.cost * kCostPerChange + read_block_count_ * kCostPerChangedBlock +
         block_count * kMaxBlockRows;
}

uint64_t EntryCorrector::get_scanned_row_count() const {
  return group_builder_ ? group_builder_->get_counters().scanned_row_count : 0;
}

size_t EntryCorrector::get_size_bytes() const {
  size_t size_bytes = state_ ? state_->get_size_bytes() : 0;
  for (const auto* executor : {&added_rows_, &removed_rows_, &group_builder_}) {
    if (*executor) size_bytes += (*executor)->get_size_bytes();
  }
  return size_bytes + nyala::get_size_bytes(changes_.added_rows) +
         nyala::get_size_bytes(changes_.removed_rows);
}

}  // namespace nyala::exec
