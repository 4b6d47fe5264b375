#include "client/query/distributing_scanner.h"

#include <algorithm>
#include <deque>

#include "client/context.h"
#include "client/query/query_operation.h"
#include "common/version_gate.h"
#include "exec/plan/plan_features.h"

namespace nyala::client_internal {
namespace {

/// A larger state takes many milliseconds to merge or to encode, in steps that cannot yield.
constexpr size_t kMaxServerResultBytes = 3 << 20;
/// Unlike an absent bound, it also keeps a ScanCoordinator from distributing the plan.
constexpr uint64_t kUnbounded = UINT64_MAX;
/// The first rows of a sort, up to this many, are not worth a distributed query.
constexpr uint64_t kMaxSmallRowCount = 4096;
/// A plan with more constants can itself be the cause of kLimitExceeded.
constexpr size_t kMaxValueCount = 200'000;
/// Another scan would meet these errors too. It avoids or explains all others.
constexpr std::array kFinalErrorCodes = {
    ErrorCode::kCancelled,         ErrorCode::kTimedOut,        ErrorCode::kConnectionLost,
    ErrorCode::kResourceExhausted, ErrorCode::kNumericOverflow, ErrorCode::kDivisionByZero,
    ErrorCode::kDatetimeOverflow,  ErrorCode::kStaleCatalog};

bool can_grow(const ScanPlan& plan) {
  if (!plan.is_aggregation) return !plan.sort_keys.empty() && plan.limit > kMaxSmallRowCount;
  return !plan.projections.empty() ||
         std::ranges::contains(plan.aggregates, AggregateKind::kCountDistinct, &Aggregate::kind);
}

size_t count_values(const Expression& expression) {
  size_t count = expression.values.size();
  for (const Expression& argument : expression.arguments) count += count_values(argument);
  return count;
}

size_t count_values(const ScanPlan& plan) {
  size_t count = plan.filter ? count_values(*plan.filter) : 0;
  for (const Expression& projection : plan.projections) count += count_values(projection);
  for (const Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) count += count_values(*aggregate.argument);
    if (aggregate.filter) count += count_values(*aggregate.filter);
  }
  return count;
}

QueryPlan make_query_plan(ScanPlan plan) {
  // One further group shows that there are too many.
  if (plan.max_group_count && !plan.limit) plan.limit = *plan.max_group_count + 1;
  plan.max_group_count.reset();
  plan.max_result_bytes.reset();
  plan.allows_group_pruning = false;
  return {{{TableNode{0, std::move(plan)}}}};
}

class DistributingScanner final : public PollableScanner {
 public:
  DistributingScanner(Context& context, TableHandle table, ScanPlan plan, ScanOptions options,
                      ScannerFactory open_scanner)
      : context_(context),
        table_(std::move(table)),
        plan_(std::move(plan)),
        options_(std::move(options)),
        open_scanner_(std::move(open_scanner)),
        timeout_timer_(context.scheduler) {
    plan_.max_result_bytes = can_grow(plan_) ? kMaxServerResultBytes : 0;
    scanner_ = open_scanner_(plan_, options_);
  }

  void read_batch(Callback<std::optional<ColumnBatch>> on_batch) override {
    on_batch_ = std::move(on_batch);
    if (options_.timeout) {
      timeout_timer_.start_timer(*options_.timeout, [this] {
        finish_query(make_error(ErrorCode::kTimedOut, "no rows within the timeout: timeout_ms={}",
                                *options_.timeout / std::chrono::milliseconds(1)));
      });
    }
    if (scanner_) return read_scanner();
    context_.scheduler.get_loop().post_task(
        lifetime_.guard_callback([this] { deliver_query_batch(); }));
  }
  Timestamp get_timestamp() const override {
    return scanner_ ? scanner_->get_timestamp() : timestamp_;
  }
  const ScanTiming& get_timing() const override {
    return scanner_ ? scanner_->get_timing() : timing_;
  }

  const ScanMetadata& get_metadata() const override {
    return scanner_ ? scanner_->get_metadata() : metadata_;
  }

  bool has_finished_reading() const override {
    return scanner_ ? is_scanner_final_ && scanner_->has_finished_reading() : is_query_finished_;
  }
  std::optional<BatchResult> poll_batch() override {
    if (!has_finished_reading()) return std::nullopt;
    return scanner_ ? scanner_->poll_batch() : take_query_batch();
  }
  void fail_scan(Error error) override { finish_query(std::unexpected(std::move(error))); }

 private:
  void read_scanner() {
    scanner_->read_batch([this](BatchResult batch) {
      // The error of such a plan precedes all rows.
      is_scanner_final_ |= batch || batch.error().code != ErrorCode::kLimitExceeded;
      if (is_scanner_final_) {
        return deliver_batch(std::move(batch));
      }
      scanner_.reset();
      options_.snapshot ? start_query(*options_.snapshot) : choose_snapshot();
    });
  }

  void choose_snapshot() {
    const SnapshotTarget target{table_, &plan_};
    snapshot_choice_ = std::make_unique<LatestSnapshotOperation>(
        context_, std::span(&target, 1), [this](const Result<Snapshot>& snapshot) {
          snapshot ? start_query(*snapshot) : handle_query_error(snapshot.error());
        });
  }

  void start_query(const Snapshot& snapshot) {
    timestamp_ = snapshot.timestamp;
    context_.timestamps.get_recent_snapshots().record_read(timestamp_);
    query_ = std::make_unique<QueryOperation>(
        context_, std::vector{table_}, make_query_plan(plan_),
        QueryOptions{.snapshot = snapshot,
                     .is_snapshot_leased = options_.snapshot && options_.is_snapshot_leased,
                     .max_result_bytes = context_.options.max_merge_bytes,
                     .may_reject = may_reject_scan(context_, options_)},
        [this](Result<QueryResult> result) {
          if (!result) return handle_query_error(result.error());
          // A scan fails if the names of its handle have passed to another table or column.
          if (!have_names_remained()) return start_unbounded_scan();
          finish_query(check_group_count(std::move(result->batches)));
        });
  }

  bool have_names_remained() const {
    const Table& newest = *context_.router.resolve_table(table_)->table;
    return context_.options.get_gateway_generation ||
           (newest.name == table_->name && newest.name_reuse_time == table_->name_reuse_time);
  }

  Result<std::vector<ColumnBatch>> check_group_count(std::vector<ColumnBatch> batches) const {
    uint64_t row_count = 0;
    for (const ColumnBatch& batch : batches) row_count += batch.row_count;
    if (row_count <= plan_.max_group_count.value_or(row_count)) return batches;
    return make_error(ErrorCode::kLimitExceeded, "a scan has too many groups: max_group_count={}",
                      *plan_.max_group_count);
  }

  void handle_query_error(const Error& error) {
    if (!std::ranges::contains(kFinalErrorCodes, error.code)) return start_unbounded_scan();
    finish_query(std::unexpected(error));
  }

  void start_unbounded_scan() {
    query_.reset();
    plan_.max_result_bytes = kUnbounded;
    is_scanner_final_ = true;
    scanner_ = open_scanner_(plan_, options_);
    read_scanner();
  }

  void finish_query(Result<std::vector<ColumnBatch>> batches) {
    scanner_.reset();
    snapshot_choice_.reset();
    query_.reset();
    is_query_finished_ = true;
    metadata_.catalog_commit_time = context_.servers.get_catalog_commit_time();
    if (batches) {
      std::erase_if(*batches, [](const ColumnBatch& batch) { return batch.row_count == 0; });
      batches_.assign(std::make_move_iterator(batches->begin()),
                      std::make_move_iterator(batches->end()));
    } else {
      error_ = add_context(batches.error(), fmt::format("scan of table {}", table_->name)).error();
    }
    deliver_query_batch();
  }

  void deliver_query_batch() {
    if (on_batch_) deliver_batch(take_query_batch());
  }

  BatchResult take_query_batch() {
    if (error_) return std::unexpected(*error_);
    if (batches_.empty()) return std::nullopt;
    ColumnBatch batch = std::move(batches_.front());
    batches_.pop_front();
    return batch;
  }

  void deliver_batch(BatchResult batch) {
    timeout_timer_.cancel_timer();
    std::exchange(on_batch_, nullptr)(std::move(batch));
  }

  Context& context_;
  const TableHandle table_;
  ScanPlan plan_;
  const ScanOptions options_;
  const ScannerFactory open_scanner_;
  /// Null from the start of the query on, unless that fails.
  std::unique_ptr<PollableScanner> scanner_;
  /// No query will replace scanner_.
  bool is_scanner_final_ = false;
  bool is_query_finished_ = false;
  std::unique_ptr<LatestSnapshotOperation> snapshot_choice_;
  std::unique_ptr<QueryOperation> query_;

  Timestamp timestamp_;
  ScanTiming timing_;
  ScanMetadata metadata_;
  std::deque<ColumnBatch> batches_;
  std::optional<Error> error_;
  Callback<std::optional<ColumnBatch>> on_batch_;
  Timer timeout_timer_;
  Lifetime lifetime_;
};

class BatchCollector {
 public:
  BatchCollector(std::unique_ptr<Scanner> scanner, Callback<ScanResult> on_result)
      : scanner_(std::move(scanner)), on_result_(std::move(on_result)) {
    read_batch();
  }

 private:
  void read_batch() {
    scanner_->read_batch([this](Result<std::optional<ColumnBatch>> batch) {
      if (batch && *batch) {
        result_.batches.push_back(**std::move(batch));
        return read_batch();
      }
      if (batch) result_.timestamp = scanner_->get_timestamp();
      std::exchange(on_result_,
                    nullptr)(batch.transform([this](const auto&) { return std::move(result_); }));
    });
  }

  const std::unique_ptr<Scanner> scanner_;
  ScanResult result_;
  Callback<ScanResult> on_result_;
};

}  // namespace

bool may_need_distribution(const Context& context, const ScanPlan& plan,
                           const ScanOptions& options) {
  // The simulator distributes some other aggregations, by a bound of 0.
  if (!can_grow(plan) &&
      !(plan.is_aggregation && context.environment.should_inject_fault("client.distribute_scan"))) {
    return false;
  }
  const bool reads_whole_table = !options.changes && !options.first_tablet.origin_id &&
                                 options.end_tablet == ScanOptions().end_tablet;
  return reads_whole_table && !plan.keys && plan.copy_count == 1 && !plan.max_result_bytes &&
         context.environment.get_version_gate().is_feature_enabled(kScanBoundsFeature) &&
         count_values(plan) <= kMaxValueCount;
}

std::unique_ptr<PollableScanner> open_distributing_scanner(Context& context, TableHandle table,
                                                           ScanPlan plan, ScanOptions options,
                                                           ScannerFactory open_scanner) {
  return std::make_unique<DistributingScanner>(context, std::move(table), std::move(plan),
                                               std::move(options), std::move(open_scanner));
}

std::shared_ptr<void> collect_batches(std::unique_ptr<Scanner> scanner,
                                      Callback<ScanResult> on_result) {
  return std::make_shared<BatchCollector>(std::move(scanner), std::move(on_result));
}

}  // namespace nyala::client_internal
