#include "gateway/transaction/commit_guard.h"

#include <utility>

#include "gateway/context/backend_context.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

void report_cluster_commit(void*) {
  const int category = ERRCODE_TO_CATEGORY(geterrcode());
  if (category == ERRCODE_SUCCESSFUL_COMPLETION || category == ERRCODE_WARNING) return;
  errcode(ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN);
  errcontext("the transaction's changes to Nyala tables were committed before this error");
}

}  // namespace

CommitScope::CommitScope() { ++get_session_context().signal_flags.commit_scope_count; }

CommitScope::~CommitScope() { --get_session_context().signal_flags.commit_scope_count; }

bool CommitScope::is_active() { return get_session_context().signal_flags.commit_scope_count > 0; }

void CommitGuard::activate_guard() {
  stop_intercepting_errors();
  if (!std::exchange(is_active_, true)) HOLD_CANCEL_INTERRUPTS();
}

void CommitGuard::stop_intercepting_errors() {
  if (std::exchange(has_set_exit_on_error_, false)) ExitOnAnyError = false;
  // After an error, PostgreSQL has already restored the stack.
  if (error_context_stack == &error_callback_) error_context_stack = error_callback_.previous;
}

void CommitGuard::guard_statement() {
  activate_guard();
  has_set_exit_on_error_ = !std::exchange(ExitOnAnyError, true);
}

void CommitGuard::guard_local_commit() {
  activate_guard();
  error_callback_ = {error_context_stack, report_cluster_commit, nullptr};
  error_context_stack = &error_callback_;
}

void CommitGuard::release_guard() {
  if (!std::exchange(is_active_, false)) return;
  stop_intercepting_errors();
  // A procedure continues after its COMMIT, and so must still be cancelled.
  if (ActivePortal == nullptr) QueryCancelPending = false;
  // An error has already reset the count.
  if (QueryCancelHoldoffCount > 0) RESUME_CANCEL_INTERRUPTS();
}

}  // namespace nyala
