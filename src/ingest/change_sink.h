// Commits changes together with their source's position, so that each applies once.
// See journal/design/ingest.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/feature.h"
#include "ingest/change_buffer.h"
#include "ingest/ingest_context.h"

namespace nyala {

/// Has one row per partition of each stream.
inline constexpr char kPositionTableName[] = "nyala_ingest_positions";

/// True for a failure of the cluster that a repetition can overcome.
bool is_transient_error(const Error& error);

/// True if the table of a request was altered, replaced or dropped.
bool is_table_change(ErrorCode code);

/// The source defines both fields.
struct SourcePosition {
  int64_t offset = 0;
  std::string state;

  friend bool operator==(const SourcePosition&, const SourcePosition&) = default;
};

/// By the name of the partition.
using SourcePositions = std::map<std::string, SourcePosition>;

enum class SinkOutcome : uint8_t {
  kCommitted,
  /// Another sink has claimed one of the partitions. The changes may have committed before that.
  /// The sink has released all partitions of the call.
  kFenced,
  /// No effect, because of SinkResult::rejected_row. Its batch_index is that of the ChangeGroup,
  /// counting the staged groups first.
  kRejected,
  /// No effect, because a table has changed or staged changes were lost. Open the tables again, and
  /// repeat the changes since the last commit.
  kAborted,
};

struct SinkResult {
  SinkOutcome outcome = SinkOutcome::kCommitted;
  std::optional<RejectedRow> rejected_row;
  /// For a message, unless the outcome is kCommitted.
  std::string reason;
};

/// Commits a gateway's transaction that includes the statement `update`. It must fail without a
/// commit if that returns no row.
using SqlCommitter = std::function<Result<void>(const std::string& update)>;

/// Has its own client, and belongs to one thread. Every call waits for as long as the cluster is
/// unavailable, and reports notices meanwhile. So an error is permanent, or kCancelled after a stop
/// request. The sink is then unusable, and the stored positions tell what has committed.
class ChangeSink {
 public:
  /// Creates the position table if it does not exist. `context` must outlive the sink.
  static Result<std::unique_ptr<ChangeSink>> create_sink(const IngestContext& context,
                                                         std::string stream_name);

  /// Fences the previous owners of `partitions`: none of their commits can follow. Returns the
  /// positions of those that have one.
  Result<SourcePositions> claim_partitions(std::span<const std::string> partitions);

  /// False if another sink has claimed one of the claimed `partitions`, or its row was deleted.
  Result<bool> verify_claims(std::span<const std::string> partitions);
  /// Returns the positions of those `partitions` of any stream that have one. Fences nobody.
  Result<SourcePositions> fetch_positions(std::string_view stream_name,
                                          std::span<const std::string> partitions);

  /// For a commit that exceeds memory: makes `changes` a part of the next commit_changes, which
  /// reports any transient failure as kAborted. The caller may then clear them. Staged changes
  /// expire unless this is called every few minutes.
  Result<void> stage_changes(const ChangeBuffer& changes);
  Result<void> stage_batch(const TableHandle& table, const WriteBatch& batch,
                           bool requires_existing_rows = false);
  void discard_staged_changes();
  /// Commits the staged changes, `changes` and `positions` atomically, and resolves an unknown
  /// outcome. Requires at least one position, and that their partitions are claimed.
  /// With `unverified_table`, the outcome is kAborted if the client must replace that definition
  /// for the tablets to accept `changes`. That takes one more round trip.
  Result<SinkResult> commit_changes(const ChangeBuffer& changes, const SourcePositions& positions,
                                    const TableHandle& unverified_table = nullptr);
  /// While set, commit_changes may return before the tablets have its decision, for which their
  /// reads wait. The caller must then soon call it again, or BlockingClient::deliver_commits.
  void set_has_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  /// Commits the position of a claimed partition together with DDL. After an error, the outcome is
  /// unknown, and the partition must be claimed again.
  Result<void> commit_in_sql(const std::string& partition, const SourcePosition& position,
                             const SqlCommitter& commit_update);

  /// Accepts the schema `public` in `name`. kNotFound if the table does not exist.
  Result<TableHandle> open_table(const std::string& name);
  /// Creates the table unless it exists. Fails if it exists with other columns or another key.
  Result<TableHandle> open_or_create_table(const CreateTable& request);

  BlockingClient& get_client() { return *client_; }
  const Table& get_position_table() const { return *position_table_; }
  bool is_feature_enabled(Feature feature);
  /// Repeats `operation`, which returns a Result, while it fails with a transient error.
  template <class Operation>
  std::invoke_result_t<Operation> retry_operation(const Operation& operation) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      auto result = operation();
      if (result) return result;
      RETURN_IF_ERROR(wait_for_retry(result.error(), attempt_count));
    }
  }

 private:
  /// A random number that each write of a position row replaces.
  using Token = int64_t;
  struct StoredPosition {
    /// Absent if the row is.
    std::optional<Token> token;
    std::optional<SourcePosition> position;
  };
  using StoredPositions = std::map<std::string, StoredPosition>;

  ChangeSink(const IngestContext& context, std::string stream_name,
             std::unique_ptr<BlockingClient> client);

  /// Returns `error` unless it is transient.
  Result<void> wait_for_retry(const Error& error, size_t attempt_count);
  /// The result has every one of `partitions`.
  Result<StoredPositions> read_positions(std::string_view stream_name,
                                         std::span<const std::string> partitions);
  /// With `is_guarded`, the commit is rejected unless the row still has the token of claims_.
  Result<void> add_position_write(const std::string& partition, bool is_guarded, Token token,
                                  const SourcePosition* position);
  /// Afterwards, no earlier attempt that writes all `partitions` can commit.
  Result<void> replace_tokens(std::span<const std::string> partitions, bool is_guarded,
                              Token token);
  Result<void> add_batch(const TableHandle& table, const WriteBatch& batch,
                         bool requires_existing_rows);
  /// Keeps a failure that a repetition can overcome for the commit.
  Result<void> record_staging_result(Result<void> result);
  /// A transient error means that the attempt had no effect.
  Result<SinkResult> attempt_commit(const ChangeBuffer& changes, const SourcePositions& positions,
                                    const TableHandle& unverified_table);
  /// Finds the outcome of the attempt that would have written `token`.
  Result<SinkResult> resolve_attempt(const SourcePositions& positions, Token token,
                                     const Error& cause);
  void update_claims(const SourcePositions& positions, Token token);
  SinkResult release_claims(const SourcePositions& positions);

  const IngestContext& context_;
  const std::string stream_name_;
  const std::unique_ptr<BlockingClient> client_;
  const std::unique_ptr<Transaction> transaction_;
  TableHandle position_table_;
  std::map<std::string, Token> claims_;
  /// Those that transaction_ writes.
  std::map<TableId, TableHandle> tables_;
  bool has_backlog_ = false;
  bool has_staged_changes_ = false;
  MonotonicTime next_renewal_time_;
  std::optional<Error> staging_error_;
};

}  // namespace nyala
