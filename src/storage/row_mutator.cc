#include "storage/row_mutator.h"

#include "common/key_encoding.h"

namespace nyala::storage {
namespace {

/// Pages start small and double, because many tablets stay small.
constexpr size_t kInitialPageCapacity = 8;

}  // namespace

Result<void> RowMutator::load_operation_pages(const RowOperation& operation, LoadMode mode) {
  const WritePlan& plan = *operation.plan;
  Block* block = operation.location.block;
  if (block != nullptr) {
    RETURN_IF_ERROR(load_pages(state_, lock_, *block, plan.live_row_columns, mode));
    if (!block->is_deleted(operation.location.row)) return {};
  }
  if (!plan.may_insert()) return {};
  if (block == nullptr) block = find_append_block();
  if (block == nullptr || block->has_only_dirty_pages) return {};
  return load_pages(state_, lock_, *block, layout_.get_column_pointers(), mode);
}

Result<RowOutcome> RowMutator::apply_operation(RowOperation& operation) {
  RETURN_IF_ERROR(load_operation_pages(operation, LoadMode::kMayBlock));
  const RowLocation location = operation.location;
  if (location && !location.block->is_deleted(location.row)) return apply_to_live_row(operation);
  if (!operation.plan->may_insert()) return RowOutcome::kNotFound;
  if (!prepare_insert(operation)) return RowOutcome::kNullViolation;
  if (location) {
    reinsert_row(location);
  } else {
    operation.location = append_row(operation.key);
  }
  return RowOutcome::kInserted;
}

[[gnu::always_inline]] inline void RowMutator::set_cell(RowLocation location,
                                                        const ColumnInfo& column,
                                                        const ValueView& value) {
  const ValueView previous = location.block->slots[column.slot].page.get_value(location.row);
  if (is_same_value(previous, value)) return;
  scratch_.undo.add_cell(column.id, previous);
  location.block->set_cell(column, location.row, value, timestamp_);
}

void RowMutator::finish_undo_record(RowLocation location) {
  if (!scratch_.undo.has_cells()) return;
  location.block->undo.append_record(scratch_.undo.finish_record(timestamp_, location.row),
                                     timestamp_);
}

RowOutcome RowMutator::apply_to_live_row(const RowOperation& operation) {
  const WritePlan& plan = *operation.plan;
  const auto [block, row] = operation.location;
  if (plan.spec.kind == OperationKind::kInsert) return RowOutcome::kDuplicateKey;
  if (const Timestamp since = plan.spec.unchanged_since) {
    const int64_t last_write = block->slots[ColumnLayout::kLastWriteSlot].page.get_int64(row);
    if (static_cast<uint64_t>(last_write) > since.value) return RowOutcome::kConflict;
  }
  for (const WritePlan::Action& guard : plan.guards) {
    if (!is_guard_satisfied(guard.guard, operation.values[guard.value_index],
                            block->slots[guard.column->slot].page.get_value(row))) {
      return RowOutcome::kSkipped;
    }
  }
  if (plan.spec.kind == OperationKind::kDelete) {
    set_cell(operation.location, layout_.get_deleted_column(), int64_t{0});
    finish_undo_record(operation.location);
    return RowOutcome::kDeleted;
  }
  if (plan.updates.empty()) return RowOutcome::kSkipped;
  return update_row(operation);
}

RowOutcome RowMutator::update_row(const RowOperation& operation) {
  const std::vector<WritePlan::Action>& updates = operation.plan->updates;
  const RowLocation location = operation.location;
  if (scratch_.sums.size() < updates.size()) scratch_.sums.resize(updates.size());
  const auto get_new_value = [&](size_t index) -> const ValueView& {
    return updates[index].update_action == UpdateAction::kIncrement
               ? scratch_.sums[index]
               : operation.values[updates[index].value_index];
  };
  for (size_t index = 0; index < updates.size(); ++index) {
    const ColumnInfo& column = *updates[index].column;
    if (updates[index].update_action == UpdateAction::kIncrement) {
      const std::optional<ValueView> sum =
          add_values(column.type, location.block->slots[column.slot].page.get_value(location.row),
                     operation.values[updates[index].value_index]);
      if (!sum) return RowOutcome::kOverflow;
      scratch_.sums[index] = *sum;
    }
    if (is_null(get_new_value(index)) && !column.is_nullable) return RowOutcome::kNullViolation;
  }
  for (size_t index = 0; index < updates.size(); ++index) {
    set_cell(location, *updates[index].column, get_new_value(index));
  }
  set_cell(location, layout_.get_last_write_column(), last_write_);
  finish_undo_record(location);
  return RowOutcome::kUpdated;
}

bool RowMutator::prepare_insert(const RowOperation& operation) {
  const WritePlan& plan = *operation.plan;
  scratch_.inserted_values.resize(plan.insert_sources.size());
  const ValueView** const values = scratch_.inserted_values.data();
  const ValueView** output = values;
  for (const WritePlan::InsertSource& source : plan.insert_sources) {
    *output++ =
        source.value_index < 0 ? &source.default_value : &operation.values[source.value_index];
  }
  values[ColumnLayout::kLastWriteSlot] = &last_write_;
  std::string_view key = operation.key.key;
  const ColumnSpan key_columns = layout_.get_key_columns();
  for (size_t index = 0; index < key_columns.size(); ++index) {
    const PhysicalType type = key_columns[index]->physical_type;
    scratch_.key_values[index] =
        decode_key_column(split_key_column(key, type), type, scratch_.key_bytes[index]);
    values[layout_.get_index(*key_columns[index])] = &scratch_.key_values[index];
  }
  return std::ranges::none_of(plan.required_columns,
                              [=](uint32_t index) { return is_null(*values[index]); });
}

void RowMutator::reinsert_row(RowLocation location) {
  for (const ColumnInfo& column : layout_.get_columns()) {
    set_cell(location, column, *scratch_.inserted_values[layout_.get_index(column)]);
  }
  finish_undo_record(location);
}

Block* RowMutator::find_append_block() const {
  const Rowset* tail = state_.live->get_tail();
  if (tail == nullptr) return nullptr;
  Block& block = *tail->blocks.back();
  const bool is_full = block.summary.row_count >= state_.context.options.rows_per_block ||
                       block.summary.string_bytes >= kMaxBlockStringBytes;
  return is_full ? nullptr : &block;
}

Block& RowMutator::add_append_block() {
  if (const Rowset* tail = state_.live->get_tail();
      tail != nullptr && tail->get_fullness(state_.context.options) >= 1) {
    state_.seal_tail();
  }
  if (state_.live->get_tail() == nullptr) {
    RowsetList rowsets = state_.live->get_rowsets();
    Rowset& tail = *rowsets.emplace_back(std::make_shared<Rowset>(state_.accounts));
    tail.created_at = timestamp_;
    state_.live = std::make_shared<RowsetVersion>(std::move(rowsets), &tail);
  }
  Block& block = state_.live->get_tail()->add_block(state_.create_block(layout_));
  block.summary.created_at = block.summary.appended_at = timestamp_;
  for (const ColumnInfo& column : layout_.get_columns()) {
    block.add_dirty_page(column.slot,
                         Page(column.physical_type, column.dictionary.get(), kInitialPageCapacity));
  }
  return block;
}

RowLocation RowMutator::append_row(const HashedKey& key) {
  Block* open_block = find_append_block();
  Block& block = open_block != nullptr ? *open_block : add_append_block();
  BlockSummary& summary = block.summary;
  const RowLocation location{&block, summary.row_count};
  state_.live->get_tail()->append_key(key);
  if (summary.appended_at != timestamp_) {
    summary.appended_at = timestamp_;
    scratch_.undo.add_cell(kAppendColumnId, {});
    finish_undo_record(location);
  }
  const ValueView* const* value = scratch_.inserted_values.data();
  for (const ColumnInfo& column : layout_.get_columns()) block.append_cell(column, **value++);
  block.has_only_dirty_pages = true;
  return location;
}

}  // namespace nyala::storage
