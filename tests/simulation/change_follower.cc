#include "simulation/change_follower.h"

#include "common/check.h"
#include "simulation/reader.h"
#include "simulation/test_table.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

ChangeFollower::ChangeFollower(ClientProcess& process, std::string consumer_name, TableCopy& copy)
    : process_(process),
      workload_(process.workload),
      consumer_name_(std::move(consumer_name)),
      copy_(copy),
      retention_(hash_bytes(consumer_name_, ~workload_.scenario.simulation.seed) % 4 == 0 ? 3s
                                                                                          : 24h),
      record_(make_full_scan(process).record) {
  record_.is_latest = false;
  record_.is_complete = true;
  std::erase_if(record_.columns,
                [](const ColumnSchema& column) { return column.id > kLastPermanentColumn; });
  schedule_batch();
}

void ChangeFollower::schedule_batch() {
  const auto delay = draw_element<Duration>(process_.get_random(), {50ms, 500ms, 3s});
  process_.schedule_task(delay * workload_.scenario.time_scale, [this] { open_batch(); });
}

Callback<void> ChangeFollower::make_final_callback() {
  return [this](const Result<void>& result) {
    const bool follows_delayed_request =
        !result &&
        ((result.error().code == ErrorCode::kAlreadyExists && copy_.creation_request_count > 1) ||
         (result.error().code == ErrorCode::kNotFound && copy_.has_requested_drop));
    if (!result && !follows_delayed_request) workload_.check_error("consumer", result.error());
    schedule_batch();
  };
}

void ChangeFollower::open_batch() {
  scanner_.reset();
  if (workload_.is_stopped) return;
  if (!copy_.batch_lease_time) copy_.batch_lease_time = workload_.simulation.get_time();
  Client& client = process_.client;
  client.open_change_batch(process_.table, consumer_name_, [&](const Result<ChangeBatch>& batch) {
    if (!batch && batch.error().code == ErrorCode::kNotFound &&
        (!copy_.has_opened_batch || copy_.has_requested_drop)) {
      ++copy_.creation_request_count;
      client.create_consumer(process_.table, consumer_name_, retention_, make_final_callback());
      return;
    }
    if (!batch) return make_final_callback()(std::unexpected(batch.error()));
    batch_ = *batch;
    copy_.has_opened_batch = true;
    if (!batch_.since) {
      copy_.rows.clear();
    } else if (batch_.since != copy_.timestamp && batch_.until != copy_.timestamp) {
      return workload_.report_violation(fmt::format(
          "a consumer lost its position: since={} expected={}", batch_.since, copy_.timestamp));
    }
    std::vector<ColumnId> columns;
    for (const ColumnSchema& column : record_.columns) columns.push_back(column.id);
    columns.push_back(kIdColumn);
    ScanOptions options{.snapshot = Snapshot{batch_.until},
                        .changes = ChangeSelection{batch_.since}};
    if (process_.get_random().draw_bool(0.5))
      options.replica_preference = ReplicaPreference::kFollower;
    scanner_ = client.open_scanner(
        process_.table, check_ok(make_projection_plan(process_.table->schema, columns)), options);
    changed_keys_.clear();
    record_.start_time = workload_.simulation.get_time();
    read_rows();
  });
}

void ChangeFollower::read_rows() {
  scanner_->read_batch([this](const Result<std::optional<ColumnBatch>>& rows) {
    if (!rows) return handle_scan_error(rows.error());
    if (!*rows) return finish_batch();
    apply_rows(**rows);
    read_rows();
  });
}

void ChangeFollower::apply_rows(const ColumnBatch& rows) {
  const size_t column_count = record_.columns.size();
  for (size_t row = 0; row < rows.row_count; ++row) {
    const RowKey key = find_key(rows.columns[column_count].get_int64(row)).value();
    if (!changed_keys_.insert(key).second) {
      return workload_.report_violation(
          fmt::format("a batch has two changes of a row: key={} until={}", key, batch_.until));
    }
    const std::string_view label = rows.columns.back().get_bytes(row);
    ++workload_.statistics[fmt::format("changes.{}", label)];
    copy_.rows.erase(key);
    if (label == kDeleteChange) continue;
    for (size_t column = 0; column < column_count; ++column)
      copy_.rows[key].push_back(copy_value(rows.columns[column].get_value(row)));
  }
}

void ChangeFollower::finish_batch() {
  ReadRecord& record = workload_.history.reads.emplace_back(record_);
  record.timestamp = batch_.until;
  record.end_time = workload_.simulation.get_time();
  record.rows = copy_.rows;
  workload_.max_read_timestamp = std::max(workload_.max_read_timestamp, batch_.until);
  ++workload_.statistics["changes.batch"];
  if (batch_.since && workload_.get_age(batch_.since) > workload_.scenario.history_window)
    ++workload_.statistics["changes.batch_beyond_window"];
  copy_.timestamp = batch_.until;
  process_.client.acknowledge_change_batch(
      process_.table, consumer_name_, batch_.until, [this](const Result<void>& result) {
        if (result) copy_.position_lease_time = std::exchange(copy_.batch_lease_time, {});
        make_final_callback()(result);
      });
}

void ChangeFollower::handle_scan_error(const Error& error) {
  if (error.code != ErrorCode::kSnapshotTooOld)
    return make_final_callback()(std::unexpected(error));
  const Duration lease_age =
      workload_.simulation.get_time() - copy_.position_lease_time.value_or(*copy_.batch_lease_time);
  workload_.check_read_error("changes", error, *process_.table,
                             batch_.since ? batch_.since : batch_.until,
                             /*is_leased=*/lease_age * workload_.max_clock_rate < retention_ - 1s);
  copy_.has_requested_drop = true;
  process_.client.drop_consumer(process_.table, consumer_name_, make_final_callback());
}

}  // namespace nyala::simulation
