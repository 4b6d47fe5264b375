// Write sessions. See client.h for threads, lifetimes and callbacks.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "client/operation.h"
#include "client/table.h"
#include "common/data/row_operation.h"

namespace nyala {

inline constexpr uint64_t kMaxWriteSequence = (uint64_t{1} << 47) - 1;

struct WriteOptions {
  /// Requires a session with a caller-supplied client ID. Must exceed the session's previous
  /// sequence numbers, and defaults to the next one. After an error, the session may go back to the
  /// failed number once its later submissions have finished. A restarted producer may submit the
  /// same rows again under the same client ID and sequence number, and they apply once. Other rows
  /// fail with kInvalidArgument.
  std::optional<uint64_t> sequence;
  std::optional<Duration> timeout;
  /// For a gateway: the last commit with DDL under whose catalog the rows are valid. After a later
  /// one on their tablet, they are kNotApplied, with kStaleCatalog.
  std::optional<Timestamp> applied_catalog_time;
};

/// The vectors have one element per row, for the batches of the submission in order.
struct WriteResult {
  std::vector<RowOutcome> outcomes;
  /// Zero for kNotApplied and kUnknown.
  std::vector<Timestamp> commit_timestamps;
  /// Also covers the rows that were already delivered.
  Timestamp max_commit_timestamp;
  /// An earlier process applied these same rows on some tablets, which no longer have its
  /// outcomes. Those rows are kSkipped, without a commit timestamp.
  bool was_already_delivered = false;
  /// Set if and only if a row is kNotApplied or kUnknown: the first cause.
  std::optional<Error> error;
};

using WriteCallback = std::move_only_function<void(WriteResult)>;

/// An ordered stream of submissions under one client ID. Its writes to a row apply in submission
/// order and at most once, however many are in flight. A submission is atomic per row only.
/// Destroying a session does not cancel its submissions.
class WriteSession {
 public:
  virtual ~WriteSession() = default;

  /// Validates and encodes `batches`, which the caller may then reuse, and sends them when the loop
  /// next runs. On an error nothing is sent and `on_result` is dropped. Errors: those of
  /// validate_write_batch and reject_affected_writes, kNotFound for a row outside every range
  /// partition, and kResourceExhausted unless Client::has_write_capacity. A schema newer than that
  /// of `table` is accepted if the batches are valid under it.
  virtual Result<OperationId> submit_write(const TableHandle& table,
                                           std::span<const WriteBatch> batches,
                                           const WriteOptions& options,
                                           WriteCallback on_result) = 0;
  /// Cancels every unfinished submission, as Client::cancel_operation does.
  virtual void cancel_writes() = 0;
  virtual ClientId get_client_id() const = 0;
  /// The number of submissions whose callback has not run.
  virtual size_t get_unfinished_count() const = 0;
};

}  // namespace nyala
