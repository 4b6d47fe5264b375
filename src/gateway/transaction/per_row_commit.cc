#include "gateway/transaction/per_row_commit.h"

#include <algorithm>
#include <map>
#include <set>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/range_coverage.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {
namespace {

/// Consecutive small chunks share a submission, and so one request per server.
constexpr size_t kMaxSubmissionBytes = 4 << 20;

WriteSession& get_write_session() {
  WriteSession*& session = get_process_context().cluster.write_session;
  if (session == nullptr) session = get_backend_client().create_session().release();
  return *session;
}

void wait_for_results() {
  WriteSession& session = get_write_session();
  if (session.get_unfinished_count() > 0) get_backend_client().flush_session(session);
}

/// Removes the error of a PostgresError from PostgreSQL's stack. The caller must throw another.
SqlError take_postgres_error() {
  const ErrorData* error = pg_call([] {
    const ErrorData* copy = CopyErrorData();
    FlushErrorState();
    return copy;
  });
  return {.sqlstate = error->sqlerrcode, .message = error->message};
}

class RowSender {
 public:
  explicit RowSender(WriteBuffer& buffer) : buffer_(buffer) {}
  /// The callbacks refer to this object, so none may be pending when an exception unwinds it.
  ~RowSender() { wait_for_results(); }

  uint64_t send_rows() {
    try {
      send_all_parts();
    } catch (const SqlError& error) {
      throw add_row_counts(error);
    } catch (const PostgresError&) {
      wait_for_results();
      if (applied_count_ + unknown_count_ == 0) throw;
      throw add_row_counts(take_postgres_error());
    }
    return applied_count_;
  }

 private:
  struct FailedRow {
    const WriteChunk* chunk = nullptr;
    size_t row = 0;
    RowOutcome outcome{};
  };

  struct ChunkRows {
    size_t get_row_count() const { return rows.empty() ? chunk->row_count : rows.size(); }
    uint32_t get_row(uint32_t index) const { return rows.empty() ? index : rows[index]; }

    const WriteChunk* chunk = nullptr;
    /// Empty for all rows.
    std::vector<uint32_t> rows;
  };

  void send_all_parts() {
    std::optional<SqlError> failure;
    try {
      if (has_table_reads()) reject_truncated_rows();
      std::vector<ChunkRows> parts;
      for (const WriteChunk& chunk : buffer_.get_chunks()) parts.push_back({&chunk});
      while (!parts.empty()) parts = send_parts(std::move(parts));
    } catch (const SqlError& error) {
      failure = error;
    }
    wait_for_results();
    if (failed_row_) failure = describe_failed_row();
    if (!failure && error_) failure = describe_error(*error_);
    if (failure) throw *std::move(failure);
  }

  /// A write follows a truncation by itself, so a snapshot has to reveal one first.
  void reject_truncated_rows() const {
    std::map<Oid, TableHandle> tables;
    std::vector<SnapshotTarget> targets;
    for (const WriteChunk& chunk : buffer_.get_chunks()) {
      if (tables.contains(chunk.relation_id)) continue;
      targets.push_back({tables[chunk.relation_id] = open_table(chunk.relation_id)});
    }
    get_or_throw(get_backend_client().get_latest_snapshot(targets));
    if (has_read_truncated_rows(tables)) throw make_conflict_error();
  }

  /// Returns the rows to send again after concurrent DDL. A tablet that has rejected a row refuses
  /// all later ones of the call, so their order is kept.
  std::vector<ChunkRows> send_parts(std::vector<ChunkRows> parts) {
    catalog_time_ = check_write_catalog();
    submit_parts(std::move(parts));
    wait_for_results();
    skip_dropped_rows(unrouted_parts_);
    if (!error_ && !unrouted_parts_.empty()) error_ = routing_error_;
    if (failed_row_ || error_ || rejected_parts_.empty()) return {};
    if (!has_later_catalog_commit(catalog_time_)) observe_catalog_commits();
    if (!has_later_catalog_commit(catalog_time_)) {
      throw_error({ErrorCode::kStaleCatalog, "this gateway has missed DDL"});
    }
    std::ranges::sort(rejected_parts_, {},
                      [](const ChunkRows& part) { return part.chunk->first_operation; });
    return std::exchange(rejected_parts_, {});
  }

  /// Only the response to a read has the timestamp of the commit that caused a rejection.
  void observe_catalog_commits() const {
    std::set<Oid> relation_ids;
    for (const ChunkRows& part : rejected_parts_) relation_ids.insert(part.chunk->relation_id);
    for (const Oid relation_id : relation_ids) {
      get_or_throw(get_backend_client().collect_rows(open_table(relation_id), {.limit = 1}));
    }
  }

  static TableHandle open_table(Oid relation_id) {
    return open_table_for_scan(OpenRelation(relation_id, NoLock).get_relation());
  }

  void submit_parts(std::vector<ChunkRows> all_parts) {
    std::vector<ChunkRows> parts;
    size_t size_bytes = 0;
    for (ChunkRows& part : all_parts) {
      const WriteChunk& chunk = *part.chunk;
      if (!parts.empty() && (chunk.relation_id != parts.front().chunk->relation_id ||
                             size_bytes + chunk.size_bytes > kMaxSubmissionBytes)) {
        submit_batches(std::exchange(parts, {}));
        size_bytes = 0;
      }
      if (failed_row_ || error_) return;
      parts.push_back(std::move(part));
      size_bytes += chunk.size_bytes;
    }
    submit_batches(std::move(parts));
  }

  /// Skips the updates and deletions of keys that lie outside the newest ranges. Returns
  /// false if there are none.
  bool skip_dropped_rows(std::vector<ChunkRows>& parts) {
    const uint64_t previous_skipped_count = skipped_count_;
    for (ChunkRows& part : std::exchange(parts, {})) {
      const TableHandle table = get_backend_client().get_async_client().get_newest_table(
          open_table(part.chunk->relation_id));
      const auto batch = buffer_.load_batch(*part.chunk);
      const std::optional<uint32_t> key_index = table->partition_schema.range_key_index;
      if (key_index && batch->spec.kind > OperationKind::kUpsert) {
        std::vector<uint32_t> rows =
            find_rows_in_ranges(view_ranges(*table), *key_index, batch->rows);
        std::erase_if(rows, [&](uint32_t row) {
          return !part.rows.empty() && !std::ranges::binary_search(part.rows, row);
        });
        skipped_count_ += part.get_row_count() - rows.size();
        if (rows.empty()) continue;
        part.rows = std::move(rows);
      }
      parts.push_back(std::move(part));
    }
    return skipped_count_ != previous_skipped_count;
  }

  void submit_batches(std::vector<ChunkRows> parts) {
    const Oid relation_id = parts.front().chunk->relation_id;
    const TableHandle table = open_table(relation_id);
    std::vector<WriteBatch> batches;
    for (const ChunkRows& part : parts) {
      WriteBatch& batch = batches.emplace_back(*buffer_.load_batch(*part.chunk));
      if (!part.rows.empty()) batch.rows = select_rows(batch.rows, part.rows);
    }
    const Result<OperationId> submission = get_backend_client().submit_write(
        get_write_session(), table, batches,
        {.timeout = get_commit_timeout(), .applied_catalog_time = catalog_time_},
        [this, parts](const WriteResult& result) { record_result(parts, result); });
    if (submission) return;
    if (submission.error().code == ErrorCode::kNotFound && skip_dropped_rows(parts)) {
      if (!parts.empty()) submit_batches(std::move(parts));
      return;
    }
    if (submission.error().code != ErrorCode::kCancelled) {
      throw_submission_error(relation_id, *table, submission.error());
    }
    error_ = submission.error();
  }

  void record_result(std::span<const ChunkRows> parts, const WriteResult& result) {
    record_commit_timestamp(result.max_commit_timestamp);
    const bool is_rejected = result.error && result.error->code == ErrorCode::kStaleCatalog &&
                             !std::ranges::contains(result.outcomes, RowOutcome::kUnknown);
    const bool is_unrouted = result.error && result.error->code == ErrorCode::kSchemaMismatch &&
                             !std::ranges::contains(result.outcomes, RowOutcome::kUnknown);
    if (is_unrouted) routing_error_ = result.error;
    if (!error_ && !is_rejected && !is_unrouted) error_ = result.error;
    auto outcome = result.outcomes.begin();
    for (const ChunkRows& part : parts) {
      ChunkRows rejected{part.chunk};
      for (uint32_t index = 0; index < part.get_row_count(); ++index, ++outcome) {
        if (part.chunk->options.allowed_outcomes.has_outcome(*outcome)) {
          ++(is_applied(*outcome) ? applied_count_ : skipped_count_);
        } else if (*outcome == RowOutcome::kUnknown) {
          ++unknown_count_;
        } else if (*outcome == RowOutcome::kNotApplied) {
          if (is_rejected || is_unrouted) rejected.rows.push_back(part.get_row(index));
        } else if (!failed_row_) {
          failed_row_ = {part.chunk, part.get_row(index), *outcome};
        }
      }
      if (!rejected.rows.empty())
        (is_rejected ? rejected_parts_ : unrouted_parts_).push_back(std::move(rejected));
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
    if (applied_count_ + unknown_count_ == 0) throw_error(explain_commit_timeout(error));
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
  /// The rows whose tablets no longer exist, and the error for those that cannot be skipped.
  std::vector<ChunkRows> unrouted_parts_;
  std::optional<Error> routing_error_;
  /// These two belong to the current call of send_parts.
  Timestamp catalog_time_;
  std::vector<ChunkRows> rejected_parts_;
};

}  // namespace

bool can_commit_per_row(const WriteBuffer& buffer) {
  return buffer.get_checks().empty() &&
         std::ranges::all_of(buffer.get_chunks(), [](const WriteChunk& chunk) {
           return chunk.options.is_plain_insert ||
                  chunk.options.allowed_outcomes.has_all(kSuccessfulOutcomes);
         });
}

uint64_t commit_per_row(WriteBuffer& buffer) { return RowSender(buffer).send_rows(); }

}  // namespace nyala
