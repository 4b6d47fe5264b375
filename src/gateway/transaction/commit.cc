#include "gateway/transaction/commit.h"

#include <algorithm>
#include <climits>

#include "gateway/backend_client.h"
#include "gateway/relation_table.h"
#include "gateway/transaction/column_rows.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <storage/proc.h>
}

namespace nyala {
namespace {

/// Consecutive small chunks share a submission, and so one request per server.
constexpr size_t kMaxSubmissionBytes = 4 << 20;

int commit_timeout_ms = 0;
char* last_commit_timestamp_setting = nullptr;
Timestamp last_commit_timestamp;

const char* show_last_commit_timestamp() {
  static char text[MAXINT8LEN + 1];
  pg_lltoa(static_cast<int64>(last_commit_timestamp.value), text);
  return text;
}

/// Returns the outcome as the transaction sees it.
RowOutcome interpret_outcome(const WriteChunk& chunk, RowOutcome outcome) {
  // An update that assigns only key columns their own values has nothing to store.
  if (outcome == RowOutcome::kSkipped && chunk.spec.assignments.empty())
    return RowOutcome::kUpdated;
  const bool is_conflict = (outcome == RowOutcome::kNotFound && chunk.spec.unchanged_since) ||
                           (outcome == RowOutcome::kDuplicateKey && !chunk.options.is_plain_insert);
  return is_conflict ? RowOutcome::kConflict : outcome;
}

class WriteSender {
 public:
  WriteSender(WriteBuffer& buffer, ConflictPolicy policy)
      : buffer_(buffer),
        policy_(policy),
        is_live_(buffer.find_live_operations()),
        outcomes_(buffer.get_operation_count(), RowOutcome::kNotApplied) {}

  /// The callbacks refer to this object, so none may be pending when an exception unwinds it.
  ~WriteSender() { wait_for_results(); }

  static void wait_for_results() {
    WriteSession& session = get_write_session();
    if (session.get_unfinished_count() > 0) get_backend_client().flush_session(session);
  }

  void send_chunks() {
    for (const WriteChunk& chunk : buffer_.get_chunks()) {
      if (!batches_.empty() && (chunk.relation_id != relation_id_ ||
                                size_bytes_ + chunk.size_bytes > kMaxSubmissionBytes)) {
        submit_batches();
      }
      if (has_failed_) break;
      add_chunk(chunk);
    }
    if (!has_failed_ && !batches_.empty()) submit_batches();
  }

  std::vector<RowOutcome> take_outcomes(WriteSummary& summary) {
    for (OperationIndex operation = 0; operation < outcomes_.size(); ++operation) {
      const RowOutcome outcome = outcomes_[operation];
      summary.applied_count += is_applied(outcome);
      if (!is_live_[operation] || !is_failure(outcome)) continue;
      ++(outcome == RowOutcome::kUnknown ? summary.unknown_count : summary.rejected_count);
      if (!summary.failure && outcome < RowOutcome::kNotApplied) {
        summary.failure = describe_row_failure(operation);
      }
    }
    if (!summary.failure && error_) summary.failure = describe_error(*error_, summary);
    return std::move(outcomes_);
  }

 private:
  bool is_failure(RowOutcome outcome) const {
    if (outcome == RowOutcome::kConflict) return policy_ == ConflictPolicy::kFail;
    return !is_applied(outcome) && outcome != RowOutcome::kSkipped &&
           outcome != RowOutcome::kNotFound;
  }

  void add_chunk(const WriteChunk& chunk) {
    const std::vector<uint32_t> rows = list_live_rows(chunk, is_live_);
    for (const uint32_t row : rows) operations_.push_back(chunk.first_operation + row);
    if (rows.empty()) return;
    batches_.push_back({chunk.spec, select_rows(buffer_.load_batch(chunk)->rows, rows)});
    relation_id_ = chunk.relation_id;
    size_bytes_ += chunk.size_bytes;
  }

  void submit_batches() {
    const TableHandle table =
        open_table_for_scan(OpenRelation(relation_id_, NoLock).get_relation());
    const Result<OperationId> submission = get_backend_client().submit_write(
        get_write_session(), table, batches_, {.timeout = get_commit_timeout()},
        [this, operations = std::move(operations_)](WriteResult result) {
          record_result(operations, std::move(result));
        });
    if (!submission) {
      // Unless the whole table is gone, a range was dropped after the statement had checked it.
      if (submission.error().code == ErrorCode::kNotFound &&
          get_backend_client().open_table(table->id)) {
        throw make_missing_range_error(OpenRelation(relation_id_, NoLock).get_relation());
      }
      record_error(submission.error());
    }
    batches_.clear();
    operations_.clear();
    size_bytes_ = 0;
  }

  void record_result(std::span<const OperationIndex> operations, WriteResult result) {
    last_commit_timestamp = std::max(last_commit_timestamp, result.max_commit_timestamp);
    if (result.error) record_error(*result.error);
    for (size_t index = 0; index < operations.size(); ++index) {
      RowOutcome outcome = result.outcomes[index];
      if (!is_applied(outcome)) {
        outcome = interpret_outcome(buffer_.find_chunk(operations[index]), outcome);
        has_failed_ |= is_failure(outcome);
      }
      outcomes_[operations[index]] = outcome;
    }
  }

  void record_error(const Error& error) {
    has_failed_ = true;
    if (!error_) error_ = error;
  }

  SqlError describe_row_failure(OperationIndex operation) {
    const WriteChunk& chunk = buffer_.find_chunk(operation);
    return make_row_error(OpenRelation(chunk.relation_id, NoLock).get_relation(),
                          outcomes_[operation], buffer_.load_batch(chunk)->rows,
                          operation - chunk.first_operation);
  }

  static SqlError describe_error(const Error& error, const WriteSummary& summary) {
    if (error.code == ErrorCode::kCancelled) {
      // PostgreSQL's own message would imply that nothing was written.
      if (summary.applied_count + summary.unknown_count == 0) throw_error(error);
      QueryCancelPending = false;
    }
    return {.sqlstate = get_sqlstate(error.code), .message = format_as(error)};
  }

  WriteBuffer& buffer_;
  const ConflictPolicy policy_;
  const std::vector<bool> is_live_;
  std::vector<RowOutcome> outcomes_;
  std::optional<Error> error_;
  bool has_failed_ = false;

  /// The submission that is being assembled.
  Oid relation_id_ = InvalidOid;
  std::vector<WriteBatch> batches_;
  std::vector<OperationIndex> operations_;
  size_t size_bytes_ = 0;
};

}  // namespace

void define_commit_settings() {
  DefineCustomIntVariable(
      "nyala.commit_timeout", "The time for which a write is retried before it fails.", nullptr,
      &commit_timeout_ms, 30'000, 1, INT_MAX, PGC_USERSET, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomStringVariable(
      "nyala.last_commit_timestamp", "The greatest commit timestamp of this session's writes.",
      nullptr, &last_commit_timestamp_setting, "0", PGC_INTERNAL,
      GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr, show_last_commit_timestamp);
}

WriteSession& get_write_session() {
  static WriteSession* const session = get_backend_client().create_session().release();
  return *session;
}

Duration get_commit_timeout() {
  return std::chrono::milliseconds(
      StatementTimeout > 0 ? std::min(StatementTimeout, commit_timeout_ms) : commit_timeout_ms);
}

int get_partial_commit_sqlstate(int cause) {
  const int category = ERRCODE_TO_CATEGORY(cause);
  return category == ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION || category == ERRCODE_DATA_EXCEPTION
             ? cause
             : ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN;
}

void WriteSummary::throw_if_failed() const {
  if (!failure) return;
  SqlError error = *failure;
  if (applied_count + unknown_count > 0) {
    error.sqlstate = unknown_count > 0 ? ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN
                                       : get_partial_commit_sqlstate(error.sqlstate);
    error.message = fmt::format("{} ({} rows applied, {} rejected, {} unknown): {}",
                                unknown_count > 0 ? "outcome unknown" : "partial commit",
                                applied_count, rejected_count, unknown_count, error.message);
    error.hint = "Applied rows stay applied. Repeating an upsert is safe; an increment is not.";
  } else if (error.detail.empty()) {
    error.detail = "No row was applied.";
  }
  throw error;
}

std::vector<RowOutcome> send_writes(WriteBuffer& buffer, ConflictPolicy policy,
                                    WriteSummary& summary) {
  if (buffer.get_chunks().empty()) return {};
  WriteSender sender(buffer, policy);
  try {
    sender.send_chunks();
  } catch (const SqlError& error) {
    summary.failure = error;
  }
  WriteSender::wait_for_results();
  std::vector<RowOutcome> outcomes = sender.take_outcomes(summary);
  buffer.clear_writes();
  return outcomes;
}

void commit_writes(WriteBuffer& buffer) {
  WriteSummary summary;
  send_writes(buffer, ConflictPolicy::kFail, summary);
  summary.throw_if_failed();
}

}  // namespace nyala
