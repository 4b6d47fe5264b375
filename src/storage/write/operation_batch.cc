#include "storage/write/operation_batch.h"

#include "storage/index/stored_key_search.h"
#include "storage/write/candidate_loader.h"
#include "storage/write/latest_row.h"

namespace nyala::storage {
namespace {

constexpr size_t kMaxCachedPlanCount = 16;
/// A compiled program is many times larger than its encoding.
constexpr size_t kMaxCachedProgramBytes = 32 << 10;

[[gnu::always_inline]] inline void prefetch_slots(const Block& block, const WritePlan& plan) {
  if (!block.has_slots()) return;
  for (const uint32_t slot : plan.prefetched_slots) __builtin_prefetch(&block.slots[slot]);
  block.undo.prefetch_end();
}

}  // namespace

OperationBatch& OperationBatch::get_thread_batch() {
  thread_local OperationBatch batch;
  return batch;
}

void OperationBatch::reset_input(std::string_view operations, size_t first_row_index) {
  reader_.reset_input(operations);
  for (size_t row_index = 0; row_index < first_row_index;) {
    if (reader_.advance_row()) {
      ++row_index;
    } else if (!reader_.advance_run()) {
      return;
    }
  }
}

const WritePlan& OperationBatch::get_plan(const ColumnLayout& layout, bool checks_row_size) {
  for (const WritePlan& plan : plans_) {
    if (plan.layout_id == layout.get_id() && plan.checks_row_size == checks_row_size &&
        plan.spec == reader_.get_spec())
      return plan;
  }
  return plans_.emplace_back(layout, reader_.get_spec(), checks_row_size);
}

bool OperationBatch::read_batch(const ColumnLayout& layout) {
  for (SavedRow& saved_row : std::span(saved_rows_).first(rows_.size())) saved_row.clear_row();
  rows_.clear();
  values_.clear();
  size_t program_bytes = 0;
  for (const WritePlan& cached_plan : plans_) program_bytes += cached_plan.spec.program.size();
  while (plans_.size() > (program_bytes > kMaxCachedProgramBytes ? 1 : kMaxCachedPlanCount)) {
    program_bytes -= plans_.front().spec.program.size();
    plans_.pop_front();
  }
  const WritePlan* plan = nullptr;
  while (rows_.size() < kMaxRowCount) {
    if (reader_.advance_row()) {
      if (plan == nullptr) plan = &get_plan(layout, false);
      const bool checks_row_size = plan->size_bound.may_exceed_limit(reader_);
      rows_.push_back({.plan = checks_row_size ? &get_plan(layout, true) : plan,
                       .key = HashedKey(reader_.get_key()),
                       .saved_row = &saved_rows_[rows_.size()],
                       .negative_zero_mask = reader_.get_negative_zero_mask(),
                       .may_grow_row = reader_.get_row_size() > kMaxUncountedCellBytes ||
                                       (plan->program != nullptr &&
                                        plan->program->get_program().can_grow_row)});
      values_.append_range(reader_.get_values());
    } else if (reader_.advance_run()) {
      plan = nullptr;
    } else {
      break;
    }
  }
  const ValueView* values = values_.data();
  for (RowOperation& row : rows_) {
    row.values = values;
    values += row.plan->spec.get_value_count();
  }
  return !rows_.empty();
}

void OperationBatch::prefetch_rows(const Rowset* tail) {
  for (size_t index = 0; index < rows_.size(); ++index) {
    for (const KeySegment& segment : get_segments(index)) {
      if (const KeyIndex& key_index = segment.get_cache().index) {
        key_index.prefetch_bucket(rows_[index].key.hash);
      } else if (segment.block != nullptr) {
        prefetch_bloom_word(segment.block->keys.bloom_filter, rows_[index].key.hash);
        __builtin_prefetch(&segment.block->stored_pages);
      }
    }
    // The only candidate block is known without the index.
    if (get_segments(index).size() == 1 && get_segments(index).front().block != nullptr) {
      prefetch_slots(*get_segments(index).front().block, *rows_[index].plan);
    }
  }
  std::span<const Slot> append_slots;
  for (size_t index = 0; index < rows_.size(); ++index) {
    RowOperation& row = rows_[index];
    for (const KeySegment& segment : get_segments(index)) {
      if (!row.location) row.location = guess_row(segment, row.key.hash);
    }
    if (row.location) {
      prefetch_slots(*row.location.block, *row.plan);
    } else if (tail != nullptr && row.plan->may_insert()) {
      append_slots = tail->blocks.back()->slots;
    }
  }
  for (const Slot& slot : append_slots) __builtin_prefetch(&slot);
  for (const RowOperation& row : rows_) {
    if (!row.location || !row.location.block->has_slots()) continue;
    for (const uint32_t slot : row.plan->prefetched_slots) {
      const Page& page = row.location.block->slots[slot].page;
      if (page) page.prefetch_row(row.location.row);
    }
  }
  for (const Slot& slot : append_slots) {
    if (slot.page) slot.page.prefetch_row(slot.page.get_row_count());
  }
}

Result<void> OperationBatch::load_absent_candidates(StoreState& state, StoreLock& lock,
                                                    ExtentBuffer& buffer) {
  std::vector<KeyCandidate> candidates;
  for (size_t index = 0; index < rows_.size(); ++index) {
    const RowOperation& row = rows_[index];
    for (const KeySegment& segment : get_segments(index)) {
      const KeyCandidate candidate{segment, row.key, row.plan, row.values};
      if (segment.block != nullptr && needs_loading(*state.layout, candidate)) {
        candidates.push_back(candidate);
      }
    }
  }
  return load_candidates(state, lock, std::move(candidates), buffer);
}

Result<void> OperationBatch::load_saved_rows(StoreState& state, StoreLock& lock) {
  std::vector<std::pair<const RowOperation*, SavedBlockWrites>> needed_rows;
  std::vector<Extent> sections;
  for (const RowOperation& row : rows_) {
    const Block* block = row.location.block;
    if (block == nullptr || block->saved_writes == nullptr || !block->has_slots() ||
        !needs_saved_row(row)) {
      continue;
    }
    needed_rows.emplace_back(&row, block->get_saved_writes());
    block->saved_writes->collect_sections(block->get_index(), row.location.row, sections);
  }
  if (needed_rows.size() < 2) return {};
  return run_unlocked(lock, [&]() -> Result<void> {
    SavedWriteReader reader(state.context);
    RETURN_IF_ERROR(reader.load_sections(sections));
    for (const auto& [row, saved] : needed_rows)
      RETURN_IF_ERROR(row->saved_row->read_row(reader, saved, row->location.row));
    return {};
  });
}

Result<void> OperationBatch::locate_rows(StoreState& state, StoreLock& lock, RowsetPins& pins,
                                         LoadMode mode) {
  pins.clear();
  segments_.clear();
  segment_offsets_.assign(1, 0);
  for (const RowOperation& row : rows_) {
    RETURN_IF_ERROR(collect_segments(state, lock, *state.live, row.key.key, segments_, pins, mode));
    segment_offsets_.push_back(segments_.size());
  }
  prefetch_rows(state.live->get_tail());
  ExtentBuffer buffer(state.context.working_memory);
  if (mode == LoadMode::kMayBlock) RETURN_IF_ERROR(load_absent_candidates(state, lock, buffer));
  for (size_t index = 0; index < rows_.size(); ++index) {
    RowOperation& row = rows_[index];
    ASSIGN_OR_RETURN(row.location, find_row(state, lock, *state.layout, get_segments(index),
                                            row.key, mode, &buffer));
    if (mode == LoadMode::kCachedOnly || !row.location ||
        should_cache_lookup(state, *row.location.block))
      continue;
    RETURN_IF_ERROR(
        stored_cells_[index].read_cells(state, lock, row.location, *row.plan, row.values, buffer));
    row.stored_cells = &stored_cells_[index];
  }
  return mode == LoadMode::kMayBlock ? load_saved_rows(state, lock) : Result<void>();
}

}  // namespace nyala::storage
