#include "tserver/read/warm_up_job.h"

#include <algorithm>

#include "exec/kernels/row_set.h"
#include "exec/plan/plan_validation.h"
#include "exec/plan/range_pruning.h"
#include "storage/cache_loading.h"

namespace nyala {
namespace {

constexpr size_t kStepBlockCount = 8;
/// More would take the disk from the lookups that are waiting.
constexpr size_t kMaxWorkerCount = 2;

/// Requires a vector of all rows of its block. `visible_rows` may be null.
size_t measure_vector_bytes(const Vector& vector, PhysicalType type, size_t row_count,
                            const uint64_t* visible_rows) {
  if (vector.encoding != VectorEncoding::kPlain) return vector.width * row_count;
  if (type == PhysicalType::kDouble) return sizeof(double) * row_count;
  if (type == PhysicalType::kInt128) return sizeof(Int128) * row_count;
  size_t size_bytes = sizeof(std::string_view) * row_count;
  for (size_t row = 0; row < row_count; ++row) {
    if ((visible_rows == nullptr || exec::is_bit_set(visible_rows, row)) &&
        (vector.null_bitmap == nullptr || !exec::is_bit_set(vector.null_bitmap, row))) {
      size_bytes += static_cast<const std::string_view*>(vector.data)[row].size();
    }
  }
  return size_bytes;
}

class WarmUpJob final : public ReadJob {
 public:
  WarmUpJob(ReadResources& resources, ReadInput input, ScanPlan plan)
      : ReadJob(resources, std::move(input), TaskPriority::kLongScan), plan_(std::move(plan)) {}

 private:
  class Worker;

  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override { return ""; }

  /// Sets indexed_column_, and removes the conjuncts that indexes serve from plan_.
  void remove_indexed_conjuncts(const Schema& schema);
  /// Returns the memory that columns_ take in the first block of `range`.
  Result<size_t> measure_block_bytes(const exec::SelectedRange& range, const Schema& schema) const;
  std::unique_ptr<BlockCursor> open_cursor(const exec::SelectedRange& range) const {
    return directories_[range.directory_index]->open_cursor(range.blocks, /*reads_all_keys=*/true);
  }

  ScanPlan plan_;
  std::optional<ColumnId> indexed_column_;
  std::vector<ColumnId> columns_;
  std::vector<std::unique_ptr<BlockDirectory>> directories_;
  std::vector<exec::SelectedRange> ranges_;
  std::atomic<size_t> next_range_index_ = 0;
};

class WarmUpJob::Worker final : public ReadWorker {
 public:
  explicit Worker(WarmUpJob& job) : job_(job) {}

  Result<bool> run_step() override {
    if (!cursor_) return start_next_range();
    for (size_t count = 0; count < kStepBlockCount; ++count) {
      ASSIGN_OR_RETURN(const size_t row_count, cursor_->advance_block());
      if (row_count == 0) return start_next_range();
      cursor_->prefetch_columns(job_.columns_);
      RETURN_IF_ERROR(cursor_->read_visible_rows());
      for (const ColumnId id : job_.columns_) RETURN_IF_ERROR(cursor_->read_column(id, {}));
    }
    return false;
  }
  size_t get_size_bytes() const override { return 0; }
  size_t get_scratch_bytes() const override { return 0; }

 private:
  /// Returns true if there is none.
  bool start_next_range() {
    cursor_.reset();
    const size_t index = job_.next_range_index_++;
    if (index >= job_.ranges_.size()) return true;
    const exec::SelectedRange& range = job_.ranges_[index];
    if (job_.indexed_column_) {
      load_index(*job_.directories_[range.directory_index], range.blocks.rowset_index,
                 *job_.indexed_column_);
    }
    if (job_.columns_.empty()) return false;
    cursor_ = job_.open_cursor(range);
    require_cache_admission(*cursor_);
    return false;
  }

  WarmUpJob& job_;
  std::unique_ptr<BlockCursor> cursor_;
};

void WarmUpJob::remove_indexed_conjuncts(const Schema& schema) {
  const exec::IndexFilter filter(plan_.filter, [&](ColumnId id) {
    const ColumnSchema* column = schema.find_column(id);
    return column != nullptr && column->is_indexed;
  });
  if (const exec::IndexFilter::Term* term = filter.find_narrowest_term())
    indexed_column_ = term->column;
  const bool is_conjunction = plan_.filter->kind == ExpressionKind::kAnd;
  std::erase_if(plan_.filter->arguments, [&](const Expression& conjunct) {
    return !is_conjunction || exec::has_index_filter(conjunct, schema);
  });
  if (plan_.filter->arguments.empty()) plan_.filter.reset();
}

Result<size_t> WarmUpJob::measure_block_bytes(const exec::SelectedRange& range,
                                              const Schema& schema) const {
  const std::unique_ptr<BlockCursor> cursor = open_cursor(
      {range.directory_index,
       {range.blocks.rowset_index, range.blocks.first_block, range.blocks.first_block + 1}});
  ASSIGN_OR_RETURN(const size_t row_count, cursor->advance_block());
  if (row_count == 0) return 0;
  ASSIGN_OR_RETURN(const uint64_t* const visible_rows, cursor->read_visible_rows());
  size_t size_bytes = 0;
  for (const ColumnId id : columns_) {
    ASSIGN_OR_RETURN(const Vector vector, cursor->read_column(id, {}));
    size_bytes += measure_vector_bytes(vector, get_physical_type(schema.find_column(id)->type),
                                       row_count, visible_rows);
  }
  return size_bytes;
}

Result<std::unique_ptr<ReadWorker>> WarmUpJob::prepare_job() {
  const Schema& schema = get_input().targets.front().snapshot->get_schema();
  RETURN_IF_ERROR(validate_scan_plan(plan_, schema));
  columns_ = get_referenced_columns(plan_);
  std::erase_if(columns_, [&](ColumnId id) { return schema.find_column(id) == nullptr; });
  estimate_memory(schema, columns_, /*reads_keys=*/false);
  remove_indexed_conjuncts(schema);
  ASSIGN_OR_RETURN(const auto plan, compile_scan_plan(std::move(plan_), schema));
  exec::RangePruner pruner(*plan);
  for (const ReadTarget& target : get_input().targets) {
    if (const auto& directory = directories_.emplace_back(target.snapshot->open_directory({})))
      pruner.select_ranges(*directory, directories_.size() - 1, ranges_);
  }
  if (ranges_.empty()) return nullptr;

  uint64_t block_count = 0;
  for (const exec::SelectedRange& range : ranges_) block_count += range.blocks.get_block_count();
  const size_t limit_bytes = get_resources().memory.get_limit_bytes();
  const uint64_t index_bytes = block_count * kPreferredBlockRows * kMaxIndexBytesPerRow;
  if (index_bytes > limit_bytes) return nullptr;
  // The first block of the longest range is probably full.
  const exec::SelectedRange& sample = *std::ranges::max_element(
      ranges_, {}, [](const exec::SelectedRange& range) { return range.blocks.get_block_count(); });
  ASSIGN_OR_RETURN(const size_t block_bytes, measure_block_bytes(sample, schema));
  if (index_bytes + block_count * block_bytes > limit_bytes) columns_.clear();
  for (size_t count = 1; count < kMaxWorkerCount; ++count)
    add_worker(std::make_unique<Worker>(*this));
  return std::make_unique<Worker>(*this);
}

}  // namespace

std::shared_ptr<ReadJob> create_warm_up_job(ReadResources& resources, ReadInput input,
                                            ScanPlan plan) {
  return std::make_shared<WarmUpJob>(resources, std::move(input), std::move(plan));
}

}  // namespace nyala
