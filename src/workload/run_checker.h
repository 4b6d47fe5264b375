// Decides whether a run has passed.
#pragma once

#include "workload/report.h"
#include "workload/verification.h"

namespace nyala::workload {

class RunChecker {
 public:
  explicit RunChecker(const BenchmarkOptions& options) : options_(options) {}

  /// Drops the answers that cannot be recomputed. `records` must outlive the checker.
  void add_queries(std::span<QueryRecord> records, bool is_during_writes);
  void add_failure(std::string_view operation, const Error& error);
  /// Returns the report's keys "checks", "errors" and "passed". Advances `table`.
  Result<Json> run_checks(RunContext& context, ReferenceTable& table);

 private:
  const BenchmarkOptions& options_;
  std::vector<const QueryRecord*> records_;
  uint64_t long_scan_count_ = 0;
  uint64_t expired_scan_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t rejected_count_ = 0;
  uint64_t dropped_count_ = 0;
  /// By operation and the start of the message.
  std::map<std::string, uint64_t> error_counts_;
};

}  // namespace nyala::workload
