#include "gateway/postgres/error_classification.h"

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

bool is_cluster_failure_code(int sqlstate) {
  const int category = ERRCODE_TO_CATEGORY(sqlstate);
  return category == ERRCODE_TRANSACTION_ROLLBACK || category == ERRCODE_INSUFFICIENT_RESOURCES ||
         category == ERRCODE_SYSTEM_ERROR || category == ERRCODE_FEATURE_NOT_SUPPORTED ||
         category == ERRCODE_PROGRAM_LIMIT_EXCEEDED ||
         sqlstate == get_sqlstate(ErrorCode::kSnapshotTooOld);
}

}  // namespace

void record_error_code(int sqlstate, std::string_view source_file) {
  // The extension has only C++ files.
  const bool is_from_postgres = source_file.ends_with(".c") || source_file.ends_with(".y");
  if (is_cluster_failure_code(sqlstate) && !is_from_postgres) record_cluster_failure();
}

void record_current_error() {
  const int sqlstate = geterrcode();
  if (!is_cluster_failure_code(sqlstate)) return;
  // Copying the error would need memory.
  if (sqlstate == ERRCODE_OUT_OF_MEMORY) return record_cluster_failure();
  const MemoryContext memory =
      AllocSetContextCreate(ErrorContext, "error copy", ALLOCSET_SMALL_SIZES);
  const MemoryContext caller_memory = MemoryContextSwitchTo(memory);
  const ErrorData* error = CopyErrorData();
  if (error->elevel >= ERROR)
    record_error_code(sqlstate, error->filename == nullptr ? "" : error->filename);
  MemoryContextSwitchTo(caller_memory);
  MemoryContextDelete(memory);
}

void observe_subtransaction_errors() {
  // It is the bottom of the stack, so that removing any other callback keeps it.
  static ErrorContextCallback observer{nullptr, [](void*) { record_current_error(); }, nullptr};
  ErrorContextCallback** link = &error_context_stack;
  while (*link != nullptr && *link != &observer) link = &(*link)->previous;
  *link = &observer;
}

}  // namespace nyala
