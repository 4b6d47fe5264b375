#include "exec/exchange/stage_executor.h"

#include <algorithm>

#include "exec/exchange/partition_cursors.h"
#include "exec/exchange/row_partitioner.h"
#include "exec/plan/plan_validation.h"

namespace nyala::exec {
namespace {

constexpr size_t kMaxPartitionerBytes = 8 << 20;

/// Returns true if all of `tables` that are not null are built.
Result<bool> run_build_step(std::span<const std::shared_ptr<JoinTable>> tables) {
  for (const std::shared_ptr<JoinTable>& table : tables) {
    if (table == nullptr || table->is_built()) continue;
    RETURN_IF_ERROR(table->run_build_step(2 * kExchangeStepBlockCount));
    if (!table->is_built()) return false;
  }
  return true;
}

}  // namespace

class StageExecutor::StageWorker final : public Worker {
 public:
  explicit StageWorker(StageExecutor& stage)
      : stage_(stage),
        is_first_(!stage.has_common_tables_),
        state_(std::in_place, stage.plan_, stage.memory_limit_bytes_) {
    for (const CompiledJoin& join : stage.joins_) {
      join_cursors_.emplace_back(join, stage.schema_, stage.memory_limit_bytes_);
    }
    const StagePlan& plan = stage.stage_;
    if (!plan.output || plan.plan.is_aggregation) return;
    partitioner_.emplace(get_output_types(plan.plan), *plan.output, stage.add_run_,
                         std::min(kMaxPartitionerBytes, stage.memory_limit_bytes_ / 64));
    state_->set_row_sink(*partitioner_);
  }

  Result<bool> run_step() override {
    if (!stage_.has_common_tables_) {
      ASSIGN_OR_RETURN(stage_.has_common_tables_, run_build_step(stage_.common_tables_));
      return false;
    }
    if (phase_ == Phase::kIdle) {
      ASSIGN_OR_RETURN(const bool has_task, claim_task());
      if (!has_task) return finish_worker();
    }
    if (phase_ == Phase::kBuilding) {
      RETURN_IF_ERROR(build_unit());
      return false;
    }
    if (phase_ == Phase::kPreparing) RETURN_IF_ERROR(prepare_partition());
    if (phase_ != Phase::kReading) return false;
    const Result<ScanProgress> progress = state_->consume_blocks(*rows_, kExchangeStepBlockCount);
    if (!progress && morsel_ != nullptr) morsel_->report_error(progress.error());
    if (!progress) return std::unexpected(progress.error());
    if (progress == ScanProgress::kCursorEnded) phase_ = Phase::kIdle;
    return progress == ScanProgress::kLimitReached ? stop_stage() : false;
  }

  size_t get_size_bytes() const override {
    size_t size_bytes = state_ ? state_->get_size_bytes() : 0;
    if (partitioner_) size_bytes += partitioner_->get_size_bytes();
    if (partition_cursor_) size_bytes += partition_cursor_->get_size_bytes();
    if (aggregator_) size_bytes += aggregator_->get_size_bytes();
    for (size_t index = 0; index < stage_.joins_.size(); ++index) {
      if (const std::shared_ptr<JoinTable>& table = stage_.common_tables_[index]) {
        if (is_first_) size_bytes += table->get_size_bytes();
      } else if (is_unit_owner_) {
        size_bytes += unit_->tables[index]->get_size_bytes();
      }
    }
    return size_bytes;
  }

 private:
  enum class Phase : uint8_t { kIdle, kBuilding, kPreparing, kReading };

  /// Prefers the current unit, and then a new one, to those of other workers.
  Result<bool> claim_task() {
    partition_cursor_.reset();
    morsel_cursor_.reset();
    while ((morsel_ = unit_ ? stage_.claim_morsel(*unit_) : nullptr) == nullptr) {
      unit_ = stage_.claim_unit();
      is_unit_owner_ = unit_ != nullptr;
      if (is_unit_owner_) {
        phase_ = Phase::kBuilding;
        return true;
      }
      unit_ = stage_.find_shared_unit();
      if (unit_ == nullptr) return false;
    }
    morsel_cursor_ = morsel_->open_cursor();
    RETURN_IF_ERROR(start_reading(*morsel_cursor_, unit_->source.partition));
    return true;
  }

  Result<void> build_unit() {
    ASSIGN_OR_RETURN(const bool is_built, run_build_step(unit_->tables));
    if (!is_built) return {};
    const std::optional<PartitionSource>& source = stage_.stage_.source;
    phase_ = source ? Phase::kPreparing : Phase::kIdle;
    if (!source) {
      stage_.share_morsels(unit_);
      return {};
    }
    PartitionData data = find_partition_data(stage_.inputs_[0], unit_->source.partition);
    if (source->has_partial_groups) {
      aggregator_.emplace(stage_.aggregation_, source->row_types, std::move(data),
                          stage_.memory_limit_bytes_);
    } else {
      partition_cursor_ =
          open_partition(*source, stage_.aggregation_, std::move(data), stage_.memory_limit_bytes_);
    }
    return {};
  }

  Result<void> prepare_partition() {
    ASSIGN_OR_RETURN(const bool is_prepared,
                     aggregator_
                         ? aggregator_->run_step(kExchangeStepBlockCount)
                         : partition_cursor_->run_preparation_step(kExchangeStepBlockCount));
    if (!is_prepared) return {};
    if (!aggregator_) {
      return start_reading(*partition_cursor_,
                           unit_->source.partition / stage_.stage_.source->partitions_per_bucket);
    }
    ASSIGN_OR_RETURN(const std::string counts, aggregator_->get_executor().take_counted_result());
    aggregator_.reset();
    phase_ = Phase::kIdle;
    return state_->merge_partial_result(counts);
  }

  Result<void> start_reading(BlockCursor& source, uint32_t bucket) {
    phase_ = Phase::kReading;
    rows_ = &source;
    for (size_t index = 0; index < join_cursors_.size(); ++index) {
      join_cursors_[index].set_inputs(*rows_, *unit_->tables[index]);
      rows_ = &join_cursors_[index];
    }
    return partitioner_ ? partitioner_->set_bucket(bucket) : Result<void>();
  }

  Result<bool> stop_stage() {
    stage_.next_unit_index_ = stage_.units_.size();
    while (const std::shared_ptr<StartedUnit> unit = stage_.find_shared_unit()) {
      stage_.claim_morsel(*unit);
    }
    return finish_worker();
  }

  Result<bool> finish_worker() {
    if (partitioner_) RETURN_IF_ERROR(partitioner_->flush_rows());
    RETURN_IF_ERROR(stage_.merge_state(*std::exchange(state_, std::nullopt)));
    return true;
  }

  StageExecutor& stage_;
  /// The memory of a table counts for the worker that has built it.
  const bool is_first_;
  bool is_unit_owner_ = false;
  std::optional<RowPartitioner> partitioner_;
  std::optional<ScanExecutor> state_;
  std::deque<JoinCursor> join_cursors_;

  Phase phase_ = Phase::kIdle;
  std::shared_ptr<StartedUnit> unit_;
  const StageMorsel* morsel_ = nullptr;
  /// At most one of these three is set.
  std::unique_ptr<BlockCursor> morsel_cursor_;
  std::unique_ptr<PartitionCursor> partition_cursor_;
  std::optional<PartitionAggregator> aggregator_;
  /// In kReading: the rows after the last join.
  BlockCursor* rows_ = nullptr;
};

StageExecutor::StageExecutor(StagePlan stage, const Schema& table_schema,
                             std::vector<StageInput> inputs, std::vector<StageUnit> units,
                             RunSink add_run, size_t memory_limit_bytes)
    : stage_(std::move(stage)),
      inputs_(std::move(inputs)),
      units_(std::move(units)),
      add_run_(std::move(add_run)),
      memory_limit_bytes_(memory_limit_bytes),
      schema_(stage_.source ? make_source_schema(*stage_.source) : table_schema),
      plan_(std::make_shared<const CompiledPlan>(stage_.plan)) {
  if (stage_.source && stage_.source->aggregation) {
    aggregation_ = std::make_shared<const CompiledPlan>(*stage_.source->aggregation);
  }
  for (const StageJoin& join : stage_.joins) {
    common_tables_.push_back(
        join.is_partitioned ? nullptr
                            : std::make_shared<JoinTable>(join, find_build_data(joins_.size(), 0)));
    joins_.emplace_back(join);
    if (returns_build_columns(join.kind)) {
      append_columns(schema_, join.first_column, join.build_types);
    }
  }
}

std::unique_ptr<ParallelWork::Worker> StageExecutor::create_worker() {
  return std::make_unique<StageWorker>(*this);
}

size_t StageExecutor::count_unclaimed_tasks() const {
  if (!has_common_tables_) return 0;
  return units_.size() - std::min(next_unit_index_.load(), units_.size()) + shared_morsel_count_;
}

PartitionData StageExecutor::find_build_data(size_t join_index, uint32_t partition) const {
  return find_partition_data(inputs_[join_index + (stage_.source ? 1 : 0)], partition);
}

std::shared_ptr<StageExecutor::StartedUnit> StageExecutor::claim_unit() {
  const size_t unit_index = next_unit_index_++;
  if (unit_index >= units_.size()) return nullptr;
  auto unit = std::make_shared<StartedUnit>(units_[unit_index], common_tables_);
  for (size_t index = 0; index < joins_.size(); ++index) {
    if (unit->tables[index] != nullptr) continue;
    unit->tables[index] = std::make_shared<JoinTable>(
        stage_.joins[index], find_build_data(index, unit->source.partition));
  }
  return unit;
}

void StageExecutor::share_morsels(const std::shared_ptr<StartedUnit>& unit) {
  if (unit->source.morsels.empty()) return;
  const std::scoped_lock lock(mutex_);
  shared_units_.push_back(unit);
  shared_morsel_count_ += unit->source.morsels.size();
}

const StageMorsel* StageExecutor::claim_morsel(StartedUnit& unit) {
  const std::vector<StageMorsel>& morsels = unit.source.morsels;
  const std::scoped_lock lock(mutex_);
  if (unit.next_morsel_index == morsels.size()) return nullptr;
  --shared_morsel_count_;
  if (++unit.next_morsel_index == morsels.size()) {
    std::erase_if(shared_units_, [&](const auto& shared) { return shared.get() == &unit; });
  }
  return &morsels[unit.next_morsel_index - 1];
}

std::shared_ptr<StageExecutor::StartedUnit> StageExecutor::find_shared_unit() {
  const auto count_remaining_morsels = [](const std::shared_ptr<StartedUnit>& unit) {
    return unit->source.morsels.size() - unit->next_morsel_index;
  };
  const std::scoped_lock lock(mutex_);
  if (shared_units_.empty()) return nullptr;
  return *std::ranges::max_element(shared_units_, {}, count_remaining_morsels);
}

Result<void> StageExecutor::merge_state(ScanExecutor state) {
  // Merging happens outside the lock, so the workers merge in a tree.
  while (true) {
    std::unique_lock lock(mutex_);
    if (!merged_state_) {
      merged_state_ = std::move(state);
      return {};
    }
    ScanExecutor other = *std::exchange(merged_state_, std::nullopt);
    lock.unlock();
    if (other.get_size_bytes() > state.get_size_bytes()) std::swap(state, other);
    RETURN_IF_ERROR(state.merge_executor(std::move(other)));
  }
}

}  // namespace nyala::exec
