#include "gateway/transaction/per_row_commit.h"

#include <algorithm>

#include "gateway/backend_client.h"
#include "gateway/catalog_check.h"
#include "gateway/relation_table.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/visible_ddl.h"

namespace nyala {
namespace {

/// Consecutive small chunks share a submission, and so one request per server.
constexpr size_t kMaxSubmissionBytes = 4 << 20;

WriteSession& get_write_session() {
  static WriteSession* const session = get_backend_client().create_session().release();
  return *session;
}

void wait_for_results() {
  WriteSession& session = get_write_session();
  if (session.get_unfinished_count() > 0) get_backend_client().flush_session(session);
}

class RowSender {
 public:
  explicit RowSender(WriteBuffer& buffer) : buffer_(buffer) {}
  /// The callbacks refer to this object, so none may be pending when an exception unwinds it.
  ~RowSender() { wait_for_results(); }

  uint64_t send_rows() {
    std::optional<SqlError> failure;
    try {
      submit_chunks();
    } catch (const SqlError& error) {
      failure = error;
    }
    wait_for_results();
    if (failed_row_) failure = describe_failed_row();
    if (!failure && error_) failure = describe_error(*error_);
    if (failure) throw add_row_counts(*std::move(failure));
    return applied_count_;
  }

 private:
  struct FailedRow {
    const WriteChunk* chunk = nullptr;
    size_t row = 0;
    RowOutcome outcome{};
  };

  void submit_chunks() {
    std::vector<const WriteChunk*> chunks;
    size_t size_bytes = 0;
    for (const WriteChunk& chunk : buffer_.get_chunks()) {
      if (!chunks.empty() && (chunk.relation_id != chunks.front()->relation_id ||
                              size_bytes + chunk.size_bytes > kMaxSubmissionBytes)) {
        submit_batches(std::exchange(chunks, {}));
        size_bytes = 0;
      }
      if (failed_row_ || error_) return;
      chunks.push_back(&chunk);
      size_bytes += chunk.size_bytes;
    }
    submit_batches(std::move(chunks));
  }

  void submit_batches(std::vector<const WriteChunk*> chunks) {
    const Oid relation_id = chunks.front()->relation_id;
    const TableHandle table = open_table_for_scan(OpenRelation(relation_id, NoLock).get_relation());
    std::vector<WriteBatch> batches;
    for (const WriteChunk* chunk : chunks) batches.push_back(*buffer_.load_batch(*chunk));
    const Result<OperationId> submission = get_backend_client().submit_write(
        get_write_session(), table, batches, {.timeout = get_commit_timeout()},
        [this, chunks = std::move(chunks)](const WriteResult& result) {
          record_result(chunks, result);
        });
    if (submission) return;
    if (submission.error().code != ErrorCode::kCancelled) {
      throw_submission_error(relation_id, *table, submission.error());
    }
    error_ = submission.error();
  }

  void record_result(std::span<const WriteChunk* const> chunks, const WriteResult& result) {
    record_commit_timestamp(result.max_commit_timestamp);
    if (!error_) error_ = result.error;
    auto outcome = result.outcomes.begin();
    for (const WriteChunk* chunk : chunks) {
      for (size_t row = 0; row < chunk->row_count; ++row, ++outcome) {
        if (chunk->options.allowed_outcomes.has_outcome(*outcome)) {
          ++(is_applied(*outcome) ? applied_count_ : skipped_count_);
        } else if (*outcome == RowOutcome::kUnknown) {
          ++unknown_count_;
        } else if (!failed_row_ && *outcome != RowOutcome::kNotApplied) {
          failed_row_ = {chunk, row, *outcome};
        }
      }
    }
  }

  SqlError describe_failed_row() {
    const WriteChunk& chunk = *failed_row_->chunk;
    std::string key;
    append_row_key(key, buffer_.load_batch(chunk)->rows, chunk.key_column_count, failed_row_->row);
    return make_row_error(OpenRelation(chunk.relation_id, NoLock).get_relation(),
                          failed_row_->outcome, key);
  }

  SqlError describe_error(const Error& error) const {
    if (applied_count_ + unknown_count_ == 0) throw_error(error);
    // PostgreSQL's own error for a cancellation would imply that nothing was written.
    QueryCancelPending = false;
    return {.sqlstate = get_sqlstate(error.code), .message = format_as(error)};
  }

  SqlError add_row_counts(SqlError error) const {
    if (applied_count_ + unknown_count_ == 0) return error;
    // The SQLSTATE must not invite a retry.
    mark_statement_confirmed();
    const int category = ERRCODE_TO_CATEGORY(error.sqlstate);
    if (unknown_count_ > 0 || (category != ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION &&
                               category != ERRCODE_DATA_EXCEPTION)) {
      error.sqlstate = ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN;
    }
    error.message = fmt::format(
        "{} ({} rows applied, {} rejected, {} unknown): {}",
        unknown_count_ > 0 ? "outcome unknown" : "partial commit", applied_count_,
        buffer_.get_operation_count() - applied_count_ - skipped_count_ - unknown_count_,
        unknown_count_, error.message);
    error.hint = "With nyala.atomic_commit = off, applied rows stay applied.";
    return error;
  }

  WriteBuffer& buffer_;
  uint64_t applied_count_ = 0;
  uint64_t skipped_count_ = 0;
  uint64_t unknown_count_ = 0;
  std::optional<FailedRow> failed_row_;
  std::optional<Error> error_;
};

}  // namespace

bool can_commit_per_row(const WriteBuffer& buffer) {
  return buffer.get_checks().empty() &&
         std::ranges::all_of(buffer.get_chunks(), [](const WriteChunk& chunk) {
           return chunk.options.is_plain_insert ||
                  chunk.options.allowed_outcomes.has_all(kSuccessfulOutcomes);
         });
}

uint64_t commit_per_row(WriteBuffer& buffer) {
  check_write_catalog();
  return RowSender(buffer).send_rows();
}

}  // namespace nyala
