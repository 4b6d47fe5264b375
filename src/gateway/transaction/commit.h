// Sends buffered writes to the cluster. A commit is atomic per row, not across rows, so a failure
// reports how many rows were applied. Requires C++ mode unless stated.
#pragma once

#include <optional>
#include <vector>

#include "client/write.h"
#include "gateway/error_bridge.h"
#include "gateway/transaction/write_buffer.h"

namespace nyala {

/// Defines nyala.commit_timeout and nyala.last_commit_timestamp. Requires PostgreSQL mode.
void define_commit_settings();

WriteSession& get_write_session();

/// Returns how long a write may take: nyala.commit_timeout, or statement_timeout if that is less.
/// PostgreSQL itself does not apply statement_timeout to a commit.
Duration get_commit_timeout();

/// Returns the SQLSTATE for an error after some rows were applied. It never invites a retry.
int get_partial_commit_sqlstate(int cause);

/// The result of one or more calls of send_writes.
struct WriteSummary {
  uint64_t applied_count = 0;
  /// Rows that failed or were not sent.
  uint64_t rejected_count = 0;
  uint64_t unknown_count = 0;
  /// The cause of the first rejected or unknown row.
  std::optional<SqlError> failure;

  /// Throws `failure` with the counts.
  void throw_if_failed() const;
};

enum class ConflictPolicy {
  kFail,
  /// A conflict is no failure, because the caller evaluates the row again.
  kReport,
};

/// Sends the operations, empties `buffer` and returns each operation's outcome, which is kConflict
/// for every kind of concurrent change. After a failure it sends no more.
std::vector<RowOutcome> send_writes(WriteBuffer& buffer, ConflictPolicy policy,
                                    WriteSummary& summary);

/// Sends the operations, and throws if any fails.
void commit_writes(WriteBuffer& buffer);

}  // namespace nyala
