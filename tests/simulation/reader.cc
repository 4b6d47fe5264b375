#include "simulation/reader.h"

#include <algorithm>
#include <ranges>

#include "exec/expression_builder.h"
#include "simulation/test_table.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

/// Cluster time may be this far ahead of an accurate clock without any clock fault.
constexpr Duration kClockTolerance = 1s;

std::vector<RowKey> make_key_interval(RowKey first, RowKey end) {
  return std::views::iota(first, end) | std::ranges::to<std::vector>();
}

}  // namespace

std::vector<Value> draw_recent_counters(Random& random, const History& history) {
  constexpr size_t kReadCount = 8;
  std::vector<Value> counters;
  for (const ReadRecord& read :
       history.reads | std::views::reverse | std::views::take(kReadCount)) {
    const auto column = std::ranges::find(read.columns, kCounterColumn, &ColumnSchema::id);
    if (read.rows.empty() || column == read.columns.end()) continue;
    const auto row =
        std::next(read.rows.begin(), static_cast<ptrdiff_t>(random.draw_below(read.rows.size())));
    counters.push_back(row->second[column - read.columns.begin()]);
  }
  return counters;
}

RecordedScan::RecordedScan(ClientProcess& process, Request request, Callback<void> on_done)
    : process_(process), request_(std::move(request)), on_done_(std::move(on_done)) {
  scanner_ = process_.client.open_scanner(process_.table, make_plan(), request_.options);
  read_batch();
}

ScanPlan RecordedScan::make_plan() const {
  const Schema& schema = process_.table->schema;
  const ReadRecord& record = request_.record;
  const Expression id = make_column_reference(*schema.find_column(kIdColumn));
  const Expression counter = make_column_reference(*schema.find_column(kCounterColumn));
  ScanPlan plan{.limit = request_.limit, .allows_scan_cache = request_.allows_scan_cache};
  std::vector<Expression> conditions;
  if (request_.uses_key_list) {
    const ColumnBatch keys = make_key_batch(schema, record.keys);
    plan.keys.emplace(keys.row_count);
    for (size_t row = 0; row < keys.row_count; ++row) {
      append_row_key((*plan.keys)[row], keys, keys.columns.size(), row);
    }
    std::ranges::sort(*plan.keys);
  } else if (record.keys.size() < process_.workload.scenario.key_count) {
    conditions = {make_comparison(ExpressionKind::kGreaterOrEqual, id, get_id(record.keys.front())),
                  make_comparison(ExpressionKind::kLessOrEqual, id, get_id(record.keys.back()))};
  }
  if (record.min_counter) {
    conditions.push_back(
        make_comparison(ExpressionKind::kGreaterOrEqual, counter, *record.min_counter));
  }
  if (record.counters.size() == 1) {
    conditions.push_back(make_comparison(ExpressionKind::kEqual, counter, record.counters[0]));
  } else if (!record.counters.empty()) {
    conditions.push_back(make_predicate(ExpressionKind::kIn, {counter}));
    conditions.back().values = record.counters;
  }
  if (!conditions.empty()) plan.filter = make_predicate(ExpressionKind::kAnd, conditions);
  if (record.aggregate) {
    plan.is_aggregation = true;
    plan.aggregates = {{AggregateKind::kCount}, {AggregateKind::kSum, counter}};
    return plan;
  }
  for (const ColumnSchema& column : record.columns) {
    plan.projections.push_back(make_column_reference(column));
  }
  plan.projections.push_back(id);
  return plan;
}

void RecordedScan::read_batch() {
  scanner_->read_batch([this](const Result<std::optional<ColumnBatch>>& batch) {
    if (!batch) return finish_scan(std::unexpected(batch.error()));
    request_.record.timestamp = scanner_->get_timestamp();
    if (!*batch) return finish_scan({});
    record_rows(**batch);
    const Duration delay = process_.workload.is_stopped ? 0s : request_.batch_delay;
    process_.schedule_task(delay, lifetime_.guard_callback([this] { read_batch(); }));
  });
}

void RecordedScan::record_rows(const ColumnBatch& batch) {
  ReadRecord& record = request_.record;
  if (record.aggregate) {
    *record.aggregate = {batch.columns[0].get_int64(0), batch.columns[1].get_int128(0)};
    return;
  }
  for (size_t row = 0; row < batch.row_count; ++row) {
    const int64_t id = batch.columns.back().get_int64(row);
    const std::optional<RowKey> key = find_key(id);
    if (!key || !std::ranges::binary_search(record.keys, *key) || record.rows.contains(*key)) {
      return process_.workload.report_violation(fmt::format(
          "P5: a scan returned a duplicate or unselected row: id={} T={}", id, record.timestamp));
    }
    std::vector<Value>& values = record.rows[*key];
    for (size_t column = 0; column < record.columns.size(); ++column) {
      values.push_back(copy_value(batch.columns[column].get_value(row)));
    }
  }
}

void RecordedScan::finish_scan(Result<void> result) {
  Workload& workload = process_.workload;
  ReadRecord& record = request_.record;
  if (request_.limit && record.rows.size() > *request_.limit) {
    workload.report_violation("a scan returned more rows than its limit");
  }
  record.is_complete = result && record.rows.size() != request_.limit;
  record.end_time = workload.simulation.get_time();
  if (result) ++workload.statistics[record.aggregate ? "read.aggregate" : "read.rows"];
  if (result) workload.max_read_timestamp = std::max(workload.max_read_timestamp, record.timestamp);
  if (result || !record.rows.empty()) workload.history.reads.push_back(std::move(record));
  std::exchange(on_done_, nullptr)(std::move(result));
}

RecordedScan::Request make_full_scan(const ClientProcess& process) {
  RecordedScan::Request request{
      .record = {.keys = make_key_interval(0, process.workload.scenario.key_count),
                 .is_latest = true,
                 .start_time = process.workload.simulation.get_time()}};
  for (const ColumnSchema& column : process.table->schema.columns) {
    if (column.id >= kCounterColumn) request.record.columns.push_back(column);
  }
  return request;
}

RecordedScan::Request make_point_read(const ClientProcess& process, RowKey key) {
  RecordedScan::Request request = make_full_scan(process);
  request.uses_key_list = true;
  request.record.keys = {key};
  return request;
}

void take_snapshot(ClientProcess& process, Callback<Snapshot> on_done) {
  Workload& workload = process.workload;
  auto on_result = [&workload, start_time = workload.simulation.get_time(),
                    on_done = std::move(on_done)](Result<Snapshot> snapshot) mutable {
    if (snapshot) {
      workload.history.snapshots.push_back(
          {snapshot->timestamp, start_time, workload.simulation.get_time()});
    }
    on_done(std::move(snapshot));
  };
  const SnapshotTarget target{process.table};
  process.client.get_latest_snapshot({&target, 1}, std::move(on_result));
}

Reader::Reader(ClientProcess& process)
    : process_(process), workload_(process.workload), random_(process.get_random()) {
  schedule_step();
}

RecordedScan::Request Reader::draw_request() {
  RecordedScan::Request request = make_full_scan(process_);
  ReadRecord& record = request.record;
  const uint32_t key_count = workload_.scenario.key_count;
  request.uses_key_list = random_.draw_bool(0.5);
  if (request.uses_key_list) {
    record.keys.resize(draw_element<size_t>(random_, {1, 1, 1, 3, 30}));
    for (RowKey& key : record.keys)
      key = random_.draw_below(random_.draw_bool(0.5) ? kHotKeyCount : key_count);
    std::ranges::sort(record.keys);
    record.keys.erase(std::ranges::unique(record.keys).begin(), record.keys.end());
  } else if (random_.draw_bool(0.4)) {
    const RowKey first = random_.draw_below(key_count);
    record.keys = make_key_interval(first, first + 1 + random_.draw_below(key_count - first));
  }
  if (random_.draw_bool(0.2)) record.min_counter = random_.draw_below(2'000'000);
  if (!request.uses_key_list && random_.draw_bool(0.25))
    record.counters = draw_recent_counters(random_, workload_.history);
  if (random_.draw_bool(0.3)) request.options.replica_preference = ReplicaPreference::kFollower;
  if (random_.draw_bool(request.uses_key_list ? 0.1 : 0.5)) {
    record.aggregate.emplace();
  } else if (random_.draw_bool(0.1)) {
    request.limit = 1 + random_.draw_below(key_count);
  }
  std::erase_if(record.columns, [&](const ColumnSchema& column) {
    return column.id != kCounterColumn && random_.draw_bool(0.3);
  });
  std::ranges::rotate(record.columns,
                      record.columns.begin() + random_.draw_below(record.columns.size()));
  return request;
}

void Reader::schedule_step() {
  process_.schedule_task(workload_.scenario.read_interval, [this] { run_step(); });
}

void Reader::run_step() {
  scan_.reset();
  lease_.reset();
  if (workload_.is_stopped) return;
  const double choice = random_.draw_fraction();
  if (choice < 0.15) return read_past_snapshot();
  if (choice < 0.19) return start_transaction();
  RecordedScan::Request request = draw_request();
  if (choice < 0.25) request.batch_delay = draw_element<Duration>(random_, {20ms, 500ms});
  const bool is_repeated = request.record.aggregate && !request.uses_key_list && choice > 0.7;
  const Timestamp min_snapshot = workload_.max_read_timestamp;
  scan_ = std::make_unique<RecordedScan>(process_, request, [=, this](Result<void> result) {
    if (!result) workload_.check_read_error("read", result.error(), *process_.table, min_snapshot);
    const Timestamp timestamp = result && is_repeated ? scan_->get_timestamp() : Timestamp{};
    timestamp ? repeat_aggregate(request, timestamp, 3) : schedule_step();
  });
}

void Reader::repeat_aggregate(RecordedScan::Request request, Timestamp timestamp,
                              int remaining_count) {
  if (remaining_count == 0 || workload_.is_stopped) return schedule_step();
  request.record.is_latest = false;
  request.record.start_time = workload_.simulation.get_time();
  request.options.snapshot = {timestamp};
  request.allows_scan_cache = remaining_count > 1;
  scan_ = std::make_unique<RecordedScan>(process_, request, [=, this](const Result<void>& result) {
    check_result(result, timestamp, false);
    repeat_aggregate(request, timestamp, result ? remaining_count - 1 : 0);
  });
}

void Reader::read_past_snapshot() {
  const auto& writes = workload_.history.writes;
  if (writes.empty()) return schedule_step();
  const size_t distance = random_.draw_below(random_.draw_bool(0.7) ? 50 : writes.size());
  const Timestamp commit_timestamp =
      writes[writes.size() - 1 - std::min(distance, writes.size() - 1)].commit_timestamp;
  if (!commit_timestamp) return schedule_step();
  const Timestamp timestamp = commit_timestamp - random_.draw_below(2);
  RecordedScan::Request request = draw_request();
  request.record.is_latest = false;
  request.options.snapshot = {timestamp};
  scan_ = std::make_unique<RecordedScan>(process_, std::move(request),
                                         [this, timestamp](const Result<void>& result) {
                                           check_result(result, timestamp, false);
                                           schedule_step();
                                         });
}

// Takes the latest snapshot, leases it, and reads it several times over a few history windows.
void Reader::start_transaction() {
  const MonotonicTime start_time = workload_.simulation.get_time();
  take_snapshot(process_, [this, start_time](Result<Snapshot> snapshot) {
    if (!snapshot) {
      workload_.check_error("snapshot", snapshot.error());
      return schedule_step();
    }
    auto on_lease = [this, start_time,
                     snapshot = *snapshot](Result<std::unique_ptr<SnapshotLease>> lease) {
      if (!lease) {
        workload_.check_read_error("lease", lease.error(), *process_.table, snapshot.timestamp);
        return schedule_step();
      }
      lease_ = *std::move(lease);
      read_in_transaction(snapshot, start_time, 3);
    };
    process_.client.acquire_lease({process_.table}, snapshot->timestamp, std::move(on_lease));
  });
}

void Reader::read_in_transaction(const Snapshot& snapshot, MonotonicTime start_time,
                                 int remaining_count) {
  if (remaining_count == 0 || workload_.is_stopped) return schedule_step();
  RecordedScan::Request request = draw_request();
  request.record.start_time = start_time;
  request.options.snapshot = snapshot;
  auto on_done = [=, this](const Result<void>& result) {
    // The lease was committed after start_time, so it lasts this long even without a renewal.
    const Duration elapsed = workload_.simulation.get_time() - start_time;
    const bool is_held =
        elapsed * workload_.max_clock_rate <
            workload_.scenario.client.lease_duration - kClockTolerance ||
        (workload_.scenario.faults.empty() && !workload_.scenario.simulation.injects_faults);
    check_result(result, snapshot.timestamp, is_held);
    if (result && workload_.get_age(snapshot.timestamp) > workload_.scenario.history_window) {
      ++workload_.statistics["read.leased_beyond_window"];
    }
    process_.schedule_task(
        1500ms, [=, this] { read_in_transaction(snapshot, start_time, remaining_count - 1); });
  };
  scan_ = std::make_unique<RecordedScan>(process_, std::move(request), std::move(on_done));
}

void Reader::check_result(const Result<void>& result, Timestamp timestamp, bool is_held) {
  if (result) return;
  workload_.check_read_error("read", result.error(), *process_.table, timestamp, is_held);
  // During faults, the next snapshot can come too late to prove that a rejection was wrong.
  if (result.error().code == ErrorCode::kSnapshotTooOld &&
      workload_.get_age(timestamp) < workload_.scenario.history_window - kClockTolerance &&
      !workload_.scenario.has_wrong_clocks() && !workload_.scenario.has_truncation) {
    workload_.report_violation(fmt::format("a recent snapshot was refused: {}", result.error()));
  }
}

}  // namespace nyala::simulation
