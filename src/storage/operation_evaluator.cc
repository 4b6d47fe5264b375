#include "storage/operation_evaluator.h"

#include <absl/container/flat_hash_map.h>

#include "storage/latest_row.h"
#include "storage/operation_batch.h"
#include "storage/repeated_key_filter.h"

namespace nyala::storage {
namespace {

/// A key takes at most 31 bytes of a RepeatedKeyFilter, so that is 6% of the block cache.
constexpr size_t kCacheBytesPerFilterKey = 512;
constexpr size_t kMinFilterKeyCount = 1024;

/// What the evaluated operations would have done to one row.
struct ChangedRow {
  /// After kInserted, a column without a cell has its default. After kUpdated, its stored value.
  RowOutcome origin = RowOutcome::kUpdated;
  /// In the format of the cells of an undo record.
  std::string cells;
};

class Evaluator final : public OperationEvaluator {
 public:
  Evaluator(std::shared_ptr<StoreState> state, Timestamp timestamp)
      : state_(std::move(state)),
        last_write_(static_cast<int64_t>(timestamp.value)),
        filter_(std::max(state_->context.options.block_cache_bytes / kCacheBytesPerFilterKey,
                         kMinFilterKeyCount)) {}

  void declare_operations(std::string_view operations) override;
  bool finish_declaration() override { return filter_.finish_pass(); }
  Result<bool> evaluate_operations(std::string_view operations, bool may_block,
                                   std::vector<RowOutcome>& outcomes) override;
  const std::optional<Error>& get_first_error() const override { return first_error_; }

 private:
  Result<void> evaluate_batches(OperationBatch& batch, LoadMode mode,
                                std::vector<RowOutcome>& outcomes);
  Result<RowOutcome> evaluate_row(StoreLock& lock, const RowOperation& operation,
                                  RowDecision& decision, LoadMode mode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_->mutex);
  void charge_memory();
  /// Fills changed_cells_.
  void decode_cells(const ChangedRow* changed);
  void record_change(const RowOperation& operation, RowOutcome outcome, OperationBatch& batch);

  const std::shared_ptr<StoreState> state_;
  const ValueView last_write_;
  std::optional<Error> first_error_;
  RepeatedKeyFilter filter_;
  absl::flat_hash_map<std::string, ChangedRow> changed_rows_;
  /// The size of its keys and cells.
  size_t changed_bytes_ = 0;
  MemoryCharge charge_{state_->context.working_memory};
  /// By index in the layout: the cells of the current row's ChangedRow. Empty if it has none.
  std::vector<std::optional<ValueView>> changed_cells_;
};

void Evaluator::charge_memory() {
  charge_.set_bytes(filter_.get_size_bytes() + changed_bytes_ +
                    changed_rows_.capacity() * sizeof(*changed_rows_.begin()));
}

void Evaluator::declare_operations(std::string_view operations) {
  OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    while (reader.advance_row()) filter_.add_key(HashedKey(reader.get_key()));
  }
  charge_memory();
}

Result<bool> Evaluator::evaluate_operations(std::string_view operations, bool may_block,
                                            std::vector<RowOutcome>& outcomes) {
  const auto mode = may_block ? LoadMode::kMayBlock : LoadMode::kCachedOnly;
  StoreState& state = *state_;
  if (!lock_writer(state, mode)) return false;
  const StoreLock writer_lock(state.writer_mutex, std::adopt_lock);
  if (const StoreLock lock(state.mutex); state.failure != nullptr) {
    return std::unexpected(*state.failure);
  }
  OperationBatch& batch = OperationBatch::get_thread_batch();
  batch.reset_input(operations);
  const size_t initial_size = outcomes.size();
  if (Result<void> evaluated = evaluate_batches(batch, mode, outcomes); !evaluated) {
    outcomes.resize(initial_size);
    if (!may_block && evaluated.error().code == ErrorCode::kUnavailable) return false;
    return std::unexpected(std::move(evaluated).error());
  }
  charge_memory();
  return true;
}

Result<void> Evaluator::evaluate_batches(OperationBatch& batch, LoadMode mode,
                                         std::vector<RowOutcome>& outcomes) {
  while (batch.read_batch(*state_->get_writer_layout())) {
    StoreLock lock(state_->mutex);
    RETURN_IF_ERROR(batch.locate_rows(*state_, lock, mode));
    for (const RowOperation& operation : batch.get_rows()) {
      RowEvaluator* program = operation.plan->program.get();
      // The plan is shared with the earlier writes of this thread.
      if (program != nullptr) program->take_error();
      ASSIGN_OR_RETURN(const RowOutcome outcome,
                       evaluate_row(lock, operation, batch.get_decision(), mode));
      outcomes.push_back(outcome);
      if (program != nullptr && !first_error_) first_error_ = program->take_error();
      if (!filter_.consume_key(operation.key.hash)) {
        if (const auto node = changed_rows_.extract(operation.key.key)) {
          changed_bytes_ -= node.key().size() + node.mapped().cells.size();
        }
      } else if (is_applied(outcome)) {
        record_change(operation, outcome, batch);
      }
    }
  }
  if (!batch.has_failed()) return {};
  return make_error(ErrorCode::kCorruption, "evaluate_operations: malformed operations");
}

void Evaluator::decode_cells(const ChangedRow* changed) {
  changed_cells_.clear();
  if (changed == nullptr) return;
  const ColumnLayout& layout = *state_->get_writer_layout();
  changed_cells_.resize(layout.get_columns().size());
  visit_cells(changed->cells, [&](ColumnId id, const ValueView& value) {
    if (const ColumnInfo* column = layout.find_column(id)) {
      changed_cells_[layout.get_index(*column)] = value;
    }
  });
}

Result<RowOutcome> Evaluator::evaluate_row(StoreLock& lock, const RowOperation& operation,
                                           RowDecision& decision, LoadMode mode) {
  const ColumnLayout& layout = *state_->get_writer_layout();
  const auto entry = changed_rows_.find(operation.key.key);
  const ChangedRow* changed = entry != changed_rows_.end() ? &entry->second : nullptr;
  decode_cells(changed);
  const RowOutcome origin = changed != nullptr ? changed->origin : RowOutcome::kUpdated;
  bool is_live = origin == RowOutcome::kInserted;
  if (origin == RowOutcome::kUpdated && operation.location) {
    RETURN_IF_ERROR(
        load_row_pages(*state_, lock, operation.location, operation.plan->input_columns, mode));
    is_live = is_row_live(layout, operation.location);
  }
  if (!is_live) return decision.decide_absent_row(layout, operation, last_write_);
  return decision.decide_live_row(layout, operation, [&](const ColumnInfo& column) {
    if (changed != nullptr) {
      if (const auto& cell = changed_cells_[layout.get_index(column)]) return *cell;
    }
    return origin == RowOutcome::kInserted ? view_value(column.default_value)
                                           : read_latest_cell(operation.location, column);
  });
}

void Evaluator::record_change(const RowOperation& operation, RowOutcome outcome,
                              OperationBatch& batch) {
  const ColumnLayout& layout = *state_->get_writer_layout();
  const RowDecision& decision = batch.get_decision();
  UndoRecordBuilder& builder = batch.get_undo_builder();
  if (outcome == RowOutcome::kInserted) {
    for (const ColumnInfo& column : layout.get_columns()) {
      const ValueView& value = *decision.get_inserted_values()[layout.get_index(column)];
      if (!is_null(value) || !is_null(column.default_value)) builder.add_cell(column.id, value);
    }
  } else if (outcome == RowOutcome::kUpdated) {
    changed_cells_.resize(layout.get_columns().size());
    changed_cells_[ColumnLayout::kLastWriteSlot] = last_write_;
    for (size_t index = 0; index < operation.plan->updates.size(); ++index) {
      changed_cells_[layout.get_index(*operation.plan->updates[index].column)] =
          decision.get_updated_value(operation, index);
    }
    for (const ColumnInfo& column : layout.get_columns()) {
      if (const auto& cell = changed_cells_[layout.get_index(column)]) {
        builder.add_cell(column.id, *cell);
      }
    }
  }
  const auto [entry, is_new] = changed_rows_.try_emplace(operation.key.key);
  ChangedRow& changed = entry->second;
  changed_bytes_ -= changed.cells.size();
  changed.cells = builder.take_cells();
  changed_bytes_ += changed.cells.size() + (is_new ? entry->first.size() : 0);
  if (outcome != RowOutcome::kUpdated) changed.origin = outcome;
}

}  // namespace

std::unique_ptr<OperationEvaluator> create_evaluator(std::shared_ptr<StoreState> state,
                                                     Timestamp timestamp) {
  return std::make_unique<Evaluator>(std::move(state), timestamp);
}

}  // namespace nyala::storage
