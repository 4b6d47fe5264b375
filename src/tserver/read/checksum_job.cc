#include "tserver/read/checksum_job.h"

#include <algorithm>
#include <numeric>

namespace nyala {
namespace {

/// Returns the bytes of a value that is not NULL.
std::string_view get_value_bytes(const Column& column, PhysicalType type, size_t row) {
  const auto view_element = [row](auto values) {
    return std::string_view(reinterpret_cast<const char*>(&values[row]), sizeof values[row]);
  };
  switch (type) {
    case PhysicalType::kInt64:
      return view_element(column.get_int64_values());
    case PhysicalType::kDouble:
      return view_element(column.get_double_values());
    case PhysicalType::kInt128:
      return view_element(column.get_int128_values());
    case PhysicalType::kBytes:
      return column.get_bytes(row);
  }
  std::unreachable();
}

uint64_t sum_row_hashes(const ColumnBatch& rows) {
  std::vector<uint64_t> hashes(rows.row_count);
  for (const Column& column : rows.columns) {
    const PhysicalType type = get_physical_type(column.get_type());
    for (size_t row = 0; row < rows.row_count; ++row) {
      hashes[row] = column.is_null(row)
                        ? hash_bytes({}, ~hashes[row])
                        : hash_bytes(get_value_bytes(column, type, row), hashes[row]);
    }
  }
  return std::reduce(hashes.begin(), hashes.end());
}

Result<std::shared_ptr<const CompiledPlan>> compile_all_columns_plan(const Schema& schema) {
  ScanPlan plan;
  for (const ColumnSchema& column : schema.columns) {
    plan.projections.push_back({ExpressionKind::kColumn, column.type, column.id});
  }
  return compile_scan_plan(std::move(plan), schema);
}

class ChecksumJob final : public ReadJob {
 public:
  ChecksumJob(ReadResources& resources, ReadInput input)
      : ReadJob(resources, std::move(input), TaskPriority::kLongScan) {}

 private:
  class Worker;

  Result<std::unique_ptr<ReadWorker>> prepare_job() override;

  Result<std::string> encode_response() override {
    return encode_message(
        ChecksumResponse{get_input().server_clock, std::move(checksums_), get_input().errors});
  }

  /// One per target, written by the worker that claimed it.
  std::vector<TabletChecksum> checksums_;
  std::atomic<size_t> next_target_index_ = 0;
};

class ChecksumJob::Worker final : public ReadWorker {
 public:
  explicit Worker(ChecksumJob& job) : job_(job) {}

  Result<bool> run_step() override {
    if (!cursor_) target_index_ = job_.next_target_index_++;
    if (target_index_ >= job_.checksums_.size()) return true;
    const ReadTarget& target = job_.get_input().targets[target_index_];
    if (!cursor_) {
      ASSIGN_OR_RETURN(auto plan, compile_all_columns_plan(target.snapshot->get_schema()));
      executor_.emplace(std::move(plan));
      cursor_ = target.snapshot->open_cursor();
    }
    Result<ScanProgress> progress = executor_->consume_blocks(*cursor_, 1);
    if (!progress) return job_.attribute_error(target, std::move(progress).error());
    const ColumnBatch rows = executor_->take_rows();
    TabletChecksum& checksum = job_.checksums_[target_index_];
    checksum.row_count += rows.row_count;
    checksum.checksum += sum_row_hashes(rows);
    if (*progress != ScanProgress::kPaused) {
      job_.add_counters(executor_->get_counters());
      cursor_.reset();
    }
    return false;
  }

  size_t get_size_bytes() const override { return 0; }
  size_t get_scratch_bytes() const override {
    return executor_ ? executor_->get_scratch_bytes() : 0;
  }

 private:
  ChecksumJob& job_;
  size_t target_index_ = 0;
  std::optional<ScanExecutor> executor_;
  std::unique_ptr<BlockCursor> cursor_;
};

Result<std::unique_ptr<ReadWorker>> ChecksumJob::prepare_job() {
  for (const ReadTarget& target : get_input().targets) {
    checksums_.push_back({target.tablet_id, target.snapshot->get_schema().version});
  }
  std::vector<ColumnId> columns;
  for (const ColumnSchema& column : get_input().targets.front().snapshot->get_schema().columns) {
    columns.push_back(column.id);
  }
  estimate_memory(get_input().targets.front().snapshot->get_schema(), columns,
                  /*reads_keys=*/false);
  const size_t worker_count = std::min(
      checksums_.size(), get_resources().environment.get_executor().get_thread_count() / 2);
  for (size_t count = 1; count < worker_count; ++count) add_worker(std::make_unique<Worker>(*this));
  return std::make_unique<Worker>(*this);
}

}  // namespace

std::shared_ptr<ReadJob> create_checksum_job(ReadResources& resources, ReadInput input) {
  return std::make_shared<ChecksumJob>(resources, std::move(input));
}

}  // namespace nyala
