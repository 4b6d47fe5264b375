#include "exec/exchange/run_combiner.h"

#include <algorithm>

#include "exec/exchange/partition_cursors.h"

namespace nyala::exec {
namespace {

constexpr size_t kSamplePartitionCount = 3;
/// Above this ratio of sizes, aggregating twice costs more than the transfer that it saves.
constexpr double kMaxSizeRatio = 0.6;

}  // namespace

class RunCombiner::CombiningWorker final : public Worker {
 public:
  explicit CombiningWorker(RunCombiner& combiner) : combiner_(combiner) {}

  Result<bool> run_step() override {
    if (!aggregator_) partition_index_ = combiner_.next_partition_index_++;
    if (partition_index_ >= combiner_.partitions_.size()) return true;
    const uint32_t partition = combiner_.partitions_[partition_index_].partition;
    if (!aggregator_) {
      aggregator_.emplace(combiner_.aggregation_, combiner_.row_types_,
                          find_partition_data(combiner_.rows_, partition),
                          combiner_.memory_limit_bytes_);
    }
    ASSIGN_OR_RETURN(const bool is_complete, aggregator_->run_step(kExchangeStepBlockCount));
    if (!is_complete) return false;
    std::string partial_result = aggregator_->get_executor().take_partial_result();
    partial_result.shrink_to_fit();
    aggregator_.reset();
    if (!combiner_.is_worthwhile_) combiner_.record_sample(partition_index_, partial_result.size());
    RETURN_IF_ERROR(combiner_.add_run_(make_single_run(
        partition, SharedBytes(std::move(partial_result)), /*is_aggregated=*/true)));
    return false;
  }

  size_t get_size_bytes() const override { return aggregator_ ? aggregator_->get_size_bytes() : 0; }

 private:
  RunCombiner& combiner_;
  size_t partition_index_ = 0;
  std::optional<PartitionAggregator> aggregator_;
};

RunCombiner::RunCombiner(std::shared_ptr<const CompiledPlan> aggregation,
                         std::vector<Type> row_types, std::shared_ptr<const RunList> rows,
                         uint32_t partition_count, RunSink add_run, size_t memory_limit_bytes)
    : aggregation_(std::move(aggregation)),
      row_types_(std::move(row_types)),
      rows_{std::move(rows)},
      add_run_(std::move(add_run)),
      memory_limit_bytes_(memory_limit_bytes),
      partitions_(partition_count) {
  for (const PartitionedRun& run : *rows_[0]) {
    for (uint32_t partition = 0; partition < partition_count; ++partition) {
      partitions_[partition].partition = partition;
      partitions_[partition].size_bytes += run.get_partition(partition).size();
    }
  }
  std::erase_if(partitions_, [](const PartitionSize& size) { return size.size_bytes == 0; });
  std::ranges::stable_sort(partitions_, std::greater(), &PartitionSize::size_bytes);
}

std::unique_ptr<ParallelWork::Worker> RunCombiner::create_worker() {
  return std::make_unique<CombiningWorker>(*this);
}

size_t RunCombiner::count_unclaimed_tasks() const {
  if (!is_worthwhile_) return 0;
  return partitions_.size() - std::min(next_partition_index_.load(), partitions_.size());
}

void RunCombiner::record_sample(size_t partition_index, size_t combined_bytes) {
  sample_combined_bytes_ += combined_bytes;
  if (partition_index + 1 < std::min(kSamplePartitionCount, partitions_.size())) return;
  // Partitions differ in their rows, but have about equal numbers of groups.
  size_t row_bytes = 0;
  size_t expected_bytes = sample_combined_bytes_;
  for (size_t index = 0; index < partitions_.size(); ++index) {
    row_bytes += partitions_[index].size_bytes;
    if (index > partition_index) expected_bytes += combined_bytes;
  }
  if (static_cast<double>(expected_bytes) <= kMaxSizeRatio * static_cast<double>(row_bytes)) {
    is_worthwhile_ = true;
  } else {
    next_partition_index_ = partitions_.size();
  }
}

}  // namespace nyala::exec
