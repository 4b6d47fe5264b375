// Keeps an error from implying a rollback once the cluster has committed a transaction, until
// PostgreSQL has committed it too.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Exists from before a commit's last check for interrupts until its CommitGuard is active.
class CommitScope {
 public:
  CommitScope();
  ~CommitScope();
  CommitScope(const CommitScope&) = delete;
  CommitScope& operator=(const CommitScope&) = delete;

  /// Safe in a signal handler.
  static bool is_active();
};

/// While it is active, cancellation and statement_timeout are postponed. No method raises an error.
class CommitGuard {
 public:
  bool is_active() const { return is_active_; }

  /// For the rest of a statement, which only sends results that were already converted once. An
  /// error there ends the session, because nothing can intercept it on its way to the client.
  void guard_statement();
  /// For the rest of PostgreSQL's commit, in which every error gets SQLSTATE 40003. Call it from
  /// the pre-commit callback, and one of the other methods when the transaction ends.
  void guard_local_commit();
  void release_guard();

 private:
  void activate_guard();
  void stop_intercepting_errors();

  bool is_active_ = false;
  bool has_set_exit_on_error_ = false;
  ErrorContextCallback error_callback_{};
};

}  // namespace nyala
