#include <algorithm>

#include "exec/view/change_step.h"
#include "tserver/tablet_registry.h"
#include "tserver/view/view_jobs.h"

namespace nyala {
namespace {

/// Beyond these, differential builds are cheaper than the changes. The cost allows for the pages
/// that the first writes after a start or a leader's move find absent.
constexpr uint64_t kMaxRowCount = 256 << 10;
constexpr uint64_t kMaxCost = 16 << 20;
constexpr size_t kMaxChangeBytes = 32 << 20;
/// A step ends after the tablet that exceeds this cost, which takes about a millisecond.
constexpr uint64_t kStepCost = 1024;
constexpr size_t kInitialRowCapacity = 32;

class ChangeJob final : public ReadJob {
 public:
  ChangeJob(ReadResources& resources, ReadInput input, ReadChangesRequest request,
            std::vector<uint64_t> recovery_epochs, TaskPriority priority)
      // Many light queries wait for a round, and a delayed one has more changes.
      : ReadJob(resources, std::move(input), priority, Permit::kMaxMediumCpuTime),
        request_(std::move(request)),
        recovery_epochs_(std::move(recovery_epochs)) {
    set_short_kind(WorkKind::kChanges);
  }

 private:
  class Worker;

  /// Opening a snapshot of each tablet would cost more than reading their changes.
  bool needs_snapshots() const override { return false; }
  Result<std::unique_ptr<ReadWorker>> prepare_job() override;
  Result<std::string> encode_response() override;

  /// Returns true after the last target.
  Result<bool> read_next_target();
  Result<void> read_target(const ReadTarget& target);
  Result<void> add_columns(const Schema& schema);

  const ReadChangesRequest request_;
  const std::vector<uint64_t> recovery_epochs_;
  RowChanges changes_;
  bool omits_rows_ = false;
  size_t next_target_index_ = 0;
  /// For the targets that changes_ omits.
  std::vector<TabletError> errors_;
};

class ChangeJob::Worker final : public ReadWorker {
 public:
  explicit Worker(ChangeJob& job) : job_(job) {}

  Result<bool> run_step() override {
    for (const uint64_t end_cost = job_.changes_.cost + kStepCost; job_.changes_.cost < end_cost;) {
      ASSIGN_OR_RETURN(const bool is_finished, job_.read_next_target());
      if (is_finished) return true;
    }
    return false;
  }
  size_t get_size_bytes() const override { return job_.changes_.size_bytes; }
  size_t get_scratch_bytes() const override { return 0; }

 private:
  ChangeJob& job_;
};

Result<std::unique_ptr<ReadWorker>> ChangeJob::prepare_job() {
  for (size_t depth = 0; depth < TabletStore::kColumnDepth; ++depth) prefetch_metadata(depth, {});
  return std::make_unique<Worker>(*this);
}

Result<bool> ChangeJob::read_next_target() {
  const std::vector<ReadTarget>& targets = get_input().targets;
  const ReadTarget& target = targets[next_target_index_++];
  if (!std::ranges::contains(errors_, target.tablet_id, &TabletError::tablet_id)) {
    if (Result<void> result = read_target(target); !result) {
      const ErrorCode code = result.error().code;
      if (code == ErrorCode::kInvalidArgument) return std::unexpected(result.error());
      if (code == ErrorCode::kSnapshotTooOld || code == ErrorCode::kSchemaMismatch ||
          code == ErrorCode::kReplicaLagging) {
        // changes_ may have some of its rows.
        errors_.push_back(make_tablet_error(target.tablet_id, std::move(result).error()));
        changes_ = {};
        next_target_index_ = 0;
      } else {
        // The differential builds then find and report any damage.
        omits_rows_ = true;
      }
    }
  }
  return next_target_index_ == targets.size();
}

Result<void> ChangeJob::read_target(const ReadTarget& target) {
  const uint32_t version = request_.scan.schema_version;
  const bool is_skipped = target.is_empty || omits_rows_;
  if (is_skipped || changes_.max_cost == 0 || version < target.min_request_version) {
    const std::shared_ptr<const Schema> schema = target.store->get_schema();
    RETURN_IF_ERROR(check_schema_version(target, schema->version, version));
    if (changes_.max_cost == 0) RETURN_IF_ERROR(add_columns(*schema));
  }
  if (is_skipped) return {};
  // One tablet's read cannot be interrupted.
  changes_.max_cost = std::min(kMaxCost, changes_.cost + kMaxRowCount);
  std::pair timestamps(request_.earlier_timestamp, get_input().snapshot);
  if (request_.is_reversed) std::swap(timestamps.first, timestamps.second);
  Result<void> result =
      target.store->read_changes(version, timestamps.first, timestamps.second, changes_);
  if (!result && result.error().code == ErrorCode::kSchemaMismatch) {
    RETURN_IF_ERROR(check_schema_version(target, target.store->get_schema()->version, version));
  }
  return result;
}

Result<void> ChangeJob::add_columns(const Schema& schema) {
  changes_ = {.max_cost = kMaxCost,
              .max_bytes = std::min(kMaxChangeBytes, get_resources().get_max_state_bytes()),
              .max_row_count = std::min(kMaxRowCount, request_.max_row_count)};
  for (const ColumnId id : request_.columns) {
    const ColumnSchema* column = schema.find_column(id);
    if (column == nullptr || std::ranges::contains(changes_.columns, id)) {
      return make_error(ErrorCode::kInvalidArgument, "column_id={} is absent or repeated", id);
    }
    changes_.columns.push_back(id);
    for (ColumnBatch* rows : {&changes_.added_rows, &changes_.removed_rows}) {
      rows->columns.reserve(request_.columns.size());
      rows->columns.emplace_back(column->type).reserve_rows(kInitialRowCapacity);
    }
  }
  return {};
}

Result<std::string> ChangeJob::encode_response() {
  ScanResponse response = make_scan_response();
  uint64_t epoch_sum = 0;
  response.covered_tablets.clear();
  for (size_t index = 0; index < recovery_epochs_.size(); ++index) {
    const TabletId id = get_input().targets[index].tablet_id;
    if (std::ranges::contains(errors_, id, &TabletError::tablet_id)) continue;
    response.covered_tablets.push_back(id);
    epoch_sum += recovery_epochs_[index];
  }
  response.errors.append_range(errors_);
  std::string result;
  ByteWriter writer(result);
  writer.write_varint(epoch_sum);
  writer.write_varint(changes_.cost);
  writer.write_varint(changes_.written_row_count);
  if (!omits_rows_) exec::write_changed_rows(writer, changes_);
  response.partial_result = SharedBytes(std::move(result));
  if (recovery_epochs_.empty()) return encode_scan_response(response);
  add_counters(
      {.corrected_row_count = changes_.added_rows.row_count + changes_.removed_rows.row_count});
  return encode_scan_response(response);
}

}  // namespace

std::shared_ptr<ReadJob> create_change_job(ReadResources& resources, ReadInput input,
                                           ReadChangesRequest request,
                                           std::vector<uint64_t> recovery_epochs,
                                           TaskPriority priority) {
  return std::make_shared<ChangeJob>(resources, std::move(input), std::move(request),
                                     std::move(recovery_epochs), priority);
}

}  // namespace nyala
