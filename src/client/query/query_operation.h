// Client::run_query: repeats attempts at one snapshot until one succeeds.
#pragma once

#include <memory>
#include <optional>

#include "client/admission/read_permit.h"
#include "client/query/query_attempt.h"
#include "client/scan/table_scanner.h"

namespace nyala::client_internal {

class QueryOperation {
 public:
  /// `on_result` never runs inside this call, and may destroy the object.
  QueryOperation(Context& context, std::vector<TableHandle> tables, QueryPlan plan,
                 QueryOptions options, Callback<QueryResult> on_result);

 private:
  Result<void> validate_query() const;
  void wait_for_permit();
  /// No task could reveal that the routes of a table without tablets are stale, so a scan does.
  void verify_empty_tables(size_t first_table_index);
  void start_attempt();
  /// Returns the error that ends the query, unless another attempt may succeed.
  Result<void> record_failure(const AttemptFailure& failure);
  void finish_query(Result<QueryResult> result);

  Context& context_;
  const std::vector<TableHandle> tables_;
  const QueryPlan plan_;
  const QueryOptions options_;
  Callback<QueryResult> on_result_;

  std::unique_ptr<SnapshotLease> lease_;
  std::unique_ptr<ReadPermit> permit_;
  std::unique_ptr<RowCollector> verification_;
  std::optional<ReplicaChooser> replicas_;
  AttemptSettings settings_;
  uint32_t attempt_count_ = 0;
  /// The attempts that failure_duration_ omits, because they only had stale routes.
  uint32_t stale_attempt_count_ = 0;
  /// The time of the failed attempts, each up to its stall_timeout, and between them.
  Duration failure_duration_{};
  std::unique_ptr<QueryAttempt> attempt_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
