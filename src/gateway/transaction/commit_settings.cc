#include "gateway/transaction/commit_settings.h"

#include <algorithm>
#include <climits>

#include "client/transaction.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/caller_settings.h"

extern "C" {
#include <storage/proc.h>
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

constexpr char kAtomicCommit[] = "nyala.atomic_commit";

int commit_timeout_ms = 0;
bool is_atomic_commit = true;
/// The last transaction in which a function has relied on an atomic commit. Its caller cannot undo
/// that by changing the setting.
LocalTransactionId atomic_transaction_id = InvalidLocalTransactionId;
int max_transaction_rows = 0;
char* last_commit_timestamp_setting = nullptr;
Timestamp last_commit_timestamp;
char* conflict_count_setting = nullptr;
uint64_t conflict_count = 0;

const char* show_last_commit_timestamp() {
  return psprintf(UINT64_FORMAT, last_commit_timestamp.value);
}

const char* show_conflict_count() { return psprintf(UINT64_FORMAT, conflict_count); }

}  // namespace

void define_commit_settings() {
  constexpr int kReadOnlyFlags = GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE;
  DefineCustomIntVariable(
      "nyala.commit_timeout", "The time for which a write is retried before it fails.", nullptr,
      &commit_timeout_ms, 30'000, 1, INT_MAX, PGC_USERSET, GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      kAtomicCommit, "If off, a transaction of blind writes commits each row by itself.", nullptr,
      &is_atomic_commit, true, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("nyala.max_transaction_rows",
                          "The greatest number of rows that a transaction writes and checks.",
                          nullptr, &max_transaction_rows, kMaxTransactionRowCount, 1,
                          kMaxTransactionRowCount, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomStringVariable("nyala.last_commit_timestamp",
                             "The greatest commit timestamp of this session's writes.", nullptr,
                             &last_commit_timestamp_setting, "0", PGC_INTERNAL, kReadOnlyFlags,
                             nullptr, nullptr, show_last_commit_timestamp);
  DefineCustomStringVariable("nyala.conflict_count",
                             "The number of this session's commits that a conflict has aborted.",
                             nullptr, &conflict_count_setting, "0", PGC_INTERNAL, kReadOnlyFlags,
                             nullptr, nullptr, show_conflict_count);
}

bool has_statement_limit() { return StatementTimeout > 0 && ActivePortal == nullptr; }

Duration get_commit_timeout() {
  return std::chrono::milliseconds(
      has_statement_limit() ? std::min(StatementTimeout, commit_timeout_ms) : commit_timeout_ms);
}

Duration get_max_timeout_extension() {
  if (!has_statement_limit()) return Duration::max();
  return std::chrono::milliseconds(StatementTimeout) - get_commit_timeout();
}

Error explain_commit_timeout(Error error) {
  if (error.code != ErrorCode::kTimedOut || !has_statement_limit() ||
      StatementTimeout > commit_timeout_ms) {
    return error;
  }
  return {ErrorCode::kCancelled, "canceling statement due to statement timeout: " + error.message};
}

bool is_atomic_commit_enabled() {
  const bool is_required_by_function = pg_call([] {
    return is_atomic_commit ? GetUserId() != GetOuterUserId() || is_set_by_function(kAtomicCommit)
                            : is_imposed_on_definer(kAtomicCommit);
  });
  if (is_required_by_function) atomic_transaction_id = MyProc->vxid.lxid;
  return is_atomic_commit || atomic_transaction_id == MyProc->vxid.lxid;
}

uint64_t get_max_transaction_rows() { return max_transaction_rows; }

void record_commit_timestamp(Timestamp timestamp) {
  last_commit_timestamp = std::max(last_commit_timestamp, timestamp);
}

void record_conflict() { ++conflict_count; }

}  // namespace nyala
