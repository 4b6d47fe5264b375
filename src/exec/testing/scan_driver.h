// Runs a plan the way a cluster does: split over servers, executors and cursors, then merged.
#pragma once

#include "common/result.h"
#include "exec/cache/scan_cache.h"
#include "exec/scan_executor.h"
#include "exec/testing/random_table.h"
#include "exec/testing/table_directory.h"

namespace nyala::testing {

/// Runs the plan as one server does, with a BlockScan.
struct BlockScanSetup {
  const BlockLayout* layout = nullptr;
  ScanCache* cache = nullptr;
  /// If set, it receives BlockScan::get_counters.
  ScanCounters* counters = nullptr;
};

struct ScanOptions {
  uint64_t seed = 1;
  bool has_statistics = true;
  size_t memory_limit_bytes = ScanExecutor::kUnlimited;
  std::optional<BlockScanSetup> block_scan;
  /// Lets run_scan use ScanMerger::set_partial_limit.
  bool may_lower_limit = true;
};

/// Checks that `batch` has the outputs of `plan`.
void append_result(const ScanPlan& plan, const ColumnBatch& batch, std::vector<Row>& rows);

/// The plan passes through its codec.
Result<std::vector<std::string>> compute_partial_results(const ScanPlan& plan, const Table& table,
                                                         ScanOptions options = {});

Result<std::vector<Row>> run_scan(const ScanPlan& plan, const Table& table,
                                  ScanOptions options = {});

}  // namespace nyala::testing
