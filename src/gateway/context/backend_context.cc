// No context is destroyed at exit, when the client and PostgreSQL's resources are already gone.
#include "gateway/context/backend_context.h"

#include <absl/base/no_destructor.h>

namespace nyala {

TransactionContext& get_transaction_context() {
  static absl::NoDestructor<TransactionContext> context;
  return *context;
}

SessionContext& get_session_context() {
  static absl::NoDestructor<SessionContext> context;
  return *context;
}

ProcessContext& get_process_context() {
  static absl::NoDestructor<ProcessContext> context;
  return *context;
}

void record_cluster_failure() { ++get_session_context().signal_flags.cluster_failure_count; }

}  // namespace nyala
