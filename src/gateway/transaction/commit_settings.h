// The settings of commits, and what a session can read about its earlier ones. No function raises
// an error.
#pragma once

#include <cstdint>

#include "client/operation.h"
#include "common/ids.h"

namespace nyala {

/// True if statement_timeout is set, and PostgreSQL no longer applies it to the statement.
bool has_statement_limit();
/// Returns how long a request may take: nyala.commit_timeout, or statement_timeout if that is less
/// and the statement has ended, because PostgreSQL does not apply statement_timeout to a commit.
Duration get_commit_timeout();
/// Returns what statement_timeout leaves for CommitOptions::max_timeout_extension.
Duration get_max_timeout_extension();
/// Returns the `error` of a commit without effect, as kCancelled if statement_timeout has caused
/// it.
Error explain_commit_timeout(Error error);
bool is_atomic_commit_enabled();
/// False unless nyala.max_transaction_rows is set. Also false in the restore of a dump, which
/// cannot divide a table, and may have dropped the old one.
bool has_transaction_size_limit();
uint64_t get_max_transaction_rows();

void record_commit_timestamp(Timestamp timestamp);
void record_conflict();

}  // namespace nyala
