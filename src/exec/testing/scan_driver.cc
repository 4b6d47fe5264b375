#include "exec/testing/scan_driver.h"

#include <list>

#include "common/check.h"
#include "exec/block_scan.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/scan_merger.h"
#include "exec/testing/random_cursor.h"

namespace nyala::testing {
namespace {

/// Each executor has a worker, and their steps interleave.
Result<void> run_block_scan(std::shared_ptr<const CompiledPlan> plan, const Table& table,
                            const BlockScanSetup& setup, std::span<ScanExecutor> executors,
                            Random& random) {
  exec::DirectoryList directories;
  for (size_t tablet = 0; tablet < setup.layout->tablet_count; ++tablet) {
    directories.push_back(std::make_unique<TableDirectory>(table, *setup.layout, tablet, random()));
  }
  BlockScan scan(std::move(plan), std::move(directories),
                 {.cache = setup.cache,
                  .is_descending = random.draw_bool(0.5),
                  .max_task_block_count = static_cast<uint32_t>(1 + random.draw_below(8))});
  std::list<std::pair<BlockScan::Worker, ScanExecutor*>> workers;
  for (ScanExecutor& executor : executors) workers.emplace_back(scan, &executor);
  while (!workers.empty()) {
    const auto worker = std::next(workers.begin(), random.draw_below(workers.size()));
    ASSIGN_OR_RETURN(const bool is_finished,
                     worker->first.run_step(*worker->second, 1 + random.draw_below(8)));
    if (is_finished) workers.erase(worker);
  }
  if (setup.counters != nullptr) *setup.counters = scan.get_counters();
  return {};
}

}  // namespace

void append_result(const ScanPlan& plan, const ColumnBatch& batch, std::vector<Row>& rows) {
  NYALA_CHECK(std::ranges::equal(batch.columns, get_output_types(plan), {}, &Column::get_type));
  for (size_t index = 0; index < batch.row_count; ++index) {
    Row& row = rows.emplace_back();
    for (const Column& column : batch.columns) {
      NYALA_CHECK(column.get_row_count() == batch.row_count);
      row.push_back(copy_value(column.get_value(index)));
    }
  }
}

Result<std::vector<std::string>> compute_partial_results(const ScanPlan& plan, const Table& table,
                                                         ScanOptions options) {
  Random random(options.seed);
  ASSIGN_OR_RETURN(ScanPlan decoded_plan, decode_scan_plan(encode_scan_plan(plan)));
  ASSIGN_OR_RETURN(const auto compiled, compile_scan_plan(std::move(decoded_plan), table.schema));
  std::vector<ScanExecutor> executors;
  do executors.emplace_back(compiled, options.memory_limit_bytes);
  while (random.draw_bool(0.6));

  std::vector<std::string> partial_results;
  std::span rows = table.rows;
  if (options.block_scan) {
    RETURN_IF_ERROR(run_block_scan(compiled, table, *options.block_scan, executors, random));
    rows = {};
  }
  while (!rows.empty()) {
    const size_t row_count = std::min(rows.size(), 1 + random.draw_below(table.rows.size()));
    RandomCursor cursor(table.schema, rows.first(row_count), random(), options.has_statistics);
    rows = rows.subspan(row_count);
    ScanExecutor& executor = executors[random.draw_below(executors.size())];
    for (ScanProgress progress = ScanProgress::kPaused; progress == ScanProgress::kPaused;) {
      ASSIGN_OR_RETURN(progress, executor.consume_blocks(cursor, 1 + random.draw_below(8)));
      if (random.draw_bool(0.1)) executor.prune_groups(exec::PruningMode::kAlways);
      if (random.draw_bool(0.05)) partial_results.push_back(executor.take_partial_result());
    }
  }
  for (; !executors.empty(); executors.pop_back()) {
    if (random.draw_bool(0.7)) executors.back().prune_groups(exec::PruningMode::kAlways);
    if (executors.size() > 1 && random.draw_bool(0.5)) {
      RETURN_IF_ERROR(executors.front().merge_executor(std::move(executors.back())));
    } else {
      partial_results.push_back(executors.back().take_partial_result());
    }
  }
  return partial_results;
}

Result<std::vector<Row>> run_scan(const ScanPlan& plan, const Table& table, ScanOptions options) {
  Random random(options.seed);
  ScanMerger merger(plan, options.memory_limit_bytes);
  ScanPlan partial_plan = plan;
  if (!plan.is_aggregation && !plan.sort_keys.empty() && plan.limit > 1U &&
      std::exchange(options.may_lower_limit, false) && random.draw_bool(0.5)) {
    partial_plan.limit = 1 + random.draw_below(*plan.limit - 1);
    merger.set_partial_limit(*partial_plan.limit);
  }
  ASSIGN_OR_RETURN(const auto partial_results,
                   compute_partial_results(partial_plan, table, options));
  std::vector<Row> rows;
  for (const std::string& partial_result : partial_results) {
    if (merger.is_limit_reached()) break;
    RETURN_IF_ERROR(merger.add_partial_result(partial_result));
    if (is_streaming_plan(plan) && random.draw_bool(0.5)) {
      append_result(plan, check_ok(merger.take_result()), rows);
    }
  }
  if (const auto next_plan = merger.plan_next_round(plan))
    return run_scan(*next_plan, table, options);
  ASSIGN_OR_RETURN(const ColumnBatch batch, merger.take_result());
  append_result(plan, batch, rows);
  return rows;
}

}  // namespace nyala::testing
