#include "exec/pipeline/table_source.h"

#include "exec/pipeline/forwarding_cursor.h"
#include "exec/plan/range_pruning.h"

namespace nyala::exec {
namespace {

/// Short ranges balance the workers of a small table, and long ones amortize the opening.
constexpr size_t kMinRangeBlockCount = 2;
constexpr size_t kMaxRangeBlockCount = 32;
constexpr size_t kTargetRangeCount = 64;

struct RangeQueue {
  const TaskTable& table;
  std::vector<SelectedRange> ranges;
  std::atomic<size_t> next_index = 0;
};

class TableCursor final : public ForwardingCursor {
 public:
  explicit TableCursor(RangeQueue& queue) : ForwardingCursor(nullptr), queue_(queue) {}

  Result<size_t> advance_block() override {
    while (true) {
      if (input_) {
        ASSIGN_OR_RETURN(const size_t row_count, input_->advance_block());
        if (row_count > 0) return row_count;
        input_.reset();
      }
      const size_t index = queue_.next_index.fetch_add(1, std::memory_order_relaxed);
      if (index >= queue_.ranges.size()) return 0;
      const SelectedRange& range = queue_.ranges[index];
      input_ = queue_.table.directories[range.directory_index]->open_cursor(
          range.blocks, /*reads_all_keys=*/false);
    }
  }

 private:
  RangeQueue& queue_;
};

}  // namespace

Pipeline make_table_pipeline(const TaskTable& table, const CompiledPlan& plan) {
  RangePruner pruner(plan);
  std::vector<SelectedRange> ranges;
  for (size_t index = 0; index < table.directories.size(); ++index) {
    if (table.directories[index]) pruner.select_ranges(*table.directories[index], index, ranges);
  }
  size_t block_count = 0;
  for (const SelectedRange& range : ranges) block_count += range.blocks.get_block_count();
  const uint32_t step =
      std::clamp(block_count / kTargetRangeCount, kMinRangeBlockCount, kMaxRangeBlockCount);
  const auto queue = std::make_shared<RangeQueue>(table);
  for (const SelectedRange& range : ranges) {
    const auto [rowset_index, first_block, end_block] = range.blocks;
    for (uint32_t block = first_block; block < end_block; block += step) {
      queue->ranges.push_back(
          {range.directory_index, {rowset_index, block, std::min(block + step, end_block)}});
    }
  }
  return {std::min(queue->ranges.size(), block_count / (2 * kMinRangeBlockCount) + 1),
          [queue] { return std::make_unique<TableCursor>(*queue); }};
}

uint64_t get_max_row_count(const TaskTable& table) {
  uint64_t block_count = 0;
  for (const auto& directory : table.directories) {
    if (!directory) continue;
    for (const BlockRange range : directory->get_ranges()) block_count += range.get_block_count();
  }
  return block_count * kMaxBlockRows;
}

}  // namespace nyala::exec
