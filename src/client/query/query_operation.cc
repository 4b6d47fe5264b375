#include "client/query/query_operation.h"

#include <algorithm>

#include "client/context.h"
#include "exec/query/query_validation.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// The timeout doubles with each expiry, so that an overloaded cluster still finishes an attempt.
constexpr Duration kMinStallTimeout = 1s;
constexpr Duration kMaxStallTimeout = 8s;
constexpr uint32_t kMemoryDivisorStep = 4;
constexpr uint32_t kMaxMemoryDivisor = 16;
constexpr uint32_t kMaxStaleAttemptCount = 8;

/// True if the tablets may only have moved, split or changed, as they do in a healthy cluster.
bool has_stale_routes(const AttemptFailure& failure) {
  return !failure.tablet_errors.empty() &&
         std::ranges::all_of(failure.tablet_errors, [](const TabletError& tablet) {
           return tablet.error.code == ErrorCode::kNotFound ||
                  tablet.error.code == ErrorCode::kSchemaMismatch;
         });
}

}  // namespace

QueryOperation::QueryOperation(Context& context, std::vector<TableHandle> tables, QueryPlan plan,
                               QueryOptions options, Callback<QueryResult> on_result)
    : context_(context),
      tables_(std::move(tables)),
      plan_(std::move(plan)),
      options_(std::move(options)),
      on_result_(std::move(on_result)),
      settings_{.start_time = context.scheduler.get_time(), .stall_timeout = kMinStallTimeout},
      retry_timer_(context.scheduler) {
  context_.scheduler.get_loop().post_task(lifetime_.guard_callback([this] {
    if (Result<void> valid = validate_query(); !valid) {
      return finish_query(std::unexpected(std::move(valid).error()));
    }
    if (!options_.is_snapshot_leased && !tables_.empty()) {
      lease_ =
          start_renewal(context_, describe_lease(context_, tables_, options_.snapshot.timestamp));
    }
    wait_for_permit();
  }));
}

void QueryOperation::wait_for_permit() {
  const auto start_query = [this](const Result<void>& granted) {
    if (!granted) return finish_query(std::unexpected(granted.error()));
    replicas_.emplace(context_, tables_, plan_, options_.snapshot);
    verify_empty_tables(0);
  };
  permit_ =
      request_permit(context_, classify_query(tables_, plan_), options_.may_reject, start_query);
  if (permit_->is_granted()) start_query({});
}

Result<void> QueryOperation::validate_query() const {
  RETURN_IF_ERROR(validate_query_plan(plan_));
  for (const TableHandle& table : tables_) RETURN_IF_ERROR(context_.router.check_cluster(*table));
  for (const QueryNode& node : plan_.nodes) {
    const auto* table = std::get_if<TableNode>(&node.operation);
    if (std::holds_alternative<InputNode>(node.operation) ||
        (table != nullptr && table->table_index >= tables_.size())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "run_query: the plan has an InputNode, or a table_index beyond {} tables",
                        tables_.size());
    }
  }
  return {};
}

void QueryOperation::verify_empty_tables(size_t first_table_index) {
  for (size_t index = first_table_index; index < tables_.size(); ++index) {
    if (!context_.router.resolve_table(tables_[index])->tablets.empty()) continue;
    verification_ = std::make_unique<RowCollector>(
        context_, tables_[index], ScanPlan{.limit = 1},
        ScanOptions{.snapshot = options_.snapshot, .is_snapshot_leased = true},
        [this, index](Result<ScanResult> result) {
          if (!result) return finish_query(std::unexpected(std::move(result).error()));
          verify_empty_tables(index + 1);
        });
    return;
  }
  start_attempt();
}

void QueryOperation::start_attempt() {
  ++attempt_count_;
  attempt_ = std::make_unique<QueryAttempt>(context_, *replicas_, plan_, options_, settings_);
  attempt_->start_stages([this, start_time = context_.scheduler.get_time()](
                             std::expected<QueryResult, AttemptFailure> result) {
    attempt_.reset();
    if (result) {
      result->attempt_count = attempt_count_;
      return finish_query(*std::move(result));
    }
    const Duration attempt_time = context_.scheduler.get_time() - start_time;
    if (has_stale_routes(result.error()) && stale_attempt_count_ < kMaxStaleAttemptCount) {
      ++stale_attempt_count_;
    } else {
      failure_duration_ += std::min(attempt_time, settings_.stall_timeout);
    }
    if (attempt_time >= settings_.stall_timeout ||
        result.error().error.code == ErrorCode::kTimedOut) {
      settings_.stall_timeout = std::min(2 * settings_.stall_timeout, kMaxStallTimeout);
    }
    if (Result<void> recorded = record_failure(result.error()); !recorded) {
      return finish_query(std::unexpected(std::move(recorded).error()));
    }
    const Duration delay = attempt_count_ == 1 ? 0s : get_retry_delay(failure_duration_);
    failure_duration_ += delay;
    retry_timer_.start_timer(delay, [this] { verify_empty_tables(0); });
  });
}

Result<void> QueryOperation::record_failure(const AttemptFailure& failure) {
  const ErrorCode code = failure.error.code;
  if (failure.server == nullptr) return std::unexpected(failure.error);
  for (const TabletError& error : failure.tablet_errors) {
    RETURN_IF_ERROR(replicas_->record_tablet_failure(*failure.server, error, failure_duration_));
  }
  if (failure.tablet_errors.empty()) {
    if (code == ErrorCode::kLimitExceeded && settings_.memory_divisor < kMaxMemoryDivisor) {
      settings_.memory_divisor *= kMemoryDivisorStep;
      return {};
    }
    if (code == ErrorCode::kSnapshotNotConfirmed) context_.timestamps.forget_voters();
    // As in FanOut, a server rejects a timestamp that is far ahead of its clock.
    const bool is_clock_behind = code == ErrorCode::kInvalidArgument &&
                                 options_.snapshot.timestamp <= context_.clock.get_greatest_clock();
    if (!is_transient(code) && !is_clock_behind) return std::unexpected(failure.error);
    replicas_->record_server_failure(*failure.server, failure.error, failure_duration_);
  }
  if (failure_duration_ < context_.options.default_timeout) return {};
  return make_error(failure.is_exchange_failure ? ErrorCode::kUnavailable : ErrorCode::kTimedOut,
                    "no attempt has succeeded: attempts={} server={}: {}", attempt_count_,
                    failure.server->address, failure.error);
}

void QueryOperation::finish_query(Result<QueryResult> result) {
  if (!result && result.error().code == ErrorCode::kSnapshotTooOld && lease_) {
    if (const auto cause = lease_->find_limit_error()) {
      result.error().message += ": " + cause->message;
    }
  }
  if (result) permit_->record_success({}, {});
  permit_.reset();
  std::exchange(on_result_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal

namespace nyala {

OperationId Client::run_query(std::vector<TableHandle> tables, QueryPlan plan, QueryOptions options,
                              Callback<QueryResult> on_result) {
  return context_->operations.start_operation(
      std::move(on_result), [&](Callback<QueryResult> on_done) {
        return std::make_shared<client_internal::QueryOperation>(
            *context_, std::move(tables), std::move(plan), std::move(options), std::move(on_done));
      });
}

}  // namespace nyala
