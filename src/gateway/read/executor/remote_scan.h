// What the executor nodes share: a scan of the tablet servers at the statement's snapshot, and the
// translation of the parts of a description that both have. Requires C++ mode.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/scan.h"
#include "gateway/read/executor/runtime_values.h"
#include "gateway/read/scan_description.h"
#include "gateway/read/translation/expression_translator.h"
#include "gateway/transaction/buffer/pending_scan.h"

namespace nyala {

class RemoteScan {
 public:
  /// Registers the scan with the statement's snapshot. `node` and `relation` must outlive it.
  RemoteScan(CustomScanState& node, Relation relation, List* runtime_values);

  const Schema& get_schema() const { return local_table_->schema; }
  RuntimeValues& get_runtime_values() { return runtime_values_; }
  /// Returns the masters' estimate of the table's rows.
  double estimate_row_count() const;
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_received_row_count() const { return received_row_count_; }
  /// Of the slowest scan.
  const ScanTiming& get_timing() const { return timing_; }

  /// True if the servers have row versions that the transaction's own writes replace.
  bool has_pending_writes() const;
  /// True if the consumer of the last scan fetches some rows at a time, as a cursor does.
  bool is_incremental() const { return is_incremental_; }

  /// The translator evaluates the runtime values anew. It is valid until the node's per-tuple
  /// memory is reset, which must be the current memory context.
  ExpressionTranslator make_translator(const ScanDescription& description);

  /// Declares the ScanPlan::copy_count of the joins, which the translator's guards may refer to.
  void set_copy_count(uint32_t copy_count) { copy_count_ = copy_count; }

  /// Ends the previous scan.
  void start_scan(ScanPlan plan);
  /// Returns nothing at the end of the scan, and when none was started.
  Result<std::optional<ColumnBatch>> read_batch();
  void stop_scan();
  /// Runs a scan to its end. Throws UnsupportedExpression if the plan is invalid or fails on a row.
  ColumnBatch read_all_rows(ScanPlan plan);

 private:
  /// Tells the transaction the timestamp of the current scan, before that returns a row.
  void report_read(Timestamp timestamp);
  /// read_batch without its checks for concurrent DDL. Requires a scan.
  Result<std::optional<ColumnBatch>> receive_batch();
  /// Ends the previous scan. Throws UnsupportedExpression if the conditions fail on a row.
  bool probe_for_row(std::vector<Expression> conditions);

  CustomScanState& node_;
  Relation relation_;
  std::shared_ptr<const RelationTable> local_table_;
  /// Null if this transaction created or truncated the table.
  TableHandle table_;
  RuntimeValues runtime_values_;
  /// The last probe of this execution that found no row.
  std::optional<std::vector<Expression>> unmatched_conditions_;
  bool is_known_nonempty_ = false;
  uint32_t copy_count_ = 1;
  /// Of the longest list in the current scan's filter.
  size_t list_length_ = 0;
  /// Excludes a list that a server has rejected, which each later execution would translate in
  /// vain.
  size_t max_list_length_ = SIZE_MAX;
  /// At most one is set.
  std::unique_ptr<Scanner> scanner_;
  std::unique_ptr<PendingScan> pending_scan_;
  bool is_choosing_snapshot_ = false;
  /// Of the current scan, once it is known.
  Timestamp timestamp_;
  std::vector<ColumnId> read_columns_;
  bool is_incremental_ = false;
  uint64_t request_count_ = 0;
  uint64_t received_row_count_ = 0;
  ScanTiming timing_;
};

/// `rows` has the column types of `batch`, or no rows.
void append_rows(ColumnBatch& rows, ColumnBatch batch);

/// True if the plan, and not the cluster, caused the error, so that PostgreSQL may do better.
bool is_evaluation_error(const Error& error);

/// Sets the filter of `plan`. A long list of composite keys becomes ScanPlan::keys instead.
void set_filter(ScanPlan& plan, std::vector<Expression> conjuncts, const Schema& schema);

/// Returns LIMIT + OFFSET, or nothing if the description has none or it is not worth pushing.
std::optional<uint64_t> find_row_limit(const ScanDescription& description,
                                       const ExpressionTranslator& translator);
SortKey make_sort_key(uint32_t output_index, int options);

/// Adds the properties of EXPLAIN ANALYZE. Requires PostgreSQL mode.
void explain_execution(const RemoteScan& scan, uint64_t fallback_count, ExplainState* output);

}  // namespace nyala
