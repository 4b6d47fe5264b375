// Checks what the clients received against the reference table.
#pragma once

#include "workload/query_load.h"
#include "workload/reference_table.h"

namespace nyala::workload {

struct VerificationResult {
  uint64_t checked_answer_count = 0;
  uint64_t wrong_answer_count = 0;
  /// Queries whose snapshot missed a write that was acknowledged before they began.
  uint64_t stale_snapshot_count = 0;
  uint64_t compared_row_count = 0;
  uint64_t wrong_row_count = 0;
};

/// Checks the snapshot and any kept answer of each successful query, and prints the first
/// differences. Advances `table`.
void verify_queries(ReferenceTable& table, std::vector<const QueryRecord*> records,
                    VerificationResult& result);

/// Compares every cell in this process's part of the cluster's table with the final state of
/// `table`.
Result<void> compare_table(RunContext& context, const WriteMixOptions& writes,
                           ReferenceTable& table, VerificationResult& result);

}  // namespace nyala::workload
