#include "gateway/transaction/commit_settings.h"

#include <algorithm>

#include "gateway/catalog/partition_dump.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/caller_settings.h"

extern "C" {
#include <storage/proc.h>
#include <tcop/pquery.h>
}

namespace nyala {

bool has_statement_limit() { return StatementTimeout > 0 && ActivePortal == nullptr; }

Duration get_commit_timeout() {
  const int commit_timeout_ms = get_settings().commit_timeout_ms;
  return std::chrono::milliseconds(
      has_statement_limit() ? std::min(StatementTimeout, commit_timeout_ms) : commit_timeout_ms);
}

Duration get_max_timeout_extension() {
  if (!has_statement_limit()) return Duration::max();
  return std::chrono::milliseconds(StatementTimeout) - get_commit_timeout();
}

Error explain_commit_timeout(Error error) {
  if (error.code != ErrorCode::kTimedOut || !has_statement_limit() ||
      StatementTimeout > get_settings().commit_timeout_ms) {
    return error;
  }
  return {ErrorCode::kCancelled, "canceling statement due to statement timeout: " + error.message};
}

bool is_atomic_commit_enabled() {
  const bool is_atomic_commit = get_settings().is_atomic_commit;
  const bool is_required_by_function = pg_call([&] {
    return is_atomic_commit
               ? GetUserId() != GetOuterUserId() || is_set_by_function(kAtomicCommitSetting)
               : is_imposed_on_definer(kAtomicCommitSetting);
  });
  if (is_required_by_function) get_transaction_context().requires_atomic_commit = true;
  return is_atomic_commit || get_transaction_context().requires_atomic_commit;
}

bool has_transaction_size_limit() {
  return get_max_transaction_rows() != 0 && !is_restoring_dump();
}

uint64_t get_max_transaction_rows() { return get_settings().max_transaction_rows; }

void record_commit_timestamp(Timestamp timestamp) {
  Timestamp& last_commit_timestamp = get_session_context().last_commit_timestamp;
  last_commit_timestamp = std::max(last_commit_timestamp, timestamp);
}

void record_conflict() { ++get_session_context().conflict_count; }

}  // namespace nyala
