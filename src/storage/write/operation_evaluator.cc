#include "storage/write/operation_evaluator.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "storage/index/repeated_key_filter.h"
#include "storage/lock_yielder.h"
#include "storage/write/latest_row.h"
#include "storage/write/operation_batch.h"
#include "storage/write/version_rules.h"

namespace nyala::storage {
namespace {

/// The evaluators of a server together use this part of the block cache, and one at most half of
/// it.
constexpr size_t kCacheShareDivisor = 4;
constexpr size_t kMinLimitBytes = 256 << 10;
/// Makes the small transactions of a simulation take several passes.
constexpr size_t kInjectedLimitBytes = 1 << 10;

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
        has_injected_limit_(
            state_->context.environment.should_inject_fault("storage.small_dry_run_limit")) {
    ++state_->context.evaluator_count;
    const StoreLock lock(state_->mutex);
    tombstone_time_ = state_->get_tombstone_time(timestamp);
  }
  ~Evaluator() override { --state_->context.evaluator_count; }

  void set_timestamp(Timestamp timestamp) override {
    last_write_ = static_cast<int64_t>(timestamp.value);
  }
  void set_predecessor(std::shared_ptr<const OperationEvaluator> predecessor) override {
    predecessor_ = std::static_pointer_cast<const Evaluator>(std::move(predecessor));
  }
  void set_returned_columns(std::span<const ColumnId> columns, std::string& output) override {
    for (const ColumnId id : columns)
      returned_columns_.push_back(state_->get_writer_layout()->find_column(id));
    returned_values_ = &output;
  }
  void declare_operations(std::string_view operations) override;
  Result<bool> evaluate_operations(std::string_view operations, bool may_block,
                                   std::vector<RowOutcome>& outcomes) override {
    return evaluate_rows(operations, may_block, /*is_sliced=*/false, outcomes);
  }
  Result<bool> evaluate_slice(std::string_view operations, bool may_block,
                              std::vector<RowOutcome>& outcomes) override {
    return evaluate_rows(operations, may_block, /*is_sliced=*/true, outcomes);
  }
  EvaluatorPass finish_pass() override;
  bool is_key_evaluated(std::string_view key) const override {
    return evaluated_range_.has_hash(hash_bytes(key));
  }
  std::optional<Error> find_error(size_t outcome_index) const override {
    const auto entry = errors_.find(outcome_index);
    return entry != errors_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  Result<bool> evaluate_rows(std::string_view operations, bool may_block, bool is_sliced,
                             std::vector<RowOutcome>& outcomes);
  Result<void> evaluate_batches(OperationBatch& batch, LoadMode mode, bool is_sliced,
                                std::vector<RowOutcome>& outcomes);
  Result<RowOutcome> evaluate_row(StoreLock& lock, const RowOperation& operation,
                                  RowDecision& decision, LoadMode mode)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_->mutex);
  void append_returned_values(const RowOperation& operation, RowOutcome outcome,
                              const RowDecision& decision,
                              absl::FunctionRef<ValueView(const ColumnInfo&)> read_cell);
  size_t get_limit_bytes() const;
  size_t get_max_key_count() const { return get_limit_bytes() / RepeatedKeyFilter::kBytesPerKey; }
  /// Returns the size of changed_rows_ relative to its limit.
  double get_fullness() const;
  void charge_memory();
  /// Shrinks evaluated_range_ until changed_rows_ fits its limit.
  void defer_excess_keys();
  void collect_input_columns(std::string_view operations);
  bool is_input_column(const ColumnInfo& column) const {
    return !is_declared_ || input_columns_.contains(column.id);
  }
  const ChangedRow* find_changed_row(std::string_view key) const;
  /// Fills changed_cells_.
  void decode_cells(const ChangedRow* changed);
  void add_tombstone_cells(const RowOperation& operation, UndoRecordBuilder& builder) const;
  void record_change(const RowOperation& operation, RowOutcome outcome, OperationBatch& batch);

  const std::shared_ptr<StoreState> state_;
  ValueView last_write_;
  Timestamp tombstone_time_;
  std::shared_ptr<const Evaluator> predecessor_;
  const bool has_injected_limit_;
  bool is_declaring_ = false;
  /// A declaration pass has finished.
  bool is_declared_ = false;
  /// The keys that filter_ covers, and those of them that the current pass evaluates.
  HashRange covered_range_;
  HashRange evaluated_range_;
  /// The columns that a declared operation reads.
  absl::flat_hash_set<ColumnId> input_columns_;
  std::vector<const ColumnInfo*> returned_columns_;
  std::string* returned_values_ = nullptr;
  std::map<size_t, Error> errors_;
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

size_t Evaluator::get_limit_bytes() const {
  if (has_injected_limit_) return kInjectedLimitBytes;
  const SharedContext& context = state_->context;
  return std::max(kMinLimitBytes, context.options.block_cache_bytes / kCacheShareDivisor /
                                      std::max<size_t>(context.evaluator_count, 2));
}

double Evaluator::get_fullness() const {
  const size_t limit_bytes = get_limit_bytes();
  const size_t filter_bytes = std::min(filter_.get_size_bytes(), limit_bytes / 2);
  const size_t table_bytes = 2 * changed_rows_.size() * sizeof(*changed_rows_.begin());
  return static_cast<double>(changed_bytes_ + table_bytes) /
         static_cast<double>(limit_bytes - filter_bytes);
}

void Evaluator::defer_excess_keys() {
  // Keys with equal hashes cannot be separated.
  while (changed_rows_.size() > 1 && get_fullness() > 1 &&
         evaluated_range_.last - evaluated_range_.first >= 4) {
    evaluated_range_.remove_last_quarter();
    absl::erase_if(changed_rows_, [&](const auto& entry) {
      if (is_key_evaluated(entry.first)) return false;
      changed_bytes_ -= entry.first.size() + entry.second.cells.size();
      return true;
    });
  }
}

void Evaluator::collect_input_columns(std::string_view operations) {
  OperationBatch& batch = OperationBatch::get_thread_batch();
  batch.reset_input(operations);
  while (batch.read_batch(*state_->get_writer_layout())) {
    const WritePlan* previous_plan = nullptr;
    for (const RowOperation& operation : batch.get_rows()) {
      if (std::exchange(previous_plan, operation.plan) == operation.plan) continue;
      for (const ColumnInfo* column : operation.plan->input_columns) {
        input_columns_.insert(column->id);
      }
    }
  }
}

void Evaluator::declare_operations(std::string_view operations) {
  is_declaring_ = true;
  if (!is_declared_) collect_input_columns(operations);
  const size_t max_key_count = get_max_key_count();
  OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    while (reader.advance_row()) filter_.add_key(HashedKey(reader.get_key()), max_key_count);
  }
  charge_memory();
}

EvaluatorPass Evaluator::finish_pass() {
  if (std::exchange(is_declaring_, false)) {
    is_declared_ = true;
    const std::optional<HashRange> covered_range = filter_.finish_pass(get_max_key_count());
    if (!covered_range) return EvaluatorPass::kDeclaration;
    covered_range_ = evaluated_range_ = *covered_range;
    return EvaluatorPass::kEvaluation;
  }
  if (evaluated_range_.last == UINT64_MAX) return EvaluatorPass::kNone;
  changed_rows_ = decltype(changed_rows_)();
  changed_bytes_ = 0;
  if (evaluated_range_.last == covered_range_.last) {
    filter_.discard_result();
    return EvaluatorPass::kDeclaration;
  }
  filter_.reset_consumption();
  evaluated_range_ = evaluated_range_.make_next_range(4.0 / 3, covered_range_.last);
  return EvaluatorPass::kEvaluation;
}

Result<bool> Evaluator::evaluate_rows(std::string_view operations, bool may_block, bool is_sliced,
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
  errors_.clear();
  const size_t initial_size = outcomes.size();
  if (Result<void> evaluated = evaluate_batches(batch, mode, is_sliced, outcomes); !evaluated) {
    outcomes.resize(initial_size);
    if (!may_block && evaluated.error().code == ErrorCode::kUnavailable) return false;
    return std::unexpected(std::move(evaluated).error());
  }
  charge_memory();
  return true;
}

Result<void> Evaluator::evaluate_batches(OperationBatch& batch, LoadMode mode, bool is_sliced,
                                         std::vector<RowOutcome>& outcomes) {
  LockYielder lock_yielder(state_->context.environment.get_loop());
  while (batch.read_batch(*state_->get_writer_layout())) {
    StoreLock lock(state_->mutex);
    RowsetPins pins;
    RETURN_IF_ERROR(batch.locate_rows(*state_, lock, pins, mode));
    for (const RowOperation& operation : batch.get_rows()) {
      if (!evaluated_range_.has_hash(operation.key.hash)) {
        outcomes.push_back(RowOutcome::kUnknown);
        continue;
      }
      RowEvaluator* program = operation.plan->program.get();
      if (program != nullptr && mode == LoadMode::kMayBlock) lock_yielder.yield_lock_if_due(lock);
      // The plan is shared with the earlier writes of this thread.
      if (program != nullptr) program->take_error();
      ASSIGN_OR_RETURN(const RowOutcome outcome,
                       evaluate_row(lock, operation, batch.get_decision(), mode));
      if (program != nullptr) {
        if (auto error = program->take_error()) errors_.emplace(outcomes.size(), *std::move(error));
      }
      outcomes.push_back(outcome);
      if (is_declared_ && !filter_.consume_key(operation.key.hash)) {
        if (const auto node = changed_rows_.extract(operation.key.key)) {
          changed_bytes_ -= node.key().size() + node.mapped().cells.size();
        }
      } else if (is_applied(outcome)) {
        record_change(operation, outcome, batch);
        defer_excess_keys();
      }
      if (program == nullptr) continue;
      program->release_results();
      // The duration of an expression has no limit.
      if (is_sliced && mode == LoadMode::kMayBlock) {
        state_->observe_slice_time();
        if (state_->slice.has_ended()) return {};
      }
    }
  }
  if (!batch.has_failed()) return {};
  return make_error(ErrorCode::kCorruption, "evaluate_operations: malformed operations");
}

const ChangedRow* Evaluator::find_changed_row(std::string_view key) const {
  if (const auto entry = changed_rows_.find(key); entry != changed_rows_.end())
    return &entry->second;
  return predecessor_ != nullptr ? predecessor_->find_changed_row(key) : nullptr;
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
  const ChangedRow* changed = find_changed_row(operation.key.key);
  decode_cells(changed);
  const RowOutcome origin = changed != nullptr ? changed->origin : RowOutcome::kUpdated;
  bool is_live = origin == RowOutcome::kInserted;
  if (origin == RowOutcome::kUpdated && operation.location) {
    RETURN_IF_ERROR(load_row_pages(*state_, lock, operation, mode, returned_columns_));
    if (mode == LoadMode::kCachedOnly && has_long_cell(layout, operation)) {
      return make_not_cached_error();
    }
    is_live = is_row_live(layout, operation);
  }
  const auto read_cell = [&](const ColumnInfo& column) {
    if (changed != nullptr) {
      if (const auto& cell = changed_cells_[layout.get_index(column)]) return *cell;
    }
    return origin == RowOutcome::kInserted ? column.default_value
                                           : read_latest_cell(operation, column);
  };
  std::optional<RowOutcome> outcome;
  if (is_live) {
    outcome = decision.decide_live_row(layout, operation, read_cell);
  } else if (operation.plan->version_column != nullptr) {
    outcome = decide_by_tombstone(layout, operation, tombstone_time_,
                                  changed != nullptr || operation.location, read_cell);
  }
  if (!outcome)
    outcome = decision.decide_absent_row(layout, operation, last_write_, state_->deleted_rows);
  if (returned_values_ != nullptr) append_returned_values(operation, *outcome, decision, read_cell);
  return *outcome;
}

void Evaluator::append_returned_values(const RowOperation& operation, RowOutcome outcome,
                                       const RowDecision& decision,
                                       absl::FunctionRef<ValueView(const ColumnInfo&)> read_cell) {
  if (outcome != RowOutcome::kInserted && outcome != RowOutcome::kUpdated) return;
  const ColumnLayout& layout = *state_->get_writer_layout();
  const std::vector<WritePlan::Action>& updates = operation.plan->updates;
  ByteWriter writer(*returned_values_);
  for (const ColumnInfo* column : returned_columns_) {
    const auto update = std::ranges::find(updates, column, &WritePlan::Action::column);
    write_value(writer, outcome == RowOutcome::kInserted
                            ? *decision.get_inserted_values()[layout.get_index(*column)]
                        : update != updates.end()
                            ? decision.get_updated_value(operation, update - updates.begin())
                            : read_cell(*column));
  }
}

void Evaluator::add_tombstone_cells(const RowOperation& operation,
                                    UndoRecordBuilder& builder) const {
  const ColumnLayout& layout = *state_->get_writer_layout();
  const ColumnInfo& column = *operation.plan->version_column;
  ValueView version = get_proposed_version(operation);
  if (is_null(version) && !changed_cells_.empty())
    version = changed_cells_[layout.get_index(column)].value_or(ValueView());
  builder.add_cell(column.id, is_null(version) ? read_latest_cell(operation, column) : version);
  builder.add_cell(
      kDeletedColumnId,
      make_deletion_flag(layout.get_schema(), convert_to_timestamp(last_write_), *operation.plan));
  // Only is_provisional reads it, and gives the same for the earlier write that the store may keep.
  builder.add_cell(kLastWriteColumnId, last_write_);
}

void Evaluator::record_change(const RowOperation& operation, RowOutcome outcome,
                              OperationBatch& batch) {
  const ColumnLayout& layout = *state_->get_writer_layout();
  const RowDecision& decision = batch.get_decision();
  UndoRecordBuilder& builder = batch.get_undo_builder();
  if (outcome == RowOutcome::kInserted) {
    for (const ColumnInfo& column : layout.get_columns()) {
      if (!is_input_column(column)) continue;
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
      const auto& cell = changed_cells_[layout.get_index(column)];
      if (cell && is_input_column(column)) builder.add_cell(column.id, *cell);
    }
  } else if (operation.plan->version_column != nullptr) {
    add_tombstone_cells(operation, builder);
  }
  const auto [entry, is_new] = changed_rows_.try_emplace(operation.key.key);
  ChangedRow& changed = entry->second;
  if (is_new && predecessor_ != nullptr) {
    if (const ChangedRow* earlier = predecessor_->find_changed_row(operation.key.key))
      changed.origin = earlier->origin;
  }
  changed_bytes_ -= changed.cells.size();
  changed.cells = builder.take_cells();
  builder.release_large_buffer();
  changed_bytes_ += changed.cells.size() + (is_new ? entry->first.size() : 0);
  if (outcome != RowOutcome::kUpdated) changed.origin = outcome;
}

}  // namespace

std::unique_ptr<OperationEvaluator> create_evaluator(std::shared_ptr<StoreState> state,
                                                     Timestamp timestamp) {
  return std::make_unique<Evaluator>(std::move(state), timestamp);
}

}  // namespace nyala::storage
