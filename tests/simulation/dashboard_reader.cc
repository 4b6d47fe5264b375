#include "simulation/dashboard_reader.h"

#include <algorithm>

#include "exec/expression_builder.h"
#include "simulation/reader.h"
#include "simulation/test_table.h"

namespace nyala::simulation {
namespace {

/// Their scans overlap, so that they share rounds, builds and loads.
constexpr int kSessionCount = 2;

std::vector<std::string> encode_rows(const ScanResult& result, bool is_ordered) {
  std::vector<std::string> rows;
  for (const ColumnBatch& batch : result.batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      ByteWriter writer(rows.emplace_back());
      for (const Column& column : batch.columns) write_value(writer, column.get_value(row));
    }
  }
  if (!is_ordered) std::ranges::sort(rows);
  return rows;
}

}  // namespace

DashboardReader::DashboardReader(ClientProcess& process)
    : process_(process), workload_(process.workload), random_(process.get_random()) {
  for (int index = 0; index < kSessionCount; ++index) schedule_step();
}

ScanPlan DashboardReader::draw_plan() {
  using enum AggregateKind;
  using enum ExpressionKind;
  const Schema& schema = process_.table->schema;
  const Expression id = make_column_reference(*schema.find_column(kIdColumn));
  const Expression counter = make_column_reference(*schema.find_column(kCounterColumn));
  const Expression version = make_column_reference(*schema.find_column(kVersionColumn));
  const Expression group =
      make_operation(kModulo, counter.type, {counter, make_constant(counter.type, int64_t{3})});
  const uint32_t key_count = workload_.scenario.key_count;
  position_ = (position_ + key_count - 1 + random_.draw_below(4)) % key_count;
  const Expression id_bound = make_comparison(kGreaterOrEqual, id, get_id(position_));
  const Expression counter_bound =
      make_comparison(kLess, counter, static_cast<int64_t>(random_.draw_below(2'000'000)));
  const Expression slice =
      make_comparison(kEqual, version, static_cast<int64_t>(random_.draw_below(2)));
  ScanPlan plan{.projections = {group},
                .aggregates = {{kCount}, {kSum, counter}, {kMax, counter}, {kCountDistinct, group}},
                .is_aggregation = true};
  if (random_.draw_bool(0.15)) plan_index_ = random_.draw_below(5);
  switch (plan_index_) {
    case 0:
      plan.filter = id_bound;
      break;
    case 1:
      plan.filter = make_predicate(kAnd, {counter_bound, slice});
      break;
    case 2:
      plan.projections = {id};
      plan.sort_keys = {{2, /*is_descending=*/true}, {0}};
      plan.limit = 3;
      break;
    default:
      plan = {.filter = plan_index_ == 3 ? id_bound : slice,
              .projections = {counter, id},
              .sort_keys = {{0, /*is_descending=*/true}, {1}},
              .limit = 3};
  }
  return plan;
}

void DashboardReader::schedule_step() {
  // Bursts reach a view before the next fault or schema change ends it.
  const Duration interval = workload_.scenario.read_interval;
  process_.schedule_task(random_.draw_bool(0.8) ? interval / 8 : 3 * interval,
                         [this] { run_step(); });
}

void DashboardReader::run_step() {
  if (workload_.is_stopped) return;
  if (random_.draw_bool(0.25)) {
    return run_scan(draw_plan(),
                    {.max_staleness = std::chrono::milliseconds(1 << random_.draw_below(12))});
  }
  if (random_.draw_bool(0.75)) return run_scan(draw_plan(), {});
  take_snapshot(process_, [this](const Result<Snapshot>& snapshot) {
    if (!snapshot) {
      workload_.check_error("snapshot", snapshot.error());
      return schedule_step();
    }
    // The other session's rounds pass this snapshot meanwhile.
    process_.schedule_task(std::chrono::milliseconds(20), [this, snapshot = *snapshot] {
      run_scan(draw_plan(), {.snapshot = snapshot});
    });
  });
}

void DashboardReader::run_scan(const ScanPlan& plan, ScanOptions options) {
  const bool is_latest = !options.snapshot;
  const Timestamp min_snapshot =
      is_latest ? workload_.max_read_timestamp : options.snapshot->timestamp;
  const MonotonicTime local_time = process_.environment.get_loop().get_monotonic_time();
  MonotonicTime start_time = start_times_[local_time] = workload_.simulation.get_time();
  if (options.max_staleness != Duration()) {
    const auto next = start_times_.lower_bound(local_time - options.max_staleness);
    start_time = next == start_times_.begin() ? MonotonicTime() : std::prev(next)->second;
  }
  process_.client.collect_rows(
      process_.table, plan, std::move(options),
      [=, this, previous_timestamp = last_timestamp_](const Result<ScanResult>& result) {
        const uint64_t hit_count = process_.client.get_statistics().view_hit_count;
        workload_.statistics["read.view_hit"] += hit_count - std::exchange(hit_count_, hit_count);
        if (!result) {
          workload_.check_read_error("read", result.error(), *process_.table, min_snapshot);
          return schedule_step();
        }
        if (!is_latest && result->timestamp != min_snapshot) {
          workload_.report_violation("P3: a repeated scan has read another snapshot");
        }
        if (is_latest && result->timestamp < previous_timestamp)
          workload_.report_violation("P2: a stale scan precedes an earlier one of its client");
        last_timestamp_ = std::max(last_timestamp_, result->timestamp);
        if (is_latest) {
          workload_.history.snapshots.push_back(
              {result->timestamp, start_time, workload_.simulation.get_time()});
        }
        compare_result(plan, *result);
      });
}

void DashboardReader::compare_result(ScanPlan plan, const ScanResult& result) {
  plan.allows_scan_cache = false;
  const bool is_ordered = !plan.sort_keys.empty();
  process_.client.collect_rows(
      process_.table, std::move(plan), {.snapshot = Snapshot{result.timestamp}},
      [this, is_ordered, timestamp = result.timestamp,
       rows = encode_rows(result, is_ordered)](const Result<ScanResult>& expected) {
        if (!expected) {
          workload_.check_read_error("read", expected.error(), *process_.table, timestamp);
        } else if (encode_rows(*expected, is_ordered) != rows) {
          workload_.report_violation(
              fmt::format("P3: a repeated scan differs from an uncached one: T={}", timestamp));
        }
        schedule_step();
      });
}

}  // namespace nyala::simulation
